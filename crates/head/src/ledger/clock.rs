//! The main ledger's time, as a member knows it. The machine's own date plays no part.

use std::collections::VecDeque;

use headwater_format::{Seal, pace_ms};
use headwater_lookout::{LEASE_BLOCKS, Sighting};
use headwater_mutants::mutant;

use crate::config::Now;

/// How far a seal may be ahead of this member's reckoning, which lags by the ledger's latency.
const SEAL_LEAD_MS: u64 = 15_000;

#[derive(Clone, Copy)]
pub(crate) struct LedgerClock {
    /// The ledger said this at some moment between the next two.
    said_ms: u64,
    asked: Now,
    heard_us: u64,
}

/// A reply may have waited through a pause, so the recent one that gives the latest time counts.
/// Older ones lapse, or a boot clock that runs fast would keep all that it has gained.
///
/// Invariant: each gives an earlier time than those before it.
#[derive(Default)]
pub(super) struct Reckonings(VecDeque<LedgerClock>);

impl Reckonings {
    pub fn on_sighting(&mut self, sighting: &Sighting, now: Now) {
        let Some(said_ms) = sighting.time_ms else { return };
        let new = LedgerClock { said_ms, asked: sighting.sent, heard_us: now.mono_us };
        self.add(new, pace_ms(sighting.view.block_ms).saturating_mul(LEASE_BLOCKS), now);
    }

    fn add(&mut self, new: LedgerClock, lasts_ms: u64, now: Now) {
        self.0.retain(|old| {
            old.least_ms(now) > new.least_ms(now) && new.asked.ms_since(old.asked) <= lasts_ms
        });
        self.0.push_back(new);
    }

    pub fn latest(&self) -> Option<LedgerClock> {
        self.0.front().copied()
    }
}

impl LedgerClock {
    /// Never ahead of the ledger, so that no peer has to wait for a seal with it.
    pub fn least_ms(self, now: Now) -> u64 {
        self.said_ms.saturating_add(now.mono_us.saturating_sub(self.heard_us) / 1000)
    }

    /// No honest seal has a later time, even if this machine was paused.
    pub fn most_ms(self, now: Now) -> u64 {
        self.said_ms.saturating_add(now.ms_since(self.asked)).saturating_add(SEAL_LEAD_MS)
    }

    /// A round waits while one of its seals is, as the head's time could never fall back.
    pub fn is_ahead(clock: Option<Self>, seal: &Seal, now: Now) -> bool {
        let most_ms = clock.map_or(0, |it| it.least_ms(now).saturating_add(SEAL_LEAD_MS));
        seal.ledger_time_ms().is_some_and(|ms| ms > most_ms) && !mutant("any-time-is-signed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The member's time after the last of these replies. Each is when it was asked for, what it said,
    /// and when it was heard.
    fn time_after(replies: impl IntoIterator<Item = [u64; 3]>) -> u64 {
        let at = |ms| Now { mono_us: ms * 1000, wall_ms: ms };
        let (mut all, mut now) = (Reckonings::default(), at(0));
        for [asked_ms, said_ms, heard_ms] in replies {
            now = at(heard_ms);
            all.add(LedgerClock { said_ms, asked: at(asked_ms), heard_us: now.mono_us }, 1000, now);
        }
        all.latest().unwrap().least_ms(now)
    }

    #[test]
    fn a_reply_that_waited_through_a_pause_does_not_set_the_clock_back() {
        assert_eq!(time_after([[0, 200, 200], [200, 400, 9_000]]), 9_000);
    }

    #[test]
    fn a_boot_clock_that_runs_fast_keeps_only_its_recent_gain() {
        let replies = (0..=100).map(|n| [n * 220, n * 200, n * 220]);
        assert!((20_000..=20_100).contains(&time_after(replies)));
    }
}
