//! A trace is a fuel entry of a few coins. A member leaves one when it takes an approval back, as no
//! peer may be there to hear that, and its disk may be replaced by a backup.

use headwater_format::{EntryId, FuelEntry, HeadView};
use headwater_mutants::mutant;

use crate::Context;
use crate::bidding::{Waits, Work};
use crate::fuel::{MAX_FUEL_INPUTS, spend};
use crate::offering::{Job, Offering};

pub const MAX_TRACE_AMOUNT: u64 = 9;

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

pub(crate) fn offer(context: &Context, offering: &mut Offering, waits: &mut Waits) {
    let Some(amount) = context.knows.wanted_trace else {
        return offering.forget(|job| job == Job::Trace);
    };
    let fee = context.fees.routine_bid(waits.of(Work::Trace));
    if !offering.repeat_if_bidding(Job::Trace, fee) {
        match offering.draw_with_change(Job::Trace, &context.fuel, fee, amount) {
            Some(inputs) => offering.send(Job::Trace, spend(&inputs, fee, None, &[amount], 1)),
            None => offering.repeat(Job::Trace),
        }
    }
}
