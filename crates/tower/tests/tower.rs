//! The watchtower, the exit and the claim against a real ledger service. The head is scripted, and
//! blocks are made only on command.

use std::sync::Arc;
use std::time::Duration;

use headwater_claim::pay_page;
use headwater_files::ExitKit;
use headwater_format::{
    Asset, Certificate, Entry, Hash, Operation, OwnerTotal, SecretKey, TransferId, encode,
};
use headwater_guard::fuel_plan;
use headwater_http::TlsFiles;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger_net::{
    Erased, Flood, LedgerAdmin, LedgerClient, LedgerServer, Rollback, ServerOptions,
    TransferStatus, Views,
};
use headwater_marks::{Contact, Memory, Reply};
use headwater_tower::{Exit, Step, Tower, TowerClient, TowerConfig, TowerStatus};
use tempfile::TempDir;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

const TOKEN: &str = "a-token-for-the-watchtower";
const WINDOW: u64 = headwater_format::limits::MIN_WINDOW_BLOCKS;

struct Stage {
    folder: TempDir,
    ledger: LedgerClient,
    admin: LedgerAdmin,
    head: TestHead,
    /// Member 0 has 1000.
    stale: Certificate,
    /// It has paid 400 of that to member 1.
    newest: Certificate,
}

impl Stage {
    async fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut options = ServerOptions::new(folder.path().join("ledger"));
        (options.id, options.config.block_ms) = (Some(LEDGER_ID), 3_600_000);
        let server = LedgerServer::bind(options).await.unwrap();
        let ledger = LedgerClient::new(&server.url(), None).unwrap();
        let admin = ledger.admin(server.admin_token().clone());
        tokio::spawn(server.run(std::future::pending()));

        let mut head = TestHead::new(LEDGER_ID, 0, 3, testkit::terms());
        let first = head.certify();
        let mut stage = Self { folder, ledger, admin, head, stale: first.clone(), newest: first };
        stage.post(stage.head.open()).await;
        let deposit = stage.post(stage.head.deposit(0, 1000, 100)).await;
        let sync = stage.head.absorb(&[deposit]);
        stage.post(sync).await;
        stage.admin.mine(10).await.unwrap();
        stage.head.credit(0, 1000);
        stage.stale = stage.head.certify();
        stage.head.pay(0, 1, 400);
        stage.newest = stage.head.certify();
        stage
    }

    /// Member 0 gets `operation` into the next block.
    async fn post(&self, operation: Operation) -> TransferId {
        let (key, fee) = (&self.head.members[0].head, testkit::terms().dispute_fee);
        let amount = fee + operation.locked_value().of(Asset::COIN) as u64;
        let inputs = self.admin.faucet(&[Entry::new(amount, testkit::address(key))]).await.unwrap();
        let body = headwater_format::Body::new(inputs, Vec::new());
        let transfer =
            headwater_format::Body { fee, operation: Some(operation.into()), ..body }.sign([key]);
        self.ledger.offer(&transfer).await.unwrap();
        self.admin.mine(1).await.unwrap();
        transfer.id()
    }

    async fn fuel(&self, label: &str) -> SecretKey {
        let key = testkit::key(label, 0);
        let entry = |amount| Entry::new(amount, testkit::address(&key));
        let entries: Vec<_> = fuel_plan(&testkit::terms()).into_iter().map(entry).collect();
        self.admin.faucet(&entries).await.unwrap();
        key
    }

    /// Waits for an offer, then makes this many blocks.
    async fn mine_offer(&self, blocks: u64) {
        until(async || self.ledger.info().await.unwrap().queued > 0).await;
        self.admin.mine(blocks).await.unwrap();
    }

    async fn balance(&self, key: &SecretKey) -> u64 {
        let entries = self.ledger.all_entries(&testkit::address(key), Asset::COIN).await.unwrap();
        entries.iter().map(|found| found.entry.amount).sum()
    }

    async fn start_tower(&self, tls: Option<TlsFiles>) -> RunningTower {
        let tower = self.start_tower_with(self.fuel("tower").await, tls).await;
        // A new ledger does not know the age of its first block.
        until(async || tower.status().await.ledger_height.is_some()).await;
        self.admin.mine(1).await.unwrap();
        tower
    }

    async fn start_tower_with(&self, fuel_key: SecretKey, tls: Option<TlsFiles>) -> RunningTower {
        let config = TowerConfig {
            manifest: self.head.manifest.clone(),
            fuel_key,
            ledger: self.ledger.clone(),
            data: self.folder.path().join("tower"),
            release: headwater_release::with_protocol(1),
            listen: ([127, 0, 0, 1], 0).into(),
            tls: tls.clone(),
            token: tokio::sync::watch::channel(Some(TOKEN.parse().unwrap())).1,
        };
        let tower = Tower::bind(config).await.unwrap();
        let (url, (stop, stopped)) = (tower.url(), oneshot::channel());
        let ca_file = tls.as_ref().map(|tls| &*tls.certificate);
        let client = TowerClient::new(&url, TOKEN, ca_file).unwrap();
        RunningTower {
            data: self.folder.path().join("tower"),
            http: headwater_http::client_builder(&url, ca_file).unwrap().build().unwrap(),
            url,
            client,
            stop,
            task: tokio::spawn(tower.run(async { _ = stopped.await })),
        }
    }
}

struct RunningTower {
    data: std::path::PathBuf,
    url: String,
    http: reqwest::Client,
    client: TowerClient,
    stop: oneshot::Sender<()>,
    task: JoinHandle<anyhow::Result<Option<headwater_release::Image>>>,
}

impl RunningTower {
    async fn status(&self) -> TowerStatus {
        let request = self.http.get(format!("{}/v1/status", self.url)).bearer_auth(TOKEN);
        request.send().await.unwrap().json().await.unwrap()
    }

    async fn put(&self, certificate: &Certificate) -> anyhow::Result<()> {
        let request = self.http.put(format!("{}/v1/certificate", self.url)).bearer_auth(TOKEN);
        let response = request.body(encode(certificate)).send().await?;
        anyhow::ensure!(response.status() == 204, response.text().await?);
        Ok(())
    }

    async fn contact(&self, memory: &Memory) -> Reply {
        let mut connection = self.client.connect().await.unwrap();
        connection.send(&Contact { memory: memory.clone(), ..Contact::default() }).await.unwrap();
        connection.reply().await.unwrap()
    }

    /// As a member does, tries until it is acknowledged.
    async fn supply(&self, certificate: &Certificate) {
        until(async || self.put(certificate).await.is_ok()).await;
    }

    /// A process's end would free its locks. Here a read or write may hold them a little longer.
    async fn stop(self) {
        drop((self.http, self.client, self.stop));
        self.task.await.unwrap().unwrap();
        for locked in [self.data.clone(), self.data.join("certificates")] {
            let Ok(file) = std::fs::File::open(locked) else { continue };
            until(async || file.try_lock().is_ok()).await;
        }
    }
}

async fn until(is_done: impl AsyncFn() -> bool) {
    let polling = async {
        while !is_done().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), polling).await.expect("it never happened");
}

#[tokio::test]
async fn a_watchtower_keeps_only_its_members_highest_valid_certificate() {
    let stage = Stage::new().await;
    let path = |name| stage.folder.path().join(name);
    let tls = TlsFiles { certificate: path("tower.pem"), key: path("tower.key") };
    tls.create_self_signed(&["127.0.0.1".into()]).unwrap();
    let tower = stage.start_tower(Some(tls.clone())).await;
    assert_eq!(tower.client.best().await.unwrap(), None);

    let stranger = TowerClient::new(&tower.url, "not-the-token", Some(&tls.certificate)).unwrap();
    assert!(stranger.connect().await.err().unwrap().to_string().contains("401"));
    assert!(stranger.best().await.unwrap_err().to_string().contains("401"));
    let mut forged = stage.newest.clone();
    forged.header.number += 1;
    assert!(tower.put(&forged).await.unwrap_err().to_string().contains("signature"));
    tower.supply(&stage.newest).await;
    tower.put(&stage.stale).await.unwrap();
    drop(stranger);
    tower.stop().await;

    assert_eq!(ExitKit::read(&path("tower/exit-kit.json")).unwrap().certificate, stage.newest);
    let tower = stage.start_tower(None).await;
    assert_eq!(tower.client.best().await.unwrap(), Some(stage.newest));
}

#[tokio::test]
async fn a_watchtower_that_is_not_ready_is_still_healthy_to_its_supervisor() {
    let stage = Stage::new().await;
    let tower = stage.start_tower_with(SecretKey::generate(), None).await;
    for (probe, status) in [("healthz", 200), ("readyz", 503)] {
        let reply = tower.http.get(format!("{}/{probe}", tower.url)).send().await;
        assert_eq!(reply.unwrap().status(), status, "{probe}");
    }
}

#[tokio::test]
async fn a_watchtower_keeps_marks_through_a_restart_and_refuses_a_second_hash() {
    let stage = Stage::new().await;
    let next = stage.newest.number() + 1;
    let [mut first, mut second] = [(); 2].map(|()| Memory::of(stage.newest.clone().into()));
    first.mark(next, Hash([1; 32]));
    second.mark(next, Hash([2; 32]));
    let tower = stage.start_tower(None).await;
    assert_eq!(tower.contact(&first).await.memory, first);
    tower.stop().await;

    let tower = stage.start_tower(None).await;
    assert_eq!(tower.contact(&Memory::default()).await.memory, first);
    assert_eq!(tower.contact(&second).await.memory, first);
    second.recall(&first);
    assert_eq!(tower.contact(&second).await.memory, second);
    assert!(second.doubt().is_some());
}

#[tokio::test]
async fn a_watchtower_that_is_behind_the_ledger_is_not_ready_until_its_member_makes_contact() {
    let stage = Stage::new().await;
    let tower = stage.start_tower(None).await;
    let is_behind = async || tower.status().await.obstacle.is_some_and(|it| it.contains("behind"));
    until(is_behind).await;
    assert_eq!(tower.contact(&Memory::of(stage.newest.clone().into())).await.obstacle, None);
    assert_eq!(tower.status().await.obstacle, None);
}

#[tokio::test]
async fn a_watchtower_that_could_not_win_a_dispute_keeps_a_certificate_without_vouching() {
    let mut stage = Stage::new().await;
    let tower = stage.start_tower_with(testkit::key("late", 0), None).await;
    let refusal = async |tower: &RunningTower, certificate| {
        tower.put(certificate).await.unwrap_err().to_string()
    };
    until(async || refusal(&tower, &stage.newest).await.contains("reserve")).await;
    assert_eq!(tower.client.best().await.unwrap().as_ref(), Some(&stage.newest));
    stage.fuel("late").await;
    stage.admin.mine(11).await.unwrap();
    tower.supply(&stage.newest).await;
    tower.stop().await;

    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    stage.ledger = LedgerClient::new(&url, None).unwrap();
    let tower = stage.start_tower_with(testkit::key("late", 0), None).await;
    assert!(refusal(&tower, &stage.newest).await.contains("main ledger"));
}

#[tokio::test]
async fn a_watchtower_contests_as_soon_as_a_certificate_arrives_and_again_after_a_rollback() {
    let stage = Stage::new().await;
    let tower = stage.start_tower(None).await;
    stage.post(stage.head.close(0, Some(stage.stale.clone()))).await;
    tower.supply(&stage.newest).await;
    stage.mine_offer(1).await;
    stage.admin.roll_back(Rollback::new(1, Erased::Drop)).await.unwrap();
    stage.mine_offer(WINDOW).await;
    stage.mine_offer(1).await;
    assert_eq!(stage.balance(&stage.head.members[1].funds).await, 400);
}

#[tokio::test]
async fn an_exit_does_what_it_forecast_and_outlasts_rollbacks() {
    let stage = Stage::new().await;
    let (manifest, funds) = (&stage.head.manifest, &stage.head.members[1].funds);
    let (ledger, fuel) = (&stage.ledger, stage.fuel("exit").await);
    assert!(Exit::new(ledger.clone(), manifest.clone(), fuel.clone(), fuel.clone()).await.is_err());
    let exit = Exit::new(ledger.clone(), manifest.clone(), funds.clone(), fuel).await.unwrap();
    let forecast = exit.forecast(&stage.newest).await.unwrap();
    assert_eq!((forecast.amount, forecast.blocks_until_paid), (400, WINDOW + 2));
    assert_eq!(forecast.steps, [Step::Close, Step::Settle]);

    let (_best, best) = watch::channel(Some(Arc::new(stage.newest.clone())));
    let ledger_does = async {
        for blocks in [WINDOW + 1, 10] {
            stage.mine_offer(1).await;
            stage.admin.roll_back(Rollback::new(1, Erased::Drop)).await.unwrap();
            stage.mine_offer(blocks).await;
        }
        stage.admin.mine(1).await.unwrap();
    };
    let (paid, ()) = tokio::join!(exit.run(best, |_| {}), ledger_does);
    let paid = paid.unwrap();
    assert_eq!(
        (paid.snapshot, paid.amount, paid.blocks_until_final),
        (stage.newest.number(), 400, 0)
    );
    assert_eq!(stage.balance(funds).await, 400);
}

#[tokio::test]
async fn an_owner_claims_its_page_through_a_flood() {
    let mut stage = Stage::new().await;
    let (owner, payer) = (testkit::key("owner", 0), stage.fuel("payer").await);
    let page = stage.head.set_owners(0, &[OwnerTotal::new(owner.public(), 77)]).remove(0);
    stage.head.header.last = true;
    let settle = Operation::Settle { head: stage.head.id, last: Some(stage.head.certify()) };
    stage.post(settle).await;
    stage.admin.flood(Flood { fee: 50, blocks: 100 }).await.unwrap();
    stage.admin.mine(10).await.unwrap();

    let mut views = Views::new(&stage.ledger, &stage.head.manifest, payer.public());
    let mut forged = page.clone();
    forged.owners[0].total += 1;
    assert!(pay_page(&mut views, &forged, &payer, 100).await.is_err());
    let ledger_does = async {
        stage.mine_offer(1).await;
        until(async || stage.admin.mine(1).await.is_err()).await;
    };
    tokio::select! { claimed = pay_page(&mut views, &page, &payer, 100) => claimed.unwrap(), () = ledger_does => panic!("the ledger stopped") }
    assert_eq!(stage.balance(&owner).await, 77);
}

#[tokio::test]
async fn a_claim_whose_payment_a_rollback_moves_is_final_only_with_its_new_block() {
    let mut stage = Stage::new().await;
    let (owner, payer) = (testkit::key("owner", 0), stage.fuel("payer").await);
    let owners = [OwnerTotal::new(owner.public(), 77)];
    let page = stage.head.set_owners(0, &owners).remove(0);
    stage.head.header.last = true;
    let settle = Operation::Settle { head: stage.head.id, last: Some(stage.head.certify()) };
    stage.post(settle).await;
    stage.admin.mine(10).await.unwrap();

    let mut views = Views::new(&stage.ledger, &stage.head.manifest, payer.public());
    let paid = std::sync::OnceLock::new();
    // The claim has time to see each tip, or it would wait longer than it must in any case.
    let linger = || tokio::time::sleep(Duration::from_millis(50));
    let ledger_does = async {
        stage.mine_offer(1).await;
        let block = stage.ledger.blocks(stage.ledger.info().await.unwrap().height).await.unwrap();
        let payment = paid.get_or_init(|| (*block[0].transactions[0].transfer).clone());
        linger().await;
        stage.admin.mine(8).await.unwrap();
        let mut rollback = Rollback::new(9, Erased::Drop);
        rollback.fork[8].push(payment.clone());
        stage.admin.roll_back(rollback).await.unwrap();
        loop {
            linger().await;
            stage.admin.mine(1).await.unwrap();
        }
    };
    tokio::select! { claimed = pay_page(&mut views, &page, &payer, 100) => claimed.unwrap(), () = ledger_does => {} }
    let status = stage.ledger.transfer(paid.get().unwrap().id()).await.unwrap();
    assert!(matches!(status, TransferStatus::Included { is_final: true, .. }), "{status:?}");
}

/// Makes blocks, with time for offers between them. Returns how many transactions they had.
async fn disputes_in(stage: &Stage, blocks: usize, mut before_each: impl AsyncFnMut()) -> usize {
    let from = stage.ledger.info().await.unwrap().height + 1;
    for _ in 0..blocks {
        before_each().await;
        tokio::time::sleep(Duration::from_millis(30)).await;
        stage.admin.mine(1).await.unwrap();
    }
    stage.ledger.blocks(from).await.unwrap().iter().map(|block| block.transactions.len()).sum()
}

#[tokio::test]
async fn a_watchtower_pays_for_no_stream_of_certificates_and_still_ends_on_the_last() {
    let stage = Stage::new().await;
    let (tower, mut head) = (stage.start_tower(None).await, stage.head.clone());
    tower.supply(&stage.stale).await;
    stage.post(stage.head.close(0, Some(stage.stale.clone()))).await;
    until(async || tower.status().await.phase.is_some_and(|it| it.contains("closed"))).await;
    tower.supply(&head.certify()).await;
    stage.mine_offer(1).await;
    assert_eq!(disputes_in(&stage, 8, async || tower.supply(&head.certify()).await).await, 0);
    stage.admin.mine(WINDOW / 2).await.unwrap();
    stage.mine_offer(1).await;
    let on_ledger = stage.ledger.head(head.id).await.unwrap().unwrap();
    assert_eq!(on_ledger.certificate.number(), head.header.number);
}

#[tokio::test]
async fn an_exit_that_may_not_close_leaves_the_head_open_if_a_rollback_erases_the_close() {
    let stage = Stage::new().await;
    stage.post(stage.head.close(0, Some(stage.stale.clone()))).await;
    let (manifest, funds) = (stage.head.manifest.clone(), stage.head.members[1].funds.clone());
    let exit =
        Exit::new(stage.ledger.clone(), manifest, funds, stage.fuel("exit").await).await.unwrap();
    let (exit, (_best, best)) =
        (exit.without_closing(), watch::channel(Some(stage.newest.clone().into())));
    let ledger_does = async {
        stage.mine_offer(1).await;
        stage.admin.roll_back(Rollback::new(2, Erased::Drop)).await.unwrap();
        assert_eq!(disputes_in(&stage, 5, async || {}).await, 0);
    };
    tokio::select! { ended = exit.run(best, |_| {}) => panic!("{ended:?}"), () = ledger_does => {} }
}

/// A joiner's node hands on the ledger's certificate, before any member has approved.
#[tokio::test]
async fn a_watchtower_pledges_nothing_for_a_mere_proposal() {
    let mut stage = Stage::new().await;
    stage.head.manifest = stage.head.manifest.amended();
    let tower = stage.start_tower(None).await;
    tower.supply(&stage.newest).await;
    for _ in 0..5 {
        stage.admin.mine(1).await.unwrap();
        let height = stage.ledger.info().await.unwrap().height;
        until(async || tower.status().await.ledger_height == Some(height)).await;
    }
    let key = tower.status().await.fuel_key.unwrap();
    assert_eq!(stage.ledger.heads_served_by(key).await.unwrap(), []);
}

/// Commands refuse only the keys that the ledger lists.
#[tokio::test]
async fn the_ledger_lists_a_watchtowers_fuel_key_until_its_firm_has_left() {
    let mut stage = Stage::new().await;
    let (tower, ledger) = (stage.start_tower(None).await, stage.ledger.clone());
    let (key, id) = (tower.status().await.fuel_key.unwrap(), stage.head.id);
    let is_listed = async || ledger.heads_served_by(key).await.unwrap() == [id];
    tower.supply(&stage.newest).await;
    stage.admin.mine(1).await.unwrap();
    until(&is_listed).await;
    for has_left in [false, true] {
        let mut next = stage.head.manifest.amended();
        next.terms.window_blocks += 1;
        stage.head.certify_at(Some(headwater_format::Changing::Announcing { next: next.hash() }));
        let sync = stage.head.absorb(&[]);
        stage.post(sync).await;
        stage.post(Operation::Amend { manifest: next.alone() }).await;
        let first = stage.head.turn(next, stage.head.members.clone());
        if !has_left {
            tower.supply(&first).await;
        }
        let sync = stage.head.absorb(&[]);
        stage.post(sync).await;
        stage.admin.mine(10).await.unwrap();
        let height = ledger.info().await.unwrap().height;
        until(async || tower.status().await.ledger_height == Some(height)).await;
        until(async || is_listed().await != has_left).await;
    }
}

#[tokio::test]
async fn a_former_members_exit_ends_if_the_others_have_raised_the_fee() {
    let mut stage = Stage::new().await;
    let (first, mut stayers) = (stage.head.manifest.clone(), stage.head.members.clone());
    let leaver = stayers.pop().unwrap();
    for fees in [1, 2] {
        let mut next = stage.head.manifest_with(&stayers);
        next.terms.dispute_fee *= fees;
        stage.head.certify_at(Some(headwater_format::Changing::Announcing { next: next.hash() }));
        let sync = stage.head.absorb(&[]);
        stage.post(sync).await;
        stage.post(Operation::Amend { manifest: next.alone() }).await;
        stage.head.turn(next, stayers.clone());
    }
    let last = stage.head.certify();
    stage.post(stage.head.close(0, Some(last))).await;

    let exit = Exit::new(stage.ledger.clone(), first, leaver.funds, stage.fuel("exit").await);
    let (exit, (_best, best)) = (exit.await.unwrap(), watch::channel(Some(stage.newest.into())));
    let refusal = exit.run(best, |_| panic!("it waits for a settlement")).await.unwrap_err();
    assert!(refusal.to_string().contains("raised the dispute fee"), "{refusal}");
}

#[tokio::test]
async fn it_vouches_for_no_snapshot_under_a_fee_that_it_could_not_pay() {
    let mut stage = Stage::new().await;
    let tower = stage.start_tower(None).await;
    let mut next = stage.head.manifest.amended();
    next.terms.dispute_fee *= 1000;
    let step = headwater_format::Changing::Announcing { next: next.hash() };
    let announcing = stage.head.certify_at(Some(step));
    let sync = stage.head.absorb(&[]);
    stage.post(sync).await;
    stage.post(Operation::Amend { manifest: next.alone() }).await;
    stage.admin.mine(10).await.unwrap();
    until(async || tower.put(&announcing).await.is_ok()).await;

    let turned = stage.head.turn(next.clone(), stage.head.members.clone());
    until(async || {
        (tower.put(&turned).await, tower.status().await).1.snapshot == Some(turned.number())
    })
    .await;
    let refusal = tower.put(&turned).await.unwrap_err().to_string();
    assert!(refusal.contains("amended dispute fee"), "{refusal}");

    let address = testkit::address(&testkit::key("tower", 0));
    let entries = fuel_plan(&next.terms).into_iter().map(|amount| Entry::new(amount, address));
    stage.admin.faucet(&Vec::from_iter(entries)).await.unwrap();
    stage.admin.mine(11).await.unwrap();
    until(async || tower.put(&turned).await.is_ok()).await;
}

#[tokio::test]
async fn a_watchtower_that_can_read_neither_vault_nor_kit_at_its_start_waits_for_them() {
    let stage = Stage::new().await;
    let tower = stage.start_tower(None).await;
    tower.supply(&stage.newest).await;
    tower.stop().await;
    let path = |name: &str| stage.folder.path().join("tower").join(name);
    std::fs::remove_file(path("exit-kit.json")).unwrap();
    std::fs::rename(path("vault"), path("aside")).unwrap();
    std::os::unix::fs::symlink(path("vault"), path("vault")).unwrap();

    let tower = stage.start_tower(None).await;
    std::fs::rename(path("aside"), path("vault")).unwrap();
    until(async || tower.status().await.snapshot == Some(stage.newest.number())).await;
}

#[tokio::test]
async fn an_exit_waits_out_a_gateway_that_limits_its_rate() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
    let gateway = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let ledger =
        LedgerClient::new(&format!("http://{}", gateway.local_addr().unwrap()), None).unwrap();
    let refuse_a_few = async {
        for _ in 0..4 {
            let (mut socket, _) = gateway.accept().await.unwrap();
            _ = socket.read(&mut [0; 4096]).await;
            _ = socket
                .write_all(b"HTTP/1.1 429 Busy\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
                .await;
            _ = socket.read_to_end(&mut Vec::new()).await;
        }
    };
    let key = head.members[0].head.clone();
    tokio::select! {
        exit = Exit::new(ledger, head.manifest, key.clone(), key) => panic!("it gave up: {:?}", exit.err()),
        () = refuse_a_few => {}
    }
}

/// An exit that has made its forecast with this kit, and whose key a turn has then replaced.
async fn overtaken_exit() -> (Stage, Exit, Certificate) {
    let mut stage = Stage::new().await;
    let (manifest, mut members) = (stage.head.manifest.clone(), stage.head.members.clone());
    let old_key = std::mem::replace(&mut members[1].head, testkit::key("new head", 1));
    let next = stage.head.manifest_with(&members);
    let step = headwater_format::Changing::Announcing { next: next.hash() };
    let kit = stage.head.certify_at(Some(step));
    let sync = stage.head.absorb(&[]);
    stage.post(sync).await;
    stage.post(Operation::Amend { manifest: next.alone() }).await;
    stage.admin.mine(10).await.unwrap();
    let exit =
        Exit::new(stage.ledger.clone(), manifest, old_key, stage.fuel("exit").await).await.unwrap();
    exit.forecast(&kit).await.unwrap();

    stage.head.turn(next, members);
    let sync = stage.head.absorb(&[]);
    stage.post(sync).await;
    (stage, exit, kit)
}

#[tokio::test]
async fn an_exit_with_a_replaced_key_waits_for_a_close_that_a_rollback_has_erased() {
    let (stage, exit, kit) = overtaken_exit().await;
    stage.post(stage.head.close(0, None)).await;
    let (_best, best) = watch::channel(Some(kit.into()));
    let (is_open, mut seen) = watch::channel(None);
    let run = exit.run(best, |now| _ = is_open.send(Some(now.steps.contains(&Step::Close))));
    let ledger_does = async {
        seen.wait_for(|it| *it == Some(false)).await.unwrap();
        stage.admin.roll_back(Rollback::new(1, Erased::Drop)).await.unwrap();
        stage.admin.mine(1).await.unwrap();
        seen.wait_for(|it| *it == Some(true)).await.unwrap();
    };
    tokio::select! { ended = run => panic!("{ended:?}"), () = ledger_does => {} }
}

#[tokio::test]
async fn an_exit_whose_key_a_turn_replaces_before_its_close_lands_says_so() {
    let (_stage, exit, kit) = overtaken_exit().await;
    let (_best, best) = watch::channel(Some(kit.into()));
    let ended = exit.run(best, |_| panic!("it waits for a close that it cannot send")).await;
    assert!(ended.is_err_and(|it| it.to_string().contains("give the funds key")));
}

#[tokio::test]
async fn an_exit_goes_by_the_terms_of_the_close() {
    let mut stage = Stage::new().await;
    let (manifest, key) = (stage.head.manifest.clone(), stage.head.members[1].funds.clone());
    let mut next = manifest.amended();
    next.terms.window_blocks *= 2;
    let step = headwater_format::Changing::Announcing { next: next.hash() };
    let kit = stage.head.certify_at(Some(step));
    let sync = stage.head.absorb(&[]);
    stage.post(sync).await;
    stage.post(Operation::Amend { manifest: next.alone() }).await;
    stage.admin.mine(10).await.unwrap();
    stage.post(stage.head.close(0, None)).await;
    let exit = Exit::new(stage.ledger.clone(), manifest.clone(), key.clone(), key).await.unwrap();
    assert_eq!(exit.manifest().get().terms, next.terms);
    let forecast = exit.forecast(&kit).await.unwrap();
    assert_eq!(forecast.blocks_until_paid, manifest.terms.window_blocks + 1);
}
