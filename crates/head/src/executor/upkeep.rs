//! Runs the store's background work, and knows whether the log is over its limit.

use super::turns::DiskTurns;
use crate::jobs::Task;
use crate::jobs::upkeep::Upkeep;
use crate::outbox::{LogPosition, Outbox};
use crate::timing::UPKEEP_GAP_US;

#[derive(Default)]
pub(crate) struct StoreUpkeep {
    is_running: bool,
    is_wanted: bool,
    /// When the last one started, and how much of the log it could see.
    started_us: u64,
    saw: LogPosition,
    is_log_over_limit: bool,
}

impl StoreUpkeep {
    pub fn on_loaded(&mut self) {
        self.is_wanted = true;
    }

    pub fn on_checkpoint_finished(&mut self) {
        self.is_wanted = true;
    }

    /// Only the next checkpoint will let it be cut.
    pub fn is_log_over_limit(&self) -> bool {
        self.is_log_over_limit
    }

    /// Whether the last one looked after all that has been appended.
    pub fn is_fresh(&self, out: &Outbox) -> bool {
        self.saw == out.appended()
    }

    pub fn run_if_wanted(&mut self, turns: DiskTurns, out: &mut Outbox) {
        if (self.is_wanted || self.saw < out.durable())
            && !self.is_running
            && !out.has_log_failed()
            && turns.reached_or_wake(self.started_us, UPKEEP_GAP_US, out)
        {
            (self.is_running, self.is_wanted) = (true, false);
            (self.started_us, self.saw) = (out.now_us(), out.durable());
            out.run(Task::Upkeep);
        }
    }

    /// `upkeep` is None if it failed.
    pub fn on_done(&mut self, upkeep: Option<&Upkeep>) {
        self.is_running = false;
        let Some(&Upkeep { usage, has_more, .. }) = upkeep else { return };
        self.is_log_over_limit = !has_more && usage.bytes > usage.limit_bytes;
        if has_more {
            (self.is_wanted, self.started_us) = (true, 0);
        }
    }
}
