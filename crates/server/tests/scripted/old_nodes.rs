//! A node before 0.8.0 calls new bytes `rejected`, though the head can save them once it has upgraded.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::routing::{get, post};
use headwater_client::Client;
use headwater_client::api::{ServerFrame, TransferAnswer};
use headwater_format::{
    Address, Answer, Asset, Body, EntryId, Flaw, HeadId, Link, Output, Refusal, Rejection, Rekey,
    SecretKey, TransferId, encode,
};
use headwater_http::Scope;
use headwater_http::websocket::{Allowance, Message, Upgrade};
use tokio::{net::TcpListener, time::Instant};

use crate::rig::{Rig, all, take_answers};

const UNDECODABLE: Answer = Answer::Rejected(Rejection::Malformed(Flaw::Undecodable));
const UPGRADING: Answer = Answer::Refused(Refusal::Upgrading);
const SAVED: Answer = Answer::Saved { snapshot: 7 };

fn new_bytes() -> [Vec<u8>; 4] {
    let key = SecretKey::from_seed([9; 32]);
    let (account, head) = (Address::owner_only(key.public()), HeadId([1; 32]));
    let paying = |output| Body::new(vec![EntryId([1; 32])], vec![output]);
    let link = Link::new(account, account, Vec::new());
    let bodies = [
        paying(Output::new(1, account.sub_account(1))),
        paying(Output { asset: Asset(1), ..Output::new(1, account) }),
        link.into_body(head, TransferId::default(), Vec::new(), Vec::new()),
        Rekey { account, key: None, book: None }.into_body(head, 0),
    ];
    bodies.map(|body| encode(&body.sign([&key])))
}

/// A client of a node that is upgraded after so many submissions over HTTP.
async fn old_node(submissions: usize) -> Client {
    let seen = Arc::new(AtomicUsize::new(0));
    let submit = async move |_: bytes::Bytes| {
        let answer = if seen.fetch_add(1, Relaxed) < submissions { UNDECODABLE } else { SAVED };
        axum::Json(TransferAnswer::new(None, answer))
    };
    let stream = async |upgrade: Upgrade| {
        upgrade.accept(1 << 20, 1024, Allowance::per_second(NonZeroU32::MAX), async |mut socket| {
            while let Some(Ok(_)) = socket.recv().await {
                let frame = encode(&ServerFrame::Answers(vec![(5, UNDECODABLE)]));
                socket.send(Message::Binary(frame.into())).await.unwrap();
            }
        })
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router =
        axum::Router::new().route("/v1/transfers", post(submit)).route("/v1/stream", get(stream));
    tokio::spawn(axum::serve(listener, router).into_future());
    Client::new(&url, "token", None).unwrap()
}

#[tokio::test]
async fn new_bytes_wait_for_an_old_nodes_upgrade() {
    for transfer in new_bytes() {
        let client = old_node(3).await;
        assert_eq!(client.submit(&transfer, Duration::ZERO).await.unwrap(), UPGRADING);
        let deadline = Instant::now() + Duration::from_secs(600);
        assert_eq!(client.deliver(&transfer, deadline).await.unwrap(), SAVED);
    }
    assert_eq!(old_node(1).await.submit(b"junk", Duration::ZERO).await.unwrap(), UNDECODABLE);
}

#[tokio::test]
async fn only_a_stream_that_reads_new_bytes_can_call_any_undecodable() {
    let (mut sender, mut receiver) = old_node(0).await.stream().await.unwrap();
    sender.submit(&[(5, &new_bytes()[0])]).await.unwrap();
    assert_eq!(take_answers(&mut receiver, 1).await, [(5, UPGRADING)]);

    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&[(5, b"junk")]).await.unwrap();
    let (transfers, answers) = rig.submission().await;
    answers.send(all(&transfers, UNDECODABLE)).unwrap();
    assert_eq!(take_answers(&mut receiver, 1).await, [(5, UNDECODABLE)]);
}
