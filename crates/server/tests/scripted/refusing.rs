//! A full member's server refuses by itself, and says when to come back.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use headwater_client::api::{ServerFrame, submit_frames};
use headwater_format::{Answer, Refusal};
use headwater_head::Tuning;
use headwater_http::Scope;
use headwater_http::websocket::{self, Message};
use headwater_server::Call;
use tokio::time::Instant;

use crate::rig::{Rig, all, take_answers};

const BUSY: Answer = Answer::Refused(Refusal::Busy);
const SAVED: Answer = Answer::Saved { snapshot: 7 };

#[tokio::test]
async fn what_has_no_room_never_reaches_the_member_and_is_told_when_to_come_back() {
    let tuning = Tuning { max_open_transfers: 2, ..Tuning::default() };
    let mut rig = Rig::start_tuned(tuning, |_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    // A head that seems to stand still leaves refusals to the member, so it may take a second try.
    let call = loop {
        rig.saved.send_modify(|saved| *saved += 1);
        sender.submit(&[(1, b"a"), (2, b"b"), (3, b"c")]).await.unwrap();
        match rig.calls.recv().await.unwrap() {
            Call::Submit { ref transfers, .. } if transfers.len() == 3 => {}
            call => break call,
        }
    };
    assert_eq!(take_answers(&mut receiver, 1).await, [(3, BUSY)]);
    assert!(receiver.retry_after().unwrap() >= Duration::from_millis(50));

    let Call::Submit { transfers, answers, seats, .. } = call else { panic!() };
    drop(seats);
    answers.send(all(&transfers, SAVED)).unwrap();
    assert_eq!(take_answers(&mut receiver, 2).await, [(1, SAVED), (2, SAVED)]);
    assert_eq!(receiver.retry_after(), None);
    sender.submit(&[(3, b"c")]).await.unwrap();
    assert_eq!(rig.submission().await.0[0].1, b"c"[..]);
}

#[tokio::test]
async fn a_socket_that_is_refused_without_end_is_read_no_faster_than_a_core_can_afford() {
    const FLOOD: usize = 60_000;
    let tuning = Tuning { max_open_transfers: 1, ..Tuning::default() };
    let mut rig = Rig::start_tuned(tuning, |_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    let began = Instant::now();
    let member = async {
        loop {
            rig.saved.send_modify(|saved| *saved += 1);
            let (taken, answers) = rig.submission().await;
            answers.send(all(&taken, BUSY)).unwrap();
        }
    };
    let client = async {
        for _ in 0..FLOOD / 1000 {
            sender.submit(&[(1, b"a"); 1000]).await.unwrap();
            assert_eq!(take_answers(&mut receiver, 1000).await, [(1, BUSY); 1000]);
        }
    };
    let flood = async {
        tokio::select! { () = client => {}, () = member => {} }
    };
    tokio::time::timeout(Duration::from_secs(120), flood).await.unwrap();
    // A busy machine only makes it longer.
    assert!(began.elapsed() >= Duration::from_millis(500), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_resend_of_what_has_waited_long_gets_its_answer_with_no_work_for_the_member() {
    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&[(1, b"a")]).await.unwrap();
    let (first, answers) = rig.submission().await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    sender.submit(&[(2, b"a"), (3, b"b")]).await.unwrap();
    let (second, _) = rig.submission().await;
    assert!(second.iter().map(|it| &it.1[..]).eq([b"b"]));
    answers.send(all(&first, SAVED)).unwrap();
    assert_eq!(take_answers(&mut receiver, 2).await, [(1, SAVED), (2, SAVED)]);
}

#[tokio::test]
async fn delivery_does_not_come_back_sooner_than_advised() {
    let mut rig = Rig::start(|_| {}).await;
    let (client, deadline) = (rig.client(Scope::Pay), Instant::now() + Duration::from_millis(999));
    let delivery = tokio::spawn(async move { client.deliver(b"payment", deadline).await });
    let (taken, answers) = rig.submission().await;
    // Its advice is a second, which is past the deadline.
    answers.send(all(&taken, Answer::Refused(Refusal::Closing))).unwrap();
    assert!(!delivery.await.unwrap().unwrap().is_final());
    assert!(rig.calls.is_empty());
}

#[tokio::test]
async fn a_client_that_did_not_ask_for_advice_gets_no_frame_that_it_does_not_know() {
    let mut rig = Rig::start(|_| {}).await;
    let http = headwater_http::client_builder(&rig.url, None).unwrap().build().unwrap();
    let request = http.get(format!("{}/v1/stream", rig.url));
    let request = websocket::request(request.bearer_auth(rig.token(Scope::Pay).secret()));
    let mut socket = websocket::accept(request.send().await.unwrap(), 1024).await.unwrap();
    socket.send(Message::Binary(submit_frames(&[(1, b"a")]).next().unwrap())).await.unwrap();
    let (taken, answers) = rig.submission().await;
    answers.send(all(&taken, BUSY)).unwrap();
    let frame = socket.next().await.unwrap().unwrap().into_data();
    assert_eq!(frame, headwater_format::encode(&ServerFrame::Answers(vec![(1, BUSY)])));
}
