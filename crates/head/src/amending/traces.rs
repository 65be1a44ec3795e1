//! Tells from the ledger whether an approval in the log was taken back later.
//! See `journal/decisions/a-trace-of-a-take-back.md`.

use std::collections::BTreeSet;

use headwater_format::{EntryId, HeadView};
use headwater_guard::{MAX_TRACE_AMOUNT, traces};

/// A trace that the last process offered is in a block after so many.
const LANDING_BLOCKS: u64 = 2;
/// Strangers can pay the fuel key too.
const MAX_KNOWN: usize = 256;

#[derive(Default)]
pub(super) struct Traces {
    /// Those that were there while the approval stood. They are logged with it.
    pub known: BTreeSet<EntryId>,
    /// How many earlier approvals for this edition have ended. Their traces may still be on their way.
    pub earlier: u64,
    /// This process took the approval itself, or has seen that the ledger has no other trace.
    pub is_checked: bool,
    first_tip: Option<u64>,
}

impl Traces {
    /// That of the present approval's trace.
    pub fn amount(&self) -> u64 {
        (self.earlier + 1).min(MAX_TRACE_AMOUNT)
    }

    pub fn shows_new(&self, view: &HeadView) -> bool {
        traces(view, self.amount()).any(|id| !self.known.contains(&id))
    }

    /// Call it at each recent view. Returns whether an earlier process's trace would be in that.
    pub fn has_waited(&mut self, view: &HeadView) -> bool {
        *self.first_tip.get_or_insert(view.tip.height) + LANDING_BLOCKS <= view.tip.height
    }

    /// Returns whether any was news.
    pub fn note(&mut self, view: &HeadView) -> bool {
        let has_news = self.shows_new(view);
        if has_news && self.known.len() >= MAX_KNOWN {
            self.known.clear();
        }
        self.known.extend(traces(view, self.amount()));
        has_news
    }
}
