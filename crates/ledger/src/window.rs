//! The contest window, which trusts only what blocks were paid.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{HeadId, Terms, UNBROKEN_RUN_BLOCKS};
use headwater_mutants::mutant;

use crate::state::{Stage, State};
use crate::{Block, Rules};

/// What must still pass before a closed head can settle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Window {
    count_left: u64,
    /// A rollback's replacement blocks count, though no contest could get into them. So the second
    /// half must also have an unbroken run of counted blocks that is longer than any replacement.
    run_left: u64,
}

/// The heads whose windows stop at their last block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Held {
    These(BTreeSet<HeadId>),
    All,
}

impl Held {
    pub const NONE: Self = Self::These(BTreeSet::new());

    fn has(&self, head: HeadId) -> bool {
        match self {
            Self::These(heads) => heads.contains(&head),
            Self::All => true,
        }
    }
}

impl Window {
    pub fn new(terms: &Terms) -> Self {
        Self { count_left: terms.window_blocks, run_left: UNBROKEN_RUN_BLOCKS }
    }

    /// If every block from here on counts.
    pub fn blocks_left(self) -> u64 {
        self.count_left.max(self.run_left)
    }

    fn after(self, block: &Block, terms: &Terms, rules: Rules) -> Self {
        let counts = |fee| fee < terms.dispute_fee || mutant("window-runs-in-flood");
        let count_left = self.count_left.saturating_sub(1);
        match rules {
            Rules::V1 if counts(block.crowded_out_fee) => {
                Self { count_left, run_left: self.run_left.min(count_left) }
            }
            Rules::V1 => self,
            _ if counts(block.clearing_fee) => {
                let extends_run = terms.is_second_half(self.count_left);
                Self { count_left, run_left: self.run_left.saturating_sub(extends_run.into()) }
            }
            _ if self.run_left > 0 && !mutant("no-unbroken-run") => {
                Self { run_left: UNBROKEN_RUN_BLOCKS, ..self }
            }
            _ => self,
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
            let window = window.after(block, &head.terms, state.rules);
            if held.has(id) && window.blocks_left() == 0 {
                continue;
            }
            head.stage = Stage::Closed { height, window };
            state.set_head(id, head);
        }
    }
}
