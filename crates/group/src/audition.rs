//! Finds out whether a follower would lead better than a leader with a thin link or little
//! processor time. Nothing here affects safety.
//!
//! Under traffic a leader pings its followers. Late answers show that it is short of something, but
//! so would any leader under too great a load. So it has one follower *audition*: that one uses twice
//! the processor time that the leader has been getting, and sends the other follower twice as many
//! bytes a second. Only if its own pings stay prompt meanwhile is the leader slow.
//!
//! The way to other firms may be another, so the leader also knows how long messages wait on that. If
//! it lags there, or there is no third node, the follower sends its bytes to the peers, and has them
//! send back twice what the leader gets. If it lags with one peer alone, only that one's share is tried.
//! `journal/decisions/a-slow-leader.md` has the measurements.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_MEMBERS;
use headwater_head::{MAX_BALLAST_BYTES, Member};
use headwater_mutants::mutant;

use crate::Effect;
use crate::bounds::Bounded;
use crate::consensus::Seat;
use crate::dispatch::Dispatch;
use crate::interface::Body;
use crate::mates::Mates;
use crate::timing::{
    AUDITION_AGAIN_US, AUDITION_US, AUDITION_WITH_ONE_PEER_AGAIN_US, LAG_PERIOD_US, LAG_PING_US,
    LAGGING_US,
};

/// One hiccup spoils two periods at most.
const LAGGING_PERIODS: u32 = 3;
/// Sockets take megabytes at once, and then nothing while a full link sends those. So what a leader
/// sends and gets is measured over this many.
const SENDING_PERIODS: u64 = 10;
/// A follower must manage this many times the leader's work, with this fraction of its wait.
const WORK_FACTOR: u64 = 2;
const WAIT_FRACTION: u64 = 4;
const AUDITION_PINGS: u64 = AUDITION_US / LAG_PING_US;
/// Each ping to a peer is a call of its own.
const AUDITION_CALLS: u64 = 5;
/// A thread that gets this share of the time has a core to itself, as even an idle machine takes some.
pub const CORE_PERCENT: u64 = 80;
/// One that waits for a core for this share of the time is short of that, and not of its link.
const CROWDED_PERCENT: u64 = 25;

/// What a process has used since it started.
#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    pub processor_us: u64,
    pub voting_thread_us: u64,
    /// How long that thread was ready, and had no core.
    pub queued_us: u64,
    pub sent_bytes: u64,
    /// From each peer. The replica counts these itself.
    pub received_bytes: [u64; MAX_MEMBERS],
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Probe {
    /// With the time at which it should have left, so that a sender's own delay counts too.
    Ping {
        due_us: u64,
        ballast: Vec<u8>,
    },
    Pong {
        due_us: u64,
    },
    Audition(Work),
    /// The work got done in time, and a ping took this long on average.
    Managed {
        wait_us: u64,
    },
}

/// For the length of one audition.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Work {
    processor_us: u64,
    bytes: u64,
    received_bytes: u64,
    is_toward_peers: bool,
    only_peer: Option<u8>,
}

impl Bounded for Work {
    fn is_in_bounds(&self) -> bool {
        self.bytes.max(self.received_bytes) <= AUDITION_CALLS * MAX_BALLAST_BYTES
    }
}

/// Periods in a row in which the leader's pings were late.
struct Streak {
    periods: u32,
    /// The lowest of their means.
    wait_us: u64,
    /// In one of them, only the way to or from peers was slow.
    is_toward_peers: bool,
    /// In all of them, the way to or from this peer was slow, and not that of every peer.
    only_peer: Option<usize>,
    /// At the end of the first, and when that was.
    used: Option<(Usage, u64)>,
}

/// A leader's side.
#[derive(Default)]
pub(crate) struct Lag {
    /// When the next ping is due, or the one that is under way was.
    due_us: Option<u64>,
    is_under_way: bool,
    /// The records that had been logged at the last ping.
    appended: u64,
    /// The distance to the nearer follower.
    least_us: Option<u64>,
    period_ends_us: u64,
    /// Of this period.
    pings: u64,
    waited_us: u64,
    streak: Option<Streak>,
    /// What it had used at the end of each of the last periods, and when that was.
    recent: VecDeque<(Usage, u64)>,
    /// The last audition, when it began, and the wait that it has to beat.
    asked: Option<(Work, u64, u64)>,
    next_with_one_peer_us: u64,
    linked_peers: u64,
}

impl Lag {
    pub fn watch(&mut self, member: &Member, mates: &Mates, out: &mut Dispatch) {
        let now_us = out.now_us();
        if self.period_ends_us <= now_us {
            self.end_period(&member.queues(), out);
        }
        if self.is_under_way {
            return out.wake_by(self.period_ends_us);
        }
        if self.due_us.is_some_and(|due_us| !out.is_due(due_us)) {
            return;
        }
        self.is_under_way = std::mem::replace(&mut self.appended, out.appended()) < out.appended();
        self.due_us = self.due_us.or(Some(now_us)).filter(|_| self.is_under_way);
        for (seat, due_us) in Seat::BOTH.into_iter().filter_map(|it| Some(it).zip(self.due_us)) {
            mates.send(seat, Body::Probe(Probe::Ping { due_us, ballast: Vec::new() }), out);
        }
    }

    /// The first answer counts, as it would for an entry.
    pub fn on_pong(&mut self, due_us: u64, now_us: u64) {
        if self.is_under_way && self.due_us == Some(due_us) {
            let wait_us = now_us - due_us;
            self.least_us = Some(self.least_us.unwrap_or(wait_us).min(wait_us));
            (self.pings, self.waited_us) = (self.pings + 1, self.waited_us + wait_us);
            (self.is_under_way, self.due_us) = (false, Some(now_us + LAG_PING_US));
        }
    }

    fn end_period(&mut self, queues: &[(usize, [Option<u64>; 2])], out: &mut Dispatch) {
        let so_far_us = self.due_us.map_or(0, |due_us| out.now_us().saturating_sub(due_us));
        let wait_us = self.waited_us.checked_div(self.pings).unwrap_or(so_far_us);
        (self.pings, self.waited_us, self.period_ends_us) = (0, 0, out.now_us() + LAG_PERIOD_US);
        out.push(Effect::Measure);
        let is_toward_peers = wait_us < self.least_us.unwrap_or(0) + LAGGING_US;
        self.linked_peers = queues.len() as u64;
        let (queued_us, only_peer) = self.longest_queue(queues);
        let only_peer = only_peer.filter(|_| is_toward_peers);
        self.streak.take_if(|it| it.only_peer != only_peer);
        if is_toward_peers && (queued_us < LAGGING_US || mutant("lag-only-toward-mates")) {
            return self.streak = None;
        }
        let wait_us = if is_toward_peers { queued_us } else { wait_us };
        let streak = self.streak.get_or_insert(Streak {
            periods: 0,
            wait_us,
            is_toward_peers,
            only_peer,
            used: None,
        });
        streak.is_toward_peers |= is_toward_peers;
        (streak.periods, streak.wait_us) = (streak.periods + 1, streak.wait_us.min(wait_us));
        out.wake_by(0);
    }

    /// The wait that all peers share, if that is long. Otherwise one peer's, and which that is.
    fn longest_queue(&self, queues: &[(usize, [Option<u64>; 2])]) -> (u64, Option<usize>) {
        let to_all = queues.iter().filter_map(|(_, [to, _])| *to).min();
        let from_all = queues.iter().map(|(_, [_, from])| *from).min().flatten();
        let slower = |to: Option<u64>, from: Option<u64>| {
            to.max(from.filter(|_| !mutant("lag-only-outward"))).unwrap_or(0)
        };
        if slower(to_all, from_all) >= LAGGING_US || mutant("lag-only-with-every-peer") {
            return (slower(to_all, from_all), None);
        }
        // Several may take turns at being the latest.
        let so_far = self.streak.as_ref().and_then(|it| it.only_peer);
        let each = queues.iter().map(|&(peer, [to, from])| (slower(to, from), Some(peer)));
        let late = each.filter(|(wait_us, _)| *wait_us >= LAGGING_US);
        late.max_by_key(|&(wait_us, peer)| (peer == so_far, wait_us)).unwrap_or_default()
    }

    /// Returns what a follower should now try to do.
    pub fn on_used(&mut self, now: Usage, now_us: u64) -> Option<Work> {
        self.recent.push_back((now, now_us));
        self.recent.retain(|(_, at_us)| now_us <= at_us + SENDING_PERIODS * LAG_PERIOD_US);
        let (then, then_us) = *self.streak.as_mut()?.used.get_or_insert((now, now_us));
        let streak = self.streak.take_if(|it| it.periods >= LAGGING_PERIODS && then_us < now_us)?;
        let scaled = |of: &dyn Fn(&Usage) -> u64| {
            of(&now).saturating_sub(of(&then)) * WORK_FACTOR * AUDITION_US / (now_us - then_us)
        };
        let (earlier, since_us) = self.recent[0];
        let traffic = |of: &dyn Fn(&Usage) -> u64| {
            let lately = of(&now).saturating_sub(of(&earlier)) * WORK_FACTOR * AUDITION_US;
            scaled(of).max(lately / (now_us - since_us).max(1))
        };
        let queued_us = now.queued_us.saturating_sub(then.queued_us);
        // On a crowded core, a thread that spins gets more than one that sleeps, and is no better off.
        let is_crowded = 100 * queued_us > CROWDED_PERCENT * (now_us - then_us);
        let least_us = if is_crowded { AUDITION_US * CORE_PERCENT / 100 } else { 0 };
        let received = traffic(&|it| match streak.only_peer {
            Some(peer) => it.received_bytes[peer],
            None => it.received_bytes.iter().sum(),
        });
        let sharing = streak.only_peer.map_or(1, |_| self.linked_peers.max(1));
        let work = Work {
            processor_us: scaled(&|it| it.processor_us).max(least_us),
            bytes: traffic(&|it| it.sent_bytes) / sharing,
            received_bytes: if streak.is_toward_peers { received } else { 0 },
            is_toward_peers: streak.is_toward_peers,
            only_peer: streak.only_peer.map(|it| it as u8),
        };
        let is_possible = scaled(&|it| it.voting_thread_us) < AUDITION_US && work.is_in_bounds();
        // Each audition adds to the load.
        let is_repeat = self.asked.is_some_and(|(last, at_us, _)| {
            now_us < at_us + AUDITION_AGAIN_US
                && last.only_peer.is_none()
                && last.bytes <= WORK_FACTOR * work.bytes
                && last.received_bytes <= WORK_FACTOR * received
                && last.processor_us <= WORK_FACTOR * work.processor_us
        });
        let is_early = work.only_peer.is_some() && now_us < self.next_with_one_peer_us;
        if !is_possible || is_repeat || is_early {
            return None;
        }
        if work.only_peer.is_some() {
            self.next_with_one_peer_us = now_us + AUDITION_WITH_ONE_PEER_AGAIN_US;
        }
        Some(self.asked.insert((work, now_us, streak.wait_us)).0)
    }

    pub fn is_beaten_by(&self, wait_us: u64) -> bool {
        self.asked.is_some_and(|(.., own_us)| wait_us <= own_us / WAIT_FRACTION)
    }
}

/// A follower's side.
pub(crate) struct Audition {
    pub leader: Seat,
    pub is_toward_peers: bool,
    pub only_peer: Option<usize>,
    /// For each reply of a peer.
    pub wanted_bytes: u64,
    pings: u64,
    began_us: u64,
    ballast_bytes: u64,
    sent: u64,
    answered: u64,
    waited_us: u64,
    has_worked: bool,
}

impl Audition {
    pub fn begin(leader: Seat, work: Work, has_third: bool, out: &mut Dispatch) -> Self {
        out.push(Effect::Work { processor_us: work.processor_us, within_us: AUDITION_US });
        let is_toward_peers = work.is_toward_peers || !has_third;
        let pings = if is_toward_peers { AUDITION_CALLS } else { AUDITION_PINGS };
        let is_light = mutant("audition-without-the-load");
        let ballast_bytes = if is_light { 0 } else { work.bytes / pings };
        let (sent, answered, waited_us, has_worked) = Default::default();
        Self {
            leader,
            is_toward_peers,
            only_peer: work.only_peer.map(usize::from),
            wanted_bytes: if is_light { 0 } else { work.received_bytes / pings },
            pings,
            began_us: out.now_us(),
            ballast_bytes,
            sent,
            answered,
            waited_us,
            has_worked,
        }
    }

    pub fn on_worked(&mut self) {
        self.has_worked = true;
    }

    /// `due_us` may be a peer's word.
    pub fn on_pong(&mut self, due_us: u64, now_us: u64) {
        if (self.began_us..=now_us).contains(&due_us) {
            (self.answered, self.waited_us) = (self.answered + 1, self.waited_us + now_us - due_us);
        }
    }

    /// The next that is due: its number, when it was due, and its ballast.
    pub fn take_ping(&mut self, out: &mut Dispatch) -> Option<(usize, u64, Vec<u8>)> {
        let due_us = self.began_us + self.sent * AUDITION_US / self.pings;
        (self.sent < self.pings && out.is_due(due_us)).then(|| {
            self.sent += 1;
            (self.sent as usize, due_us, vec![0; self.ballast_bytes as usize])
        })
    }

    /// Returns whether it is over. The leader hears only of one that was managed.
    pub fn advance(&mut self, mates: &Mates, out: &mut Dispatch) -> bool {
        if out.is_due(self.began_us + AUDITION_US + AUDITION_US / 4) {
            return true;
        }
        let is_managed = self.answered == self.pings && self.has_worked;
        if is_managed {
            let wait_us = self.waited_us / self.pings;
            mates.send(self.leader, Body::Probe(Probe::Managed { wait_us }), out);
        }
        is_managed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a leader that always lags asks for, if it has used so much after each period.
    fn auditions(usage: impl Fn(u64) -> Usage) -> Vec<Work> {
        let (mut lag, out) = (Lag::default(), &mut Dispatch::default());
        let mut asked = Vec::new();
        for period in 0..100_u64 {
            out.set_time(period * LAG_PERIOD_US);
            lag.end_period(&[(0, [Some(period.min(1) * 1_000_000), None])], out);
            asked.extend(lag.on_used(usage(period), out.now_us()));
        }
        assert!(asked.len() > 1);
        asked
    }

    #[test]
    fn an_answer_to_a_ping_that_is_yet_to_be_sent_does_not_count() {
        let work = Work {
            processor_us: 0,
            bytes: 0,
            received_bytes: 0,
            is_toward_peers: true,
            only_peer: None,
        };
        let mut audition = Audition::begin(Seat::BOTH[0], work, true, &mut Dispatch::default());
        [6, u64::MAX, 2].into_iter().for_each(|due_us| audition.on_pong(due_us, 5));
        assert_eq!((audition.answered, audition.waited_us), (1, 3));
    }

    #[test]
    fn a_follower_must_match_a_leader_whose_sockets_take_their_bytes_in_bursts() {
        // 5 MB/s.
        let asked =
            auditions(|it| Usage { sent_bytes: it.div_ceil(4) * 6_000_000, ..<_>::default() });
        assert!(asked.iter().all(|it| it.bytes > 5 * AUDITION_US), "{asked:?}");
    }

    #[test]
    fn a_peer_that_is_always_late_gets_only_its_share_of_an_audition_once_a_minute() {
        let (mut lag, out) = (Lag::default(), &mut Dispatch::default());
        let queues = [0, 1, 2, 3].map(|peer| (peer, [Some(u64::from(peer == 2) * 50_000); 2]));
        let mut asked = Vec::new();
        for now_us in (0..150_000_000).step_by(LAG_PERIOD_US as usize) {
            out.set_time(now_us);
            lag.end_period(&queues, out);
            // A byte a microsecond each way, for each peer.
            let (sent_bytes, received_bytes) = (4 * now_us, [now_us; MAX_MEMBERS]);
            let usage = Usage { sent_bytes, received_bytes, ..<_>::default() };
            asked.extend(
                lag.on_used(usage, now_us).map(|it| (it.only_peer, it.bytes, it.received_bytes)),
            );
        }
        assert_eq!(asked, [(Some(2), 2 * AUDITION_US, 2 * AUDITION_US); 3]);
    }

    #[test]
    fn only_a_follower_with_a_free_core_beats_a_leader_on_a_crowded_one() {
        for (queued_percent, needed_percent) in [(20, 20), (30, CORE_PERCENT)] {
            let asked = auditions(|period| {
                let share = |percent| period * LAG_PERIOD_US * percent / 100;
                let (processor_us, queued_us) = (share(10), share(queued_percent));
                Usage { processor_us, voting_thread_us: processor_us, queued_us, ..<_>::default() }
            });
            assert!(asked.iter().all(|it| it.processor_us == AUDITION_US * needed_percent / 100));
        }
    }
}
