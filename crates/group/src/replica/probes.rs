//! A follower's part in replacing a leader that is cut off from a peer.

use headwater_mutants::mutant;

use super::Replica;
use crate::Effect;
use crate::interface::Body;
use crate::timing::{PROBE_AGAIN_US, REACHED_US};

const PEERS: usize = u16::BITS as usize;

#[derive(Default)]
pub(super) struct Probes {
    /// By bit, the peers that the leader may have no path to.
    tried: u16,
    /// By peer, for those.
    reached_until_us: [u64; PEERS],
    again_at_us: u64,
}

impl Probes {
    pub fn on_reached(&mut self, peer: usize, now_us: u64) {
        let until_us = now_us + REACHED_US;
        self.reached_until_us[peer] =
            if mutant("forget-each-probe") { self.again_at_us } else { until_us };
    }

    /// By bit.
    pub fn reached(&self, now_us: u64) -> u16 {
        let peers = peers_in(self.tried).filter(|&peer| now_us < self.reached_until_us[peer]);
        peers.fold(0, |all, peer| all | 1 << peer)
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
        peers_in(lost & !probes.tried).for_each(|peer| probes.reached_until_us[peer] = 0);
        probes.tried = lost;
        for peer in peers_in(lost & !kept) {
            self.out.push(Effect::Probe { peer, incarnation: self.member.incarnation_in(0) });
        }
    }
}

fn peers_in(bits: u16) -> impl Iterator<Item = usize> {
    (0..PEERS).filter(move |peer| bits & (1 << peer) != 0)
}
