//! What the answer to an order says.

use std::io::Write;
use std::time::Duration;

use axum::http::{HeaderMap, Method, Uri};
use headwater_client::Client;
use headwater_head::{Failure, Order, Reply, Request};
use headwater_http::Scope;
use headwater_server::Call;
use tokio::net::TcpListener;

use crate::rig::Rig;

#[tokio::test]
async fn only_an_order_that_is_durable_gets_200() {
    for (answer, code) in [(Reply::Accepted, 200), (Reply::AcceptedForNow, 202)] {
        let mut rig = Rig::start(|_| {}).await;
        let http = headwater_http::client_builder(&rig.url, None).unwrap().build().unwrap();
        let order = http
            .post(format!("{}/v1/head/close", rig.url))
            .bearer_auth(rig.token(Scope::Admin).secret());
        let closing =
            tokio::spawn(order.json(&serde_json::json!({ "confirm": rig.head.id })).send());
        let Some(Call::Order { order: Order { request: Request::Close, .. }, reply }) =
            rig.calls.recv().await
        else {
            panic!("expected a close")
        };
        reply.send(answer).unwrap();
        assert_eq!(closing.await.unwrap().unwrap().status(), code);
    }
}

#[tokio::test]
async fn one_nodes_refusal_of_a_close_does_not_speak_for_a_node_that_is_in_doubt() {
    let mut first = Rig::start(|_| {}).await;
    let token_file = first.folder.path().join("Admin");
    let mut second = Rig::start(|config| config.tokens[2].file = token_file).await;
    let (urls, head) = (format!("{},{}", first.url, second.url), first.head.id);
    let client = Client::new(&urls, first.token(Scope::Admin).secret(), None).unwrap();
    let answer = async |rig: &mut Rig, failure: Failure| {
        while let Some(Call::Order { reply, .. }) = rig.calls.recv().await {
            let _ = reply.send(Reply::Failed(failure.clone()));
        }
    };
    let refusal = tokio::select! {
        closed = client.close(head) => closed.unwrap_err().to_string(),
        () = answer(&mut first, Failure::CloseInDoubt { best: 1 }) => panic!(),
        () = answer(&mut second, Failure::Unvouched { best: 1 }) => panic!(),
    };
    assert!(refusal.contains("may still carry it out"), "{refusal}");
}

#[tokio::test]
async fn an_order_that_a_proxy_holds_keeps_the_date_on_which_it_was_given() {
    let mut rig = Rig::start(|_| {}).await;
    let (held, http) = (Duration::from_millis(300), headwater_http::client_builder(&rig.url, None));
    let http = http.unwrap().build().unwrap();
    let (to, listener) = (rig.url.clone(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass_on = move |method: Method, uri: Uri, headers: HeaderMap| async move {
        if method == Method::POST {
            tokio::time::sleep(held).await;
        }
        let reply = http.request(method, format!("{to}{uri}")).headers(headers).send().await;
        reply.unwrap().bytes().await.unwrap()
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    let client = Client::new(&url, rig.token(Scope::Admin).secret(), None).unwrap();
    let _waiting = tokio::spawn(async move { client.take_back().await });
    let Some(Call::Order { order, .. }) = rig.calls.recv().await else { panic!("no order") };
    let age = Duration::from_micros(headwater_ledger_net::mono_us() - order.given_us);
    assert!(age > held * 9 / 10, "{age:?}");
}

/// The test's thread is the server's too, so the server is frozen until both have arrived.
#[tokio::test]
async fn an_order_whose_caller_has_hung_up_does_not_reach_the_member() {
    let mut rig = Rig::start(|_| {}).await;
    let token = rig.token(Scope::Admin);
    let mut gone = std::net::TcpStream::connect(rig.url.trim_start_matches("http://")).unwrap();
    let head = format!("Host: node\r\nAuthorization: Bearer {}\r\n", token.secret());
    write!(gone, "POST /v1/head/take-back HTTP/1.1\r\n{head}\r\n").unwrap();
    drop(gone);
    let client = Client::new(&rig.url, token.secret(), None).unwrap();
    let _waiting = tokio::spawn(async move { client.hand_over().await });
    let Some(Call::Order { order, .. }) = rig.calls.recv().await else { panic!("no order") };
    assert_eq!(order.request, Request::HandOver);
}
