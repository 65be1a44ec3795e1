//! A copy of a change of token that is still on its way could undo a later change.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::{Method, StatusCode};
use headwater_client::Error;
use headwater_client::service::{Scope, WalletService};
use headwater_format::{Address, HeadId, SecretKey};
use serde_json::{Value, json};

fn good() -> Value {
    let address = Address::owner_only(SecretKey::generate().public());
    json!({
        "account": "desk", "sub": 7, "address": address,
        "token": "t", "scope": "pay", "id_prefix": "p",
    })
}

/// Asks two wallets, which answer a question at once and a change slowly. Also returns the status
/// that each copy got.
async fn change(is_issue: bool, replies: [(u16, Value); 2]) -> (Result<(), Error>, Vec<u16>) {
    let (got, mut urls) = (Arc::new(Mutex::new(Vec::new())), Vec::new());
    for (status, reply) in replies {
        let (listener, got) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), got.clone());
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let answer = move |method: Method| async move {
            if method == Method::GET {
                return (StatusCode::OK, good().to_string());
            }
            got.lock().unwrap().push(status);
            tokio::time::sleep(Duration::from_millis(600)).await;
            (StatusCode::from_u16(status).unwrap(), reply.to_string())
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    }
    let wallet = WalletService::new(&urls.join(","), "token", None, HeadId([0xab; 32])).unwrap();
    let outcome = match is_issue {
        true => wallet.issue_token(None, 7, Scope::Pay).await.map(drop),
        false => wallet.revoke_token(None, 7).await.map(drop),
    };
    (outcome, got.lock().unwrap().clone())
}

#[tokio::test]
async fn a_change_of_token_is_sent_again_only_after_a_wallet_has_refused_it() {
    let standing_by = json!({ "error": { "code": "not_ready", "message": "" } });
    for is_issue in [true, false] {
        let (outcome, got) = change(is_issue, [(200, good()), (200, good())]).await;
        assert_eq!((outcome.unwrap(), got), ((), vec![200]));

        let (outcome, got) = change(is_issue, [(503, standing_by.clone()), (200, good())]).await;
        assert!(outcome.is_ok() && matches!(got[..], [503, 200] | [200]), "{outcome:?}, {got:?}");

        let (outcome, got) = change(is_issue, [(504, json!("late")), (504, json!("late"))]).await;
        assert!(matches!(outcome, Err(Error::Unreachable { .. })), "{outcome:?}");
        assert_eq!(got, [504]);
    }
}
