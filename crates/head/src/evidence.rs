//! What an answer about a transfer can rest on, besides history itself.

use headwater_format::{Transfer, decode};
use headwater_state::{Checked, Excerpt, State};
use headwater_store::Horizon;

use crate::executor::Executor;
use crate::jobs::state::SharedState;
use crate::ledger::LedgerView;
use crate::phase::Lifecycle;
use crate::votes::Votes;

#[derive(Clone, Copy)]
pub(crate) struct Evidence<'a> {
    /// None while it is being loaded.
    pub state: Option<&'a SharedState>,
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
            state: executor.state(),
            horizon: Horizon { saved, settled: life.is_settled() },
            final_height: ledger.final_height(),
            is_state_current: life.is_caught_up(),
            is_state_final: executor.is_idle()
                && last.is_some_and(|last| executor.header() == Some(&last.header)),
        }
    }

    pub fn with_state(self, state: Option<&SharedState>) -> Evidence<'_> {
        let Self { horizon, final_height, is_state_current, is_state_final, .. } = self;
        Evidence { state, horizon, final_height, is_state_current, is_state_final }
    }

    /// What to judge these transfers by. None with no current state.
    pub fn excerpt(&self, transfers: &[&Checked]) -> Option<Excerpt> {
        self.state.filter(|_| self.is_state_current).map(|state| state.read().excerpt(transfers))
    }

    /// For each transfer: if so, it was never applied, and history need not be searched for it.
    pub fn have_unspent_inputs<'b>(&self, transfers: impl Iterator<Item = &'b [u8]>) -> Vec<bool> {
        let state = self.state.map(|state| state.read());
        transfers
            .map(|it| state.as_ref().is_some_and(|state| has_unspent_input(state, it)))
            .collect()
    }

    /// Whether the head has settled without this transfer. That needs no history.
    pub fn is_left_out(&self, bytes: &[u8]) -> bool {
        self.is_state_final && self.state.is_some_and(|it| has_unspent_input(&it.read(), bytes))
    }
}

fn has_unspent_input(state: &State, bytes: &[u8]) -> bool {
    let inputs = decode::<Transfer>(bytes).map(|transfer| transfer.body.inputs);
    inputs.is_ok_and(|inputs| inputs.iter().any(|input| state.entry(input).is_some()))
}
