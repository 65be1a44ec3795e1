//! What a driver runs: a lone member, or one node's replica of a group.

use headwater_group::{self as group, Replica};
use headwater_head::{Event, Member};

use super::{Driver, escaped};
use crate::clock;
use crate::link::frame;

pub enum Core {
    Lone(Box<Member>),
    Grouped(Box<Replica>),
}

impl Core {
    pub fn handle(&mut self, event: Event) {
        match self {
            Self::Lone(member) => member.handle(clock::now(), event),
            Self::Grouped(replica) => replica.handle(clock::now(), group::Event::Member(event)),
        }
    }

    /// A lone member has no use for it.
    pub fn handle_in_group(&mut self, event: group::Event) {
        if let Self::Grouped(replica) = self {
            replica.handle(clock::now(), event);
        }
    }

    pub fn wake_at_us(&self) -> u64 {
        match self {
            Self::Lone(member) => member.wake_at_us(),
            Self::Grouped(replica) => replica.wake_at_us(),
        }
    }

    pub fn is_fenced(&self) -> bool {
        match self {
            Self::Lone(member) => member.is_fenced(),
            Self::Grouped(replica) => replica.is_fenced(),
        }
    }
}

impl Driver {
    /// Asks a group's node to lead no more.
    pub fn begin_stopping(&mut self) {
        self.core.handle_in_group(group::Event::Stopping);
    }

    /// Whether another node of its group leads, or none can.
    pub fn has_handed_over(&self) -> bool {
        !matches!(&self.core, Core::Grouped(replica) if replica.is_needed())
    }

    pub(super) fn poll_core(&mut self) {
        match &mut self.core {
            Core::Lone(member) => {
                member.poll(clock::now()).into_iter().for_each(|it| self.apply(it))
            }
            Core::Grouped(replica) => {
                replica.poll(clock::now()).into_iter().for_each(|it| self.apply_in_group(it));
            }
        }
    }

    fn apply_in_group(&mut self, effect: group::Effect) {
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
                self.links.retain(|_, outbox| outbox.remote.peer().is_none());
            }
            group::Effect::Probe { peer, incarnation } => peers.probe(peer, incarnation, inputs),
            group::Effect::Notice(it) if it.is_serious() => tracing::warn!("{}", escaped(&it)),
            group::Effect::Notice(notice) => tracing::info!("{}", escaped(&notice)),
        }
    }
}
