//! When to seal the next round. Nothing here affects safety.
//!
//! A member seals while fewer than W of its sealed rounds are unsigned, if a peer has begun the round,
//! or if it has work and its tick has come. At one site W is 1 and there is no tick, so each seal
//! leaves with the signature of the round before. Between sites, W ticks outlast the delay.
//!
//! Under steady traffic members keep a common tick without comparing clocks: a seal's arrival, less
//! half the link's best round trip, says when its sender ticked. Every member then seals when the
//! earliest of them does, which saves the one-way delay of waiting to see that seal.

use headwater_format::limits::MAX_OPEN_ROUNDS;

use crate::headway::Delay;

/// With a peer this far away, dozens of rounds overlap and queue behind each other, so each tick is
/// longer. It is one step, not a slope, because members must find the same tick on their own.
const DISTANT_ROUND_TRIP_US: u64 = 15_000;
const DISTANT_TICK_US: u64 = 5_000;
/// A peer cannot slow the tick without limit by answering pings late.
const LONGEST_ROUND_TRIP_US: u64 = 2_000_000;
/// Rounds that may be unsigned on a fast network while members have a round's worth waiting. Fewer
/// would leave the workers, the member's thread and the disk idle in turn.
const BACKLOG_WINDOW_ROUNDS: u64 = 6;
/// A heavy round takes longer than this to check, run and log. If the next waited for it, those would
/// take turns, and in an overload one round would gather most of the queue.
const BACKLOG_AGE_US: u64 = 12_000;
/// Traffic counts as steady while one in this many rounds has transfers, and those rounds overlap.
/// A member then seals without work of its own, as waiting for a peer's seal would take another beat.
const STEADY_ROUNDS: u64 = 2;
/// About how long it takes to check, run and sync a round.
const STEP_TICKS: u64 = 2;
/// Groups make links under load, when a pong also waits for two busy threads. Taking that for distance
/// would open more rounds, which keep those threads busy. So it takes the best of this many.
const LEAST_PONGS: u32 = 8;

/// What a member has to seal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Demand {
    Nothing,
    News,
    /// A peer has sealed the round.
    Begun,
    /// This member, or the peer that began the round, has a round's worth for it.
    Backlog,
}

#[derive(Clone, Copy, Default)]
struct PeerPace {
    best_pong_us: Option<u64>,
    pongs: u32,
    /// Its newest seal's round, and when that arrived.
    newest_seal: Option<(u64, u64)>,
}

pub struct Pacer {
    base_tick_us: u64,
    peers: Vec<PeerPace>,
    has_groups: bool,
    sealed_us: Option<u64>,
    /// The newest round seen with transfers.
    newest_traffic: u64,
    /// The last round that some member is expected to have transfers for.
    steady_through: u64,
}

impl Pacer {
    pub fn new(members: usize, tick_us: u64) -> Self {
        Self {
            base_tick_us: tick_us.clamp(1, 1_000_000),
            peers: vec![PeerPace::default(); members],
            has_groups: false,
            sealed_us: None,
            newest_traffic: 0,
            steady_through: 0,
        }
    }

    pub fn forget(&mut self, peer: usize) {
        self.peers[peer] = PeerPace::default();
    }

    pub fn on_group_seen(&mut self) {
        self.has_groups = true;
    }

    pub fn on_round_trip(&mut self, peer: usize, round_trip_us: u64) {
        let PeerPace { best_pong_us: best, pongs, .. } = &mut self.peers[peer];
        *pongs = pongs.saturating_add(1);
        *best = Some(best.unwrap_or(LONGEST_ROUND_TRIP_US).min(round_trip_us));
    }

    pub fn on_peer_seal(&mut self, peer: usize, round: u64, now_us: u64) {
        self.peers[peer].newest_seal = Some((round, now_us));
    }

    pub fn on_own_seal(&mut self, now_us: u64) {
        self.sealed_us = Some(now_us);
    }

    /// From then on, a lane with much less than a parcel unsealed is a backlog too.
    pub fn backlog_at_us(&self) -> u64 {
        self.sealed_us.map_or(0, |sealed_us| sealed_us + BACKLOG_AGE_US)
    }

    /// Some member has put transfers in `round`.
    pub fn on_traffic(&mut self, round: u64, saved: u64, sealed: u64) {
        let before = self.newest_traffic;
        if before > saved && (before + 1..=before + STEADY_ROUNDS).contains(&round) {
            self.steady_through = round.max(sealed) + STEADY_ROUNDS;
        }
        self.newest_traffic = round.max(before);
    }

    /// When to seal `round`, at a member that has `signed` so far. None for not yet.
    pub fn due_us(&self, round: u64, signed: u64, demand: Demand) -> Option<u64> {
        let (tick_us, round_trip_us) = (self.tick_us(), self.longest_round_trip_us());
        let is_one_site = round_trip_us <= tick_us;
        // Two peers may be twice as far from each other as either is from this member.
        let in_flight = if is_one_site { 0 } else { round_trip_us / tick_us + STEP_TICKS };
        let window = in_flight + if demand == Demand::Backlog { BACKLOG_WINDOW_ROUNDS } else { 1 };
        let is_steady = round <= self.steady_through;
        if round > signed + window || (demand == Demand::Nothing && !is_steady) {
            return None;
        }
        if is_one_site || matches!(demand, Demand::Begun | Demand::Backlog) {
            return Some(0);
        }
        let own_us = self.sealed_us.map_or(0, |sealed_us| sealed_us + tick_us);
        let predicted = self.peers.iter().filter(|_| is_steady).filter_map(|peer| {
            let (sealed, arrived_us) = peer.newest_seal?;
            let one_way_us = self.round_trip_us(peer)? / 2;
            // Looking further ahead would act on a peer that has since stopped.
            let ticks = round.checked_sub(sealed).filter(|&it| it <= one_way_us / tick_us + 1)?;
            Some((arrived_us + ticks * tick_us).saturating_sub(one_way_us))
        });
        predicted.chain([own_us]).min()
    }

    /// Longer than configured only between distant sites.
    pub fn tick_us(&self) -> u64 {
        let is_distant = self.longest_round_trip_us() >= DISTANT_ROUND_TRIP_US;
        let least_us = if is_distant { DISTANT_TICK_US } else { 0 };
        // The open rounds must span the network's delay.
        self.base_tick_us.max(least_us).max(self.save_delay_us() / (MAX_OPEN_ROUNDS * 3 / 4))
    }

    /// Seals, signatures and holds each cross the slowest link once.
    pub fn save_delay_us(&self) -> u64 {
        self.longest_round_trip_us() * 3 / 2
    }

    pub(crate) fn delay(&self) -> Delay {
        let tick_us = self.tick_us();
        // A seal and a signature cross the slowest link, which may be one between two peers.
        Delay { network_us: self.save_delay_us(), step_us: STEP_TICKS * tick_us, tick_us }
    }

    fn round_trip_us(&self, peer: &PeerPace) -> Option<u64> {
        peer.best_pong_us.filter(|_| !self.has_groups || peer.pongs >= LEAST_PONGS)
    }

    fn longest_round_trip_us(&self) -> u64 {
        self.peers.iter().filter_map(|peer| self.round_trip_us(peer)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pacer(round_trip_us: u64) -> Pacer {
        let mut pacer = Pacer::new(2, 2_000);
        pacer.on_round_trip(1, round_trip_us);
        pacer
    }

    /// The last round that may be sealed when round 10 is signed.
    fn last_open(pacer: &Pacer, demand: Demand) -> Option<u64> {
        (11..200).take_while(|&round| pacer.due_us(round, 10, demand).is_some()).last()
    }

    #[test]
    fn at_one_site_a_seal_waits_for_the_signature_before_it_and_for_no_tick() {
        let mut pacer = pacer(300);
        let demands = [Demand::Nothing, Demand::News, Demand::Begun, Demand::Backlog];
        assert_eq!(demands.map(|it| last_open(&pacer, it)), [None, Some(11), Some(11), Some(16)]);
        pacer.on_own_seal(7_000);
        assert_eq!(pacer.due_us(11, 10, Demand::News), Some(0));
    }

    #[test]
    fn only_transfers_that_overlap_bring_seals_without_work() {
        let mut pacer = pacer(300);
        pacer.on_traffic(8, 7, 8);
        pacer.on_traffic(9, 8, 9);
        assert_eq!(pacer.due_us(10, 9, Demand::Nothing), None);
        pacer.on_traffic(10, 8, 10);
        let is_sealed = |round| pacer.due_us(round, round - 1, Demand::Nothing).is_some();
        assert_eq!([11, 12, 13].map(is_sealed), [true, true, false]);
    }

    #[test]
    fn a_groups_late_pongs_do_not_pass_for_distance() {
        let mut pacer = Pacer::new(2, 2_000);
        pacer.on_group_seen();
        for pong_us in [40_000, 9_000, 20_000, 7_000, 8_000, 300, 30_000, 6_000, 9_000] {
            pacer.on_round_trip(1, pong_us);
            assert_eq!(last_open(&pacer, Demand::News), Some(11));
        }
        pacer.forget(1);
        (0..LEAST_PONGS).for_each(|_| pacer.on_round_trip(1, 8_000));
        assert_eq!(last_open(&pacer, Demand::News), Some(17));
    }

    #[test]
    fn a_member_between_two_sites_leaves_room_for_the_link_that_it_cannot_time() {
        // Its peers may be 60 ms apart, so a seal may take 30 ms to reach one of them.
        let mut pacer = pacer(30_000);
        assert!((last_open(&pacer, Demand::News).unwrap() - 10) * DISTANT_TICK_US > 35_000);
        pacer.on_own_seal(7_000);
        assert_eq!(pacer.due_us(11, 10, Demand::News), Some(7_000 + DISTANT_TICK_US));
        assert_eq!(pacer.due_us(11, 10, Demand::Begun), Some(0));
    }
}
