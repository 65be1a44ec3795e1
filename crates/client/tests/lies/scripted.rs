//! Makes a case's call to a server that gives its replies.

use axum::http::{HeaderMap, StatusCode, Uri, header::ACCEPT};
use headwater_client::Client;
use headwater_client::api::{BINARY, PaymentsQuery};
use headwater_format::Manifest;
use tokio::net::TcpListener;
use tokio::time::Duration;

use crate::members::{Call, Case};

/// Fails unless the client gives a final answer, or an item.
pub async fn ask(case: &Case, manifest: Option<&Manifest>) -> Result<(), String> {
    let replies = serde_json::to_value(&case.replies).unwrap();
    let reply = move |uri: Uri, headers: HeaderMap| async move {
        let (json, bytes) = (&replies[uri.path()]["json"], replies[uri.path()]["bytes"].as_str());
        match bytes.filter(|_| json.is_null() || headers.get(ACCEPT).is_some_and(|it| it == BINARY))
        {
            Some(bytes) => Ok(hex::decode(bytes).unwrap()),
            None if json.is_null() => Err(StatusCode::NOT_FOUND),
            None => Ok(json.to_string().into_bytes()),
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
