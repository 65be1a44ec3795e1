//! A follower's part in replacing a leader that is cut off from a peer.

use super::Replica;
use crate::Effect;
use crate::interface::Body;
use crate::timing::PROBE_AGAIN_US;

/// By bit, of the peers that the leader may have no path to.
#[derive(Default)]
pub(super) struct Probes {
    tried: u16,
    reached: u16,
    again_at_us: u64,
}

impl Probes {
    pub fn on_reached(&mut self, peer: usize) {
        self.reached |= 1 << peer;
    }

    pub fn reached(&self) -> u16 {
        self.reached
    }
}

impl Replica {
    /// A knock proves nothing, and so brings about no more than a ping to each peer.
    pub(super) fn pass_on_knock(&mut self) {
        if let Some((_, leader)) = self.mates.leader() {
            self.mates.send(leader, Body::Knocked, &mut self.out);
        }
    }

    /// Finds out whether this node has a path to the peers that its leader has lost.
    pub(super) fn probe_peers(&mut self) {
        let leader = self.mates.leader().and_then(|(_, seat)| self.mates.health(seat));
        let (lost, probes) = (leader.map_or(0, |health| health.peers), &mut self.probes);
        let is_due = probes.tried & lost != 0 && self.out.is_due(probes.again_at_us);
        let kept = if is_due { 0 } else { probes.tried & lost };
        if kept == 0 {
            probes.again_at_us = self.now.mono_us + PROBE_AGAIN_US;
        }
        (probes.tried, probes.reached) = (lost, probes.reached & kept);
        for peer in (0..u16::BITS as usize).filter(|peer| lost & !kept & (1 << peer) != 0) {
            self.out.push(Effect::Probe { peer, incarnation: self.member.incarnation_in(0) });
        }
    }
}
