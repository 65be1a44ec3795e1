//! How long a second opinion is waited for.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use headwater_client::api::ErrorCode;
use headwater_http::retry::Backoff;
use tokio::time::sleep;

use super::{LONGEST_PAUSE, api_error};
use crate::verifier::Lie;

const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// A member that says to come back later is not silent. But a liar can say that for ever, so it
/// excuses only this many silences.
const MOST_EXCUSES: usize = 6;

fn is_put_off(error: &anyhow::Error) -> bool {
    use ErrorCode::{Busy, RateLimited, Stalled};
    api_error(error).is_some_and(|it| matches!(it.code, RateLimited | Busy | Stalled))
}

/// See [`headwater_inquiry::Members::unless_silent`].
pub async fn while_it_moves<T, Asking: Future<Output = Result<T>>>(
    ask: impl Fn() -> Asking,
    progress: impl Fn() -> usize,
) -> Option<T> {
    let has_excuse = AtomicBool::new(false);
    let asking = async {
        let mut backoff = Backoff::new(LONGEST_PAUSE);
        loop {
            match ask().await {
                Err(error) if is_put_off(&error) => {
                    has_excuse.store(true, Relaxed);
                    backoff.wait().await
                }
                Err(error) if progress() > 0 && !error.is::<Lie>() => backoff.wait().await,
                answer => return answer.ok(),
            }
        }
    };
    let silence = async {
        let (mut before, mut excuses) = (None, 0..MOST_EXCUSES);
        while before.replace(progress()) != before
            || (has_excuse.swap(false, Relaxed) && excuses.next().is_some())
        {
            sleep(LONGEST_SILENCE).await;
        }
    };
    tokio::select! { answer = asking => answer, () = silence => None }
}

#[tokio::test(start_paused = true)]
async fn a_second_opinion_is_given_up_only_once_it_gets_no_further() {
    for (last_page, heard) in [(100, Some(())), (99, None)] {
        let pages = &std::cell::Cell::new(0_usize);
        let ask = || async {
            while pages.get() < 100 {
                sleep(LONGEST_SILENCE / 2).await;
                anyhow::ensure!(pages.get() < last_page, "it has stopped");
                pages.set(pages.get() + 1);
                anyhow::ensure!(!pages.get().is_multiple_of(10), "it is busy");
            }
            Ok(())
        };
        assert_eq!(while_it_moves(ask, || pages.get()).await, heard);
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_puts_a_question_off_is_waited_for_but_not_for_ever() {
    use ErrorCode::{RateLimited, Stalled};
    for (code, limited_for, heard) in
        [(RateLimited, 30, Some(())), (Stalled, 30, Some(())), (RateLimited, 3600, None)]
    {
        let began = tokio::time::Instant::now();
        let ask = || async {
            let limit = headwater_client::api::ApiError::new(code, "later");
            anyhow::ensure!(
                began.elapsed().as_secs() >= limited_for,
                headwater_client::Error::Api(limit)
            );
            Ok(())
        };
        assert_eq!(while_it_moves(ask, || 0).await, heard);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a slow list of invented entries puts off a failure")]
async fn a_second_opinion_that_is_made_up_is_given_up_within_an_hour() {
    let began = tokio::time::Instant::now();
    let pages = || began.elapsed().as_secs() as usize / 4;
    let waiting = while_it_moves(std::future::pending::<Result<()>>, pages);
    let ended = tokio::time::timeout(Duration::from_secs(3600), waiting).await;
    assert!(ended.is_ok(), "known issue: a slow list of invented entries puts off a failure");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a long stall switches a second opinion off")]
async fn a_second_opinion_outlasts_any_stall() {
    let began = tokio::time::Instant::now();
    let ask = || async {
        let stall = headwater_client::api::ApiError::new(ErrorCode::Stalled, "later");
        anyhow::ensure!(began.elapsed().as_secs() >= 600, headwater_client::Error::Api(stall));
        Ok(())
    };
    let heard = while_it_moves(ask, || 0).await;
    assert!(heard.is_some(), "known issue: a long stall switches a second opinion off");
}
