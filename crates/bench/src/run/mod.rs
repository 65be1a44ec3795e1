//! Runs a workload against real processes, and records what happened.

mod agenda;
mod board;
mod branch;
mod clients;
mod clock;
mod host;
mod ledger;
mod line;
mod members;
mod metering;
mod milestones;
mod network;
mod observer;
mod operators;
mod placement;
mod proxy;
mod purse;
mod relay;
mod send_queue;
mod senders;
mod setup;
mod stage;
pub(crate) mod usage;
mod victims;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use headwater_devnet::Devnet;
use rayon::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

pub(crate) use clock::{Clock, PreciseTimer};
pub use placement::{Cluster, Host, Spread};

use crate::history::{History, Run};
use crate::plan::Plan;
use crate::workload::{FaultKind, HeadGroup, Workload};
use milestones::Milestones;
use placement::Placement;
pub(crate) use stage::Stage;

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
/// Keeps a thread that sends about a third busy.
const RATE_PER_THREAD: f64 = 75_000.0;
const HEADS_PER_THREAD: usize = 4;

pub type Progress<'a> = &'a (dyn Fn(&str) + Sync);

#[derive(Debug, Clone)]
pub struct Options {
    /// The workload file's text.
    pub workload: String,
    pub scale: f64,
    /// The `headwater` program to run the members and the ledger with.
    pub binary: PathBuf,
    /// For the processes' data and logs. Without one, a temporary folder is used and removed.
    pub folder: Option<PathBuf>,
    pub member_cores: Option<usize>,
    pub member_history_mib: Option<u64>,
    pub towers: bool,
    pub cluster: Option<Cluster>,
}

/// Does this host's part of the run. All its processes have ended when this returns.
pub fn run(options: &Options, progress: Progress) -> Result<History> {
    let workload = Workload::parse(&options.workload, options.scale)?;
    let has_changes = workload.faults.iter().any(|it| it.kind.is_change());
    if (workload.wallets.is_some() || has_changes) && options.cluster.is_some() {
        bail!("a workload with [wallets], amendments or an upgrade runs on one host");
    }
    let placement = Placement::new(&workload, options.cluster.as_ref())?;
    let (host, hosts) = options.cluster.as_ref().map_or((0, 1), |c| (c.this_host, c.hosts.len()));
    let run = Run { workload: options.workload.clone(), scale: options.scale, host, hosts };
    let temporary;
    let folder = match &options.folder {
        Some(folder) => {
            let is_used = folder.read_dir().is_ok_and(|mut files| files.next().is_some());
            // A host may go on in the folder that it had.
            let mark = options.cluster.as_ref().map(|_| folder.join("run-across-hosts"));
            if is_used && !mark.as_ref().is_some_and(|it| it.exists()) {
                bail!("{} is not empty; give --dir a new folder", folder.display());
            }
            std::fs::create_dir_all(folder)
                .with_context(|| format!("cannot make {}", folder.display()))?;
            if let Some(mark) = mark {
                std::fs::File::create(mark)?.sync_all()?;
            }
            folder.as_path()
        }
        None => {
            temporary = tempfile::Builder::new().prefix("headwater-bench-").tempdir()?;
            temporary.path()
        }
    };
    // Declared after the folder, so that the processes end before it is removed.
    let (punctual, runtime) = (punctual_runtime(&workload, &placement, host)?, Runtime::new()?);
    let driver = Driver { options, placement, run, folder, progress };
    runtime.block_on(driver.drive(workload, punctual.handle()))
}

/// Each thread too many would be woken to look for work, on cores that members need.
fn punctual_runtime(workload: &Workload, at: &Placement, host: usize) -> Result<Runtime> {
    let sent_here = |(head, group): (usize, &HeadGroup)| {
        let here = group.weights.iter().enumerate().filter(|it| at.sender(head, it.0) == host);
        group.rate_scale * here.map(|it| it.1).sum::<f64>() / group.weights.iter().sum::<f64>()
    };
    let rate = workload.top_rate() * workload.groups().enumerate().map(sent_here).sum::<f64>();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let needed =
        (rate / RATE_PER_THREAD).ceil() as usize + workload.head_count() / HEADS_PER_THREAD;
    let threads = if network::has_proxies(workload) { cores } else { needed.clamp(1, cores) };
    Ok(Builder::new_multi_thread().worker_threads(threads).enable_all().build()?)
}

struct Driver<'a> {
    options: &'a Options,
    placement: Placement,
    run: Run,
    folder: &'a Path,
    progress: Progress<'a>,
}

impl Driver<'_> {
    async fn drive(self, workload: Workload, punctual: &Handle) -> Result<History> {
        let Self { options, placement, run, folder, progress } = self;
        let is_ours = |&head: &usize| {
            placement.homes[head] == run.host || placement.branches(head).contains(&run.host)
        };
        let heads: Vec<_> = (0..workload.head_count()).filter(is_ours).collect();
        let plans = heads.par_iter().map(|&head| Ok((head, Plan::new(&workload, head)?)));
        let plans = plans.collect::<Result<Vec<_>>>()?;
        let steps: usize = plans.iter().map(|(_, plan)| plan.steps.len()).sum();
        progress(&format!(
            "{}: planned {steps} transfers for {} heads",
            workload.name,
            plans.len()
        ));

        let (mut plan, clock) =
            (network::devnet_plan(&workload, options, &placement)?, Arc::default());
        let fences = {
            let _runtime = punctual.enter();
            network::route(&mut plan, &workload, &clock)?
        };
        let meeting = network::meeting(&plan, &placement);
        let devnet = Devnet::lay_out(&options.binary, folder, plan)?;
        let ledger = devnet.ledger_client().clone();
        let admin = devnet.ledger_admin()?;
        let milestones =
            Milestones { ledger: ledger.clone(), admin: admin.clone(), this_host: run.host };
        let stage = Arc::new(Stage {
            operators: operators::Operators::new(&devnet).into(),
            devnet,
            binary: options.binary.clone(),
            punctual: punctual.clone(),
            workload,
            ledger,
            admin,
            this_host: run.host,
            placement,
            meeting,
            fences,
            tips: Default::default(),
            meter: Default::default(),
            afflictions: Default::default(),
            record: Default::default(),
        });
        note_departures(&stage, run.host);
        let all_hosts = (0..run.hosts).collect();
        let host = host::Host { stage, milestones, all_hosts, clock, progress };
        let mut terminate = signal(SignalKind::terminate())?;
        let heads = tokio::select! {
            heads = host.run(plans) => heads?,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        };
        let (tips, host) = (host.stage.tips.borrow().clone(), host.stage.record.lock().clone());
        Ok(History { run, heads, tips, host })
    }
}

/// Names the ways in which this run is known beforehand to differ from its workload.
fn note_departures(stage: &Stage, host: usize) {
    let has_members = stage.devnet.members().next().is_some();
    if has_members
        && rustix::fs::statfs(stage.devnet.root()).is_ok_and(|fs| fs.f_type == TMPFS_MAGIC)
    {
        stage.note(format!("host {host} keeps data in memory, so syncs are free; use --dir"));
    }
    let has = |kind| stage.workload.faults.iter().any(|fault| fault.kind == kind);
    if host != placement::LEDGER_HOST {
        return;
    }
    if has(FaultKind::PowerLoss) {
        let how = "members keep unsynced writes in their own memory, and are killed";
        stage.note(format!("power_loss: {how}"));
    }
    let on_test_disks = || stage.devnet.plan().members().filter(|it| it.has_test_disk);
    let mut kills = stage.workload.faults.iter().filter(|it| it.kind == FaultKind::Kill);
    if kills.any(|kill| on_test_disks().any(|member| kill.hits(member.id))) {
        let whose = "at a member that a power_loss or a slow_disk strikes";
        stage.note(format!("kill: {whose}, it too loses unsynced writes"));
    }
}
