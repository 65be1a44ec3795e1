//! The cases that all three client libraries pass.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use futures_util::stream;
use headwater_client::Error;
use headwater_client::api::ErrorCode;
use headwater_client::service::{BatchItem, Order, Scope, WalletService};
use headwater_format::HeadId;
use serde_json::{Value, json};
use tokio::net::TcpSocket;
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
    assert_eq!(error.code(), Some(ErrorCode::Conflict));
}

/// Gives its URL, and if it has no `words`, the socket that keeps others from its port.
fn wallet_that_says(words: Vec<String>) -> (String, Option<TcpSocket>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    let Some(last) = words.last().cloned() else { return (url, Some(socket)) };
    let left = Arc::new(Mutex::new(words.into_iter()));
    let next = move || async move {
        let word = left.lock().unwrap().next().unwrap_or(last);
        let error = Body::from(json!({ "error": { "code": word, "message": "" } }).to_string());
        let report =
            json!({ "id": "mine", "status": word, "final": word == "saved", "message": "" });
        match &word[..] {
            "lost" => (StatusCode::OK, Body::from_stream(stream::iter([Err::<String, _>("lost")]))),
            "bad_gateway" => (StatusCode::BAD_GATEWAY, Body::empty()),
            "pending" | "saved" => {
                (StatusCode::OK, json!({ "payments": [report] }).to_string().into())
            }
            "insufficient_funds" => (StatusCode::CONFLICT, error),
            "rate_limited" => (StatusCode::TOO_MANY_REQUESTS, error),
            _ => (StatusCode::SERVICE_UNAVAILABLE, error),
        }
    };
    let router = axum::Router::new().fallback(next);
    tokio::spawn(axum::serve(socket.listen(16).unwrap(), router).into_future());
    (url, None)
}

#[tokio::test]
async fn a_whole_batch_is_refused_only_if_no_wallet_may_have_it() {
    let cases = include_str!("../../clients/cases/whole-batches.json");
    for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
        let wallets: Vec<_> = serde_json::from_value(case["wallets"].clone()).unwrap();
        let (urls, _sockets): (Vec<_>, Vec<_>) = wallets.into_iter().map(wallet_that_says).unzip();
        let wallet = WalletService::new(&urls.join(","), "token", None, HeadId([1; 32])).unwrap();
        let orders = [Order { id: "mine".into(), ..Order::default() }];
        let time = Duration::from_secs(if case["outcome"] == "unknown" { 1 } else { 60 });
        let outcome = match wallet.pay_whole(&orders, Instant::now() + time).await.as_deref() {
            Ok([BatchItem::Report(report)]) if report.is_final => "saved",
            Err(Error::MayBeTaken { .. } | Error::Unreachable { .. }) => "unknown",
            Err(error) if error.code() == Some(ErrorCode::InsufficientFunds) => "refused",
            other => panic!("{}: {other:?}", case["name"]),
        };
        assert_eq!(outcome, case["outcome"], "{}", case["name"]);
    }
}
