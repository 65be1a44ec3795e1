//! The CPU time, memory and disk that this host's members use, as the system counts them.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use headwater_client::api::NodeStatus;
use headwater_devnet::{Devnet, MachineId};
use tokio::time::timeout;

use crate::history::Usage;

const KIB_PER_MIB: f64 = 1024.0;
const STATUS_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Meter {
    /// Of every process that a member has had, by member and process id.
    cpu_us: BTreeMap<(MachineId, u32), u64>,
    written_bytes: BTreeMap<(MachineId, u32), u64>,
    pub peak_rss_mib: f64,
}

impl Meter {
    /// Returns the member's resident memory in MiB, if it is running.
    pub fn read(&mut self, devnet: &Devnet, id: MachineId) -> Option<f64> {
        let pid = devnet.machine(id).pid()?;
        self.cpu_us.insert((id, pid), cpu_us(pid)?);
        self.written_bytes.extend(written_bytes(pid).map(|bytes| ((id, pid), bytes)));
        self.peak_rss_mib = self.peak_rss_mib.max(memory_mib(pid, "VmHWM:")?);
        memory_mib(pid, "VmRSS:")
    }

    pub fn read_all(&mut self, devnet: &Devnet, at_s: u64) -> Usage {
        let mut most = Usage { at_s, ..Usage::default() };
        for (id, _) in devnet.machines() {
            most.rss_mib = most.rss_mib.max(self.read(devnet, id).unwrap_or(0.0));
            most.disk_mib = most.disk_mib.max(disk_mib(&devnet.machine_data_folder(id)));
        }
        most
    }

    /// All members' together, as of the last reading of each.
    pub fn total_cpu_us(&self) -> u64 {
        self.cpu_us.values().sum()
    }

    /// At the device if there is one. The count for a process takes a whole cached folio for
    /// each sync, and leaves out the file system's own writes.
    pub fn total_written_bytes(&self, devnet: &Devnet) -> u64 {
        let at_device = devnet.machines().next().and_then(|_| device_written_bytes(devnet.root()));
        at_device.unwrap_or_else(|| self.written_bytes.values().sum())
    }
}

/// Of each node that answers in time.
pub async fn statuses(devnet: &Devnet) -> BTreeMap<MachineId, NodeStatus> {
    let ask = async |id: MachineId| {
        let status = timeout(STATUS_PATIENCE, devnet.machine_client(id).ok()?.status()).await;
        Some((id, status.ok()?.ok()?))
    };
    let ids: Vec<_> = devnet.machines().map(|(id, _)| id).collect();
    join_all(ids.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// All that has been written to the block device that holds `folder`, by anyone.
fn device_written_bytes(folder: &Path) -> Option<u64> {
    const FIELDS_BEFORE_SECTORS_WRITTEN: usize = 6;
    const SECTOR_BYTES: u64 = 512;
    let device = folder.metadata().ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let stat = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
    let sectors: u64 = stat.split_whitespace().nth(FIELDS_BEFORE_SECTORS_WRITTEN)?.parse().ok()?;
    Some(sectors * SECTOR_BYTES)
}

/// The bytes that the process has had the system send to its disk.
fn written_bytes(pid: u32) -> Option<u64> {
    let counts = std::fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

pub fn memory_mib(pid: u32, field: &str) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.split_once(field)?.1.split_whitespace().next()?;
    kib.parse::<f64>().ok().map(|kib| kib / KIB_PER_MIB)
}

/// User and system time, of all the process's threads.
pub fn cpu_us(pid: u32) -> Option<u64> {
    const FIELDS_FROM_NAME_TO_USER_TIME: usize = 11;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(FIELDS_FROM_NAME_TO_USER_TIME);
    let ticks: u64 = times.take(2).map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks * 1_000_000 / rustix::param::clock_ticks_per_second())
}

fn disk_mib(folder: &Path) -> f64 {
    const BLOCKS_PER_KIB: f64 = 2.0;
    let files = walkdir::WalkDir::new(folder).into_iter().flatten();
    let blocks: u64 = files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks()).sum();
    blocks as f64 / BLOCKS_PER_KIB / KIB_PER_MIB
}
