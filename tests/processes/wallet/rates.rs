//! Tokens' rates, at the wallet and at its members.

use reqwest::Method;
use serde_json::json;

use super::firm::{FUNDS, Firm};
use super::liar::{Liar, Lie};
use crate::support::member;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resends_and_a_refused_whole_batch_use_up_nothing() {
    let mut firm = Firm::prepare(FUNDS).await;
    firm.config["api"]["tokens"][0]["transfers_per_s"] = json!(5);
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying").await;
    for _ in 0..20 {
        assert_eq!(firm.pay("old", 1).await["status"], "saved");
    }
    let send = async |count| {
        let payments = Vec::from_iter((0..count).map(|it| firm.order(&format!("new-{it}"), 1)));
        firm.call(Method::POST, "/v1/batches", &json!({ "whole": true, "payments": payments }))
            .await
    };
    assert_eq!(send(6).await["error"]["code"], "rate_limited");
    assert_ne!(send(4).await["error"]["code"], "rate_limited");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_pays_and_reads_although_each_of_its_members_limits_its_rate() {
    let mut firm = Firm::prepare(FUNDS).await;
    for index in [0, 1] {
        let limiter = Liar::before(firm.net.client(member(index)).unwrap()).await;
        limiter.tell(Lie::LimitsRate);
        firm.config["members"][index]["url"] = json!(limiter.url);
    }
    let firm = firm.started().await;
    assert_eq!(firm.pay("rent", 5).await["status"], "saved");
    firm.until(Method::GET, "/v1/incoming", &json!(null), |it| it["payments"][0].is_object()).await;
    let log = std::fs::read_to_string(firm.process.log()).unwrap();
    let is_left_for_it =
        |it: &str| it.contains("cannot use this member") && it.contains("too fast");
    assert!(!log.lines().any(is_left_for_it), "{log}");
}
