//! Unpacks the released version's data, and runs today's program on it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, anyhow, ensure};
use headwater_devnet::{MACHINE_NAMES, Plan, Process, Spec, wait_for};
use headwater_files::{read_json, read_key, read_manifest, read_secret};
use headwater_format::{Address, Answer, Asset, TransferId};
use headwater_ledger_net::HeadStatus;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Net, background, member, spec, text, try_run, wait_for_log};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/upgrade");
pub const FIRMS: [&str; 3] = ["acme", "bolt", "crux"];
/// A copy of the wallet's journal, which no test changes.
pub const SPARE_JOURNAL: &str = "spare-journal";
pub const BOLT: usize = 1;

#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    /// `f09cd06`
    Format1,
    /// `e7cabca`
    Format2,
    /// `2486352`
    V0_6,
    /// `f4c8fd9`
    V0_7,
    /// `b2e6740`
    V0_8,
    /// `5eaf240`
    V0_9,
    /// `b6a8f96`
    V0_10,
}

/// What the released version did.
#[derive(Deserialize)]
pub struct Facts {
    pub addresses: BTreeMap<String, Address>,
    /// What each firm began with on the main ledger.
    funds: u64,
    /// Of each deposit.
    fee: u64,
    pub payments: Vec<Payment>,
    pub deposits: Vec<Funding>,
    pub withdrawals: Vec<Funding>,
    pub members: Vec<Progress>,
    pub ledgers: BTreeMap<String, Value>,
    /// Whether acme is one.
    #[serde(default)]
    pub has_group: bool,
    /// Crux's command that paid a CSV file, and its result.
    pub payroll: Option<Value>,
}

#[derive(Deserialize)]
pub struct Payment {
    pub payer: String,
    pub payee: String,
    pub amount: u64,
    pub stage: String,
    /// The round that has it, saved or not.
    pub snapshot: Option<u64>,
    /// Known for those that were saved.
    pub id: Option<TransferId>,
    /// It was made by this command, or else by this order to the wallet.
    pub command: Option<String>,
    pub order: Option<Value>,
}

#[derive(Deserialize)]
pub struct Funding {
    pub firm: String,
    pub amount: u64,
    pub command: String,
}

#[derive(Deserialize)]
pub struct Progress {
    pub certified: u64,
    pub saved: u64,
}

impl Facts {
    /// All that an owner has, in the head and outside, if the head's payments end at `snapshot`.
    pub fn wealth(&self, owner: &str, snapshot: u64) -> u64 {
        let is_owner = |name: &str| name == owner || (name, owner) == ("desk", "acme");
        let made = self.payments.iter().filter(|it| it.snapshot.is_some_and(|at| at <= snapshot));
        let received: u64 = made.clone().filter(|it| is_owner(&it.payee)).map(|it| it.amount).sum();
        let paid: u64 = made.filter(|it| is_owner(&it.payer)).map(|it| it.amount).sum();
        let deposits = self.deposits.iter().filter(|it| it.firm == owner).count() as u64;
        let funds = if FIRMS.contains(&owner) { self.funds } else { 0 };
        funds + received - paid - deposits * self.fee
    }
}

pub struct Files {
    pub facts: Facts,
    folder: TempDir,
}

impl Files {
    pub fn unpack(release: Release) -> Result<Self> {
        Self::unpack_file(match release {
            Release::Format1 => "f09cd06.tar.gz",
            Release::Format2 => "e7cabca.tar.xz",
            Release::V0_6 => "2486352.tar.xz",
            Release::V0_7 => "f4c8fd9.tar.xz",
            Release::V0_8 => "b2e6740.tar.xz",
            Release::V0_9 => "5eaf240.tar.xz",
            Release::V0_10 => "b6a8f96.tar.xz",
        })
    }

    pub fn unpack_pruned() -> Result<Self> {
        Self::unpack_file("f09cd06-pruned.tar.gz")
    }

    /// As release 0.8.0 left them at that step of an amendment.
    pub fn unpack_amending(step: &str) -> Result<Self> {
        Self::unpack_with("b2e6740-amending.tar.xz", &["--strip-components=1", step])
    }

    pub fn unpack_file(name: &str) -> Result<Self> {
        Self::unpack_with(name, &[])
    }

    fn unpack_with(name: &str, options: &[&str]) -> Result<Self> {
        let (folder, packed) = (crate::support::folder_for_processes(), format!("{FOLDER}/{name}"));
        let tar = Command::new("tar")
            .args(["-xf", &packed])
            .args(options)
            .current_dir(folder.path())
            .status()?;
        ensure!(tar.success(), "tar cannot unpack {packed}");
        let mut copy = Command::new("cp");
        copy.args(["-a", "journal", SPARE_JOURNAL]).current_dir(folder.path().join("wallet"));
        ensure!(copy.status()?.success(), "cp cannot copy the wallet's journal");
        Ok(Self { facts: read_json(&folder.path().join("facts.json"))?, folder })
    }

    pub fn root(&self) -> &Path {
        self.folder.path()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root().join(name)
    }
}

/// The ledger and the watchtower run. The members have their old data, and are not started.
pub struct Upgraded {
    pub net: Net,
    pub tower: Process,
    pub files: Files,
}

impl Upgraded {
    pub async fn start(release: Release, ledger: &str) -> Result<Self> {
        Self::start_on(Files::unpack(release)?, ledger).await
    }

    pub async fn start_on(files: Files, ledger: &str) -> Result<Self> {
        let mut plan = plan_for(&files)?;
        let tower = start_tower(&files, &mut plan).await?;
        let net = lay_out(&files, plan, ledger)?;
        net.start_ledger().await?;
        Ok(Self { net, tower, files })
    }

    pub fn facts(&self) -> &Facts {
        &self.files.facts
    }

    /// Runs a command in the firm's old folder, against its node.
    pub async fn run(&self, firm: &str, command: &str) -> Result<Value> {
        let id = member(FIRMS.iter().position(|it| *it == firm).context("no such firm")?);
        let (url, token) =
            (self.net.plan().member(id).api_url(), self.net.folder(id).join("token"));
        let mut command = format!("{command} --url {url} --token-file {}", token.display());
        if command.contains("--id") || command.contains("--csv") {
            command += &format!(" {}", self.net.naming());
        }
        if command.starts_with("deposit") {
            command += &format!(" --ledger {}", self.net.plan().ledger_url());
        }
        let folder = self.files.path(firm);
        let result = tokio::task::spawn_blocking(move || try_run(&folder, &command)).await?;
        result.map_err(|error| anyhow!(error))
    }

    async fn wait_for_head(&self, is_there: impl Fn(&HeadStatus) -> bool) -> Result<HeadStatus> {
        let probe = || async {
            let head = self.net.plan().manifests[0].head_id();
            let status = self.net.ledger_client().head(head).await?.context("not open")?;
            ensure!(is_there(&status), "the head is {status:?}");
            Ok(status)
        };
        wait_for(self.net.ledger(), probe).await
    }

    /// Skips the window once the ledger has `snapshot`. Returns the snapshot that the head ends on.
    pub async fn settle_on_at_least(&self, snapshot: u64) -> Result<u64> {
        let is_in =
            |it: &HeadStatus| it.blocks_left.is_some() && it.certificate.number() >= snapshot;
        let window = self.wait_for_head(is_in).await?.manifest.terms.window_blocks;
        self.net.ledger_admin()?.mine(window).await?;
        Ok(self.wait_for_head(|head| head.settled_height.is_some()).await?.certificate.number())
    }

    pub async fn wait_until_paid(&self, owner: &str, wealth: u64) -> Result<()> {
        let probe = || async {
            let address = self.facts().addresses[owner];
            let entries = self.net.ledger_client().all_entries(&address, Asset::COIN).await?;
            let has: u64 = entries.iter().map(|found| found.entry.amount).sum();
            ensure!(has == wealth, "{owner} has {has} on the main ledger, not {wealth}");
            Ok(())
        };
        wait_for(self.net.ledger(), probe).await
    }

    pub async fn wait_until_all_paid(&self, snapshot: u64) -> Result<()> {
        for owner in FIRMS.into_iter().chain(["guest"]) {
            self.wait_until_paid(owner, self.facts().wealth(owner, snapshot)).await?;
        }
        Ok(())
    }

    /// Each member knows every payment that was saved up to `snapshot`, and can prove it.
    pub async fn check_old_payments(&self, snapshot: u64) -> Result<()> {
        let saved = self.facts().payments.iter().filter_map(|it| it.id.zip(it.snapshot));
        for (id, at) in saved.filter(|&(_, at)| at <= snapshot) {
            for (number, firm) in FIRMS.into_iter().enumerate() {
                let client = self.net.client(member(number))?;
                let is_known = || async {
                    let answer = client.lookup(id).await?;
                    ensure!(answer == Answer::Saved { snapshot: at }, "{firm} says {answer:?}");
                    Ok(())
                };
                wait_for(Some(self.net.member(member(number))), is_known).await?;
                self.run(firm, &format!("receipt get {id} --out {id}.json")).await?;
                let ledger = self.net.plan().ledger_url();
                let verify =
                    format!("receipt verify {id}.json --manifest manifest.json --ledger {ledger}");
                let verdict = try_run(&self.files.path(firm), &verify).map_err(|it| anyhow!(it))?;
                assert_eq!(verdict["snapshot"], at);
            }
        }
        Ok(())
    }
}

/// The old head's manifest and keys, on free ports.
pub fn plan_for(files: &Files) -> Result<Plan> {
    let manifest = read_manifest(&files.path("manifest.json"))?;
    let groups = files.facts.has_group.then_some(member(0)).into_iter().collect();
    let mut plan = Plan::new(Spec { groups, ..spec(FIRMS.len()) })?;
    (plan.spec.terms, plan.ledger_id) = (manifest.terms, manifest.ledger);
    plan.manifests = vec![manifest];
    for id in plan.all_machines().map(|it| it.machine_id()).collect::<Vec<_>>() {
        let firm = FIRMS[id.member.member];
        let key = |name| read_key(&files.path(&format!("{firm}/{name}.key")));
        let member = plan.machine_mut(id);
        (member.head_key, member.fuel_key) = (key("head")?, key("fuel")?);
        member.funds_key = key("funds")?;
    }
    Ok(plan)
}

pub fn lay_out(files: &Files, plan: Plan, ledger: &str) -> Result<Net> {
    let net = Net::lay_out(plan);
    let journal = files.path(&format!("ledgers/{ledger}/journal"));
    std::fs::rename(journal, net.root().join("ledger/journal"))?;
    for (id, _) in net.machines() {
        let mut folder = format!("{}/data", FIRMS[id.member.member]);
        if net.plan().spec.groups.contains(&id.member) {
            folder += &format!("-{}", MACHINE_NAMES[id.number]);
        }
        std::fs::rename(files.path(&folder), net.machine_data_folder(id))?;
    }
    let (store, config) = (files.path("bolt/store"), net.folder(member(BOLT)).join("node.toml"));
    if store.exists() {
        let text = std::fs::read_to_string(&config)?;
        std::fs::write(config, format!("{text}\n[history]\nfolder = '{}'\n", store.display()))?;
    }
    Ok(net)
}

async fn start_tower(files: &Files, plan: &mut Plan) -> Result<Process> {
    let (at, ledger) = (files.root().display(), plan.ledger_url());
    let arguments = format!(
        "watch --json --manifest {at}/manifest.json --fuel-key {at}/tower/fuel.key \
         --data {at}/tower/data --ledger {ledger} --listen 127.0.0.1:0"
    );
    let process = background(&arguments.split(' ').collect::<Vec<_>>(), &files.path("tower.log"));
    let started: Value = serde_json::from_str(&wait_for_log(&process, "token_file").await)?;
    let token = read_secret(&files.path("tower/data/token"))?;
    plan.member_mut(member(BOLT)).tower = Some((text(&started["url"]).into(), token));
    Ok(process)
}
