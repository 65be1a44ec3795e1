//! How long the leases that this ledger has given may last.
//!
//! A follower that is cut off goes by the block time that it last saw. So after that is shortened,
//! no window may end until its lease has.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use headwater_ledger::BY_HAND_BLOCK_MS;
use headwater_lookout::LEASE_BLOCKS;

use crate::mono_us;

/// Used only under the ledger's lock. Times are of the boot clock.
#[derive(Default)]
pub(crate) struct Leases {
    end_us: AtomicU64,
    awaited_us: AtomicU64,
}

impl Leases {
    /// Blocks by hand keep no pace, and their lease of five hours cannot be waited out.
    pub fn give(&self, tip_made_us: u64, block_ms: u64) {
        if block_ms != BY_HAND_BLOCK_MS {
            self.end_us.fetch_max(tip_made_us + LEASE_BLOCKS * block_ms * 1000, Relaxed);
        }
    }

    /// Begins to wait for all that have been given.
    pub fn await_all(&self) {
        self.awaited_us.fetch_max(self.end_us.load(Relaxed), Relaxed);
    }

    /// Goes on with an earlier process's wait, of which any part may be left.
    pub fn await_for(&self, ms: u64) {
        self.awaited_us.fetch_max(mono_us() + ms * 1000, Relaxed);
    }

    pub fn wait_ms(&self) -> u64 {
        self.awaited_us.load(Relaxed).saturating_sub(mono_us()).div_ceil(1000)
    }
}
