//! A node that does not lead has no links to peers, and calls them instead.
//!
//! That shows whether it could take over, lets a peer tell it of a retirement, and gets it what no
//! mate has.

use headwater_head::{self as head, GroupNews};
use headwater_mutants::mutant;

use super::Replica;
use crate::Effect;
use crate::interface::Body;
use crate::timing::{PATH_US, PROBE_AGAIN_US, REACHED_US, ROUTINE_PROBE_US};

#[derive(Default)]
struct Path {
    peer: usize,
    probed_us: Option<u64>,
    reached_us: Option<u64>,
    /// While the leader may have no path to that peer.
    lost_since_us: Option<u64>,
}

pub(super) struct Probes(Vec<Path>);

impl Probes {
    pub fn new(manifest: &headwater_format::Manifest, own: headwater_format::PublicKey) -> Self {
        let peers = (0..manifest.members.len()).filter(|&it| Some(it) != manifest.member_of(&own));
        Self(peers.map(|peer| Path { peer, ..Path::default() }).collect())
    }

    /// By bit: those that have answered since the leader lost them.
    pub fn reached(&self, now_us: u64) -> u16 {
        self.bits(|path| {
            let is_new = path.lost_since_us.is_some() && path.reached_us >= path.lost_since_us;
            let is_forgotten = path.reached_us < path.probed_us && mutant("forget-each-probe");
            is_new && path.was_reached(REACHED_US, now_us) && !is_forgotten
        })
    }

    /// By bit: all that have answered lately.
    pub fn paths(&self, now_us: u64) -> u16 {
        self.bits(|path| path.was_reached(PATH_US, now_us))
    }

    /// `named` is the leader's word, and its members may be others during an amendment.
    pub fn peer_in_turn(&self, turn: usize, named: Option<usize>) -> usize {
        let named = self.0.iter().find(|it| Some(it.peer) == named);
        named.unwrap_or(&self.0[turn % self.0.len()]).peer
    }

    fn bits(&self, applies: impl Fn(&Path) -> bool) -> u16 {
        self.0.iter().filter(|it| applies(it)).fold(0, |all, it| all | 1 << it.peer)
    }
}

impl Path {
    fn was_reached(&self, within_us: u64, now_us: u64) -> bool {
        self.reached_us.is_some_and(|at_us| now_us < at_us + within_us)
    }
}

impl Replica {
    /// A knock proves nothing, and so brings about no more than a ping to each peer.
    pub(super) fn pass_on_knock(&mut self) {
        if let Some((_, leader)) = self.mates.leader() {
            self.mates.send(leader, Body::Knocked, &mut self.out);
        }
    }

    pub(super) fn probe_peers(&mut self) {
        if self.stage.is_leading() || self.mates.is_retired() {
            return;
        }
        let leader = self.mates.leader().and_then(|(_, seat)| self.mates.health(seat));
        let (lost, leaders_paths) = leader.map_or((0, 0), |it| (it.peers, it.paths));
        let (now_us, mut due) = (self.now.mono_us, Vec::new());
        for path in &mut self.probes.0 {
            let (is_lost, is_up) =
                (lost >> path.peer & 1 == 1, leaders_paths >> path.peer & 1 == 1);
            if is_lost && path.lost_since_us.is_none() {
                path.probed_us = None;
            }
            path.lost_since_us = is_lost.then(|| path.lost_since_us.unwrap_or(now_us));
            let is_in_doubt =
                path.reached_us < path.probed_us && (is_up || path.was_reached(PATH_US, now_us));
            let gap_us = if is_lost || is_in_doubt { PROBE_AGAIN_US } else { ROUTINE_PROBE_US };
            if path.probed_us.is_none_or(|at_us| self.out.is_due(at_us + gap_us)) {
                path.probed_us = Some(now_us);
                due.push(path.peer);
            }
        }
        due.into_iter().for_each(|peer| self.call(peer, None));
    }

    pub(super) fn call(&mut self, peer: usize, message: Option<head::Message>) {
        self.out.push(Effect::Call { peer, incarnation: self.member.incarnation_in(0), message });
    }

    pub(super) fn on_called(&mut self, peer: usize, message: head::Message) {
        let paths = self.probes.0.iter_mut().filter(|path| path.peer == peer);
        paths.for_each(|path| path.reached_us = Some(self.now.mono_us));
        match (message, &mut self.audition) {
            (head::Message::Ballast { due_us, .. }, Some(it)) => {
                it.on_pong(due_us, self.now.mono_us)
            }
            (message, _) => self.tell(GroupNews::FromPeer { peer, message }),
        }
    }
}
