//! Deposits that are made side by side, and what `deposit` says without a proof.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use axum::body::Bytes;
use axum::extract::Request;
use axum::http::{Method, StatusCode, Uri};
use headwater_format::{Address, Entry};
use serde_json::{Value, json};

use crate::support::*;

/// With three entries on the main ledger for member 0's firm.
async fn with_money() -> Net {
    let net = Net::funded(spec(2)).await;
    let entries = [1, 2, 3].map(|it| Entry::new(it * 10_000_000, net.address(member(0))));
    net.ledger_admin().unwrap().faucet(&entries).await.unwrap();
    net
}

fn deposit(net: &Net, amount_and_more: &str, url: &str) -> impl Future<Output = Value> + use<> {
    let (folder, ledger) = (net.folder(member(0)), net.plan().ledger_url());
    let command = format!(
        "deposit {amount_and_more} --key funds.key --manifest manifest.json --url {url} \
         --token-file token --ledger {ledger}"
    );
    let running = tokio::task::spawn_blocking(move || run(&folder, &command));
    async { running.await.unwrap() }
}

#[tokio::test]
async fn more_deposits_at_once_than_the_payer_has_entries_are_each_made_once() {
    let net = with_money().await;
    let url = net.plan().member(member(0)).api_url();
    let start = |n: u64| match n % 2 {
        0 => deposit(&net, &format!("{}", 5000 + n), &url),
        _ => deposit(&net, &format!("{} --id top-up-{n}", 5000 + n), &url),
    };
    for running in (0..9).map(start).collect::<Vec<_>>() {
        assert_eq!(running.await["stage"], "credited");
    }
    assert_eq!(net.balance(member(0)).await.unwrap(), DEPOSIT + 9 * 5000 + 36);
}

#[tokio::test]
async fn a_deposit_whose_entry_a_higher_bid_took_from_the_queue_is_made_anew() {
    let net = with_money().await;
    let url = net.plan().member(member(0)).api_url();
    let (ledger, admin) = (net.ledger_client(), net.ledger_admin().unwrap());
    let block_ms = ledger.info().await.unwrap().config.block_ms;
    admin.set_block_ms(3_600_000).await.unwrap();
    let folder = &net.folder(member(0));
    let start = |amount_and_more: &str, name: &str| {
        let arguments = format!(
            "deposit {amount_and_more} --key funds.key --manifest manifest.json --url {url} \
             --token-file token --ledger {}",
            net.plan().ledger_url()
        );
        let log = std::fs::File::create(folder.join(name)).unwrap();
        let mut command = std::process::Command::new(BINARY);
        command.current_dir(folder).args(arguments.split(' ')).stderr(log).spawn().unwrap()
    };
    let mut running = Vec::new();
    for (order, name) in [("5000 --fee 10", "low"), ("7000 --fee 500", "high")] {
        running.push(start(order, name));
        let is_queued = || async {
            anyhow::ensure!(std::fs::read_to_string(folder.join(name))?.contains("its fee is"));
            Ok(())
        };
        headwater_devnet::wait_for(None, is_queued).await.unwrap();
    }
    assert_eq!(ledger.info().await.unwrap().queued, 1);
    admin.set_block_ms(block_ms).await.unwrap();
    for mut command in running {
        assert!(command.wait().unwrap().success());
    }
    assert_eq!(net.balance(member(0)).await.unwrap(), DEPOSIT + 12_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposit_is_not_called_credited_on_a_members_word() {
    let net = with_money().await;
    let url = net.plan().member(member(0)).api_url();
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    // It shows no certificate, as to a token with `accounts`.
    let limited = move |request: Request| async move {
        if request.uri().path().starts_with("/v1/snapshots") {
            let error =
                json!({ "error": { "code": "forbidden", "message": "not for this token" } });
            return (StatusCode::FORBIDDEN, error.to_string().into());
        }
        let asked = http.get(format!("{url}{}", request.uri())).headers(request.headers().clone());
        let reply = asked.send().await.unwrap();
        (reply.status(), reply.bytes().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(limited)).into_future());
    for _ in 0..2 {
        assert_eq!(deposit(&net, "5000 --id once", &url).await["stage"], "absorbed");
    }
    assert_eq!(net.balance(member(0)).await.unwrap(), DEPOSIT + 5000);
}

/// A payer in member 0's folder, with `count` entries that each pay for one deposit of 5,000
/// exactly. A deposit of the last has no change, and so no random bytes.
async fn exact_payer(net: &Net, count: usize) -> (Address, String) {
    let made = run(&net.folder(member(0)), "keygen exact.key");
    let address = made["address"].as_str().unwrap().parse().unwrap();
    net.ledger_admin().unwrap().faucet(&vec![Entry::new(5010, address); count]).await.unwrap();
    let url = net.plan().member(member(0)).api_url();
    (address, format!("deposit 5000 --fee 10 --key exact.key --url {url} --token-file token"))
}

#[tokio::test]
async fn a_deposit_that_loses_the_last_entry_to_a_like_one_waits_for_change() {
    let net = Net::funded(spec(2)).await;
    let ((address, deposit), folder) = (exact_payer(&net, 3).await, net.folder(member(0)));
    let deposit = |id| format!("{deposit} --id {id} --ledger {}", net.plan().ledger_url());
    let admin = net.ledger_admin().unwrap();
    let block_ms = net.ledger_client().info().await.unwrap().config.block_ms;
    // On one block, the first takes two entries, and the others both choose the third.
    admin.set_block_ms(600_000).await.unwrap();
    admin.mine(1).await.unwrap();
    for id in ["a", "b", "c"] {
        assert_fails(
            &folder,
            &format!("{} --timeout 0", deposit(id)),
            "run the same command again",
        );
    }
    admin.set_block_ms(block_ms).await.unwrap();
    for id in ["a", "b", "c"] {
        assert_eq!(run(&folder, &deposit(id))["stage"], "credited");
    }
    assert_eq!(net.client(member(0)).unwrap().balance(&address).await.unwrap().amount, 15_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposit_does_not_take_its_own_copy_from_another_gateway_for_a_rival() {
    let net = Net::funded(spec(2)).await;
    let (address, deposit) = exact_payer(&net, 1).await;
    let ledger = net.plan().ledger_url();
    let http = headwater_http::client_builder(&ledger, None).unwrap().build().unwrap();
    let is_first = Arc::new(AtomicBool::new(true));
    // Two gateways, by their paths. The first offer gets through, and its answer is lost.
    let gateways = move |method: Method, uri: Uri, body: Bytes| async move {
        let path = &uri.to_string()["/a".len()..];
        let reply = http.request(method, format!("{ledger}{path}")).body(body);
        let reply = reply.header("content-type", "application/json").send().await.unwrap();
        let is_lost = path.starts_with("/v1/offer") && is_first.swap(false, SeqCst);
        let status = if is_lost { StatusCode::BAD_GATEWAY } else { reply.status() };
        (status, reply.bytes().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(gateways)).into_future());
    let made = run(&net.folder(member(0)), &format!("{deposit} --ledger {url}/a,{url}/b"));
    assert_eq!(made["stage"], "credited");
    assert_eq!(net.client(member(0)).unwrap().balance(&address).await.unwrap().amount, 5000);
}

#[tokio::test]
async fn two_deposits_that_are_prepared_with_one_journal_spend_different_entries() {
    let net = with_money().await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let inputs = ["march", "april"].map(|id| {
        let (from, naming) = (net.address(member(0)), net.naming());
        let order = format!("5000 --id {id} --from {from} --journal drafts --prepare {id}");
        let member = format!("--url {url} --token-file token {naming}");
        run(&at, &format!("deposit {order} {member} --ledger {}", net.plan().ledger_url()));
        let file: Value = serde_json::from_slice(&std::fs::read(at.join(id)).unwrap()).unwrap();
        file["transfers"][0]["body"]["inputs"].as_array().unwrap().clone()
    });
    assert_ne!(inputs[0], inputs[1]);
}
