//! Runs fetched rounds as quickly as a start runs the log's, with results that their source has sent.
//!
//! Invariant: nothing of those results is taken on trust. A header's record proves the debits, and they
//! prove which transfers were applied. No header says why one was skipped, so that is worked out here.
//! A round for which any of this fails to follow is run in full.

use std::collections::HashSet;
use std::sync::Arc;

use headwater_format::{
    Certificate, EntryId, Invalid, Outline, Round, RoundResults, TransferView, record_hash,
};
use headwater_mutants::mutant;
use headwater_state::{Checked, Logged, Recalled, recall_checks};
use headwater_step::Executed;
use headwater_store::results_from_lean;

use super::fetch::{VerifiedRound, with_transfers};
use super::replay::run_one;
use super::state::{SharedState, View};
use crate::message::FetchedRound;

/// The money inputs that some rounds have spent. They are missing in every later round.
pub(crate) type Spent = Arc<HashSet<EntryId>>;

/// Certified rounds in a row. The last has a certificate of its own.
pub(crate) struct Rounds {
    rounds: Vec<(FetchedRound, Option<(Told, Recalled)>)>,
    pub spent: Spent,
}

struct Told {
    results: RoundResults,
    /// The inputs of each skipped transfer that lacks one, if an earlier stretch has spent any.
    doubts: Vec<Vec<EntryId>>,
}

/// Each round as it is to be logged. Only the last one's lists and view are those of its own time.
pub(crate) type Redone = Vec<(Executed, View, Option<Arc<Certificate>>)>;

impl Rounds {
    /// The rounds must be certified. None if any of their `results` are false.
    pub fn of(rounds: Vec<FetchedRound>, results: Vec<Vec<u8>>) -> Option<Self> {
        let (mut spent, mut all_told, mut logged) = (HashSet::new(), Vec::new(), Vec::new());
        for (round @ FetchedRound { header, inputs, .. }, lean) in rounds.iter().zip(results) {
            let is_usual = header.version_number() >= 3
                && !inputs.parcels.is_empty()
                && inputs.forged.is_empty();
            let results = match is_usual && !lean.is_empty() {
                true => Some(results_from_lean(inputs, &lean).filter(|it| fits(round, it))?),
                false => None,
            };
            let told = results.filter(has_one_reading).map(|it| explain(round, it, &mut spent));
            logged.extend(told.as_ref().map(|Told { results, .. }| Logged {
                header: header.clone(),
                inputs: inputs.clone(),
                skipped: results.skipped.iter().map(|(position, _)| *position).collect(),
            }));
            all_told.push(told);
        }
        let mut recalled = Recalled::all(logged).into_iter();
        let all_told = all_told.into_iter().map(|told| Some((told?, recalled.next()?)));
        Some(Self { rounds: rounds.into_iter().zip(all_told).collect(), spent: Arc::new(spent) })
    }

    pub fn headers(&self) -> impl DoubleEndedIterator<Item = &headwater_format::Header> {
        self.rounds.iter().map(|(round, _)| &round.header)
    }

    pub fn into_verified(self) -> impl Iterator<Item = VerifiedRound> {
        self.rounds.into_iter().map(|(round, _)| with_transfers(round))
    }
}

/// Whether the header's record has these debits, and as many transfers are left as it counts.
fn fits(FetchedRound { header, inputs, .. }: &FetchedRound, results: &RoundResults) -> bool {
    let RoundResults { ids, skipped, debits } = results;
    let is_applied = |position| results.skip_reason(position).is_none();
    let applied = (0..).zip(inputs.transfers()).filter(|(position, _)| is_applied(*position));
    let witnesses =
        applied.map(|(_, bytes)| Outline::of(bytes).map_or(&[][..], |it| it.witnesses(bytes)));
    skipped.is_sorted_by(|a, b| a.0 < b.0)
        && skipped.last().is_none_or(|(position, _)| (*position as usize) < ids.len())
        && header.transfer_count as usize + skipped.len() == ids.len()
        && debits.iter().all(|(position, _)| is_applied(*position))
        && (header.record() == Some(record_hash(&inputs.events, debits, witnesses))
            || mutant("trust-fetched-debits"))
}

/// A transfer that takes no money has no debit, so nothing shows which of its copies was applied.
fn has_one_reading(RoundResults { ids, skipped, debits }: &RoundResults) -> bool {
    skipped.is_empty() || debits.chunk_by(|a, b| a.0 == b.0).count() + skipped.len() == ids.len()
}

/// Puts its own reasons in the place of those that it was sent, and adds to what is `spent`.
fn explain(round: &FetchedRound, mut results: RoundResults, spent: &mut HashSet<EntryId>) -> Told {
    let (mut skipped, mut doubts) = (results.skipped.iter_mut().peekable(), Vec::new());
    for (position, bytes) in (0..).zip(round.inputs.transfers()) {
        let inputs = TransferView::parse(bytes).map_or(&[][..], |it| it.body.money_inputs());
        let Some((_, reason)) = skipped.next_if(|it| it.0 == position) else {
            spent.extend(inputs);
            continue;
        };
        let checked = Checked::recall(bytes);
        results.ids[position as usize] = checked.id;
        if !mutant("trust-fetched-reasons") {
            *reason = checked.fault().unwrap_or(Invalid::InputMissing);
        }
        if checked.fault().is_none() && !inputs.iter().any(|it| spent.contains(it)) {
            doubts.push(inputs.to_vec());
        }
    }
    Told { results, doubts }
}

/// Runs those that the state lacks. `spent` is of earlier rounds. After None the state is of no use.
pub(super) fn run(state: &SharedState, all: Vec<Rounds>, mut spent: Spent) -> Option<Redone> {
    let (mut redone, mut quick, mut last) = (Vec::new(), Vec::new(), state.read().header().number);
    for Rounds { rounds, spent: spent_here } in all {
        let is_settled = |doubt: &Vec<_>| {
            doubt.iter().any(|it| spent.contains(it)) || mutant("guess-why-it-was-skipped")
        };
        for (round, told) in rounds {
            if round.header.number <= last {
                continue;
            }
            last = round.header.number;
            match told.filter(|(told, _)| told.doubts.iter().all(is_settled)) {
                Some((Told { results, .. }, recalled)) => quick.push((round, results, recalled)),
                None => {
                    run_quickly(state, std::mem::take(&mut quick), &mut redone)?;
                    let (checked, certificate) =
                        (recall_checks(&round.inputs), round.certificate.clone());
                    let (executed, view) = run_one(state, round, &checked)?;
                    redone.push((executed, view, certificate));
                }
            }
        }
        spent = spent_here;
    }
    run_quickly(state, quick, &mut redone).map(|()| redone)
}

fn run_quickly(
    state: &SharedState,
    rounds: Vec<(FetchedRound, RoundResults, Recalled)>,
    redone: &mut Redone,
) -> Option<()> {
    if rounds.is_empty() {
        return Some(());
    }
    let mut state = state.write();
    state.redo(rounds.iter().map(|(.., recalled)| Ok(recalled.clone()))).ok()?;
    let (view, last) = (View::of(&state), state.header().number);
    for (FetchedRound { header, inputs, certificate }, results, _) in rounds {
        let view = View { header: header.clone(), ..view.clone() };
        let round = Arc::new(Round { header, inputs, results });
        let executed = match round.header.number == last {
            true => Executed::new(round, &state),
            false => Executed { round, unpaid: Vec::new(), approved: Vec::new() },
        };
        redone.push((executed, view, certificate));
    }
    Some(())
}
