//! When to seal the next round. Nothing here affects safety.
//!
//! Under steady traffic members keep a common tick without comparing clocks: a seal's arrival, less
//! half the link's best round trip, says when its sender ticked. Every member then seals when the
//! earliest of them does, which saves the one-way delay of waiting to see that seal.

use headwater_format::limits::MAX_OPEN_ROUNDS;

/// With a peer this far away, dozens of rounds overlap and queue behind each other, so each tick is
/// longer. It is one step, not a slope, because members must find the same tick on their own.
const DISTANT_ROUND_TRIP_US: u64 = 15_000;
const DISTANT_TICK_US: u64 = 5_000;
/// A peer cannot slow the tick without limit by answering pings late.
const LONGEST_ROUND_TRIP_US: u64 = 2_000_000;
/// Rounds that may be unsaved on a fast network while members have whole parcels waiting. Fewer
/// would leave the workers, the member's thread and the disk idle in turn.
const BACKLOG_WINDOW_ROUNDS: u64 = 8;
/// Traffic counts as steady while transfers come at least this many ticks apart.
const STEADY_TICKS: u64 = 2;
/// Groups make links under load, when a pong also waits for two busy threads. Taking that for distance
/// would open more rounds, which keep those threads busy. So it takes the best of this many.
const LEAST_PONGS: u32 = 8;

/// What a member has to seal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Demand {
    Nothing,
    News,
    Backlog,
}

#[derive(Clone, Copy)]
pub struct Progress {
    pub saved: u64,
    /// The newest certificate on this member's disk.
    pub durable: u64,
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
    /// The newest round seen with transfers, and when.
    newest_traffic: (u64, u64),
    steady_until_us: u64,
}

impl Pacer {
    pub fn new(members: usize, tick_us: u64) -> Self {
        Self {
            base_tick_us: tick_us.clamp(1, 1_000_000),
            peers: vec![PeerPace::default(); members],
            has_groups: false,
            sealed_us: None,
            newest_traffic: (0, 0),
            steady_until_us: 0,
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

    pub fn on_peer_seal(&mut self, peer: usize, round: u64, has_transfers: bool, now_us: u64) {
        self.peers[peer].newest_seal = Some((round, now_us));
        if has_transfers {
            self.on_traffic(round, now_us);
        }
    }

    pub fn on_own_seal(&mut self, round: u64, has_transfers: bool, now_us: u64) {
        self.sealed_us = Some(now_us);
        if has_transfers {
            self.on_traffic(round, now_us);
        }
    }

    /// When to start `round`, which no peer has been seen to seal. None for not yet.
    pub fn due_us(&self, round: u64, at: Progress, demand: Demand, now_us: u64) -> Option<u64> {
        let tick_us = self.tick_us();
        // Two peers may be further from each other than either is from this member.
        let in_flight = self.longest_round_trip_us() * 5 / 2 / tick_us;
        // Each of a group's two syncs crosses a link too, and back.
        let in_flight = in_flight.max(self.has_groups.into());
        if demand == Demand::Backlog && round <= at.saved + BACKLOG_WINDOW_ROUNDS + in_flight {
            return Some(now_us);
        }
        // A round starts as the one before is held, so that the seal and the hold leave together.
        // Sooner, it would only queue for the same thread and disk.
        let is_open = round <= at.durable.min(at.saved + 1) + 1 + in_flight;
        let is_steady = now_us < self.steady_until_us;
        if !is_open || (demand == Demand::Nothing && !is_steady) {
            return None;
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

    fn round_trip_us(&self, peer: &PeerPace) -> Option<u64> {
        peer.best_pong_us.filter(|_| !self.has_groups || peer.pongs >= LEAST_PONGS)
    }

    fn longest_round_trip_us(&self) -> u64 {
        self.peers.iter().filter_map(|peer| self.round_trip_us(peer)).max().unwrap_or(0)
    }

    fn on_traffic(&mut self, round: u64, now_us: u64) {
        let (newest_round, newest_us) = self.newest_traffic;
        let span_us = STEADY_TICKS * self.tick_us();
        if round != newest_round && now_us <= newest_us + span_us {
            self.steady_until_us = now_us + span_us;
        }
        self.newest_traffic = (round, now_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last round that may start when round 10 is saved.
    fn last_open(round_trip_us: u64, durable: u64, demand: Demand) -> Option<u64> {
        let mut pacer = Pacer::new(2, 2_000);
        pacer.on_round_trip(1, round_trip_us);
        last_open_of(&pacer, durable, demand)
    }

    fn last_open_of(pacer: &Pacer, durable: u64, demand: Demand) -> Option<u64> {
        let at = Progress { saved: 10, durable };
        (11..200).take_while(|&round| pacer.due_us(round, at, demand, 0).is_some()).last()
    }

    #[test]
    fn on_a_fast_network_a_round_waits_for_the_certificate_before_it() {
        assert_eq!(last_open(300, 10, Demand::Nothing), None);
        assert_eq!(last_open(300, 10, Demand::News), Some(11));
        assert_eq!(last_open(300, 11, Demand::News), Some(12));
        assert_eq!(last_open(300, 12, Demand::News), Some(12));
        assert_eq!(last_open(300, 10, Demand::Backlog), Some(18));
    }

    #[test]
    fn a_head_with_a_group_has_one_more_round_open_and_late_pongs_add_none() {
        let mut pacer = Pacer::new(2, 2_000);
        pacer.on_group_seen();
        for pong_us in [40_000, 9_000, 20_000, 7_000, 8_000, 300, 30_000, 6_000, 9_000] {
            pacer.on_round_trip(1, pong_us);
            assert_eq!(last_open_of(&pacer, 10, Demand::News), Some(12));
        }
        pacer.forget(1);
        (0..LEAST_PONGS).for_each(|_| pacer.on_round_trip(1, 8_000));
        assert_eq!(last_open_of(&pacer, 10, Demand::News), Some(21));
    }

    #[test]
    fn a_member_between_two_sites_leaves_room_for_the_link_that_it_cannot_time() {
        // Its peers may be 60 ms apart, and then a save takes it 75 ms.
        let open_rounds = last_open(30_000, 10, Demand::News).unwrap() - 10;
        assert!(open_rounds * DISTANT_TICK_US > 75_000);
    }
}
