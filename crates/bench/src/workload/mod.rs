//! The workload file. `workloads/README.md` describes every field.

mod check;
mod fault;
mod wallets;

use std::ops::Range;

use anyhow::Context;
use headwater_devnet::{MACHINE_NAMES, MemberId};
use serde::Deserialize;

pub use fault::{Fault, FaultKind, Machine};
pub use wallets::{Orders, Wallets};

/// Besides the window: the close, the stay, its finality and the nodes' restart.
const STAY_BLOCKS: u64 = 15;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    #[serde(default)]
    pub about: String,
    #[serde(default)]
    pub author: String,
    pub seed: u64,
    pub duration_s: f64,
    pub ledger: Ledger,
    pub network: Network,
    pub heads: Vec<HeadGroup>,
    pub traffic: Traffic,
    pub wallets: Option<Wallets>,
    #[serde(default)]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    pub expect: Expect,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ledger {
    pub block_s: f64,
    pub tx_per_block: usize,
    pub background_tx: usize,
    pub max_tx_bytes: usize,
    pub contest_blocks: u64,
    pub deposit_deadline_blocks: u64,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub rtt_ms: Vec<Vec<f64>>,
    pub jitter_ms: f64,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeadGroup {
    pub count: usize,
    pub members: usize,
    /// Of each member: one, or a group's three.
    #[serde(default = "one")]
    machines: usize,
    /// These members have three in any case.
    #[serde(default)]
    groups: Vec<usize>,
    pub weights: Vec<f64>,
    pub owners: Vec<usize>,
    #[serde(default)]
    pub self_custody_share: f64,
    /// Counting the coin. Each account is in one of them, and pays only its like.
    #[serde(default = "one")]
    pub assets: usize,
    pub entries: usize,
    pub entry_skew: f64,
    pub rate_scale: f64,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub burst: f64,
    pub payer_skew: f64,
    pub payee_skew: f64,
    pub amount_median: f64,
    pub amount_sigma: f64,
    pub chain_share: f64,
    pub chain_depth: usize,
    pub away_share: f64,
    pub double_spend_share: f64,
    pub duplicate_share: f64,
    pub invalid_share: f64,
    pub retry_ms: f64,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub for_s: f64,
    pub rate: [f64; 2],
    /// Inputs, outputs and share.
    pub shapes: Vec<(usize, usize, f64)>,
    pub deposits: usize,
    pub withdrawals: usize,
    pub p99_ms: f64,
    pub orders: Option<Orders>,
}

fn one() -> usize {
    1
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    #[serde(rename = "final")]
    pub ending: Ending,
    pub saved_until_s: f64,
    pub max_funding_blocks: u64,
    pub max_exit_blocks: u64,
    max_stay_blocks: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Open,
    Settled,
}

/// Seconds as microseconds, the unit of every time in a plan or a history.
pub fn micros(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

impl Workload {
    /// Reads a workload file's text, with rates, keys and entries multiplied by `scale`.
    pub fn parse(text: &str, scale: f64) -> anyhow::Result<Self> {
        anyhow::ensure!(scale > 0.0 && scale.is_finite(), "--scale must be above 0");
        let mut workload: Self = toml::from_str(text).context("this is not a workload file")?;
        check::fields(&workload)?;
        let scaled = |count: usize| ((count as f64 * scale).round() as usize).max(1);
        for group in &mut workload.heads {
            group.rate_scale *= scale;
            group.entries = scaled(group.entries);
            group.owners.iter_mut().for_each(|keys| *keys = scaled(*keys).max(group.assets));
        }
        let scale_subs = |subs: &mut u32| *subs = (f64::from(*subs) * scale).ceil() as u32;
        workload.wallets.iter_mut().for_each(|it| scale_subs(&mut it.sub_accounts));
        for orders in workload.phases.iter_mut().filter_map(|it| it.orders.as_mut()) {
            orders.rate *= scale;
            scale_subs(&mut orders.sub_accounts);
        }
        check::size(&workload)?;
        Ok(workload)
    }

    /// Each head's group, by head number.
    pub fn groups(&self) -> impl Iterator<Item = &HeadGroup> {
        self.heads.iter().flat_map(|group| std::iter::repeat_n(group, group.count))
    }

    pub fn head_count(&self) -> usize {
        self.heads.iter().map(|group| group.count).sum()
    }

    pub fn group(&self, head: usize) -> &HeadGroup {
        self.groups().nth(head).expect("head numbers come from this workload")
    }

    /// Each phase, and the time that it covers.
    pub fn phase_spans_us(&self) -> impl Iterator<Item = (&Phase, Range<u64>)> {
        self.phases.iter().scan(0, |end_us, phase| {
            let start_us = *end_us;
            *end_us += micros(phase.for_s);
            Some((phase, start_us..*end_us))
        })
    }

    /// Before any head's `rate_scale`.
    pub fn top_rate(&self) -> f64 {
        self.phases.iter().flat_map(|phase| phase.rate).fold(0.0, f64::max)
    }

    pub fn traffic_end_us(&self) -> u64 {
        self.phase_spans_us().last().map_or(0, |(_, span)| span.end)
    }

    /// The faults that touch `head`, the ledger's among them.
    pub fn faults_of(&self, head: usize) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| fault.hits_head(head))
    }

    /// In a group it holds for every machine, as any may have the role that the fault names.
    pub fn needs_test_disk(&self, id: MemberId) -> bool {
        self.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::PowerLoss | FaultKind::SlowDisk) && fault.hits(id)
        })
    }

    pub fn has_wallets(&self, head: usize) -> bool {
        self.wallets.is_some() && head == 0
    }

    pub fn has_groups(&self, head: usize) -> bool {
        self.group(head).grouped().next().is_some()
    }

    /// Whether it leaves the members that it hits no machine, for good.
    fn removes_member(&self, head: usize, fault: &Fault) -> bool {
        let group = self.group(head);
        let is_lone = |member| fault.hits_member(member) && group.machines_of(member) == 1;
        fault.kind.is_for_good()
            && (fault.machine() == Machine::All || (0..group.members).any(is_lone))
    }

    /// When the member is gone for good, if ever.
    pub fn vanishes_us(&self, head: usize, member: usize) -> Option<u64> {
        let fatal = |fault: &&Fault| {
            (self.removes_member(head, fault)
                || matches!(fault.kind, FaultKind::Leave | FaultKind::Stay))
                && fault.hits_member(member)
        };
        self.faults_of(head).filter(fatal).map(Fault::at_us).min()
    }

    /// The closes and vanishes that come at or after `from_us`.
    fn stops(&self, head: usize, from_us: u64) -> impl Iterator<Item = &Fault> {
        let stops = move |it: &&Fault| self.removes_member(head, it) || it.kind.asks_to_close();
        self.faults_of(head).filter(stops).filter(move |it| it.at_us() >= from_us)
    }

    /// The head's stays in order, each with the time from which the head saved nothing.
    pub fn stays(&self, head: usize) -> Vec<(&Fault, u64)> {
        let mut all = Vec::from_iter(self.faults_of(head).filter(|it| it.kind == FaultKind::Stay));
        all.sort_by_key(|it| it.at_us());
        let with_loss = |from_us: &mut u64, stay: &&Fault| {
            let stops = self.stops(head, std::mem::replace(from_us, stay.at_us() + 1));
            Some(stops.map(Fault::at_us).fold(stay.at_us(), u64::min))
        };
        all.iter().copied().zip(all.iter().scan(0, with_loss)).collect()
    }

    /// The closes and vanishes that no stay follows.
    pub fn last_stops(&self, head: usize) -> impl Iterator<Item = &Fault> {
        self.stops(head, self.stays(head).last().map_or(0, |it| it.0.at_us() + 1))
    }

    /// The first of those, after which the head cannot save again.
    pub fn stops_us(&self, head: usize) -> Option<u64> {
        self.last_stops(head).map(Fault::at_us).min()
    }

    /// From the orders until the head saves again.
    pub fn most_stay_blocks(&self) -> u64 {
        self.expect.max_stay_blocks.unwrap_or(self.ledger.contest_blocks + STAY_BLOCKS)
    }

    pub fn survivors(&self, head: usize) -> Vec<usize> {
        let members = 0..self.group(head).members;
        members.filter(|&member| self.vanishes_us(head, member).is_none()).collect()
    }
}

impl HeadGroup {
    pub fn machines_of(&self, member: usize) -> usize {
        if self.groups.contains(&member) { MACHINE_NAMES.len() } else { self.machines }
    }

    /// The members that have several machines.
    pub fn grouped(&self) -> impl Iterator<Item = usize> {
        (0..self.members).filter(|member| self.machines_of(*member) > 1)
    }
}

impl Ledger {
    pub fn block_ms(&self) -> u64 {
        micros(self.block_s) / 1000
    }
}

impl Network {
    /// The round trip to add between two members, unless it is too short to matter.
    pub fn added_rtt_ms(&self, from: usize, to: usize) -> Option<f64> {
        let sites = self.rtt_ms.len();
        Some(self.rtt_ms[from % sites][to % sites]).filter(|&rtt_ms| rtt_ms >= 1.0)
    }
}
