//! A client leaves a node whose replies lead nowhere, and reads none without end.

use std::time::Duration;

use axum::http::StatusCode;
use headwater_client::api::{ApiError, ErrorBody, ErrorCode, PaymentsQuery, TransferAnswer};
use headwater_client::{Client, Error};
use headwater_format::{Address, Answer, Invalid, Refusal, SecretKey, TransferId};
use serde_json::json;
use tokio::{net::TcpListener, time::Instant};

const SAVED: Answer = Answer::Saved { snapshot: 7 };

/// A node that gives this reply to everything.
async fn node(status: u16, body: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let reply = (StatusCode::from_u16(status).unwrap(), body);
    let router = axum::Router::new().fallback(async move |_: bytes::Bytes| reply);
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

async fn answering(answer: Answer) -> String {
    node(200, json!(TransferAnswer::new(None, answer)).to_string()).await
}

async fn failing(error: ApiError) -> String {
    node(error.code.http_status(), json!(ErrorBody { error }).to_string()).await
}

async fn feeding(next: &str, caught_up: bool) -> String {
    node(200, json!({ "payments": [], "next": next, "caught_up": caught_up }).to_string()).await
}

fn client(urls: &[&str]) -> Client {
    Client::new(&urls.join(","), "token", None).unwrap().on_its_word()
}

async fn deliver(urls: &[&str]) -> Answer {
    client(urls).deliver(b"payment", Instant::now() + Duration::from_secs(30)).await.unwrap()
}

async fn next_cursor(client: &Client) -> Result<String, Error> {
    let address = Address::owner_only(SecretKey::from_seed([9; 32]).public());
    let query = PaymentsQuery { from: Some("5".into()), ..Default::default() };
    Ok(client.payments(&address, &query).await?.next)
}

#[tokio::test]
async fn a_transfer_goes_on_from_a_node_that_gives_it_no_outcome() {
    let saving = answering(SAVED).await;
    for stuck in [Answer::Forgotten, Answer::Unknown] {
        assert_eq!(deliver(&[&answering(stuck).await, &saving]).await, SAVED, "{stuck:?}");
    }
}

#[tokio::test]
async fn history_is_gone_only_once_each_node_has_been_tried() {
    let (forgetful, saving) = (answering(Answer::Forgotten).await, answering(SAVED).await);
    let lookup = client(&[&forgetful, &saving]).lookup(TransferId([1; 32])).await;
    assert_eq!(lookup.unwrap(), SAVED);
    let broken = node(502, "from a proxy".into()).await;
    assert_eq!(deliver(&[&broken, &forgetful]).await, Answer::Forgotten);

    let pruned = failing(ApiError::pruned(9, 0)).await;
    let fetching = failing(ApiError::new(ErrorCode::NotHereYet, "")).await;
    assert_eq!(next_cursor(&client(&[&pruned, &feeding("6", true).await])).await.unwrap(), "6");
    for (other, code) in [(broken, ErrorCode::Pruned), (fetching, ErrorCode::NotHereYet)] {
        assert_eq!(next_cursor(&client(&[&pruned, &other])).await.unwrap_err().code(), Some(code));
    }
}

#[tokio::test]
async fn a_feed_leaves_a_node_that_neither_moves_nor_is_caught_up() {
    let client = client(&[&feeding("5", false).await, &feeding("6", true).await]);
    let cursors = [next_cursor(&client).await.unwrap(), next_cursor(&client).await.unwrap()];
    assert!(cursors.contains(&"6".into()), "{cursors:?}");
}

#[tokio::test]
async fn a_reply_past_its_routes_limit_is_not_read() {
    let huge = async |mib: usize| {
        let text = format!(r#"{{"snapshot": 7, "x": [{}0]}}"#, "0,".repeat(mib << 19));
        client(&[&node(200, text).await])
    };
    let errors =
        [huge(2).await.barrier().await.unwrap_err(), huge(4).await.exit_kit().await.unwrap_err()];
    for error in errors {
        assert!(matches!(&error, Error::BadReply(why) if why.contains("is over")), "{error}");
    }
}

#[tokio::test]
async fn a_node_that_is_new_to_a_transfer_is_asked_for_only_a_short_wait() {
    let (tell, mut asked) = tokio::sync::mpsc::unbounded_channel();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let watched = format!("http://{}", listener.local_addr().unwrap());
    let note = async move |uri: axum::http::Uri, _: bytes::Bytes| {
        let _ = tell.send(uri.query().unwrap().to_owned());
        axum::Json(TransferAnswer::new(None, Answer::Unknown))
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(note)).into_future());
    let client = client(&[&answering(Answer::Unknown).await, &watched]);
    let three_waits = async { [asked.recv().await, asked.recv().await, asked.recv().await] };
    let deadline = Instant::now() + Duration::from_secs(600);
    let waits = tokio::select! { waits = three_waits => waits, _ = client.deliver(b"x", deadline) => panic!() };
    assert_eq!(waits.map(Option::unwrap), ["wait_ms=150"; 3]);
}

#[tokio::test]
async fn a_submission_is_not_refused_if_another_node_may_have_taken_it() {
    let submit = async |urls: &[&str]| client(urls).submit(b"x", Duration::ZERO).await.unwrap();
    let broken = node(502, "from a proxy".into()).await;
    for refused in [Refusal::Busy, Refusal::NotHereYet].map(Answer::Refused) {
        let refusing = answering(refused).await;
        assert_eq!(submit(&[&refusing]).await, refused);
        assert_eq!(submit(&[&broken, &refusing]).await, Answer::Unknown);
    }
    let forged = Answer::Refused(Refusal::Invalid(Invalid::BadWitness));
    assert_eq!(submit(&[&broken, &answering(forged).await]).await, forged, "as any copy is");
}
