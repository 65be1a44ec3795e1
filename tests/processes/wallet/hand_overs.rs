//! Partners that are in different heads, or of which one cannot pay.

use std::time::Duration;

use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode, Uri};
use headwater_format::{Address, Output};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service, init};
use super::liar::{Liar, Lie};
use super::partners::fixed_url;
use crate::support::*;

fn beside(config: &Value, partner: &str) -> Value {
    let mut config = config.clone();
    config["partner"] = json!({ "url": partner, "token_file": "../token" });
    config
}

/// Leaves a wallet that has taken the order "wage", and is stopped. Its partner is at `partner`.
async fn stopped_with_an_order(firm: &Firm, partner: &str) -> Service {
    let wallet = firm.serve("first", &beside(&firm.config, partner), init).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    firm.net.members().for_each(|(_, process)| process.kill());
    assert_eq!(wallet.submit("wage", 5).await["status"], "pending");
    wallet.process.stop().await.unwrap();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    firm.net.wait_until_all_saving().await.unwrap();
    wallet
}

async fn ending(wallet: &Service) -> Value {
    wallet.until(Method::GET, "/v1/payments/wage", &Value::Null, |it| it["final"] == true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_passes_to_a_partner_in_another_head() {
    let (firm, next) = (Firm::prepare(FUNDS).await, Firm::prepare(0).await);
    let (url, target) = fixed_url().await;
    let first = stopped_with_an_order(&firm, &url).await;
    next.net.pay(member(0), Output::new(FUNDS, firm.account)).await.unwrap();
    let mut config = next.config.clone();
    config["accounts"] = firm.config["accounts"].clone();
    let second = firm.serve("second", &config, init).await;
    second.status_when(|it| it["role"] == "paying").await;
    target.send_replace(second.url.lock().unwrap().clone());

    first.crash().await;
    wait_for_log(&first.process, "is in another head").await;
    assert_eq!(ending(&first).await["status"], "saved");
    let there = second.call(Method::GET, "/v1/payments/wage", &Value::Null).await;
    assert_eq!(there["error"]["code"], "not_found");

    // The partner may move between its status and the next request.
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let cancel = http.post(format!("{url}/v1/payments/wage/cancel")).bearer_auth(&second.token);
    let head = firm.net.plan().manifests[0].head_id().to_string();
    let look = |path| http.get(format!("{url}/v1/{path}")).bearer_auth(&second.token);
    for request in [cancel, look("payments/wage"), look("payments"), look("incoming")] {
        let refusal = request.header("headwater-head", &head).send().await.unwrap();
        assert_eq!(refusal.status(), 409);
        let own = next.net.plan().manifests[0].head_id().to_string();
        assert_eq!(refusal.json::<Value>().await.unwrap()["error"]["head"], own);
    }
    assert_eq!(ending(&first).await["head"], head);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_ends_its_orders_once_the_head_has_settled() {
    let (firm, (url, target)) = (Firm::prepare(FUNDS).await, fixed_url().await);
    let first = stopped_with_an_order(&firm, &url).await;
    let second = firm.serve("second", &firm.config, init).await;
    target.send_replace(second.url.lock().unwrap().clone());
    firm.end().await;
    second.status_when(|it| it["condition"] == "settled" && it["role"] == "paying").await;
    first.crash().await;
    assert_eq!(ending(&first).await["code"], "head_settled");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_takes_over_from_a_partner_whose_member_is_not_saving() {
    let firm = Firm::prepare(FUNDS).await;
    let (node, mut config) = (Liar::start(&firm.net).await, firm.config.clone());
    config["members"].as_array_mut().unwrap().pop();
    config["members"][0]["url"] = json!(node.url);
    let first = firm.serve("first", &config, init).await;
    first.status_when(|it| it["role"] == "paying").await;
    let url = first.url.lock().unwrap().clone();
    let second = firm.serve("second", &beside(&firm.config, &url), init).await;
    node.tell(Lie::IsCutOff);
    assert_eq!(second.pay("wage", 5).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_batch_passes_to_the_partner_as_one_and_fails_as_one() {
    for is_own in [true, false] {
        hand_over_an_uncovered_batch(is_own).await;
    }
}

async fn hand_over_an_uncovered_batch(is_own: bool) {
    let (firm, (url, target)) = (Firm::prepare(1000).await, fixed_url().await);
    let (node, mut config) = (Liar::start(&firm.net).await, beside(&firm.config, &url));
    config["members"].as_array_mut().unwrap().pop();
    config["members"][0]["url"] = json!(node.url);
    config["members"][0]["own"] = json!(is_own);
    let first = firm.serve("first", &config, init).await;
    first.status_when(|it| it["role"] == "paying").await;
    // At another firm's member, it takes the batch only once a merge is saved.
    node.tell(if is_own { Lie::DropsTransfers } else { Lie::DropsPayments });
    let batch =
        json!({ "whole": true, "payments": [first.order("bonus", 500), first.order("wage", 500)] });
    first
        .until(Method::POST, "/v1/batches?wait_ms=0", &batch, |it| it["payments"].is_array())
        .await;
    first.process.stop().await.unwrap();
    let second = firm.serve("second", &firm.config, init).await;
    assert_eq!(second.pay("rent", 450).await["status"], "saved");
    target.send_replace(second.url.lock().unwrap().clone());
    first.crash().await;
    assert_eq!(ending(&second).await["code"], "insufficient_funds");
    assert_eq!(second.pay("bonus", 500).await["code"], "insufficient_funds");
}

/// The firm's file, with one member whose history is gone up to now.
async fn with_no_history(firm: &Firm) -> (Liar, Value) {
    let (forgetful, mut config) = (Liar::start(&firm.net).await, firm.config.clone());
    forgetful.tell(Lie::Pruned(firm.net.send(0, 0, 1).await));
    config["members"].as_array_mut().unwrap().pop();
    config["members"][0]["url"] = json!(forgetful.url);
    (forgetful, config)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_takes_over_for_an_order_that_is_older_than_its_partners_history() {
    let (firm, (url, target)) = (Firm::prepare(FUNDS).await, fixed_url().await);
    let first = stopped_with_an_order(&firm, &url).await;
    let (_member, config) = with_no_history(&firm).await;
    let second = firm.serve("second", &config, init).await;
    second.status_when(|it| it["role"] == "paying" && it["history_gone_until"].is_string()).await;
    target.send_replace(second.url.lock().unwrap().clone());
    first.crash().await;
    assert_eq!(ending(&first).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_gives_up_an_order_that_its_partner_has_paid_in_history_that_is_gone() {
    let (firm, (url, target)) = (Firm::prepare(FUNDS).await, fixed_url().await);
    let first = stopped_with_an_order(&firm, &url).await;
    let second = firm.serve("second", &firm.config, init).await;
    assert_eq!(second.pay("wage", 5).await["status"], "saved");
    target.send_replace(second.url.lock().unwrap().clone());
    let (_member, config) = with_no_history(&firm).await;
    first.restart_with(&beside(&config, &url)).await;
    wait_for_log(&first.process, "given up").await;
    first.status_when(|it| it["pending"] == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_takes_over_for_an_order_whose_accounts_key_its_partner_lacks() {
    let (mut firm, (url, target)) = (Firm::prepare(FUNDS).await, fixed_url().await);
    let till = Address::new(firm.account.owner, Some(firm.new_key("till")));
    firm.net.pay(member(0), Output::new(FUNDS, till)).await.unwrap();
    firm.config["accounts"]["till"] = json!({ "key": "../till.key", "owner": till.owner });
    let mut config = beside(&firm.config, &url);
    let first = firm.serve("first", &config, init).await;
    let order = |id, account: &str| {
        let mut order = first.order(id, 5);
        order["account"] = json!(account);
        order
    };
    for name in ["desk", "till"] {
        first
            .until(Method::POST, "/v1/payments", &order(name, name), |it| it["final"] == true)
            .await;
    }
    let second = firm.serve("second", &firm.config, init).await;
    // With no key for the book, the partner would not claim to be paying.
    let book = second.status_when(|it| it["role"] == "paying").await["book"].clone();
    let (name, address) = if book == json!(till) { ("desk", firm.account) } else { ("till", till) };
    firm.as_owner(&format!("{address} --new-key {}", firm.new_key("new"))).unwrap();
    config["accounts"][name] = json!({ "key": "../new.key", "address": address });
    first.restart_with(&config).await;
    first.until(Method::POST, "/v1/payments", &order("rent", name), |it| it["final"] == true).await;
    // So that it has seen the new key before it gets the order.
    second.crash().await;

    firm.net.members().for_each(|(_, process)| process.kill());
    let taken = first.call(Method::POST, "/v1/payments?wait_ms=0", &order("wage", name)).await;
    assert_eq!(taken["status"], "pending");
    first.process.stop().await.unwrap();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    second.status_when(|it| it["role"] == "paying" && it["condition"] == "saving").await;
    target.send_replace(second.url.lock().unwrap().clone());
    first.crash().await;
    assert_eq!(ending(&first).await["status"], "saved");
}

/// Stands before a wallet like a slow link: it lets no batch through, and takes 4 s for a list of
/// sub-accounts. All else passes.
async fn narrow_gateway(wallet: &Service, carries_batches: bool) -> String {
    let wallet = wallet.url.lock().unwrap().clone();
    let http = headwater_http::client_builder(&wallet, None).unwrap().build().unwrap();
    let relay = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let is_batch = uri.path() == "/v1/batches";
        if is_batch && !carries_batches {
            return (StatusCode::GATEWAY_TIMEOUT, Bytes::new());
        }
        let request = http.request(method, format!("{wallet}{uri}")).headers(headers).body(body);
        let reply = request.send().await.unwrap();
        let (status, body) = (reply.status(), reply.bytes().await.unwrap());
        if is_batch {
            return (StatusCode::GATEWAY_TIMEOUT, Bytes::new());
        }
        if String::from_utf8_lossy(&body).contains(r#""subs":"#) {
            tokio::time::sleep(Duration::from_secs(4)).await;
        }
        (status, body)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(relay)).into_future());
    url
}

/// It is stopped, with the ids "bonus" and "wage" pending. Their `created_at` is so far ahead.
async fn stopped_with_a_batch(firm: &Firm, url: &str, ahead_ms: u64) -> Service {
    let (node, mut config) = (Liar::start(&firm.net).await, beside(&firm.config, url));
    config["members"].as_array_mut().unwrap().pop();
    config["members"][0]["url"] = json!(node.url);
    config["members"][0]["own"] = json!(true);
    let first = firm.serve("first", &config, init).await;
    first.status_when(|it| it["role"] == "paying").await;
    node.tell(Lie::DropsTransfers);
    let mut orders = ["bonus", "wage"].map(|id| first.order(id, 5));
    orders.iter_mut().for_each(|it| it["created_at"] = json!(Time(Time::now().0 + ahead_ms)));
    let batch = json!({ "whole": true, "payments": orders });
    first
        .until(Method::POST, "/v1/batches?wait_ms=0", &batch, |it| it["payments"].is_array())
        .await;
    first.process.stop().await.unwrap();
    first
}

/// The role of a wallet that has come back with a batch, once that is paid.
async fn role_after_a_hand_over(carries_batches: bool, ahead_ms: u64) -> Value {
    let (firm, (url, target)) = (Firm::prepare(FUNDS).await, fixed_url().await);
    let first = stopped_with_a_batch(&firm, &url, ahead_ms).await;
    let second = firm.serve("second", &firm.config, init).await;
    second.pay("rent", 5).await;
    target.send_replace(narrow_gateway(&second, carries_batches).await);
    first.restart_with(&beside(&firm.config, &url)).await;
    assert_eq!(ending(&first).await["status"], "saved");
    first.status_when(|_| true).await["role"].take()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_takes_over_for_a_batch_that_does_not_get_through_to_its_partner() {
    assert_eq!(role_after_a_hand_over(false, 0).await, "paying");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_leaves_its_partner_a_batch_whose_reply_is_lost() {
    // The batch stays pending for longer than a refusal may last.
    assert_eq!(role_after_a_hand_over(true, 22_000).await, "standby");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_copies_a_list_of_sub_accounts_that_is_slow_to_come() {
    let (firm, subs) = (Firm::start(FUNDS).await, json!({ "subs": [7, 8] }));
    firm.until(Method::POST, "/v1/sub-accounts", &subs, |it| it["error"].is_null()).await;
    let config = beside(&firm.config, &narrow_gateway(&firm, false).await);
    let second = firm.serve("second", &config, init).await;
    second.status_when(|it| it["accounts"]["desk"]["sub_accounts"] == 2).await;
}
