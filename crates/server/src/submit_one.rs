//! Submits one transfer, and waits a while for its outcome.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use headwater_api::Outcome;
use headwater_format::{Answer, Refusal};
use tokio::{sync::watch, time::timeout};

use crate::app::App;
use crate::problem::{Problem, Result};
use crate::submit::{self, OnlyAt};

/// For the token's credit, and for room in the member's queue.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn await_answer(
    app: &Arc<App>,
    transfer: Bytes,
    only_at: OnlyAt,
    wait: Duration,
) -> Result<Answer> {
    let (submitter, mut unanswered) = submit::channel(app, only_at);
    let submitting = submitter.submit(unanswered.list(vec![(0, transfer)]));
    let Ok(submitted) = timeout(QUEUE_TIMEOUT, submitting).await else {
        app.metrics.record([(Outcome::Refused, Instant::now(), 1)]);
        return Ok(Answer::Refused(Refusal::Busy));
    };
    submitted?;
    // Only the member may say `pending`: it promises that the transfer is on its disk.
    let (tell, mut newest) = watch::channel(Answer::Unknown);
    // A task of its own, so that the token is repaid also if its client leaves.
    tokio::spawn(async move {
        while unanswered.len() > 0
            && let Some(answers) = unanswered.next().await
        {
            answers.into_iter().for_each(|(_, answer)| _ = tell.send_replace(answer));
        }
    });
    let outcome = async { while newest.changed().await.is_ok() {} };
    let is_cut_short = tokio::select! {
        biased;
        ended = timeout(wait, outcome) => ended.is_ok(),
        () = app.out_of_time() => true,
    };
    match *newest.borrow() {
        // Before the wait is over, `unknown` would say that history has no record of it.
        Answer::Unknown if is_cut_short && app.is_stopping() => Err(Problem::stopping()),
        answer => Ok(answer),
    }
}
