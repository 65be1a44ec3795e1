//! Keeps the fuel key's entries in a useful shape, whatever shape the operator sent them in.

use headwater_format::Body;

use crate::Scene;
use crate::bidding::{Waits, Work};
use crate::desk::{Desk, Job};
use crate::fanout::MAX_PAGES_IN_FLIGHT;
use crate::fuel::{MAX_FUEL_INPUTS, WORKING_ENTRIES, reserve_entry_amount, spend, total};

/// A view lists only the largest entries, and must not lose sight of the reserve. The limit leaves
/// alone what another head on the same fuel key has split for its pages.
const MAX_WORKING_ENTRIES: usize = MAX_PAGES_IN_FLIGHT + WORKING_ENTRIES as usize;

pub(crate) fn offer(scene: &Scene, desk: &mut Desk, waits: &mut Waits) {
    if reshape(scene, desk, scene.market.min_fee).is_none() {
        return;
    }
    let fee = scene.market.routine_bid(waits.of(Work::Upkeep));
    if !desk.repeat_if_bidding(Job::Upkeep, fee) {
        match reshape(scene, desk, fee) {
            Some(body) => desk.send(Job::Upkeep, body),
            None => desk.repeat(Job::Upkeep),
        }
    }
}

fn reshape(scene: &Scene, desk: &Desk, fee: u64) -> Option<Body> {
    refill_reserve(scene, desk, fee)
        .or_else(|| split(scene, desk, fee))
        .or_else(|| merge(scene, desk, fee))
}

fn refill_reserve(scene: &Scene, desk: &Desk, fee: u64) -> Option<Body> {
    let each = reserve_entry_amount(&scene.manifest.terms);
    let amounts = vec![each; scene.purse.shortfall.div_ceil(each) as usize];
    if amounts.is_empty() {
        return None;
    }
    let inputs =
        desk.draw(Job::Upkeep, &scene.purse, amounts.iter().sum::<u64>().saturating_add(fee))?;
    Some(spend(&inputs, fee, None, &amounts, WORKING_ENTRIES))
}

/// Only while the parts can each pay any routine fee, or splitting would never stop.
fn split(scene: &Scene, desk: &Desk, fee: u64) -> Option<Body> {
    let part = scene.market.dispute_fee;
    if scene.purse.working.iter().filter(|fuel| fuel.entry.amount >= part).count() != 1 {
        return None;
    }
    let amount = part.saturating_mul(WORKING_ENTRIES).saturating_add(fee);
    let inputs = desk.draw(Job::Upkeep, &scene.purse, amount)?;
    Some(spend(&inputs, fee, None, &[], WORKING_ENTRIES))
}

/// Only at a profit, so that gifts of dust cost nothing.
fn merge(scene: &Scene, desk: &Desk, fee: u64) -> Option<Body> {
    let mut inputs = desk.free_fuel(Job::Upkeep, &scene.purse);
    // A reserve that is short may be there in pieces too small to count.
    let most = if scene.purse.shortfall > 0 { MAX_FUEL_INPUTS } else { MAX_WORKING_ENTRIES };
    if inputs.len() <= most {
        return None;
    }
    inputs.sort_by_key(|fuel| (fuel.entry.amount, fuel.id));
    inputs.truncate(inputs.len() - WORKING_ENTRIES as usize);
    inputs.truncate(headwater_format::limits::MAX_INPUTS);
    (total(&inputs) / 2 > fee).then(|| spend(&inputs, fee, None, &[], 1))
}
