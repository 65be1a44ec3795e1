//! Whose turn routine work is, and what to bid for it.

use std::collections::BTreeMap;

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{DepositId, HeadView, Terms};

use crate::fuel::dispute_fee;

/// Blocks that work waits at the least fee on a crowded ledger. Equal bids are served in order of
/// arrival, so this is fair, lets work gather into batches, and keeps heads from bidding each other up.
const PATIENCE_BLOCKS: u64 = 2;
/// After that, the most that it may bid grows by this factor with each block.
const CEILING_GROWTH: u64 = 8;
/// On a crowded ledger, the member on duty gets this long before others take over.
const CROWDED_TAKEOVER_BLOCKS: u64 = PATIENCE_BLOCKS + 3;
/// The number of members on duty grows by this factor with each block that they let pass.
const TAKEOVER_GROWTH: u64 = 4;
/// This near a deadline, work is every member's duty and is worth any routine fee.
const URGENT_BLOCKS: u64 = FINALITY_BLOCKS;

/// The fees at one tip.
#[derive(Clone, Copy)]
pub(crate) struct Fees {
    pub min_fee: u64,
    pub dispute_fee: u64,
    /// Below the dispute fee, so that routine work never stops a window's clock.
    pub max_routine_fee: u64,
    crowded_out_fee: u64,
}

impl Fees {
    pub fn new(view: &HeadView, terms: &Terms) -> Self {
        Self {
            min_fee: view.min_fee,
            dispute_fee: dispute_fee(view, terms),
            max_routine_fee: terms.dispute_fee.saturating_sub(1).max(view.min_fee),
            crowded_out_fee: view.crowded_out_fee,
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.crowded_out_fee > 0
    }

    pub fn routine_bid(&self, wait: Wait) -> u64 {
        let step = self.min_fee.max(1);
        let bid = match wait.urgency {
            0 if wait.blocks < PATIENCE_BLOCKS => self.min_fee,
            0 => {
                let ceiling = power(CEILING_GROWTH, wait.blocks + 1 - PATIENCE_BLOCKS);
                let outbid = self.crowded_out_fee.saturating_add(1);
                // A bid that still loses buys nothing, and may be paid once the crowd is gone.
                let is_worth_it = outbid <= step.saturating_mul(ceiling).min(self.max_routine_fee);
                if is_worth_it { outbid } else { self.min_fee }
            }
            urgency => self.crowded_out_fee.saturating_add(step.saturating_mul(urgency)),
        };
        bid.clamp(self.min_fee, self.max_routine_fee)
    }
}

fn power(base: u64, exponent: u64) -> u64 {
    base.saturating_pow(exponent.min(64) as u32)
}

/// How long a piece of work has been left undone.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Wait {
    pub blocks: u64,
    /// Those of the blocks that had room for it: whoever was on duty did not offer it.
    blocks_with_room: u64,
    /// Zero until a deadline is near, then one more with each block.
    urgency: u64,
}

impl Wait {
    pub fn with_blocks_left(self, blocks_left: u64) -> Self {
        Self { urgency: (URGENT_BLOCKS + 1).saturating_sub(blocks_left), ..self }
    }

    pub fn longer(self, other: Self) -> Self {
        Self {
            blocks: self.blocks.max(other.blocks),
            blocks_with_room: self.blocks_with_room.max(other.blocks_with_room),
            urgency: self.urgency.max(other.urgency),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Work {
    Open,
    Absorb(DepositId),
    /// By the withdrawal's number.
    Withdrawal(u64),
    List(u64),
    Publish,
    /// By the stage of the ledger's header.
    Amend((u32, bool, bool)),
    Refund(DepositId),
    Reshape,
    Trace,
}

/// The age of all work that is due. Work that nobody asks about for a whole tip is done.
#[derive(Default)]
pub(crate) struct Waits {
    this_tip: BTreeMap<Work, Wait>,
    last_tip: BTreeMap<Work, Wait>,
}

impl Waits {
    pub fn begin_tip(&mut self, fees: &Fees) {
        self.last_tip = std::mem::take(&mut self.this_tip);
        for wait in self.last_tip.values_mut() {
            wait.blocks += 1;
            wait.blocks_with_room += u64::from(!fees.is_crowded());
        }
    }

    pub fn of(&mut self, work: Work) -> Wait {
        *self
            .this_tip
            .entry(work)
            .or_insert_with(|| self.last_tip.remove(&work).unwrap_or_default())
    }
}

/// A member's place in the order in which routine work is taken over.
#[derive(Clone, Copy)]
pub(crate) struct DutyOrder {
    pub member: u64,
    pub members: u64,
}

impl DutyOrder {
    pub fn new(member: usize, members: usize) -> Self {
        Self { member: member as u64, members: members as u64 }
    }

    /// `turn` is any number that all members derive alike, and picks who is asked first.
    pub fn is_on_duty(&self, turn: u64, wait: Wait) -> bool {
        let place = (self.member + self.members - turn % self.members) % self.members;
        let missed = wait.blocks_with_room.max(wait.blocks.saturating_sub(CROWDED_TAKEOVER_BLOCKS));
        wait.urgency > 0 || place < power(TAKEOVER_GROWTH, missed)
    }
}
