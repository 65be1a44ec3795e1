//! A header's time. From version 3 on it is the main ledger's, and never falls. Before that it was
//! the members' median clock.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Header, HeaderVersion, Parcel, Seal};

/// Time stands still for clocks that are up to this far behind it, and falls back to others.
pub const TIME_SLACK_MS: u64 = 60_000;

/// The last time that a head's time fell. Between two falls, headers are sorted by time.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct TimeFall {
    /// The header whose time is below that of the one before.
    pub number: u64,
    /// The highest time of any header before it.
    pub peak_ms: u64,
}

impl Header {
    pub fn time_fall(&self) -> Option<TimeFall> {
        match self.version {
            HeaderVersion::V1 => None,
            HeaderVersion::V2 { time_fall, .. } | HeaderVersion::V3 { time_fall, .. } => time_fall,
        }
    }

    /// The highest time of this header and all before it. Unlike `time_ms`, it never falls.
    pub fn highest_time_ms(&self) -> u64 {
        self.time_fall().map_or(0, |fall| fall.peak_ms).max(self.time_ms)
    }

    /// The header already has its new number and version. `was_ledgers` if the one before it had
    /// version 3.
    pub(crate) fn take_time(&mut self, parcels: &[Parcel], was_ledgers: bool) {
        let (before_ms, peak_ms) = (self.time_ms, self.highest_time_ms());
        // A round may have been left open by an earlier release, whose clocks nobody has checked.
        let time_of = |Parcel { seal, .. }: &Parcel| {
            seal.ledger_time_ms().unwrap_or(seal.clock_ms.min(before_ms))
        };
        let sealed_ms = match self.version {
            HeaderVersion::V3 { .. } => parcels.iter().map(time_of).max().unwrap_or(0),
            _ => median_clock_ms(parcels),
        };
        match &mut self.version {
            HeaderVersion::V2 { time_fall, .. } | HeaderVersion::V3 { time_fall, .. }
                if !was_ledgers && before_ms.saturating_sub(sealed_ms) > TIME_SLACK_MS =>
            {
                *time_fall = Some(TimeFall { number: self.number, peak_ms });
                self.time_ms = sealed_ms;
            }
            _ => self.time_ms = before_ms.max(sealed_ms),
        }
    }
}

impl Seal {
    /// None if it is of a version that has the member's own clock instead.
    pub fn ledger_time_ms(&self) -> Option<u64> {
        (self.version.number() >= 3).then_some(self.clock_ms)
    }
}

/// Of an even number of clocks, the lower of the middle two.
fn median_clock_ms(parcels: &[Parcel]) -> u64 {
    let mut clocks: Vec<_> = parcels.iter().map(|parcel| parcel.seal.clock_ms).collect();
    clocks.sort_unstable();
    clocks.get(clocks.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}
