//! Runs the store's background work, and knows whether the log is over its limit.

use headwater_step::LogPosition;

use super::retry::Retry;
use super::turns::DiskTurns;
use crate::jobs::Task;
use crate::jobs::upkeep::Upkeep;
use crate::outbox::Outbox;
use crate::timing::{CHECKPOINT_RETRY_US, DISK_RETRY_US, UPKEEP_GAP_US};

#[derive(Default)]
pub(crate) struct StoreUpkeep {
    is_running: bool,
    is_wanted: bool,
    /// When the last one started, and how much of the log it could see.
    started_us: u64,
    saw: LogPosition,
    /// The ledger's final header, as the store was last told.
    on_ledger: u64,
    /// What the ledger must get before old history can go.
    pub header_to_sync: Option<u64>,
    is_log_over_limit: bool,
    retry: Retry,
    /// While a checkpoint that failed has yet to be tried again.
    has_checkpoint_failed: bool,
    checkpoint_retry: Retry,
}

impl StoreUpkeep {
    pub fn on_loaded(&mut self) {
        self.is_wanted = true;
    }

    pub fn on_checkpoint_finished(&mut self) {
        (self.is_wanted, self.checkpoint_retry) = (true, Retry::default());
    }

    pub fn on_checkpoint_failed(&mut self, out: &Outbox) {
        if !std::mem::replace(&mut self.has_checkpoint_failed, true) {
            self.checkpoint_retry.on_failure(CHECKPOINT_RETRY_US, out);
        }
    }

    /// True once, when a checkpoint that failed is worth another try.
    pub fn take_checkpoint_retry(&mut self, upkeep: &Upkeep, out: &mut Outbox) -> bool {
        let is_due = self.has_checkpoint_failed && self.checkpoint_retry.is_due(out);
        match (is_due, upkeep.has_room) {
            (true, true) => self.has_checkpoint_failed = false,
            (true, false) => self.retry.on_failure(CHECKPOINT_RETRY_US, out),
            (false, _) => {}
        }
        is_due && upkeep.has_room
    }

    /// Only the next checkpoint will let it be cut.
    pub fn is_log_over_limit(&self) -> bool {
        self.is_log_over_limit
    }

    pub fn run_if_wanted(&mut self, on_ledger: u64, turns: DiskTurns, out: &mut Outbox) {
        self.is_wanted |= std::mem::replace(&mut self.on_ledger, on_ledger) < on_ledger;
        self.is_wanted |= self.has_checkpoint_failed && self.checkpoint_retry.is_due(out);
        if (self.is_wanted || self.saw < out.durable())
            && !self.is_running
            && !out.has_log_failed()
            && self.retry.is_due(out)
            && turns.reached_or_wake(self.started_us, UPKEEP_GAP_US, out)
        {
            // One more follows the last record, as the log is cut only once history has its rounds.
            (self.is_running, self.is_wanted) = (true, self.saw < out.durable());
            (self.started_us, self.saw) = (out.now_us(), out.durable());
            out.run(Task::Upkeep { on_ledger });
        }
    }

    /// `upkeep` is None if it failed.
    pub fn on_done(&mut self, upkeep: Option<&Upkeep>, out: &Outbox) {
        self.is_running = false;
        let Some(&Upkeep { usage, has_more, .. }) = upkeep else {
            self.is_wanted = true;
            return self.retry.on_failure(DISK_RETRY_US, out);
        };
        self.retry = Retry::default();
        self.is_log_over_limit = !has_more && usage.bytes > usage.limit_bytes;
        if has_more {
            (self.is_wanted, self.started_us) = (true, 0);
        }
    }
}
