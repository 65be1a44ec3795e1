//! How long the leases that this ledger has given may last.
//!
//! A member that is cut off cannot tell whether blocks are being hurried. So no window begins its
//! run while a lease on its head can last, however blocks are made. Nor does it then end before guards
//! have had time to contest with what was saved under that lease.

use std::collections::HashMap;
use std::time::Duration;

use headwater_format::{BY_HAND_BLOCK_MS, HeadId, pace_ms};
use headwater_lookout::LEASE_BLOCKS;
use parking_lot::Mutex;

use crate::mono_us;

/// A guard sees each tip within this many block times.
const NOTICE_BLOCKS: u64 = 3;

/// The longest that a lease runs past the answer that gave it.
pub(crate) fn lease_ms(block_ms: u64) -> u64 {
    LEASE_BLOCKS * pace_ms(block_ms)
}

/// Times are of the boot clock.
pub(crate) struct Leases {
    end_us: Mutex<HashMap<HeadId, u64>>,
    /// When guards will have seen that a window's run has begun.
    noticed_us: Mutex<HashMap<HeadId, u64>>,
    /// Of those that an earlier process may have given, to any head.
    inherited_end_us: u64,
}

impl Leases {
    pub fn new(inherited_ms: u64) -> Self {
        let (end_us, noticed_us) = Default::default();
        Self { end_us, noticed_us, inherited_end_us: mono_us() + inherited_ms * 1000 }
    }

    /// For a view that shows the head open. A member that has seen a close never holds again.
    pub fn give(&self, head: HeadId, block_ms: u64) {
        let mut all = self.end_us.lock();
        let end_us = all.entry(head).or_default();
        *end_us = (mono_us() + lease_ms(block_ms) * 1000).max(*end_us);
    }

    /// For a window whose run has just begun. It is never longer than `mine` waits.
    pub fn give_time_to_contest(&self, head: HeadId, block_ms: u64) {
        let ms = NOTICE_BLOCKS * pace_ms(block_ms).min(pace_ms(BY_HAND_BLOCK_MS));
        self.noticed_us.lock().insert(head, mono_us() + ms * 1000);
    }

    pub fn longest(&self) -> Duration {
        self.until(self.end_us.lock().values().max())
    }

    /// How long the head's window must still be held.
    pub fn wait(&self, (head, blocks_left): (HeadId, u64)) -> Duration {
        let noticed_us = self.noticed_us.lock().get(&head).copied().filter(|_| blocks_left == 1);
        self.until(self.end_us.lock().get(&head).max(noticed_us.as_ref()))
    }

    fn until(&self, end_us: Option<&u64>) -> Duration {
        let end_us = end_us.copied().unwrap_or(0);
        Duration::from_micros(end_us.max(self.inherited_end_us).saturating_sub(mono_us()))
    }
}
