//! The heartbeats' thread and links. They share the cuts of the links that they belong to.

use std::collections::{BTreeMap, VecDeque};

use headwater_group::{Beat, Event, Lead, Pulse};
use headwater_head::LinkId;

use crate::node::Task;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Beats {
    lead: Option<Lead>,
    /// When the thread's sleep ends.
    wake_at_us: u64,
    pulses: BTreeMap<LinkId, Pulse>,
    /// Each with the time at which it arrives.
    inbound: BTreeMap<LinkId, VecDeque<(u64, Beat)>>,
}

impl World {
    pub(crate) fn set_lead(&mut self, node: usize, lead: Option<Lead>) {
        let Some(process) = &mut self.nodes[node].process else { return };
        let before = std::mem::replace(&mut process.beats.lead, lead);
        if before.map(|it| it.term) != lead.map(|it| it.term) {
            self.schedule(node, 0, Task::Beat);
        }
    }

    pub(crate) fn beat(&mut self, node: usize) {
        let now_us = self.now_us();
        let (member, mono_us) = (self.nodes[node].member, self.nodes[node].clock(now_us).mono_us);
        let Some(process) = &mut self.nodes[node].process else { return };
        let (Beats { lead, wake_at_us, pulses, inbound }, links) =
            (&mut process.beats, &process.links);
        pulses.retain(|link, _| links.contains_key(link));
        inbound.retain(|link, _| links.contains_key(link));
        let (mut sent, mut news) = (Vec::new(), Vec::new());
        for (&link, _) in links.iter().filter(|(_, (far_member, _))| *far_member == member) {
            let (pulse, queue) =
                (pulses.entry(link).or_default(), inbound.entry(link).or_default());
            let arrived = std::iter::from_fn(|| queue.pop_front_if(|(at_us, _)| *at_us <= now_us));
            let before = pulse.heard();
            let beat = pulse.step(arrived.last().map(|(_, beat)| beat), *lead, mono_us);
            sent.extend(beat.map(|beat| (link, beat)));
            news.extend(
                (pulse.heard() != before).then(|| Event::Pulse { link, beat: pulse.heard() }),
            );
        }
        // A leader also wakes for links that it does not have yet, as the real thread does at once.
        let wakes = pulses.values().filter_map(Pulse::wake_at_us);
        let next_us =
            wakes.chain(lead.filter(|_| pulses.is_empty()).map(|it| mono_us + it.gap_us)).min();
        if let Some(sleep_us) = next_us.map(|at_us| at_us.saturating_sub(mono_us))
            && !(now_us + 1..=now_us + sleep_us).contains(wake_at_us)
        {
            *wake_at_us = now_us + sleep_us;
            self.schedule(node, sleep_us, Task::Beat);
        }
        for (link, beat) in sent {
            let beat = self.as_beat(beat);
            let delay_us = self.latency_us(self.setup.delay_us);
            if let Some((far, link)) = self.network.far_end(link)
                && let Some(process) = &mut self.nodes[far].process
            {
                process.beats.inbound.entry(link).or_default().push_back((now_us + delay_us, beat));
                if beat != Beat::Echo {
                    self.schedule(far, delay_us, Task::Beat);
                }
            }
        }
        news.into_iter().for_each(|event| self.schedule(node, 0, Task::Group(event)));
    }
}
