use std::time::Duration;

use headwater_client::api::{ErrorCode, MAX_FRAME_BYTES};
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Invalid, Refusal};
use headwater_http::Scope;
use tokio::time::Instant;

use crate::rig::{Rig, all, take_answers};

const SAVED: Answer = Answer::Saved { snapshot: 7 };

#[tokio::test]
async fn a_stream_keeps_order_and_tags_and_bounds_what_is_open() {
    let mut rig = Rig::start(|config| config.limits.stream_transfers = 2.try_into().unwrap()).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&[(5, b"a"), (5, b"b")]).await.unwrap();
    sender.submit(&[(9, b"c")]).await.unwrap();
    let (first, answers) = rig.submission().await;
    assert_eq!([&first[0].1[..], &first[1].1[..]], [b"a", b"b"]);

    answers.send(all(&first, Answer::Pending)).unwrap();
    assert_eq!(take_answers(&mut receiver, 2).await, [(5, Answer::Pending); 2]);
    assert!(rig.calls.is_empty(), "pending transfers still count as open");
    answers.send(all(&first, SAVED)).unwrap();
    let (second, answers) = rig.submission().await;
    answers.send(all(&second, Answer::Unknown)).unwrap();
    assert_eq!(
        take_answers(&mut receiver, 3).await,
        [(5, SAVED), (5, SAVED), (9, Answer::Unknown)]
    );
}

#[tokio::test]
async fn frames_that_arrive_together_go_on_together_also_if_the_client_then_leaves() {
    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    // The server shares this thread, so it reads nothing until the test waits.
    for transfer in [b"a", b"b", b"c"] {
        sender.submit(&[(0, transfer)]).await.unwrap();
    }
    drop((sender, receiver));
    let taken: Vec<_> = rig.submission().await.0.into_iter().map(|(_, bytes)| bytes).collect();
    assert_eq!(taken, [&b"a"[..], b"b", b"c"]);
}

#[tokio::test]
async fn an_oversized_transfer_harms_no_other() {
    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&[(1, vec![0; MAX_TRANSFER_BYTES + 1]), (2, vec![0; 9])]).await.unwrap();
    let (taken, answers) = rig.submission().await;
    answers.send(all(&taken, SAVED)).unwrap();
    let too_large = Answer::Refused(Refusal::Invalid(Invalid::TooLarge));
    assert_eq!(take_answers(&mut receiver, 2).await, [(1, too_large), (2, SAVED)]);

    // The server may hang up before all of it is sent.
    let _ = sender.submit(&[(3, vec![0; MAX_FRAME_BYTES])]).await;
    assert!(receiver.next().await.is_err());
    assert!(rig.calls.is_empty());
}

#[tokio::test]
async fn streams_are_limited_and_told_of_a_stop() {
    let mut rig = Rig::start(|config| config.limits.streams = 1.try_into().unwrap()).await;
    let client = rig.client(Scope::Pay);
    let (_sender, mut receiver) = client.stream().await.unwrap();
    assert_eq!(client.stream().await.err().unwrap().code(), Some(ErrorCode::Busy));
    rig.calls.close();
    assert_eq!(receiver.next().await.unwrap_err().code(), Some(ErrorCode::Stopping));
}

#[tokio::test]
async fn transfers_under_way_at_a_stop_still_get_their_answers() {
    let mut rig = Rig::start(|_| {}).await;
    let client = rig.client(Scope::Pay);
    let ((mut sender, mut receiver), (_idle, mut told)) =
        (client.stream().await.unwrap(), client.stream().await.unwrap());
    sender.submit(&[(1, b"x")]).await.unwrap();
    let posting = tokio::spawn(async move { client.submit(b"y", Duration::from_secs(60)).await });
    let under_way = [rig.submission().await, rig.submission().await];
    rig.running = None;
    assert_eq!(told.next().await.unwrap_err().code(), Some(ErrorCode::Stopping));
    under_way.iter().for_each(|(taken, answers)| answers.send(all(taken, SAVED)).unwrap());
    assert_eq!(posting.await.unwrap().unwrap(), SAVED);
    assert_eq!(take_answers(&mut receiver, 1).await, [(1, SAVED)]);
}

#[tokio::test]
async fn a_wait_that_a_stop_cuts_short_does_not_end_in_unknown() {
    let mut rig = Rig::start(|_| {}).await;
    let client = rig.client(Scope::Pay);
    let posting = tokio::spawn(async move { client.submit(b"x", Duration::from_secs(60)).await });
    let _unanswered = rig.submission().await;
    rig.running = None;
    assert_eq!(posting.await.unwrap().unwrap_err().code(), Some(ErrorCode::Stopping));
}

#[tokio::test]
async fn only_the_member_says_pending() {
    let mut rig = Rig::start(|_| {}).await;
    let client = rig.client(Scope::Pay);
    assert_eq!(client.submit(b"x", Duration::ZERO).await.unwrap(), Answer::Unknown);
    assert_eq!(rig.submission().await.0.len(), 1, "it was passed on all the same");

    let waiting = tokio::spawn(async move { client.submit(b"x", Duration::from_secs(60)).await });
    let (taken, answers) = rig.submission().await;
    answers.send(all(&taken, Answer::Pending)).unwrap();
    drop(answers);
    assert_eq!(waiting.await.unwrap().unwrap(), Answer::Pending);
}

#[tokio::test]
async fn delivery_resends_the_same_bytes_until_the_answer_is_final() {
    let mut rig = Rig::start(|_| {}).await;
    let (client, deadline) = (rig.client(Scope::Pay), Instant::now() + Duration::from_secs(600));
    let delivery = tokio::spawn(async move { client.deliver(b"payment", deadline).await });
    for answer in [Answer::Refused(Refusal::Stalled), Answer::Unknown, Answer::Pending, SAVED] {
        let (taken, answers) = rig.submission().await;
        assert_eq!(taken[0].1, b"payment"[..]);
        answers.send(all(&taken, answer)).unwrap();
    }
    assert_eq!(delivery.await.unwrap().unwrap(), SAVED);
}

/// `cargo test --release -p headwater-server -- --ignored --nocapture`
#[tokio::test]
#[ignore = "a measurement: the server, the client and an instant member share one thread"]
async fn stream_throughput() {
    const TRANSFERS: usize = 1_000_000;
    let mut rig = Rig::start(|config| {
        config.tokens[Scope::Pay as usize].transfers_per_s = u32::MAX.try_into().unwrap();
    })
    .await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    for per_frame in [1, 10, 100, 1000] {
        let (frame, start) = (vec![(0, [0; 300]); per_frame], Instant::now());
        for _ in 0..TRANSFERS / per_frame {
            sender.submit(&frame).await.unwrap();
            let (taken, answers) = rig.submission().await;
            answers.send(all(&taken, SAVED)).unwrap();
            assert_eq!(take_answers(&mut receiver, per_frame).await.len(), per_frame);
        }
        println!("{per_frame} to a frame: {:?} each", start.elapsed() / TRANSFERS as u32);
    }
}
