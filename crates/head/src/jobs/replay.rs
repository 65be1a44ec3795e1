//! Runs rounds that a follower's log already has. A leader checked their signatures.

use std::sync::Arc;

use headwater_format::Certificate;
use headwater_state::{Checked, map_in_order, recall_checks};
use headwater_step::{Executed, HEAVY_ROUND_TRANSFERS};

use super::state::{SharedState, View};
use crate::message::FetchedRound;

pub(crate) struct Replayed {
    pub rounds: Vec<(Executed, View, Option<Arc<Certificate>>)>,
    /// The round after those gave another header, so the state is of no more use.
    pub has_diverged: bool,
}

/// None if the round does not give its header.
pub(crate) fn run_one(
    state: &SharedState,
    FetchedRound { header, inputs, .. }: FetchedRound,
    checked: &[Checked],
) -> Option<(Executed, View)> {
    let checked: Vec<_> = checked.iter().collect();
    let mut state = state.write();
    let round = state.execute_again(inputs.parcels, inputs.events, &checked, &header);
    (round.header == header).then(|| (Executed::new(Arc::new(round), &state), View::of(&state)))
}

pub(super) fn run(state: &SharedState, rounds: Vec<FetchedRound>) -> Replayed {
    let count = rounds.len();
    let transfers = rounds.iter().flat_map(|round| round.inputs.transfers()).count();
    let is_long = count > 1 && transfers > HEAVY_ROUND_TRANSFERS;
    let decode = |round: FetchedRound| (recall_checks(&round.inputs), round);
    let run = |(checked, round): (Vec<_>, FetchedRound)| {
        let certificate = round.certificate.clone();
        run_one(state, round, &checked).map(|(executed, view)| (executed, view, certificate))
    };
    // A follower that has fallen behind decodes on a second thread.
    let rounds: Vec<_> = map_in_order(is_long.into(), rounds.into_iter(), decode, |decoded| {
        decoded.map_while(run).collect()
    });
    Replayed { has_diverged: rounds.len() < count, rounds }
}
