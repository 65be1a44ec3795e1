//! Orders that get no final status. See `journal/bugs/orders-that-cannot-end.md`.

use headwater_devnet::wait_for;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, dead_url};

async fn until_pending(firm: &Firm, order: &Value) {
    firm.until(Method::POST, "/v1/payments?wait_ms=0", order, |it| it["status"] == "pending").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: an order from after the settlement stays pending")]
async fn an_order_that_is_taken_after_the_settlement_ends() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("before", 1).await;
    let (admin, ledger) = (firm.net.ledger_admin().unwrap(), firm.net.ledger_client());
    admin.set_block_ms(headwater_ledger_net::BY_HAND_BLOCK_MS).await.unwrap();
    firm.end().await;
    let settling = || async {
        admin.mine(1).await?;
        ledger.settled_ms(firm.head(0)).await?.ok_or(anyhow::anyhow!("it has not settled"))
    };
    let mut order = firm.order("late", 5);
    order["created_at"] = json!(Time(wait_for(None, settling).await.unwrap()));
    until_pending(&firm, &order).await;
    admin.set_block_ms(200).await.unwrap();
    assert_eq!(firm.pay_old("old", 1).await["code"], "head_settled");
    let report = firm.call(Method::GET, "/v1/payments/late", &Value::Null).await;
    assert!(
        report["final"] == true,
        "known issue: an order from after the settlement stays pending"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: with no ledger and no own member an order stays pending")]
async fn an_order_ends_while_only_its_wallet_is_cut_off_from_the_ledger() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("before", 1).await;
    firm.process.stop().await.unwrap();
    let mut config = firm.config.clone();
    config["ledger"] = json!(dead_url().await);
    firm.restart_with(&config).await;
    until_pending(&firm, &firm.order("during", 1)).await;
    let is_paid = || async {
        anyhow::ensure!(firm.received().await.contains_key("during"));
        Ok(())
    };
    wait_for(None, is_paid).await.unwrap();
    let report = firm.call(Method::GET, "/v1/payments/during?wait_ms=5000", &Value::Null).await;
    assert!(
        report["final"] == true,
        "known issue: with no ledger and no own member an order stays pending"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a new order with no date never ends after a settlement")]
async fn a_new_order_with_no_date_ends_in_a_head_that_has_settled() {
    let firm = Firm::start(FUNDS).await;
    firm.end().await;
    firm.status_when(|it| it["condition"] == "settled").await;
    assert_eq!(firm.pay_old("old", 1).await["code"], "head_settled");
    let reply = firm.submit("undated", 1).await;
    assert!(
        reply["final"] == true,
        "known issue: a new order with no date never ends after a settlement"
    );
}
