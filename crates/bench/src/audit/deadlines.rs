//! The limits that are counted in blocks: funding and the exit.

use headwater_format::Phase;

use super::model::Model;
use super::{Case, Findings, HeadSummary};
use crate::history::{Fate, NEVER, PaidFor};
use crate::workload::{Ending, Fault};

pub(super) fn check(case: Case, model: &Model, summary: &mut HeadSummary, findings: &mut Findings) {
    let (head, expect) = (case.head, &case.workload.expect);
    let stops = case.workload.last_stops(head.head);
    let asked_us = stops.filter(|fault| fault.kind.asks_to_close()).map(Fault::at_us).min();
    let cut_us = case.workload.stops_us(head.head);
    let cut_height = cut_us.map_or(head.ledger.height, |at_us| case.history.height_at(at_us));
    let known_us = known_saved_us(case);
    let mut stops = super::stays::deadlines(case, &known_us, summary, findings);
    stops.push((cut_height, u64::MAX));
    funding(case, model, (&stops, &known_us), summary, findings);

    // With no request from the workload, a member's own decision after a stall is the request.
    let began = head.manifest.stays().next_back().map_or(0, |it| it.1.first_signed());
    let closing = head.probes.iter().find(|probe| probe.says_closing && probe.signed >= began);
    let closing_us = closing.map(|probe| probe.at_us);
    let asked_height = asked_us.or(closing_us).map(|at_us| case.history.height_at(at_us));
    let span = head.ledger.settled_height().zip(asked_height);
    summary.exit_blocks = span.map(|(settled, asked)| settled.saturating_sub(asked));
    summary.close_height = asked_height;
    let phase = &head.ledger.head.phase;
    if let Phase::Settled { paid_pages, .. } = phase {
        let pages = head.ledger.head.certificate.header.other_owners.page_count();
        summary.unpaid_pages = Some(pages.saturating_sub(paid_pages.len() as u64));
    }
    match (expect.ending, phase) {
        (Ending::Open, Phase::Open) | (Ending::Settled, Phase::Settled { .. }) => {}
        (Ending::Open, _) => findings.missed.push(format!("it should be open, and is {phase:?}")),
        (Ending::Settled, _) => findings.missed.push(format!("it has not settled: {phase:?}")),
    }
    let most = expect.max_exit_blocks;
    if let Some(blocks) = summary.exit_blocks.filter(|&blocks| blocks > most) {
        findings.missed.push(format!("the exit took {blocks} blocks, over {most}"));
    }
}

/// What was made less than the limit before one of the `stops`, or during one, is not held to it.
fn funding(
    case: Case,
    model: &Model,
    (stops, known_us): (&[(u64, u64)], &[u64]),
    summary: &mut HeadSummary,
    findings: &mut Findings,
) {
    let (head, most) = (case.head, case.workload.expect.max_funding_blocks);
    let deposits = head
        .ledger
        .deposits
        .iter()
        .filter(|d| d.step >= head.plan.assets && d.fate != Fate::Dropped);
    let deposits = deposits.map(|deposit| {
        let credited = Some(model.applied_in[deposit.step]).filter(|&snapshot| snapshot > 0);
        let height = credited.map(|snapshot| case.history.height_at(known_us[snapshot as usize]));
        (deposit.step, deposit.offered_height, height)
    });
    let paid_heights: foldhash::HashMap<_, _> =
        head.ledger.payouts.iter().map(|payout| (payout.reason, payout.height)).collect();
    let withdrawals = (0..).zip(&model.withdrawals).map(|(number, &step)| {
        let made_height = case.history.height_at(head.plan.steps[step].due_us);
        (step, made_height, paid_heights.get(&PaidFor::Withdrawal { number }).copied())
    });
    let mut late = Vec::new();
    let mut worst = |made: Vec<(usize, u64, Option<u64>)>| {
        let mut worst = None;
        for (step, made_height, done_height) in made {
            let blocks = done_height.map(|height| height.saturating_sub(made_height));
            if stops.iter().all(|it| made_height.saturating_add(most) <= it.0 || made_height > it.1)
            {
                worst = worst.max(blocks);
                late.extend(blocks.is_none_or(|blocks| blocks > most).then_some((step, blocks)));
            }
        }
        worst
    };
    summary.deposit_blocks = worst(deposits.collect());
    summary.withdrawal_blocks = worst(withdrawals.collect());
    if let Some(&(step, blocks)) = late.first() {
        let took = blocks.map_or("never arrived".into(), |blocks| format!("took {blocks}"));
        let (count, name) = (late.len(), case.name(step));
        findings.missed.push(format!(
            "{count} deposits or withdrawals took over {most} blocks; {name} {took}"
        ));
    }
}

/// By snapshot number: when a client first knew of it, or of a later one.
fn known_saved_us(case: Case) -> Vec<u64> {
    let fetched = case.head.snapshots.iter().map(|snapshot| snapshot.fetched_us);
    let mut known_us: Vec<u64> = [0].into_iter().chain(fetched).collect();
    let answers = case.head.traces.iter().map(|trace| (trace.snapshot, trace.saved_us));
    let probes = case.head.probes.iter().map(|probe| (probe.told, probe.at_us));
    for (snapshot, told_us) in answers.chain(probes) {
        if let Some(at_us) = known_us.get_mut(snapshot as usize) {
            *at_us = told_us.min(*at_us);
        }
    }
    let mut earliest_us = NEVER;
    for at_us in known_us.iter_mut().rev() {
        earliest_us = earliest_us.min(*at_us);
        *at_us = earliest_us;
    }
    known_us
}
