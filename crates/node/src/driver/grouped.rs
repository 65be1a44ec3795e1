//! What a driver does only for a node of a group.

use headwater_group as group;

use super::{Driver, Input, escaped};
use crate::group::work;
use crate::link::frame;

impl Driver {
    /// Asks a group's node to lead no more.
    pub fn begin_stopping(&mut self) {
        self.handle_in_group(group::Event::Stopping);
    }

    /// Whether another node of its group leads, or none can.
    pub fn has_handed_over(&self) -> bool {
        !self.core.is_needed()
    }

    pub fn legacy(&self) -> Option<(u64, u64)> {
        self.core.legacy()
    }

    pub(super) fn apply_in_group(&mut self, effect: group::Effect) {
        let (peers, inputs) = (&mut self.outlets.peers, &self.outlets.inputs);
        match effect {
            group::Effect::Member(effect) => self.apply(effect),
            group::Effect::Send { link, message } => {
                self.links.get_mut(&link).into_iter().for_each(|it| it.stage(frame(&message)));
            }
            group::Effect::Disconnect { link, why } => self.disconnect(link, &why),
            group::Effect::Speak(incarnation) => peers.start(incarnation, inputs),
            group::Effect::FallSilent => {
                peers.stop();
                self.links.retain(|_, link| link.remote.peer().is_none());
            }
            group::Effect::Beat(lead) => {
                self.outlets.beats.iter_mut().for_each(|it| it.set_lead(lead))
            }
            group::Effect::Call { peer, incarnation, message } => {
                peers.call(peer, incarnation, message, inputs)
            }
            group::Effect::Measure => self.handle_in_group(group::Event::Used(work::usage())),
            group::Effect::Work { processor_us, within_us } => {
                let inputs = inputs.clone();
                self.outlets.pools.peer_disk.spawn(move || {
                    if work::can_get(processor_us, within_us) {
                        _ = inputs.blocking_send(Input::Group(group::Event::Worked));
                    }
                });
            }
            group::Effect::Notice(it) if it.is_serious() => tracing::warn!("{}", escaped(&it)),
            group::Effect::Notice(notice) => tracing::info!("{}", escaped(&notice)),
        }
    }
}
