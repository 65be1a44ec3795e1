//! The cases that all three client libraries pass.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use headwater_client::Error;
use headwater_client::service::{BatchItem, Order, Scope, WalletService};
use headwater_format::HeadId;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::support::text;

#[tokio::test]
async fn a_reply_is_taken_only_if_it_names_what_was_asked() {
    let cases = include_str!("../../clients/cases/replies.json");
    for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, reply) =
            (format!("http://{}", listener.local_addr().unwrap()), case["reply"].to_string());
        let router = axum::Router::new().fallback(move || async move { reply });
        tokio::spawn(axum::serve(listener, router).into_future());
        let wallet = WalletService::new(&url, "token", None, HeadId([0xab; 32])).unwrap();
        let order = Order { id: "mine".into(), ..Order::default() };
        let deadline = Instant::now() + Duration::from_secs(60);
        let outcome = match text(&case["call"]) {
            "pay" => wallet.pay(&order, deadline).await.map(drop),
            "cancel" => wallet.cancel(&order, deadline).await.map(drop),
            "report" => wallet.report(&order).await.map(drop),
            "pay_all" => wallet.pay_all(&[order], deadline).await.map(drop),
            "sub_account" => wallet.sub_account(Some("desk"), 7).await.map(drop),
            "issue_token" => wallet.issue_token(Some("desk"), 7, Scope::Pay).await.map(drop),
            "statement" => wallet.statement(&Default::default()).await.map(drop),
            other => panic!("there is no call {other}"),
        };
        match outcome {
            Ok(()) if case["is_taken"] == true => {}
            Err(Error::BadReply(_)) if case["is_taken"] == false => {}
            _ => panic!("{}: {outcome:?}", case["name"]),
        }
    }
}

#[tokio::test]
async fn a_conflict_is_not_hidden_by_a_partner_that_is_down() {
    let conflict = r#"{ "error": { "code": "conflict", "message": "" } }"#;
    let mut urls = Vec::new();
    for reply in [(StatusCode::CONFLICT, conflict), (StatusCode::BAD_GATEWAY, "")] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(
            axum::serve(listener, axum::Router::new().fallback(move || async move { reply }))
                .into_future(),
        );
    }
    let wallet = WalletService::new(&urls.join(","), "token", None, HeadId([0xab; 32])).unwrap();
    let error = wallet.report(&Order { id: "mine".into(), ..Order::default() }).await.unwrap_err();
    assert_eq!(error.code(), Some(headwater_client::api::ErrorCode::Conflict));
}

#[tokio::test]
async fn a_whole_batch_that_one_wallet_has_taken_is_not_called_refused() {
    let batch = |status| {
        let report =
            json!({ "id": "mine", "status": status, "final": status == "saved", "message": "" });
        (StatusCode::OK, json!({ "payments": [report] }).to_string())
    };
    let refusal = json!({ "error": { "code": "insufficient_funds", "message": "" } }).to_string();
    let replies = Arc::new(Mutex::new(vec![(StatusCode::CONFLICT, refusal), batch("pending")]));
    let next = move || async move { replies.lock().unwrap().pop().unwrap_or(batch("saved")) };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(next)).into_future());
    let wallet = WalletService::new(&url, "token", None, HeadId([0xab; 32])).unwrap();
    let orders = [Order { id: "mine".into(), ..Order::default() }];
    let items = wallet.pay_whole(&orders, Instant::now() + Duration::from_secs(60)).await.unwrap();
    assert!(matches!(&items[..], [BatchItem::Report(report)] if report.is_final));
}
