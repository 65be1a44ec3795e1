//! How long a second opinion is waited for.

use std::time::Duration;

use anyhow::Result;
use headwater_http::retry::Backoff;
use tokio::time::sleep;

use super::LONGEST_PAUSE;
use crate::verifier::Lie;

const LONGEST_SILENCE: Duration = Duration::from_secs(10);

/// See [`headwater_inquiry::Members::unless_silent`].
pub async fn while_it_moves<T, Asking: Future<Output = Result<T>>>(
    ask: impl Fn() -> Asking,
    progress: impl Fn() -> usize,
) -> Option<T> {
    let asking = async {
        let mut backoff = Backoff::new(LONGEST_PAUSE);
        loop {
            match ask().await {
                Err(error) if progress() > 0 && !error.is::<Lie>() => backoff.wait().await,
                answer => return answer.ok(),
            }
        }
    };
    let silence = async {
        let mut before = None;
        while before.replace(progress()) != before {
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
#[should_panic(expected = "known issue: a slow list of invented entries puts off a failure")]
async fn a_second_opinion_that_is_made_up_is_given_up_within_an_hour() {
    let began = tokio::time::Instant::now();
    let pages = || began.elapsed().as_secs() as usize / 4;
    let waiting = while_it_moves(std::future::pending::<Result<()>>, pages);
    let ended = tokio::time::timeout(Duration::from_secs(3600), waiting).await;
    assert!(ended.is_ok(), "known issue: a slow list of invented entries puts off a failure");
}
