//! Which of this host's machines a fault strikes. Each host finds that out from its own machines.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::select_all;
use headwater_client::api::{GroupStatus, NodeRole};
use headwater_devnet::{MACHINE_NAMES, MachineId, MemberId};

use super::Stage;
use super::clock::Clock;
use crate::workload::{Fault, Machine};

/// Roles are read this long before a fault, so that no host reads what another's strike has caused.
const LEAD_US: u64 = 400_000;
/// How long a fault is put off for want of a leader, if no other host takes part in it.
const PATIENCE_US: u64 = 30_000_000;
const ASK_AGAIN_DELAY: Duration = Duration::from_millis(20);

pub async fn choose(
    stage: &Stage,
    clock: Clock,
    fault: &Fault,
    member: MemberId,
) -> Result<Vec<MachineId>> {
    let plan = stage.devnet.plan();
    let local = plan.machines(member).filter(|machine| machine.is_local);
    let local: Vec<_> = local.map(|machine| machine.machine_id()).collect();
    if fault.machine() == Machine::All || plan.machines(member).count() == 1 {
        return Ok(local);
    }
    let from_us = fault.first_touch_us().saturating_sub(LEAD_US);
    clock.sleep_until(from_us).await;
    let is_all_here = local.len() == MACHINE_NAMES.len();
    let deadline = clock.instant(from_us + if is_all_here { PATIENCE_US } else { LEAD_US });
    let asks = select_all(local.iter().map(|&id| Box::pin(ask(stage, id, fault.machine()))));
    let (kind, at_s) = (fault.kind, fault.at_s);
    let Ok((number, ..)) = tokio::time::timeout_at(deadline.into(), asks).await else {
        ensure!(!is_all_here, "{member} had no machine in that role");
        let name = plan.name(local[0]);
        stage.note(format!("{kind} at {at_s} s spared {name}, which knew no machine in that role"));
        return Ok(Vec::new());
    };
    let victim = Some(member.machine(number?)).filter(|victim| local.contains(victim));
    if let Some(victim) = victim {
        stage.note(format!("{kind} at {at_s} s struck {}", plan.name(victim)));
    }
    Ok(victim.into_iter().collect())
}

/// Asks until that machine knows the number of one in the `wanted` role.
async fn ask(stage: &Stage, id: MachineId, wanted: Machine) -> Result<usize> {
    let client = stage.devnet.machine_client(id)?;
    loop {
        let group = client.status().await.ok().and_then(|status| status.member.group);
        if let Some(number) = group.and_then(|group| pick(&group, wanted)) {
            return Ok(number);
        }
        tokio::time::sleep(ASK_AGAIN_DELAY).await;
    }
}

fn pick(group: &GroupStatus, wanted: Machine) -> Option<usize> {
    let role = if wanted == Machine::Leader { NodeRole::Leader } else { NodeRole::Follower };
    let has_current_view = matches!(group.role, NodeRole::Leader | NodeRole::Follower);
    let node = group.nodes.iter().find(|node| has_current_view && node.role == role)?;
    MACHINE_NAMES.iter().position(|&name| name == node.name)
}
