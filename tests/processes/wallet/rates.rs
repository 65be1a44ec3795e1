//! Only new ids that are let in use up a token's `transfers_per_s`.

use reqwest::Method;
use serde_json::json;

use super::firm::{FUNDS, Firm};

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
