//! Feeds, statements and webhooks keep their place.

use headwater_client::wallet::Wallet;
use headwater_format::{Asset, Entry, Unit};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::feeds::{Shop, names, pay_in};
use super::firm::{FUNDS, Firm};
use super::liar::{Liar, Lie};
use crate::support::*;

const EUR: Asset = Asset(1);

/// In a head with EUR. Its wallet is not started yet.
async fn firm_with_euros() -> Firm {
    let mut spec = spec(2);
    spec.assets = vec![Unit { asset: EUR, code: "EUR".into(), decimals: 2 }];
    let firm = Firm::prepare_in(spec, FUNDS).await;
    firm.net.deposit_in(&[EUR], &[(member(1), DEPOSIT)]).await.unwrap();
    firm
}

/// Pays the account 0.01 EUR five times, and returns the one snapshot that has those.
async fn busy_round(firm: &Firm) -> u64 {
    let key = firm.net.plan().member(member(1)).funds_key.clone();
    let client = firm.net.client(member(1)).unwrap().in_asset(EUR);
    let payer = Wallet::new(client, key, firm.net.address(member(1))).unwrap();
    let cents = vec![Entry { amount: 1, address: firm.account, asset: EUR }.into(); 5];
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(120);
    let transfer = payer.prepare_with_change(cents, deadline).await.unwrap();
    firm.net.save(member(1), &transfer).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_of_the_coin_get_past_a_round_with_over_a_page_of_another_asset() {
    let mut firm = firm_with_euros().await;
    let (shop, front) = (Shop::of(&mut firm).await, Liar::start(&firm.net).await);
    front.tell(Lie::HasShortPages);
    // A wallet reads the rounds that closely follow a payment without asking for a page.
    for _ in 0..70 {
        firm.net.send(0, 1, 1).await;
    }
    let last = busy_round(&firm).await;
    pay_in(&firm, firm.account, "later").await;
    let token_file = &firm.config["members"][0]["token_file"];
    firm.config["members"] = json!([{ "url": front.url, "token_file": token_file, "own": true }]);
    let firm = firm.started().await;
    for (route, key) in [("incoming", "payments"), ("statement", "lines")] {
        let (mut from, mut items) = (last.to_string(), Vec::new());
        while items.is_empty() {
            let path = format!("/v1/{route}?from={from}");
            let page = firm.until(Method::GET, &path, &Value::Null, |it| it[key].is_array()).await;
            assert_ne!(page["next"], from, "a page that is not the last moves its reader");
            (from, items) = (text(&page["next"]).into(), page[key].as_array().unwrap().clone());
        }
        assert_eq!(names(&items), ["later"]);
    }
    shop.until("later").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_sets_neither_the_present_nor_the_height_and_disowns_no_cursor() {
    let ((firm, liar), null) = (super::lies::firm_with_liar().await, Value::Null);
    let firm = firm.started().await;
    pay_in(&firm, firm.account, "old").await;
    let read = async |path: &str| {
        let is_answer = |it: &Value| it["error"]["code"] != "not_ready" && it["caught_up"] != false;
        firm.until(Method::GET, path, &null, is_answer).await
    };
    let next = read("/v1/statement").await["next"].clone();
    liar.tell(Lie::StandsAt(1));
    let page = read(&format!("/v1/statement?from={}", text(&next))).await;
    assert_eq!(page["balance"], (FUNDS + 7).to_string(), "{page}");
    assert_eq!(read("/v1/statement").await["balance"], page["balance"]);

    liar.tell(Lie::RaisesHeight);
    for _ in 0..20 {
        let status = firm.status_when(|it| it["ledger_height"].is_u64()).await;
        let height = firm.net.ledger_client().info().await.unwrap().final_height;
        assert!(status["ledger_height"].as_u64() <= Some(height), "{status}");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_or_a_webhook_that_asks_for_more_gets_what_it_had_passed() {
    let (mut firm, null) = (firm_with_euros().await, Value::Null);
    let shop = Shop::of(&mut firm).await;
    busy_round(&firm).await;
    pay_in(&firm, firm.account, "coin").await;
    let firm = firm.started().await;
    let cursor = shop.until("coin").await.pop().unwrap()["data"]["cursor"].clone();
    let more = async |from: &Value| {
        let path = format!("/v1/incoming?all_assets=true&from={}", text(from));
        firm.until(Method::GET, &path, &null, |it| it["error"]["code"] != "not_ready").await
    };
    let refused = more(&cursor).await;
    assert_eq!(refused["error"]["code"], "conflict", "{refused}");
    assert_eq!(
        more(&refused["error"]["resume_from"]).await["payments"].as_array().unwrap().len(),
        7
    );

    let is_saved = || async { Ok(std::fs::metadata(firm.home.join("journal/webhook.json"))?) };
    headwater_devnet::wait_for(None, is_saved).await.unwrap();
    let mut config = firm.config.clone();
    config["webhook"]["all_assets"] = json!(true);
    firm.restart_with(&config).await;
    pay_in(&firm, firm.account, "last").await;
    let posts = shop.until("last").await;
    assert_eq!(posts.iter().filter(|it| it["data"]["code"] == "EUR").count(), 5);
}

/// Sends the firm's posts to a receiver that answers as told. What it returns gives
/// the next post, with its answer.
async fn receiver<A, F>(
    firm: &mut Firm,
    answer: A,
) -> impl AsyncFnMut() -> (Value, StatusCode) + use<A, F>
where
    A: Fn(Value) -> F + Clone + Send + Sync + 'static,
    F: Future<Output = StatusCode> + Send + 'static,
{
    let (seen, mut posts) = tokio::sync::mpsc::unbounded_channel();
    let receive = move |axum::Json(body): axum::Json<Value>| async move {
        let status = answer(body.clone()).await;
        _ = seen.send((body, status));
        status
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _ = Shop::of(firm).await;
    firm.config["webhook"]["url"] = json!(format!("http://{}/", listener.local_addr().unwrap()));
    let router = axum::Router::new().route("/", axum::routing::post(receive));
    tokio::spawn(axum::serve(listener, router).into_future());
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(180);
    async move || {
        tokio::time::timeout_at(deadline, posts.recv()).await.expect("the posts go on").unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reload_that_asks_for_less_frees_a_webhook_and_loses_nothing() {
    let mut firm = firm_with_euros().await;
    let only_coin = |post: Value| async move {
        if post["data"]["code"] == "EUR" { StatusCode::BAD_REQUEST } else { StatusCode::OK }
    };
    let mut next = receiver(&mut firm, only_coin).await;
    let narrow = firm.config.clone();
    firm.config["webhook"]["all_assets"] = json!(true);
    busy_round(&firm).await;
    pay_in(&firm, firm.account, "coin").await;
    let firm = firm.started().await;
    let refused = loop {
        if let (post, StatusCode::BAD_REQUEST) = next().await {
            break post;
        }
    };
    firm.reload_with(&narrow);
    while next().await.0["data"]["reference"] != "coin" {}
    firm.reload_with(&firm.config);
    assert_eq!(next().await.0["data"]["entry"], refused["data"]["entry"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_shrink_until_a_slow_receiver_takes_them_in_time() {
    let mut firm = Firm::prepare(FUNDS).await;
    let behind_a_gateway = |post: Value| async move {
        if post["events"].as_array().unwrap().len() <= 2 {
            return StatusCode::OK;
        }
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        StatusCode::GATEWAY_TIMEOUT
    };
    let (mut next, mut all) = (receiver(&mut firm, behind_a_gateway).await, Vec::new());
    firm.config["webhook"]["batches"] = json!(true);
    for reference in ["a", "b", "c", "d"] {
        pay_in(&firm, firm.account, reference).await;
    }
    let _firm = firm.started().await;
    while all.len() < 5 {
        if let (post, StatusCode::OK) = next().await {
            all.extend(post["events"].as_array().unwrap().iter().map(|it| it["data"].clone()));
        }
    }
    assert_eq!(names(&all), ["received", "a", "b", "c", "d"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn posts_keep_one_order_across_sub_accounts_in_batches_that_the_receiver_can_take() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (taken, mut posts) = tokio::sync::mpsc::unbounded_channel();
    let receive = async move |axum::Json(body): axum::Json<Value>| {
        let events = body["events"].as_array().unwrap();
        if events.len() > 2 {
            return StatusCode::PAYLOAD_TOO_LARGE;
        }
        events.iter().for_each(|event| _ = taken.send(event["data"].clone()));
        StatusCode::OK
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _ = Shop::of(&mut firm).await;
    firm.config["webhook"]["url"] = json!(format!("http://{}/", listener.local_addr().unwrap()));
    let router = axum::Router::new().route("/", axum::routing::post(receive));
    tokio::spawn(axum::serve(listener, router).into_future());
    for setting in ["batches", "sub_accounts"] {
        firm.config["webhook"][setting] = json!(true);
    }
    for (sub, reference) in [(7, "a"), (0, "b"), (7, "c"), (0, "d")] {
        pay_in(&firm, firm.account.sub_account(sub), reference).await;
    }
    let (_firm, mut all) = (firm.started().await, Vec::new());
    while all.len() < 5 {
        let next = tokio::time::timeout(std::time::Duration::from_secs(120), posts.recv());
        all.extend(next.await.expect("the batch shrinks"));
    }
    assert_eq!(names(&all), ["received", "a", "b", "c", "d"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposit_is_income_only_once_its_round_is_proven_saved() {
    let ((mut firm, liar), null) = (super::lies::firm_with_liar().await, Value::Null);
    firm.config["members"].as_array_mut().unwrap().pop();
    firm.config["accounts"]["desk"] =
        json!({ "key": firm.net.folder(member(1)).join("funds.key") });
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying").await;
    let before = firm.until(Method::GET, "/v1/incoming", &null, |it| it["caught_up"] == true).await;
    liar.tell(Lie::HasNoHolds);
    firm.net.deposit(&[(member(1), 555)]).await.unwrap();
    let path = format!("/v1/incoming?from={}", text(&before["next"]));
    let page = firm.call(Method::GET, &path, &null).await;
    // A certificate that is far enough ahead is a proof too.
    let proven =
        super::lies::newest(&firm).await.saturating_sub(headwater_format::limits::MAX_OPEN_ROUNDS);
    assert!(page["payments"][0]["snapshot"].as_u64() <= Some(proven), "{page}");
    liar.tell(Lie::None);
    firm.until(Method::GET, &path, &null, |it| it["payments"][0]["amount"] == "555").await;
}

#[tokio::test]
async fn a_restored_backup_calls_no_paid_id_pending() {
    let ((mut firm, liar), null) = (super::lies::firm_with_liar().await, Value::Null);
    firm.config["members"].as_array_mut().unwrap().pop();
    let firm = firm.started().await;
    firm.pay("first", 1).await;
    liar.tell(Lie::DropsTransfers);
    assert_eq!(firm.submit("rent", 7).await["status"], "pending");
    let copy = |home: &std::path::Path| {
        let mut cp = std::process::Command::new("cp");
        assert!(cp.args(["-a", "journal", "backup"]).current_dir(home).status().unwrap().success());
    };
    firm.crash_and(copy).await;
    liar.tell(Lie::None);
    assert_eq!(firm.pay("rent", 7).await["status"], "saved");
    let mut config = firm.config.clone();
    config["members"][0]["url"] = json!(super::firm::dead_url().await);
    firm.process.kill();
    std::fs::remove_dir_all(firm.home.join("journal")).unwrap();
    std::fs::rename(firm.home.join("backup"), firm.home.join("journal")).unwrap();
    firm.restart_with(&config).await;
    assert_eq!(
        firm.call(Method::GET, "/v1/payments/rent", &null).await["error"]["code"],
        "not_ready"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withdrawal_behind_a_payment_in_the_newest_snapshot_is_read_and_named() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    firm.pay("first", 1).await;
    // No later block brings another snapshot.
    firm.net.ledger_admin().unwrap().set_block_ms(600_000).await.unwrap();
    for turn in 0..8 {
        let withdrawal =
            json!({ "id": format!("out-{turn}"), "kind": "withdrawal", "amount": "2" });
        let batch = json!({ "payments": [firm.order(&format!("pay-{turn}"), 1), withdrawal] });
        firm.call(Method::POST, "/v1/batches?wait_ms=0", &batch).await;
        let has_both = |it: &Value| it["lines"][3 + 2 * turn].is_object();
        let statement = firm.until(Method::GET, "/v1/statement", &null, has_both).await;
        assert!(statement["lines"].as_array().unwrap()[1..].iter().all(|it| it["id"].is_string()));
        let path = format!("/v1/payments/out-{turn}");
        firm.until(Method::GET, &path, &null, |it| it["status"] == "saved").await;
    }
}
