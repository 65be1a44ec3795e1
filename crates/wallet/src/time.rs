//! Times as callers write them, and the engine's clock.

use std::{fmt, str::FromStr, time::Instant};

use jiff::Timestamp;
use serde_with::{DeserializeFromStr, SerializeDisplay};

/// How far a caller's clock may be ahead. An order waits until its time has come.
const MAX_LEAD_MS: u64 = 60_000;

/// Milliseconds since 1970, written as in RFC 3339.
#[derive(Debug, Clone, Copy, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Time(pub u64);

impl Time {
    pub fn now() -> Self {
        Self::of(Timestamp::now())
    }

    fn of(time: Timestamp) -> Self {
        Self(time.as_millisecond().try_into().unwrap_or(0))
    }
}

/// For a `created_at`, which cannot be in the future.
impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let unreadable = |_| "write a time with its zone, such as 2027-03-01T09:30:00Z".to_owned();
        let (time, now) = (text.parse().map(Self::of).map_err(unreadable)?, Self::now());
        if time.0 > now.0 + MAX_LEAD_MS {
            return Err(format!("{time} is in the future: it is {now} here, so check the clocks"));
        }
        Ok(time)
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.0.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
        time.unwrap_or(Timestamp::MAX).fmt(f)
    }
}

/// Never goes back. Unlike [`Instant`], it also counts the time that the machine was suspended, in
/// which a service's memos grow old too.
pub(crate) struct Uptime {
    began: Instant,
    began_at: Time,
    missed_ms: u64,
}

impl Uptime {
    pub fn new() -> Self {
        Self { began: Instant::now(), began_at: Time::now(), missed_ms: 0 }
    }

    pub fn ms(&mut self) -> u64 {
        self.ms_at(Time::now(), self.began.elapsed().as_millis() as u64)
    }

    fn ms_at(&mut self, now: Time, running_ms: u64) -> u64 {
        self.missed_ms = self.missed_ms.max(now.0.saturating_sub(self.began_at.0 + running_ms));
        running_ms + self.missed_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uptime_counts_a_suspension_and_goes_on_when_the_clock_is_set_back() {
        let mut uptime = Uptime { began_at: Time(1000), ..Uptime::new() };
        let steps = [(1010, 10), (9020, 20), (500, 30)];
        assert_eq!(steps.map(|(now, ms)| uptime.ms_at(Time(now), ms)), [10, 8020, 8030]);
    }
}
