//! What an answer about a transfer can rest on, besides history itself.

use std::sync::Arc;

use foldhash::HashMap;
use headwater_format::{BodyView, Transfer, TransferView};
use headwater_mutants::mutant;
use headwater_state::{Checked, Excerpt, State, Wanted};
use headwater_store::Horizon;

use crate::amending::Amending;
use crate::executor::Executor;
use crate::jobs::open_rounds::Unmade;
use crate::jobs::state::SharedState;
use crate::ledger::LedgerView;
use crate::phase::Lifecycle;
use crate::votes::Votes;

#[derive(Clone, Copy)]
pub(crate) struct Evidence<'a> {
    /// None while it is being loaded.
    pub state: Option<&'a SharedState>,
    /// A job is reading it from this member's own disk.
    pub is_loading: bool,
    /// How far history may be shown to clients.
    pub horizon: Horizon,
    /// The ledger's, as this member knows it.
    pub final_height: u64,
    /// The state has all that was ever saved.
    pub is_state_current: bool,
    /// Every member has signed a header of version 3, so none would reject its new bytes.
    pub is_upgraded: bool,
    /// The others could still sign without this member, so it can vouch for no snapshot.
    pub is_exposed: bool,
    pub has_left: bool,
    /// The state is the one on which the head finally settled.
    is_state_final: bool,
}

impl<'a> Evidence<'a> {
    pub fn new(
        executor: &'a Executor,
        life: &Lifecycle,
        votes: &Votes,
        ledger: &LedgerView,
        amending: &Amending,
    ) -> Self {
        let saved = votes.holds().told().min(ledger.last_snapshot());
        let last = ledger.final_certificate();
        Self {
            state: executor.state(),
            is_loading: executor.is_loading(),
            horizon: Horizon { saved, settled: life.is_settled() },
            final_height: ledger.final_height(),
            is_state_current: life.is_caught_up(),
            is_upgraded: votes
                .certificates()
                .best()
                .is_some_and(|it| it.header.version_number() > 2)
                || mutant("take-new-bytes-at-once"),
            is_exposed: amending.was_exposed,
            has_left: life.has_left(),
            is_state_final: executor.is_idle()
                && last.is_some_and(|last| executor.header() == Some(&last.header)),
        }
    }

    pub fn with_state(self, state: Option<&SharedState>) -> Evidence<'_> {
        Evidence { state, ..self }
    }

    /// What to judge these transfers by. None while the state is being loaded.
    pub fn excerpt(&self, transfers: &[&Checked]) -> Option<Excerpt> {
        let wanted = Wanted::by(transfers);
        self.state.map(|state| state.read().excerpt_of(wanted))
    }

    /// For each transfer: if so, it was never applied, and history need not be searched for it.
    pub fn have_unspent_inputs<'b>(&self, transfers: impl Iterator<Item = &'b [u8]>) -> Vec<bool> {
        let state = self.state.map(|state| state.read());
        let is_unspent = |bytes| Some(state.as_ref()?.has_unspent_input(&body_of(bytes)?));
        transfers.map(|bytes| is_unspent(bytes) == Some(true)).collect()
    }

    /// Whether the head has settled without this transfer, as one of its inputs is unspent or was
    /// never made. That needs no history.
    pub fn is_left_out(&self, bytes: &[u8], unmade: impl FnOnce(&State) -> Arc<Unmade>) -> bool {
        let Some(state) = self.state.filter(|_| self.is_state_final).map(|it| it.read()) else {
            return false;
        };
        let unmade = unmade(&state);
        body_of(bytes).is_some_and(|body| is_left_out(&body, &state, &unmade))
    }
}

fn body_of(bytes: &[u8]) -> Option<BodyView<'_>> {
    TransferView::parse(bytes).map(|transfer| transfer.body)
}

fn is_left_out(body: &BodyView, state: &State, unmade: &Unmade) -> bool {
    state.has_unspent_input(body) || body.inputs.iter().any(|input| unmade.contains(input))
}

/// Adds to `unmade` those of these transfers, however long their chains. `state` is the final one.
pub(crate) fn unmade_by<'a>(
    transfers: impl Iterator<Item = &'a [u8]>,
    state: &State,
    mut unmade: Unmade,
) -> Unmade {
    let (mut spenders, mut left_out) = (HashMap::<_, Vec<_>>::default(), Vec::new());
    for (id, Transfer { body, .. }) in transfers.flat_map(Transfer::decode_with_id) {
        let made: Arc<[_]> = body.view().made_entries(state.header().head, id).collect();
        left_out.extend(is_left_out(&body.view(), state, &unmade).then(|| made.clone()));
        for input in body.inputs {
            spenders.entry(input).or_default().push(made.clone());
        }
    }
    while let Some(made) = left_out.pop() {
        for &entry in &*made {
            unmade.insert(entry);
            left_out.extend(spenders.remove(&entry).into_iter().flatten());
        }
    }
    unmade
}
