//! Stands before a member's or the ledger's HTTP API, and lets a test change its JSON replies.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, Uri};
use serde_json::Value;

/// Returns its URL. `edit` gets each request's path and body, and the reply.
pub async fn relay(
    to: String,
    edit: impl Fn(&str, &[u8], &mut Value) + Send + Sync + 'static,
) -> String {
    relay_after(to, |_| async {}, edit).await
}

/// The same, but a request goes on only once `wait` is done with its body.
pub async fn relay_after<F: Future<Output = ()> + Send>(
    to: String,
    wait: impl Fn(Bytes) -> F + Clone + Send + Sync + 'static,
    edit: impl Fn(&str, &[u8], &mut Value) + Send + Sync + 'static,
) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let edit = Arc::new(edit);
    let pass_on = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        wait(body.clone()).await;
        let request = http.request(method, format!("{to}{uri}")).headers(headers);
        let reply = request.body(body.clone()).send().await.unwrap();
        let own = reply.headers().iter().filter(|it| it.0.as_str().starts_with("headwater"));
        let own: HeaderMap = own.map(|(name, value)| (name.clone(), value.clone())).collect();
        let (status, bytes) = (reply.status(), reply.bytes().await.unwrap());
        let Ok(mut said) = serde_json::from_slice(&bytes) else { return (status, own, bytes) };
        edit(uri.path(), &body, &mut said);
        (status, own, said.to_string().into())
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    url
}
