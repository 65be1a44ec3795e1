//! Tells from the ledger whether an approval in the log was taken back later.
//! See `journal/decisions/a-trace-of-a-take-back.md`.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_TRACE_AMOUNT;
use headwater_format::{EntryId, HeadView, Manifest};
use headwater_guard::{may_have_traced, trace_payers, traces};
use headwater_mutants::mutant;

/// A trace that the last process offered is in a block after so many.
const LANDING_BLOCKS: u64 = 2;
/// Strangers can pay the fuel key too.
const MAX_KNOWN: usize = 256;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Traces {
    /// Those that were there while the approval stood.
    known: BTreeSet<EntryId>,
    /// The entries that could have paid for one, when it last stood. Those seen first come first, as
    /// more backups know them.
    pub payers: Vec<EntryId>,
    /// How many earlier approvals for this edition have ended. Their traces may still be on their way.
    pub earlier: u64,
}

impl Traces {
    /// That of the present approval's trace.
    pub fn amount(&self) -> u64 {
        (self.earlier + 1).min(MAX_TRACE_AMOUNT)
    }

    fn has_unknown(&self, view: &HeadView) -> bool {
        traces(view, self.amount()).any(|id| !self.known.contains(&id))
    }

    /// A ledger of release 0.8.0 does not say who paid, so there a gift beside a fee passes for one.
    pub fn shows_new(&self, view: &HeadView, manifest: &Manifest) -> bool {
        let is_new =
            |(id, amount): &(EntryId, u64)| *amount >= self.amount() && !self.known.contains(id);
        let is_heeded = !mutant("overlook-who-paid") && !mutant("take-a-gift-for-a-trace");
        let own = view.own_traces.as_ref().filter(|_| is_heeded);
        own.is_none_or(|own| own.iter().any(is_new))
            && self.has_unknown(view)
            && may_have_traced(view, manifest, &self.payers)
    }

    /// Returns whether anything was news.
    pub fn note(&mut self, view: &HeadView, manifest: &Manifest) -> bool {
        let own = view.own_traces.iter().flatten().map(|it| it.0);
        let has_news = self.has_unknown(view) || own.clone().any(|id| !self.known.contains(&id));
        if has_news && self.known.len() >= MAX_KNOWN {
            self.known.clear();
        }
        self.known.extend(traces(view, self.amount()).chain(own));
        let mut payers: Vec<_> = trace_payers(view, manifest).collect();
        payers.sort_by_key(|id| self.payers.iter().position(|it| it == id).unwrap_or(usize::MAX));
        std::mem::replace(&mut self.payers, payers) != self.payers || has_news
    }
}

/// That of a process or leader which has read an approval in the log.
#[derive(Default)]
pub(super) struct Look {
    /// It took the approval itself, or has seen that the ledger has no other trace.
    pub is_done: bool,
    first_tip: Option<u64>,
}

impl Look {
    /// Call it at each recent view. Returns whether an earlier process's trace would be in that.
    pub fn has_waited(&mut self, view: &HeadView) -> bool {
        *self.first_tip.get_or_insert(view.tip.height) + LANDING_BLOCKS <= view.tip.height
    }
}
