//! A header's time: the members' median clock, which recovers after it has run ahead.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Header, HeaderVersion, Parcel};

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

    /// The header already has its new number and version.
    pub(crate) fn take_time(&mut self, parcels: &[Parcel]) {
        let (clock_ms, peak_ms) = (median_clock_ms(parcels), self.highest_time_ms());
        match &mut self.version {
            HeaderVersion::V2 { time_fall, .. } | HeaderVersion::V3 { time_fall, .. }
                if self.time_ms.saturating_sub(clock_ms) > TIME_SLACK_MS =>
            {
                *time_fall = Some(TimeFall { number: self.number, peak_ms });
                self.time_ms = clock_ms;
            }
            _ => self.time_ms = self.time_ms.max(clock_ms),
        }
    }
}

/// Of an even number of clocks, the lower of the middle two.
fn median_clock_ms(parcels: &[Parcel]) -> u64 {
    let mut clocks: Vec<_> = parcels.iter().map(|parcel| parcel.seal.clock_ms).collect();
    clocks.sort_unstable();
    clocks.get(clocks.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}
