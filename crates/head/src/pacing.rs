//! When to seal the next round. Nothing here affects safety.
//!
//! Under steady traffic members keep a common tick without comparing clocks: a seal's arrival, less
//! half the link's best round trip, says when its sender ticked. Every member then seals when the
//! earliest of them does, which saves the one-way delay of waiting to see that seal.

use headwater_format::limits::MAX_OPEN_ROUNDS;

/// Rounds that may be unsaved on a fast network before a member stops starting new ones. Past
/// this, more rounds would only queue behind a slow disk or a busy processor.
const SHORT_WINDOW_ROUNDS: u64 = 2;
/// Traffic counts as steady while transfers come at least this many ticks apart.
const STEADY_TICKS: u64 = 2;
/// A peer cannot slow the tick without limit by answering pings late.
const LONGEST_ROUND_TRIP_US: u64 = 2_000_000;

#[derive(Clone, Copy, Default)]
struct PeerPace {
    round_trip_us: Option<u64>,
    /// Its newest seal's round, and when that arrived.
    newest_seal: Option<(u64, u64)>,
}

pub(crate) struct Pacer {
    base_tick_us: u64,
    peers: Vec<PeerPace>,
    sealed_us: Option<u64>,
    /// The newest round seen with transfers, and when.
    newest_traffic: (u64, u64),
    steady_until_us: u64,
    pub signed: u64,
}

impl Pacer {
    pub fn new(members: usize, tick_us: u64) -> Self {
        Self {
            base_tick_us: crate::knob!("TICK", tick_us.clamp(1, 1_000_000) as usize) as u64,
            peers: vec![PeerPace::default(); members],
            sealed_us: None,
            newest_traffic: (0, 0),
            steady_until_us: 0,
            signed: 0,
        }
    }

    pub fn forget(&mut self, peer: usize) {
        self.peers[peer] = PeerPace::default();
    }

    pub fn on_round_trip(&mut self, peer: usize, round_trip_us: u64) {
        let best = &mut self.peers[peer].round_trip_us;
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
    pub fn due_us(&self, round: u64, saved: u64, has_work: bool, now_us: u64) -> Option<u64> {
        let tick_us = self.tick_us();
        let is_steady = now_us < self.steady_until_us;
        let window = crate::knob!("WINDOW", SHORT_WINDOW_ROUNDS as usize) as u64
            + self.save_delay_us() * 5 / 3 / tick_us;
        if crate::knob!("CHAIN", 2) > 0
            && round > self.signed.max(saved) + 1 + self.save_delay_us() * 5 / 3 / tick_us
        {
            return None;
        }
        if round > saved + window || !(has_work || is_steady) {
            return None;
        }
        let own_us = self.sealed_us.map_or(0, |sealed_us| sealed_us + tick_us);
        let predicted = self.peers.iter().filter(|_| is_steady).filter_map(|peer| {
            let (sealed, arrived_us) = peer.newest_seal?;
            let one_way_us = peer.round_trip_us? / 2;
            // Looking further ahead would act on a peer that has since stopped.
            let ticks = round.checked_sub(sealed).filter(|&it| it <= one_way_us / tick_us + 1)?;
            Some((arrived_us + ticks * tick_us).saturating_sub(one_way_us))
        });
        predicted.chain([own_us]).min()
    }

    /// Longer than configured only if the window could not otherwise span the network's delay.
    pub fn tick_us(&self) -> u64 {
        self.base_tick_us.max(self.save_delay_us() / (MAX_OPEN_ROUNDS * 3 / 4))
    }

    /// Seals, signatures and holds each cross the slowest link once.
    pub fn save_delay_us(&self) -> u64 {
        self.peers.iter().filter_map(|peer| peer.round_trip_us).max().unwrap_or(0) * 3 / 2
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
