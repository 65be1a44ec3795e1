//! What confirms a wallet's manifest: only the ledger of the present, or the member that is now `own`.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::http::{Method, Uri};
use headwater_devnet::wait_for;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, dead_url};

/// Many blocks, and more than the least time for which a wallet goes by one.
const LAG: Duration = Duration::from_secs(4);

/// Answers each path as the ledger did at least [`LAG`] ago. Also gives the count of those answers.
async fn lagging_gateway(ledger: String) -> (String, Arc<Mutex<usize>>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let kept = Arc::new(Mutex::new(HashMap::<String, VecDeque<_>>::new()));
    let count = Arc::new(Mutex::new(0));
    let answered = count.clone();
    let answer = move |method: Method, uri: Uri, body: Bytes| async move {
        let reply = http.request(method, format!("{ledger}{uri}")).body(body).send().await.unwrap();
        let reply = (reply.status(), reply.bytes().await.unwrap());
        let mut kept = kept.lock().unwrap();
        let replies = kept.entry(uri.path().into()).or_default();
        replies.push_front((Instant::now(), reply));
        let old = replies.iter().find(|it| it.0.elapsed() > LAG).map(|it| it.1.clone());
        *answered.lock().unwrap() += usize::from(old.is_some());
        old.unwrap_or((axum::http::StatusCode::SERVICE_UNAVAILABLE, Bytes::new()))
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    (url, count)
}

async fn feed(firm: &Firm) -> Value {
    firm.call(Method::GET, "/v1/incoming", &Value::Null).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_moves_far_behind_the_ledger_confirms_nothing() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("before", 1).await;
    let (ledger, mut config) = (firm.net.plan().ledger_url().to_string(), firm.config.clone());
    let (gateway, answers) = lagging_gateway(ledger.clone()).await;
    config["ledger"] = json!(gateway);
    firm.restart_with(&config).await;
    let has_moved = || async {
        anyhow::ensure!(*answers.lock().unwrap() > 40);
        Ok(())
    };
    wait_for(None, has_moved).await.unwrap();
    let page = feed(&firm).await;
    assert_eq!(page["error"]["code"], "not_ready", "replaced keys could have signed {page}");

    config["ledger"] = json!([gateway, ledger]);
    firm.restart_with(&config).await;
    firm.until(Method::GET, "/v1/incoming", &Value::Null, |it| it["caught_up"] == true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reload_gives_and_takes_the_trust_in_an_own_member() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("before", 1).await;
    let mut config = firm.config.clone();
    config["ledger"] = json!(dead_url().await);
    config["members"].as_array_mut().unwrap().pop();
    firm.restart_with(&config).await;
    assert_eq!(feed(&firm).await["error"]["code"], "not_ready");
    for is_own in [true, false] {
        config["members"][0]["own"] = json!(is_own);
        firm.reload_with(&config);
        let is_so = |it: &Value| it["next"].is_string() == is_own;
        firm.until(Method::GET, "/v1/incoming?from=now", &Value::Null, is_so).await;
    }
}
