//! A deposit keeps the tag that the ledger first saw on it, through any rollback.
//!
//! Without change that names it, a tag is only a witness, which anyone can swap. But nobody has the
//! payer's signature before the payer has offered it.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{DepositId, PublicKey, Transfer};

use crate::state::State;
use crate::{Ledger, Rules};

/// Offers that leave the queue unpaid cost nothing, so only the latest are remembered.
const MAX_OFFERED: usize = 1 << 16;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FirstTags {
    /// Of those that were ever in a block, until the archive has them.
    pub included: BTreeMap<DepositId, PublicKey>,
    offered: BTreeMap<DepositId, PublicKey>,
    /// Oldest first.
    arrivals: VecDeque<DepositId>,
}

impl State {
    pub fn tag_of(&self, id: DepositId, transfer: &Transfer) -> Option<PublicKey> {
        let Some(shown) = transfer.deposit_tag() else {
            return transfer.payment_tag().filter(|_| self.rules >= Rules::V6);
        };
        let FirstTags { included, offered, .. } = &self.first_tags;
        Some(*included.get(&id).or(offered.get(&id)).unwrap_or(&shown))
    }

    fn tag_to_keep(&self, id: DepositId, transfer: &Transfer) -> Option<PublicKey> {
        let is_only_a_witness = transfer.deposit_tag().is_some() && transfer.named_tag().is_none();
        self.tag_of(id, transfer).filter(|_| self.rules >= Rules::V5 && is_only_a_witness)
    }

    pub fn note_included_tag(&mut self, id: DepositId, transfer: &Transfer) {
        self.tagged_deposits.extend(self.tag_of(id, transfer).map(|tag| (tag, id)));
        self.first_tags.included.extend(self.tag_to_keep(id, transfer).map(|tag| (id, tag)));
    }
}

impl Ledger {
    pub(crate) fn note_queued_tag(&mut self, id: DepositId, transfer: &Transfer) {
        let Some(tag) = self.state.tag_to_keep(id, transfer) else { return };
        let FirstTags { offered, arrivals, .. } = &mut self.state.first_tags;
        if offered.insert(id, tag).is_none() {
            arrivals.push_back(id);
        }
        while arrivals.len() > MAX_OFFERED + self.queue.len()
            && let Some(oldest) = arrivals.pop_front()
        {
            match self.queue.contains(&oldest) {
                true => arrivals.push_back(oldest),
                false => _ = offered.remove(&oldest),
            }
        }
    }

    /// For the deposits that an older ledger took, and that are not final.
    pub(crate) fn note_open_tags(&mut self) {
        for block in self.blocks.iter().rev().take(self.undo.len()) {
            block
                .transactions
                .iter()
                .for_each(|it| self.state.note_included_tag(it.id, &it.transfer));
        }
        for queued in Vec::from_iter(self.queue.ranks().map(|it| self.queue.get(it).clone())) {
            self.note_queued_tag(queued.id, &queued.transfer);
        }
    }
}
