//! A stay through the ledger's service: what each kind of reader is told, also after a restart.

use headwater_format::limits::{FINALITY_BLOCKS, MIN_WINDOW_BLOCKS};
use headwater_format::{
    Asset, Body, Entry, HeadView, LifeId, Operation, Output, Phase, ViewQuery, decode, encode,
};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger_net::*;
use serde_json::Value;
use tempfile::TempDir;

async fn with_ledger<T>(
    folder: &TempDir,
    using: impl AsyncFnOnce(&LedgerClient, &LedgerAdmin) -> T,
) -> T {
    let config = Config { block_ms: headwater_format::BY_HAND_BLOCK_MS, ..Config::default() };
    let options =
        ServerOptions { id: Some(LEDGER_ID), config, ..ServerOptions::new(folder.path()) };
    let server = LedgerServer::bind(options).await.unwrap();
    let client = LedgerClient::new(&server.url(), None).unwrap();
    let admin = client.admin(server.admin_token().clone());
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let running = tokio::spawn(server.run(async { _ = stopped.await }));
    let result = using(&client, &admin).await;
    drop((client, admin, stop));
    running.await.unwrap().unwrap();
    result
}

fn query(life: LifeId) -> ViewQuery {
    let fuel = testkit::key("fuel", 0).public();
    ViewQuery { head: life, fuel, events_after: 0, known_final: None }
}

/// Member 2 is paid its 40. Gives the head before and after, and the stay's height.
async fn stay(client: &LedgerClient, admin: &LedgerAdmin) -> (TestHead, TestHead, u64) {
    let mut head = TestHead::new(LEDGER_ID, 0, 3, testkit::terms());
    let payer = head.members[0].head.clone();
    let include = async |operation: Operation| {
        let (fee, address) = (10_000, testkit::address(&payer));
        let needed = fee + 1 + operation.locked_value().of(Asset::COIN) as u64;
        let inputs = admin.faucet(&[Entry::new(needed, address)]).await.unwrap();
        let body = Body::new(inputs, vec![Output::new(1, address)]);
        let transfer = Body { fee, operation: Some(operation.into()), ..body }.sign([&payer]);
        client.offer(&transfer).await.unwrap();
        admin.mine(1).await.unwrap();
        transfer.id()
    };
    include(head.open()).await;
    let deposit = include(head.deposit(0, 100, 100)).await;
    include(head.absorb(&[deposit])).await;
    head.credit(0, 100);
    head.pay(0, 2, 40);
    let last = head.certify();
    include(head.close(0, Some(last))).await;
    admin.mine(MIN_WINDOW_BLOCKS).await.unwrap();
    let closed = client.view(&query(head.id), None).await.unwrap();
    let (stay, next) = head.stay(&closed.head.unwrap(), &[2]);
    include(Operation::Stay(stay.into())).await;
    admin.mine(FINALITY_BLOCKS).await.unwrap();
    (head, next, closed.tip.height + 1)
}

#[tokio::test]
async fn each_life_has_its_view_and_a_restart_keeps_both() {
    let folder = TempDir::new().unwrap();
    let views = async |client: &LedgerClient, lives: [LifeId; 2]| {
        let [old, new] = lives.map(query);
        [client.view(&old, None).await.unwrap(), client.view(&new, None).await.unwrap()]
    };
    let (lives, before) = with_ledger(&folder, async |client, admin| {
        let (first, next, height) = stay(client, admin).await;
        let [old, new] = views(client, [first.id, next.id]).await;
        assert!(matches!(old.phase(), Some(Phase::Closed { blocks_left: 0, .. })));
        assert_eq!((new.phase(), &new.lives), (Some(&Phase::Open), &old.lives));
        let lives = old.lives.as_deref().unwrap();
        let time_ms = client.blocks(height).await.unwrap()[0].time_ms;
        assert_eq!((&lives.manifest, lives.ended[0].time_ms), (&next.manifest, time_ms));
        assert_eq!(client.head(first.id).await.unwrap().unwrap().lives.as_ref(), Some(lives));
        assert_eq!(client.settled_header(first.id).await.unwrap(), None);
        ([first.id, next.id], [old, new])
    })
    .await;
    assert_eq!(with_ledger(&folder, async |client, _| views(client, lives).await).await, before);
}

#[tokio::test]
async fn a_reader_that_asks_nothing_of_lives_gets_only_what_it_could_always_parse() {
    with_ledger(&TempDir::new().unwrap(), async |client, admin| {
        let (first, _, height) = stay(client, admin).await;
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let url = |path: &str| format!("{}/v1/{path}", client.url().trim_end_matches('/'));
        let fetch = async |request: reqwest::RequestBuilder| {
            request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap()
        };
        let request = encode(&(query(first.id), None::<()>, 0u64));
        let view: HeadView =
            decode(&fetch(http.post(url("view?version=2")).body(request)).await).unwrap();
        assert_eq!(view.head.as_ref().map(|it| &it.certificate.header), Some(&first.header));
        assert!(view.shows_close() && view.final_certificate().is_none());

        let blocks = fetch(http.get(url(&format!("blocks?from={height}")))).await;
        let included = &serde_json::from_slice::<Value>(&blocks).unwrap()[0]["transactions"][0];
        assert_eq!(included["transfer"]["body"]["operation"], Value::Null);
        assert_eq!(included["payouts"][0]["entry"]["amount"], "40");
        let whole = &client.blocks(height).await.unwrap()[0].transactions[0];
        assert_eq!(whole.transfer.id(), whole.id);
    })
    .await;
}
