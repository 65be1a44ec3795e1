//! An answer such as `pending` names nobody, so a command that gives up asks whom the head waits for.

use std::time::Duration;

use anyhow::{Result, anyhow};
use headwater_client::api::{Condition, Situation};
use headwater_client::{Client, Error};
use headwater_http::retry::Backoff;
use tokio::time::{Instant, timeout};

use crate::output::Output;

const PATIENCE: Duration = Duration::from_secs(2);

/// Runs `work`. If that fails while the head is held up, it also prints the page's headline.
pub async fn naming_stalls<T>(
    client: &Client,
    out: Output,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = work.await;
    if result.is_err()
        && let Ok(Ok(status)) = timeout(PATIENCE, client.status()).await
        && status.situation() != Situation::Saving
        && status.member.condition != Condition::Closing
        && !status.member.condition.has_ended()
    {
        // A node's words must not reach the terminal as control codes.
        let headline = status.summary().headline.replace(char::is_control, " ");
        out.progress(format_args!("the member's status is: {headline}"));
    }
    result
}

/// Holds a call to the member to a command's `--timeout`. With none to spare, it still gets one try.
pub async fn within<T, E: Into<anyhow::Error>>(
    patience: Duration,
    call: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    let patience = patience.max(PATIENCE);
    let late = |_| anyhow!("the member has not answered for {} s", patience.as_secs());
    timeout(patience, call).await.map_err(late)?.map_err(Into::into)
}

/// As [`within`], and asks again after an error that may pass.
pub async fn patiently<T>(deadline: Instant, call: impl AsyncFn() -> Result<T>) -> Result<T> {
    let mut backoff = Backoff::new(Duration::from_secs(1));
    loop {
        match within(deadline.saturating_duration_since(Instant::now()), call()).await {
            Err(error)
                if error.downcast_ref().is_some_and(Error::is_transient)
                    && Instant::now() < deadline =>
            {
                backoff.wait().await
            }
            answer => return answer,
        }
    }
}
