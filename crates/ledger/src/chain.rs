//! The chain, and how it grows.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Amounts, Asset, BlockRef, Entry, EntryId, HeadId, LedgerId, Unit};

use crate::archive::Retired;
use crate::candidate::is_payable;
use crate::error::require;
use crate::fork::Orphan;
use crate::pledges::Pledges;
use crate::queue::Queue;
use crate::state::{Change, Stage, State};
use crate::window::{Held, run_windows};
use crate::{Block, Candidate, Config, ControlError, Flood, LedgerEntry};

/// The rules that have changed. A journal replays each call under those of its time.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Rules {
    /// A bid that was left out stops a window, disputes compete for room in the queue, and one that
    /// turns void wastes its room in the block. Bids can be taken back, so this is unsafe.
    V1,
    /// Only what was paid stops a window. But operations with one effect share a place in the
    /// queue, so one fee a block keeps a head's `Sync`, or any other routine work, out for good.
    V2,
    /// Routine operations exclude each other only through what they have done in a block. But a
    /// certificate may list a withdrawal other than as it was paid.
    V3,
    /// A certificate lists withdrawals as they were paid. But a rollback can change a deposit's tag.
    V4,
    /// A deposit keeps its tag. But a bought block can bring a window's last blocks back again and again.
    V5,
    /// Also takes only one payment under a tag. But it asks only whoever owns the first input.
    V6,
    /// Every input's owner counts as the payer, and no input hides a tag that the payer has signed.
    #[default]
    V7,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub(crate) config: Config,
    pub(crate) flood: Flood,
    held_windows: Held,
    /// For the next blocks.
    time_ms: u64,
    pub(crate) state: State,
    pub(crate) queue: Queue,
    pub(crate) orphans: VecDeque<Orphan>,
    pub(crate) pledges: Pledges,
    pub(crate) retired: Retired,
    /// By height, from the first that is not retired. Block 0 is empty.
    pub(crate) blocks: Vec<Arc<Block>>,
    /// Of all blocks, also the retired ones.
    #[borsh(skip)]
    pub(crate) fees: u128,
    /// One for each block that is not final, oldest first.
    pub(crate) undo: VecDeque<Vec<Change>>,
    /// Since the last retirement, for tests that replay the chain.
    pub(crate) grants: Vec<LedgerEntry>,
    grant_count: u64,
    pub(crate) granted: Amounts,
    pub(crate) forks: u64,
    #[borsh(skip)]
    pub(crate) choices: crate::listed::Choices,
}

impl Ledger {
    pub fn new(id: LedgerId, config: Config) -> Result<Self, ControlError> {
        Self::under(Rules::default(), id, config)
    }

    pub fn under(rules: Rules, id: LedgerId, config: Config) -> Result<Self, ControlError> {
        config.check()?;
        Ok(Self {
            config,
            flood: Flood::default(),
            held_windows: Held::NONE,
            time_ms: 0,
            state: State::new(id, rules),
            queue: Queue::default(),
            orphans: VecDeque::new(),
            blocks: vec![Arc::new(Block::genesis(id))],
            fees: 0,
            undo: VecDeque::new(),
            pledges: Pledges::default(),
            retired: Retired::default(),
            grants: Vec::new(),
            grant_count: 0,
            choices: <_>::default(),
            granted: Amounts::default(),
            forks: 0,
        })
    }

    pub fn id(&self) -> LedgerId {
        self.state.ledger
    }

    pub fn rules(&self) -> Rules {
        self.state.rules
    }

    /// Goes on under newer rules. No running window gets shorter, and none opens again.
    pub fn upgrade(&mut self, rules: Rules) {
        if std::mem::replace(&mut self.state.rules, rules) < Rules::V5 {
            self.queue.exempt_disputes();
            self.note_open_tags();
        }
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

    /// The closed heads that have blocks left, and how many.
    pub fn running_windows(&self) -> impl Iterator<Item = (HeadId, u64)> {
        self.state.running_windows.iter().filter_map(|id| match self.state.heads[id].stage {
            Stage::Closed { window, .. } => Some((*id, window.blocks_left())),
            _ => None,
        })
    }

    /// Says whether that is a change.
    pub fn hold_windows(&mut self, held: Held) -> bool {
        std::mem::replace(&mut self.held_windows, held) != self.held_windows
    }

    /// The latest that was set. It is 0 until then.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Sets the time of the next blocks. It never falls, not even in a rollback.
    pub fn advance_time(&mut self, time_ms: u64) {
        self.time_ms = self.time_ms.max(time_ms);
    }

    pub fn tip(&self) -> BlockRef {
        self.blocks[self.blocks.len() - 1].reference()
    }

    /// The highest block that ever had [`FINALITY_BLOCKS`] on top.
    pub fn last_final(&self) -> BlockRef {
        self.blocks[self.blocks.len() - 1 - self.undo.len()].reference()
    }

    /// By number, from the coin.
    pub fn units(&self) -> &[Unit] {
        &self.state.units
    }

    /// Lists an asset for good, so that the faucet can grant it. Asking again changes nothing.
    pub fn issue(&mut self, code: &str, decimals: u8) -> Result<Unit, ControlError> {
        let units = &mut self.state.units;
        if let Some(same) = units.iter().find(|it| (&*it.code, it.decimals) == (code, decimals)) {
            return Ok(same.clone());
        }
        let unit = Unit { asset: Asset(units.len() as u32), code: code.into(), decimals };
        unit.check(&*units)?;
        units.push(unit.clone());
        Ok(unit)
    }

    /// Makes money that counts as there from block 0: spendable and final at once.
    pub fn faucet(&mut self, entries: &[Entry]) -> Result<Vec<EntryId>, ControlError> {
        let is_grantable = |entry: &Entry| is_payable(entry) && !entry.address.is_sub_account();
        require(entries.iter().all(is_grantable), ControlError::MalformedGrant)?;
        let is_issued = |entry: &Entry| self.state.unit(entry.asset).is_some();
        require(entries.iter().all(is_issued), ControlError::MalformedGrant)?;
        let mut granted = self.granted.clone();
        granted.extend(entries.iter().map(Entry::value));
        // With each asset's supply within 64 bits, no balance can overflow.
        let fits = granted.iter().all(|(_, supply)| supply <= u64::MAX.into());
        require(fits, ControlError::SupplyExhausted)?;
        self.granted = granted;
        let grant = |&entry| {
            let id = EntryId::of_genesis(self.id(), self.grant_count);
            self.grant_count += 1;
            let granted = LedgerEntry { id, entry, height: 0 };
            self.grants.push(granted);
            self.state.grant(granted);
            id
        };
        Ok(entries.iter().map(grant).collect())
    }

    pub(crate) fn next_block(&self) -> Block {
        let BlockRef { height, hash: parent } = self.tip();
        Block {
            height: height + 1,
            parent,
            forks: self.forks,
            time_ms: self.time_ms,
            ..Block::default()
        }
    }

    pub(crate) fn include_if_valid(&mut self, block: &mut Block, candidate: &Candidate) {
        if let Ok(plan) = self.plan(candidate) {
            plan.apply(&mut self.state, candidate, block);
        }
    }

    /// Ends a block whose transactions have been applied.
    pub(crate) fn append(&mut self, mut block: Block) -> Arc<Block> {
        run_windows(&mut self.state, &block, &self.held_windows);
        block.hash = block.digest();
        self.undo.push_back(self.state.take_changes());
        if self.undo.len() as u64 > FINALITY_BLOCKS {
            self.undo.pop_front();
        }
        let block = Arc::new(block);
        self.fees += block.fees();
        self.blocks.push(block.clone());
        block
    }
}
