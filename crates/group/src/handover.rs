//! When a leader should let another node lead, and which.

use headwater_format::Manifest;
use headwater_format::limits::MAX_MEMBERS;
use headwater_head::{NodeRole, NodeTrouble, Outlook, backed_off_us};
use headwater_mutants::mutant;

use crate::audition::Lag;
use crate::consensus::{Consensus, Seat};
use crate::dispatch::Dispatch;
use crate::health::Health;
use crate::mates::Mates;
use crate::pair::NodeId;
use crate::timing::{
    IDLE_TURN_US, LATE_PONG_US, LONGEST_PROBE_US, PASSING_TROUBLE_US, SLOW_DISK_US, SLOW_MEMORY_US,
    SLOW_WRITE_US, SLUGGISH_DISK_US, SLUGGISH_WRITE_US, TURN_LENGTH_US,
};

/// On starved machines any thread can seem to have failed, and each hand-over adds to the load. So
/// those waits grow by these multiples of the time that a follower takes to acknowledge.
const SLOW_WRITE_PACES: u64 = 4;
const SLUGGISH_WRITE_PACES: u64 = 2;
const SLOW_DISK_PACES: u64 = 8;
const LATE_PONG_PACES: u64 = 16;
/// A peer that was slow to answer the follower is in trouble itself. The leader gets this many times
/// as long, up to a limit.
const LATE_PONG_PROBES: u64 = 4;

/// A path on which so many links have carried no round counts as cut, however young its link is.
const FUTILE_LINKS: u8 = 3;

/// An heir that always loses must not keep the group electing.
const OWED_TERMS: u8 = 3;

/// The last two turns each get this fraction of the stall limit.
const TURNS_IN_LIMIT: u64 = 8;

/// Whether a mate should try its own paths to the peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    None,
    /// One is about to, or this node's has only just begun.
    Soon,
    /// It reaches the peers that this node does not.
    ForPath(Seat),
    /// Every peer answers, and yet the head will soon be closed. The fault may be this machine's.
    BeforeClose(Seat),
}

/// What the log calls a node's turn [before a close](Turn::BeforeClose). One for a path is its id.
pub(crate) fn last_turn_of(node: NodeId) -> u64 {
    !node.0
}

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

    /// A follower that is still at an entry takes at least so long, however quick it has been.
    fn least_us(&self, now_us: u64) -> u64 {
        self.timed.map_or(0, |(_, since_us)| now_us - since_us).max(self.usual_us)
    }
}

#[derive(Default)]
pub(crate) struct Handover {
    pace: Pace,
    /// By seat: whether that follower could take over, as of the last look.
    heirs: [bool; 2],
    troubled_since_us: Option<u64>,
    /// Since when a follower has had an entry that this disk has yet to sync, and how far it had got.
    trailing: Option<(u64, u64)>,
    lost_us: u64,
    /// The shorter of such waits that have not been forgiven, as of that time.
    sluggish: (u64, u64),
    pub lag: Lag,
    /// How it was found slow, and until when that counts.
    slow: Option<(NodeTrouble, u64)>,
    /// By bit: the peers that it may have no path to, since when, and since when a follower has
    /// reached them all.
    silent: u16,
    silent_since_us: u64,
    reached_since_us: Option<u64>,
    pub limit_blocks: u64,
    peers: u32,
    leads_since_us: u64,
    /// Since when it has led with no peer silent. Links may have broken meanwhile.
    answered_since_us: Option<u64>,
    /// By bit, as of the last look.
    linked: u16,
    /// By peer: how many links to it have broken while work waited, with no round certified.
    breaks: [u8; MAX_MEMBERS],
    pub owed_turn: Option<OwedTurn>,
    idle_turns: IdleTurns,
}

/// A turn is in the log before it begins, so its hand-over is repeated until that node has led.
#[derive(Clone, Copy)]
pub(crate) struct OwedTurn {
    pub seat: Seat,
    /// What the log calls it.
    pub name: u64,
    /// Those that this node has won since, as an heir that stands late loses the election.
    pub terms: u8,
}

/// The hand-overs for a peer since the last certified round, while no work waited. They cannot put
/// off a close, but a peer that answers only followers must not keep the group electing.
#[derive(Default, Clone, Copy)]
struct IdleTurns {
    certified: u64,
    count: usize,
    next_us: u64,
}

impl Handover {
    pub fn new(manifest: &Manifest) -> Self {
        let (limit_blocks, peers) =
            (manifest.terms.stall_limit_blocks, manifest.members.len() as u32 - 1);
        Self { limit_blocks, peers, ..Self::default() }
    }

    pub fn set_members(&mut self, members: usize) {
        self.peers = members as u32 - 1;
    }

    /// For a new term.
    pub fn reset(&mut self, leads_since_us: u64) {
        let Self { slow, idle_turns, limit_blocks, peers, .. } = *self;
        let pace = Pace { timed: None, ..self.pace };
        let owed = self.owed_turn.map(|it| OwedTurn { terms: it.terms + 1, ..it });
        *self =
            Self { pace, slow, idle_turns, limit_blocks, peers, leads_since_us, ..Self::default() };
        self.owed_turn = owed.filter(|it| it.terms <= OWED_TERMS);
    }

    pub fn slowness(&self, now_us: u64) -> Option<NodeTrouble> {
        self.slow.filter(|(_, until_us)| now_us < *until_us).map(|(trouble, _)| trouble)
    }

    pub fn on_audition(&mut self, wait_us: u64, now_us: u64) {
        if self.lag.is_beaten_by(wait_us) || mutant("any-audition-wins") {
            self.slow = Some((NodeTrouble::Slow, now_us + SLOW_MEMORY_US));
        }
    }

    /// It is remembered, so that nodes which are all overloaded do not keep handing over.
    pub fn on_hung_reads(&mut self, now_us: u64) {
        self.slow = Some((NodeTrouble::SlowDisk, now_us + SLOW_MEMORY_US));
    }

    pub fn silent_peers(&self) -> u16 {
        self.silent
    }

    pub fn watch_paths(&mut self, outlook: &Outlook, mates: &Mates, certified: u64, now_us: u64) {
        if self.silent == 0 {
            self.silent_since_us = now_us;
        }
        if self.idle_turns.certified != certified || outlook.stall_blocks_left.is_none() {
            self.breaks = Default::default();
        }
        if self.idle_turns.certified != certified {
            self.idle_turns = IdleTurns { certified, ..IdleTurns::default() };
        }
        let broken = std::mem::replace(&mut self.linked, outlook.linked_peers) & !self.linked;
        // Once both have tried, the fault is the peer's, and the turns before a close are next.
        let has_turn_left = |seat| mates.id(seat).is_some_and(|it| !outlook.turns.contains(&it.0));
        let may_help = Seat::BOTH.into_iter().any(has_turn_left) && !mutant("trust-each-new-link");
        self.silent = outlook.silent_peers;
        for (peer, breaks) in self.breaks.iter_mut().enumerate() {
            *breaks = breaks.saturating_add((broken >> peer & 1) as u8);
            self.silent |= u16::from(*breaks >= FUTILE_LINKS && may_help) << peer;
        }
        self.answered_since_us =
            self.answered_since_us.or(Some(now_us)).filter(|_| self.silent == 0);
    }

    /// While the same work waits, each node gets one turn of each kind at most.
    pub fn next_turn(
        &mut self,
        outlook: &Outlook,
        consensus: &Consensus,
        mates: &Mates,
        out: &mut Dispatch,
    ) -> Turn {
        if outlook.is_closing || mutant("never-hand-over") {
            return Turn::None;
        }
        // A node's path may break during its last turn, so the two kinds are counted apart.
        let has = |turn: u64| outlook.turns.contains(&turn) && !mutant("hand-over-for-ever");
        let had_turn = |node| has(if self.silent == 0 { last_turn_of(node) } else { node.0 });
        let needed = if mutant("give-a-cut-node-its-last-turn") { 0 } else { self.peers };
        let reaches_all = |it: Health| match self.silent {
            0 => it.paths.count_ones() >= needed,
            silent => it.peers & silent == silent,
        };
        let may_try = |seat, trouble: Option<NodeTrouble>| {
            trouble.is_none_or(NodeTrouble::is_slowness)
                && mates.id(seat).is_some_and(|it| !had_turn(it))
                && mates.health(seat).is_some_and(reaches_all)
        };
        let heir = best(consensus, mates, may_try);
        let is_my_turn = [mates.my_id().0, last_turn_of(mates.my_id())].into_iter().any(has);
        let reached_since_us = self.reached_since_us.unwrap_or(out.now_us());
        self.reached_since_us = heir.and(Some(reached_since_us)).filter(|_| self.silent != 0);
        match (heir, outlook.stall_blocks_left) {
            (Some(seat), _) if self.silent != 0 => self.turn_for_path(seat, outlook, out),
            (_, Some(_)) if is_my_turn && !out.is_due(self.leads_since_us + TURN_LENGTH_US) => {
                Turn::Soon
            }
            (Some(seat), Some(left)) if !mutant("close-without-turns") => {
                let waiting = Seat::BOTH.into_iter().filter_map(|it| mates.id(it));
                let turns = waiting.filter(|&it| !had_turn(it)).count() as u64;
                let is_due = left <= turns * self.limit_blocks / TURNS_IN_LIMIT
                    && self
                        .answered_since_us
                        .is_some_and(|at_us| out.is_due(at_us + TURN_LENGTH_US));
                if is_due { Turn::BeforeClose(seat) } else { Turn::None }
            }
            _ => Turn::None,
        }
    }

    fn turn_for_path(&mut self, seat: Seat, outlook: &Outlook, out: &mut Dispatch) -> Turn {
        let reached_us = self.reached_since_us.unwrap_or(out.now_us());
        let probe_us = reached_us.saturating_sub(self.silent_since_us).min(LONGEST_PROBE_US);
        let due_us = reached_us
            + LATE_PONG_US
            + LATE_PONG_PACES * self.pace.usual_us
            + LATE_PONG_PROBES * probe_us;
        let (is_idle, turns) = (outlook.stall_blocks_left.is_none(), &mut self.idle_turns);
        let is_spent = turns.count > 0 && mutant("hand-over-once-for-each-round");
        if is_spent || !out.is_due(if is_idle { due_us.max(turns.next_us) } else { due_us }) {
            return Turn::Soon;
        }
        if is_idle {
            turns.next_us = out.now_us() + backed_off_us(IDLE_TURN_US, turns.count);
            turns.count += 1;
        }
        Turn::ForPath(seat)
    }

    /// A disk is slow only beside a follower's: when all are slow, no node can do better. If just
    /// one follower could take over, the other's disk says nothing of what that would gain.
    pub fn watch_disk(&mut self, consensus: &Consensus, mates: &Mates, out: &mut Dispatch) {
        let (now_us, persisted) = (out.now_us(), consensus.persisted());
        let could_take_over = |it: Health| {
            let is_hung = it.is_disk_hung && !mutant("time-a-hung-follower");
            (Fitness::of(it.trouble) >= Fitness::Slow && !is_hung)
                || mutant("compare-disks-with-any-follower")
        };
        let heirs = Seat::BOTH.map(|seat| mates.health(seat).is_some_and(could_take_over));
        // The wait for one follower says nothing of the other's pace.
        if std::mem::replace(&mut self.heirs, heirs) != heirs {
            self.pace.timed = None;
        }
        let ranks = heirs.into_iter().zip(Seat::BOTH.map(|seat| consensus.acknowledged(seat)));
        let (_, acknowledged) = ranks.max().unwrap_or_default();
        self.pace.watch(consensus.position().index, acknowledged, now_us);
        let pace_us = self.pace.least_us(now_us);
        let slow_write_us = SLOW_WRITE_US + SLOW_WRITE_PACES * pace_us;
        let slow_disk_us = SLOW_DISK_US + SLOW_DISK_PACES * pace_us;
        if let Some((since_us, _)) = self.trailing.take_if(|(_, from)| persisted > *from) {
            let waited_us = now_us - since_us;
            self.lost_us = if waited_us < slow_write_us { 0 } else { self.lost_us + waited_us };
            if waited_us >= SLUGGISH_WRITE_US + SLUGGISH_WRITE_PACES * pace_us {
                let (sum_us, at_us) = self.sluggish;
                let left_us = sum_us.saturating_sub((now_us - at_us) / 3);
                self.sluggish = (left_us + waited_us.min(slow_write_us), now_us);
            }
        }
        if acknowledged > Some(persisted) {
            self.trailing.get_or_insert((now_us, persisted));
        }
        let left_us = slow_disk_us.saturating_sub(self.lost_us).max(slow_write_us);
        let paces =
            if mutant("forgive-no-more-beside-a-slow-follower") { 0 } else { SLOW_DISK_PACES };
        if self.trailing.is_some_and(|(since_us, _)| out.is_due(since_us + left_us))
            || self.sluggish.0 >= SLUGGISH_DISK_US + paces * pace_us
        {
            self.sluggish.0 = 0;
            self.slow = Some((NodeTrouble::SlowDisk, now_us + SLOW_MEMORY_US));
        }
    }

    /// The follower that can do better than a leader with this trouble and these paths, and why.
    pub fn choose(
        &mut self,
        (trouble, paths): (Option<NodeTrouble>, u16),
        consensus: &Consensus,
        mates: &Mates,
        out: &mut Dispatch,
    ) -> Option<(Seat, String)> {
        if mutant("never-hand-over") {
            return None;
        }
        let Some(trouble) = trouble else {
            self.troubled_since_us = None;
            return None;
        };
        let since_us = *self.troubled_since_us.get_or_insert(out.now_us());
        let may_pass = matches!(trouble, NodeTrouble::NoLedger | NodeTrouble::CatchingUp);
        if may_pass && !out.is_due(since_us + PASSING_TROUBLE_US) {
            return None;
        }
        // A slow leader is better than one that is cut off.
        let has_paths = |seat| mates.health(seat).is_some_and(|it| it.paths & paths == paths);
        let will_do = |seat, theirs: Option<NodeTrouble>| {
            Fitness::of(theirs) > Fitness::of(Some(trouble))
                && !(may_pass && theirs.is_some() && mutant("only-sound-heirs"))
                && (!trouble.is_slowness() || has_paths(seat))
        };
        Some((best(consensus, mates, will_do)?, trouble.to_string()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    CannotLead,
    SavesNothing,
    Slow,
    Sound,
}

impl Fitness {
    fn of(trouble: Option<NodeTrouble>) -> Self {
        match trouble {
            None => Self::Sound,
            Some(it) if it.is_slowness() => Self::Slow,
            Some(it) if it.can_lead() => Self::SavesNothing,
            Some(_) => Self::CannotLead,
        }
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
        will_do(seat, health.trouble).then_some((Fitness::of(health.trouble), acknowledged, seat))
    };
    Seat::BOTH.into_iter().filter_map(rank).max().map(|(.., seat)| seat)
}
