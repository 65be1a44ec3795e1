//! The cases that all three client libraries pass.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use futures_util::stream;
use headwater_client::Error;
use headwater_client::api::ErrorCode;
use headwater_client::service::{BatchItem, Order, Scope, WalletService};
use headwater_format::{Address, HeadId, SecretKey};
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
            "pay_all" => wallet.pay_whole(&[order], deadline).await.map(drop),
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

/// `answers` gets each request's JSON, and gives a status and JSON, or None to break off.
fn wallet_that(
    answers: impl FnMut(Value) -> Option<(u16, Value)> + Send + 'static,
) -> WalletService {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    let answers = Arc::new(Mutex::new(answers));
    let answer = move |axum::Json(request)| async move {
        match answers.lock().unwrap()(request) {
            Some((status, reply)) => (status.try_into().unwrap(), reply.to_string().into()),
            None => (StatusCode::OK, Body::from_stream(stream::iter([Err::<String, _>("lost")]))),
        }
    };
    let router = axum::Router::new().fallback(answer);
    tokio::spawn(axum::serve(socket.listen(16).unwrap(), router).into_future());
    WalletService::new(&url, "token", None, HeadId([1; 32])).unwrap()
}

fn error(code: &str) -> Value {
    json!({ "error": { "code": code, "message": "" } })
}

fn orders_up_to(count: u64) -> Vec<Order> {
    Vec::from_iter((0..count).map(|row| Order { id: row.to_string(), ..Order::default() }))
}

fn wallet_for(case: Value) -> WalletService {
    let mut replies = 0;
    wallet_that(move |batch| {
        let ids = Vec::from_iter(batch["payments"].as_array()?.iter().map(|it| text(&it["id"])));
        let is_bad =
            |id: &&str| case["bad"].as_array().is_some_and(|it| it.contains(&id.parse().unwrap()));
        if let Some(index) = ids.iter().position(is_bad) {
            let message = format!("at `payments[{index}]`: no");
            let error = json!({ "code": "bad_request", "message": message, "index": index });
            return Some((400, json!({ "error": error })));
        }
        let words = case["replies"].as_array()?;
        replies += 1;
        let mut item = match text(&words[replies.min(words.len()) - 1]) {
            "lost" => return None,
            word @ "unauthorized" => return Some((401, error(word))),
            word @ "rate_limited" => return Some((429, error(word))),
            "each_busy" => error("busy"),
            word => json!({ "status": word, "final": word == "saved", "message": "" }),
        };
        let items = ids.into_iter().map(|id| {
            item["id"] = id.into();
            item.clone()
        });
        Some((200, json!({ "payments": Vec::from_iter(items) })))
    })
}

#[tokio::test]
async fn each_order_has_its_own_result() {
    let cases = include_str!("../../clients/cases/batches.json");
    for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
        let (name, orders) = (&case["name"], orders_up_to(case["orders"].as_u64().unwrap()));
        let time = Duration::from_secs(if case["runs_out"] == true { 3 } else { 600 });
        let outcome = wallet_for(case.clone()).pay_all(&orders, Instant::now() + time).await;
        let runs: Option<Vec<(usize, String)>> =
            serde_json::from_value(case["results"].clone()).unwrap();
        let Some(runs) = runs else {
            assert_eq!(outcome.unwrap_err().code(), Some(ErrorCode::Unauthorized), "{name}");
            continue;
        };
        let words = runs.iter().flat_map(|(count, word)| std::iter::repeat_n(word, *count));
        let results = outcome.unwrap_or_else(|why| panic!("{name}: {why}"));
        assert_eq!(results.len(), orders.len(), "{name}");
        for (row, (result, word)) in results.iter().zip(words).enumerate() {
            let got = match result {
                BatchItem::Report(it) => {
                    it.code.clone().unwrap_or(format!("{:?}", it.status).to_lowercase())
                }
                BatchItem::Refused { error, .. } => {
                    assert_eq!(error.in_batch.as_ref().unwrap().index, row, "{name}");
                    assert_eq!(error.message, format!("at `payments[{row}]`: no"), "{name}");
                    text(&json!(error.code)).into()
                }
            };
            assert_eq!((result.id(), &got), (Some(&orders[row].id[..]), word), "{name}");
        }
    }
}

#[tokio::test]
async fn a_mistake_that_needs_no_wallet_to_see_stops_all_orders() {
    let (wallet, mut orders) = (wallet_that(|_| None), orders_up_to(1500));
    orders.push(orders[3].clone());
    let refusal = wallet.pay_all(&orders, Instant::now()).await.unwrap_err();
    assert!(refusal.to_string().contains("3 and 1500"), "{refusal}");
    let subs = Vec::from_iter((1..=10_000).chain([0]));
    let refusal = wallet.open_sub_accounts(None, &subs).await.unwrap_err();
    assert!(refusal.to_string().contains("number 10000 "), "{refusal}");
}

#[tokio::test]
async fn an_error_says_how_many_sub_accounts_are_open() {
    let address = Address::owner_only(SecretKey::generate().public()).to_string();
    let wallet = wallet_that(move |opening| {
        let one =
            |sub| json!({ "account": "desk", "sub": sub, "address": address, "id_prefix": "" });
        let opened = Vec::from_iter(opening["subs"].as_array()?.iter().map(one));
        Some(match opening["subs"][0] == 1 {
            true => (200, json!({ "sub_accounts": opened })),
            false => (401, error("unauthorized")),
        })
    });
    let failure = wallet.open_sub_accounts(None, &Vec::from_iter(1..=10_001)).await.unwrap_err();
    assert!(matches!(failure, Error::CutShort { done: 10_000, .. }), "{failure}");
    assert_eq!(failure.code(), Some(ErrorCode::Unauthorized));
}
