//! What a run reports: a broken promise, the rare paths it reached, and a fingerprint.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// A saved snapshot is never lost or undone.
    P1,
    /// Value is conserved, and no entry is spent twice.
    P2,
    /// Snapshots are seen in order, never behind what the member signed.
    P3,
    /// Every transfer gets a true answer.
    P4,
    /// One honest member recovers its funds in bounded time.
    P5,
    /// A deposit is credited or refunded, never both and never neither.
    P6,
    /// A wallet pays an id at most once, and only as it was ordered.
    W1,
    /// A wallet's final status is true, and stays.
    W2,
    /// Once every fault is healed, a wallet ends every id that history lets it.
    W3,
    /// A payment's transfer shows no other money.
    W6,
    /// Once every fault is healed, the head saves again.
    Progress,
    /// No honest member accuses another of breaking the protocol.
    Blame,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}

/// Whether the promises hold so far.
pub type Verdict<T = ()> = Result<T, Violation>;

/// Returns a violation of the named promise.
macro_rules! broken {
    ($promise:ident, $($what:tt)+) => {
        return Err($crate::Violation { promise: $crate::Promise::$promise, what: format!($($what)+) })
    };
}

/// Returns a violation of the named promise unless the condition holds.
macro_rules! require {
    ($promise:ident, $holds:expr, $($what:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            broken!($promise, $($what)+);
        }
    };
}

/// How often each rare path was reached.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Paths(pub BTreeMap<&'static str, u64>);

impl Paths {
    pub fn reach(&mut self, path: &'static str) {
        *self.0.entry(path).or_default() += 1;
    }

    pub fn reach_if(&mut self, reached: bool, path: &'static str) {
        if reached {
            self.reach(path);
        }
    }

    pub fn count(&self, path: &str) -> u64 {
        self.0.get(path).copied().unwrap_or(0)
    }
}

/// Differs between two runs that differ in any message, record or answer, or in its time.
#[derive(Default)]
pub struct Fingerprint(DefaultHasher);

impl Fingerprint {
    pub fn mix(&mut self, value: impl Hash) {
        value.hash(&mut self.0);
    }

    pub fn value(&self) -> u64 {
        self.0.finish()
    }
}
