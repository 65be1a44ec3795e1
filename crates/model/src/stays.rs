//! The rules of a stay, as docs/format.md states them.

use headwater_format::{Body, Invalid, Manifest, RoundInputs, Transfer};

use crate::Model;

/// The lane of a record whose member has been paid out.
const NO_LANE: usize = usize::MAX;

impl Model {
    /// Runs all the derived rounds with which `next` begins a life.
    pub fn stay(&mut self, next: &Manifest) {
        let beginning = next.beginning().expect("a stay made it");
        let stayers = next.funds_keys();
        let places = Vec::from_iter(self.funds_keys.iter().map(|it| next.member_funded_by(it)));
        let place_of = |lane: usize| places.get(lane).copied().flatten();
        self.entries.retain(|_, entry| stayers.contains(&entry.address.owner));
        self.offers.retain(|id, _| self.entries.contains_key(id));
        self.ages.retain(|id, _| self.entries.contains_key(id));
        self.charged.retain(|id, lane| {
            self.entries.contains_key(id) && place_of(*lane).map(|it| *lane = it).is_some()
        });
        self.withdrawn_in.retain(|_, (lane, _)| place_of(*lane).map(|it| *lane = it).is_some());
        self.records.values_mut().for_each(|(_, lane)| *lane = place_of(*lane).unwrap_or(NO_LANE));
        self.totals.pay_out(&places, beginning);
        self.paid_out.extend(self.funds_keys.iter().filter(|it| !stayers.contains(it)));
        (self.funds_keys, self.version) = (stayers, 3);
        self.inputs = RoundInputs::derived(beginning.first_signed()).digest();
    }

    pub(crate) fn check_paid_out(&self, transfer: &Transfer) -> Result<(), Invalid> {
        let Body { outputs, .. } = &transfer.body;
        let named = self.named_by(transfer).unwrap_or_default().1;
        let payees = outputs.iter().filter(|it| !it.to_main_ledger).flat_map(|it| {
            [it.address].into_iter().chain(it.offer.as_ref().map(|offer| offer.taker))
        });
        if named.iter().any(|it| self.paid_out.contains(&it.owner)) {
            Err(Invalid::OwnerLeft)
        } else if payees.into_iter().any(|it| self.paid_out.contains(&it.owner)) {
            Err(Invalid::PayeeLeft)
        } else {
            Ok(())
        }
    }
}
