//! Rules 1, 4 and 5, as far as they concern answers: each is true, and none is owed.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::model::Model;
use super::stays::{owner_left_us, payee_left_us};
use super::{Breaches, Case, Findings};
use crate::history::{Heard, NEVER, Verdict};
use crate::plan::Kind;
use crate::workload::micros;

pub(super) fn check(case: Case, model: &Model, breaches: &mut Breaches, findings: &mut Findings) {
    saved(case, model, breaches, findings);
    rejected(case, model, breaches);
    rivals(case, model, breaches);
    owed(case, breaches, findings);
    expected(case, findings);
}

fn saved(case: Case, model: &Model, breaches: &mut Breaches, findings: &mut Findings) {
    let (fetched, all_gone) = (case.head.snapshots.len() as u64, case.survivors().is_empty());
    let mut unchecked = 0;
    let is_cut_short = case.lacks_snapshots();
    let is_readable = |it: &(_, _, u64)| it.2 <= fetched || !is_cut_short;
    for (step, member, snapshot) in case.head.saved_answers().filter(is_readable) {
        if snapshot > fetched && all_gone {
            unchecked += 1;
        } else if snapshot == 0 || model.applied_in[step] != snapshot {
            let claim = format_args!("member {member} said {} was saved", case.name(step));
            breaches.add(1, format_args!("{claim} in {snapshot}, which no certificate shows"));
        }
    }
    if unchecked > 0 {
        let why = "every member was gone before their snapshots could be fetched";
        findings.record.notes.push(format!("{unchecked} saved answers are unchecked: {why}"));
    }
}

fn rejected(case: Case, model: &Model, breaches: &mut Breaches) {
    let head = case.head;
    let took_effect = |step: usize| model.applied_in[step] != 0 || head.traces[step].is_saved();
    let is_barred = |it: &&Heard| {
        matches!(it.verdict, Verdict::PayeeLeft | Verdict::OwnerLeft | Verdict::InputNeverMade)
    };
    let barred: HashSet<_> = head.heard.iter().filter(is_barred).map(|it| it.step).collect();
    let is_cut_short = case.lacks_snapshots();
    for heard in &head.heard {
        let step = heard.step as usize;
        let kind = head.plan.steps[step].kind;
        let has_cause = match (heard.verdict, kind) {
            (Verdict::Spent, Kind::Contested | Kind::Rival) | (Verdict::OwnerLeft, _)
                if is_cut_short =>
            {
                true
            }
            (Verdict::Spent, Kind::Contested) => took_effect(step + 1),
            (Verdict::Spent, Kind::Rival) => took_effect(step - 1),
            (Verdict::Spent | Verdict::Faulty, _) => kind.is_bad(),
            (Verdict::TooLate, _) => head.settled_number().is_some(),
            // If it should have been saved before the stay, that misses a limit.
            (Verdict::PayeeLeft, _) => payee_left_us(case, step) <= heard.at_us,
            (Verdict::OwnerLeft, _) => owner_left_us(case, model, step) <= heard.at_us,
            (Verdict::InputNeverMade, _) => {
                head.plan.parents(step).any(|it| barred.contains(&(it as u32)))
            }
            _ => continue,
        };
        if took_effect(step) || !has_cause {
            let why = if took_effect(step) { "was saved" } else { "is valid" };
            let (member, name, verdict) = (heard.member, case.name(step), heard.verdict);
            breaches
                .add(4, format_args!("member {member} rejected {name} as {verdict:?}; it {why}"));
        }
    }
}

fn rivals(case: Case, model: &Model, breaches: &mut Breaches) {
    let (head, until_us) = (case.head, micros(case.workload.expect.saved_until_s));
    for step in head.plan.steps_of(Kind::Contested) {
        let pair = &head.traces[step..=step + 1];
        let winners = pair.iter().filter(|trace| trace.is_saved()).count();
        // Under overload the driver may never send a pair. That only misses a limit.
        let were_sent = pair.iter().all(|trace| trace.sent_us != NEVER);
        let is_barred = |it| payee_left_us(case, it).min(owner_left_us(case, model, it)) != NEVER;
        let is_due =
            || head.plan.steps[step].due_us < until_us && !(step..=step + 1).all(is_barred);
        if winners == 2 || winners == 0 && were_sent && is_due() && case.silent_member().is_none() {
            let name = case.name(step);
            breaches.add(4, format_args!("of {name} and its rival, {winners} were saved"));
        }
    }
}

/// Rule 5. A member has taken a transfer once it answers `pending`.
fn owed(case: Case, breaches: &mut Breaches, findings: &mut Findings) {
    let mut owed = BTreeMap::new();
    for heard in &case.head.heard {
        let debt = (heard.step as usize, heard.member);
        match heard.verdict {
            Verdict::Pending => _ = owed.insert(debt, ""),
            Verdict::Unknown => {
                owed.entry(debt).and_modify(|last| *last = " but `unknown`");
            }
            _ => _ = owed.remove(&debt),
        }
    }
    let (survivors, silent, mut held_up) = (case.survivors(), case.silent_member(), 0);
    for ((step, member), last) in owed {
        let trace = &case.head.traces[step];
        if survivors.contains(&member.into()) && !(trace.is_saved() && trace.saved_by == member) {
            if silent.is_some() && last.is_empty() {
                held_up += 1;
                continue;
            }
            let name = case.name(step);
            breaches.add(5, format_args!("member {member} took {name}, and gave no outcome{last}"));
        }
    }
    if let Some(member) = silent.filter(|_| held_up > 0) {
        let why = format!("member {member} was silent at the end");
        findings.leave_unchecked(format_args!("{held_up} pending transfers' outcomes"), &why);
    }
}

/// What `[expect]` asks of the answers.
fn expected(case: Case, findings: &mut Findings) {
    let (head, plan, until_s) = (case.head, &case.head.plan, case.workload.expect.saved_until_s);
    let mut answered = vec![false; plan.steps.len()];
    head.heard.iter().for_each(|heard| answered[heard.step as usize] = true);
    let unsaved: Vec<_> = (0..plan.steps.len()).filter(|&s| !head.traces[s].is_saved()).collect();
    let mut report = |what: &str, test: &dyn Fn(usize) -> bool| {
        let mut steps = unsaved.iter().filter(|&&step| test(step));
        if let Some(&first) = steps.next() {
            let (count, first) = (steps.count() + 1, case.name(first));
            findings.missed.push(format!("{count} {what}; the first is {first}"));
        }
    };
    report(&format!("valid transfers due before {until_s} s were not saved"), &|step| {
        let is_owed = match plan.steps[step].kind {
            Kind::Contested => !head.traces[step + 1].is_saved(),
            kind => matches!(kind, Kind::Payment | Kind::Chained | Kind::Withdrawal),
        };
        is_owed && plan.steps[step].due_us < micros(until_s) && !case.is_at_stake(step)
    });
    report("of the last transfers through each member were not saved", &|step| {
        let firm = head.manifest.founders()[plan.member(step)];
        head.manifest.member_funded_by(&firm).is_some()
            && plan.steps[step].kind == Kind::Farewell
            && case.workload.vanishes_us(head.head, plan.member(step)).is_none()
    });
    let survivors = case.survivors();
    report("transfers sent to surviving members got no answer", &|step| {
        head.traces[step].sent_us != NEVER
            && !answered[step]
            && survivors.contains(&plan.member(step))
    });
    if plan.unfunded > 0 {
        let (count, advice) = (plan.unfunded, "give the head more entries or a lower rate");
        findings.missed.push(format!("{count} transfers found no entry to spend; {advice}"));
    }
}
