//! Whether the head is slow, and who makes it so.
//!
//! It times the rounds, the pongs and its own wake-ups, and sends nothing for that. Pongs are what
//! reads wait for, and they also come while the head is idle.
//!
//! A caller who waits sends nothing, so slow answers are few however long they last. Each therefore
//! counts for the time since the last one of its kind.

use std::collections::VecDeque;

use headwater_api::Slowness;
use headwater_format::limits::MAX_MEMBERS;
use headwater_mutants::mutant;

use super::periods::Periods;

/// A round is slow if it takes this much longer than the members' distance explains.
const SLOW_ROUND_US: u64 = 200_000;
/// Three to seal, sign and hold between peers on either side of this member, and one for pacing.
const TRIPS_PER_ROUND: u64 = 4;
/// No distance on Earth explains more.
const LONGEST_TRIP_US: u64 = 400_000;
/// A link's distance is its quickest round trip in the last one or two of these.
const TRIP_PERIOD_US: u64 = 300_000_000;
const ROUND_PERIOD_US: u64 = 5_000_000;
/// One delay counts for no more than this, so that a single stall does not make a head slow.
const MOST_WEIGHT_US: u64 = 3_000_000;
/// Slow time drains away at a quarter of the clock's rate. The head is slow from when this much has
/// gathered until none is left, so that the verdict does not flip.
const SLOW_LEVEL_US: u64 = 4_000_000;
const DRAIN: u64 = 4;

/// What this member waits for, until its next look.
#[derive(Clone, Copy, Default)]
pub(crate) struct Look {
    pub now_us: u64,
    /// By bit: the members that the oldest unsaved round waits for.
    pub awaited: u16,
    pub oldest_transfer_us: Option<u64>,
    /// How long after its timer this member has woken.
    pub overslept_us: u64,
    /// Pings keep to a timer of their own, so they sample this member's pauses evenly.
    pub has_pinged: bool,
}

#[derive(Clone, Copy)]
struct Delay {
    length_us: u64,
    weight_us: u64,
}

/// One kind of answer.
#[derive(Clone, Copy, Default)]
struct Track {
    ended_us: u64,
    /// A slow one that the next look will count.
    slow: Option<Delay>,
}

impl Track {
    fn on_end(&mut self, length_us: u64, is_slow: bool, now_us: u64) {
        let gap_us = now_us - std::mem::replace(&mut self.ended_us, now_us);
        let weight_us = if mutant("count-delays-alike") { 0 } else { gap_us.min(MOST_WEIGHT_US) };
        self.slow = self.slow.or(is_slow.then_some(Delay { length_us, weight_us }));
    }
}

#[derive(Clone, Copy, Default)]
struct Peer {
    pongs: Track,
    quickest_us: Periods<Option<u64>, TRIP_PERIOD_US>,
}

impl Peer {
    fn trip_us(&self, now_us: u64) -> u64 {
        let quickest = self.quickest_us.recent(now_us).flatten();
        if mutant("ignore-distance") { 0 } else { quickest.fold(LONGEST_TRIP_US, |a, b| a.min(*b)) }
    }
}

#[derive(Default)]
struct Blame {
    /// Each delay's weight, times its length in milliseconds.
    by_member: [u64; MAX_MEMBERS],
    weight_us: u64,
    /// Of each delay's length and weight.
    products: u128,
}

pub(crate) struct Delays {
    me: usize,
    /// In the manifest's order.
    peers: Vec<Peer>,
    /// The unsaved rounds that this member has sealed, and when.
    sealed: VecDeque<(u64, u64)>,
    rounds: Track,
    /// Their number, and their total length.
    recent_rounds: Periods<(u64, u64), ROUND_PERIOD_US>,
    wake_ups: Track,
    look: Look,
    /// By member: how long it has been awaited since a round was last saved.
    awaited_us: [u64; MAX_MEMBERS],
    /// The slow time that had gathered when it last rose, and when that was.
    level_us: u64,
    risen_us: u64,
    /// When the first of those delays began.
    began_us: u64,
    was_slow: bool,
    blame: Periods<Blame, { DRAIN * SLOW_LEVEL_US }>,
}

impl Delays {
    pub fn new(me: usize, members: usize) -> Self {
        let (sealed, rounds, recent_rounds, wake_ups, look, awaited_us, blame) = Default::default();
        Self {
            me,
            peers: vec![Peer::default(); members],
            sealed,
            rounds,
            recent_rounds,
            wake_ups,
            look,
            awaited_us,
            level_us: 0,
            risen_us: 0,
            began_us: 0,
            was_slow: false,
            blame,
        }
    }

    /// It may lead to another node of that peer's group, which is further away.
    pub fn on_new_link(&mut self, peer: usize) {
        self.peers[peer] = Peer::default();
    }

    pub fn on_sealed(&mut self, round: u64, now_us: u64) {
        while self.sealed.pop_back_if(|it| it.0 >= round).is_some() {}
        self.sealed.push_back((round, now_us));
    }

    pub fn on_saved(&mut self, saved: u64, now_us: u64) {
        let Some(&(_, oldest_us)) = self.sealed.front().filter(|it| it.0 <= saved) else { return };
        while let Some((_, sealed_us)) = self.sealed.pop_front_if(|it| it.0 <= saved) {
            let (count, total_us) = self.recent_rounds.current(now_us);
            (*count, *total_us) = (*count + 1, *total_us + now_us - sealed_us);
        }
        // Under overload, transfers wait long for rounds that are quick.
        let length_us = now_us - self.look.oldest_transfer_us.unwrap_or(oldest_us).min(oldest_us);
        let is_slow = length_us >= SLOW_ROUND_US
            && length_us >= SLOW_ROUND_US + TRIPS_PER_ROUND * self.longest_trip_us(now_us);
        self.rounds.on_end(length_us, is_slow, now_us);
    }

    pub fn on_pong(&mut self, peer: usize, trip_us: u64, now_us: u64) {
        let (least_us, peer) = (self.slow_sample_us(now_us), &mut self.peers[peer]);
        let quickest_us = peer.quickest_us.current(now_us);
        *quickest_us = Some(quickest_us.unwrap_or(trip_us).min(trip_us));
        let is_slow = trip_us >= peer.trip_us(now_us) + least_us;
        peer.pongs.on_end(trip_us, is_slow && !mutant("time-only-rounds"), now_us);
    }

    /// Counts all that has ended since the last look.
    pub fn look(&mut self, look: Look) {
        let (last, me) = (std::mem::replace(&mut self.look, look), self.me);
        let Look { now_us, overslept_us, .. } = look;
        // What came while this member slept only seems late.
        let overslept_us = if mutant("blame-peers-for-a-pause") { 0 } else { overslept_us };
        let has_overslept = overslept_us >= self.slow_sample_us(now_us);
        let awake_us = (now_us - last.now_us).saturating_sub(overslept_us);
        for member in (0..self.peers.len()).filter(|it| last.awaited >> it & 1 == 1) {
            self.awaited_us[member] += awake_us;
        }
        self.awaited_us[me] += overslept_us;
        if look.has_pinged || has_overslept {
            self.wake_ups.on_end(overslept_us, has_overslept, now_us);
        }
        if let Some(delay) = self.wake_ups.slow.take() {
            self.count(delay, &[me], now_us);
        }
        for peer in 0..self.peers.len() {
            if let Some(delay) = self.peers[peer].pongs.slow.take().filter(|_| !has_overslept) {
                self.count(delay, &[peer], now_us);
            }
        }
        if let Some(delay) = self.rounds.slow.take() {
            let beyond_distance = |(member, peer): (usize, &Peer)| {
                let trip_us = if member == me { 0 } else { peer.trip_us(now_us) };
                self.awaited_us[member].saturating_sub(2 * trip_us)
            };
            let late_us = Vec::from_iter(self.peers.iter().enumerate().map(beyond_distance));
            self.count(delay, &foremost(&late_us), now_us);
        }
        if self.rounds.ended_us >= last.now_us {
            self.awaited_us = Default::default();
        }
    }

    /// From this member's seal until the round is saved, on average.
    pub fn round_us(&self, now_us: u64) -> Option<u64> {
        let recent = self.recent_rounds.recent(now_us);
        recent.clone().map(|it| it.1).sum::<u64>().checked_div(recent.map(|it| it.0).sum())
    }

    pub fn slowness(&self, now_us: u64) -> Option<Slowness> {
        let blame = self.blame.recent(now_us).filter(|_| self.is_slow(now_us));
        let weight_us: u64 = blame.clone().map(|it| it.weight_us).sum();
        let products: u128 = blame.clone().map(|it| it.products).sum();
        let delay_us = products.checked_div(weight_us.into())? as u64;
        let of = |member| blame.clone().map(|it| it.by_member[member]).sum();
        let by_member: Vec<u64> = (0..self.peers.len()).map(of).collect();
        let (first_ago_us, last_ago_us) = (now_us - self.began_us, now_us - self.risen_us);
        Some(Slowness { members: foremost(&by_member), delay_us, first_ago_us, last_ago_us })
    }

    fn count(&mut self, Delay { length_us, weight_us }: Delay, members: &[usize], now_us: u64) {
        if self.level_us(now_us) == 0 {
            self.began_us = now_us.saturating_sub(length_us);
        }
        // One pause delays several kinds of answer, and must not count once for each.
        let new_us = weight_us.min(now_us - self.risen_us);
        let level_us = (self.level_us(now_us) + new_us).min(SLOW_LEVEL_US);
        self.was_slow = self.is_slow(now_us) || level_us == SLOW_LEVEL_US;
        (self.level_us, self.risen_us) = (level_us, now_us);
        let blame = self.blame.current(now_us);
        // In a slow head even a hiccup counts, but it must not get a member named beside the cause.
        let share = if mutant("blame-all-delays-alike") { 1 } else { length_us / 1000 };
        members.iter().for_each(|&member| blame.by_member[member] += weight_us * share);
        blame.weight_us += weight_us;
        blame.products += u128::from(length_us) * u128::from(weight_us);
    }

    fn level_us(&self, now_us: u64) -> u64 {
        self.level_us.saturating_sub((now_us - self.risen_us) / DRAIN)
    }

    fn is_slow(&self, now_us: u64) -> bool {
        let least_us = if mutant("let-slowness-flip") { SLOW_LEVEL_US } else { 1 };
        self.was_slow && self.level_us(now_us) >= least_us
    }

    /// For a pong or a wake-up. Those meet a pause halfway through, on average, and an idle member
    /// has so few of them that it must not miss many once the head is slow.
    fn slow_sample_us(&self, now_us: u64) -> u64 {
        SLOW_ROUND_US / if self.is_slow(now_us) { 4 } else { 2 }
    }

    fn longest_trip_us(&self, now_us: u64) -> u64 {
        let peers = self.peers.iter().enumerate().filter(|(member, _)| *member != self.me);
        peers.map(|(_, peer)| peer.trip_us(now_us)).max().unwrap_or(0)
    }
}

/// The members with over half of the highest figure.
fn foremost(by_member: &[u64]) -> Vec<usize> {
    let highest = by_member.iter().copied().max().unwrap_or(0);
    (0..by_member.len()).filter(|&member| by_member[member] > highest / 2).collect()
}

#[cfg(test)]
mod tests {
    use headwater_mutants::with_mutant;

    use super::*;

    /// Every two seconds a round waits 1.5 s for member 2, and then this member wakes 120 ms late.
    fn named() -> Option<Vec<usize>> {
        let mut delays = Delays::new(0, 3);
        for round in 1..=10 {
            let now_us = round * 2_000_000;
            (1..3).for_each(|peer| delays.on_pong(peer, 100, now_us));
            delays.on_sealed(round, now_us);
            delays.look(Look { now_us, awaited: 1 << 2, ..Look::default() });
            delays.on_saved(round, now_us + 1_500_000);
            delays.look(Look { now_us: now_us + 1_500_000, ..Look::default() });
            delays.look(Look {
                now_us: now_us + 1_800_000,
                overslept_us: 120_000,
                ..Look::default()
            });
        }
        delays.slowness(22_000_000).map(|it| it.members)
    }

    #[test]
    fn a_member_with_hiccups_is_not_named_beside_one_that_stops() {
        assert_eq!(named(), Some(vec![2]));
        assert_eq!(with_mutant("blame-all-delays-alike", named), Some(Some(vec![0, 2])));
    }
}
