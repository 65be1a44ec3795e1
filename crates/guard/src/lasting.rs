//! The fuel that no rollback can take away. Anyone can pay a key, and erase that once it has been counted.

use std::collections::BTreeSet;

use headwater_format::{EntryId, FuelEntry, HeadView, Operation, Phase, Transfer};
use headwater_mutants::mutant;

use crate::fuel::{is_final, total};

#[derive(Default)]
pub(crate) struct Lasting {
    /// Of its own offers from lasting fuel. A rollback gives back more than that.
    change: BTreeSet<EntryId>,
    /// Those of every `Close` that it has signed.
    close_inputs: BTreeSet<EntryId>,
}

impl Lasting {
    pub fn note(&mut self, view: &HeadView, offer: &Transfer) {
        let (inputs, lasting) = (&offer.body.inputs, self.entries(view));
        if inputs.iter().all(|id| lasting.iter().any(|it| it.id == *id)) {
            self.change.insert(EntryId::of_output(offer.id(), 0));
        }
        if let Some(Operation::Close { .. }) = offer.body.operation.as_deref() {
            self.close_inputs.extend(inputs);
        }
    }

    /// How many disputes it is sure to be able to pay for.
    pub fn fees(&self, view: &HeadView, fee: u64) -> u64 {
        // Until another's close is final, a rollback can put this guard's in its place.
        let may_be_erased = |phase: &Phase| matches!(phase, Phase::Closed { height, .. } if *height > view.last_final.height);
        let owes_close = view.phase().is_some_and(may_be_erased)
            && view.fuel.iter().any(|it| self.close_inputs.contains(&it.id))
            && !mutant("an-overtaken-close-is-free");
        (total(&self.entries(view)) / fee).saturating_sub(owes_close.into())
    }

    fn entries(&self, view: &HeadView) -> Vec<FuelEntry> {
        let lasts = |it: &FuelEntry| {
            is_final(view, it) || self.change.contains(&it.id) || mutant("exit-counts-gifts")
        };
        view.fuel.iter().copied().filter(lasts).collect()
    }
}
