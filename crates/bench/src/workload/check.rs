//! The values that a workload may hold. Each error names its field.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use headwater_devnet::MACHINE_NAMES;
use headwater_format::limits::{
    FINALITY_BLOCKS, MAX_INPUTS, MAX_MEMBERS, MAX_TRANSFER_BYTES, MIN_MEMBERS, MIN_WINDOW_BLOCKS,
};

use super::{Fault, FaultKind, HeadGroup, Machine, Phase, Traffic, Workload, micros};

const SECONDS: RangeInclusive<f64> = 0.0..=1e6;
const MILLISECONDS: RangeInclusive<f64> = 0.0..=1e9;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const SKEW: RangeInclusive<f64> = 0.0..=100.0;
/// A plan numbers its inputs and outputs in 32 bits.
const MAX_PLAN_ITEMS: f64 = 1e9;

fn within<T: PartialOrd + Display>(name: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    let (least, most) = (range.start(), range.end());
    ensure!(range.contains(&value), "{name} is {value}, and must be from {least} to {most}");
    Ok(())
}

fn weights(name: &str, mut weights: impl Iterator<Item = f64> + Clone) -> Result<()> {
    weights.clone().try_for_each(|weight| within(name, weight, 0.0..=1e12))?;
    ensure!(weights.any(|weight| weight > 0.0), "{name} needs a value above 0");
    Ok(())
}

pub(super) fn fields(workload: &Workload) -> Result<()> {
    let Workload { ledger, network, expect, .. } = workload;
    within("duration_s", workload.duration_s, SECONDS)?;
    within("ledger.block_s", ledger.block_s, 0.01..=3600.0)?;
    within("ledger.tx_per_block", ledger.tx_per_block, 1..=100_000)?;
    within("ledger.background_tx", ledger.background_tx, 0..=ledger.tx_per_block)?;
    within("ledger.max_tx_bytes", ledger.max_tx_bytes, 1..=1 << 30)?;
    within("ledger.contest_blocks", ledger.contest_blocks, MIN_WINDOW_BLOCKS..=1_000_000)?;
    within("ledger.deposit_deadline_blocks", ledger.deposit_deadline_blocks, 1..=1_000_000)?;
    let sites = network.rtt_ms.len();
    ensure!(
        sites > 0 && network.rtt_ms.iter().all(|row| row.len() == sites),
        "network.rtt_ms needs one row and one column for each site"
    );
    for &rtt_ms in network.rtt_ms.iter().flatten() {
        within("network.rtt_ms", rtt_ms, MILLISECONDS)?;
    }
    within("network.jitter_ms", network.jitter_ms, MILLISECONDS)?;
    within("expect.saved_until_s", expect.saved_until_s, SECONDS)?;
    traffic(&workload.traffic).context("in [traffic]")?;
    for (index, group) in workload.heads.iter().enumerate() {
        head_group(group).with_context(|| format!("in [[heads]] number {index}"))?;
    }
    ensure!(workload.head_count() > 0, "[[heads]] must make at least one head");
    wallets(workload).context("in [wallets]")?;
    for (index, each) in workload.phases.iter().enumerate() {
        let checked = phase(each).and_then(|()| orders(each, workload).context("in its orders"));
        checked.with_context(|| format!("in [[phases]] number {index}"))?;
    }
    ensure!(
        workload.traffic_end_us() <= micros(workload.duration_s),
        "the phases last longer than duration_s"
    );
    for (index, each) in workload.faults.iter().enumerate() {
        fault(each, workload).with_context(|| format!("in [[faults]] number {index}"))?;
    }
    Ok(())
}

/// What must hold after scaling.
pub(super) fn size(workload: &Workload) -> Result<()> {
    let items = |phase: &Phase| {
        let widest = phase.shapes.iter().map(|shape| shape.0.max(shape.1)).max().unwrap_or(1);
        phase.for_s * (phase.rate[0] + phase.rate[1]) / 2.0 * widest as f64
    };
    let traffic: f64 = workload.phases.iter().map(items).sum();
    for group in &workload.heads {
        let keys: f64 = group.owners.iter().map(|&keys| keys as f64).sum();
        ensure!(
            traffic * group.rate_scale + group.entries as f64 + keys <= MAX_PLAN_ITEMS,
            "a head would need over {MAX_PLAN_ITEMS} entries and keys; shorten the run or lower --scale"
        );
    }
    Ok(())
}

fn head_group(group: &HeadGroup) -> Result<()> {
    within("count", group.count, 0..=100_000)?;
    within("members", group.members, MIN_MEMBERS..=MAX_MEMBERS)?;
    ensure!([1, MACHINE_NAMES.len()].contains(&group.machines), "machines must be 1 or 3");
    group.groups.iter().try_for_each(|it| within("groups", *it, 0..=group.members - 1))?;
    ensure!(group.weights.len() == group.members, "weights needs one value for each member");
    ensure!(group.owners.len() == group.members, "owners needs one value for each member");
    weights("weights", group.weights.iter().copied())?;
    ensure!(!group.owners.contains(&0), "owners must give each member at least one key");
    within("assets", group.assets, 1..=headwater_format::limits::MAX_ASSETS)?;
    ensure!(
        group.owners.iter().all(|it| *it >= group.assets),
        "owners must give each member a key for each asset"
    );
    ensure!(group.entries > 0, "entries must be at least 1");
    within("self_custody_share", group.self_custody_share, SHARE)?;
    within("entry_skew", group.entry_skew, SKEW)?;
    within("rate_scale", group.rate_scale, 0.0..=1e6)
}

fn traffic(traffic: &Traffic) -> Result<()> {
    within("burst", traffic.burst, 1.0..=1e6)?;
    within("payer_skew", traffic.payer_skew, SKEW)?;
    within("payee_skew", traffic.payee_skew, SKEW)?;
    within("amount_median", traffic.amount_median, 1.0..=1e12)?;
    within("amount_sigma", traffic.amount_sigma, 0.0..=100.0)?;
    within("chain_share", traffic.chain_share, SHARE)?;
    within("chain_depth", traffic.chain_depth, 0..=100_000)?;
    within("away_share", traffic.away_share, SHARE)?;
    within("double_spend_share", traffic.double_spend_share, SHARE)?;
    within("duplicate_share", traffic.duplicate_share, SHARE)?;
    within("invalid_share", traffic.invalid_share, SHARE)?;
    within("retry_ms", traffic.retry_ms, 1.0..=1e9)
}

fn phase(phase: &Phase) -> Result<()> {
    within("for_s", phase.for_s, 0.001..=*SECONDS.end())?;
    phase.rate.into_iter().try_for_each(|rate| within("rate", rate, 0.0..=1e8))?;
    weights("shapes", phase.shapes.iter().map(|shape| shape.2))?;
    for &(inputs, outputs, _) in &phase.shapes {
        within("a shape's inputs", inputs, 1..=MAX_INPUTS)?;
        within("a shape's outputs", outputs, 1..=crate::plan::outputs_that_fit(inputs))
            .with_context(|| format!("a transfer has at most {MAX_TRANSFER_BYTES} bytes"))?;
    }
    within("deposits", phase.deposits, 0..=1_000_000)?;
    within("withdrawals", phase.withdrawals, 0..=1_000_000)?;
    within("p99_ms", phase.p99_ms, MILLISECONDS)
}

fn wallets(workload: &Workload) -> Result<()> {
    let Some(wallets) = &workload.wallets else { return Ok(()) };
    let members = &wallets.members;
    ensure!(
        members.len() > 1 && members.is_sorted_by(|a, b| a < b),
        "members needs two or more, in rising order"
    );
    members.iter().try_for_each(|it| within("members", *it, 0..=workload.group(0).members - 1))?;
    ensure!(wallets.weights.len() == members.len(), "weights needs one value for each wallet");
    wallets.webhook.iter().try_for_each(|it| within("takes_ms", it.takes_ms, MILLISECONDS))?;
    within("old_ids", wallets.old_ids, 0..=10_000_000_000)?;
    within("rss_mib", wallets.rss_mib, 0.0..=1e7)?;
    weights("weights", wallets.weights.iter().copied())
}

fn orders(phase: &Phase, workload: &Workload) -> Result<()> {
    let Some(orders) = &phase.orders else { return Ok(()) };
    let wallets = workload.wallets.as_ref().context("they need [wallets]")?;
    within("rate", orders.rate, 0.0..=1e7)?;
    within("batch", orders.batch, 1..=10_000)?;
    within("backlog", orders.backlog, 0..=10_000_000)?;
    within("sub_accounts", orders.sub_accounts, 0..=wallets.sub_accounts)?;
    within("skew", orders.skew, SKEW)?;
    within("swap_share", orders.swap_share, SHARE)?;
    ensure!(orders.swap_share == 0.0 || workload.group(0).assets > 1, "a swap needs two assets");
    within("reservation_share", orders.reservation_share, 0.0..=1.0 - orders.swap_share)?;
    within("statement_readers", orders.statement_readers, 0..=orders.sub_accounts.min(500))?;
    within("catch_up_s", orders.catch_up_s, SECONDS)?;
    within("look_up_share", orders.look_up_share, SHARE)?;
    within("p99_ms", orders.p99_ms, MILLISECONDS)?;
    within("p9999_ms", orders.p9999_ms, MILLISECONDS)
}

fn fault(fault: &Fault, workload: &Workload) -> Result<()> {
    within("at_s", fault.at_s, 0.0..=workload.duration_s)?;
    within("for_s", fault.for_s, SECONDS)?;
    within("value", fault.value, 0.0..=1e12)?;
    within("recover_ms", fault.recover_ms, MILLISECONDS)?;
    if matches!(fault.kind, FaultKind::Rollback | FaultKind::RollbackDrop) {
        within("value", fault.value, 1.0..=FINALITY_BLOCKS as f64)?;
    }
    if fault.kind.is_on_ledger() {
        return Ok(());
    }
    if fault.kind.is_change() {
        change(fault, workload)?;
    }
    let [first, last, step] = fault.heads;
    let heads = workload.head_count();
    ensure!(
        first <= last && last < heads && step > 0,
        "heads must be [first, last, step], with first <= last < {heads} and a step above 0"
    );
    for (head, group) in workload.groups().enumerate().filter(|(head, _)| fault.hits_head(*head)) {
        let needs_group = fault.kind == FaultKind::HandOver || fault.machine() == Machine::Follower;
        let mut struck = (0..group.members).filter(|it| fault.hits_member(*it));
        ensure!(
            !needs_group || struck.all(|it| group.machines_of(it) > 1),
            "a hand-over or a follower needs machines = 3"
        );
        for &member in &fault.members {
            within("a member's number", member, 0..=group.members - 1)?;
        }
        if fault.kind == FaultKind::Stay {
            stay(fault, workload, head)?;
        }
    }
    Ok(())
}

fn stay(fault: &Fault, workload: &Workload, head: usize) -> Result<()> {
    let (group, stays) = (workload.group(head), workload.stays(head));
    let left_by = |at_us: u64, member: &usize| {
        stays.iter().any(|(it, _)| it.at_us() < at_us && it.members.contains(member))
    };
    let before = Vec::from_iter((0..group.members).filter(|it| !left_by(fault.at_us(), it)));
    let after = Vec::from_iter(before.iter().filter(|it| !fault.members.contains(it)));
    ensure!(2 * after.len() > before.len(), "over half of the members must stay");
    weights("the stayers' weights", after.iter().map(|&&it| group.weights[it]))
}

fn change(Fault { kind, heads, members, .. }: &Fault, workload: &Workload) -> Result<()> {
    ensure!(heads[..2] == [0, 0], "a {kind} is made only in head 0");
    let count = usize::from(kind.changes_one_member());
    ensure!(members.len() == count, "members must name {count} for a {kind}");
    let has_wallet =
        || workload.wallets.as_ref().is_some_and(|it| it.members.contains(&members[0]));
    ensure!(*kind != FaultKind::NewAccountKey || has_wallet(), "that member has no wallet");
    let upgrades = workload.faults.iter().filter(|it| it.kind == FaultKind::Upgrade);
    ensure!(upgrades.count() <= 1, "a workload has at most one upgrade");
    Ok(())
}
