//! Keeps the fuel key's entries in a useful shape, whatever shape the operator sent them in.

use headwater_format::Body;

use crate::Context;
use crate::bidding::{Waits, Work};
use crate::fanout::MAX_PAGES_IN_FLIGHT;
use crate::fuel::{MAX_FUEL_INPUTS, WORKING_ENTRIES, refill_amounts, spend, total};
use crate::offering::{Job, Offering};
use crate::trace::is_trace;

/// A view lists only the largest entries, and must not lose sight of the reserve. The limit leaves
/// alone what another head on the same fuel key has split for its pages.
const MAX_WORKING_ENTRIES: usize = MAX_PAGES_IN_FLIGHT + WORKING_ENTRIES as usize;
/// A reserve that is short may be there in pieces too small to count.
const MAX_ENTRIES_WITHOUT_RESERVE: usize = 16;

/// In place of [`offer`], once a close is wanted or seen, and `needs` that much to see it through.
pub(crate) fn offer_for_exit(context: &Context, offering: &mut Offering, needs: u64) {
    // A cheap flood does not stop the window, so this cannot wait one out.
    let (inputs, fees) = (&context.view.fuel, context.fees);
    let fee =
        context.view.crowded_out_fee.saturating_add(1).clamp(fees.min_fee, fees.max_routine_fee);
    if total(inputs) < needs
        && total(inputs) / 2 > fee
        && may_uncover_more(context, fee)
        && offering.in_flight(Job::Dispute).is_none()
    {
        offering.send(Job::Reshape, spend(inputs, fee, None, &[], 1));
    }
}

/// A key may have more entries than a view lists, and a merge brings the next into sight. That is
/// worth `fee`, unless it would leave too little for the one dispute that can be paid now.
fn may_uncover_more(context: &Context, fee: u64) -> bool {
    let fuel = &context.view.fuel;
    let beyond_a_dispute = total(fuel).checked_sub(context.fees.dispute_fee);
    fuel.len() == MAX_FUEL_INPUTS && beyond_a_dispute.is_none_or(|left| left >= fee)
}

pub(crate) fn offer(context: &Context, offering: &mut Offering, waits: &mut Waits) {
    if reshape(context, offering, context.fees.min_fee).is_none() {
        return;
    }
    let fee = context.fees.routine_bid(waits.of(Work::Reshape));
    if !offering.repeat_if_bidding(Job::Reshape, fee) {
        match reshape(context, offering, fee) {
            Some(body) => offering.send(Job::Reshape, body),
            None => offering.repeat(Job::Reshape),
        }
    }
}

fn reshape(context: &Context, offering: &Offering, fee: u64) -> Option<Body> {
    refill_reserve(context, offering, fee)
        .or_else(|| split(context, offering, fee))
        .or_else(|| merge(context, offering, fee))
}

fn refill_reserve(context: &Context, offering: &Offering, fee: u64) -> Option<Body> {
    let amounts = refill_amounts(context.fuel.shortfall, &context.fuel_terms);
    if amounts.is_empty() {
        return None;
    }
    let inputs =
        offering.draw_with_change(Job::Reshape, &context.fuel, fee, amounts.iter().sum())?;
    Some(spend(&inputs, fee, None, &amounts, WORKING_ENTRIES))
}

/// Only while the parts can each pay any routine fee, or splitting would never stop.
fn split(context: &Context, offering: &Offering, fee: u64) -> Option<Body> {
    let part = context.fees.dispute_fee;
    if context.fuel.working.iter().filter(|it| it.entry.amount >= part).count() != 1 {
        return None;
    }
    let parts = part.saturating_mul(WORKING_ENTRIES);
    let inputs = offering.draw_with_change(Job::Reshape, &context.fuel, fee, parts)?;
    Some(spend(&inputs, fee, None, &[], WORKING_ENTRIES))
}

/// Only at a profit, so that gifts of dust cost nothing.
fn merge(context: &Context, offering: &Offering, fee: u64) -> Option<Body> {
    let mut inputs = offering.free_fuel(Job::Reshape, &context.fuel);
    let is_undecided = context.coming.is_some_and(|it| it.edition() > context.manifest.edition());
    inputs.retain(|it| !(is_undecided && is_trace(it)));
    let most =
        if context.fuel.shortfall > 0 { MAX_ENTRIES_WITHOUT_RESERVE } else { MAX_WORKING_ENTRIES };
    if inputs.len() <= most {
        return None;
    }
    inputs.sort_by_key(|it| (it.entry.amount, it.id));
    inputs.truncate(inputs.len() - WORKING_ENTRIES as usize);
    inputs.truncate(headwater_format::limits::MAX_INPUTS);
    let can_pay =
        offering.can_spare(Job::Reshape, &context.fuel, fee) || may_uncover_more(context, fee);
    (total(&inputs) / 2 > fee && can_pay).then(|| spend(&inputs, fee, None, &[], 1))
}
