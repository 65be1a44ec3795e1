//! What an answer about a transfer can rest on, besides history itself.

use headwater_format::{Transfer, decode};
use headwater_state::{Checked, Objection, OwnLane};
use headwater_store::Horizon;

use crate::executor::Executor;
use crate::ledger::LedgerView;
use crate::phase::Lifecycle;
use crate::votes::Votes;

#[derive(Clone, Copy)]
pub(crate) struct Evidence<'a> {
    pub executor: &'a Executor,
    /// How far history may be shown to clients.
    pub horizon: Horizon,
    /// The ledger's, as this member knows it.
    pub final_height: u64,
    /// The state has all that was ever saved.
    is_state_current: bool,
    /// The state is the one on which the head finally settled.
    is_state_final: bool,
}

impl<'a> Evidence<'a> {
    pub fn new(
        executor: &'a Executor,
        life: &Lifecycle,
        votes: &Votes,
        ledger: &LedgerView,
    ) -> Self {
        let saved = votes.holds().saved().min(ledger.last_snapshot());
        let last = ledger.final_certificate();
        Self {
            executor,
            horizon: Horizon { saved, settled: life.is_settled() },
            final_height: ledger.final_height(),
            is_state_current: life.is_caught_up(),
            is_state_final: last.is_some_and(|last| executor.header() == Some(&last.header)),
        }
    }

    /// Whether a transfer would be applied after those in `lane`. None with no current state.
    pub fn judge(&self, lane: &OwnLane, checked: &Checked) -> Option<Result<(), Objection>> {
        self.executor.judge(lane, checked, self.final_height).filter(|_| self.is_state_current)
    }

    /// If so, the transfer was never applied, and history need not be searched for it.
    pub fn has_unspent_input(&self, bytes: &[u8]) -> bool {
        let inputs = decode::<Transfer>(bytes).map(|transfer| transfer.body.inputs);
        inputs.is_ok_and(|inputs| inputs.iter().any(|input| self.executor.entry(input).is_some()))
    }

    /// Whether the head has settled without this transfer. That needs no history.
    pub fn is_left_out(&self, bytes: &[u8]) -> bool {
        self.is_state_final && self.has_unspent_input(bytes)
    }
}
