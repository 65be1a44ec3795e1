//! The status and the metrics show how long things wait, and why.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use axum::http::StatusCode;
use headwater_format::SecretKey;
use reqwest::Method;
use serde_json::{Value, json};

use super::api::OPENAPI;
use super::feeds::{Shop, pay_in};
use super::firm::{FUNDS, Firm};
use crate::api::openapi::Checker;
use crate::support::*;

/// That of the one series with this name that has these labels.
async fn metric(firm: &Firm, name: &str, labels: &str) -> f64 {
    let api = Checker::of(OPENAPI, firm.url.lock().unwrap().clone(), firm.token.clone());
    api.call("/v1/status", "/v1/status", &Value::Null).await;
    let all = api.call("/metrics", "/metrics", &Value::Null).await;
    let start = format!("headwater_wallet_{name}{{");
    let line = text(&all).lines().find(|it| it.starts_with(&start) && it.contains(labels));
    line.unwrap_or_else(|| panic!("{all}")).rsplit(' ').next().unwrap().parse().unwrap()
}

fn is_over(value: &Value, least: u64) -> bool {
    value.as_u64() > Some(least)
}

#[tokio::test]
async fn an_order_that_waits_shows_as_the_oldest_across_a_restart_and_then_in_the_histogram() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("first", 1).await;
    let status = firm.status_when(|it| it["waits"]["count"] == 1).await;
    assert_eq!(status["oldest_pending_ms"], Value::Null);

    firm.net.member(member(1)).kill();
    firm.submit("slow", 1).await;
    firm.status_when(|it| is_over(&it["oldest_pending_ms"], 2048)).await;
    firm.crash().await;
    assert!(metric(&firm, "oldest_pending_seconds", "").await > 2.048);
    firm.net.member(member(1)).start().unwrap();
    for _ in 0..2 {
        firm.pay("slow", 1).await;
    }
    let status = firm.status_when(|it| it["waits"]["count"] == 1).await;
    let buckets = status["waits"]["buckets"].as_array().unwrap();
    assert!(
        buckets.iter().all(|it| is_over(&it["up_to_ms"], 2048) || it["count"] == 0),
        "{status}"
    );
    for (bound, count) in [("2.048", 0.0), ("+Inf", 1.0)] {
        let labels = format!("le=\"{bound}\"");
        assert_eq!(metric(&firm, "order_wait_seconds_bucket", &labels).await, count);
    }
    assert_eq!(metric(&firm, "oldest_pending_seconds", "").await, 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_webhook_shows_its_lag_and_its_batches_grow_again_after_a_413() {
    let (mut firm, answer) = (Firm::prepare(FUNDS).await, Arc::new(AtomicU16::new(413)));
    let given = answer.clone();
    let receive = async move |_: String| StatusCode::from_u16(given.load(Relaxed)).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _ = Shop::of(&mut firm).await;
    firm.config["webhook"]["url"] = json!(format!("http://{}/", listener.local_addr().unwrap()));
    firm.config["webhook"]["batches"] = json!(true);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
    pay_in(&firm, firm.account, "second").await;
    let firm = firm.started().await;

    let desk = |it: &Value, field: &str| it["accounts"]["desk"][field].clone();
    let is_stuck = |it: &Value| {
        is_over(&desk(it, "webhook_lag_ms"), 1000)
            && it["webhook_errors"]["desk"].as_str().is_some_and(|it| it.contains("413"))
    };
    assert_eq!(desk(&firm.status_when(is_stuck).await, "webhook_batch_size"), 1);
    assert!(metric(&firm, "webhook_lag_seconds", "").await > 1.0);
    assert_eq!(metric(&firm, "webhook_error", "").await, 1.0);

    answer.store(200, Relaxed);
    firm.status_when(|it| desk(it, "webhook_lag_ms") == 0 && it["webhook_errors"] == json!({}))
        .await;
    let has_grown = || async {
        pay_in(&firm, firm.account, "more").await;
        anyhow::ensure!(metric(&firm, "webhook_batch_size", "").await > 1.0);
        Ok(())
    };
    headwater_devnet::wait_for(None, has_grown).await.unwrap();
}

#[tokio::test]
async fn a_webhook_that_waits_for_a_key_says_so() {
    let mut firm = Firm::prepare(FUNDS).await;
    let _shop = Shop::of(&mut firm).await;
    let firm = firm.started().await;
    firm.pay("first", 1).await;
    let (node, key) = (firm.net.plan().member(member(0)).api_url(), SecretKey::generate().public());
    let rekey = format!(
        "rekey {} --new-key {key} --only head --key funds.key --url {node} --token-file token",
        firm.account
    );
    run(&firm.net.folder(member(0)), &rekey);
    let status = firm.status_when(|it| it["role"] == "replaced").await;
    let why = status["webhook_errors"]["desk"].as_str();
    assert!(why.is_some_and(|it| it.contains("another key")), "{status}");
    firm.status_when(|it| is_over(&it["accounts"]["desk"]["webhook_lag_ms"], 0)).await;
}

#[tokio::test]
async fn a_feed_lags_until_its_reader_has_caught_up() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    pay_in(&firm, firm.account, "second").await;
    let lag = |it: &Value| it["accounts"]["desk"]["feed_lag_ms"].clone();
    assert_eq!(lag(&firm.status_when(|it| it["role"] == "paying").await), null);
    firm.until(Method::GET, "/v1/incoming?limit=1", &null, |it| it["caught_up"] == false).await;
    firm.status_when(|it| is_over(&lag(it), 1000)).await;
    assert!(metric(&firm, "feed_lag_seconds", "").await > 1.0);
    firm.until(Method::GET, "/v1/incoming", &null, |it| it["caught_up"] == true).await;
    assert_eq!(metric(&firm, "feed_lag_seconds", "").await, 0.0);
}
