//! What a member that leaves must see ended first, as those who stay could take it afterwards.
//!
//! Invariant: a deposit is forgotten only once its end is final. A view that lacks it proves nothing,
//! as a rollback may have erased it for a block, or the list may be cut short.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_api::{Approval, LeaversRisk};
use headwater_format::limits::{FINALITY_BLOCKS, SURELY_LISTED_DEPOSITS};
use headwater_format::{
    Amounts, Deposit, DepositId, Entry, EventKind, HeadEvent, HeadView, Header, Manifest, PublicKey,
};
use headwater_mutants::mutant;

/// A deposit that pays this member.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct OwnDeposit {
    share: Amounts,
    deadline: u64,
    /// Once no block can absorb it any more: the count of credited deposits at which it has ended.
    ends_at_count: Option<u64>,
}

pub(super) type OwnDeposits = BTreeMap<DepositId, OwnDeposit>;

/// How far the head's funding had come when the leaver's last transfer had ended. Neither a view nor
/// a header says whose those deposits and withdrawals are, so it waits for them all.
#[derive(Clone, Copy)]
struct Mark {
    height: u64,
    absorbed: u64,
    withdrawals: u64,
}

#[derive(Default)]
pub(super) struct Departure {
    /// Watched and logged before any approval too, which may come just when a rollback hides one.
    pub deposits: OwnDeposits,
    shunned: Vec<DepositId>,
    mark: Option<Mark>,
    is_view_cut: bool,
}

/// Those of the view that the head could still take.
fn takeable<'a>(
    view: &'a HeadView,
    manifest: &'a Manifest,
) -> impl Iterator<Item = &'a (DepositId, Deposit)> {
    view.deposits.iter().filter(|(_, it)| it.deadline > view.tip.height && manifest.takes(it))
}

/// Whether more deposits may wait than the view lists.
pub(super) fn may_be_cut(view: &HeadView, manifest: &Manifest) -> bool {
    takeable(view, manifest).count() >= SURELY_LISTED_DEPOSITS
}

impl Departure {
    pub fn with(deposits: OwnDeposits) -> Self {
        Self { deposits, ..Self::default() }
    }

    pub fn forget_mark(&mut self) {
        self.mark = None;
    }

    pub fn mark(&mut self, header: &Header, view: &HeadView) {
        let absorbed = view.head.as_ref().map_or(0, |head| head.absorbed);
        let withdrawals = header.withdrawals.count;
        self.mark.get_or_insert(Mark { height: view.tip.height, absorbed, withdrawals });
    }

    /// Notes the deposits that pay `funds`. One that lapses costs a stranger nothing, so a leaver
    /// neither proposes nor awaits a new one that is about to. Peers wait that long for a proposal.
    pub fn note_deposits(
        &mut self,
        view: &HeadView,
        manifest: &Manifest,
        funds: PublicKey,
        is_leaving: bool,
    ) {
        self.shunned.clear();
        self.is_view_cut = may_be_cut(view, manifest) && !mutant("look-for-a-cut-only-once");
        if mutant("forget-hidden-deposits") {
            self.deposits.clear();
        }
        for (id, Deposit { entries, deadline, .. }) in takeable(view, manifest) {
            let own = entries.iter().filter(|entry| entry.address.owner == funds);
            let share: Amounts = own.map(Entry::value).collect();
            if share.is_empty() || self.deposits.contains_key(id) {
                continue;
            }
            let is_fleeting = *deadline <= view.tip.height + FINALITY_BLOCKS;
            if is_leaving && is_fleeting && !mutant("await-any-deposit") {
                self.shunned.push(*id);
            } else {
                let deposit = OwnDeposit { share, deadline: *deadline, ends_at_count: None };
                self.deposits.insert(*id, deposit);
            }
        }
    }

    /// `events` reach the view's final height. A certified header has `credited` so many deposits.
    pub fn note_ends<'a>(
        &mut self,
        view: &HeadView,
        events: impl Iterator<Item = &'a HeadEvent>,
        credited: u64,
    ) {
        for event in events {
            if let EventKind::Absorbed { number, id, .. } = &event.kind
                && let Some(deposit) = self.deposits.get_mut(id)
            {
                deposit.ends_at_count = Some(number + 1);
            }
        }
        let (absorbed, final_height) =
            (view.head.as_ref().map_or(0, |head| head.absorbed), view.last_final.height);
        for deposit in self.deposits.values_mut().filter(|it| it.deadline <= final_height) {
            deposit.ends_at_count.get_or_insert(absorbed);
        }
        self.deposits.retain(|_, it| it.ends_at_count.is_none_or(|count| credited < count));
        // A rollback may have erased a `Sync` for good.
        if let Some(mark) = self.mark.as_mut().filter(|it| it.height <= final_height) {
            mark.absorbed = mark.absorbed.min(absorbed);
        }
    }

    pub fn shuns(&self, id: &DepositId) -> bool {
        self.shunned.contains(id)
    }

    /// What deposits may yet pay this member after `header`.
    pub fn under_way(&self, header: &Header) -> Amounts {
        let is_open =
            |it: &&OwnDeposit| it.ends_at_count.is_none_or(|it| header.deposits.count < it);
        self.deposits.values().filter(is_open).flat_map(|it| it.share.iter()).collect()
    }

    /// What it still waits for after `header`.
    pub fn obstacle(&self, header: &Header, approval: &Approval) -> Option<&'static str> {
        let Approval { most_owned, despite, .. } = approval;
        if self.is_view_cut && !despite.contains(&LeaversRisk::UnseenDeposits) {
            return Some(
                "this member leaves, and more deposits wait than it can see: wait, or approve \
                 again with --despite-unseen-deposits",
            );
        }
        let Some(mark) = self.mark else {
            return Some(
                "this member leaves, and waits for its transfers' outcomes, or the ledger",
            );
        };
        if header.deposits.count < mark.absorbed || !most_owned.covers(&self.under_way(header)) {
            return Some(
                "this member leaves, and a deposit has yet to be credited or refunded: wait, or \
                 allow it with --most-owned",
            );
        }
        (header.withdrawals.first_unpaid < mark.withdrawals && !mutant("leave-before-the-payout"))
            .then_some("this member leaves, and earlier withdrawals have yet to be paid for good")
    }
}
