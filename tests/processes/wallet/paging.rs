//! Feeds, statements and webhooks keep their place.

use headwater_client::wallet::Wallet;
use headwater_format::{Asset, Entry, Unit};
use reqwest::Method;
use serde_json::{Value, json};

use super::feeds::{Shop, names, pay_in};
use super::firm::{FUNDS, Firm};
use super::liar::{Liar, Lie};
use crate::support::*;

const EUR: Asset = Asset(1);

/// In a head with EUR. Its wallet is not started yet.
async fn firm_with_euros() -> Firm {
    let mut spec = spec(2);
    spec.assets = vec![Unit { asset: EUR, code: "EUR".into(), decimals: 2 }];
    let firm = Firm::prepare_in(spec, FUNDS).await;
    firm.net.deposit_in(&[EUR], &[(member(1), DEPOSIT)]).await.unwrap();
    firm
}

/// Pays the account 0.01 EUR five times, and returns the one snapshot that has those.
async fn busy_round(firm: &Firm) -> u64 {
    let key = firm.net.plan().member(member(1)).funds_key.clone();
    let client = firm.net.client(member(1)).unwrap().in_asset(EUR);
    let payer = Wallet::new(client, key, firm.net.address(member(1))).unwrap();
    let cents = vec![Entry { amount: 1, address: firm.account, asset: EUR }.into(); 5];
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(120);
    let transfer = payer.prepare_with_change(cents, deadline).await.unwrap();
    firm.net.save(member(1), &transfer).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_of_the_coin_get_past_a_round_with_over_a_page_of_another_asset() {
    let mut firm = firm_with_euros().await;
    let (shop, front) = (Shop::of(&mut firm).await, Liar::start(&firm.net).await);
    front.tell(Lie::HasShortPages);
    // A wallet reads the rounds that closely follow a payment without asking for a page.
    for _ in 0..70 {
        firm.net.send(0, 1, 1).await;
    }
    let last = busy_round(&firm).await;
    pay_in(&firm, firm.account, "later").await;
    let token_file = &firm.config["members"][0]["token_file"];
    firm.config["members"] = json!([{ "url": front.url, "token_file": token_file, "own": true }]);
    let firm = firm.started().await;
    for (route, key) in [("incoming", "payments"), ("statement", "lines")] {
        let (mut from, mut items) = (last.to_string(), Vec::new());
        while items.is_empty() {
            let path = format!("/v1/{route}?from={from}");
            let page = firm.until(Method::GET, &path, &Value::Null, |it| it[key].is_array()).await;
            assert_ne!(page["next"], from, "a page that is not the last moves its reader");
            (from, items) = (text(&page["next"]).into(), page[key].as_array().unwrap().clone());
        }
        assert_eq!(names(&items), ["later"]);
    }
    shop.until("later").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_sets_neither_the_present_nor_the_height_and_disowns_no_cursor() {
    let ((firm, liar), null) = (super::lies::firm_with_liar().await, Value::Null);
    let firm = firm.started().await;
    pay_in(&firm, firm.account, "old").await;
    let read = async |path: &str| {
        let is_answer = |it: &Value| it["error"]["code"] != "not_ready" && it["caught_up"] != false;
        firm.until(Method::GET, path, &null, is_answer).await
    };
    let next = read("/v1/statement").await["next"].clone();
    liar.tell(Lie::StandsAt(1));
    let page = read(&format!("/v1/statement?from={}", text(&next))).await;
    assert_eq!(page["balance"], (FUNDS + 7).to_string(), "{page}");
    assert_eq!(read("/v1/statement").await["balance"], page["balance"]);

    liar.tell(Lie::RaisesHeight);
    for _ in 0..20 {
        let status = firm.status_when(|it| it["ledger_height"].is_u64()).await;
        let height = firm.net.ledger_client().info().await.unwrap().final_height;
        assert!(status["ledger_height"].as_u64() <= Some(height), "{status}");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}
