//! What the firms' operators do to head 0 while it runs, by the commands that the docs give them.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_devnet::{MemberId, Ports, Process, Signal, wait_for, write_next_release};
use headwater_files::{read_toml, write_key};
use headwater_format::{Address, Entry, PublicKey, SecretKey};
use serde_json::Value;
use toml::Table;

use super::{Clock, Stage};
use crate::wallets::{KEY_FILE, folder_of};
use crate::workload::{Fault, FaultKind};

/// Of two large entries, one is a reserve at once.
const FUEL: [u64; 2] = [100_000_000; 2];
const APPROVAL_PATIENCE: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
struct Firm {
    /// None for one that has joined.
    id: Option<MemberId>,
    funds: PublicKey,
    token: String,
    /// By machine, as are the next two.
    folders: Vec<PathBuf>,
    urls: Vec<String>,
    addresses: Vec<String>,
}

pub struct Operators {
    /// Those of the manifest in force, in its order.
    firms: Vec<Firm>,
    joiners: Vec<Process>,
    ports: Ports,
}

impl Firm {
    fn client(&self) -> Result<Client> {
        Ok(Client::new(self.urls.join(",").as_str(), &self.token, None)?)
    }

    async fn ask(&self, stage: &Stage, command: &str) -> Result<Value> {
        let command = format!("{command} --url {} --token-file token", self.urls.join(","));
        run(stage, &self.folders[0], &command).await
    }

    /// Returns the option that proposes it.
    async fn card(&self, stage: &Stage, head_key: &str) -> Result<String> {
        let (funds, address, file) = (self.funds, &self.addresses[0], format!("{head_key}.card"));
        let keys = format!("--funds {funds} --head-key {head_key}");
        run(stage, &self.folders[0], &format!("card new ../{file} {keys} --address {address}"))
            .await?;
        run(stage, &self.folders[0], &format!("card sign ../{file}")).await?;
        Ok(format!("--card ../{file}"))
    }
}

impl Operators {
    pub fn new(net: &headwater_devnet::Devnet) -> Self {
        let firm = |member: &headwater_devnet::MemberPlan| {
            let machines = || net.plan().machines(member.id);
            Firm {
                id: Some(member.id),
                funds: member.funds_key.public(),
                token: member.token.clone(),
                folders: machines().map(|it| net.machine_folder(it.machine_id())).collect(),
                urls: machines().map(|it| it.api_url()).collect(),
                addresses: machines().map(|it| it.peer_address()).collect(),
            }
        };
        let firms = net.plan().head(0).iter().map(firm).collect();
        Self { firms, joiners: Vec::new(), ports: Ports::new(None) }
    }

    /// A head takes one change at a time, so each waits for the one before.
    pub async fn change(stage: &Stage, clock: Clock, index: usize) -> Result<()> {
        let Fault { kind, at_s, members, .. } = &stage.workload.faults[index];
        let unfinished = format!("the {kind} at {at_s} s was not done by the end");
        stage.fail(unfinished.clone());
        clock.sleep_until(stage.workload.faults[index].at_us()).await;
        let mut operators = stage.operators.lock().await;
        stage.note_strike(index, clock);
        let outcome = operators.make(stage, *kind, members, index).await;
        stage.record.lock().failures.retain(|it| *it != unfinished);
        let now_s = clock.now_us() / 1_000_000;
        outcome.map(|()| stage.note(format!("the {kind} at {at_s} s was done at {now_s} s")))
    }

    async fn make(
        &mut self,
        stage: &Stage,
        kind: FaultKind,
        members: &[usize],
        index: usize,
    ) -> Result<()> {
        let is_named = |it: &Firm| it.id.is_some_and(|id| members == [id.member]);
        let place = self.firms.iter().position(is_named).context("that member has left");
        let (key_file, manifest) =
            (format!("new-{index}.key"), format!("../manifest-{index}.json"));
        let (key, mut joiner, mut leaver) = (SecretKey::generate(), None, None);
        let change = match kind {
            FaultKind::Upgrade => return self.upgrade(stage, index).await,
            FaultKind::NewAccountKey => {
                return self.rekey(stage, &self.firms[place?], members[0], &key).await;
            }
            FaultKind::NewTerm => format!("--term stall-limit-blocks={}", 1000 + index),
            FaultKind::NewAsset => {
                format!("--asset {}", stage.admin.issue(&format!("N{index}"), 2).await?.code)
            }
            FaultKind::Leave => format!("--leave {}", leaver.insert(place?)),
            FaultKind::NewHeadKey => {
                let firm = &self.firms[place?];
                firm.folders.iter().try_for_each(|it| write_key(&it.join(&key_file), &key))?;
                self.edit(stage, firm, |it| {
                    _ = it.insert("next_head_key".into(), key_file.clone().into())
                })?;
                firm.card(stage, &key_file).await?
            }
            _ => {
                joiner
                    .insert(self.new_firm(stage, (&key, &key_file), &manifest).await?)
                    .card(stage, &key_file)
                    .await?
            }
        };
        let ledger = stage.devnet.plan().ledger_url();
        let propose =
            format!("amend propose {manifest} --manifest manifest.json --ledger {ledger} {change}");
        let proposed =
            run(stage, &stage.devnet.folder(MemberId { head: 0, member: 0 }), &propose).await?;
        if let Some(firm) = &joiner {
            let arguments = vec!["node".into(), firm.folders[0].join("node.toml").into()];
            let node = Process::new(&stage.binary, arguments, firm.folders[0].join("node.log"));
            node.start()?;
            wait_for(Some(&node), || async { Ok(firm.client()?.status().await?) }).await?;
            self.joiners.push(node);
        }
        let fingerprint = proposed["fingerprint"].as_str().context("it has no fingerprint")?;
        for (place, firm) in self.firms.iter().enumerate() {
            let mut approve = format!("amend approve {manifest} --fingerprint {fingerprint}");
            // A leaver keeps its money, as an outside owner.
            for unit in
                stage.devnet.plan().manifests[0].units().iter().filter(|_| leaver == Some(place))
            {
                let most = unit.show(u64::MAX).to_string();
                let (amount, code) = most.split_once(' ').unwrap_or((&most, &unit.code));
                approve += &format!(" --most-owned {code}={amount}");
            }
            // A group's nodes take a moment to read their settings again.
            let began = Instant::now();
            while let Err(refusal) = firm.ask(stage, &approve).await {
                ensure!(began.elapsed() < APPROVAL_PATIENCE, refusal);
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        leaver.map(|place| self.firms.remove(place));
        self.firms.extend(joiner);
        self.until_all(|it| it.member.amendment.is_none()).await
    }

    /// A lone node, with the first member's other settings.
    async fn new_firm(
        &mut self,
        stage: &Stage,
        (head, head_file): (&SecretKey, &str),
        manifest: &str,
    ) -> Result<Firm> {
        let (model, [fuel, funds]) =
            (self.firms[0].clone(), [(); 2].map(|()| SecretKey::generate()));
        let folder = model.folders[0].with_file_name(format!("joiner-{}", self.joiners.len()));
        std::fs::create_dir(&folder)?;
        std::fs::copy(model.folders[0].join("token"), folder.join("token"))?;
        for (name, key) in [(head_file, head), ("fuel.key", &fuel), ("funds.key", &funds)] {
            write_key(&folder.join(name), key)?;
        }
        stage
            .admin
            .faucet(&FUEL.map(|it| Entry::new(it, Address::owner_only(fuel.public()))))
            .await?;
        let mut address = || self.ports.take(0).map(|(host, port)| format!("{host}:{port}"));
        let (listen, api) = (address()?, address()?);
        let peers = self.firms.iter().map(|it| (it.funds.to_string(), it.addresses.clone().into()));
        let mut settings: Table = read_toml(&model.folders[0].join("node.toml"))?;
        settings.retain(|name, _| !["group", "tower", "testing", "next_head_key"].contains(&name));
        (settings["manifest"], settings["head_key"]) = (manifest.into(), head_file.into());
        (settings["listen"], settings["api"]["listen"]) =
            (listen.clone().into(), api.clone().into());
        settings["peers"] = Table::from_iter(peers).into();
        std::fs::write(folder.join("node.toml"), settings.to_string())?;
        for firm in &self.firms {
            self.edit(stage, firm, |it| {
                let entry = (funds.public().to_string(), listen.clone().into());
                it["peers"].as_table_mut().expect("the devnet wrote it").extend([entry]);
            })?;
        }
        let (urls, addresses) = (vec![format!("http://{api}")], vec![listen]);
        Ok(Firm {
            id: None,
            funds: funds.public(),
            folders: vec![folder],
            urls,
            addresses,
            ..model
        })
    }

    fn edit(&self, stage: &Stage, firm: &Firm, change: impl Fn(&mut Table)) -> Result<()> {
        for file in firm.folders.iter().map(|it| it.join("node.toml")) {
            let mut settings = read_toml(&file)?;
            change(&mut settings);
            std::fs::write(file, settings.to_string())?;
        }
        let machines = firm.id.iter().flat_map(|id| stage.devnet.plan().machines(*id));
        let nodes = machines.map(|it| stage.devnet.machine(it.machine_id()));
        nodes.chain(&self.joiners).for_each(|node| node.signal(Signal::HUP));
        Ok(())
    }

    async fn rekey(
        &self,
        stage: &Stage,
        firm: &Firm,
        member: usize,
        key: &SecretKey,
    ) -> Result<()> {
        let folder = folder_of(stage, member);
        let account = run(stage, &folder, "wallet serve --check").await?["accounts"]["desk"].take();
        let account = account.as_str().context("the wallet has no account")?;
        std::fs::remove_file(folder.join(KEY_FILE))?;
        write_key(&folder.join(KEY_FILE), key)?;
        let (new_key, ledger) = (key.public(), stage.devnet.plan().ledger_url());
        let head = format!("--manifest manifest.json --ledger {ledger}");
        let command =
            format!("rekey {account} --new-key {new_key} --only head --key funds.key {head}");
        firm.ask(stage, &command).await.map(drop)
    }

    async fn upgrade(&self, stage: &Stage, index: usize) -> Result<()> {
        let (first, name) = (&self.firms[0], format!("../release-{index}"));
        let release = first.client()?.status().await?.release;
        let protocol =
            release.split_once('+').context("its release names no protocol")?.1.parse()?;
        write_next_release(&stage.binary, protocol, &first.folders[0].join(&name))?;
        for folder in self.firms.iter().flat_map(|it| &it.folders) {
            run(stage, folder, &format!("upgrade stage {name} node.toml")).await?;
            if folder.join("tower").exists() {
                run(stage, folder, &format!("upgrade stage {name} tower --fuel-key tower.key"))
                    .await?;
            }
        }
        self.until_all(|it| it.release != release).await
    }

    async fn until_all(
        &self,
        is_so: impl Fn(&headwater_client::api::NodeStatus) -> bool,
    ) -> Result<()> {
        for firm in &self.firms {
            let client = firm.client()?;
            while !client.status().await.is_ok_and(|it| is_so(&it)) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

/// Gives the command's last result. No word of `command` has a space.
async fn run(stage: &Stage, folder: &Path, command: &str) -> Result<Value> {
    let mut program = tokio::process::Command::new(std::path::absolute(&stage.binary)?);
    program.current_dir(folder).env_clear().kill_on_drop(true);
    let ran = program.arg("--json").args(command.split(' ')).output().await?;
    ensure!(ran.status.success(), "`{command}`: {}", String::from_utf8_lossy(&ran.stderr));
    Ok(serde_json::from_str(str::from_utf8(&ran.stdout)?.lines().last().unwrap_or("null"))?)
}
