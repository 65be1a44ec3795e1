//! The wallet's paths, held against its OpenAPI file.

use anyhow::ensure;
use headwater_devnet::wait_for;
use headwater_format::HeadId;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm};
use crate::api::openapi::Checker;
use crate::support::*;

#[tokio::test]
async fn every_path_and_mistake_answers_as_the_openapi_file_says() {
    let firm = Firm::start(FUNDS).await;
    assert_fails(&firm.home, "wallet serve", "another wallet is running");
    assert_fails(&firm.home, "wallet init", "not empty");
    assert_eq!(run(&firm.home, "wallet serve --check")["accounts"]["desk"], json!(firm.account));
    let (url, null) = (firm.url.lock().unwrap().clone(), Value::Null);
    let checker =
        Checker::of(include_str!("../../../docs/wallet-openapi.yaml"), url, firm.token.clone());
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
        let entries = firm.net.ledger_client().all_entries(&owner).await?;
        ensure!(entries.iter().any(|found| found.entry.amount == 70));
        Ok(())
    };
    wait_for(None, is_on_ledger).await.unwrap();
    firm.status_when(|it| it["condition"] == "saving").await;
    for path in ["/v1/status", "/healthz", "/readyz", "/v1/payments", "/v1/incoming"] {
        checker.call(path, path, &null).await;
    }
    let metrics = checker.call("/metrics", "/metrics", &null).await;
    let count = text(&metrics).lines().find(|it| it.starts_with("headwater_wallet_saved_total{"));
    assert!(count.unwrap().ends_with("} 2"), "{metrics}");
    let batch = json!({ "payments": [order, firm.order("c", 1)] });
    let both = checker.call("/v1/batches", "/v1/batches", &batch).await;
    assert_eq!(
        (&both["payments"][0], text(&both["payments"][1]["error"]["code"])),
        (&paid, "conflict")
    );
    assert_eq!(checker.spec["paths"].as_object().unwrap().len(), 10, "every path is tried");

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
