//! The ledger's time, which its blocks carry and members seal with. It never falls.

use headwater_lookout::Now;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    time_ms: u64,
    set_at: Now,
}

impl Clock {
    /// Follows the wall clock, unless that is behind `least_ms`.
    pub fn new(least_ms: u64, now: Now) -> Self {
        Self { time_ms: least_ms.max(now.wall_ms), set_at: now }
    }

    /// While it is ahead of the wall clock it runs at half speed, so that one error does not last
    /// for ever.
    pub fn time_ms(self, now: Now) -> u64 {
        let passed_ms = now.mono_us.saturating_sub(self.set_at.mono_us) / 1000;
        let is_ahead = self.time_ms > self.set_at.wall_ms + ROUNDING_MS;
        self.time_ms + if is_ahead { passed_ms / 2 } else { passed_ms }
    }

    pub fn set_again(self, now: Now) -> Self {
        Self::new(self.time_ms(now), now)
    }
}

/// The two clocks are not read at the same instant.
const ROUNDING_MS: u64 = 100;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_never_falls_and_meets_a_wall_clock_that_was_set_back() {
        let at = |s: u64| {
            let error_ms = if s < 100 { 60_000 } else { 0 };
            Now { mono_us: s * 1_000_000, wall_ms: 1_000_000 + s * 1000 + error_ms }
        };
        let (mut clock, mut shown_ms) = (Clock::new(0, at(0)), 0);
        for s in 1..=300 {
            clock = if s % 20 == 0 { clock.set_again(at(s)) } else { clock };
            assert!(clock.time_ms(at(s)) > shown_ms);
            shown_ms = clock.time_ms(at(s));
        }
        assert_eq!(shown_ms, at(300).wall_ms);
    }
}
