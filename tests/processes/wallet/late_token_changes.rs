//! A change of a customer's token that a gateway delivers after its caller has given it up.

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use headwater_client::service::{Scope, WalletService};
use reqwest::RequestBuilder;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use super::firm::{FUNDS, Firm};

fn http(url: &str) -> reqwest::Client {
    headwater_http::client_builder(url, None).unwrap().build().unwrap()
}

/// Says that each `DELETE` has timed out, and keeps it to be sent later. It passes all else on.
async fn gateway(wallet: String) -> (String, mpsc::UnboundedReceiver<RequestBuilder>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (keep, kept) = mpsc::unbounded_channel();
    let relay = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let request = http(&wallet).request(method.clone(), format!("{wallet}{uri}"));
        let request = request.headers(headers).body(body);
        if method == Method::DELETE {
            keep.send(request).unwrap();
            return (StatusCode::GATEWAY_TIMEOUT, Bytes::new());
        }
        let reply = request.send().await.unwrap();
        (reply.status(), reply.bytes().await.unwrap())
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(relay)).into_future());
    (url, kept)
}

#[tokio::test]
async fn a_change_of_token_that_timed_out_ends_no_later_token() {
    let firm = Firm::start(FUNDS).await;
    let subs = json!({ "subs": [7] });
    firm.until(Method::POST, "/v1/sub-accounts", &subs, |it| it["error"].is_null()).await;
    let url = firm.url.lock().unwrap().clone();
    let (front, mut kept) = gateway(url.clone()).await;
    let head = firm.net.plan().manifests[0].head_id();
    let wallet = WalletService::new(&front, &firm.token, None, head).unwrap();
    assert!(wallet.revoke_token(None, 7).await.is_err());
    let late = kept.recv().await.unwrap();

    let issue = || async { Ok(wallet.issue_token(None, 7, Scope::Pay).await?) };
    let issued = headwater_devnet::wait_for(None, issue).await.unwrap();
    let read = http(&url).get(format!("{url}/v1/balances")).bearer_auth(&issued.token);
    assert_eq!(verdict(&read).await, StatusCode::OK);
    verdict(&late).await;
    assert_eq!(verdict(&read).await, StatusCode::OK, "a late change has ended a later token");
}

/// Asks again while the wallet is not ready.
async fn verdict(request: &RequestBuilder) -> StatusCode {
    let ask = || async {
        let status = request.try_clone().unwrap().send().await?.status();
        anyhow::ensure!(!status.is_server_error(), "{status}");
        Ok(status)
    };
    headwater_devnet::wait_for(None, ask).await.unwrap()
}
