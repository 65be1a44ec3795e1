//! What the answer to an order says.

use std::io::Write;
use std::time::Duration;

use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::routing::{MethodRouter, get};
use bytes::Bytes;
use headwater_client::{Client, api::Clock};
use headwater_head::{Failure, ORDER_LIFE_US, Order, Reply, Request};
use headwater_http::Scope;
use headwater_server::Call;
use tokio::net::TcpListener;

use crate::rig::Rig;

/// The status code and the body, if that is the member's answer.
async fn close_with(answer: Reply) -> (u16, String) {
    let mut rig = Rig::start(|_| {}).await;
    let http = headwater_http::client_builder(&rig.url, None).unwrap().build().unwrap();
    let order = http
        .post(format!("{}/v1/head/close", rig.url))
        .bearer_auth(rig.token(Scope::Admin).secret());
    let closing = tokio::spawn(order.json(&serde_json::json!({ "confirm": rig.head.id })).send());
    let Some(Call::Order { order: Order { request: Request::Close, .. }, reply, .. }) =
        rig.calls.recv().await
    else {
        panic!("expected a close")
    };
    reply.send(answer).unwrap();
    let response = closing.await.unwrap().unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

#[tokio::test]
async fn only_an_order_that_is_durable_gets_200() {
    for (answer, code) in [(Reply::Accepted, 200), (Reply::AcceptedForNow, 202)] {
        assert_eq!(close_with(answer).await.0, code);
    }
}

#[tokio::test]
async fn a_close_that_is_not_durable_says_that_a_groups_other_nodes_may_stay() {
    for (answer, warns) in [(Reply::Accepted, false), (Reply::AcceptedForNow, true)] {
        assert_eq!(close_with(answer).await.1.contains("has ordered a stay"), warns);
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
    let held = Duration::from_millis(300);
    let url = serve(proxy(&rig, Method::POST, held)).await;
    let client = Client::new(&url, rig.token(Scope::Admin).secret(), None).unwrap();
    let _waiting = tokio::spawn(async move { client.take_back().await });
    let Some(Call::Order { order, .. }) = rig.calls.recv().await else { panic!("no order") };
    let age = Duration::from_micros(headwater_ledger_net::mono_us() - order.given_us);
    assert!(age > held * 9 / 10, "{age:?}");
}

async fn serve(router: axum::Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

/// Passes requests on to the rig's node, after `delay` if their method is `held`.
fn proxy(rig: &Rig, held: Method, delay: Duration) -> axum::Router {
    let to = rig.url.clone();
    let http = headwater_http::client_builder(&to, None).unwrap().build().unwrap();
    let pass_on = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        if method == held {
            tokio::time::sleep(delay).await;
        }
        let reply = http.request(method, format!("{to}{uri}")).headers(headers).body(body).send();
        reply.await.unwrap().bytes().await.unwrap()
    };
    axum::Router::new().fallback(pass_on)
}

/// The clock of a node of that name, which is a minute behind.
fn slow_clock(node: &'static str) -> MethodRouter {
    let now_ms = headwater_ledger_net::now().wall_ms - 60_000;
    get(move || async move { axum::Json(Clock { now_ms, node: node.into() }) })
}

/// How old a close through those URLs is when the rig's member gets it.
async fn age_of_a_close(rig: &mut Rig, urls: &str) -> Duration {
    let client = Client::new(urls, rig.token(Scope::Admin).secret(), None).unwrap();
    let head = rig.head.id;
    let _waiting = tokio::spawn(async move { client.close(head).await });
    let Some(Call::Order { order, .. }) = rig.calls.recv().await else { panic!("no order") };
    Duration::from_micros(headwater_ledger_net::mono_us() - order.given_us)
}

#[tokio::test]
async fn a_close_that_goes_on_to_another_node_is_dated_by_that_ones_clock() {
    let mut rig = Rig::start(|_| {}).await;
    let failing = axum::Router::new().fallback(async || StatusCode::SERVICE_UNAVAILABLE);
    let urls = format!("{},{}", serve(failing.route("/v1/clock", slow_clock("a"))).await, rig.url);
    assert!(age_of_a_close(&mut rig, &urls).await < Duration::from_micros(ORDER_LIFE_US));
}

#[tokio::test]
async fn a_node_behind_a_load_balancer_goes_by_no_mates_clock() {
    let mut rig = Rig::start(|_| {}).await;
    for (node, is_late) in [("b", false), ("a", true)] {
        let url =
            serve(proxy(&rig, Method::GET, Duration::ZERO).route("/v1/clock", slow_clock(node)))
                .await;
        let age = age_of_a_close(&mut rig, &url).await;
        assert_eq!(age >= Duration::from_micros(ORDER_LIFE_US), is_late, "{age:?}");
    }
}

#[tokio::test]
async fn an_order_keeps_its_date_while_a_frozen_node_does_not_tell_the_time() {
    let (mut rig, frozen) = (Rig::start(|_| {}).await, Duration::from_millis(500));
    let url = serve(proxy(&rig, Method::GET, frozen)).await;
    let age = age_of_a_close(&mut rig, &url).await;
    assert!(age > frozen * 3 / 4, "{age:?}");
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
