//! Rates and waits, by phase and by second, and recovery from faults.

use std::ops::Range;

use super::{Case, Findings, HeadSummary, PhaseTally, Recovery, Second, Waits};
use crate::history::{NEVER, Trace, Verdict};
use crate::plan::Kind;
use crate::workload::micros;

/// A fault's allowance begins this long before it.
const LEAD_US: u64 = 1_000_000;

/// The allowance of one or more overlapping faults.
struct Window {
    /// Positions in the workload's list.
    faults: Vec<usize>,
    span_us: Range<u64>,
    /// When the last of the faults ends.
    end_us: u64,
}

pub(super) fn measure(case: Case, summary: &mut HeadSummary, findings: &mut Findings) {
    let (head, workload) = (case.head, case.workload);
    let (phases, spans): (Vec<_>, Vec<_>) = workload.phase_spans_us().unzip();
    let phase_at = |at_us: u64| spans.partition_point(|span| span.end <= at_us);
    // A chain may run a few milliseconds past the last phase.
    let phase_due = |due_us: u64| phase_at(due_us).min(spans.len().saturating_sub(1));
    let (windows, end_us) = (windows(case), micros(workload.duration_s));
    let second_of = |at_us: u64| (at_us.min(end_us) / 1_000_000) as usize;
    // What the workload itself keeps from being saved has no wait.
    let stops_us = workload.stops_us(head.head).unwrap_or(NEVER);
    let doomed_from_us =
        stops_us.saturating_sub(LEAD_US).max(micros(workload.expect.saved_until_s));
    let mut tallies = vec![PhaseTally::default(); spans.len()];
    let mut seconds = vec![Second::default(); second_of(end_us) + 1];
    let mut second_waits = vec![Vec::new(); seconds.len()];

    for (step, saved_us) in offered(case).filter(|_| !spans.is_empty()) {
        let due_us = head.plan.steps[step].due_us;
        if let Some(tally) = tallies.get_mut(phase_at(saved_us)) {
            tally.saved += 1;
            summary.saved_in_traffic += 1;
        }
        // One that was never saved counts as having waited until the end.
        let wait_us = if saved_us == NEVER { end_us } else { saved_us }.saturating_sub(due_us);
        let tally = &mut tallies[phase_due(due_us)];
        tally.offered += 1;
        tally.unsaved += u64::from(saved_us == NEVER);
        let is_doomed = saved_us == NEVER && (due_us >= doomed_from_us || case.is_at_stake(step));
        if !is_doomed && !windows.iter().any(|window| window.span_us.contains(&due_us)) {
            tally.waits.record(wait_us);
        }
        let sent_us = head.traces[step].sent_us;
        if sent_us != NEVER {
            tally.send_delays.record(sent_us.saturating_sub(due_us));
        }
        seconds[second_of(due_us)].offered += 1;
        seconds[second_of(saved_us)].saved += u64::from(saved_us != NEVER);
        second_waits[second_of(due_us)].extend((!is_doomed).then_some(wait_us));
    }
    let mut was_refused = vec![false; head.traces.len()];
    for heard in head.heard.iter().filter(|heard| matches!(heard.verdict, Verdict::Refused { .. }))
    {
        let step = head.plan.steps[heard.step as usize];
        // A rival's loser is refused as a matter of course.
        if matches!(step.kind, Kind::Payment | Kind::Chained)
            && !std::mem::replace(&mut was_refused[heard.step as usize], true)
            && let Some(tally) = tallies.get_mut(phase_due(step.due_us))
        {
            tally.refused += 1;
            seconds[second_of(step.due_us)].refused += 1;
        }
    }
    for (second, waits) in seconds.iter_mut().zip(second_waits) {
        let mut all = Waits::default();
        waits.into_iter().for_each(|wait_us| all.record(wait_us));
        [second.p50_ms, second.p99_ms, second.max_ms] =
            [0.5, 0.99, 1.0].map(|q| all.quantile_ms(q));
    }
    for (index, (phase, tally)) in phases.iter().zip(&tallies).enumerate() {
        let (p99_ms, most) = (tally.waits.quantile_ms(0.99), phase.p99_ms);
        summary.p99_ms.push(p99_ms);
        if most > 0.0 && p99_ms > most {
            findings.missed.push(format!("phase {index} has a p99 of {p99_ms} ms, over {most}"));
        }
    }
    windows.iter().for_each(|window| recovery(case, window, findings));
    (findings.phases, findings.seconds) = (tallies, seconds);
}

/// Each transfer that counts toward the rate, and when it or its rival was saved.
fn offered<'a>(case: Case<'a>) -> impl Iterator<Item = (usize, u64)> + 'a {
    let traces = &case.head.traces;
    let steps = case.head.plan.steps.iter().enumerate().filter(|(_, step)| step.kind.is_offered());
    steps.map(|(index, step)| {
        let rival = index + usize::from(step.kind == Kind::Contested);
        (index, traces[index].saved_us.min(traces[rival].saved_us))
    })
}

fn windows(case: Case) -> Vec<Window> {
    let mut faults: Vec<_> = case.workload.faults.iter().enumerate().collect();
    faults.retain(|(_, fault)| fault.recover_ms > 0.0 && fault.hits_head(case.head.head));
    faults.sort_by_key(|(_, fault)| fault.at_us());
    let mut windows: Vec<Window> = Vec::new();
    for (index, fault) in faults {
        let end_us = fault.end_us();
        let span_us =
            fault.at_us().saturating_sub(LEAD_US)..end_us + micros(fault.recover_ms / 1e3);
        match windows.last_mut().filter(|last| span_us.start <= last.span_us.end) {
            Some(last) => {
                last.faults.push(index);
                last.span_us.end = last.span_us.end.max(span_us.end);
                last.end_us = last.end_us.max(end_us);
            }
            None => windows.push(Window { faults: vec![index], span_us, end_us }),
        }
    }
    windows
}

/// When clients heard of a snapshot above all before it. A resend is told of old ones even in a stall.
fn advances_us(traces: &[Trace]) -> Vec<u64> {
    let mut firsts_us = foldhash::HashMap::default();
    for trace in traces.iter().filter(|trace| trace.saved_us != NEVER) {
        let first_us = firsts_us.entry(trace.snapshot).or_insert(NEVER);
        *first_us = trace.saved_us.min(*first_us);
    }
    let mut heard = Vec::from_iter(firsts_us.into_iter().map(|(number, at_us)| (at_us, number)));
    heard.sort_unstable();
    let mut newest = 0;
    heard.retain(|&(_, number)| {
        let is_new = number > newest;
        newest = newest.max(number);
        is_new
    });
    heard.into_iter().map(|(at_us, _)| at_us).collect()
}

/// Of the stops that begin within the span. A later one is another fault's.
fn longest_stop_us(advances_us: &[u64], span_us: &Range<u64>) -> u64 {
    let stops = advances_us.windows(2).filter(|pair| span_us.contains(&pair[0]));
    stops.map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

/// What was due before the faults ended must be saved when their allowance ends.
fn recovery(case: Case, window: &Window, findings: &mut Findings) {
    let (head, plan) = (case.head, &case.head.plan);
    let allowed_us = window.span_us.end - window.end_us;
    // The clock starts at the fault's end, or at the resend after a refusal within the allowance.
    let mut starts_us = foldhash::HashMap::default();
    for heard in head.heard.iter().filter(|heard| heard.at_us < window.span_us.end) {
        if let Verdict::Refused { resend_us } = heard.verdict {
            let step = heard.step as usize;
            let pair = step - usize::from(plan.steps[step].kind == Kind::Rival);
            starts_us.insert(pair, resend_us);
        }
    }
    let mut recovery = Recovery { faults: window.faults.clone(), ..Recovery::default() };
    let (mut first_late, mut last_saved_us) = (None, window.end_us);
    for (step, saved_us) in offered(case) {
        if !(window.span_us.start..window.end_us).contains(&plan.steps[step].due_us)
            || (saved_us == NEVER && case.is_at_stake(step))
        {
            continue;
        }
        // One that is held for a refused transfer cannot be saved before it.
        let resent_us = plan.parents(step).chain([step]).filter_map(|s| starts_us.get(&s)).max();
        let start_us = resent_us.map_or(window.end_us, |&at_us| at_us.max(window.end_us));
        if start_us > window.end_us {
            starts_us.insert(step, start_us);
        }
        recovery.transfers += 1;
        if saved_us != NEVER {
            last_saved_us = last_saved_us.max(saved_us);
        }
        if saved_us > start_us.saturating_add(allowed_us) {
            recovery.late += 1;
            first_late.get_or_insert(step);
        }
    }
    let advances_us = advances_us(&head.traces);
    recovery.stopped_ms = longest_stop_us(&advances_us, &window.span_us) as f64 / 1e3;
    let first_saved_us = advances_us.into_iter().find(|at_us| *at_us >= window.end_us);
    let after_end_ms = |at_us: u64| (at_us - window.end_us) as f64 / 1e3;
    recovery.saving_again_ms = first_saved_us.map(after_end_ms);
    recovery.all_saved_ms = after_end_ms(last_saved_us);
    if let Some(step) = first_late {
        let (late, faults, name) = (recovery.late, &window.faults, case.name(step));
        let when = format!("{} ms after faults {faults:?}", allowed_us / 1000);
        findings.missed.push(format!("{late} transfers were unsaved {when}; the first is {name}"));
    }
    findings.recoveries.push(recovery);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_neither_split_by_old_answers_nor_taken_from_a_later_fault() {
        let saved = |(saved_us, snapshot)| Trace { sent_us: 0, saved_us, snapshot, saved_by: 0 };
        let heard = [(10, 1), (20, 3), (40, 3), (50, 2), (80, 4), (90, 5), (300, 6), (NEVER, 0)];
        let advances_us = advances_us(&heard.map(saved));
        assert_eq!(advances_us, [10, 20, 80, 90, 300]);
        assert_eq!(longest_stop_us(&advances_us, &(0..85)), 60);
    }
}
