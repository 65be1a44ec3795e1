//! An answer such as `pending` names nobody, so a command that gives up asks whom the head waits for.

use std::time::Duration;

use anyhow::{Result, anyhow};
use headwater_client::Client;
use headwater_client::api::Condition;
use tokio::time::{sleep, timeout};

use crate::output::Output;

const PATIENCE: Duration = Duration::from_secs(2);
/// A member fails a stalled read within this.
const STALLED_READ: Duration = Duration::from_secs(6);

/// Runs `work`. If that fails while the head is held up, it also prints the page's headline.
pub async fn naming_stalls<T>(
    client: &Client,
    out: Output,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = work.await;
    if result.is_err()
        && let Ok(Ok(status)) = timeout(PATIENCE, client.status()).await
        && !matches!(
            status.member.condition,
            Condition::Saving | Condition::Closing | Condition::Settled
        )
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

/// As [`within`], for a read that a stall holds up. A member that still answers will soon say for whom it waits.
pub async fn while_it_answers<T, E: Into<anyhow::Error>>(
    client: &Client,
    patience: Duration,
    call: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    while_so(async || within(PATIENCE, client.status()).await.map(drop), patience, call).await
}

/// The call's own connection may be dead while the member answers on others, so that has a limit too.
async fn while_so<T, E: Into<anyhow::Error>>(
    still_answers: impl AsyncFn() -> Result<()>,
    patience: Duration,
    call: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    let call = within(patience + STALLED_READ, call);
    let silence = async {
        sleep(patience).await;
        loop {
            still_answers().await?;
            sleep(PATIENCE).await;
        }
    };
    tokio::select! { done = call => done, silent = silence => silent }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_call_on_a_dead_connection_ends_though_the_member_answers_others() {
        let dead = std::future::pending::<Result<()>>();
        let ended =
            timeout(Duration::from_secs(20), while_so(async || Ok(()), PATIENCE, dead)).await;
        assert!(ended.unwrap().is_err());
    }
}
