//! Orders that get no final status. See `journal/bugs/orders-that-cannot-end.md`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use headwater_devnet::wait_for;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, dead_url};

async fn until_pending(firm: &Firm, order: &Value) {
    firm.until(Method::POST, "/v1/payments?wait_ms=0", order, |it| it["status"] == "pending").await;
}

impl Firm {
    /// The wallet takes these while it cannot reach the main ledger, and is then stopped.
    pub(super) async fn take_unknowingly(&self, orders: &[Value]) {
        let mut config = self.config.clone();
        config["ledger"] = json!(dead_url().await);
        self.process.stop().await.unwrap();
        self.restart_with(&config).await;
        for order in orders {
            until_pending(self, order).await;
        }
        self.process.stop().await.unwrap();
    }

    /// Starts the wallet again once the settlement is final.
    pub(super) async fn come_back_late(&self) {
        self.net.ledger_admin().unwrap().set_block_ms(200).await.unwrap();
        self.wait_until_settled(0).await;
        self.restart_with(&self.config).await;
    }
}

/// The settlement is not final, and blocks are by hand. The order has its date.
async fn just_settled() -> (Firm, Value) {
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
    (firm, order)
}

/// Any order that it takes before then has an old date, and so can fail.
async fn until_it_has_heard(firm: &Firm) {
    let ids = AtomicU32::new(0);
    let has_heard = || async {
        let mut old = firm.order(&format!("old-{}", ids.fetch_add(1, Relaxed)), 1);
        old["created_at"] = json!(Time(1));
        let reply = firm.call(Method::POST, "/v1/payments?wait_ms=0", &old).await;
        anyhow::ensure!(reply.to_string().contains("is settling"), "{reply}");
        Ok(())
    };
    wait_for(None, has_heard).await.unwrap();
}

#[tokio::test]
async fn a_wallet_that_has_heard_of_the_settlement_takes_no_order_that_could_never_end() {
    let (firm, order) = just_settled().await;
    until_it_has_heard(&firm).await;
    assert_eq!(firm.call(Method::POST, "/v1/payments", &order).await["error"]["code"], "not_ready");
    firm.net.ledger_admin().unwrap().set_block_ms(200).await.unwrap();
    assert_eq!(firm.pay_old("old", 1).await["code"], "head_settled");
    assert_eq!(firm.status_when(|_| true).await["pending"], 0);
}

#[tokio::test]
async fn an_order_that_is_taken_after_the_settlement_ends() {
    let (firm, order) = just_settled().await;
    firm.take_unknowingly(&[order, firm.order("undated", 5)]).await;
    firm.restart_with(&firm.config).await;
    until_it_has_heard(&firm).await;
    // It must see one of the ten blocks, also on a busy machine.
    firm.net.ledger_admin().unwrap().set_block_ms(1000).await.unwrap();
    for id in ["late", "undated"] {
        let (path, is_final) = (format!("/v1/payments/{id}"), |it: &Value| it["final"] == true);
        assert_eq!(
            firm.until(Method::GET, &path, &Value::Null, is_final).await["code"],
            "head_settled"
        );
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: an order from after the settlement stays pending")]
async fn it_also_ends_at_a_wallet_that_is_cut_off_until_the_settlement_is_final() {
    let (firm, order) = just_settled().await;
    firm.take_unknowingly(&[order]).await;
    firm.come_back_late().await;
    assert_eq!(firm.pay_old("old", 1).await["code"], "head_settled");
    let report = firm.call(Method::GET, "/v1/payments/late", &Value::Null).await;
    assert!(
        report["final"] == true,
        "known issue: an order from after the settlement stays pending"
    );
}

#[tokio::test]
async fn a_wallet_that_reaches_only_the_ledger_takes_no_order_after_the_settlement() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("before", 1).await;
    firm.process.stop().await.unwrap();
    let mut config = firm.config.clone();
    for member in config["members"].as_array_mut().unwrap() {
        member["url"] = json!(dead_url().await);
    }
    firm.restart_with(&config).await;
    until_pending(&firm, &firm.order("during", 1)).await;
    firm.end().await;
    let ledger = firm.net.ledger_client();
    let settled = || async {
        ledger.settled_ms(firm.head(0)).await?.ok_or(anyhow::anyhow!("it has not settled"))
    };
    wait_for(None, settled).await.unwrap();
    until_it_has_heard(&firm).await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_that_starts_after_the_settlement_hears_the_ledger_before_it_takes_an_order() {
    let (firm, _) = just_settled().await;
    let (admin, ledger) = (firm.net.ledger_admin().unwrap(), firm.net.ledger().unwrap());
    firm.process.stop().await.unwrap();
    admin.mine(headwater_format::limits::FINALITY_BLOCKS).await.unwrap();
    // So that the ledger's is the only word that it can get.
    firm.net.members().for_each(|(_, it)| it.kill());
    ledger.pause();
    firm.crash().await;
    let mut order = firm.order("new", 5);
    order["created_at"] = json!(Time::now());
    let answering = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        ledger.resume();
    };
    let (reply, ()) =
        tokio::join!(firm.call(Method::POST, "/v1/payments?wait_ms=0", &order), answering);
    assert_eq!(reply["error"]["code"], "not_ready", "{reply}");
}
