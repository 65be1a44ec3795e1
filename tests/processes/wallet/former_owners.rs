//! An account has a new address, as its owner key was stolen, and one wallet of the pair has yet to hear.

use headwater_format::{Address, Output, SecretKey};
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm};
use crate::support::*;

#[tokio::test]
async fn a_withdrawal_to_the_old_owner_is_cancelled_when_it_is_handed_over() {
    let mut firm = Firm::prepare(FUNDS).await;
    let [stolen, key] = [(); 2].map(|()| SecretKey::generate().public());
    let former = Address::new(stolen, Some(key));
    firm.net.pay(member(0), Output::new(1, former)).await.unwrap();
    firm.config["accounts"]["desk"]["former"] = json!([former]);
    let firm = firm.started().await;
    let order = json!({ "id": "out", "to": Address::owner_only(stolen), "amount": "5", "ordered_from": former });
    let has_ended = |it: &Value| it["status"].is_string() && it["status"] != "pending";
    let report = firm.until(Method::POST, "/v1/withdrawals?wait_ms=100", &order, has_ended).await;
    assert_eq!(report["status"], "cancelled");
}
