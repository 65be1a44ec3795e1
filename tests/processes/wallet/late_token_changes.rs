//! Changes of a customer's token that a gateway delivers late, or that a wrong clock would put off.

use std::process::Command;

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use headwater_client::service::{Scope, WalletService};
use reqwest::RequestBuilder;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use super::firm::{FUNDS, Firm, init};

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

/// Preloaded, it puts the wall clock 50 s ahead.
const FAST_CLOCK: &str = r"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += 50;
    return result;
}
";

#[tokio::test]
async fn a_wallet_whose_clock_is_fast_replaces_a_token() {
    let mut firm = Firm::prepare(FUNDS).await;
    firm.config["members"][0]["own"] = json!(true);
    let mut wallet = firm.serve("first", &firm.config, init).await;
    std::fs::write(wallet.home.join("fast.c"), FAST_CLOCK).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "fast.so", "fast.c"];
    assert!(
        Command::new("cc").args(arguments).current_dir(&wallet.home).status().unwrap().success()
    );
    wallet.process.kill();
    let preload = ("LD_PRELOAD", wallet.home.join("fast.so").into());
    wallet.process = wallet.process.with_variables(&[preload]);
    wallet.crash().await;

    let (subs, scope) = (json!({ "subs": [7] }), json!({ "scope": "read" }));
    wallet.until(Method::POST, "/v1/sub-accounts", &subs, |it| it["error"].is_null()).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    let (url, mut reads) = (wallet.url.lock().unwrap().clone(), Vec::new());
    for _ in 0..2 {
        let path = "/v1/sub-accounts/7/token";
        let made = wallet.call(Method::POST, path, &scope).await;
        let token = made["token"].as_str().unwrap_or_else(|| panic!("{made}"));
        reads.push(http(&url).get(format!("{url}/v1/balances")).bearer_auth(token));
    }
    assert_eq!(verdict(&reads[0]).await, StatusCode::UNAUTHORIZED);
    assert_eq!(verdict(&reads[1]).await, StatusCode::OK);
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
