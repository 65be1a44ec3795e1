//! Runs the store's background work, and knows whether the log is over its limit.

use headwater_format::HeadView;
use headwater_step::LogPosition;
use headwater_store::Payable;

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
    pub final_header: FinalHeader,
    /// The ledger's final header, as the store was last told.
    on_ledger: Payable,
    /// What the ledger's header must name before old history can go.
    pub checkpoint_to_sync: Option<u64>,
    is_log_over_limit: bool,
    retry: Retry,
    /// While a checkpoint that failed has yet to be tried again.
    has_checkpoint_failed: bool,
    checkpoint_retry: Retry,
}

/// A view has only the number of the ledger's final header, and the whole of the newest.
#[derive(Default)]
pub(crate) struct FinalHeader {
    /// The one that a final header is known to name.
    checkpoint: u64,
    /// A header that the ledger has shown, until it is final.
    awaited: Option<Payable>,
}

impl FinalHeader {
    pub fn follow(&mut self, view: &HeadView) -> Payable {
        let newest = view.head.as_ref().map(|it| Payable::of(&it.certificate.header));
        self.step(newest.unwrap_or_default(), view.final_number)
    }

    fn step(&mut self, newest: Payable, number: u64) -> Payable {
        let passed = self.awaited.into_iter().chain([newest]).filter(|it| it.number <= number);
        self.checkpoint = passed.map(|it| it.checkpoint).fold(self.checkpoint, u64::max);
        // The newest may never be final under steady withdrawals, and a rollback may erase any.
        let is_to_come = |it: &Payable| (number + 1..=newest.number).contains(&it.number);
        self.awaited = self.awaited.filter(is_to_come).or(Some(newest));
        Payable { number, checkpoint: self.checkpoint }
    }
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

    pub fn run_if_wanted(
        &mut self,
        on_ledger: Payable,
        saved: u64,
        turns: DiskTurns,
        out: &mut Outbox,
    ) {
        self.is_wanted |= std::mem::replace(&mut self.on_ledger, on_ledger) != on_ledger;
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
            out.run(Task::Upkeep { on_ledger, saved });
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

#[test]
fn a_checkpoint_counts_once_a_header_that_names_it_is_final() {
    let mut known = FinalHeader::default();
    let mut step = |number, checkpoint, last_final| {
        known.step(Payable { number, checkpoint }, last_final).checkpoint
    };
    assert_eq!([step(12, 10, 0), step(12, 10, 12)], [0, 10]);
    // The ledger gets a newer header before each is final.
    assert_eq!([step(22, 20, 12), step(32, 30, 12), step(42, 40, 22)], [10, 10, 20]);
    // A rollback erases 42.
    assert_eq!([step(32, 30, 22), step(52, 50, 32)], [20, 30]);
}
