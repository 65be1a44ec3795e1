//! Reads what this host's processes use, while a run lasts.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use tokio::task::spawn_blocking;

use super::clock::Clock;
use super::{Stage, usage};
use crate::workload::micros;

/// With more members than this, usage is read less often than every second.
const MEMBERS_METERED_PER_S: usize = 200;

/// Records usage until the end of the run, and the CPU time spent while the phases ran.
pub(super) async fn measure(stage: Arc<Stage>, clock: Clock) -> Result<()> {
    let (traffic_us, end_us) = (stage.workload.traffic_end_us(), micros(stage.workload.duration_s));
    let interval_us =
        1_000_000 * stage.devnet.members().count().div_ceil(MEMBERS_METERED_PER_S).max(1);
    let first_us = clock.now_us().next_multiple_of(1_000_000);
    let mut times_us: BTreeSet<u64> = (first_us..end_us).step_by(interval_us).collect();
    times_us.extend([traffic_us, end_us]);
    let mut at_start = None;
    for at_us in times_us {
        clock.sleep_until(at_us).await;
        let reader = Arc::clone(&stage);
        let read = move || reader.meter.lock().read_all(&reader.devnet, at_us / 1_000_000);
        let usage = spawn_blocking(read).await?;
        let (meter, mut record) = (stage.meter.lock(), stage.record.lock());
        record.usage.push(usage);
        record.peak_member_rss_mib = meter.peak_rss_mib;
        let driver_us = usage::cpu_us(std::process::id()).unwrap_or(0);
        let totals = [meter.total_cpu_us(), meter.total_written_bytes(&stage.devnet), driver_us];
        let start = *at_start.get_or_insert(totals);
        if at_us <= traffic_us {
            [record.member_cpu_us, record.member_disk_bytes, record.driver_cpu_us] =
                std::array::from_fn(|at| totals[at] - start[at]);
        }
    }
    Ok(())
}

/// Asking each of many members would itself be a load, so that is left out.
pub(super) async fn ask_members(stage: Arc<Stage>, clock: Clock) {
    if stage.devnet.plan().all_machines().count() > MEMBERS_METERED_PER_S {
        return;
    }
    let first = usage::statuses(&stage.devnet).await;
    let last_phase_us = stage.workload.phases.last().map_or(0, |phase| micros(phase.for_s));
    clock.sleep_until(stage.workload.traffic_end_us().saturating_sub(last_phase_us)).await;
    let before = usage::statuses(&stage.devnet).await;
    clock.sleep_until(stage.workload.traffic_end_us()).await;
    for (id, after) in usage::statuses(&stage.devnet).await {
        let mut record = stage.record.lock();
        let sent =
            first.get(&id).and_then(|it| after.link_bytes_sent.checked_sub(it.link_bytes_sent));
        record.upload_bytes.extend(sent.map(|bytes| (id.member.head, bytes)));
        let stages = after.stages.into_iter().zip(before.get(&id).map_or(&[][..], |it| &it.stages));
        let stages = stages.filter_map(|(new, old)| {
            Some((
                new.stage,
                new.rounds.checked_sub(old.rounds)?,
                new.total_us.checked_sub(old.total_us)?,
            ))
        });
        record.node_stages.push((stage.devnet.plan().name(id), stages.collect()));
    }
}
