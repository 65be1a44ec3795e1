//! One token can use up its own share of the member, and no other token's.

use headwater_client::api::ErrorCode;
use headwater_format::{
    Address, Answer, Body, EntryId, Invalid, Output, Refusal, SecretKey, TransferId, encode,
};
use headwater_head::Request;
use headwater_http::Scope;
use headwater_server::Call;

use crate::rig::{Rig, all, take_answers};

const FORGED: Answer = Answer::Refused(Refusal::Invalid(Invalid::BadWitness));

fn transfer(inputs: u8, is_forged: bool) -> Vec<u8> {
    let key = SecretKey::from_seed([1; 32]);
    let inputs = (0..inputs).map(|input| EntryId([input; 32])).collect();
    let output = Output::new(1, Address::owner_only(key.public()));
    let mut transfer = Body::new(inputs, vec![output]).sign([&key]);
    transfer.witnesses[0].signature.0[40] ^= u8::from(is_forged);
    encode(&transfer)
}

#[tokio::test]
async fn a_readers_streams_leave_room_for_a_payers() {
    let mut rig = Rig::start(|config| config.limits.streams = 4.try_into().unwrap()).await;
    let (reader, mut streams) = (rig.client(Scope::Read), Vec::new());
    for _ in 0..4 {
        streams.push(reader.stream().await.unwrap());
    }
    assert_eq!(reader.stream().await.err().unwrap().code(), Some(ErrorCode::Busy));
    let (mut sender, _receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&[(1, b"paid")]).await.unwrap();
    assert_eq!(rig.submission().await.0[0].1, b"paid"[..]);
    assert!(streams[0].1.next().await.is_err(), "the reader's oldest stream gave way");
}

#[tokio::test]
async fn a_token_that_forges_has_its_signatures_checked_apart() {
    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    let (forged, sound) = (transfer(1, true), transfer(1, false));
    sender.submit(&[(0, &forged); 20]).await.unwrap();
    let (taken, answers) = rig.submission().await;
    answers.send(all(&taken, FORGED)).unwrap();
    take_answers(&mut receiver, 20).await;

    sender.submit(&[(1, &forged), (2, &sound), (3, &forged)]).await.unwrap();
    assert_eq!(take_answers(&mut receiver, 2).await, [(1, FORGED), (3, FORGED)]);
    let (taken, _answers) = rig.submission().await;
    assert!(taken.len() == 1 && taken[0].1 == sound);
}

#[tokio::test]
async fn a_token_whose_transfers_fail_runs_out_of_checks_and_another_does_not() {
    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, _receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    let wide = transfer(128, false);
    tokio::spawn(async move { sender.submit(&vec![(0, &wide); 1000]).await });
    // Once its credit is gone, they come a few at a time.
    let (missing, mut lots) =
        (Answer::Refused(Refusal::Invalid(Invalid::InputMissing)), Vec::new());
    while lots.len() < 8 {
        let (taken, answers) = rig.submission().await;
        answers.send(all(&taken, missing)).unwrap();
        lots.push(taken.len());
    }
    assert!(lots.iter().sum::<usize>() < 400, "{lots:?}");

    let (mut sender, mut receiver) = rig.client(Scope::Admin).stream().await.unwrap();
    let other = transfer(1, false);
    // With one saved, its transfers are no longer checked apart in small lots.
    sender.submit(&[(0, &other)]).await.unwrap();
    loop {
        let (taken, answers) = rig.submission().await;
        if taken[0].1 == other {
            break answers.send(all(&taken, Answer::Saved { snapshot: 1 })).unwrap();
        }
    }
    take_answers(&mut receiver, 1).await;
    sender.submit(&vec![(0, &other); 4000]).await.unwrap();
    loop {
        let (taken, _) = rig.submission().await;
        if taken[0].1 == other {
            break assert_eq!(taken.len(), 4000);
        }
    }
}

#[tokio::test]
async fn a_new_tokens_burst_of_forgeries_never_reaches_the_member() {
    let rig = Rig::start(|_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&vec![(0, transfer(1, true)); 1001]).await.unwrap();
    assert_eq!(take_answers(&mut receiver, 1001).await, [(0, FORGED); 1001]);
    assert!(rig.calls.is_empty());
}

#[tokio::test]
async fn a_dear_forgery_never_reaches_the_member() {
    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&[(1, transfer(128, true)), (2, transfer(128, false))]).await.unwrap();
    assert_eq!(rig.submission().await.0.len(), 1);
    assert_eq!(take_answers(&mut receiver, 1).await, [(1, FORGED)]);
}

#[tokio::test]
async fn the_member_is_told_which_token_is_not_the_cause_of_an_overload() {
    let mut rig = Rig::start(|_| {}).await;
    let mut streams = Vec::new();
    for scope in [Scope::Pay, Scope::Admin] {
        streams.push(rig.client(scope).stream().await.unwrap());
    }
    let mut unanswered = Vec::new();
    for (token, count, is_modest) in
        [(0, 900, false), (1, 10, true), (0, 1, false), (1, 500, false)]
    {
        streams[token].0.submit(&vec![(0, b"x"); count]).await.unwrap();
        let call = rig.calls.recv().await.unwrap();
        assert!(
            matches!(&call, Call::Submit { sender, .. } if sender.is_within_share == is_modest)
        );
        unanswered.push(call);
    }
}

#[tokio::test]
async fn a_tokens_look_ups_wait_for_each_other_and_not_for_another_tokens() {
    let mut rig = Rig::start(|_| {}).await;
    let look_up = |scope, id| {
        let client = rig.client(scope);
        tokio::spawn(async move { client.lookup(TransferId([id; 32])).await })
    };
    let _greedy: Vec<_> = (0..100).map(|_| look_up(Scope::Read, 1)).collect();
    let modest = rig.client(Scope::Pay);
    let mut unanswered = Vec::new();
    while unanswered.len() < 32 {
        unanswered.push(rig.calls.recv().await);
    }
    tokio::spawn(async move { modest.lookup(TransferId([2; 32])).await });
    let Some(Call::Request { request, .. }) = rig.calls.recv().await else { panic!() };
    assert_eq!(request, Request::Lookup { id: TransferId([2; 32]) });
}
