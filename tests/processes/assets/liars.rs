//! Getting assets out of a head with a source that lies.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use axum::extract::{Path, RawQuery};
use axum::routing::get;
use axum::{Json, Router};
use headwater_devnet::wait_for;
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Address, Output, SecretKey};
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Erased, Rollback};

use super::*;

async fn serve(routes: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

/// A source shows one more cent before each stage, and a rollback erases the contest of the third.
#[tokio::test(flavor = "multi_thread")]
async fn cents_that_are_shown_one_by_one_outlast_a_rollback_and_cost_one_fee_a_stage() {
    let market @ Market { net, folder, .. } = &Market::new().await;
    let (client, mut kits) = (net.client(member(1)).unwrap(), Vec::new());
    for _ in 0..7 {
        market.pay(&format!("pay {} 0.01 --asset EUR", net.address(member(1)))).unwrap();
        kits.push(client.exit_kit().await.unwrap());
    }
    net.members().for_each(|(_, process)| process.kill());
    kits[0].write(&folder.join("old.json")).unwrap();
    let numbers = Vec::from_iter(kits.iter().map(|it| it.certificate.number()));
    let [shown, asked] = [0; 2].map(|it| Arc::new(AtomicUsize::new(it)));
    let (showing, counting) = (shown.clone(), asked.clone());
    let answer = async move || {
        counting.fetch_add(1, SeqCst);
        Json(kits[showing.load(SeqCst)].clone())
    };
    let url = serve(Router::new().route("/v1/exit-kit", get(answer))).await;

    let (ledger, admin) = (net.ledger_client(), net.ledger_admin().unwrap());
    let fees = async || ledger.supply(Asset::COIN).await.unwrap().fees;
    let head = async || ledger.head(net.plan().manifests[0].head_id()).await.unwrap().unwrap();
    // The command takes its pace from the ledger at its start. The flood keeps its close out till then.
    admin.flood(headwater_ledger_net::Flood { fee: u64::MAX, blocks: u64::MAX }).await.unwrap();
    let exit = format!(
        "exit {}/old.json --key {1}/head.key --fuel-key {1}/fuel.key --yes --least-snapshot 0 --ledger {2} \
         --ask-node {url},{1}/token",
        folder.display(),
        net.folder(member(1)).display(),
        net.plan().ledger_url()
    );
    let exit = background(&Vec::from_iter(exit.split_whitespace()), &folder.join("exit.log"));
    wait_for_log(&exit, "blocks to go").await;
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    admin.flood(Default::default()).await.unwrap();
    let before = fees().await;
    let mine_a_dispute = async |kit: usize| {
        let is_offered = || async {
            anyhow::ensure!(ledger.info().await?.queued > 0, "nothing is offered");
            Ok(())
        };
        while head().await.certificate.number() < numbers[kit] {
            wait_for(Some(&exit), is_offered).await.unwrap();
            admin.mine(1).await.unwrap();
        }
    };
    mine_a_dispute(0).await;
    let window = net.plan().spec.terms.window_blocks;
    let show = async |kit: usize| {
        shown.store(kit, SeqCst);
        let seen_at = asked.load(SeqCst) + 2;
        let is_seen = || async {
            anyhow::ensure!(asked.load(SeqCst) >= seen_at, "it has stopped asking");
            Ok(())
        };
        wait_for(Some(&exit), is_seen).await.unwrap();
    };
    for (kit, blocks_left) in [(1, window), (3, 26), (5, 13)] {
        show(kit).await;
        admin.mine(head().await.blocks_left.unwrap() - blocks_left).await.unwrap();
        mine_a_dispute(kit).await;
        show(kit + 1).await;
        assert_eq!(ledger.info().await.unwrap().queued, 0, "a stage has had two picks");
    }
    admin.mine(FINALITY_BLOCKS - 2).await.unwrap();
    let mut rollback = Rollback::new(FINALITY_BLOCKS - 1, Erased::Drop);
    rollback.fork.push(Vec::new());
    admin.roll_back(rollback).await.unwrap();
    assert_eq!(head().await.certificate.number(), numbers[3]);
    mine_a_dispute(6).await;
    // One fee was for the close, and the erased contest's came back.
    assert_eq!(fees().await - before, 4 * u128::from(net.plan().spec.terms.dispute_fee));
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_below_the_ledgers_use_up_none_of_an_exits_stages() {
    let Market { net, folder, .. } = &Market::new().await;
    let client = net.client(member(1)).unwrap();
    let mut kits = vec![client.exit_kit().await.unwrap()];
    kits[0].write(&folder.join("old.json")).unwrap();
    // Two more that gain nothing, and are below the snapshot of the close.
    for _ in 0..2 {
        net.send(0, 0, 1).await;
        kits.push(client.exit_kit().await.unwrap());
    }
    net.send(1, 0, DEPOSIT / 2).await;
    let stale = client.exit_kit().await.unwrap().certificate;
    net.send(0, 1, DEPOSIT / 2).await;
    kits.push(client.exit_kit().await.unwrap());
    net.members().for_each(|(_, process)| process.kill());
    let number = kits[3].certificate.number();
    let (shown, asked) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (shows, asks) = (shown.clone(), asked.clone());
    let answer = async move || {
        asks.fetch_add(1, SeqCst);
        Json(kits[shows.load(SeqCst)].clone())
    };
    let url = serve(Router::new().route("/v1/exit-kit", get(answer))).await;

    let (ledger, admin) = (net.ledger_client(), net.ledger_admin().unwrap());
    // The command takes its pace from the ledger at its start. The flood keeps the window from running.
    admin.flood(headwater_ledger_net::Flood { fee: u64::MAX, blocks: u64::MAX }).await.unwrap();
    let exit = format!(
        "exit {}/old.json --key {1}/head.key --fuel-key {1}/fuel.key --yes --least-snapshot 0 --ledger {2} \
         --ask-node {url},{1}/token",
        folder.display(),
        net.folder(member(1)).display(),
        net.plan().ledger_url()
    );
    let exit = background(&Vec::from_iter(exit.split_whitespace()), &folder.join("exit.log"));
    wait_for_log(&exit, "blocks to go").await;
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    admin.flood(Default::default()).await.unwrap();
    let mine_until = async |number: u64| {
        let is_there = || async {
            if ledger.info().await?.queued > 0 {
                admin.mine(1).await?;
            }
            let head = ledger.head(net.plan().manifests[0].head_id()).await?.unwrap();
            anyhow::ensure!(head.certificate.number() >= number, "it is not offered");
            Ok(head.blocks_left.unwrap())
        };
        wait_for(Some(&exit), is_there).await.unwrap()
    };
    let stale_number = stale.number();
    net.close_with(member(0), stale).await.unwrap();
    let mut left = mine_until(stale_number).await;
    for (kit, blocks_left) in [(1, 26), (2, 13), (3, 13)] {
        admin.mine(std::mem::replace(&mut left, blocks_left) - blocks_left).await.unwrap();
        shown.store(kit, SeqCst);
        let seen_at = asked.load(SeqCst) + 2;
        let is_seen = || async {
            anyhow::ensure!(asked.load(SeqCst) >= seen_at, "it has not asked");
            Ok(())
        };
        wait_for(Some(&exit), is_seen).await.unwrap();
    }
    // In the very next block, which outlasts any rollback.
    assert_eq!(mine_until(number).await, 12);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_finds_the_page_that_a_member_denies() {
    let market @ Market { net, folder, .. } = &Market::new().await;
    let owners =
        Vec::from_iter((0..256).map(|_| Address::owner_only(SecretKey::generate().public())));
    for &owner in &owners {
        net.pay(member(1), Output::new(3, owner)).await.unwrap();
    }
    // Its coin is on the first page, and these are on the second.
    market.pay(&format!("pay {} 7 --asset BOND", owners[0])).unwrap();
    let (manifest, owner) = (net.plan().manifests[0].clone(), owners[0].owner);
    for (id, _) in net.members() {
        net.client(id).unwrap().end(manifest.head_id()).await.unwrap();
    }
    let is_final = || async {
        let header = net.ledger_client().settled_header(manifest.head_id()).await?;
        header.ok_or(anyhow::anyhow!("it has not settled"))
    };
    wait_for(None, is_final).await.unwrap();

    let client = net.client(member(0)).unwrap();
    let mut pages = Vec::new();
    for index in [0, 1, u64::MAX] {
        pages.push(client.fanout_page_at(index).await.unwrap());
    }
    let (pages, withholds) = (Arc::new(pages), Arc::new(AtomicBool::new(true)));
    let (named, is_withheld) = (pages.clone(), withholds.clone());
    let of_owner = async move |RawQuery(query): RawQuery| {
        Json(named[if query.is_some_and(|it| it != "asset=0") { 2 } else { 0 }].clone())
    };
    let by_index = async move |Path(index): Path<usize>| {
        Json(pages[if is_withheld.load(SeqCst) { 2 } else { index }].clone())
    };
    let liar = Router::new()
        .route("/v1/manifest", get(async move || Json(manifest.clone())))
        .route("/v1/owners/{owner}/page", get(of_owner))
        .route("/v1/pages/{number}", get(by_index));
    let (url, ledger) = (serve(liar).await, net.plan().ledger_url());
    let claim = format!(
        "claim --key funds.key --owner {owner} --url {url} --token-file token --ledger {ledger}"
    );
    assert_fails(folder, &claim, "ask another member");
    withholds.store(false, SeqCst);
    let paid = run(folder, &claim);
    assert_eq!([text(&paid["amount"]), text(&paid["assets"][0]["amount"])], ["3", "7"]);
}
