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
    const OFFERED: usize = 8_000;
    let mut rig = Rig::start(|_| {}).await;
    let (mut sender, _receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    let wide = transfer(128, false);
    tokio::spawn(async move { sender.submit(&vec![(0, &wide); OFFERED]).await });
    // Once its credit is gone, they come one at a time.
    let (missing, mut failed) = (Answer::Refused(Refusal::Invalid(Invalid::InputMissing)), 0);
    loop {
        let (taken, answers) = rig.submission().await;
        answers.send(all(&taken, missing)).unwrap();
        failed += taken.len();
        assert!(failed < OFFERED, "all of them reached the member at full speed");
        if taken.len() == 1 {
            break;
        }
    }

    let (mut sender, _receiver) = rig.client(Scope::Admin).stream().await.unwrap();
    let other = transfer(127, false);
    sender.submit(&[(0, &other); 200]).await.unwrap();
    loop {
        let (taken, _) = rig.submission().await;
        if taken[0].1 == other {
            break assert_eq!(taken.len(), 200);
        }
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
