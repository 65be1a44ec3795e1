//! Makes a case's call to a server that gives its replies.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::http::{HeaderMap, Method, StatusCode, Uri, header::ACCEPT};
use headwater_client::Client;
use headwater_client::api::{BINARY, PaymentsQuery};
use headwater_format::Manifest;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::time::Duration;

use crate::members::{Call, Case};

/// Fails unless the client gives a final answer, or an item. A member that `is_limited` refuses
/// every other read.
pub async fn ask(case: &Case, manifest: Option<&Manifest>, is_limited: bool) -> Result<(), String> {
    let (replies, refuses) = (json!(case.replies), Arc::new(AtomicBool::new(true)));
    let reply = move |method: Method, uri: Uri, headers: HeaderMap| async move {
        if is_limited && method == Method::GET && refuses.fetch_not(Relaxed) {
            let error = json!({ "error": { "code": "rate_limited", "message": "" } });
            return (StatusCode::TOO_MANY_REQUESTS, error.to_string().into_bytes());
        }
        let (json, bytes) = (&replies[uri.path()]["json"], replies[uri.path()]["bytes"].as_str());
        let takes_bytes = headers.get(ACCEPT).is_some_and(|it| it == BINARY);
        match bytes.filter(|_| json.is_null() || takes_bytes) {
            Some(bytes) => (StatusCode::OK, hex::decode(bytes).unwrap()),
            None if json.is_null() => (StatusCode::NOT_FOUND, Vec::new()),
            None => (StatusCode::OK, json.to_string().into_bytes()),
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut client = Client::new(url.as_str(), "token", None).unwrap();
    client = manifest.iter().fold(client, |it, manifest| it.with_manifest((*manifest).clone()));
    client = case.settled.iter().fold(client, |it, header| it.with_settled(header.clone()));
    tokio::select! {
        outcome = call(&client, &case.call) => outcome.map_err(|error| error.to_string()),
        _ = axum::serve(listener, axum::Router::new().fallback(reply)).into_future() => unreachable!(),
    }
}

async fn call(client: &Client, call: &Call) -> anyhow::Result<()> {
    match call {
        Call::Submit { bytes, head } => {
            let client = head.map_or(client.clone(), |head| client.for_head(head));
            let answer = client.submit(&hex::decode(bytes)?, Duration::ZERO).await?;
            anyhow::ensure!(answer.is_final(), "{answer:?}");
        }
        Call::Payments { address } => {
            let address = address.parse::<headwater_format::HeadAddress>()?.plain();
            let page = client.payments(&address, &PaymentsQuery::default()).await?;
            anyhow::ensure!(!page.payments.is_empty(), "no item");
        }
    }
    Ok(())
}
