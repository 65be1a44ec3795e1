//! Goes over to the next manifest, between two rounds.

use std::sync::Arc;

use headwater_format::Manifest;

use crate::State;
use crate::stay::PaidOut;

/// For each place under `old`, that member's place under `new`.
pub(crate) fn new_places(old: &Manifest, new: &Manifest) -> Vec<Option<usize>> {
    old.funds_keys().iter().map(|key| new.member_funded_by(key)).collect()
}

impl State {
    /// Takes a later manifest of its head. It must have that before it runs a round under it.
    pub fn learn(&mut self, manifest: &Arc<Manifest>) {
        self.manifest = manifest.clone();
    }

    /// Call once the header has the new round's number.
    pub(crate) fn turn_if_due(&mut self) {
        let Some(next) = self.header.due_manifest() else { return };
        let known = self.manifest.clone();
        // Without it, the round gives a header that no other member has.
        let Some(new) = known.with_hash(next) else { return };
        let old = known.at(self.header.edition());
        self.header.turn(old, new);
        self.reseat(old, new);
    }

    /// Call once the header is under `new`.
    pub(crate) fn reseat(&mut self, old: &Manifest, new: &Manifest) {
        self.take_terms();
        if old.funds_keys() != new.funds_keys() {
            let (places, made) = (new_places(old, new), std::mem::take(&mut self.records_made));
            for (place, made) in places.iter().zip(made) {
                place.inspect(|&place| self.records_made[place] = made);
            }
            self.withdrawal_lanes.reseat(&places);
            self.book.reseat(self.header.number, old, new);
        }
    }

    pub(crate) fn take_terms(&mut self) {
        let terms = self.manifest.at(self.header.edition()).terms;
        (self.max_entries, self.checkpoint_transfers) =
            (terms.max_entries, terms.checkpoint_transfers);
        self.paid_out = PaidOut::under(&self.manifest, self.header.edition());
    }
}
