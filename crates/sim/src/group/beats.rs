//! The heartbeats' thread and links. They share the cuts of the links that they belong to.

use std::collections::{BTreeMap, VecDeque};

use headwater_group::{BEAT_US, Beat, Event, Lead, Pulse};
use headwater_head::LinkId;

use crate::node::Task;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Beats {
    pub lead: Option<Lead>,
    pulses: BTreeMap<LinkId, Pulse>,
    /// Each with the time at which it arrives.
    inbound: BTreeMap<LinkId, VecDeque<(u64, Beat)>>,
}

impl World {
    pub(crate) fn beat(&mut self, node: usize) {
        let now_us = self.now_us();
        let (member, mono_us) = (self.nodes[node].member, self.nodes[node].clock(now_us).mono_us);
        let Some(process) = &mut self.nodes[node].process else { return };
        let (Beats { lead, pulses, inbound }, links) = (&mut process.beats, &process.links);
        pulses.retain(|link, _| links.contains_key(link));
        inbound.retain(|link, _| links.contains_key(link));
        let (mut sent, mut news) = (Vec::new(), Vec::new());
        for (&link, _) in links.iter().filter(|(_, (far_member, _))| *far_member == member) {
            let (pulse, queue) =
                (pulses.entry(link).or_default(), inbound.entry(link).or_default());
            let arrived = std::iter::from_fn(|| queue.pop_front_if(|(at_us, _)| *at_us <= now_us));
            let before = pulse.heard();
            let beat = pulse.tick(arrived.last().map(|(_, beat)| beat), *lead, mono_us);
            sent.extend(beat.map(|beat| (link, beat)));
            news.extend(
                (pulse.heard() != before).then(|| Event::Pulse { link, beat: pulse.heard() }),
            );
        }
        for (link, beat) in sent {
            let at_us = now_us + self.latency_us(self.setup.delay_us);
            if let Some((far, link)) = self.network.far_end(link)
                && let Some(process) = &mut self.nodes[far].process
            {
                process.beats.inbound.entry(link).or_default().push_back((at_us, beat));
            }
        }
        news.into_iter().for_each(|event| self.schedule(node, 0, Task::Group(event)));
        self.schedule(node, BEAT_US, Task::Beat);
    }
}
