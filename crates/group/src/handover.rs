//! When a leader should let another node lead, and which.

use headwater_head::{NodeRole, NodeTrouble};
use headwater_mutants::mutant;

use crate::consensus::{Consensus, Seat};
use crate::dispatch::Dispatch;
use crate::mates::Mates;
use crate::timing::{
    LATE_PONG_US, LONGEST_PROBE_US, PASSING_TROUBLE_US, SLOW_DISK_MEMORY_US, SLOW_DISK_US,
    SLOW_WRITE_US,
};

/// On starved machines any thread can seem to have failed, and each hand-over adds to the load. So
/// those three waits grow by these multiples of the time that a follower takes to acknowledge.
const SLOW_WRITE_PACES: u64 = 4;
const SLOW_DISK_PACES: u64 = 8;
const LATE_PONG_PACES: u64 = 16;
/// A peer that was slow to answer the follower is in trouble itself. The leader gets this many times
/// as long, up to a limit.
const LATE_PONG_PROBES: u64 = 4;

/// How long the faster follower has lately taken to acknowledge an entry.
#[derive(Default, Clone, Copy)]
struct Pace {
    usual_us: u64,
    /// The entry that is being timed, and since when.
    timed: Option<(u64, u64)>,
}

impl Pace {
    fn watch(&mut self, newest: u64, acknowledged: Option<u64>, now_us: u64) {
        if let Some((_, since_us)) = self.timed.take_if(|(index, _)| acknowledged >= Some(*index)) {
            self.usual_us = (3 * self.usual_us + now_us - since_us) / 4;
        }
        if acknowledged < Some(newest) {
            self.timed.get_or_insert((newest, now_us));
        }
    }
}

#[derive(Default)]
pub(crate) struct Handover {
    pace: Pace,
    troubled_since_us: Option<u64>,
    /// Since when a follower has had an entry that this disk has yet to sync, and how far it had got.
    trailing: Option<(u64, u64)>,
    lost_us: u64,
    slow_until_us: u64,
    /// By bit: the peers that it may have no path to, since when, and since when a follower has
    /// reached them all.
    silent: u16,
    silent_since_us: u64,
    reached_since_us: Option<u64>,
    /// The certified round at the last look, and when this node last handed over for a peer. Once
    /// in a stall is enough: a peer that answers only followers could else put off a close for ever.
    certified: u64,
    handed_over_at: Option<u64>,
}

impl Handover {
    /// For a new term.
    pub fn reset(&mut self) {
        let Self { slow_until_us, handed_over_at, .. } = *self;
        let pace = Pace { timed: None, ..self.pace };
        *self = Self { pace, slow_until_us, handed_over_at, ..Self::default() };
    }

    pub fn is_disk_slow(&self, now_us: u64) -> bool {
        now_us < self.slow_until_us
    }

    pub fn silent_peers(&self) -> u16 {
        self.silent
    }

    pub fn watch_paths(&mut self, silent: u16, certified: u64, now_us: u64) {
        if self.silent == 0 {
            self.silent_since_us = now_us;
        }
        let has_tried = self.handed_over_at == Some(certified) && !mutant("hand-over-for-ever");
        self.silent = if has_tried { 0 } else { silent };
        self.certified = certified;
    }

    /// A disk is slow only beside a follower's: when all are slow, no node can do better.
    pub fn watch_disk(&mut self, consensus: &Consensus, out: &mut Dispatch) {
        let (now_us, persisted) = (out.now_us(), consensus.persisted());
        let acknowledged = Seat::BOTH.into_iter().filter_map(|it| consensus.acknowledged(it)).max();
        self.pace.watch(consensus.position().index, acknowledged, now_us);
        let slow_write_us = SLOW_WRITE_US + SLOW_WRITE_PACES * self.pace.usual_us;
        let slow_disk_us = SLOW_DISK_US + SLOW_DISK_PACES * self.pace.usual_us;
        if let Some((since_us, _)) = self.trailing.take_if(|(_, from)| persisted > *from) {
            let waited_us = now_us - since_us;
            self.lost_us = if waited_us < slow_write_us { 0 } else { self.lost_us + waited_us };
        }
        if acknowledged > Some(persisted) {
            self.trailing.get_or_insert((now_us, persisted));
        }
        if let Some((since_us, _)) = self.trailing
            && out.is_due(since_us + slow_disk_us.saturating_sub(self.lost_us).max(slow_write_us))
        {
            self.slow_until_us = now_us + SLOW_DISK_MEMORY_US;
        }
    }

    /// The follower that can do better, and why.
    pub fn choose(
        &mut self,
        trouble: Option<NodeTrouble>,
        consensus: &Consensus,
        mates: &Mates,
        out: &mut Dispatch,
    ) -> Option<(Seat, String)> {
        if mutant("never-hand-over") {
            return None;
        }
        let Some(trouble) = trouble else {
            self.troubled_since_us = None;
            let all = self.silent;
            let reaches_all =
                |seat| all != 0 && mates.health(seat).is_some_and(|it| it.peers == all);
            let heir = best(consensus, mates, |seat, it| it.is_none() && reaches_all(seat));
            self.reached_since_us = heir.map(|_| self.reached_since_us.unwrap_or(out.now_us()));
            let reached_us = self.reached_since_us?;
            let probe_us = reached_us.saturating_sub(self.silent_since_us).min(LONGEST_PROBE_US);
            let due_us = reached_us
                + LATE_PONG_US
                + LATE_PONG_PACES * self.pace.usual_us
                + LATE_PONG_PROBES * probe_us;
            let seat = heir.filter(|_| out.is_due(due_us))?;
            self.handed_over_at = Some(self.certified);
            return Some((seat, "it has no path to a peer".to_owned()));
        };
        let since_us = *self.troubled_since_us.get_or_insert(out.now_us());
        let may_pass = matches!(trouble, NodeTrouble::NoLedger | NodeTrouble::CatchingUp);
        if may_pass && !out.is_due(since_us + PASSING_TROUBLE_US) {
            return None;
        }
        let cannot_go_on = matches!(trouble, NodeTrouble::Stopping | NodeTrouble::Halted);
        let will_do =
            |theirs: Option<NodeTrouble>| theirs.is_none_or(|it| cannot_go_on && it.can_lead());
        Some((best(consensus, mates, |_, theirs| will_do(theirs))?, trouble.to_string()))
    }
}

/// Of the followers that get every entry and will do, the soundest, and then the most current.
pub(crate) fn best(
    consensus: &Consensus,
    mates: &Mates,
    will_do: impl Fn(Seat, Option<NodeTrouble>) -> bool,
) -> Option<Seat> {
    let rank = |seat| {
        let health = mates.health(seat).filter(|it| it.role == NodeRole::Follower)?;
        let acknowledged = consensus.acknowledged(seat)?;
        will_do(seat, health.trouble).then_some((health.trouble.is_none(), acknowledged, seat))
    };
    Seat::BOTH.into_iter().filter_map(rank).max().map(|(.., seat)| seat)
}
