//! History on real members: lost disks, object stores, and a limit on its age.

mod ends;
mod gaps;
mod new_disks;
mod s3;
mod stays;
mod stored_checkpoints;
mod stores;
mod versions;
mod volumes;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use headwater_client::api::{Condition, ErrorCode, HistoryStatus, PaymentsQuery, Status};
use headwater_devnet::{Plan, Ports, Process, Spec, wait_for};
use headwater_files::{Readers, write_new};
use headwater_format::{Address, Answer, Body, EntryId, Output, PublicKey, Transfer, encode};

use crate::support::*;

const PAYEES: u64 = 110;

/// A pair of members with the shortest log, and the first transfer that they saved.
struct Pair {
    net: Net,
    first: (Transfer, u64),
    /// Member 0's money: all of its deposit but the first payment.
    coins: Vec<EntryId>,
}

impl Pair {
    /// `table` is member 0's `[history]`.
    async fn start(table: impl FnOnce(&Path) -> String) -> Self {
        let mut table = Some(table);
        Self::start_in(spec(2), |folder, _| table.take().unwrap()(folder)).await
    }

    /// `table` gets each machine of member 0, and its folder.
    async fn start_in(mut spec: Spec, mut table: impl FnMut(&Path, usize) -> String) -> Self {
        (spec.history_mib, spec.terms.checkpoint_transfers) = (Some(16), 200);
        let net = Net::lay_out(Plan::new(spec).unwrap());
        for machine in net.plan().machines(member(0)) {
            let folder = net.machine_folder(machine.machine_id());
            let text = std::fs::read_to_string(folder.join("node.toml")).unwrap();
            let text = format!("{text}\n{}", table(&folder, machine.machine));
            std::fs::write(folder.join("node.toml"), text).unwrap();
        }
        net.start_ledger().await.unwrap();
        net.start_members().unwrap();
        net.fund().await;
        let payment = Output::new(1, net.address(member(1)));
        let transfer = net.prepare(member(0), payment).await.unwrap();
        let snapshot = net.save(member(0), &transfer).await.unwrap();
        let coins = vec![EntryId::of_output(transfer.id(), 1)];
        Self { net, first: (transfer, snapshot), coins }
    }

    /// Saves `count` transfers of 15 KB, which do not compress. Each spends the last one's outputs,
    /// as a state that grows as fast as the log puts checkpoints off.
    async fn trade(&mut self, count: usize) {
        let client = self.net.client(member(0)).unwrap();
        for _ in 0..count {
            let transfer = self.next_transfer();
            let deadline = tokio::time::Instant::now() + Duration::from_secs(120);
            let answer = client.deliver(&encode(&transfer), deadline).await.unwrap();
            assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
        }
    }

    fn next_transfer(&mut self) -> Transfer {
        let (own, key) =
            (self.net.address(member(0)), &self.net.plan().member(member(0)).funds_key);
        let payee = |_| {
            let address = Address { account: Some(PublicKey(rand::random())), ..own };
            Output { reference: rand::random::<[u8; 32]>().into(), ..Output::new(1, address) }
        };
        let change = Output::new(DEPOSIT - 1 - PAYEES, own);
        let outputs = [change].into_iter().chain((0..PAYEES).map(payee)).collect();
        let transfer = Body::new(std::mem::take(&mut self.coins), outputs).sign([key]);
        self.coins = (0..=PAYEES).map(|at| EntryId::of_output(transfer.id(), at as _)).collect();
        transfer
    }

    async fn trade_until(&mut self, is_enough: impl Fn(&Self) -> bool) {
        for _ in 0..120 {
            if is_enough(self) {
                return;
            }
            self.trade(50).await;
        }
        panic!("6,000 transfers were not enough");
    }

    /// Whether the member's history has a file that starts at snapshot 1.
    fn has_first(&self, index: usize, suffix: &str) -> bool {
        let files = files_in(&self.net.data_folder(member(index)).join("history"), suffix);
        files.iter().any(|path| starts_at_1(path))
    }

    fn is_log_cut(&self, index: usize) -> bool {
        let logs = files_in(&self.net.data_folder(member(index)), "");
        // A segment that was cut can stay as a spare, but its index goes.
        let oldest = logs.iter().filter_map(|it| name(it).strip_prefix("index-")).min();
        oldest.is_some_and(|oldest| oldest > "000000000005")
    }

    async fn outgrow_the_logs(&mut self) {
        self.trade_until(|pair| pair.is_log_cut(0) && pair.is_log_cut(1)).await;
    }

    /// Every kind of question about the first transfer gets its final answer in the end.
    async fn assert_remembers(&self, index: usize) {
        let (client, (transfer, snapshot)) = (self.net.client(member(index)).unwrap(), &self.first);
        let saved = Answer::Saved { snapshot: *snapshot };
        let ask = || async {
            for answer in [
                client.lookup(transfer.id()).await?,
                client.submit(&encode(transfer), Duration::from_secs(10)).await?,
            ] {
                assert!(!matches!(answer, Answer::Rejected(_)), "{answer:?}");
                ensure!(answer == saved, "{answer:?}");
            }
            let receipt = client.receipt(transfer.id()).await?;
            assert_eq!(receipt.verify(&self.net.plan().manifests[0], None), Ok(*snapshot));
            let feed = client.payments(&self.net.address(member(1)), &Default::default()).await?;
            ensure!(feed.payments.iter().any(|payment| payment.id == transfer.id()));
            Ok(())
        };
        wait_for(Some(self.net.member(member(index))), ask).await.unwrap();
    }

    async fn assert_restored_from_store(&mut self) {
        self.store_all_that_the_logs_lack().await;
        self.lose_all_but_the_store();
        for index in [0, 1] {
            self.assert_remembers(index).await;
        }
    }

    async fn store_all_that_the_logs_lack(&mut self) {
        self.outgrow_the_logs().await;
        self.trade_until(|pair| pair.has_first(0, ".stored") && !pair.has_first(0, ".part")).await;
        self.assert_remembers(0).await;
        let written = self.net.client(member(1)).unwrap().status().await.unwrap().member.saved;
        self.trade_until(|pair| {
            let stored = files_in(&pair.net.data_folder(member(0)).join("history"), ".stored");
            stored.iter().any(|path| name(path) > &*format!("{written:012}"))
        })
        .await;
        // On a slow machine, uploads can fall behind what the peer has cut from its log.
        let history = self.net.data_folder(member(0)).join("history");
        self.until(|| newest_in(&history, ".stored") >= newest_in(&history, ".part")).await;
    }

    /// Member 0 loses its disk, and member 1 its history, so only the store has the first transfer.
    fn lose_all_but_the_store(&self) {
        let net = &self.net;
        net.members().for_each(|(_, process)| process.kill());
        std::fs::remove_dir_all(net.data_folder(member(0))).unwrap();
        std::fs::remove_dir_all(net.data_folder(member(1)).join("history")).unwrap();
        net.members().for_each(|(_, process)| process.start().unwrap());
    }
}

fn name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

fn starts_at_1(path: &Path) -> bool {
    name(path).starts_with("000000000001-")
}

fn files_in(folder: &Path, suffix: &str) -> Vec<PathBuf> {
    let all = folder.read_dir().into_iter().flatten().flatten().map(|file| file.path());
    all.filter(|path| name(path).ends_with(suffix)).collect()
}

/// The last snapshot that such a file is named after.
fn newest_in(folder: &Path, suffix: &str) -> u64 {
    let last = |path: PathBuf| name(&path).split('-').nth(1)?.parse().ok();
    files_in(folder, suffix).into_iter().filter_map(last).max().unwrap_or(0)
}

fn store_in(folder: &Path) -> String {
    std::fs::create_dir(folder.join("store")).unwrap();
    "[history]\nfolder = 'store'\n".into()
}

fn stored_folder(net: &Net) -> PathBuf {
    net.folder(member(0)).join(format!("store/{}/member-0", net.plan().manifests[0].head_id()))
}

fn s3_at(port: u16, folder: &Path) -> String {
    write_new(&folder.join("s3.key"), "tester a-secret-for-tests\n", Readers::OwnerOnly).unwrap();
    let endpoint = format!("endpoint = 'http://127.0.0.1:{port}'");
    format!("[history.s3]\n{endpoint}\nbucket = 'books'\ncredentials_file = 's3.key'\n")
}

#[tokio::test]
async fn a_transfer_is_remembered_after_every_member_has_lost_its_disk_in_turn() {
    let mut pair = Pair::start(|_| String::new()).await;
    pair.outgrow_the_logs().await;
    for index in [0, 1] {
        pair.assert_remembers(index).await;
        replace_disk(&pair.net, index).await;
    }
    for index in [0, 1] {
        pair.assert_remembers(index).await;
        let status = pair.net.client(member(index)).unwrap().status().await.unwrap();
        assert!(status.history.bytes > 0 && status.history.days_until_full.is_some());
    }
}

#[tokio::test]
async fn a_folder_serves_history_restores_it_and_is_an_archive() {
    let mut pair = Pair::start(store_in).await;
    pair.assert_restored_from_store().await;
    let (at, stored) = (pair.net.folder(member(0)), stored_folder(&pair.net));
    let verify = format!("archive verify {} --manifest manifest.json", stored.display());
    assert_eq!(run(&at, &verify)["replayed"], true);
}

#[tokio::test]
async fn what_a_store_garbles_comes_from_a_peer() {
    let mut pair = Pair::start(store_in).await;
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| pair.has_first(0, ".stored") && !pair.has_first(0, ".part")).await;
    for path in files_in(&stored_folder(&pair.net), ".part").iter().filter(|it| starts_at_1(it)) {
        let mut bytes = std::fs::read(path).unwrap();
        bytes[100] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    pair.assert_remembers(0).await;
    wait_for_log(pair.net.member(member(0)), "is gone or damaged there").await;
}

#[tokio::test]
async fn a_store_that_never_answers_stops_nothing_and_takes_nothing() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pair = Pair::start(|folder| s3_at(silent.local_addr().unwrap().port(), folder)).await;
    pair.outgrow_the_logs().await;
    wait_for_history(&pair.net, 0, |history| !history.troubles.is_empty()).await;
    assert!(pair.has_first(0, ".part") && !pair.has_first(0, ".stored"));
    // Nor does it keep peers from filling in a new disk.
    replace_disk(&pair.net, 0).await;
    pair.assert_remembers(0).await;
}

#[tokio::test]
async fn history_past_the_limit_is_deleted_and_said_to_be_gone() {
    let mut pair = Pair::start(|folder| store_in(folder) + "keep_days = 1e-8\n").await;
    pair.outgrow_the_logs().await;
    let (net, (transfer, snapshot)) = (&pair.net, &pair.first);
    let client = net.client(member(0)).unwrap();
    for _ in 0..2 {
        let is_gone =
            |it: &Status| it.condition == Condition::Saving && it.history_from > *snapshot;
        net.wait_for_status(member(0), is_gone).await;
        assert_eq!(client.lookup(transfer.id()).await.unwrap(), Answer::Forgotten);
        let feed = client.payments(&net.address(member(1)), &PaymentsQuery::default()).await;
        let Err(headwater_client::Error::Api(gone)) = feed else { panic!("{feed:?}") };
        assert!(gone.code == ErrorCode::Pruned && gone.history_from_ms.is_some(), "{gone:?}");
        net.member(member(0)).kill();
        net.member(member(0)).start().unwrap();
    }
    let is_deleted = || async {
        ensure!(!files_in(&stored_folder(net), ".part").iter().any(|path| starts_at_1(path)));
        ensure!(!pair.has_first(0, ".part") && !pair.has_first(0, ".stored"));
        Ok(())
    };
    wait_for(Some(net.member(member(0))), is_deleted).await.unwrap();
    pair.assert_remembers(1).await;
}

#[tokio::test]
#[ignore = "needs SeaweedFS's `weed` on the PATH; `scripts/test s3` runs it"]
async fn a_real_s3_server_serves_history_and_restores_it() {
    let folder = tempfile::tempdir().unwrap();
    let (_server, port) = start_seaweed(folder.path()).await;
    Pair::start(|at| s3_at(port, at)).await.assert_restored_from_store().await;
}

/// On loopback alone. It makes a bucket when an administrator first writes to one.
async fn start_seaweed(folder: &Path) -> (Process, u16) {
    let key = serde_json::json!({ "accessKey": "tester", "secretKey": "a-secret-for-tests" });
    let user = serde_json::json!({ "name": "tester", "credentials": [key], "actions": ["Admin"] });
    let users = serde_json::json!({ "identities": [user] });
    std::fs::write(folder.join("users.json"), users.to_string()).unwrap();
    let at = folder.display();
    let mut arguments = format!(
        "server -s3 -ip=127.0.0.1 -dir={at} -s3.config={at}/users.json -s3.port.iceberg=0 \
         -s3.localSocket={at}/s3.sock -filer.localSocket={at}/filer.sock -master.telemetry=false \
         -master.volumeSizeLimitMB=64 -volume.max=32 -volume.minFreeSpace=0"
    );
    let names = ["s3", "master", "volume", "filer"]
        .map(|it| [format!("{it}.port"), format!("{it}.port.grpc")]);
    let mut held = Ports::new(None);
    let ports: Vec<_> =
        names.as_flattened().iter().map(|name| (name, held.take(0).unwrap().1)).collect();
    arguments.extend(ports.iter().map(|(name, port)| format!(" -{name}={port}")));
    let arguments = arguments.split_whitespace().map(Into::into).collect();
    let (server, port) =
        (Process::new(Path::new("weed"), arguments, folder.join("log")), ports[0].1);
    server.start().unwrap();
    // This is the last port that it opens.
    let listens = || async { Ok(tokio::net::TcpStream::connect(("127.0.0.1", port)).await?) };
    wait_for(Some(&server), listens).await.unwrap();
    (server, port)
}
