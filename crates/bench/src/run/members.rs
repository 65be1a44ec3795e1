//! The faults that strike this host's member processes and their disks.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use headwater_devnet::{MachineId, MemberId};
use rustix::process::Signal;
use tokio::task::spawn_blocking;

use super::clock::Clock;
use super::{Stage, victims};
use crate::workload::{Fault, FaultKind};

/// A file's time of change is only this fine, so a file that changed this lately may change unseen.
const MTIME_GRAIN: Duration = Duration::from_millis(20);
/// A copy that takes longer is no hitch of a busy machine.
const BRIEF_COPY_US: u64 = 5_000_000;

/// How many faults are in force on a machine. Overlapping ones end with the last.
#[derive(Default)]
pub struct Afflictions {
    down: usize,
    paused: usize,
    slow_syncs_ms: Vec<u64>,
}

impl Afflictions {
    pub fn is_down(&self) -> bool {
        self.down > 0
    }
}

pub async fn inflict(stage: Arc<Stage>, clock: Clock, index: usize, id: MemberId) -> Result<()> {
    let fault = &stage.workload.faults[index];
    let victims = victims::choose(&stage, clock, fault, id).await?;
    let strikes = victims.into_iter().map(|id| strike(Arc::clone(&stage), clock, index, id));
    try_join_all(strikes).await.map(drop)
}

async fn strike(stage: Arc<Stage>, clock: Clock, index: usize, id: MachineId) -> Result<()> {
    let fault = &stage.workload.faults[index];
    let (process, data) = (stage.devnet.machine(id), stage.devnet.machine_data_folder(id));
    let copy = stage.devnet.machine_folder(id).join(format!("old-disk-{index}"));
    let name = stage.devnet.plan().name(id);
    if fault.kind == FaultKind::OldDisk {
        clock.sleep_until(fault.first_touch_us()).await;
        let (began_us, copier, copy) = (clock.now_us(), Arc::clone(&stage), copy.clone());
        let unfinished =
            format!("the old_disk of {name} at {} s was not done by the end", fault.at_s);
        stage.fail(unfinished.clone());
        let copied = spawn_blocking(move || copy_disk(&copier, clock, id, &copy)).await?;
        stage.record.lock().failures.retain(|it| *it != unfinished);
        copied.with_context(|| format!("cannot copy the disk of {name}"))?;
        if let Some(why) = too_new(fault, clock.now_us() - began_us) {
            stage.fail(format!("the old_disk of {name} at {} s {why}", fault.at_s));
        }
    }
    if fault.kind == FaultKind::Partition {
        stage.fences[&id].add(fault.at_us()..fault.end_us());
    }
    clock.sleep_until(fault.at_us()).await;
    stage.note_strike(index, clock);
    match fault.kind {
        FaultKind::Partition => {}
        FaultKind::Pause => {
            pause(&stage, id);
            clock.sleep_until(fault.end_us()).await;
            resume(&stage, id);
        }
        FaultKind::HandOver => drop(stage.devnet.machine_client(id)?.hand_over().await?),
        FaultKind::SlowDisk => {
            let delay_ms = fault.value.round() as u64;
            slow_disk(&stage, id, |delays| delays.push(delay_ms))?;
            clock.sleep_until(fault.end_us()).await;
            slow_disk(&stage, id, |delays| {
                delays.iter().position(|&ms| ms == delay_ms).map(|at| delays.remove(at));
            })?;
        }
        kind => {
            stage.afflict(id, |state| state.down += 1);
            stage.meter.lock().read(&stage.devnet, id);
            process.signal(Signal::KILL);
            let dying = Arc::clone(&stage);
            let discarded = copy.with_extension("discarded");
            let doomed = discarded.clone();
            spawn_blocking(move || {
                dying.devnet.machine(id).kill();
                if matches!(kind, FaultKind::OldDisk | FaultKind::EmptyDisk) && data.exists() {
                    std::fs::rename(&data, doomed)?;
                }
                if kind == FaultKind::OldDisk { std::fs::rename(copy, data) } else { Ok(()) }
            })
            .await??;
            if !kind.is_for_good() {
                clock.sleep_until(fault.end_us()).await;
                restart(&stage, id)?;
                // Only now, as deleting gigabytes would put off the restart.
                let _ = tokio::fs::remove_dir_all(discarded).await;
            }
        }
    }
    Ok(())
}

/// An old disk is as old as what its copy has left of the planned age.
fn too_new(fault: &Fault, copying_us: u64) -> Option<String> {
    let (copying_s, age_us) = (copying_us / 1_000_000, fault.at_us() - fault.first_touch_us());
    (copying_us > age_us.max(BRIEF_COPY_US))
        .then(|| format!("lost nothing, as its copy took {copying_s} s; give it a larger value"))
}

fn restart(stage: &Stage, id: MachineId) -> Result<()> {
    stage.afflict(id, |state| {
        state.down -= 1;
        let process = stage.devnet.machine(id);
        if !state.is_down() {
            process.start()?;
        }
        if state.paused > 0 {
            process.pause();
        }
        Ok(())
    })
}

fn pause(stage: &Stage, id: MachineId) {
    stage.afflict(id, |state| {
        state.paused += 1;
        stage.devnet.machine(id).pause();
    });
}

fn resume(stage: &Stage, id: MachineId) {
    stage.afflict(id, |state| {
        state.paused -= 1;
        if state.paused == 0 {
            stage.devnet.machine(id).resume();
        }
    });
}

fn slow_disk(stage: &Stage, id: MachineId, change: impl FnOnce(&mut Vec<u64>)) -> Result<()> {
    stage.afflict(id, |state| {
        change(&mut state.slow_syncs_ms);
        stage.devnet.set_sync_delay(id, Duration::from_millis(state.slow_syncs_ms.iter().sum()))
    })
}

/// Copies the running member's data, then freezes it just long enough to copy what changed.
fn copy_disk(stage: &Stage, clock: Clock, id: MachineId, copy: &Path) -> io::Result<()> {
    let data = stage.devnet.machine_data_folder(id);
    let mut copied = BTreeMap::new();
    for _ in 0..2 {
        mirror(&data, copy, &mut copied)?;
    }
    let began_us = clock.now_us();
    pause(stage, id);
    stage.devnet.machine(id).pid().into_iter().for_each(wait_until_frozen);
    let outcome = mirror(&data, copy, &mut copied);
    resume(stage, id);
    let (frozen_ms, at_s) = ((clock.now_us() - began_us) / 1000, began_us as f64 / 1e6);
    let name = stage.devnet.plan().name(id);
    stage
        .note(format!("old_disk: {name} was frozen for {frozen_ms} ms at {at_s:.1} s, to copy it"));
    outcome
}

/// A thread that is in a write stops only once that ends.
fn wait_until_frozen(pid: u32) {
    let is_running = |thread: &std::fs::DirEntry| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['R', 'S', 'D']))
    };
    let threads = || std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    while threads().any(|thread| is_running(&thread)) {
        std::thread::sleep(Duration::from_micros(200));
    }
}

/// `copied` has the time at which each file's copy was begun.
fn mirror(from: &Path, to: &Path, copied: &mut BTreeMap<PathBuf, SystemTime>) -> io::Result<()> {
    let mut present = BTreeMap::new();
    std::fs::create_dir_all(to)?;
    for file in walkdir::WalkDir::new(from).into_iter().flatten() {
        let target = to.join(file.path().strip_prefix(from).map_err(io::Error::other)?);
        if file.file_type().is_dir() {
            std::fs::create_dir_all(target)?;
            continue;
        }
        let changed = file.metadata().ok().and_then(|metadata| metadata.modified().ok());
        let is_current = |at: &SystemTime| changed.is_some_and(|c| c + MTIME_GRAIN < *at);
        let mut began = copied.get(&target).copied().filter(is_current);
        if began.is_none() {
            began = Some(SystemTime::now());
            match std::fs::copy(file.path(), &target) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                outcome => outcome?,
            };
        }
        present.extend(began.map(|began| (target, began)));
    }
    let earlier = std::mem::replace(copied, present);
    earlier.into_keys().filter(|file| !copied.contains_key(file)).try_for_each(std::fs::remove_file)
}

#[test]
fn a_copy_that_outlasts_the_disks_age_is_no_old_disk() {
    let fault = toml::from_str("kind = 'old_disk'\nat_s = 36\nvalue = 8").unwrap();
    assert_eq!(too_new(&fault, 7_000_000), None);
    assert!(too_new(&fault, 25_000_000).is_some_and(|it| it.contains("took 25 s")));
}
