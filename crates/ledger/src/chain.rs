//! The chain, and how it grows.

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{BlockRef, Entry, EntryId, LedgerId};

use crate::candidate::is_payable;
use crate::contract::run_windows;
use crate::error::require;
use crate::fork::Orphan;
use crate::queue::Queue;
use crate::state::{Change, State};
use crate::{Block, Candidate, Config, ControlError, Flood, LedgerEntry};

#[derive(Debug, Clone)]
pub struct Ledger {
    pub(crate) config: Config,
    pub(crate) flood: Flood,
    pub(crate) state: State,
    pub(crate) queue: Queue,
    pub(crate) orphans: VecDeque<Orphan>,
    /// By height, from the empty block 0.
    pub(crate) blocks: Vec<Arc<Block>>,
    /// One for each block that is not final, oldest first.
    pub(crate) undo: VecDeque<Vec<Change>>,
    pub(crate) grants: Vec<LedgerEntry>,
    pub(crate) granted: u64,
    pub(crate) forks: u64,
}

impl Ledger {
    pub fn new(id: LedgerId, config: Config) -> Result<Self, ControlError> {
        config.check()?;
        Ok(Self {
            config,
            flood: Flood::default(),
            state: State::new(id),
            queue: Queue::default(),
            orphans: VecDeque::new(),
            blocks: vec![Arc::new(Block::genesis(id))],
            undo: VecDeque::new(),
            grants: Vec::new(),
            granted: 0,
            forks: 0,
        })
    }

    pub fn id(&self) -> LedgerId {
        self.state.ledger
    }

    pub fn config(&self) -> Config {
        self.config
    }

    /// Holds from the next block on.
    pub fn configure(&mut self, config: Config) -> Result<(), ControlError> {
        config.check()?;
        self.config = config;
        Ok(())
    }

    pub fn flood(&self) -> Flood {
        self.flood
    }

    /// Replaces any flood under way. Zero blocks ends it.
    pub fn set_flood(&mut self, flood: Flood) {
        self.flood = flood;
    }

    pub fn tip(&self) -> BlockRef {
        self.blocks[self.blocks.len() - 1].reference()
    }

    /// The highest block that ever had [`FINALITY_BLOCKS`] on top.
    pub fn last_final(&self) -> BlockRef {
        self.blocks[self.blocks.len() - 1 - self.undo.len()].reference()
    }

    /// Makes money that counts as there from block 0: spendable and final at once.
    pub fn faucet(&mut self, entries: &[Entry]) -> Result<Vec<EntryId>, ControlError> {
        require(entries.iter().all(is_payable), ControlError::MalformedGrant)?;
        // With all money within 64 bits, no balance can overflow.
        self.granted = (entries.iter())
            .try_fold(self.granted, |sum, entry| sum.checked_add(entry.amount))
            .ok_or(ControlError::SupplyExhausted)?;
        let grant = |&entry| {
            let id = EntryId::of_genesis(self.id(), self.grants.len() as u64);
            let granted = LedgerEntry { id, entry, height: 0 };
            self.grants.push(granted);
            self.state.grant(granted);
            id
        };
        Ok(entries.iter().map(grant).collect())
    }

    /// Makes the next block from the best-paying valid transfers.
    pub fn mine(&mut self) -> Arc<Block> {
        let mut block = self.next_block();
        let mut queue = std::mem::take(&mut self.queue);
        let flood_fee = (self.flood.blocks > 0).then_some(self.flood.fee);
        self.flood.blocks = self.flood.blocks.saturating_sub(1);
        let mut room = self.config.tx_per_block - self.config.background_tx;
        let (mut disputes, mut left_out_fee) = (Vec::new(), 0);
        let bids = queue.best_first().map(|verified| &verified.0);
        for candidate in bids.filter(|candidate| !queue.is_suspended(candidate)) {
            let Ok(plan) = self.plan(candidate) else { continue };
            if room == 0 || flood_fee.is_some_and(|fee| fee >= candidate.fee()) {
                left_out_fee = candidate.fee();
                break;
            }
            room -= 1;
            // Disputes run last, or one close would cancel any number of dear `Sync`s unpaid.
            match candidate.disputed_head() {
                Some(_) => disputes.push(candidate),
                None => block.transactions.push(plan.apply(&mut self.state, candidate)),
            }
        }
        disputes.into_iter().for_each(|dispute| self.include_if_valid(&mut block, dispute));
        block.outside_tx = self.config.background_tx + flood_fee.map_or(0, |_| room);
        block.crowded_out_fee = left_out_fee
            .max(flood_fee.unwrap_or(0))
            .max(std::mem::take(&mut queue.crowded_out_fee));
        let block = self.append(block);
        queue.extract_unless(|candidate| self.plan(candidate).is_ok());
        self.queue = queue;
        self.requeue_orphans();
        block
    }

    pub(crate) fn next_block(&self) -> Block {
        let BlockRef { height, hash: parent } = self.tip();
        Block { height: height + 1, parent, forks: self.forks, ..Block::default() }
    }

    pub(crate) fn include_if_valid(&mut self, block: &mut Block, candidate: &Candidate) {
        if let Ok(plan) = self.plan(candidate) {
            block.transactions.push(plan.apply(&mut self.state, candidate));
        }
    }

    /// Ends a block whose transactions have been applied.
    pub(crate) fn append(&mut self, mut block: Block) -> Arc<Block> {
        run_windows(&mut self.state, block.height, block.crowded_out_fee);
        block.hash = block.digest();
        self.undo.push_back(self.state.take_changes());
        if self.undo.len() as u64 > FINALITY_BLOCKS {
            self.undo.pop_front();
        }
        let block = Arc::new(block);
        self.blocks.push(block.clone());
        block
    }
}
