//! Finds deposits and payments by their tags, so that none is made twice under one id.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use headwater_format::{Address, DepositId, Operation, PublicKey, Transfer, TransferId};
use headwater_mutants::mutant;

use crate::archive::{Key, Retired};
use crate::state::DepositRecord;
use crate::{Block, DepositState, Included, Ledger, OfferError, Rules, Verified, Violation};

/// A payer, and its tag.
pub type Tag = (Address, PublicKey);

/// Whether the payer has signed it. A deposit must also be refunded to it or to its owner.
fn is_from(transfer: &Transfer, from: Address) -> bool {
    let (refunds, operation) =
        ([from, Address::owner_only(from.owner)], transfer.body.operation.as_deref());
    transfer.witnesses.iter().any(|witness| from.is_spendable_by(&witness.key))
        && operation
            .is_none_or(|it| matches!(it, Operation::Deposit(it) if refunds.contains(&it.refund)))
}

fn tagged_in(
    blocks: impl Iterator<Item = Arc<Block>>,
    from: Address,
    has_tag: impl Fn(&Included) -> bool,
) -> Vec<Arc<Transfer>> {
    let mut by_id = BTreeMap::new();
    for block in blocks {
        let wanted =
            block.transactions.iter().filter(|it| has_tag(it) && is_from(&it.transfer, from));
        by_id.extend(wanted.map(|included| (included.id, included.transfer.clone())));
    }
    by_id.into_values().collect()
}

/// The blocks that had left memory at one moment. A tag may be in any number of them, so a server
/// reads them with no lock held.
pub struct OldBlocks(Retired);

impl OldBlocks {
    pub fn tagged_deposits(&self, tag: Tag) -> Vec<Arc<Transfer>> {
        let ids = BTreeSet::from_iter(self.0.tagged(tag.1));
        let heights: BTreeSet<u64> =
            ids.iter().filter_map(|&id| self.0.require(Key::TransferHeight(id))).collect();
        // The archive may have later ones already, which are in memory too.
        tagged_in(
            heights.range(..self.0.blocks).filter_map(|&height| self.0.require(Key::Block(height))),
            tag.0,
            |it| ids.contains(&it.id),
        )
    }

    /// Those under any of the tags, but for the ones that it knows to have been refunded.
    pub fn possible_twins(&self, tags: &[Tag]) -> Vec<Arc<Transfer>> {
        let is_refunded = |deposit: &Transfer| {
            let record = self.0.get::<DepositRecord>(Key::Deposit(deposit.id()));
            matches!(
                record.map(|it| it.state),
                Some(DepositState::Recovered | DepositState::Refunded { .. })
            )
        };
        tags.iter()
            .flat_map(|tag| self.tagged_deposits(*tag))
            .filter(|it| !is_refunded(it))
            .collect()
    }
}

impl Ledger {
    pub fn old_blocks(&self) -> OldBlocks {
        OldBlocks(self.retired.clone())
    }

    /// If not, more have left memory since, and the caller must read them again.
    pub fn has_all_after(&self, old: &OldBlocks) -> bool {
        self.retired.blocks == old.0.blocks
    }

    /// Those that [`Self::old_blocks`] lacks: in later blocks, or on their way there.
    pub fn recent_tagged_deposits(&self, tag: Tag) -> Vec<Arc<Transfer>> {
        let ids = (tag.1, DepositId::default())..=(tag.1, TransferId([u8::MAX; 32]));
        let ids = self.state.tagged_deposits.range(ids);
        let heights: BTreeSet<_> =
            ids.filter_map(|(_, id)| self.state.transfer_heights.get(id)).collect();
        let has_tag = |id, transfer: &Transfer| self.state.tag_of(id, transfer) == Some(tag.1);
        let blocks = heights.into_iter().filter_map(|it| self.block(*it));
        let mut found = tagged_in(blocks, tag.0, |it| has_tag(it.id, &it.transfer));
        let returning = self.orphans.iter().map(|orphan| &orphan.verified.0);
        let coming = self.queue.tagged(tag.1).chain(returning);
        let wanted =
            coming.filter(|it| has_tag(it.id, &it.transfer) && is_from(&it.transfer, tag.0));
        found.extend(wanted.map(|it| it.transfer.clone()));
        found
    }

    /// Its own, after the `former` ones that its offer names. Empty unless it is a new transfer with a tag.
    pub fn tags_of(&self, verified: &Verified, former: &[Tag]) -> Vec<Tag> {
        let (candidate, inputs) = (&verified.0, &verified.transfer().body.inputs);
        let Some(tag) = self.state.tag_of(candidate.id, &candidate.transfer) else {
            return Vec::new();
        };
        // A last witness that spends is no tag. But anyone can make a coin that a signed tag spends.
        let transfer = verified.transfer();
        let is_signed = transfer.payment_tag().or(transfer.named_tag()).is_some()
            && self.state.rules >= Rules::V7
            && !mutant("a-coin-hides-a-tag");
        let hides_tag = |address: Address| !is_signed && address.is_spendable_by(&tag);
        let mut spent = inputs.iter().map(|id| self.state.entries.get(id));
        // With an input gone, it is in a block already, or is refused for that.
        if spent.any(|it| it.is_none_or(|it| hides_tag(it.entry.address))) {
            return Vec::new();
        }
        // Whoever prepares a payment can put a coin of its own first.
        let has_one_payer = self.state.rules < Rules::V7 || mutant("only-the-first-input-pays");
        let paying = inputs.iter().take(if has_one_payer { 1 } else { inputs.len() });
        let payers = match candidate.operation() {
            Some(Operation::Deposit(terms)) => BTreeSet::from([terms.refund]),
            _ => paying.map(|id| self.state.entries[id].entry.address).collect(),
        };
        former.iter().copied().chain(payers.into_iter().map(|payer| (payer, tag))).collect()
    }

    /// Refuses a transfer that could take effect beside another under one of its
    /// [`tags`](Self::tags_of). `old` must come from [`OldBlocks::possible_twins`].
    ///
    /// For deposits it checks only new offers, as a journal may have two such from before this rule.
    pub fn check_tag(
        &self,
        verified: &Verified,
        tags: &[Tag],
        old: &[Arc<Transfer>],
    ) -> Result<(), OfferError> {
        let inputs = &verified.transfer().body.inputs;
        let excludes = |other: &Transfer| other.body.inputs.iter().any(|id| inputs.contains(id));
        let recent = tags.iter().flat_map(|it| self.recent_tagged_deposits(*it));
        let mut tagged = old.iter().cloned().chain(recent);
        let twin = tagged.find(|other| !excludes(other) && self.may_take_effect(other));
        twin.map_or(Ok(()), |twin| Err(OfferError::TagUsed { by: twin.id() }))
    }

    /// Only for new offers, as a journal may have any reference from before this rule.
    pub fn check_named_ledger(&self, verified: &Verified) -> Result<(), OfferError> {
        let is_own = verified.transfer().named_ledger().is_none_or(|it| it == self.id());
        if is_own { Ok(()) } else { Err(Violation::OtherLedger.into()) }
    }

    /// For a payment that a rollback brings. The ledger may have forgotten it once, and have taken
    /// another under its tag since.
    pub(crate) fn repeats_payment(&self, verified: &Verified) -> bool {
        if verified.transfer().payment_tag().is_none() {
            return false;
        }
        let tags = self.tags_of(verified, &[]);
        self.check_tag(verified, &tags, &self.old_blocks().possible_twins(&tags)).is_err()
            && !mutant("rollback-repeats-payment")
    }

    /// The payments with a tag that wait in the queue.
    pub fn queued_payments(&self) -> Vec<TransferId> {
        let queued = self.queue.ranks().map(|rank| self.queue.get(rank));
        queued.filter(|it| it.transfer.payment_tag().is_some()).map(|it| it.id).collect()
    }

    fn may_take_effect(&self, transfer: &Transfer) -> bool {
        use DepositState::{Dropped, Recovered, Refunded};
        if transfer.body.operation.is_none() && self.transfer_height(&transfer.id()).is_some() {
            return true;
        }
        match self.deposit(&transfer.id()).filter(|found| found.state != Dropped) {
            Some(found) => !(found.is_final && matches!(found.state, Recovered | Refunded { .. })),
            None => transfer.body.valid_until.is_none_or(|last| self.last_final().height < last),
        }
    }
}
