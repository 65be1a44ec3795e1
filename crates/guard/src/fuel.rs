//! The fuel key's entries: which are kept for disputes, and which pay for routine work.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use headwater_format::{
    Address, Body, EntryId, FuelEntry, HeadView, Manifest, Operation, Output, Terms,
};
use headwater_mutants::mutant;

/// Dispute fees kept aside. A lone member pays for a close, a contest and a settle, and a rollback
/// gives back the fees that it erases. The rest is for pages, and for contests after restarts.
pub const RESERVE_DISPUTES: u64 = 12;
/// Several, so that two heads that share a fuel key can dispute in the same block.
const RESERVE_ENTRIES: u64 = 3;
/// A ledger input must be on the chain, so each transaction in flight needs an entry of its own.
pub(crate) const WORKING_ENTRIES: u64 = 4;
const WORKING_DISPUTES_PER_ENTRY: u64 = 25;
/// All that a view lists, so whatever fuel is counted can be spent at once. The largest operation
/// still fits beside them.
pub(crate) const MAX_FUEL_INPUTS: usize = 64;

/// The final fuel that a member must have set aside before it signs.
pub fn reserve_amount(terms: &Terms) -> u64 {
    RESERVE_DISPUTES * terms.dispute_fee
}

/// The one that fuel must go by while one replaces the other, as a dispute may cost either's fee.
pub fn dearer<'a>(one: &'a Manifest, other: &'a Manifest) -> &'a Manifest {
    std::cmp::max_by_key(one, other, |it| it.terms.dispute_fee)
}

/// What a dispute costs on this ledger.
pub(crate) fn dispute_fee(view: &HeadView, terms: &Terms) -> u64 {
    terms.dispute_fee.max(view.min_fee)
}

/// `terms`, with what a dispute costs on this ledger for their fee. Fuel is counted by these.
pub fn priced(terms: &Terms, min_fee: u64) -> Terms {
    let least = if mutant("reserve-ignores-the-least-fee") { 0 } else { min_fee };
    Terms { dispute_fee: terms.dispute_fee.max(least), ..*terms }
}

pub(crate) fn is_final(view: &HeadView, fuel: &FuelEntry) -> bool {
    fuel.height <= view.last_final.height
}

/// What a fuel key has, and what the fees of leaving the head come to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ExitFuel {
    pub has: u64,
    pub needs: u64,
}

impl ExitFuel {
    /// Without enough, a guard sends no `Close`.
    pub fn is_enough(self) -> bool {
        self.has >= self.needs
    }
}

fn reserve_entry_amount(terms: &Terms) -> u64 {
    reserve_amount(terms) / RESERVE_ENTRIES
}

/// The entries that make up a reserve's `shortfall`. The last is no larger than it must be, as the
/// key may have no more.
pub(crate) fn refill_amounts(shortfall: u64, terms: &Terms) -> Vec<u64> {
    let each = reserve_entry_amount(terms);
    let amount = |place: u64| (shortfall - place * each).clamp(terms.dispute_fee, each);
    (0..shortfall.div_ceil(each)).map(amount).collect()
}

/// The entries to give a new fuel key, at its owner-only address. A guard that is given one large
/// entry splits it likewise, and then waits for the split to be final.
pub fn fuel_plan(terms: &Terms) -> Vec<u64> {
    let reserve = (0..RESERVE_ENTRIES).map(|_| reserve_entry_amount(terms));
    let working = (0..WORKING_ENTRIES).map(|_| WORKING_DISPUTES_PER_ENTRY * terms.dispute_fee);
    reserve.chain(working).collect()
}

/// An unsigned transaction that pays `fee` for `operation` from as few of `entries` as it can.
pub fn pay_for(operation: Operation, fee: u64, entries: &[FuelEntry]) -> Option<Body> {
    Some(spend(&cover(entries.iter().copied(), fee)?, fee, Some(operation), &[], 1))
}

/// The fewest entries that add up to `amount`.
pub(crate) fn cover(
    entries: impl IntoIterator<Item = FuelEntry>,
    amount: u64,
) -> Option<Vec<FuelEntry>> {
    let mut entries: Vec<_> = entries.into_iter().collect();
    entries.sort_by_key(|fuel| (Reverse(fuel.entry.amount), fuel.id));
    let most = entries.len().min(MAX_FUEL_INPUTS);
    entries.truncate((1..=most).find(|&count| total(&entries[..count]) >= amount)?);
    Some(entries)
}

pub(crate) fn total(entries: &[FuelEntry]) -> u64 {
    entries.iter().fold(0, |sum, fuel| sum.saturating_add(fuel.entry.amount))
}

/// Makes the `fixed` amounts, and up to `change_entries` of what is left. `inputs` must cover them
/// and the fee.
pub(crate) fn spend(
    inputs: &[FuelEntry],
    fee: u64,
    operation: Option<Operation>,
    fixed: &[u64],
    change_entries: u64,
) -> Body {
    let address: Address = inputs[0].entry.address;
    let change = total(inputs) - fee - fixed.iter().sum::<u64>();
    let shares = (0..change_entries)
        .map(|i| (change / change_entries) + u64::from(i < change % change_entries));
    let amounts = fixed.iter().copied().chain(shares).filter(|&amount| amount > 0);
    let outputs = amounts.map(|amount| Output::new(amount, address)).collect();
    let body = Body::new(inputs.iter().map(|fuel| fuel.id).collect(), outputs);
    Body { fee, operation: operation.map(Box::new), ..body }
}

/// The reserve's payment for an owed header. That is one of the things that it is for, so the member
/// goes on signing: the change counts as the entry that was spent, which a rollback would give back.
#[derive(Default)]
pub(crate) struct Loan {
    /// By the change that each bid would make.
    spent: BTreeMap<EntryId, FuelEntry>,
}

impl Loan {
    /// A second payment, from the change of the first, is not made up for.
    pub fn note(&mut self, body: &Body, spent: FuelEntry) {
        if self.spent.values().all(|earlier| earlier.id == spent.id) {
            self.spent.insert(EntryId::of_output(body.id(), 0), spent);
        }
    }

    /// None if `view` does not show its change.
    pub fn undone_in(&self, view: &HeadView) -> Option<HeadView> {
        let place = view.fuel.iter().position(|fuel| self.spent.contains_key(&fuel.id))?;
        let mut view = view.clone();
        view.fuel[place] = self.spent[&view.fuel[place].id];
        Some(view)
    }
}

/// Whether the fuel is what a [`Loan`] leaves of a reserve, for a process that did not see it made:
/// one routine fee is gone, and the change of one entry may have yet to become final.
pub(crate) fn lacks_one_fee(view: &HeadView, terms: &Terms) -> bool {
    let terms = &priced(terms, view.min_fee);
    let lasting: Vec<_> = view.fuel.iter().copied().filter(|it| is_final(view, it)).collect();
    total(&view.fuel) > reserve_amount(terms) - terms.dispute_fee
        && total(&lasting) >= reserve_amount(terms) - reserve_entry_amount(terms)
}

/// One view's fuel, divided. The division depends on the view alone, so it survives a restart.
pub(crate) struct FuelSplit {
    pub reserve: Vec<FuelEntry>,
    pub working: Vec<FuelEntry>,
    /// What reshaping must add to the reserve.
    pub shortfall: u64,
    /// What all fees but that of `Settle` may add up to.
    pub spare: u64,
    has_reserve: bool,
    /// The working entries that a dispute may need for lack of a reserve.
    held_back: Vec<EntryId>,
}

impl FuelSplit {
    /// The reserve is the oldest entries of a fitting size. New entries are always younger, so
    /// they never push one out into the hands of routine work.
    pub fn new(view: &HeadView, terms: &Terms) -> Self {
        let terms = &priced(terms, view.min_fee);
        let needed = reserve_amount(terms);
        let is_final = |fuel: &FuelEntry| is_final(view, fuel);
        let mut entries = view.fuel.clone();
        entries.sort_by_key(|fuel| (fuel.height, fuel.entry.amount, fuel.id));

        let (mut reserve, mut working, mut shortfall) = (Vec::new(), Vec::new(), needed);
        for fuel in entries {
            if shortfall > 0 && (terms.dispute_fee..=needed).contains(&fuel.entry.amount) {
                shortfall = shortfall.saturating_sub(fuel.entry.amount);
                reserve.push(fuel);
            } else {
                working.push(fuel);
            }
        }
        let mut has_reserve = shortfall == 0 && reserve.iter().all(is_final);

        // Until then a large final entry stands in, if that leaves another to split and work with.
        let is_large = |fuel: &FuelEntry| fuel.entry.amount > needed;
        if !has_reserve
            && working.iter().filter(|fuel| is_large(fuel)).count() > 1
            && let Some(oldest) = working.iter().position(|fuel| is_large(fuel) && is_final(fuel))
        {
            reserve.push(working.remove(oldest));
            has_reserve = true;
        }

        let spare = total(&view.fuel).saturating_sub(dispute_fee(view, terms));
        // A dispute outbids any one routine offer, but not the sum of several. And what has filled
        // the reserve may be a gift, which a rollback takes back.
        let may_be_needed = |fuel: &&FuelEntry| match fuel.entry.amount < terms.dispute_fee {
            true => !mutant("small-entries-are-working-fuel"),
            false => !is_large(fuel) && !mutant("a-gift-fills-the-reserve"),
        };
        // Once the head has ended, a rollback leaves no more to pay for than one exit.
        let lasting = total(&Vec::from_iter(reserve.iter().copied().filter(is_final)));
        let is_safe = has_reserve || (view.end_height().is_some() && lasting >= needed / 2);
        let at_risk = working.iter().filter(|_| !is_safe && view.head.is_some());
        let held_back = at_risk.filter(may_be_needed).map(|it| it.id).collect();
        let this = Self { reserve, working, shortfall, spare, has_reserve, held_back };
        if view.final_certificate().is_some() {
            this.for_payouts(view, view.min_fee, 0)
        } else {
            this
        }
    }

    /// For one that never disputes. But an exit may count on the same key, so until the settlement is
    /// final, it breaks into neither of the key's last two dispute fees.
    pub fn for_a_claim(self, view: &HeadView, dispute_fee: u64) -> Self {
        let kept = if view.final_certificate().is_some() { 0 } else { 2 };
        let kept = (total(&view.fuel) / dispute_fee).min(kept) * dispute_fee;
        let bid = view.min_fee.max(view.crowded_out_fee.saturating_add(1));
        // Nor does it bid with the small entries that the exit would have to take together.
        let (small, whole): (Vec<_>, Vec<_>) =
            view.fuel.iter().partition(|it| it.entry.amount < dispute_fee);
        let lacking = kept.saturating_sub(total(&whole));
        let needed = cover(small, lacking).filter(|_| lacking > 0).unwrap_or_default();
        let mut this = self.for_payouts(view, bid, kept);
        this.working.retain(|it| !needed.contains(it));
        this
    }

    /// Another guard may share the key, so the reserve goes to payouts only when nothing else can `bid`.
    pub fn for_payouts(mut self, view: &HeadView, bid: u64, kept: u64) -> Self {
        if cover(self.working.iter().copied(), bid).is_none() {
            self.working.append(&mut self.reserve);
        }
        Self { spare: total(&view.fuel) - kept, held_back: Vec::new(), ..self }
    }

    /// Until its own reserve is there, it leaves that of the `present` fee alone. That is also
    /// the fee that it keeps for `Settle`, or a member that cannot afford the next could not close.
    pub fn sparing(mut self, present: &Self) -> Self {
        let is_needed = |fuel: &mut FuelEntry| !self.has_reserve && present.reserve.contains(fuel);
        let spared: Vec<_> = self.working.extract_if(.., is_needed).collect();
        self.reserve.extend(spared);
        Self { spare: present.spare, held_back: present.held_back.clone(), ..self }
    }

    pub fn has_reserve(&self) -> bool {
        self.has_reserve
    }

    /// Whether neither waiting nor reshaping is sure to bring the reserve, and `on_top` beside it.
    pub fn needs_more(&self, terms: &Terms, on_top: u64) -> bool {
        let refill = match self.shortfall {
            short @ 1.. if !self.has_reserve => {
                refill_amounts(short, terms).iter().sum::<u64>() + terms.dispute_fee
            }
            _ => 0,
        };
        cover(self.working.iter().copied(), refill.saturating_add(on_top)).is_none()
    }

    pub fn all(&self) -> impl Iterator<Item = FuelEntry> + '_ {
        self.reserve.iter().chain(&self.working).copied()
    }

    pub fn has(&self, id: &EntryId) -> bool {
        self.all().any(|fuel| fuel.id == *id)
    }

    pub fn is_held_back(&self, id: &EntryId) -> bool {
        self.held_back.contains(id)
    }

    pub fn is_working(&self, id: &EntryId) -> bool {
        self.working.iter().any(|fuel| fuel.id == *id)
    }
}
