//! What no wallet can know, as `docs/concepts/promises.md` says. `journal/bugs/what-a-payer-cannot-know.md` shows why.

use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::desk::Desk;
use super::firm::{FUNDS, Firm, init};
use super::liar::{Liar, Lie};
use crate::support::*;

#[tokio::test]
#[should_panic(expected = "a limit: an id is paid again by a book that adopted nothing")]
async fn an_id_is_paid_once_by_books_that_nothing_links() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    let desk = Desk::new(&net, folder.path());
    for name in ["first", "second"] {
        desk.account(name, 10).await;
        let _ = desk.run(&format!("pay {} 5 --id rent --key {name}.key", net.address(member(1))));
    }
    assert!(desk.paid().await <= 5, "a limit: an id is paid again by a book that adopted nothing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a limit: a resend with a new date is paid again")]
async fn an_id_whose_history_is_gone_is_not_paid_again_under_a_new_date() {
    let firm = Firm::start(FUNDS).await;
    assert_eq!(firm.pay("rent", 5).await["status"], "saved");
    firm.process.stop().await.unwrap();
    let (forgetful, mut config) = (Liar::start(&firm.net).await, firm.config.clone());
    forgetful.tell(Lie::Pruned(firm.net.send(0, 0, 1).await));
    config["members"].as_array_mut().unwrap().pop();
    config["members"][0]["url"] = json!(forgetful.url);
    let wallet = firm.serve("new", &config, init).await;
    let status = wallet.status_when(|it| it["role"] == "paying").await;
    let Time(until_ms) = text(&status["history_gone_until"]).parse().unwrap();
    let mut order = wallet.order("rent", 5);
    order["created_at"] = json!(Time(until_ms + 1));
    let is_decided = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
    wallet.until(Method::POST, "/v1/payments", &order, is_decided).await;
    let paid = firm.net.balance(member(1)).await.unwrap() - DEPOSIT;
    assert!(paid == 5, "a limit: a resend with a new date is paid again");
}
