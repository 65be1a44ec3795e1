//! The result of one host's audit. It is small, and those of several hosts add up.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::history::{HostRecord, Run};

const SIGNIFICANT_DIGITS: u8 = 3;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Findings {
    pub run: Run,
    pub violations: Vec<String>,
    pub missed: Vec<String>,
    pub heads: Vec<HeadSummary>,
    pub phases: Vec<PhaseTally>,
    pub seconds: Vec<Second>,
    pub recoveries: Vec<Recovery>,
    pub record: HostRecord,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HeadSummary {
    pub head: usize,
    pub members: usize,
    pub saved_in_traffic: u64,
    /// By phase.
    pub p99_ms: Vec<f64>,
    /// The slowest of those held to `max_funding_blocks`, as is the next.
    pub deposit_blocks: Option<u64>,
    pub withdrawal_blocks: Option<u64>,
    pub exit_blocks: Option<u64>,
    /// From the orders of its slowest stay until it saved again.
    #[serde(default)]
    pub stay_blocks: Option<u64>,
    /// The ledger's tip at the first close request.
    pub close_height: Option<u64>,
    /// Of other owners, once the head has settled.
    pub unpaid_pages: Option<u64>,
    /// None if the traffic was too short to fill two parts of history.
    #[serde(default)]
    pub history_bytes_per_transfer: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wallets: Option<crate::wallets::Figures>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct PhaseTally {
    pub offered: u64,
    /// While the phase ran. The other fields are of the transfers due in it.
    pub saved: u64,
    pub refused: u64,
    pub unsaved: u64,
    pub waits: Waits,
    pub send_delays: Waits,
}

/// With several heads, the waits are those of the slowest.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Second {
    pub offered: u64,
    pub saved: u64,
    pub refused: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// Times count from the end of the faults. With several heads, they are those of the slowest.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recovery {
    /// Positions in the workload's list.
    pub faults: Vec<usize>,
    /// Due from a second before the faults until their end.
    pub transfers: u64,
    pub late: u64,
    pub saving_again_ms: Option<f64>,
    pub all_saved_ms: f64,
    /// The longest time in which nothing was saved. An open round may be saved well into a fault.
    #[serde(default)]
    pub stopped_ms: f64,
}

/// A histogram of microseconds, stored as values and their counts.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u32)>", into = "Vec<(u64, u64)>")]
pub struct Waits(Histogram<u64>);

impl Findings {
    pub(super) fn new(run: Run, record: HostRecord) -> Self {
        let (violations, missed, heads, phases, seconds, recoveries) = Default::default();
        Self { run, violations, missed, heads, phases, seconds, recoveries, record }
    }

    pub(super) fn leave_unchecked(&mut self, what: impl std::fmt::Display, why: &str) {
        self.missed.push(format!("not checked: {what}: {why}"));
    }

    pub fn absorb(&mut self, other: Self) {
        self.violations.extend(other.violations);
        self.missed.extend(other.missed);
        self.heads.extend(other.heads);
        add_by_position(&mut self.phases, other.phases, |sum, more| {
            sum.offered += more.offered;
            sum.saved += more.saved;
            sum.refused += more.refused;
            sum.unsaved += more.unsaved;
            sum.waits.0 += more.waits.0;
            sum.send_delays.0 += more.send_delays.0;
        });
        add_by_position(&mut self.seconds, other.seconds, |sum, more| {
            sum.offered += more.offered;
            sum.saved += more.saved;
            sum.refused += more.refused;
            sum.p50_ms = sum.p50_ms.max(more.p50_ms);
            sum.p99_ms = sum.p99_ms.max(more.p99_ms);
            sum.max_ms = sum.max_ms.max(more.max_ms);
        });
        other.recoveries.into_iter().for_each(|recovery| self.add_recovery(recovery));
        self.add_record(other.record);
    }

    fn add_recovery(&mut self, more: Recovery) {
        let Some(sum) = self.recoveries.iter_mut().find(|sum| sum.faults == more.faults) else {
            return self.recoveries.push(more);
        };
        sum.transfers += more.transfers;
        sum.late += more.late;
        sum.saving_again_ms =
            sum.saving_again_ms.into_iter().chain(more.saving_again_ms).reduce(f64::max);
        sum.all_saved_ms = sum.all_saved_ms.max(more.all_saved_ms);
        sum.stopped_ms = sum.stopped_ms.max(more.stopped_ms);
    }

    fn add_record(&mut self, more: HostRecord) {
        let sum = &mut self.record;
        sum.notes.extend(more.notes);
        sum.failures.extend(more.failures);
        sum.member_cpu_us += more.member_cpu_us;
        sum.member_disk_bytes += more.member_disk_bytes;
        sum.upload_bytes.extend(more.upload_bytes);
        sum.unnamed_stages.extend(more.unnamed_stages);
        sum.node_stages.extend(more.node_stages);
        sum.strikes.extend(more.strikes);
        sum.driver_cpu_us += more.driver_cpu_us;
        sum.peak_member_rss_mib = sum.peak_member_rss_mib.max(more.peak_member_rss_mib);
        sum.slowest_block_ms = sum.slowest_block_ms.max(more.slowest_block_ms);
        sum.blocks.extend(more.blocks);
        sum.usage.extend(more.usage);
        sum.usage.sort_by_key(|usage| usage.at_s);
        sum.usage.dedup_by(|later, kept| {
            if later.at_s == kept.at_s {
                kept.rss_mib = kept.rss_mib.max(later.rss_mib);
                kept.disk_mib = kept.disk_mib.max(later.disk_mib);
            }
            later.at_s == kept.at_s
        });
    }
}

fn add_by_position<T: Default>(sums: &mut Vec<T>, more: Vec<T>, add: impl Fn(&mut T, T)) {
    sums.resize_with(sums.len().max(more.len()), T::default);
    sums.iter_mut().zip(more).for_each(|(sum, more)| add(sum, more));
}

impl HeadSummary {
    pub(super) fn new(head: usize, members: usize) -> Self {
        Self { head, members, ..Self::default() }
    }
}

impl Waits {
    pub fn record(&mut self, wait_us: u64) {
        self.record_many(wait_us, 1);
    }

    /// Rounded up, by at most a thousandth.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }

    fn record_many(&mut self, wait_us: u64, count: u64) {
        const YEAR_US: u64 = 365 * 86_400_000_000;
        self.0.record_n(wait_us.min(YEAR_US), count).expect("the histogram grows as needed");
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("three digits are allowed"))
    }
}

impl From<Vec<(u64, u32)>> for Waits {
    fn from(counts: Vec<(u64, u32)>) -> Self {
        let mut waits = Self::default();
        counts.into_iter().for_each(|(wait_us, count)| waits.record_many(wait_us, count.into()));
        waits
    }
}

impl From<Waits> for Vec<(u64, u64)> {
    fn from(Waits(histogram): Waits) -> Self {
        histogram.iter_recorded().map(|at| (at.value_iterated_to(), at.count_at_value())).collect()
    }
}
