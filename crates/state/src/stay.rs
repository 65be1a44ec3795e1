//! The derived rounds with which a life begins, and the keys that stays have paid out.

use std::sync::Arc;

use headwater_format::{Address, BodyView, Invalid, Manifest, PublicKey, Round, RoundInputs};
use headwater_mutants::mutant;

use crate::State;

/// The funds keys of the members that stays have paid out, sorted. Nobody could take money back
/// from them in the head, and their wallets have told that no later link of theirs counts.
#[derive(Clone, Default)]
pub(crate) struct PaidOut(Arc<[PublicKey]>);

impl PaidOut {
    pub fn under(manifest: &Manifest, edition: u32) -> Self {
        let mut keys = Vec::new();
        if !manifest.at(edition).is_of_first_life() {
            keys.extend(manifest.through(edition).paid_out().map(|keys| keys.funds));
        }
        keys.sort_unstable();
        Self(keys.into())
    }

    /// Call it only for a transfer whose inputs are unspent, as both verdicts are final.
    #[inline]
    pub fn check(&self, body: &BodyView) -> Result<(), Invalid> {
        if self.0.is_empty() {
            return Ok(());
        }
        let has_left = |address: &Address| self.0.binary_search(&address.owner).is_ok();
        if body.accounts().any(|it| has_left(&it)) && !mutant("paid-out-keys-still-link") {
            return Err(Invalid::OwnerLeft);
        }
        let mut staying = body.outputs.iter().filter(|it| !it.to_main_ledger);
        let pays_one = staying
            .any(|it| has_left(&it.address) || it.offer().is_some_and(|it| has_left(&it.taker)));
        if pays_one && !mutant("pay-paid-out-keys") { Err(Invalid::PayeeLeft) } else { Ok(()) }
    }
}

impl State {
    /// Why a stay bars this transfer for good, if it does. One of its inputs must be unspent.
    pub fn barred_by_stay(&self, body: &BodyView) -> Option<Invalid> {
        self.paid_out.check(body).err()
    }

    /// Runs the next round, if it is one of those that follow from a stay that this state has
    /// [learnt](Self::learn) of. A state that has run a round which the stay undid derives none.
    pub fn derive(&mut self) -> Option<Round> {
        let (new, beginning) = self.manifest.deriving(self.header.number.checked_add(1)?)?;
        let follows =
            self.header.edition() == new.edition() || self.header.reference() == beginning.after;
        let height = self.header.ledger_height;
        follows.then(|| self.run(Vec::new(), Vec::new(), &[], 3, height))
    }

    /// Ends the round that the header has begun, if it is a derived one. The book writes the totals
    /// anew, so a header that is the ledger's shows that the right entries were dropped.
    pub(crate) fn end_if_derived(&mut self, inputs: &RoundInputs) -> bool {
        if !inputs.parcels.is_empty() {
            return false;
        }
        let known = self.manifest.clone();
        let Some((new, _)) = known.deriving(inputs.number) else { return false };
        let old = known.at(self.header.edition());
        self.header.end_derived(old, new);
        if old.edition() < new.edition() {
            self.reseat(old, new);
            self.book.drop_other_owners();
            self.funding.forget_approvals();
        }
        self.book.close_round(&mut self.header);
        true
    }
}
