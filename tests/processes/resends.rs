//! Resends of a `pending` transfer whose callers have gone.

use anyhow::{Context, Result};
use headwater_client::api::ServerFrame;
use headwater_format::{Answer, Output, encode};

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
