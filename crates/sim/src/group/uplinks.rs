//! Narrow links, on which a message waits for all before it.

use std::ops::Range;

use headwater_head::{Event, LinkId};

use crate::node::Task;
use crate::world::{Action, World};

/// As a real link reports a message that is still arriving.
const SIGN_OF_LIFE_US: usize = 250_000;

impl World {
    /// From when until when, counted from now, so many bytes will be on their way.
    pub(crate) fn carry_to_peer(&mut self, from: usize, to: usize, bytes: usize) -> Range<u64> {
        let (now_us, this) = (self.now_us(), &mut self.nodes[from]);
        this.usage.sent_bytes += bytes as u64;
        let span = |until_us: &mut _, limit: Option<_>| {
            limit.map_or(0..0, |it| queue(until_us, now_us, bytes, it))
        };
        let is_thin = this.thin_only_to.is_none_or(|it| it == to);
        let up = span(&mut this.sending_until_us, this.bandwidth_to_peers.filter(|_| is_thin));
        let far = &mut self.nodes[to];
        let down = span(&mut far.receiving_until_us, far.bandwidth_from_peers);
        up.start.max(down.start)..up.end.max(down.end)
    }

    pub(crate) fn show_arriving(&mut self, link: LinkId, span_us: Range<u64>, gap_us: usize) {
        if let Some((far, link)) = self.network.far_end(link) {
            for after_us in span_us.step_by(gap_us).skip(1) {
                self.schedule(far, after_us, Task::Event(Event::Receiving { link }));
            }
        }
    }

    pub(super) fn send_to_mate(&mut self, node: usize, link: LinkId, bytes: Vec<u8>) {
        self.nodes[node].usage.sent_bytes += bytes.len() as u64;
        let own = self.nodes[node].bandwidth;
        let (now_us, group) = (self.now_us(), self.group_mut(node).expect("it has a mate"));
        let Some(bandwidth) = own.or(group.bandwidth) else { return self.send_bytes(link, bytes) };
        let until_us = group.sending_until_us.entry(node).or_default();
        let span_us = queue(until_us, now_us, bytes.len(), bandwidth);
        self.show_arriving(link, span_us.clone(), SIGN_OF_LIFE_US);
        self.agenda.after(span_us.end, Action::SendBytes(link, bytes));
    }
}

fn queue(until_us: &mut u64, now_us: u64, bytes: usize, bandwidth: u64) -> Range<u64> {
    let begins_us = until_us.saturating_sub(now_us);
    let ends_us = begins_us + bytes as u64 * 1_000_000 / bandwidth;
    *until_us = now_us + ends_us;
    begins_us..ends_us
}
