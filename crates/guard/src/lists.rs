//! Paying lists of withdrawals, whether the head is open, closed or settled.

use headwater_format::{Operation, Phase};
use headwater_mutants::mutant;

use crate::Context;
use crate::bidding::{DutyOrder, Waits, Work};
use crate::fuel::{WORKING_ENTRIES, spend, total};
use crate::offering::{Job, Offering};

/// Each list in flight needs a fuel entry. With this many, one member alone clears a full head in three blocks.
const MOST_ENTRIES: usize = 24;

/// Call once for each tip.
pub(crate) fn offer(
    context: &Context,
    duty: DutyOrder,
    offering: &mut Offering,
    waits: &mut Waits,
) {
    let Some(on_ledger) = &context.view.head else { return };
    let (lists, fuel) = (&on_ledger.lists, &context.fuel);
    offering.forget(|job| matches!(job, Job::Payout(number) if !lists.contains_key(&number)));
    if on_ledger.phase != Phase::Open && mutant("no-lists-after-a-close") {
        return;
    }
    let kept_for_sync = usize::from(on_ledger.phase == Phase::Open && fuel.working.len() > 1);
    let mut missing = (lists.len() + 1).min(MOST_ENTRIES).saturating_sub(fuel.working.len()) as u64;
    for (&number, waiting) in lists {
        let (job, wait) = (Job::Payout(number), waits.of(Work::List(number)));
        let fee = context.fees.routine_bid(wait);
        if !duty.is_on_duty(number, wait) || offering.repeat_if_bidding(job, fee) {
            continue;
        }
        let has_entry = offering.free_fuel(job, fuel).len() > kept_for_sync;
        let Some(inputs) = offering.draw(job, fuel, fee).filter(|_| has_entry) else {
            offering.repeat(job);
            continue;
        };
        let Some(list) = (context.knows.list)(waiting.hash) else { continue };
        // Each part must be able to pay any routine fee.
        let affordable = (total(&inputs) - fee) / context.fees.dispute_fee;
        let parts = (1 + missing).min(affordable).clamp(1, WORKING_ENTRIES);
        missing -= parts - 1;
        let payout = Operation::Payout { head: context.life, number, list };
        offering.send(job, spend(&inputs, fee, Some(payout), &[], parts));
    }
}
