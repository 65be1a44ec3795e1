//! A trace is a fuel entry of a few coins. A member leaves one when it takes an approval back, as no
//! peer may be there to hear that, and its disk may be replaced by a backup.

use headwater_format::limits::MAX_TRACE_AMOUNT;
use headwater_format::{EntryId, FuelEntry, HeadView, Manifest};
use headwater_mutants::mutant;

use crate::Context;
use crate::bidding::{Waits, Work};
use crate::fuel::{FuelSplit, MAX_FUEL_INPUTS, dispute_fee, spend};
use crate::offering::{Job, Offering};

pub(crate) fn is_trace(fuel: &FuelEntry) -> bool {
    fuel.entry.amount <= MAX_TRACE_AMOUNT
}

/// Those of at least that amount. A full view may hide them, so there every entry counts: a trace
/// also makes new change.
pub fn traces(view: &HeadView, least: u64) -> impl Iterator<Item = EntryId> {
    let is_full = view.fuel.len() >= MAX_FUEL_INPUTS && !mutant("dust-hides-a-trace");
    view.fuel
        .iter()
        .filter(move |it| is_full || (is_trace(it) && it.entry.amount >= least))
        .map(|it| it.id)
}

/// The entries that could each pay for a trace at any bid.
pub fn trace_payers(view: &HeadView, manifest: &Manifest) -> impl Iterator<Item = EntryId> {
    let fee = dispute_fee(view, &view.terms(manifest));
    view.fuel
        .iter()
        .filter(move |it| it.entry.amount >= fee.saturating_add(MAX_TRACE_AMOUNT))
        .map(|it| it.id)
}

/// Whether the key may have made a trace since it had these [`trace_payers`]. Anyone can pay it a few
/// coins, but only its owner can spend, and a trace spends the first of them that is working fuel.
pub fn may_have_traced(view: &HeadView, manifest: &Manifest, payers: &[EntryId]) -> bool {
    let fuel = FuelSplit::new(view, &view.terms(manifest));
    payers.iter().any(|id| !fuel.has(id))
        || !payers.iter().any(|id| fuel.is_working(id))
        || mutant("take-a-gift-for-a-trace")
}

fn oldest_payer(context: &Context, offering: &Offering, fee: u64) -> Option<FuelEntry> {
    let free = offering.free_fuel(Job::Trace, &context.fuel);
    let mut payers = context.knows.trace_payers.iter();
    let oldest = payers.find_map(|id| free.iter().find(|it| it.id == *id).copied());
    oldest.filter(|_| {
        offering.can_spare(Job::Trace, &context.fuel, fee) && !mutant("trace-from-any-fuel")
    })
}

pub(crate) fn offer(context: &Context, offering: &mut Offering, waits: &mut Waits) {
    let Some(amount) = context.knows.wanted_trace else {
        return offering.forget(|job| job == Job::Trace);
    };
    let fee = context.fees.routine_bid(waits.of(Work::Trace));
    if !offering.repeat_if_bidding(Job::Trace, fee) {
        let oldest = oldest_payer(context, offering, fee).map(|it| vec![it]);
        match oldest.or_else(|| offering.draw_with_change(Job::Trace, &context.fuel, fee, amount)) {
            Some(inputs) => offering.send(Job::Trace, spend(&inputs, fee, None, &[amount], 1)),
            None => offering.repeat(Job::Trace),
        }
    }
}
