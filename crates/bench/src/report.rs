//! The findings of all hosts, as JSON or as a table.

use std::fmt;

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::audit::{Findings, HeadSummary, Recovery, Second};
use crate::history::{BlockUse, StageTime, Usage};
use crate::workload::{Fault, FaultKind, Workload};

/// The JSON has them all.
const LINES_PER_LIST: usize = 30;
/// Long enough for a node that is back to catch up.
const AFTERMATH_S: f64 = 8.0;

#[derive(Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub scale: f64,
    pub violations: Vec<String>,
    pub missed: Vec<String>,
    pub notes: Vec<String>,
    pub phases: Vec<PhaseReport>,
    pub exit_blocks: Option<u64>,
    pub stay_blocks: Option<u64>,
    pub deposit_blocks: Option<u64>,
    pub withdrawal_blocks: Option<u64>,
    pub unpaid_pages: Option<u64>,
    pub slowest_block_ms: u64,
    pub peak_member_rss_mib: f64,
    pub member_cores: f64,
    /// These three need both the members' hosts and the clients', and so are None for only some.
    pub member_cpu_us_per_transfer: Option<f64>,
    pub member_disk_bytes_per_transfer: Option<f64>,
    pub busiest_upload_bytes_per_transfer: Option<f64>,
    pub history_bytes_per_transfer: Option<f64>,
    pub driver_cores: f64,
    /// The mean time of each stage of a round at a member, in the last phase.
    pub stages_ms: Vec<(String, f64)>,
    /// The same for each node that voted, by its name. The slowest sets every member's pace.
    pub member_stages_ms: Vec<(String, Vec<(String, f64)>)>,
    pub recoveries: Vec<RecoveryReport>,
    pub faults: Vec<FaultReport>,
    pub heads: Vec<HeadSummary>,
    pub seconds: Vec<Second>,
    pub usage: Vec<Usage>,
    pub blocks: Vec<BlockUse>,
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub offered_per_s: f64,
    pub saved_per_s: f64,
    pub refused: u64,
    pub unsaved: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The part of the wait that passed before the first send: holds, and the driver's lateness.
    pub send_delay_p99_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    pub kinds: Vec<FaultKind>,
    pub at_s: f64,
    #[serde(flatten)]
    pub recovery: Recovery,
}

/// Of the transfers and orders due from a second before the fault until `AFTERMATH_S` after it.
#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub kind: FaultKind,
    pub at_s: f64,
    /// When it really struck its last victim. None if it struck none, or if clients or proxies make it.
    pub struck_s: Option<f64>,
    pub longest_wait_ms: f64,
    pub refused: u64,
}

impl FaultReport {
    fn new(fault: &Fault, struck_us: Option<u64>, seconds: &[Second], orders_ms: &[f64]) -> Self {
        let struck_s = struck_us.map(|at_us| (at_us / 1000) as f64 / 1e3);
        let end_s = struck_s.unwrap_or_default().max(fault.at_s + fault.for_s);
        let span = fault.at_s.floor() - 1.0..end_s + AFTERMATH_S;
        let seconds = (0..).zip(seconds).filter(|(at_s, _)| span.contains(&f64::from(*at_s)));
        let orders = (0..).zip(orders_ms).filter(|(at_s, _)| span.contains(&f64::from(*at_s)));
        let waits_ms = seconds.clone().map(|it| it.1.max_ms).chain(orders.map(|it| *it.1));
        Self {
            kind: fault.kind,
            at_s: fault.at_s,
            struck_s,
            longest_wait_ms: waits_ms.fold(0.0, f64::max),
            refused: seconds.map(|(_, second)| second.refused).sum(),
        }
    }
}

impl Report {
    /// Adds up the findings of one run's hosts. With `is_whole`, a head left out is a miss.
    pub fn new(parts: Vec<Findings>, is_whole: bool) -> anyhow::Result<Self> {
        let mut parts = parts.into_iter();
        let mut all = parts.next().context("there is nothing to report on")?;
        let mut hosts = vec![all.run.host];
        for part in parts {
            let (run, host) = (&all.run, part.run.host);
            let is_same_run = (&part.run.workload, part.run.scale, part.run.hosts)
                == (&run.workload, run.scale, run.hosts);
            ensure!(is_same_run, "the files are from different workloads, scales or host lists");
            ensure!(!hosts.contains(&host), "two files are from host {host}; give only one");
            hosts.push(host);
            all.absorb(part);
        }
        let workload = Workload::parse(&all.run.workload, all.run.scale)?;
        let Findings { run, violations, mut missed, mut heads, mut record, .. } = all;
        missed.append(&mut record.failures);
        if hosts.len() < run.hosts {
            let (some, all) = (hosts.len(), run.hosts);
            record.notes.push(format!("this covers {some} of {all} hosts; see `headwater audit`"));
        }
        if is_whole && heads.len() < workload.head_count() {
            let (some, all) = (heads.len(), workload.head_count());
            missed.push(format!("only {some} of {all} heads were audited; add the other hosts"));
        }
        heads.sort_by_key(|head| head.head);

        let phases = all.phases.iter().zip(&workload.phases).map(|(tally, phase)| PhaseReport {
            offered_per_s: tally.offered as f64 / phase.for_s,
            saved_per_s: tally.saved as f64 / phase.for_s,
            refused: tally.refused,
            unsaved: tally.unsaved,
            p50_ms: tally.waits.quantile_ms(0.5),
            p99_ms: tally.waits.quantile_ms(0.99),
            p999_ms: tally.waits.quantile_ms(0.999),
            max_ms: tally.waits.quantile_ms(1.0),
            send_delay_p99_ms: tally.send_delays.quantile_ms(0.99),
        });
        let recoveries = all.recoveries.into_iter().map(|recovery| {
            let faults = || recovery.faults.iter().filter_map(|&index| workload.faults.get(index));
            let at_s = faults().next().map_or(0.0, |fault| fault.at_s);
            RecoveryReport { kinds: faults().map(|fault| fault.kind).collect(), at_s, recovery }
        });
        let checks: f64 = heads.iter().map(|h| h.members as f64 * h.saved_in_traffic as f64).sum();
        let worst = |of: fn(&HeadSummary) -> Option<u64>| heads.iter().filter_map(of).max();
        let per = |total: u64, count: f64| if count > 0.0 { total as f64 / count } else { 0.0 };
        // The wallets' transfers are not among those that are counted.
        let has_all = hosts.len() == run.hosts && workload.wallets.is_none();
        let per_check = |total: u64| (has_all && checks > 0.0).then(|| total as f64 / checks);
        let upload = |&(head, bytes): &(usize, u64)| {
            let saved = heads.iter().find(|it| it.head == head)?.saved_in_traffic;
            (has_all && saved > 0).then(|| bytes as f64 / saved as f64)
        };
        let busiest_upload = record.upload_bytes.iter().filter_map(upload).reduce(f64::max);
        let wallets = heads.iter().find_map(|it| it.wallets.as_ref());
        let orders_ms = wallets.map_or(&[][..], |it| &it.longest_waits_ms);
        let fault = |(index, fault)| {
            let struck_us = record.strikes.iter().filter(|it| it.0 == index).map(|it| it.1).max();
            FaultReport::new(fault, struck_us, &all.seconds, orders_ms)
        };
        let named_stages = record.node_stages.iter().flat_map(|it| &it.1);
        let stages_ms = stage_means(named_stages.chain(&record.unnamed_stages));
        let member_stages_ms =
            record.node_stages.iter().map(|(node, it)| (node.clone(), stage_means(it.iter())));
        Ok(Self {
            name: workload.name.clone(),
            scale: run.scale,
            violations,
            missed,
            notes: record.notes,
            phases: phases.collect(),
            exit_blocks: worst(|head| head.exit_blocks),
            stay_blocks: worst(|head| head.stay_blocks),
            deposit_blocks: worst(|head| head.deposit_blocks),
            withdrawal_blocks: worst(|head| head.withdrawal_blocks),
            unpaid_pages: heads.iter().filter_map(|h| h.unpaid_pages).reduce(u64::saturating_add),
            slowest_block_ms: record.slowest_block_ms,
            peak_member_rss_mib: record.peak_member_rss_mib,
            member_cores: per(record.member_cpu_us, workload.traffic_end_us() as f64),
            member_cpu_us_per_transfer: per_check(record.member_cpu_us),
            member_disk_bytes_per_transfer: per_check(record.member_disk_bytes),
            busiest_upload_bytes_per_transfer: busiest_upload,
            history_bytes_per_transfer: heads
                .iter()
                .filter_map(|h| h.history_bytes_per_transfer)
                .reduce(f64::max),
            driver_cores: per(record.driver_cpu_us, workload.traffic_end_us() as f64),
            stages_ms,
            member_stages_ms: member_stages_ms.filter(|it| !it.1.is_empty()).collect(),
            recoveries: recoveries.collect(),
            faults: workload.faults.iter().enumerate().map(fault).collect(),
            heads,
            seconds: all.seconds,
            usage: record.usage,
            blocks: record.blocks,
        })
    }

    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.missed.is_empty()
    }

    fn table(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "phase  offered/s    saved/s  refused   p50 ms   p99 ms p99.9 ms   max ms")?;
        for (index, phase) in self.phases.iter().enumerate() {
            let PhaseReport { offered_per_s, saved_per_s, refused, .. } = phase;
            write!(f, "{index:5} {offered_per_s:10.0} {saved_per_s:10.0} {refused:8}")?;
            for wait_ms in [phase.p50_ms, phase.p99_ms, phase.p999_ms, phase.max_ms] {
                write!(f, " {wait_ms:8.1}")?;
            }
            writeln!(f)?;
        }
        writeln!(f)?;
        self.heads.iter().flat_map(|it| &it.wallets).try_for_each(|it| write!(f, "{it}"))?;
        for FaultReport { kind, at_s, struck_s, longest_wait_ms, refused } in
            self.faults.iter().take(LINES_PER_LIST)
        {
            let struck = struck_s.map(|it| format!(", struck at {it:.1}")).unwrap_or_default();
            writeln!(
                f,
                "{kind} at {at_s} s{struck}: longest wait {longest_wait_ms:.0} ms, {refused} refused"
            )?;
        }
        for RecoveryReport { kinds, at_s, recovery } in &self.recoveries {
            let kinds: Vec<_> = kinds.iter().map(ToString::to_string).collect();
            let again = recovery.saving_again_ms.map_or("never".into(), |ms| format!("{ms:.0} ms"));
            let (kinds, all_ms) = (kinds.join(" + "), recovery.all_saved_ms);
            writeln!(f, "{kinds} at {at_s} s: saving again {again}, backlog {all_ms:.0} ms after")?;
        }
        for (what, blocks) in [
            ("slowest deposit", self.deposit_blocks),
            ("slowest withdrawal", self.withdrawal_blocks),
            ("slowest exit", self.exit_blocks),
            ("slowest stay", self.stay_blocks),
        ] {
            blocks.map_or(Ok(()), |blocks| writeln!(f, "{what:20}{blocks} blocks"))?;
        }
        self.unpaid_pages.map_or(Ok(()), |pages| writeln!(f, "pages left unpaid   {pages}"))?;
        writeln!(f, "slowest block       {} ms late", self.slowest_block_ms)?;
        writeln!(f, "member memory       {:.0} MiB at most", self.peak_member_rss_mib)?;
        writeln!(f, "members' CPU        {:.2} cores", self.member_cores)?;
        for (what, figure, unit) in [
            ("member CPU", self.member_cpu_us_per_transfer, "us"),
            ("member disk writes", self.member_disk_bytes_per_transfer, "bytes"),
            ("busiest upload", self.busiest_upload_bytes_per_transfer, "bytes"),
            ("history", self.history_bytes_per_transfer, "bytes"),
        ] {
            figure
                .map_or(Ok(()), |figure| writeln!(f, "{what:20}{figure:.1} {unit} a transfer"))?;
        }
        writeln!(f, "driver CPU          {:.2} cores", self.driver_cores)?;
        self.stage_table(f)
    }

    fn stage_table(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.stages_ms.is_empty() {
            return Ok(());
        }
        write!(f, "\n{:24}", "stages in ms")?;
        self.stages_ms.iter().try_for_each(|(stage, _)| write!(f, " {stage:>7}"))?;
        let members = self.member_stages_ms.iter().map(|(node, means)| (node.as_str(), means));
        for (node, means) in
            [("all", &self.stages_ms)].into_iter().chain(members.take(LINES_PER_LIST))
        {
            write!(f, "\n{node:24}")?;
            for (stage, _) in &self.stages_ms {
                let mean = means.iter().find(|it| it.0 == *stage);
                write!(f, " {:>7}", mean.map_or("-".into(), |(_, ms)| format!("{ms:.2}")))?;
            }
        }
        writeln!(f)
    }
}

fn stage_means<'a>(stages: impl Iterator<Item = &'a StageTime>) -> Vec<(String, f64)> {
    let mut sums: Vec<StageTime> = Vec::new();
    for stage @ (name, rounds, total_us) in stages.filter(|it| it.1 > 0) {
        match sums.iter_mut().find(|sum| sum.0 == *name) {
            Some(sum) => (sum.1, sum.2) = (sum.1 + rounds, sum.2 + total_us),
            None => sums.push(stage.clone()),
        }
    }
    sums.into_iter().map(|(name, rounds, us)| (name, us as f64 / rounds as f64 / 1000.0)).collect()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.name)?;
        if self.scale != 1.0 {
            write!(f, ", with rates, keys and entries scaled by {}", self.scale)?;
        }
        writeln!(f, "\n")?;
        self.table(f)?;
        let lists =
            [("note", &self.notes), ("MISSED", &self.missed), ("VIOLATION", &self.violations)];
        for (label, lines) in lists {
            for line in lines.iter().take(LINES_PER_LIST) {
                writeln!(f, "{label}: {line}")?;
            }
            if lines.len() > LINES_PER_LIST {
                writeln!(f, "{label}: {} more, which --json lists", lines.len() - LINES_PER_LIST)?;
            }
        }
        write!(f, "\n{} violations, {} limits missed", self.violations.len(), self.missed.len())
    }
}
