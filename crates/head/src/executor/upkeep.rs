//! Runs the store's background work, and knows how much room history has left.

use headwater_format::limits::MAX_OPEN_ROUNDS;

use super::turns::DiskTurns;
use crate::jobs::Task;
use crate::jobs::upkeep::Upkeep;
use crate::outbox::{LogPosition, Outbox};

/// Often, so that each has little to write.
const UPKEEP_GAP_US: u64 = 20_000;

#[derive(Default)]
pub(crate) struct StoreUpkeep {
    is_running: bool,
    is_wanted: bool,
    /// When the last one started, and how much of the log it could see.
    started_us: u64,
    saw: LogPosition,
    history_from: u64,
    /// History is over its limit and cannot be cut: first new transfers stop, and then rounds.
    is_history_full: bool,
    /// The round at which it reached twice its limit.
    overfull_at: Option<u64>,
}

impl StoreUpkeep {
    pub fn on_loaded(&mut self, history_from: u64) {
        (self.history_from, self.is_wanted) = (history_from, true);
    }

    pub fn on_checkpoint_finished(&mut self) {
        self.is_wanted = true;
    }

    pub fn history_from(&self) -> u64 {
        self.history_from
    }

    /// Only transfers make the next checkpoint fall due. Refusing them before it has would leave a
    /// full history full for good.
    pub fn is_out_of_room(&self, is_checkpoint_due: bool) -> bool {
        self.is_history_full && is_checkpoint_due
    }

    /// An overfull history takes only the few rounds that certify the checkpoint which will cut it.
    pub fn last_round_with_room(&self, is_checkpoint_written: bool) -> u64 {
        match self.overfull_at {
            None => u64::MAX,
            Some(since) if is_checkpoint_written => since + 2 * MAX_OPEN_ROUNDS,
            Some(_) => 0,
        }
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
    pub fn on_done(&mut self, upkeep: Option<&Upkeep>, executed: u64, is_checkpoint_due: bool) {
        self.is_running = false;
        let Some(&Upkeep { usage, history_from, has_more, .. }) = upkeep else { return };
        // This upkeep may have looked before a rebase reached the disk.
        self.history_from = history_from.max(self.history_from);
        self.is_history_full = !has_more && usage.bytes > usage.limit_bytes;
        // Until a checkpoint is due, stopping would free nothing, and the manifest's rule for
        // checkpoints bounds the growth.
        let is_overfull = is_checkpoint_due && !has_more && usage.bytes / 2 > usage.limit_bytes;
        self.overfull_at = is_overfull.then(|| self.overfull_at.unwrap_or(executed));
        if has_more {
            (self.is_wanted, self.started_us) = (true, 0);
        }
    }
}
