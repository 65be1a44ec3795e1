//! The least time between two of a member's seals, so that rounds do not queue at a slower member.
//!
//! Each round has a fixed cost. A member's own window cannot see a peer that pays it slowly, but
//! the certificates can, as each waits for the slowest. When they lag, rounds come further apart,
//! and so grow. See `journal/decisions/a-slow-member.md`.
//!
//! Invariant: the round after a certified one has no headway, and none is longer than
//! [`LONGEST_US`]. So this never stops a head.

use std::collections::VecDeque;

use headwater_mutants::mutant;

/// Rounds so far apart have next to no fixed cost. Longer ones would only fill their parcels.
const LONGEST_US: u64 = 50_000;
/// A slow member has about so many rounds waiting: one each to check, run, log and sign.
const QUEUED_ROUNDS: u64 = 4;
/// Besides those that the network's delay explains. A full parcel needs no headway, and a liar can
/// begin many rounds at once, so they are counted too.
const MOST_UNCERTIFIED: u64 = 8;

/// What is known of a round that is about to be sealed.
#[derive(Clone, Copy)]
pub struct Coming {
    pub round: u64,
    /// A peer has sealed it.
    pub is_begun: bool,
    /// Some lane has no more room in it.
    pub is_full: bool,
}

/// How long a round takes to be certified if no member is behind.
#[derive(Clone, Copy)]
pub struct Delay {
    pub network_us: u64,
    pub step_us: u64,
    pub tick_us: u64,
}

#[derive(Default)]
pub struct Headway {
    /// The uncertified rounds that this member has sealed, and when.
    sealed: VecDeque<(u64, u64)>,
}

impl Headway {
    pub fn on_sealed(&mut self, round: u64, now_us: u64) {
        self.sealed.push_back((round, now_us));
    }

    pub fn on_certified(&mut self, certified: u64) {
        let is_past =
            |it: &mut (u64, u64)| it.0 <= certified && !mutant("keep-a-headway-when-level");
        while self.sealed.pop_front_if(is_past).is_some() {}
    }

    /// No seal may come sooner.
    pub fn earliest_us(&self, coming: Coming, delay: Delay) -> u64 {
        let (Some(&(oldest, oldest_us)), Some(&(_, newest_us))) =
            (self.sealed.front(), self.sealed.back())
        else {
            return 0;
        };
        let Delay { network_us, step_us, tick_us } = delay;
        let is_too_many = coming.round >= oldest + MOST_UNCERTIFIED + network_us / tick_us;
        let lag_us = (newest_us - oldest_us).saturating_sub(network_us + step_us);
        let headway_us = match coming {
            Coming { is_begun: true, .. } if mutant("join-any-round-at-once") => 0,
            _ if is_too_many && !mutant("open-any-number-of-rounds") => LONGEST_US,
            Coming { is_full: true, .. } => 0,
            _ if mutant("keep-the-tick-when-behind") => 0,
            // Half as long, so that this holds back only a peer that keeps no headway.
            Coming { is_begun: true, .. } => lag_us / QUEUED_ROUNDS / 2,
            Coming { is_begun: false, .. } => lag_us / QUEUED_ROUNDS,
        };
        newest_us + headway_us.min(LONGEST_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Delay = Delay { network_us: 20_000, step_us: 4_000, tick_us: 2_000 };

    /// After `rounds` seals that were `apart_us` apart, and of which none is certified.
    fn headway_us(rounds: u64, apart_us: u64, is_begun: bool, is_full: bool) -> u64 {
        let mut headway = Headway::default();
        (1..=rounds).for_each(|round| headway.on_sealed(round, round * apart_us));
        let coming = Coming { round: rounds + 1, is_begun, is_full };
        headway.earliest_us(coming, DELAY) - rounds * apart_us
    }

    #[test]
    fn rounds_that_the_network_explains_cost_nothing() {
        assert_eq!(headway_us(13, 2_000, false, false), 0);
    }

    #[test]
    fn a_lag_spreads_rounds_out_unless_they_are_full() {
        let kinds = [(false, false), (true, false), (false, true)];
        let all = kinds.map(|(is_begun, is_full)| headway_us(9, 8_000, is_begun, is_full));
        assert_eq!(all, [10_000, 5_000, 0]);
    }

    #[test]
    fn no_lag_and_no_number_of_rounds_stops_the_next() {
        assert_eq!(headway_us(3, 9_000_000, false, false), LONGEST_US);
        assert_eq!([17, 18].map(|rounds| headway_us(rounds, 0, true, true)), [0, LONGEST_US]);
    }
}
