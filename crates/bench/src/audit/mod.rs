//! Checks a history against the rules and the workload's limits.

mod answers;
mod chain;
mod deadlines;
mod findings;
mod funds;
mod model;
mod stays;
mod waits;

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::ensure;
use headwater_format::limits::MAX_OUTPUTS;
use rayon::prelude::*;

pub use findings::*;

use crate::history::{HeadHistory, History, Unread};
use crate::plan::{Kind, Stakes};
use crate::workload::Workload;

/// Further breaches of a rule in one head are only counted.
const EXAMPLES_PER_RULE: usize = 3;

/// Everything that the checks of one head read.
#[derive(Clone, Copy)]
struct Case<'a> {
    workload: &'a Workload,
    history: &'a History,
    head: &'a HeadHistory,
    stakes: &'a Stakes,
}

#[derive(Default)]
struct Breaches(BTreeMap<u8, (usize, Vec<String>)>);

impl Breaches {
    fn add(&mut self, rule: u8, text: impl Display) {
        let (count, examples) = self.0.entry(rule).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_PER_RULE {
            examples.push(text.to_string());
        }
    }

    fn lines(self, place: &str) -> Vec<String> {
        let mut lines = Vec::new();
        for (rule, (count, mut examples)) in self.0 {
            let more = count - examples.len();
            examples.extend((more > 0).then(|| format!("and {more} more")));
            lines.extend(examples.iter().map(|text| format!("rule {rule}, {place}: {text}")));
        }
        lines
    }
}

/// Fails only if the history is not one that a run could have written.
pub fn audit(history: &History) -> anyhow::Result<Findings> {
    let workload = &Workload::parse(&history.run.workload, history.run.scale)?;
    for head in &history.heads {
        ensure!(
            head.head < workload.head_count() && head.is_whole(workload.group(head.head).members),
            "the history of head {} is damaged",
            head.head
        );
    }
    let mut findings = Findings::new(history.run.clone(), history.host.clone());
    let of_head = |head: &HeadHistory| {
        audit_head(Case { workload, history, head, stakes: &Stakes::new(workload, head.head) })
    };
    for head in history.heads.par_iter().map(of_head).collect::<Vec<_>>() {
        findings.absorb(head);
    }
    findings.violations.extend(blocks(workload, history).lines("ledger"));
    Ok(findings)
}

fn audit_head(case: Case) -> Findings {
    let mut findings = Findings::new(case.history.run.clone(), Default::default());
    let breaches = &mut Breaches::default();
    if let Some(why) = case.why_unread(Unread::Snapshots) {
        let last = case.head.snapshots.len();
        findings.leave_unchecked(format_args!("all that follows snapshot {last}"), why);
    }
    chain::check(case, breaches, &mut findings);
    let model = model::Model::replay(case, breaches);
    answers::check(case, &model, breaches, &mut findings);
    funds::check(case, &model, breaches, &mut findings);
    let mut summary = HeadSummary::new(case.head.head, case.head.manifest.first().members.len());
    waits::measure(case, &mut summary, &mut findings);
    deadlines::check(case, &model, &mut summary, &mut findings);
    summary.history_bytes_per_transfer = history_bytes_per_transfer(case.head);
    if let Some(wallets) = &case.head.wallets {
        wallets.breaches.iter().for_each(|text| breaches.add(11, text));
        findings.missed.extend_from_slice(&wallets.missed);
        summary.wallets = Some(wallets.figures.clone());
    }
    findings.heads.push(summary);
    let place = format!("head {}", case.head.head);
    findings.violations = std::mem::take(breaches).lines(&place);
    for text in findings.missed.iter_mut().chain(&mut findings.record.notes) {
        *text = format!("{place}: {text}");
    }
    findings
}

/// How members' history grew between the first and the last look at each, after the set-up.
fn history_bytes_per_transfer(head: &HeadHistory) -> Option<f64> {
    let set_up = head.plan.steps_of(Kind::Load).map(|step| head.traces[step].snapshot).max();
    let growth = |member: usize| {
        let own = head.probes.iter().filter(|probe| probe.member == member);
        let mut sizes =
            own.filter_map(|it| it.history).filter(|it| Some(it.0) >= set_up.max(Some(1)));
        let ((first, before), (last, after)) = (sizes.next()?, sizes.next_back()?);
        let snapshots = head.snapshots.get(first as usize..last as usize)?;
        Some((after.checked_sub(before)?, snapshots.iter().map(|it| it.ids.len()).sum::<usize>()))
    };
    let all = (0..head.manifest.first().members.len()).filter_map(growth);
    let (bytes, transfers) = all.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
    (transfers > 0).then(|| bytes as f64 / transfers as f64)
}

/// Rule 10.
fn blocks(workload: &Workload, history: &History) -> Breaches {
    let mut breaches = Breaches::default();
    for block in &history.host.blocks {
        let count = block.operations.values().fold(block.outside_tx, |a, &b| a.saturating_add(b));
        for (what, used, most) in [
            ("transactions", count, workload.ledger.tx_per_block),
            ("bytes in one transaction", block.largest_tx_bytes, workload.ledger.max_tx_bytes),
            ("outputs in one transaction", block.most_outputs, MAX_OUTPUTS),
        ] {
            if used > most {
                let height = block.height;
                breaches.add(10, format_args!("block {height} has {used} {what}, over {most}"));
            }
        }
    }
    breaches
}

impl Case<'_> {
    /// Names a step for a person who wants to look it up.
    fn name(&self, step: usize) -> String {
        let planned = &self.head.plan.steps[step];
        let (kind, due_s) = (planned.kind, planned.due_us as f64 / 1e6);
        format!("{} ({kind:?}, due at {due_s:.3} s)", self.head.ids[step])
    }

    /// What could not be read is no breach, and no proof that there was none.
    fn why_unread(&self, what: Unread) -> Option<&str> {
        let mut all = self.history.host.unread.iter();
        all.find(|it| (it.0, it.1) == (self.head.head, what)).map(|it| it.2.as_str())
    }

    /// One that could not be reached at the end, and without which the open head ends no transfer.
    fn silent_member(&self) -> Option<usize> {
        let is_silent =
            |&member: &usize| self.why_unread(Unread::BestCertificate { member }).is_some();
        self.survivors()
            .into_iter()
            .find(is_silent)
            .filter(|_| self.head.settled_number().is_none())
    }

    fn lacks_snapshots(&self) -> bool {
        self.why_unread(Unread::Snapshots).is_some()
    }

    /// Whether a stay may keep it from being saved.
    fn is_at_stake(&self, step: usize) -> bool {
        self.stakes.has_step(&self.head.plan, step)
    }

    fn survivors(&self) -> Vec<usize> {
        let (manifest, mut all) = (&self.head.manifest, self.workload.survivors(self.head.head));
        all.retain(|&member| manifest.member_funded_by(&manifest.founders()[member]).is_some());
        all
    }
}
