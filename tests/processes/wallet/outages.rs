//! Another firm's member lies while the wallet cannot reach the main ledger.

use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{Firm, dead_url};
use super::liar::{Liar, Lie};
use super::lies::firm_with_liar;
use crate::support::*;

/// The liar is its only member. Also gives its file for an outage.
async fn firm_at_a_liar() -> (Firm, Liar, Value) {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let (mut cut_off, firm) = (firm.config.clone(), firm.started().await);
    cut_off["ledger"] = json!(dead_url().await);
    firm.pay("before", 1).await;
    (firm, liar, cut_off)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_an_outage_no_id_fails_on_another_firms_word() {
    let (firm, liar, cut_off) = firm_at_a_liar().await;
    firm.process.stop().await.unwrap();
    liar.tell(Lie::Settled);
    firm.restart_with(&cut_off).await;
    let mut order = firm.order("rent", 7);
    order["created_at"] = json!(headwater_wallet::Time(1));
    let send = async || firm.call(Method::POST, "/v1/payments?wait_ms=1000", &order).await;
    assert_eq!(send().await["status"], "pending");
    wait_for_log(&firm.process, "cannot use this member").await;
    assert_eq!(send().await["status"], "pending");
    liar.tell(Lie::None);
    firm.restart_with(&firm.config).await;
    assert_eq!(firm.pay("rent", 7).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_an_outage_another_firm_makes_no_withdrawal_final_and_undoes_none() {
    let (firm, liar, cut_off) = firm_at_a_liar().await;
    let (ledger, path) = (firm.net.ledger_admin().unwrap(), "/v1/withdrawals?wait_ms=3000");
    let [paid, unpaid] = ["paid", "unpaid"].map(|id| json!({ "id": id, "amount": "7" }));
    let report = firm.until(Method::POST, path, &paid, |it| it["final"] == true).await;
    ledger.set_block_ms(60_000).await.unwrap();
    firm.until(Method::POST, path, &unpaid, |it| it["payout"]["number"] == 1).await;
    firm.process.stop().await.unwrap();
    liar.tell(Lie::PaysAtOnce);
    firm.restart_with(&cut_off).await;
    let has_status = |it: &Value| it["status"].is_string();
    assert_eq!(firm.until(Method::POST, path, &paid, has_status).await, report);
    for _ in 0..2 {
        let said = firm.until(Method::POST, path, &unpaid, has_status).await;
        assert_eq!((text(&said["status"]), &said["final"]), ("saved", &json!(false)));
    }
    ledger.set_block_ms(200).await.unwrap();
    firm.restart_with(&firm.config).await;
    firm.until(Method::POST, path, &unpaid, |it| it["final"] == true).await;
}
