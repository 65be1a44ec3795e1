//! Takes each released ledger through each case in which its rules differ from today's.

use std::fs;
use std::process::{Child, Command};
use std::time::Duration;

use headwater_format::limits::MIN_WINDOW_BLOCKS;
use headwater_format::{
    Asset, Body, Entry, EntryId, Hash, Operation, Output, PaymentMark, SecretKey, Transfer,
    ViewQuery, encode,
};
use headwater_http::Token;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger_net::*;
use tempfile::TempDir;

use crate::windows::{self, CASES};
use crate::{fixture, post};

const FEE: u64 = 10_000;

pub fn config() -> Config {
    Config { block_ms: 3_600_000, tx_per_block: 2, queue_tx: 3, ..Config::default() }
}

struct Released {
    process: Child,
    client: LedgerClient,
    admin: LedgerAdmin,
    payer: SecretKey,
}

impl Drop for Released {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Released {
    async fn start(folder: &TempDir, payer: SecretKey, config: Config) -> Self {
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let token = Token::create(&folder.path().join("admin.token")).unwrap();
        let Config { block_ms, tx_per_block, queue_tx, .. } = config;
        let flags = format!(
            "ledger --data . --listen {address} --id {LEDGER_ID} --block-ms {block_ms} \
             --tx-per-block {tx_per_block} --queue-tx {queue_tx}"
        );
        let mut command = Command::new(std::env::var("HEADWATER_RELEASED").unwrap());
        let process = command.args(flags.split(' ')).current_dir(folder).spawn().unwrap();
        let client = LedgerClient::new(&format!("http://{address}"), None).unwrap();
        let released = Self { process, admin: client.admin(token), client, payer };
        while released.client.info().await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        released
    }

    /// Burns `inputs`, which hold `held`, and a new grant of `more`.
    async fn burn(
        &self,
        (mut inputs, held): (Vec<EntryId>, u64),
        more: u64,
        operation: Option<Operation>,
    ) -> Transfer {
        let amount =
            more + operation.as_ref().map_or(0, |it| it.locked_value().of(Asset::COIN)) as u64;
        let grant = Entry::new(amount, testkit::address(&self.payer));
        inputs.extend(self.admin.faucet(&[grant]).await.unwrap());
        let body = Body::new(inputs, Vec::new());
        Body { fee: held + more, operation: operation.map(Box::new), ..body }.sign([&self.payer])
    }

    async fn bid(&self, fee: u64, operation: Option<Operation>) -> Transfer {
        self.outbid(&[], fee, operation).await
    }

    async fn outbid(
        &self,
        rivals: &[Transfer],
        more: u64,
        operation: Option<Operation>,
    ) -> Transfer {
        let inputs = rivals.iter().flat_map(|rival| rival.body.inputs.clone()).collect();
        let held = rivals.iter().map(|rival| rival.body.fee).sum();
        let transfer = self.burn((inputs, held), more, operation).await;
        self.client.offer(&transfer).await.unwrap();
        transfer
    }

    async fn pay(&self, count: usize, fee: u64) -> Vec<Transfer> {
        let mut payments = Vec::new();
        for _ in 0..count {
            payments.push(self.bid(fee, None).await);
        }
        payments
    }

    async fn run(&self, operation: Operation) -> Transfer {
        let transfer = self.bid(FEE, Some(operation)).await;
        self.admin.mine(1).await.unwrap();
        transfer
    }
}

#[tokio::test]
#[ignore = "needs the released program, and replaces the fixtures"]
async fn record_f09cd06() {
    let folder = TempDir::new().unwrap();
    let [mut head, mut other] =
        [0, 1].map(|seed| TestHead::new(LEDGER_ID, seed, 2, testkit::terms()));
    let ledger = Released::start(&folder, head.members[0].head.clone(), config()).await;
    ledger.run(head.open()).await;
    ledger.run(other.open()).await;
    let deposit = ledger.run(head.deposit(0, 1_000, 100)).await.id();
    ledger.run(head.absorb(&[deposit])).await;
    head.credit(0, 1_000);
    let stale = Some(head.certify());
    head.pay(0, 1, 400);
    let contest = Some(Operation::Contest { certificate: head.certify() });
    ledger.run(head.close(0, stale)).await;

    // An evicted contest stops the window, though the block has room.
    ledger.bid(FEE, contest.clone()).await;
    ledger.outbid(&ledger.pay(3, 2 * FEE).await, 1, None).await;
    ledger.admin.mine(1).await.unwrap();
    // A void dispute wastes its room, and what it suspended waits for the next block.
    other.header.last = true;
    let settle = Operation::Settle { head: other.id, last: Some(other.certify()) };
    ledger.outbid(&ledger.pay(1, FEE).await, 1, Some(settle)).await;
    other.header.last = false;
    ledger.bid(1, Some(other.absorb(&[]))).await;
    ledger.admin.mine(2).await.unwrap();
    // A block of dispute fees counts if nothing is left out.
    ledger.pay(2, FEE).await;
    ledger.admin.mine(MIN_WINDOW_BLOCKS - 4).await.unwrap();
    ledger.admin.roll_back(Rollback::new(3, Erased::Requeue)).await.unwrap();
    // A flood at the very end needs no run after it.
    ledger.admin.flood(Flood { fee: FEE, blocks: 2 }).await.unwrap();
    ledger.admin.mine(3).await.unwrap();

    ledger.pay(3, 2 * FEE).await;
    let contest = ledger.burn((Vec::new(), 0), FEE, contest).await;
    ledger.client.offer(&contest).await.unwrap_err();
    let fuel = ledger.payer.public();
    let query = ViewQuery { head: head.id, fuel, events_after: 0, known_final: None };
    fs::write(fixture("contest"), encode(&contest)).unwrap();
    fs::write(fixture("view-request"), encode(&(query, None::<Hash>, 0u64))).unwrap();
    fs::write(fixture("view"), post(&ledger.client.url(), "view", "view-request").await).unwrap();
    fs::copy(folder.path().join("journal"), fixture("journal")).unwrap();
}

#[tokio::test]
#[ignore = "needs the released program, and replaces the fixture"]
async fn record_e7cabca() {
    let folder = TempDir::new().unwrap();
    let mut head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
    let ledger = Released::start(&folder, head.members[0].head.clone(), config()).await;
    ledger.run(head.open()).await;
    // A lower `Sync` displaces a higher one, though the block has room for both.
    let [lower, higher] = [(); 2].map(|()| head.absorb(&[]));
    ledger.bid(1, Some(higher)).await;
    ledger.run(lower).await;
    fs::copy(folder.path().join("journal"), fixture("journal-e7cabca")).unwrap();
}

#[tokio::test]
#[ignore = "needs the released program, and replaces the fixtures"]
async fn record_5eaf240() {
    let (folder, mut heads) = (TempDir::new().unwrap(), windows::heads());
    let mut ledger = Released::start(&folder, testkit::key("payer", 0), windows::config()).await;
    let mut certificates = Vec::new();
    for head in &mut heads {
        ledger.payer = head.members[0].head.clone();
        ledger.run(head.open()).await;
        let deposit = ledger.run(head.deposit(0, 1_000, 10_000)).await.id();
        ledger.run(head.absorb(&[deposit])).await;
        head.credit(0, 1_000);
        let stale = head.certify();
        head.pay(0, 1, 400);
        certificates.push((stale, head.certify()));
    }
    for blocks_to_go in (0..=CASES.iter().map(|it| it.closed_ago).max().unwrap()).rev() {
        for ((case, head), (stale, _)) in CASES.iter().zip(&heads).zip(&certificates) {
            if case.closed_ago == blocks_to_go {
                ledger.payer = head.members[0].head.clone();
                ledger.bid(FEE, Some(head.close(0, Some(stale.clone())))).await;
            }
        }
        let blocks = windows::BOUGHT_AGO.contains(&blocks_to_go).into();
        ledger.admin.flood(Flood { fee: FEE, blocks }).await.unwrap();
        ledger.admin.mine(1).await.unwrap();
    }
    for (case, head) in CASES.iter().zip(&heads) {
        let status = ledger.client.head(head.id).await.unwrap().unwrap();
        assert_eq!(status.blocks_left, Some(case.blocks_left), "{case:?}");
    }
    let newest = Vec::from_iter(certificates.into_iter().map(|(_, newest)| newest));
    fs::write(fixture("certificates-5eaf240"), encode(&newest)).unwrap();
    fs::copy(folder.path().join("journal"), fixture("journal-5eaf240")).unwrap();
}

#[tokio::test]
#[ignore = "needs the released program, and replaces the fixture"]
async fn record_b6a8f960() {
    let folder = TempDir::new().unwrap();
    let ledger = Released::start(&folder, testkit::key("payer", 0), config()).await;
    let payer = testkit::address(&ledger.payer);
    let mark = |number| PaymentMark(Hash([number; 32]));
    let pay = |input, amounts: &[u64], number: Option<u8>| {
        let mut outputs = Vec::from_iter(amounts.iter().map(|it| Output::new(*it, payer)));
        outputs[0].reference = number.map_or_else(Vec::new, |it| mark(it).reference());
        Body { fee: 1, ..Body::new(vec![input], outputs) }.sign([&ledger.payer])
    };
    let grants = [Entry::new(301, payer), Entry::new(100, payer)];
    let grants = ledger.admin.faucet(&grants).await.unwrap();
    let parent = pay(grants[0], &[100; 3], None);
    ledger.client.offer(&parent).await.unwrap();
    ledger.admin.mine(1).await.unwrap();
    // A rollback strands three payments. Two name a tag that is used by then, and are forgotten.
    ledger.admin.configure(ConfigChange { queue_tx: Some(9), ..<_>::default() }).await.unwrap();
    for (number, former) in [(0, 3), (1, 9), (2, 3)] {
        let payment = pay(EntryId::of_output(parent.id(), number.into()), &[99], Some(number));
        let former = [(payer, mark(former).tag())];
        ledger.client.offer_unless_tagged(&payment, &former).await.unwrap();
    }
    ledger.client.offer(&pay(grants[1], &[99], Some(3))).await.unwrap();
    ledger.admin.roll_back(Rollback::new(1, Erased::Requeue)).await.unwrap();
    ledger.admin.mine(15).await.unwrap();
    fs::copy(folder.path().join("journal"), fixture("journal-b6a8f960")).unwrap();
}
