//! The main ledger's time, as a member knows it. The machine's own date plays no part.

use headwater_format::Seal;
use headwater_lookout::Sighting;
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

impl LedgerClock {
    pub fn of(sighting: &Sighting, now: Now) -> Option<Self> {
        Some(Self { said_ms: sighting.time_ms?, asked: sighting.sent, heard_us: now.mono_us })
    }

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
