//! Rollbacks: erasing recent blocks, and what takes their place.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Deposit, DepositId, EntryId, Operation, Transfer, TransferId, hash_of};
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::state::DepositRecord;
use crate::{
    Block, Candidate, ControlError, DepositState, Diversion, Included, Ledger, LedgerEntry,
    OfferError, Verified,
};

/// Long enough for a chain with one link in each erased block to come back link by link.
const ORPHAN_BLOCKS: u64 = 2 * FINALITY_BLOCKS;

/// What becomes of the transactions in erased blocks.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Erased {
    /// They return to the queue, each once what it builds on is back on the chain.
    Requeue,
    /// They are forgotten, and the inputs of deposits are spent elsewhere.
    Drop,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    /// Blocks to erase.
    pub depth: u64,
    pub erased: Erased,
    /// The transfers of each new block, at most one block more than `depth`. Those that are
    /// invalid or do not fit are left out. The new blocks all count toward windows.
    pub fork: Vec<Vec<Transfer>>,
}

impl Rollback {
    /// Replaces the last `depth` blocks by as many with outsiders' transactions only.
    pub fn new(depth: u64, erased: Erased) -> Self {
        // A deeper one is refused whatever its fork, so it need not be allocated.
        let fork = vec![Vec::new(); depth.min(FINALITY_BLOCKS) as usize];
        Self { depth, erased, fork }
    }
}

/// A transfer that a rollback left without a block, and without what it builds on.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Orphan {
    pub verified: Verified,
    until_height: u64,
}

impl Ledger {
    /// Returns the erased blocks, lowest first.
    pub fn roll_back(&mut self, rollback: &Rollback) -> Result<Vec<Arc<Block>>, ControlError> {
        let most = self.undo.len() as u64;
        require(rollback.depth <= most, ControlError::PastFinal { most })?;
        let least = if rollback.erased == Erased::Drop { rollback.depth } else { 0 };
        let most = rollback.depth + 1;
        let fits = (least..=most).contains(&(rollback.fork.len() as u64));
        require(fits, ControlError::ForkLength { least, most })?;

        let erased = self.blocks.split_off(self.blocks.len() - rollback.depth as usize);
        self.fees -= erased.iter().map(|block| block.fees()).sum::<u128>();
        let undo = self.undo.split_off(self.undo.len() - erased.len());
        undo.into_iter().rev().for_each(|changes| self.state.undo(changes));
        self.fork_from(&erased, rollback);
        Ok(erased)
    }

    /// Erases the last `depth` blocks, final or not, and replaces them by as many empty ones. No
    /// real ledger may do this: it is for testing what subscribers do when their assumption fails.
    #[cfg(feature = "testkit")]
    pub fn break_finality(&mut self, depth: u64) -> Vec<Arc<Block>> {
        let kept = self.tip().height.saturating_sub(depth);
        let erased = self.blocks[kept as usize + 1..].to_vec();
        Self { state: self.state, blocks: self.blocks, fees: self.fees, undo: self.undo, .. } =
            self.replayed(kept);
        let fork = vec![Vec::new(); erased.len()];
        self.fork_from(&erased, &Rollback { depth, erased: Erased::Requeue, fork });
        erased
    }

    /// A ledger made anew from this one's grants and its blocks up to `height`, with no queue.
    #[cfg(feature = "testkit")]
    pub fn replayed(&self, height: u64) -> Self {
        use crate::contract::Plan;

        let mut copy = Self::new(self.id(), self.config).expect("the settings were checked");
        let grants: Vec<_> = self.grants.iter().map(|grant| grant.entry).collect();
        copy.faucet(&grants).expect("the grants were checked");
        for old in self.blocks.iter().take(height as usize + 1).skip(1) {
            let mut block = Block { transactions: Vec::new(), ..Block::clone(old) };
            for diversion in &old.diverted {
                let terms = self.state.deposits[&diversion.deposit].terms.clone();
                copy.divert(diversion, terms);
            }
            for included in &old.transactions {
                let candidate = reverified(included).0;
                let plan = if included.is_void { Plan::without_effect } else { Plan::of_the_rest };
                let plan = plan(&copy.state, &candidate, block.height);
                let plan = plan.expect("a block's transactions are valid");
                plan.apply(&mut copy.state, &candidate, &mut block);
            }
            copy.append(block);
        }
        copy
    }

    /// The transfers that wait for what they build on to come back.
    pub fn orphans(&self) -> impl Iterator<Item = TransferId> {
        self.orphans.iter().map(|orphan| orphan.verified.0.id)
    }

    /// Takes a transfer out of the queue. Only for replaying a ledger that did so and left no record.
    pub fn forget(&mut self, id: TransferId) {
        self.queue.extract_unless(|candidate| candidate.id != id);
    }

    /// Offers each orphan again. One that loses to a rival, or waits too long, is forgotten.
    pub(crate) fn requeue_orphans(&mut self) {
        let height = self.tip().height;
        for orphan in std::mem::take(&mut self.orphans) {
            if self.repeats_payment(&orphan.verified) {
                continue;
            }
            let outcome = self.admit(orphan.verified.clone());
            if matches!(outcome, Err(OfferError::Invalid(_) | OfferError::Contract(_)))
                && height < orphan.until_height
                && self.orphans.len() < self.config.queue_tx as usize
            {
                self.orphans.push_back(orphan);
            }
        }
    }

    /// The state must be that from before the `erased` blocks.
    fn fork_from(&mut self, erased: &[Arc<Block>], rollback: &Rollback) {
        self.forks += 1;
        for (offset, transfers) in rollback.fork.iter().enumerate() {
            let mut block = self.next_block();
            if let Some(old) = erased.get(offset).filter(|_| rollback.erased == Erased::Drop) {
                block
                    .diverted
                    .extend(old.transactions.iter().filter_map(|tx| self.drop_deposit(tx)));
            }
            // A look-up by tag does not see this block yet.
            let mut tags = Vec::new();
            for transfer in transfers {
                let verify = |candidate| self.unverified(candidate).verify();
                if block.tx_count() + self.config.background_tx < self.config.tx_per_block
                    && let Ok(verified) = Candidate::new(transfer.clone()).and_then(verify)
                    && !self.repeats_payment(&verified)
                    && let own = transfer.payment_tag().map(|_| self.tags_of(&verified, &[]))
                    && own.iter().flatten().all(|it| !tags.contains(it))
                {
                    tags.extend(own.into_iter().flatten());
                    self.include_if_valid(&mut block, &verified.0);
                }
            }
            let room = self.config.tx_per_block.saturating_sub(block.tx_count());
            block.outside_tx = self.config.background_tx.min(room);
            self.append(block);
        }

        let mut queue = std::mem::take(&mut self.queue);
        let stranded = queue.extract_unless(|candidate| self.plan(candidate).is_ok());
        self.queue = queue;
        let returning = erased.iter().filter(|_| rollback.erased == Erased::Requeue);
        let returning = returning.flat_map(|block| &block.transactions).map(reverified);
        let until_height = self.tip().height + ORPHAN_BLOCKS;
        let orphans = returning.chain(stranded).map(|verified| Orphan { verified, until_height });
        self.orphans.extend(orphans);
        self.requeue_orphans();
    }

    /// If `erased` is a deposit, spends its inputs elsewhere in the block being made.
    fn drop_deposit(&mut self, erased: &Included) -> Option<Diversion> {
        let Operation::Deposit(terms) = erased.transfer.body.operation.as_deref()? else {
            return None;
        };
        let deposit: DepositId = erased.id;
        if self.state.deposits.contains_key(&deposit) {
            // The fork has included it again.
            return None;
        }
        let (rival, height) = (TransferId(hash_of("diversion", &deposit).0), self.tip().height + 1);
        let inputs = erased.transfer.body.inputs.iter().filter_map(|id| self.state.entries.get(id));
        let moved = inputs.enumerate().map(|(index, old)| {
            (old.id, LedgerEntry { id: EntryId::of_output(rival, index), height, ..*old })
        });
        let diversion = Diversion { deposit, moved: moved.collect() };
        self.divert(&diversion, Arc::new(terms.clone()));
        Some(diversion)
    }

    fn divert(&mut self, diversion: &Diversion, terms: Arc<Deposit>) {
        for &(old, new) in &diversion.moved {
            self.state.set_entry(old, None);
            self.state.set_entry(new.id, Some(new));
        }
        let (height, state) = (self.tip().height + 1, DepositState::Dropped);
        let record = DepositRecord { terms, made_height: height, state, state_height: height };
        self.state.set_deposit(diversion.deposit, record);
    }
}

fn reverified(included: &Included) -> Verified {
    let candidate = Candidate::new(included.transfer.clone());
    candidate.expect("a block's transactions are well formed").verified_before()
}
