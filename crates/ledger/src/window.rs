//! The contest window, which trusts only what blocks were paid.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{HeadId, RUN_BEGINS_AT, RUN_ENDS_AT, Terms, UNBROKEN_RUN_BLOCKS};
use headwater_mutants::mutant;

use crate::state::{Stage, State};
use crate::{Block, Rules};

/// What must still pass before a closed head can settle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Window {
    count_left: u64,
    /// What is left of the run that rules before [`Rules::V6`] asked for, anywhere from mid-window on.
    run_left: u64,
}

/// The heads whose windows stop [before their run, or at their last block](Held::stops_at).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Held {
    These(BTreeSet<HeadId>),
    All,
}

impl Held {
    pub const NONE: Self = Self::These(BTreeSet::new());

    /// Whether a held window stands still with this many blocks left. A guard's stages cover only
    /// what its member has saved before the run.
    pub fn stops_at(blocks_left: u64, rules: Rules) -> bool {
        blocks_left == 1 || (blocks_left == RUN_BEGINS_AT + 1 && rules >= Rules::V6)
    }

    fn has(&self, head: HeadId) -> bool {
        match self {
            Self::These(heads) => heads.contains(&head),
            Self::All => true,
        }
    }
}

impl Window {
    /// Under [`Rules::V6`], its first block takes the old run away.
    pub fn new(terms: &Terms) -> Self {
        Self { count_left: terms.window_blocks, run_left: UNBROKEN_RUN_BLOCKS }
    }

    /// If every block from here on counts.
    pub fn blocks_left(self) -> u64 {
        self.count_left.max(self.run_left)
    }

    /// A rollback's replacement blocks count, though no contest could get into them. So a window
    /// must have an unbroken run of counted blocks that is longer than any replacement. The run comes
    /// before the last blocks, so that those come only once, and a guard need pay for them only once.
    pub fn after(self, counts: bool, terms: &Terms) -> Self {
        let Self { count_left, run_left } = self.after_with_old_run(counts, terms);
        let run_ends_at = if mutant("run-in-the-last-blocks") { 0 } else { RUN_ENDS_AT };
        let breaks_run = !counts && count_left > run_ends_at && !mutant("no-unbroken-run");
        let count_left = match breaks_run {
            true => count_left.max(run_ends_at + UNBROKEN_RUN_BLOCKS),
            false => count_left,
        };
        // A window that an upgrade found too near its end for that run finishes its old one.
        let has_run_ahead = count_left >= RUN_BEGINS_AT;
        Self { count_left, run_left: if has_run_ahead { 0 } else { run_left } }
    }

    fn after_with_old_run(self, counts: bool, terms: &Terms) -> Self {
        if counts {
            let extends_run = self.count_left <= terms.window_blocks / 2;
            let run_left = self.run_left.saturating_sub(extends_run.into());
            Self { count_left: self.count_left.saturating_sub(1), run_left }
        } else if self.run_left > 0 {
            Self { run_left: UNBROKEN_RUN_BLOCKS, ..self }
        } else {
            self
        }
    }

    fn after_block(self, block: &Block, terms: &Terms, rules: Rules) -> Self {
        let counts = |fee| fee < terms.dispute_fee || mutant("window-runs-in-flood");
        match rules {
            Rules::V1 if counts(block.crowded_out_fee) => {
                let count_left = self.count_left.saturating_sub(1);
                Self { count_left, run_left: self.run_left.min(count_left) }
            }
            Rules::V1 => self,
            _ if rules < Rules::V6 => self.after_with_old_run(counts(block.clearing_fee), terms),
            _ => self.after(counts(block.clearing_fee), terms),
        }
    }
}

/// Moves every running window past `block`, but for those that it started.
pub(crate) fn run_windows(state: &mut State, block: &Block, held: &Held) {
    for id in state.running_windows.clone() {
        let mut head = state.heads[&id].clone();
        if let Stage::Closed { height, window } = head.stage
            && height < block.height
        {
            let left = window.blocks_left();
            let window = window.after_block(block, &head.terms, state.rules);
            if held.has(id) && window.blocks_left() < left && Held::stops_at(left, state.rules) {
                continue;
            }
            head.stage = Stage::Closed { height, window };
            state.set_head(id, head);
        }
    }
}
