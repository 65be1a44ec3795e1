//! One host's share of a plan, as running processes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use headwater_client::{Client, api::Condition};
use headwater_ledger_net::{LedgerAdmin, LedgerClient};
use tokio::time::Instant;

use crate::{MachineId, MemberId, Plan, Process, layout};

/// For each wait. Thousands of processes on a few cores start slowly.
pub const PATIENCE: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The system shares cores by thread, so on a busy machine a crowd of members would starve the
/// ledger, which stands in for machines of its own. With more than this many, they give way to it.
const CROWD_MEMBERS: usize = 256;
const CROWD_NICENESS: i32 = 19;

/// Dropping it kills every process, and leaves the folder.
pub struct Devnet {
    plan: Plan,
    root: PathBuf,
    members: BTreeMap<MachineId, Process>,
    towers: Vec<Process>,
    ledger: Option<Process>,
    ledger_client: LedgerClient,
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
        let (mut members, mut towers) = (BTreeMap::new(), Vec::new());
        for member in plan.local_machines() {
            let folder = layout::machine_folder(&root, member.machine_id());
            let arguments = layout::member(&folder, &plan, member)?;
            let process = Process::new(binary, arguments, folder.join("node.log"));
            members.insert(member.machine_id(), process);
            if member.machine == 0
                && let Some(arguments) = layout::tower(&folder, &plan, member)?
            {
                towers.push(Process::new(binary, arguments, folder.join("tower.log")));
            }
        }
        let mut ledger = None;
        if plan.ledger_is_local() {
            if members.len() > CROWD_MEMBERS {
                members.values_mut().for_each(|member| member.set_niceness(CROWD_NICENESS));
            }
            let folder = root.join("ledger");
            let arguments = layout::ledger(&folder, &plan)?;
            ledger = Some(Process::new(binary, arguments, folder.join("ledger.log")));
        }
        let ca_file = plan.tls.as_ref().map(|_| root.join(layout::LEDGER_CA));
        if let Some(tls) = &plan.tls {
            layout::write(&root, layout::LEDGER_CA, &tls.certificate_pem)?;
        }
        let ledger_client = LedgerClient::new(&plan.ledger_url(), ca_file.as_deref())?;
        Ok(Self { plan, root, members, towers, ledger, ledger_client })
    }

    /// Starts the ledger if it is this host's, and waits until it answers.
    pub async fn start_ledger(&self) -> Result<()> {
        if let Some(ledger) = &self.ledger {
            ledger.start()?;
        }
        let probe = || async { Ok(self.ledger_client.info().await.map(drop)?) };
        wait_for(self.ledger.as_ref(), probe).await.context("the ledger did not start")?;
        for unit in &self.plan().spec.assets {
            self.ledger_admin()?.issue(&unit.code, unit.decimals).await?;
        }
        Ok(())
    }

    /// Members open their heads on the ledger by themselves.
    pub fn start_members(&self) -> Result<()> {
        self.start_towers()?;
        self.members.values().try_for_each(Process::start)
    }

    pub fn towers(&self) -> &[Process] {
        &self.towers
    }

    pub fn start_towers(&self) -> Result<()> {
        self.towers.iter().try_for_each(Process::start)
    }

    pub async fn wait_until_all_saving(&self) -> Result<()> {
        for &id in self.members.keys() {
            self.wait_until_machine_saves(id).await?;
        }
        Ok(())
    }

    /// A lease goes by the pace of the block that renewed it, and would lapse before the first slow
    /// block. So that block is made at once.
    pub async fn change_pace(&self, block_ms: u64) -> Result<()> {
        let admin = self.ledger_admin()?;
        admin.set_block_ms(block_ms).await?;
        let height = admin.mine(1).await?.height;
        for (&id, process) in &self.members {
            let client = self.machine_client(id)?;
            let has_seen_it = || async {
                let ledger = client.status().await?.member.ledger;
                ensure!(ledger.is_some_and(|it| it.height >= height), "it lacks block {height}");
                Ok(())
            };
            wait_for(Some(process), has_seen_it).await?;
        }
        self.wait_until_all_saving().await
    }

    pub async fn wait_until_saving(&self, id: MemberId) -> Result<()> {
        self.wait_until_machine_saves(id.machine(0)).await
    }

    pub async fn wait_until_machine_saves(&self, id: MachineId) -> Result<()> {
        let client = self.machine_client(id)?;
        let probe = || async {
            let status = client.status().await?.member;
            ensure!(status.condition == Condition::Saving, "its status is {status:?}");
            Ok(())
        };
        wait_for(self.members.get(&id), probe)
            .await
            .with_context(|| format!("{} is not saving", self.plan.name(id)))
    }

    /// A new client of all the member's machines, with every scope.
    pub fn client(&self, id: MemberId) -> Result<Client> {
        let urls: Vec<_> = self.plan.machines(id).map(|machine| machine.api_url()).collect();
        self.client_at(id, &urls.join(","))
    }

    pub fn machine_client(&self, id: MachineId) -> Result<Client> {
        self.client_at(id.member, &self.plan.machine(id).api_url())
    }

    /// For reaching the member through proxies. With several hosts, its `tls` must be the plan's.
    pub fn client_at(&self, id: MemberId, urls: &str) -> Result<Client> {
        let ca_file = urls.contains("https://").then(|| match self.plan.tls {
            Some(_) => self.root.join(layout::LEDGER_CA),
            None => self.folder(id).join(layout::TLS_CERTIFICATE),
        });
        Ok(Client::new(urls, &self.plan.member(id).token, ca_file.as_deref())?.on_its_word())
    }

    pub fn ledger_client(&self) -> &LedgerClient {
        &self.ledger_client
    }

    pub fn ledger_admin(&self) -> Result<LedgerAdmin> {
        Ok(self.ledger_client.admin(self.plan.admin_token.parse()?))
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// None if it runs on another host.
    pub fn ledger(&self) -> Option<&Process> {
        self.ledger.as_ref()
    }

    /// Its first machine. Panics if that runs on another host.
    pub fn member(&self, id: MemberId) -> &Process {
        self.machine(id.machine(0))
    }

    pub fn machine(&self, id: MachineId) -> &Process {
        &self.members[&id]
    }

    /// The local ones.
    pub fn machines(&self) -> impl Iterator<Item = (MachineId, &Process)> {
        self.members.iter().map(|(&id, process)| (id, process))
    }

    /// Every local machine, with its member.
    pub fn members(&self) -> impl Iterator<Item = (MemberId, &Process)> {
        self.machines().map(|(id, process)| (id.member, process))
    }

    /// Holds `node.toml`, `manifest.json`, `token`, and `head.key`, `fuel.key` and `funds.key`.
    pub fn folder(&self, id: MemberId) -> PathBuf {
        self.machine_folder(id.machine(0))
    }

    pub fn machine_folder(&self, id: MachineId) -> PathBuf {
        layout::machine_folder(&self.root, id)
    }

    /// All that the member itself writes.
    pub fn data_folder(&self, id: MemberId) -> PathBuf {
        self.machine_data_folder(id.machine(0))
    }

    pub fn machine_data_folder(&self, id: MachineId) -> PathBuf {
        self.machine_folder(id).join(layout::DATA)
    }

    /// Makes each of the machine's syncs take longer, until called with zero. It must have
    /// [the test disk](crate::MemberPlan::has_test_disk).
    pub fn set_sync_delay(&self, id: MachineId, delay: Duration) -> Result<()> {
        let folder = self.machine_folder(id);
        layout::write(&folder, layout::SYNC_DELAY, &delay.as_millis().to_string())
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        // All at once: each process's own drop then only waits.
        self.members.values().for_each(|member| member.signal(rustix::process::Signal::KILL));
    }
}

/// Repeats `probe` until it passes, and gives up at once if `process` ends.
pub async fn wait_for<T, F>(process: Option<&Process>, probe: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let deadline = Instant::now() + PATIENCE;
    let log = || process.map(Process::log_tail).unwrap_or_default();
    let mut error = anyhow!("the first try has not ended");
    while Instant::now() < deadline {
        error = match tokio::time::timeout_at(deadline, probe()).await {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => error,
            Err(_) => break,
        };
        if let Some(status) = process.and_then(Process::exit_status) {
            bail!("it ended ({status}). {}", log());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    bail!("{error:#}. {}", log())
}
