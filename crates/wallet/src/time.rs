//! Times as callers write them.

use std::{fmt, str::FromStr};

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
