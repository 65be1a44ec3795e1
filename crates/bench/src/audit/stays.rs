//! What each stay paid out, which transfers that bars, and the limit on how long the head took to save again.

use std::collections::BTreeMap;

use headwater_format::{Address, Asset, Entry, PublicKey};

use super::funds::Unexplained;
use super::model::Model;
use super::{Breaches, Case, Findings, HeadSummary};
use crate::history::{NEVER, PaidFor};
use crate::plan::Kind;

/// Each member that was left out, and each other owner, has what it had in the life's last snapshot.
pub(super) fn payouts(case: Case, model: &Model, paid: &mut Unexplained, breaches: &mut Breaches) {
    let (head, manifest) = (case.head, &case.head.manifest);
    for (stay, ((next, _), totals)) in (0..).zip(manifest.stays().zip(&model.at_stays)) {
        let (before, founders) = (manifest.at(next.edition() - 1), manifest.founders());
        let owner = |key: u32| head.addresses[key as usize].owner;
        let others = totals.others().iter().map(|(&(key, asset), &sum)| ((owner(key), asset), sum));
        let mut due: BTreeMap<(PublicKey, Asset), u64> = others.collect();
        for (founder, key) in
            founders.iter().enumerate().filter(|it| next.member_funded_by(it.1).is_none())
        {
            for asset in before.units().iter().map(|it| it.asset) {
                let amount = totals.member(founder, asset);
                let Some(member) = before.member_funded_by(key) else {
                    due.extend((amount > 0).then_some(((*key, asset), amount)));
                    continue;
                };
                let got = paid.take_in(PaidFor::LeftOut { stay, member }, asset);
                let owed = Entry { amount, address: Address::owner_only(*key), asset };
                if got != (amount > 0).then_some(owed) {
                    breaches.add(
                        6,
                        format_args!("stay {stay} paid member {member} {got:?}, not {amount}"),
                    );
                }
            }
        }
        for leaf in 0..due.len() as u64 {
            let Some(got) = paid.take(PaidFor::OwnerAtStay { stay, leaf }) else { continue };
            let (owner, amount) = (got.address.owner, got.amount);
            let owed = due.remove(&(owner, got.asset)).unwrap_or(0);
            if amount != owed {
                breaches
                    .add(6, format_args!("stay {stay} paid owner {owner} {amount}, not {owed}"));
            }
        }
        if !due.is_empty() {
            breaches.add(6, format_args!("stay {stay} has left {} owners unpaid", due.len()));
        }
    }
}

/// When the first stay was ordered that left out one of the step's payees.
pub(super) fn payee_left_us(case: Case, step: usize) -> u64 {
    let (plan, manifest) = (&case.head.plan, &case.head.manifest);
    // A withdrawal can still pay such a firm.
    let coins = plan.outputs(step).filter(|_| plan.steps[step].kind != Kind::Withdrawal);
    let payees = coins.filter_map(|coin| plan.keys[plan.coins[coin].key as usize].member());
    let stays = payees.filter_map(|payee| {
        let key = manifest.founders()[payee];
        manifest.stays().position(|(next, _)| next.member_funded_by(&key).is_none())
    });
    ordered_us(case, stays.min())
}

/// When the first stay was ordered that paid out one of the step's inputs.
pub(super) fn owner_left_us(case: Case, model: &Model, step: usize) -> u64 {
    let stays = case.head.plan.inputs(step).iter().filter_map(|it| model.paid_out_by.get(it));
    ordered_us(case, stays.min().copied())
}

fn ordered_us(case: Case, stay: Option<usize>) -> u64 {
    let order = |stay: usize| case.workload.stays(case.head.head).get(stay).map(|it| it.0.at_us());
    stay.and_then(order).unwrap_or(NEVER)
}

/// Returns the heights from each loss until the head saved again. `known_us` is by snapshot.
pub(super) fn deadlines(
    case: Case,
    known_us: &[u64],
    summary: &mut HeadSummary,
    findings: &mut Findings,
) -> Vec<(u64, u64)> {
    let (mut made, most) = (case.head.manifest.stays(), case.workload.most_stay_blocks());
    let mut stops = Vec::new();
    for (stay, lost_us) in case.workload.stays(case.head.head) {
        let saved_us = made.next().and_then(|it| known_us.get(it.1.first_signed() as usize));
        let Some(&saved_us) = saved_us.filter(|it| **it != NEVER) else {
            findings
                .missed
                .push(format!("the head did not go on after the stay at {} s", stay.at_s));
            break;
        };
        let [lost, ordered, saved] =
            [lost_us, stay.at_us(), saved_us].map(|it| case.history.height_at(it));
        let blocks = saved.saturating_sub(ordered);
        summary.stay_blocks = summary.stay_blocks.max(Some(blocks));
        if blocks > most {
            findings
                .missed
                .push(format!("the stay at {} s took {blocks} blocks, over {most}", stay.at_s));
        }
        stops.push((lost, saved));
    }
    stops
}
