//! Resends in a stall.

use std::time::Duration;

use anyhow::{Context, Result};
use headwater_client::api::ServerFrame;
use headwater_format::{Answer, Output, Transfer, encode};
use tokio::time::Instant;

use crate::support::*;

/// Sends so many copies, and hangs up once each has an answer. Returns whether all were `pending`.
async fn resend(net: &Net, bytes: &[u8], count: usize) -> Result<bool> {
    let (mut sender, mut receiver) = net.client(member(0))?.stream().await?;
    sender.submit(&Vec::from_iter((0..count as u64).map(|tag| (tag, bytes)))).await?;
    let mut answers = Vec::new();
    while answers.len() < count {
        if let ServerFrame::Answers(more) = receiver.next().await.context("no answer")? {
            answers.extend(more);
        }
    }
    Ok(answers.iter().all(|it| it.1 == Answer::Pending))
}

#[tokio::test]
async fn they_never_lock_later_ones_out() {
    const BATCH: usize = 2_048;
    let net = Net::funded(spec(2)).await;
    let output = Output::new(1, net.address(member(1)));
    let bytes = encode(&net.prepare(member(0), output).await.unwrap());
    net.member(member(1)).pause();
    let is_taken = || async { resend(&net, &bytes, 1).await?.then_some(()).context("not pending") };
    headwater_devnet::wait_for(None, is_taken).await.unwrap();
    for _ in 0..=headwater_head::Tuning::default().max_open_transfers / BATCH {
        let fits = || async { resend(&net, &bytes, BATCH).await?.then_some(()).context("no room") };
        headwater_devnet::wait_for(None, fits).await.unwrap();
    }
}

#[tokio::test]
async fn a_saved_one_that_is_past_its_date_needs_no_peer() {
    let net = Net::funded(spec(2)).await;
    let client = net.client(member(0)).unwrap();
    let height = || async { client.status().await.unwrap().member.ledger.unwrap().final_height };
    let (mut blocks, key) = (5, &net.plan().member(member(0)).funds_key);
    let (bytes, last, saved) = loop {
        let output = Output::new(1, net.address(member(1)));
        let mut body = net.prepare(member(0), output).await.unwrap().body;
        let last = height().await + blocks;
        body.valid_until = Some(last);
        let bytes = encode(&body.sign([key]));
        let deadline = Instant::now() + Duration::from_secs(60);
        match client.deliver(&bytes, deadline).await.unwrap() {
            saved @ Answer::Saved { .. } => break (bytes, last, saved),
            _ => blocks *= 2,
        }
    };
    net.member(member(1)).pause();
    let is_past = || async { (height().await > last).then_some(()).context("still valid") };
    headwater_devnet::wait_for(None, is_past).await.unwrap();
    let (id, _) = Transfer::decode_with_id(&bytes).unwrap();
    assert_eq!(client.lookup(id).await.unwrap(), saved);
    assert_eq!(client.submit(&bytes, Duration::from_secs(60)).await.unwrap(), saved);

    // Each of these ends before the member would give up on a round.
    let mut answer = Answer::Unknown;
    for _ in 0..5 {
        if answer == Answer::Unknown {
            answer = client.submit(&bytes, Duration::from_millis(250)).await.unwrap();
        }
    }
    assert_eq!(answer, saved);
}
