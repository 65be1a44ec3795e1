//! Getting money out with real processes: the lone exit, the watchtower, and an owner's claim.

mod damage;
mod fuel;
mod hangs;
mod hung_stat;
mod old_kits;
mod slow_names;
mod towers_word;
mod waves;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use headwater_client::api::{Condition, Status};
use headwater_devnet::{MemberId, Plan, Process, Signal, Spec, wait_for};
use headwater_files::{ExitKit, read_key, read_secret, write_key, write_manifest};
use headwater_format::{
    Address, Asset, Body, Certificate, Entry, Hash, Output, RUN_BEGINS_AT, SecretKey, ViewQuery,
};
use headwater_guard::fuel_plan;
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Erased, Flood, HeadStatus, Rollback};
use headwater_marks::{Contact, Memory};
use headwater_tower::TowerClient;
use serde_json::Value;
use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::support::{Net, assert_fails, background, run, spec, text, try_run, wait_for_log};

/// Too long to miss on a slow machine. The tests skip over it once the contest is in.
const WINDOW_BLOCKS: u64 = 900;
const CHEAT: MemberId = MemberId { head: 0, member: 0 };
const HONEST: MemberId = MemberId { head: 0, member: 1 };
const PAYMENT: u64 = 400;

struct Watchtower {
    process: Process,
    folder: TempDir,
    _reserved: TcpSocket,
}

impl Watchtower {
    /// For the honest member. The ledger is not up yet.
    async fn start(plan: &mut Plan) -> Result<Self> {
        let (folder, fuel) = (crate::support::folder_for_processes(), SecretKey::generate());
        let entry = |amount| Entry::new(amount, Address::owner_only(fuel.public()));
        plan.spec.extra_genesis.extend(fuel_plan(&plan.spec.terms).into_iter().map(entry));
        write_key(&folder.path().join("fuel.key"), &fuel)?;
        write_manifest(&folder.path().join("manifest.json"), &plan.manifests[0])?;
        let (at, ledger) = (folder.path().display(), plan.ledger_url());
        // Bound and never listening, so that the port stays the watchtower's while that is down.
        let reserved = TcpSocket::new_v4()?;
        reserved.set_reuseaddr(true)?;
        reserved.bind(([127, 0, 0, 1], 0).into())?;
        let port = reserved.local_addr()?.port();
        let arguments = format!(
            "watch --json --manifest {at}/manifest.json --fuel-key {at}/fuel.key --data {at}/data \
             --ledger {ledger} --listen 127.0.0.1:{port}"
        );
        let process =
            background(&arguments.split(' ').collect::<Vec<_>>(), &folder.path().join("log"));
        let started: Value = serde_json::from_str(&wait_for_log(&process, "token_file").await)?;
        let token = read_secret(text(&started["token_file"]).as_ref())?;
        for machine in 0..plan.machines(HONEST).count() {
            let tower = (text(&started["url"]).into(), token.clone());
            plan.machine_mut(HONEST.machine(machine)).tower = Some(tower);
        }
        Ok(Self { process, folder, _reserved: reserved })
    }
}

/// A head of three, in which the honest member has nothing yet.
struct Stage {
    devnet: Net,
}

impl Stage {
    fn plan() -> Result<Plan> {
        Self::plan_with(spec(3))
    }

    fn plan_with(mut spec: Spec) -> Result<Plan> {
        spec.terms.window_blocks = WINDOW_BLOCKS;
        Plan::new(spec)
    }

    async fn start(plan: Plan) -> Result<Self> {
        let devnet = Net::lay_out(plan);
        devnet.start_ledger().await?;
        devnet.start_members()?;
        devnet.wait_until_all_saving().await?;
        devnet.deposit(&[(CHEAT, 1000)]).await?;
        Ok(Self { devnet })
    }

    async fn with_watchtower() -> Result<(Self, Watchtower)> {
        let mut plan = Self::plan()?;
        let tower = Watchtower::start(&mut plan).await?;
        Ok((Self::start(plan).await?, tower))
    }

    /// The cheat pays. Returns the certificate from before, and the number of the one that saved it.
    async fn pay(&self, to: Address) -> Result<(Certificate, u64)> {
        let stale = self.devnet.client(CHEAT)?.latest_snapshot().await?;
        Ok((stale, self.devnet.pay(CHEAT, Output::new(PAYMENT, to)).await?))
    }

    fn kill_nodes(&self) {
        self.devnet.members().for_each(|(_, node)| node.kill());
    }

    async fn wait_for_head(&self, is_there: impl Fn(&HeadStatus) -> bool) -> Result<()> {
        let probe = || async {
            let head = self.devnet.plan().manifests[0].head_id();
            let status = self.devnet.ledger_client().head(head).await?.context("not open")?;
            ensure!(is_there(&status), "the head is {status:?}");
            Ok(())
        };
        wait_for(self.devnet.ledger(), probe).await
    }

    async fn wait_for_dispute(&self, snapshot: u64) -> Result<()> {
        self.wait_for_head(|head| {
            head.blocks_left.is_some() && head.certificate.number() >= snapshot
        })
        .await
    }

    /// For a guard that may have used the window's first stage. Blocks wait for it meanwhile.
    async fn wait_for_contest_in_the_run(&self, snapshot: u64) -> Result<()> {
        let (ledger, admin) = (self.devnet.ledger_client(), self.devnet.ledger_admin()?);
        let head = self.devnet.plan().manifests[0].head_id();
        let head = async || ledger.head(head).await?.context("not open");
        admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
        admin.mine(head().await?.blocks_left.context("not closed")? - RUN_BEGINS_AT).await?;
        let is_contested = || async {
            if ledger.info().await?.queued > 0 {
                admin.mine(1).await?;
            }
            ensure!(head().await?.certificate.number() >= snapshot, "it is not contested");
            Ok(())
        };
        wait_for(self.devnet.ledger(), is_contested).await?;
        admin.set_block_ms(self.devnet.plan().spec.ledger.block_ms).await?;
        Ok(())
    }

    async fn see_dispute_through(&self, snapshot: u64) -> Result<()> {
        self.wait_for_dispute(snapshot).await?;
        self.devnet.ledger_admin()?.mine(WINDOW_BLOCKS).await?;
        self.wait_for_head(|head| head.settled_height.is_some()).await
    }

    async fn see_the_tower_alone_win(&self, stale: Certificate, saved: u64) -> Result<()> {
        self.kill_nodes();
        self.devnet.close_with(CHEAT, stale).await?;
        self.see_dispute_through(saved).await?;
        assert_eq!(self.payouts(self.devnet.address(HONEST)).await?, [PAYMENT]);
        Ok(())
    }

    /// What the main ledger has paid out to `address`, as opposed to what it started with.
    async fn payouts(&self, address: Address) -> Result<Vec<u64>> {
        let entries = self.devnet.ledger_client().all_entries(&address, Asset::COIN).await?;
        Ok(entries
            .iter()
            .filter(|found| found.height > 0)
            .map(|found| found.entry.amount)
            .collect())
    }

    /// Runs `headwater` in the honest member's folder.
    async fn result_of(&self, arguments: &str) -> Result<Value> {
        let folder = self.devnet.folder(HONEST);
        let arguments = format!("{arguments} --ledger {}", self.devnet.plan().ledger_url());
        let result = tokio::task::spawn_blocking(move || try_run(&folder, &arguments)).await?;
        result.map_err(|error| anyhow!(error))
    }

    async fn complaint_of(&self, arguments: &str) -> Result<String> {
        Ok(self.result_of(arguments).await.err().context("it succeeded")?.to_string())
    }

    async fn save_kit(&self, name: &str) -> Result<()> {
        self.devnet.client(HONEST)?.exit_kit().await?.write(&self.devnet.folder(HONEST).join(name))
    }
}

#[tokio::test]
async fn a_member_leaves_with_a_kit_and_its_keys_through_a_rollback() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    stage.save_kit("old.json").await?;
    let (_, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.save_kit("new.json").await?;

    let dry_run = "exit old.json --key funds.key --dry-run";
    let alone = stage.result_of(dry_run).await?;
    assert_eq!(alone["forecast"]["amount"], "0");
    assert_eq!(alone["forecast"]["blocks_until_paid"], WINDOW_BLOCKS + 2);
    assert!(alone["warnings"].to_string().contains("may exist"));
    let node = stage.devnet.plan().member(HONEST).api_url();
    let helped = stage.result_of(&format!("{dry_run} --ask-node {node},token")).await?;
    assert_eq!(helped["forecast"]["amount"], PAYMENT.to_string());

    stage.kill_nodes();
    let (folder, ledger) = (stage.devnet.folder(HONEST), stage.devnet.plan().ledger_url());
    let at = folder.display();
    let exit = format!(
        "exit {at}/old.json {at}/new.json --key {at}/head.key --ask-node {node},{at}/token"
    );
    assert!(stage.complaint_of(&format!("{exit} --yes")).await?.contains("--fuel-key"));
    let exit = format!("{exit} --fuel-key {at}/fuel.key");
    assert!(stage.complaint_of(&exit).await?.contains("--yes"));

    let confirmed = format!("{exit} --yes --least-snapshot 0 --ledger {ledger}");
    let exiting = background(&confirmed.split(' ').collect::<Vec<_>>(), &folder.join("exit.log"));
    stage.wait_for_dispute(saved).await?;
    stage.devnet.ledger_admin()?.roll_back(Rollback::new(10, Erased::Drop)).await?;
    stage.see_dispute_through(saved).await?;
    let ended = wait_for(None, || async { exiting.exit_status().context("it still runs") }).await?;
    ensure!(ended.success(), "{}", exiting.log_tail());
    assert_eq!(stage.payouts(stage.devnet.address(HONEST)).await?, [PAYMENT]);
    assert_eq!(
        stage.result_of(&exit).await?["amount"],
        PAYMENT.to_string(),
        "a second run reports it"
    );
    Ok(())
}

#[tokio::test]
async fn an_exit_uses_the_data_beside_a_kit_that_lags() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let old = stage.devnet.client(HONEST)?.exit_kit().await?;
    stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    tower.process.kill();
    let dry_run = async |folder: &Path| {
        let kit = folder.join("exit-kit.json");
        old.write(&kit)?;
        stage.result_of(&format!("exit {} --key funds.key --dry-run", kit.display())).await
    };
    let vaults_folder = tower.folder.path().join("data");
    for folder in [&stage.devnet.data_folder(HONEST), &vaults_folder] {
        let result = dry_run(folder).await?;
        assert_eq!(result["forecast"]["amount"], PAYMENT.to_string());
        assert!(!result["warnings"].to_string().contains("cannot be used"), "{result}");
    }

    std::fs::remove_file(vaults_folder.join("vault"))?;
    std::fs::create_dir(vaults_folder.join("vault"))?;
    let result = dry_run(&vaults_folder).await?;
    assert_eq!(result["forecast"]["amount"], "0");
    assert!(result["warnings"].to_string().contains("cannot be used"), "{result}");
    Ok(())
}

#[tokio::test]
async fn an_order_with_no_fuel_is_kept_across_a_restart_and_carried_out_once_it_has_some()
-> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (plan, ledger) = (stage.devnet.plan().member(HONEST), stage.devnet.ledger_client());
    let fuel = read_key(&stage.devnet.folder(HONEST).join("fuel.key"))?;
    let entries = ledger.all_entries(&Address::owner_only(fuel.public()), Asset::COIN).await?;
    let fee = entries.iter().map(|it| it.entry.amount).sum();
    let burning = Body { fee, ..Body::new(entries.iter().map(|it| it.id).collect(), Vec::new()) };
    ledger.offer(&burning.sign([&fuel])).await?;
    stage.devnet.wait_for_status(HONEST, |it| it.ledger.as_ref().unwrap().fuel == 0).await;

    let close = format!("close --yes --url {} --token-file token", plan.api_url());
    assert_fails(&stage.devnet.folder(HONEST), &close, "nothing was done: the fuel key lacks");
    assert_ne!(stage.devnet.client(HONEST)?.status().await?.member.condition, Condition::Closing);
    let close = format!("{close} --despite-low-fuel");
    assert_fails(&stage.devnet.folder(HONEST), &close, "stopped signing, but the fuel key lacks");
    let status = stage.devnet.client(HONEST)?.status().await?.member;
    assert_eq!(status.condition, Condition::Closing);
    let lacking = status.ledger.unwrap().exit_fuel_lacking;
    assert_eq!(lacking, 2 * stage.devnet.plan().spec.terms.dispute_fee);
    stage.kill_nodes();
    stage.devnet.member(HONEST).start()?;

    let address = Address::owner_only(fuel.public());
    stage.devnet.ledger_admin()?.faucet(&[Entry::new(lacking, address)]).await?;
    stage.wait_for_dispute(0).await
}

#[tokio::test]
async fn a_watchtower_beats_a_stale_close_after_its_own_crash() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    tower.process.kill();
    stage.kill_nodes();
    stage.devnet.close_with(CHEAT, stale.clone()).await?;
    stage.wait_for_dispute(stale.number()).await?;

    tower.process.start()?;
    stage.see_dispute_through(saved).await?;
    assert_eq!(stage.payouts(stage.devnet.address(HONEST)).await?, [PAYMENT]);
    tower.process.stop().await?;
    let kit = ExitKit::read(&tower.folder.path().join("data/exit-kit.json"))?;
    assert!(kit.certificate.number() >= saved);
    Ok(())
}

#[tokio::test]
async fn a_groups_watchtower_is_fed_by_each_leader_and_answers_a_stale_close() -> Result<()> {
    let mut plan = Stage::plan_with(Spec { groups: [HONEST].into(), ..spec(3) })?;
    let tower = Watchtower::start(&mut plan).await?;
    let stage = Stage::start(plan).await?;
    let honest = stage.devnet.client(HONEST)?;
    wait_for(None, || async { Ok(honest.hand_over().await?) }).await?;
    // No vote waits for it.
    tower.process.kill();
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    let says_out =
        |is_out| move |it: &Status| it.group.as_ref().is_some_and(|it| it.is_tower_out == is_out);
    stage.devnet.wait_for_status(HONEST, says_out(true)).await;
    tower.process.start()?;
    stage.devnet.wait_for_status(HONEST, says_out(false)).await;
    let has_it = || async {
        let kit = ExitKit::read(&tower.folder.path().join("data/exit-kit.json"))?;
        ensure!(kit.certificate.number() >= saved, "its kit is behind");
        Ok(())
    };
    wait_for(Some(&tower.process), has_it).await?;

    stage.see_the_tower_alone_win(stale, saved).await
}

#[tokio::test]
async fn an_idle_member_notices_a_lost_watchtower_and_fills_its_empty_disk() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    // With its only peers gone, nothing new can be certified.
    stage.devnet.members().filter(|(id, _)| *id != HONEST).for_each(|(_, node)| node.kill());
    tower.process.kill();
    let names_tower =
        |it: &Status| it.obstacle.as_ref().is_some_and(|it| it.contains("watchtower"));
    stage.devnet.wait_for_status(HONEST, names_tower).await;
    let kit = tower.folder.path().join("data/exit-kit.json");
    std::fs::remove_file(tower.folder.path().join("data/vault"))?;
    std::fs::write(&kit, "")?;

    tower.process.start()?;
    let has_it_back = || async {
        ensure!(ExitKit::read(&kit)?.certificate.number() >= saved, "its certificate is old");
        Ok(())
    };
    wait_for(Some(&tower.process), has_it_back).await?;
    stage.see_the_tower_alone_win(stale, saved).await
}

#[tokio::test]
async fn marks_that_cannot_be_rebuilt_hold_up_saves_until_a_later_header_is_final() -> Result<()> {
    let (stage, _tower) = Stage::with_watchtower().await?;
    let net = &stage.devnet;
    let payment = net.prepare(CHEAT, Output::new(PAYMENT, net.address(HONEST))).await?;
    net.member(HONEST).kill();
    std::fs::remove_dir_all(net.data_folder(HONEST))?;
    // What the lost disk had signed, and no peer admits to.
    let (url, token) = net.plan().member(HONEST).tower.as_ref().context("it has a watchtower")?;
    let tower = TowerClient::new(url, token, None)?;
    let mut memory = Memory::of(tower.best().await?.context("it has a certificate")?.into());
    let hidden = memory.highest() + 20;
    (hidden - 10..=hidden).for_each(|number| assert!(memory.mark(number, Hash([7; 32]))));
    let mut connection = tower.connect().await?;
    connection.send(&Contact { memory, ..Contact::default() }).await?;
    assert_eq!(connection.reply().await?.memory.highest(), hidden);

    net.member(HONEST).start()?;
    wait_for_log(net.member(HONEST), "could not be rebuilt").await;
    net.save(CHEAT, &payment).await?;
    let (head, fuel) = (net.plan().manifests[0].head_id(), SecretKey::generate().public());
    let query = ViewQuery { head, fuel, events_after: u64::MAX, known_final: None };
    assert!(net.ledger_client().view(&query, None).await?.final_number >= hidden);
    Ok(())
}

#[tokio::test]
async fn a_member_that_lost_its_disk_and_its_peers_wins_with_its_watchtowers_certificate()
-> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    std::fs::remove_dir_all(stage.devnet.data_folder(HONEST))?;
    let (node, client) = (stage.devnet.member(HONEST), stage.devnet.client(HONEST)?);
    node.start()?;
    let has_it_back = || async {
        ensure!(client.exit_kit().await?.certificate.number() >= saved, "its certificate is old");
        Ok(())
    };
    wait_for(Some(node), has_it_back).await?;

    tower.process.kill();
    stage.devnet.close_with(CHEAT, stale).await?;
    stage.see_dispute_through(saved).await?;
    assert_eq!(stage.payouts(stage.devnet.address(HONEST)).await?, [PAYMENT]);
    Ok(())
}

#[tokio::test]
async fn an_owner_claims_its_page_while_a_flood_holds_up_the_members() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let owner = SecretKey::generate().public();
    stage.pay(Address::owner_only(owner)).await?;
    let node = stage.devnet.plan().member(HONEST).api_url();
    let claim = format!("claim --key funds.key --owner {owner} --url {node} --token-file token");
    assert!(stage.complaint_of(&claim).await?.contains("the head is open"));

    let admin = stage.devnet.ledger_admin()?;
    admin.flood(Flood { fee: 50, blocks: 100_000 }).await?;
    crate::support::end_head(&stage.devnet).await?;
    stage.wait_for_head(|head| head.settled_height.is_some()).await?;
    admin.mine(10).await?;
    assert_eq!(stage.payouts(Address::owner_only(owner)).await?, [0; 0]);
    assert_eq!(stage.result_of(&claim).await?["amount"], PAYMENT.to_string());
    assert_eq!(stage.payouts(Address::owner_only(owner)).await?, [PAYMENT]);
    Ok(())
}

#[tokio::test]
async fn with_no_node_left_pages_are_claimed_from_a_data_folder_or_an_archive() -> Result<()> {
    let mut spec = spec(3);
    (spec.terms.window_blocks, spec.terms.checkpoint_transfers) = (WINDOW_BLOCKS, 1);
    let stage = Stage::start(Plan::new(spec)?).await?;
    let (net, folder) = (&stage.devnet, stage.devnet.folder(HONEST));
    let node = format!("--url {} --token-file token", net.plan().member(HONEST).api_url());
    let owners: Vec<_> = (0..900).map(|_| SecretKey::generate().public()).collect();
    let key = read_key(&net.folder(CHEAT).join("funds.key"))?;
    for (number, some) in owners.chunks(60).enumerate() {
        let coins = net.client(CHEAT)?.entries(&net.address(CHEAT), Default::default()).await?;
        let change = Output::new(coins.entries[0].amount - 60, net.address(CHEAT));
        let outputs = some.iter().map(|&owner| Output::new(1, Address::owner_only(owner)));
        let body = Body::new(vec![coins.entries[0].id], outputs.chain([change]).collect());
        net.save(CHEAT, &body.sign([&key])).await?;
        if number == 0 {
            run(&folder, &format!("archive save early {node}"));
        }
    }
    run(&folder, &format!("archive save books {node}"));
    stage.save_kit("kit.json").await?;
    stage.kill_nodes();
    let kit = ExitKit::read(&folder.join("kit.json"))?;
    let (saved, data) = (kit.certificate.number(), net.data_folder(CHEAT));
    let from_data = format!("--data {} --manifest manifest.json", data.display());
    let claim = |owner: usize, from: &str| {
        format!("claim --key funds.key --owner {} {from}", owners[owner])
    };
    assert!(stage.complaint_of(&claim(0, &from_data)).await?.contains("the head is open"));
    let exiting = stage
        .result_of("exit kit.json --key funds.key --fuel-key fuel.key --yes --least-snapshot 0");
    let (left, ()) = tokio::try_join!(exiting, stage.see_dispute_through(saved))?;
    assert_eq!(left["pages_unpaid"], 4);

    let paid = async |owner: usize| stage.payouts(Address::owner_only(owners[owner])).await;
    let before = files_in(&data)?;
    assert!(stage.complaint_of(&claim(0, "--archive early")).await?.contains("only as far as"));
    assert_eq!(stage.result_of(&claim(0, &from_data)).await?["page"], 0);
    assert_eq!(stage.result_of(&claim(300, "--archive books")).await?["page"], 1);
    assert_eq!((paid(0).await?, paid(300).await?, paid(899).await?), (vec![1], vec![1], vec![]));
    let all = stage.result_of(&format!("claim --key funds.key --all {from_data}")).await?;
    assert_eq!(
        (&all["owners"], paid(600).await?, paid(899).await?),
        (&900.into(), vec![1], vec![1])
    );
    assert!(files_in(&data)? == before, "the data folder was changed");
    Ok(())
}

/// Those directly in it.
fn files_in(folder: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let paths =
        std::fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    let read = |path: PathBuf| Ok((path.clone(), std::fs::read(path)?));
    paths.into_iter().filter(|path| path.is_file()).map(read).collect()
}

#[tokio::test]
async fn a_watchtowers_token_is_replaced_with_no_restart_and_a_scraper_needs_none() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let file = tower.folder.path().join("data/token");
    std::fs::remove_file(&file)?;
    headwater_http::Token::create(&file)?;
    tower.process.signal(Signal::HUP);
    wait_for_log(stage.devnet.member(HONEST), "401").await;
    std::fs::copy(&file, stage.devnet.folder(HONEST).join("tower.token"))?;
    stage.pay(stage.devnet.address(HONEST)).await?;

    let (url, _) = stage.devnet.plan().member(HONEST).tower.as_ref().context("it has one")?;
    let scraper = headwater_http::client_builder(url, None)?.build()?;
    let is_ready = || async {
        let metrics = scraper.get(format!("{url}/metrics")).send().await?.text().await?;
        anyhow::ensure!(metrics.contains("\nheadwater_tower_ready 1\n"), "{metrics}");
        Ok(())
    };
    wait_for(Some(&tower.process), is_ready).await
}
