//! Lets another thread tell a long round from one that has stopped.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A count that rises while a round runs. Clones share it.
#[derive(Clone, Default)]
pub struct Steps(Arc<AtomicU64>);

impl Steps {
    /// Only the thread that runs the round may call it.
    pub fn take_one(&self) {
        self.0.store(self.count() + 1, Relaxed);
    }

    pub fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
