//! Money that comes in, by cursor and by webhook.

use std::sync::{Arc, Mutex};

use anyhow::ensure;
use axum::http::{HeaderMap, StatusCode};
use headwater_devnet::wait_for;
use headwater_files::{Readers, write_new};
use headwater_format::Output;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::firm::{FUNDS, Firm};
use crate::support::*;

/// The client packages' tests check the signatures.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_money_is_listed_and_posted_through_failures_but_change_never_is() {
    let posts = Arc::new(Mutex::new(Vec::<(StatusCode, Value)>::new()));
    let seen = posts.clone();
    let receive = async move |headers: HeaderMap, body: String| {
        let (mut posts, body) =
            (seen.lock().unwrap(), serde_json::from_str::<Value>(&body).unwrap());
        assert_eq!(headers["webhook-id"], text(&body["data"]["entry"]));
        let status =
            if posts.len() % 3 == 2 { StatusCode::NO_CONTENT } else { StatusCode::BAD_GATEWAY };
        posts.push((status, body["data"].clone()));
        status
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/paid", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route("/paid", axum::routing::post(receive)))
            .into_future(),
    );
    let mut firm = Firm::prepare(FUNDS).await;
    write_new(&firm.folder.path().join("secret"), "A".repeat(32), Readers::OwnerOnly).unwrap();
    firm.config["webhook"] = json!({ "url": url, "secret_file": "../secret" });
    let firm = firm.started().await;

    let first = firm.call(Method::GET, "/v1/incoming", &Value::Null).await;
    assert_eq!(first["payments"][0]["amount"], FUNDS.to_string());
    for number in 0..3 {
        assert_eq!(firm.pay(&format!("out-{number}"), 5).await["status"], "saved");
        let reference = format!("in-{number}").into();
        firm.net
            .pay(member(1), Output { reference, ..Output::new(7, firm.account) })
            .await
            .unwrap();
        firm.crash().await;
    }
    let (mut listed, mut page) =
        (first["payments"].as_array().unwrap().clone(), json!({ "next": first["next"] }));
    while page["caught_up"] != true {
        page = firm
            .call(
                Method::GET,
                &format!("/v1/incoming?limit=2&from={}", text(&page["next"])),
                &Value::Null,
            )
            .await;
        listed.extend_from_slice(page["payments"].as_array().unwrap());
    }
    let references: Vec<_> = listed.iter().map(|it| it["reference"].clone()).collect();
    assert_eq!(json!(references), json!([null, "in-0", "in-1", "in-2"]));

    let all_taken = || async {
        let mut taken = Vec::new();
        for (status, payment) in posts.lock().unwrap().iter() {
            if status.is_success() && !taken.contains(payment) {
                taken.push(payment.clone());
            }
        }
        ensure!(taken == listed, "the webhook has taken {taken:?}");
        Ok(())
    };
    wait_for(None, all_taken).await.unwrap();
}
