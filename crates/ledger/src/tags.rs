//! A deposit's tag is a last witness that spends nothing. It stands for the id that its payer chose.

use headwater_format::{Operation, Transfer};

use crate::{DepositState, Ledger, OfferError, Verified};

impl Ledger {
    /// Refuses a deposit that could be credited beside another of its payer's with the same tag,
    /// or beside one that its offer names by a former address and its tag.
    ///
    /// It is for new offers only. A journal may have two such from before this rule, and a rollback
    /// brings back only what has passed here.
    pub fn check_tag(&self, verified: &Verified) -> Result<(), OfferError> {
        let (candidate, inputs) = (&verified.0, &verified.transfer().body.inputs);
        let (Some(Operation::Deposit(terms)), Some(tag)) =
            (candidate.operation(), candidate.transfer.witnesses.last())
        else {
            return Ok(());
        };
        let mut spent = inputs.iter().map(|id| self.state.entries.get(id));
        // With an input gone, it is in a block already, or is refused for that.
        if spent.any(|it| it.is_none_or(|it| it.entry.address.is_spendable_by(&tag.key))) {
            return Ok(());
        }
        let excludes = |other: &Transfer| other.body.inputs.iter().any(|id| inputs.contains(id));
        let tags = candidate.former_tags.iter().copied().chain([(terms.refund, tag.key)]);
        let mut tagged = tags.flat_map(|(payer, tag)| self.tagged_deposits(&payer, tag));
        let twin = tagged.find(|other| !excludes(other) && self.may_be_credited(other));
        twin.map_or(Ok(()), |twin| Err(OfferError::TagUsed { by: twin.id() }))
    }

    fn may_be_credited(&self, deposit: &Transfer) -> bool {
        use DepositState::{Dropped, Recovered, Refunded};
        match self.deposit(&deposit.id()).filter(|found| found.state != Dropped) {
            Some(found) => !(found.is_final && matches!(found.state, Recovered | Refunded { .. })),
            None => deposit.body.valid_until.is_none_or(|last| self.last_final().height < last),
        }
    }
}
