//! The wallets' rates, waits and costs.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::Firms;
use super::readers::Reading;
use crate::audit::Waits;
use crate::run::{Clock, Stage, usage};
use crate::workload::{Workload, micros};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Figures {
    pub phases: Vec<PhaseFigures>,
    /// Of the wallet that took most.
    pub peak_rss_mib: f64,
    pub rebuilt_ids_per_s: Option<f64>,
    /// With old ids: how long the first wallet takes until it pays, each time that it is killed.
    pub starts_ms: Vec<f64>,
    pub statement_lines: usize,
    /// For all firms to write their statements, side by side.
    pub statements_s: f64,
    /// Among the orders that were due in each second.
    pub longest_waits_ms: Vec<f64>,
}

/// A trade counts once, and its wait runs until its taker's order is final.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PhaseFigures {
    pub offered_per_s: f64,
    pub saved_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p9999_ms: f64,
    /// Until the last order of its backlog was final.
    pub backlog_ms: f64,
    /// Of all wallets together.
    pub cpu_us_per_order: f64,
    pub posted_per_s: f64,
    pub posted_p99_ms: f64,
    pub statement_lines_per_s: f64,
    /// How long its late reader took.
    pub caught_up_s: Option<f64>,
}

/// What all wallets used during each phase.
pub async fn cpu_by_phase(firms: &Firms, stage: &Stage, clock: Clock) -> Vec<u64> {
    let now_us = || firms.all.iter().filter_map(|it| usage::cpu_us(it.process.pid()?)).sum::<u64>();
    let mut used = Vec::new();
    for span in Vec::from_iter(stage.workload.phase_spans_us().map(|it| it.1)) {
        clock.sleep_until(span.start).await;
        let before = now_us();
        clock.sleep_until(span.end).await;
        used.push(now_us().saturating_sub(before));
    }
    used
}

impl Figures {
    pub(super) fn new(
        firms: &Firms,
        workload: &Workload,
        (cpu_us, read): (&[u64], &[Reading]),
    ) -> Self {
        let end_us = micros(workload.duration_s);
        let longest_waits_ms = vec![0.0; workload.traffic_end_us().div_ceil(1_000_000) as usize];
        let mut figures = Self { longest_waits_ms, ..Self::default() };
        for (index, (phase, span)) in workload.phase_spans_us().enumerate() {
            let ([mut offered, mut saved, mut posted], mut waits, mut posts) =
                ([0.0; 3], Waits::default(), Waits::default());
            let mut backlog_ms = 0f64;
            let count = |at_us: Option<u64>| f64::from(at_us.is_some_and(|it| span.contains(&it)));
            for (order, outcome) in
                firms.orders.all[..firms.orders.traffic].iter().zip(&firms.outcomes)
            {
                let outcome = *outcome.lock();
                let last = outcome.legs[order.legs() - 1];
                saved += count(last.saved.and(last.final_us));
                posted += count(outcome.posted_us);
                if order.phase == index {
                    offered += 1.0;
                    let wait =
                        |at_us: Option<u64>| at_us.unwrap_or(end_us).saturating_sub(order.due_us);
                    if order.is_backlog {
                        backlog_ms = backlog_ms.max(wait(last.final_us) as f64 / 1000.0);
                        continue;
                    }
                    waits.record(wait(last.final_us));
                    let longest = &mut figures.longest_waits_ms[order.due_us as usize / 1_000_000];
                    *longest = longest.max(wait(last.final_us) as f64 / 1000.0);
                    if firms.settings.webhook.is_some() {
                        posts.record(wait(outcome.posted_us));
                    }
                }
            }
            figures.phases.push(PhaseFigures {
                offered_per_s: offered / phase.for_s,
                saved_per_s: saved / phase.for_s,
                p50_ms: waits.quantile_ms(0.5),
                p99_ms: waits.quantile_ms(0.99),
                p9999_ms: waits.quantile_ms(0.9999),
                backlog_ms,
                cpu_us_per_order: cpu_us[index] as f64 / f64::max(saved, 1.0),
                posted_per_s: posted / phase.for_s,
                posted_p99_ms: posts.quantile_ms(0.99),
                statement_lines_per_s: read[index].statement_lines as f64 / phase.for_s,
                caught_up_s: read[index].caught_up_us.map(|it| it as f64 / 1e6),
            });
        }
        let peaks =
            firms.all.iter().filter_map(|it| usage::memory_mib(it.process.pid()?, "VmHWM:"));
        Self { peak_rss_mib: peaks.fold(0.0, f64::max), ..figures }
    }

    pub(super) fn missed(&self, firms: &Firms, workload: &Workload) -> Vec<String> {
        let mut missed = Vec::new();
        for (index, (phase, got)) in workload.phases.iter().zip(&self.phases).enumerate() {
            let Some(most) = &phase.orders else { continue };
            if most.catch_up_s > 0.0 && got.caught_up_s.is_none_or(|it| it > most.catch_up_s) {
                missed.push(format!("phase {index}'s late reader took over {} s", most.catch_up_s));
            }
            for (name, got, most) in
                [("p99", got.p99_ms, most.p99_ms), ("p99.99", got.p9999_ms, most.p9999_ms)]
            {
                if most > 0.0 && got > most {
                    missed.push(format!(
                        "phase {index}'s orders have a {name} of {got} ms, over {most}"
                    ));
                }
            }
        }
        let (got, most) = (self.peak_rss_mib, firms.settings.rss_mib);
        missed.extend(
            (most > 0.0 && got > most).then(|| format!("a wallet took {got:.0} MiB, over {most}")),
        );
        let traffic = firms.orders.all[..firms.orders.traffic].iter().zip(&firms.outcomes);
        let owed = traffic.filter(|it| it.0.due_us < micros(workload.expect.saved_until_s));
        let (mut unsaved, mut unposted) = (0, 0);
        for (order, outcome) in owed {
            let outcome = outcome.lock();
            unsaved += usize::from(outcome.legs[order.legs() - 1].saved.is_none());
            unposted +=
                usize::from(firms.settings.webhook.is_some() && outcome.posted_us.is_none());
        }
        for (count, what) in [(unsaved, "saved"), (unposted, "posted")] {
            missed.extend((count > 0).then(|| format!("{count} orders were never {what}")));
        }
        missed
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "phase   orders/s    saved/s   p50 ms   p99 ms   p99.99   CPU us   posted/s   p99 ms"
        )?;
        for (index, it) in self.phases.iter().enumerate().filter(|it| it.1.offered_per_s > 0.0) {
            write!(f, "{index:5} {:10.0} {:10.0}", it.offered_per_s, it.saved_per_s)?;
            for figure in [it.p50_ms, it.p99_ms, it.p9999_ms, it.cpu_us_per_order] {
                write!(f, " {figure:8.1}")?;
            }
            writeln!(f, " {:10.0} {:8.1}", it.posted_per_s, it.posted_p99_ms)?;
        }
        writeln!(f, "\nwallet memory       {:.0} MiB at most", self.peak_rss_mib)?;
        for (index, it) in self.phases.iter().enumerate().filter(|it| it.1.backlog_ms > 0.0) {
            writeln!(f, "phase {index}'s backlog   paid in {:.0} ms", it.backlog_ms)?;
        }
        for (index, it) in self.phases.iter().enumerate() {
            if let lines @ 1.0.. = it.statement_lines_per_s {
                writeln!(f, "phase {index}'s customers read {lines:.0} lines a second")?;
            }
            if let Some(seconds) = it.caught_up_s {
                writeln!(f, "phase {index}'s late reader caught up in {seconds:.1} s")?;
            }
        }
        if !self.starts_ms.is_empty() {
            writeln!(f, "starts after a kill {:.0?} ms", self.starts_ms)?;
        }
        let (lines, seconds) = (self.statement_lines, self.statements_s);
        writeln!(f, "statements          {lines} lines in {seconds:.1} s")?;
        let rebuilt = |rate| writeln!(f, "journal rebuilt     {rate:.0} ids a second");
        self.rebuilt_ids_per_s.map_or(Ok(()), rebuilt)
    }
}
