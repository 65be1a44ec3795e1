//! An account that has a book of its own joins a wallet.

use serde_json::json;

use super::desk::Desk;
use super::firm::{FUNDS, Firm};
use crate::support::*;

#[tokio::test]
async fn an_account_that_commands_have_paid_from_brings_its_ids_once_its_owner_moves_it() {
    let firm = Firm::start(FUNDS).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    firm.pay("invoice", 5).await;
    firm.process.stop().await.unwrap();
    let payroll = desk.account("payroll", 100).await;
    let command = format!("pay {} 7 --id wage --reference wage --key payroll.key", firm.payee);
    let paid = desk.run(&command).unwrap();

    let mut config = firm.config.clone();
    config["accounts"]["payroll"] = json!({ "key": "../payroll.key" });
    std::fs::write(firm.home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    firm.crash().await;
    firm.status_when(|it| it["role"] == "replaced").await;
    let mut order = firm.order("wage", 7);
    order["account"] = json!("payroll");
    let (post, path) = (reqwest::Method::POST, "/v1/payments");
    let refusal = firm.call(post.clone(), path, &order).await;
    assert!(text(&refusal["error"]["message"]).contains("rekey --book"), "{refusal}");

    desk.run(&format!("rekey {payroll} --book {} --key payroll.key", firm.account)).unwrap();
    let again = firm.until(post.clone(), path, &order, |it| it["final"] == true).await;
    assert_eq!(again["transfer"], paid["id"]);
    (order["id"], order["reference"]) = (json!("bonus"), json!("bonus"));
    firm.until(post, path, &order, |it| it["status"] == "saved").await;
    assert_eq!(firm.received().await.into_keys().collect::<Vec<_>>(), ["bonus", "invoice", "wage"]);
}

#[tokio::test]
async fn a_wallet_that_runs_on_after_its_book_is_closed_pays_no_id_again() {
    let firm = Firm::start(FUNDS).await;
    let (desk, old) = (Desk::new(&firm.net, firm.folder.path()), firm.account);
    let paid = firm.pay("invoice", 5).await;
    let new = desk.account("new", 100).await;
    firm.run_in(0, &format!("rekey {old} --book {new} --key {}", firm.owner_key())).unwrap();
    // It still has a good key, and may not have seen the change yet.
    firm.submit("water", 5).await;
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    let heir = firm.serve("heir", &config, super::firm::init).await;
    assert_eq!(heir.pay("invoice", 5).await["transfer"], paid["transfer"]);
    for id in ["water", "rent"] {
        assert_eq!(heir.pay(id, 5).await["from"], json!(new));
    }
    firm.status_when(|it| it["role"] == "replaced").await;
    assert_eq!(firm.submit("invoice", 5).await["transfer"], paid["transfer"]);
    for id in ["water", "rent"] {
        let again = firm.submit(id, 5).await;
        assert!(again["final"] != true || again["from"] == json!(new), "{again}");
    }
    heir.pay("last", 5).await;
    assert_eq!(
        Vec::from_iter(firm.received().await.into_keys()),
        ["invoice", "last", "rent", "water"]
    );
}
