//! The wallet's paths, held against its OpenAPI file.

use anyhow::ensure;
use headwater_devnet::{Signal, wait_for};
use headwater_files::write_key;
use headwater_format::{Address, Asset, HeadId, Output, SecretKey};
use headwater_http::Token;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm};
use crate::api::openapi::Checker;
use crate::support::*;

pub const OPENAPI: &str = include_str!("../../../docs/wallet-openapi.yaml");

#[tokio::test]
async fn every_path_and_mistake_answers_as_the_openapi_file_says() {
    let firm = Firm::start(FUNDS).await;
    assert_fails(&firm.home, "wallet serve", "another wallet is running");
    assert_eq!(run(&firm.home, "wallet serve --check")["accounts"]["desk"], json!(firm.account));
    let (url, null) = (firm.url.lock().unwrap().clone(), Value::Null);
    let checker = Checker::of(OPENAPI, url, firm.token.clone());
    let (order, cancel) = (firm.order("a", 5), "/v1/payments/{id}/cancel");
    let paid = checker.call("/v1/payments", "/v1/payments?wait_ms=60000", &order).await;
    assert_eq!(paid["status"], "saved");
    assert_eq!(checker.call("/v1/payments/{id}", "/v1/payments/a", &null).await, paid);
    assert_eq!(checker.call(cancel, "/v1/payments/a/cancel", &null).await, paid);
    let cancelled = checker.call(cancel, "/v1/payments/b/cancel?wait_ms=60000", &null).await;
    assert_eq!(cancelled["status"], "cancelled");
    assert_eq!(firm.pay("b", 5).await, cancelled);
    let failed = checker
        .call("/v1/payments", "/v1/payments?wait_ms=60000", &firm.order("c", u64::MAX))
        .await;
    assert_eq!(failed["code"], "insufficient_funds");

    let withdrawal = json!({ "id": "w", "account": "desk", "amount": "70" });
    let withdrawn =
        checker.call("/v1/withdrawals", "/v1/withdrawals?wait_ms=60000", &withdrawal).await;
    let owner = firm.net.address(member(0));
    assert_eq!((text(&withdrawn["status"]), &withdrawn["to"]), ("saved", &json!(owner)));
    let is_on_ledger = || async {
        let entries = firm.net.ledger_client().all_entries(&owner, Asset::COIN).await?;
        ensure!(entries.iter().any(|found| found.entry.amount == 70));
        Ok(())
    };
    wait_for(None, is_on_ledger).await.unwrap();
    firm.status_when(|it| it["condition"] == "saving").await;
    for path in ["/v1/status", "/healthz", "/readyz", "/v1/payments", "/v1/incoming"] {
        checker.call(path, path, &null).await;
    }
    let asked = json!({ "orders": { "unknown": "ab".repeat(32) } });
    assert_eq!(
        checker.call("/v1/order-tokens", "/v1/order-tokens", &asked).await["tokens"],
        json!({})
    );
    let metrics = checker.call("/metrics", "/metrics", &null).await;
    let count = text(&metrics).lines().find(|it| it.starts_with("headwater_wallet_saved_total{"));
    assert!(count.unwrap().ends_with("} 2"), "{metrics}");
    let batch = json!({ "payments": [order, firm.order("c", 1)] });
    let both = checker.call("/v1/batches", "/v1/batches", &batch).await;
    assert_eq!(
        (&both["payments"][0], text(&both["payments"][1]["error"]["code"])),
        (&paid, "conflict")
    );
    assert_eq!(
        checker.spec["paths"].as_object().unwrap().len(),
        24,
        "every path is tried: here, for sub-accounts or for assets"
    );

    let (bad, conflict) = ((400, "bad_request"), (409, "conflict"));
    for (field, value, expected) in [
        ("amount", json!("6"), conflict),
        ("reference", json!("other"), conflict),
        ("to", json!(owner), conflict),
        ("amount", json!("0"), bad),
        ("amount", json!(5), bad),
        ("to", json!(firm.payee.to_string()[..50]), bad),
        ("to", Value::Null, bad),
        ("to", json!(firm.payee.named(HeadId([9; 32]))), bad),
        ("created_at", json!("2027-01-01 10:00"), bad),
        ("created_at", json!("2999-01-01T10:00:00Z"), bad),
        ("id", json!("a/b"), bad),
        ("account", json!("vault"), bad),
        ("reference", json!("é".repeat(19)), bad),
        ("memo", json!("x"), bad),
    ] {
        let mut changed = order.clone();
        changed[field] = value;
        let reply =
            checker.send(Method::POST, "/v1/payments", &firm.token, changed.to_string()).await;
        assert!(expected == conflict || reply.1.contains(&format!("`{field}`")), "{reply:?}");
        checker.assert_error(reply, expected);
    }
    let reply = checker.send(Method::POST, "/v1/withdrawals", &firm.token, order.to_string()).await;
    checker.assert_error(reply, conflict);
    let reply = checker.send(Method::GET, "/v1/payments/z", &firm.token, String::new()).await;
    checker.assert_error(reply, (404, "not_found"));
    assert_eq!(firm.received().await.len(), 1);
    firm.process.stop().await.unwrap();
}

#[tokio::test]
async fn a_token_that_is_limited_to_an_account_neither_sees_nor_touches_another() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (at, key) = (firm.folder.path().to_owned(), SecretKey::generate());
    let shop = Address::owner_only(key.public());
    write_key(&at.join("shop.key"), &key).unwrap();
    firm.net.pay(member(0), Output::new(100, shop)).await.unwrap();
    firm.config["accounts"]["shop"] = json!({ "key": "../shop.key" });
    let firm = firm.started().await;
    let mut order = firm.order("secret", 4321);
    order["account"] = json!("desk");
    firm.until(Method::POST, "/v1/payments", &order, |it| it["status"] == "saved").await;

    // The token is added while the wallet runs.
    let (token, mut config) = (Token::create(&at.join("shop.token")).unwrap(), firm.config.clone());
    let limited =
        json!({ "file": "../shop.token", "scope": "pay", "accounts": [shop], "id_prefix": "own" });
    config["api"]["tokens"].as_array_mut().unwrap().push(limited);
    std::fs::write(firm.home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    firm.process.signal(Signal::HUP);
    let url = firm.url.lock().unwrap().clone();
    let checker = Checker::of(OPENAPI, url, token.secret().into());
    let send = async |method, path, body: &Value| {
        checker.send(method, path, token.secret(), body.to_string()).await
    };
    let (own, null) = (firm.order("own", 5), Value::Null);
    let paying = || async {
        let (_, reply) = send(Method::POST, "/v1/payments", &own).await;
        ensure!(reply.contains("saved") && reply.contains(&shop.to_string()), "{reply}");
        Ok(())
    };
    wait_for(None, paying).await.unwrap();
    assert_eq!(
        checker.call("/v1/payments/{id}/cancel", "/v1/payments/own/cancel", &null).await["status"],
        "saved"
    );
    assert_eq!(
        checker.call("/v1/incoming", "/v1/incoming", &null).await["payments"][0]["amount"],
        "100"
    );

    let unseen = "/v1/payments/own-unseen/cancel?wait_ms=60000";
    assert_eq!(
        checker.call("/v1/payments/{id}/cancel", unseen, &null).await["status"],
        "cancelled"
    );
    // An id from before it had a prefix is still its own.
    let mut older = firm.order("older", 5);
    older["account"] = json!("shop");
    let paid = firm.until(Method::POST, "/v1/payments", &older, |it| it["final"] == true).await;
    assert_eq!(checker.call("/v1/payments", "/v1/payments", &older).await, paid);

    let (forbidden, bad) = ((403, "forbidden"), (400, "bad_request"));
    for (method, path, body, expected) in [
        (Method::POST, "/v1/payments", &order, bad),
        (Method::POST, "/v1/batches", &json!({ "payments": [order] }), bad),
        (Method::GET, "/v1/incoming?account=desk", &null, bad),
        (Method::POST, "/v1/payments", &firm.order("secret", 1), forbidden),
        (Method::POST, "/v1/payments", &firm.order("future", 1), forbidden),
        (Method::GET, "/v1/payments/secret", &null, forbidden),
        (Method::POST, "/v1/payments/secret/cancel", &null, forbidden),
        (Method::POST, "/v1/payments/future/cancel", &null, forbidden),
        (Method::GET, "/v1/payments", &null, forbidden),
        (Method::GET, "/v1/status", &null, forbidden),
        (Method::GET, "/metrics", &null, forbidden),
    ] {
        let reply = send(method, path, body).await;
        assert!(!reply.1.contains("4321") && !reply.1.contains("desk"), "{reply:?}");
        checker.assert_error(reply, expected);
    }
    let batch = json!({ "payments": [firm.order("future", 1)] });
    let refused = checker.call("/v1/batches", "/v1/batches", &batch).await;
    assert_eq!(refused["payments"][0]["error"]["code"], "forbidden");

    Token::create(&at.join("rival.token")).unwrap();
    let rival = json!({ "file": "../rival.token", "scope": "pay", "accounts": [firm.account], "id_prefix": "o" });
    config["api"]["tokens"].as_array_mut().unwrap().push(rival);
    std::fs::write(firm.home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    assert_fails(&firm.home, "wallet serve --check", "could take the ids of");
}

#[tokio::test]
async fn a_wallet_can_insist_on_payees_that_name_its_head() {
    let mut firm = Firm::prepare(FUNDS).await;
    firm.config["named_payees"] = json!(true);
    let (firm, is_final) = (firm.started().await, |it: &Value| it["final"] == true);
    let refusal = firm.submit("a", 5).await;
    assert!(text(&refusal["error"]["message"]).contains("names no head"), "{refusal}");
    let mut order = firm.order("a", 5);
    order["to"] = json!(firm.net.head_address(member(1)));
    assert_eq!(firm.until(Method::POST, "/v1/payments", &order, is_final).await["status"], "saved");
}
