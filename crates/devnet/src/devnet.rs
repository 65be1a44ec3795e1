//! One host's share of a plan, as running processes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::Instant;

use crate::{MemberId, MemberPlan, Plan, Process, layout};

/// For each wait. Thousands of processes on a few cores start slowly.
const START_PATIENCE: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Dropping it kills every process, and leaves the folder.
pub struct Devnet {
    plan: Plan,
    root: PathBuf,
    members: BTreeMap<MemberId, Process>,
    ledger: Option<Process>,
    http: reqwest::Client,
}

impl Devnet {
    /// Lays out, starts, and waits until every local member is saving.
    pub async fn start(binary: &Path, root: &Path, plan: Plan) -> Result<Self> {
        let devnet = Self::lay_out(binary, root, plan)?;
        devnet.start_ledger().await?;
        devnet.start_members()?;
        devnet.wait_until_all_saving().await?;
        Ok(devnet)
    }

    /// Writes this host's keys and configuration under `root`, and starts nothing.
    /// Data that an earlier run of the same plan left there is kept.
    pub fn lay_out(binary: &Path, root: &Path, plan: Plan) -> Result<Self> {
        let root = std::path::absolute(root)?;
        let mut members = BTreeMap::new();
        for member in plan.local_members() {
            let folder = layout::member_folder(&root, member.id);
            let arguments = layout::member(&folder, &plan, member)?;
            members.insert(member.id, Process::new(binary, arguments, folder.join("node.log")));
        }
        let mut ledger = None;
        if plan.ledger_is_local() {
            let folder = root.join("ledger");
            let arguments = layout::ledger(&folder, &plan)?;
            ledger = Some(Process::new(binary, arguments, folder.join("ledger.log")));
        }
        let http = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build()?;
        Ok(Self { plan, root, members, ledger, http })
    }

    /// Starts the ledger if it is this host's, and waits until it answers.
    pub async fn start_ledger(&self) -> Result<()> {
        if let Some(ledger) = &self.ledger {
            ledger.start()?;
        }
        let address = (self.plan.ledger_host.as_str(), self.plan.ledger_port);
        let probe = || async { Ok(tokio::net::TcpStream::connect(address).await.map(drop)?) };
        wait_for(self.ledger.as_ref(), probe).await.context("the ledger did not start")
    }

    /// Members open their heads on the ledger by themselves.
    pub fn start_members(&self) -> Result<()> {
        self.members.values().try_for_each(Process::start)
    }

    pub async fn wait_until_all_saving(&self) -> Result<()> {
        for &id in self.members.keys() {
            self.wait_until_saving(id).await?;
        }
        Ok(())
    }

    pub async fn wait_until_saving(&self, id: MemberId) -> Result<()> {
        let probe = || self.is_saving(self.plan.member(id));
        wait_for(self.members.get(&id), probe).await.with_context(|| format!("{id} is not saving"))
    }

    async fn is_saving(&self, member: &MemberPlan) -> Result<()> {
        let request = self.http.get(format!("{}/v1/status", member.api_url()));
        let response = request.bearer_auth(&member.token).send().await?;
        let status: serde_json::Value = response.json().await?;
        anyhow::ensure!(status["condition"] == "saving", "its status is {status}");
        Ok(())
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// None if it runs on another host.
    pub fn ledger(&self) -> Option<&Process> {
        self.ledger.as_ref()
    }

    /// Panics if the member runs on another host.
    pub fn member(&self, id: MemberId) -> &Process {
        &self.members[&id]
    }

    pub fn members(&self) -> impl Iterator<Item = (MemberId, &Process)> {
        self.members.iter().map(|(&id, process)| (id, process))
    }

    /// Holds `node.toml`, `manifest.json`, `token`, and `head.key`, `fuel.key` and `funds.key`.
    pub fn folder(&self, id: MemberId) -> PathBuf {
        layout::member_folder(&self.root, id)
    }

    /// All that the member itself writes.
    pub fn data_folder(&self, id: MemberId) -> PathBuf {
        self.folder(id).join(layout::DATA)
    }

    /// Makes each of the member's syncs take longer, until called with zero. Needs `disk_faults`,
    /// with which a kill also loses every write that was not synced.
    pub fn set_sync_delay(&self, id: MemberId, delay: Duration) -> Result<()> {
        layout::write(&self.folder(id), layout::SYNC_DELAY, &delay.as_millis().to_string())
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        // All at once: each process's own drop then only waits.
        self.members.values().for_each(|member| member.signal(rustix::process::Signal::KILL));
    }
}

/// Repeats `probe` until it passes, and gives up at once if `process` ends.
async fn wait_for<F>(process: Option<&Process>, probe: impl Fn() -> F) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    let deadline = Instant::now() + START_PATIENCE;
    let log = || process.map(Process::log_tail).unwrap_or_default();
    loop {
        let Err(error) = tokio::time::timeout_at(deadline, probe()).await? else { return Ok(()) };
        if let Some(status) = process.and_then(Process::exit_status) {
            bail!("it ended ({status}). {}", log());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        if Instant::now() >= deadline {
            bail!("{error:#}. {}", log());
        }
    }
}
