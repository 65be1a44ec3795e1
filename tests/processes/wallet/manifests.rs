//! Which manifest a wallet goes by, when it cannot ask the main ledger.

use headwater_format::Entry;
use reqwest::Method;
use serde_json::{Value, json};

use super::feeds::{names, pay_in};
use super::firm::{FUNDS, Firm, dead_url};
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_ledger_a_wallet_pays_but_believes_only_its_own_member() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    assert_eq!(firm.pay("before", 1).await["status"], "saved");
    firm.process.stop().await.unwrap();
    pay_in(&firm, firm.account, "income").await;
    let mut config = firm.config.clone();
    config["ledger"] = json!(dead_url().await);
    firm.restart_with(&config).await;
    let page = firm.call(Method::GET, "/v1/incoming", &null).await;
    assert_eq!(page["error"]["code"], "not_ready", "replaced keys could have signed {page}");

    let order = firm.order("during", 1);
    firm.until(Method::POST, "/v1/payments?wait_ms=0", &order, |it| it["status"].is_string()).await;
    let is_paid = || async {
        anyhow::ensure!(firm.received().await.contains_key("during"));
        Ok(())
    };
    headwater_devnet::wait_for(None, is_paid).await.unwrap();
    let report = firm.call(Method::GET, "/v1/payments/during?wait_ms=1000", &null).await;
    assert_eq!(report["status"], "pending");

    config["members"][1]["own"] = json!(true);
    firm.restart_with(&config).await;
    assert_eq!(text(&firm.pay("during", 1).await["status"]), "saved");
    let page = firm.until(Method::GET, "/v1/incoming", &null, |it| it["caught_up"] == true).await;
    assert_eq!(names(page["payments"].as_array().unwrap()), ["received", "income"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_wallet_that_reaches_nobody_knows_an_added_asset_and_denies_no_other() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    let net = &firm.net;
    let asset = net.ledger_admin().unwrap().issue("EUR", 2).await.unwrap().asset;
    let (naming, ledger) = (net.naming(), net.plan().ledger_url());
    let proposed =
        run(net.root(), &format!("amend propose next.json {naming} --ledger {ledger} --asset EUR"));
    let approve =
        format!("amend approve next.json --fingerprint {}", text(&proposed["fingerprint"]));
    for index in [0, 1] {
        crate::amending::at(net, index, &approve).unwrap();
    }
    net.wait_for_status(member(0), |it| it.edition == 1 && it.amendment.is_none()).await;
    net.deposit_in(&[asset], &[(member(0), 5000)]).await.unwrap();
    net.pay(member(0), Entry { amount: 5000, address: firm.account, asset }.into()).await.unwrap();
    let order = json!({ "id": "eur", "to": firm.payee, "amount": "1250", "asset": "EUR" });
    let paid = firm.until(Method::POST, "/v1/payments", &order, |it| it["final"] == true).await;
    assert_eq!((text(&paid["status"]), text(&paid["unit"]["code"])), ("saved", "EUR"));

    firm.process.stop().await.unwrap();
    let mut config = firm.config.clone();
    config["ledger"] = json!(dead_url().await);
    for index in [0, 1] {
        config["members"][index]["url"] = json!(dead_url().await);
    }
    firm.restart_with(&config).await;
    assert_eq!(firm.call(Method::POST, "/v1/payments", &order).await, paid);
    assert_eq!(firm.call(Method::GET, "/v1/payments/eur", &null).await, paid);
    let other = json!({ "id": "usd", "to": firm.payee, "amount": "1", "asset": "USD" });
    assert_eq!(firm.call(Method::POST, "/v1/payments", &other).await["error"]["code"], "not_ready");

    // As a journal of release 0.8.0, which kept no manifest.
    firm.crash_and(|home| std::fs::remove_file(home.join("journal/manifests")).unwrap()).await;
    for reply in [
        firm.call(Method::POST, "/v1/payments", &order).await,
        firm.call(Method::GET, "/v1/payments/eur", &null).await,
    ] {
        assert_eq!(reply["error"]["code"], "not_ready", "{reply}");
    }
    firm.restart_with(&firm.config).await;
    firm.until(Method::POST, "/v1/payments", &other, |it| it["error"]["code"] == "bad_request")
        .await;
}

#[tokio::test]
async fn an_archive_verifies_without_a_manifest_that_never_came_into_force() {
    let net = Net::funded(spec(2)).await;
    crate::amending::at(&net, 0, &format!("archive save archive {}", net.naming())).unwrap();
    let mut announced = net.plan().manifests[0].amended();
    announced.terms.min_deposit += 1;
    let text = serde_json::to_vec(&announced).unwrap();
    std::fs::write(net.root().join("archive/manifest.json"), text).unwrap();
    run(net.root(), &format!("archive verify archive {}", net.naming()));
}

#[tokio::test]
async fn while_its_ledger_is_away_a_wallet_takes_no_amendment_from_another_firm() {
    let net = Net::funded(spec(2)).await;
    let (naming, ledger) = (net.naming(), net.plan().ledger_url());
    let propose =
        format!("amend propose next.json {naming} --ledger {ledger} --term min-deposit=5");
    let fingerprint = run(net.root(), &propose)["fingerprint"].clone();
    let approve = format!("amend approve next.json --fingerprint {}", text(&fingerprint));
    for index in [0, 1] {
        crate::amending::at(&net, index, &approve).unwrap();
    }
    net.wait_for_status(member(0), |it| it.edition == 1 && it.amendment.is_none()).await;
    let away = headwater_ledger_net::LedgerClient::new(dead_url().await.as_str(), None).unwrap();
    let wallet =
        headwater_wallet::Verifier::new(net.plan().manifests[0].clone(), Some(away), false);
    // Replaced keys could have signed just the same in a copy of the head.
    assert!(wallet.follow_amendments(&net.client(member(0)).unwrap()).await.is_err());
    assert_eq!(wallet.manifest().edition(), 0);
}
