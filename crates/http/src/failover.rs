//! Carries a request to the first of a service's endpoints that answers it.
//!
//! The request must be safe to repeat. An endpoint that is slow keeps its request, and the next is
//! asked as well. So a slow link never carries a reply twice, and one that hangs hides no other.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::endpoints::LookUps;
use crate::{Endpoint, Endpoints, Progress, names};

/// On top of any wait that the request asks for.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the first endpoint has to itself. That doubles with each further request.
pub(crate) const FIRST_PATIENCE: Duration = Duration::from_millis(250);
const LONGEST_PATIENCE: Duration = Duration::from_secs(2);

/// Where the cause of an error lies. Of several errors, the first of the highest is reported.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// It is in another head.
    Elsewhere,
    Connection,
    /// It has said so itself.
    Server,
    /// It answers, but is out of touch with the others.
    Stale,
    /// It no longer has the history that was asked for.
    Gone,
    /// It is fetching that history.
    Coming,
    /// Its answer does not stand while another may yet carry the request out.
    Unconfirmed,
    /// No other server would do better.
    Request,
}

impl Cause {
    /// With this in hand, how long the slow servers still get to do better.
    fn patience(self) -> Duration {
        match self {
            Self::Stale => Duration::from_secs(1),
            // A server waits 5 s for its object store.
            Self::Gone | Self::Coming | Self::Unconfirmed => Duration::from_secs(6),
            Self::Elsewhere | Self::Connection | Self::Server | Self::Request => REPLY_TIMEOUT,
        }
    }
}

/// Whether no other server would have done better.
fn is_good<T, E>(result: &Result<T, E>, cause_of: impl Fn(&E) -> Cause) -> bool {
    result.as_ref().err().is_none_or(|error| cause_of(error) == Cause::Request)
}

impl Endpoint {
    /// Like [`Endpoints::ask_with_progress`], with no other to turn to.
    pub async fn ask_alone<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        (wait, progress): (Duration, &Progress),
        attempt: impl Fn(Arc<Endpoint>) -> F,
        cause_of: impl Fn(&E) -> Cause,
    ) -> Option<Result<T, E>> {
        let mut asking = pin!(self.ask(wait, attempt, |result| is_good(result, &cause_of)));
        let mut deadline = Instant::now() + wait + REPLY_TIMEOUT;
        while Instant::now() < deadline {
            match timeout_at(deadline, &mut asking).await {
                Ok(result) => return Some(result),
                Err(_) => deadline = progress.until(),
            }
        }
        None
    }
}

impl Endpoints {
    /// An endpoint may hold the request for `wait` before it counts as slow. None if all were
    /// silent. The one that answers is asked first from then on.
    pub async fn ask<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        wait: Duration,
        attempt: impl Fn(Arc<Endpoint>) -> F,
        cause_of: impl Fn(&E) -> Cause,
    ) -> Option<Result<T, E>> {
        self.ask_with_progress((wait, &Progress::default()), attempt, cause_of).await
    }

    /// The same for a reply that may be long. It goes on while `attempt` reads with `progress`.
    pub async fn ask_with_progress<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        (wait, progress): (Duration, &Progress),
        attempt: impl Fn(Arc<Endpoint>) -> F,
        cause_of: impl Fn(&E) -> Cause,
    ) -> Option<Result<T, E>> {
        let is_good = |result: &Result<T, E>| is_good(result, &cause_of);
        let (attempt, is_good, mut changes) = (&attempt, &is_good, self.changes());
        let (first, mut running) = (self.first().await, FuturesUnordered::new());
        let began = Instant::now();
        // Those that have a request now, and those whose last one failed, the earliest first.
        let (mut busy, mut failed) = (Vec::new(), Vec::<Arc<Endpoint>>::new());
        let (mut failure, mut patience) = (None, FIRST_PATIENCE);
        let (mut next_at, mut last_chance) = (began, began);
        loop {
            let now = Instant::now();
            let is_untried = |it: &Arc<Endpoint>| !busy.contains(it) && !failed.contains(it);
            let untried = self.all().into_iter().find(is_untried);
            let in_all = failure.as_ref().map_or(REPLY_TIMEOUT, |it| cause_of(it).patience());
            let deadline = match (busy.is_empty(), self.look_ups()) {
                (false, _) | (_, LookUps::First) => {
                    last_chance.max(began + wait + in_all).max(progress.until())
                }
                (true, LookUps::Again) => began + names::PATIENCE,
                (true, LookUps::Done) => began,
            };
            if untried.is_none() && now >= deadline {
                return failure.map(Err);
            }
            let is_due = now >= next_at;
            let next = match untried.clone() {
                Some(untried) if is_due || busy.is_empty() => {
                    last_chance = now + wait + FIRST_PATIENCE;
                    Some(untried)
                }
                // It may be back before a slow one answers.
                None if is_due && !failed.is_empty() => Some(failed.remove(0)),
                _ => None,
            };
            if let Some(endpoint) = next {
                next_at = now + wait + patience;
                patience = LONGEST_PATIENCE.min(patience * 2);
                busy.push(endpoint.clone());
                running.push(async move {
                    let result = endpoint.ask(wait, attempt, is_good).await;
                    (endpoint, result)
                });
                continue;
            }
            let wake_at = match untried {
                Some(_) => next_at,
                None if failed.is_empty() => deadline,
                None => deadline.min(next_at),
            };
            let (endpoint, result) = tokio::select! {
                biased;
                Some(ended) = running.next() => ended,
                _ = changes.changed() => continue,
                () = sleep_until(wake_at) => continue,
            };
            match result {
                Err(error) if cause_of(&error) < Cause::Request => {
                    failure = failure.filter(|it| cause_of(it) >= cause_of(&error)).or(Some(error));
                    busy.retain(|it| *it != endpoint);
                    // A name server may show one address at a time.
                    self.look_up_unless(|last| last > began.into_std());
                    failed.push(endpoint);
                    let pause = if untried.is_some() { Duration::ZERO } else { patience };
                    next_at = Instant::now() + pause;
                }
                result => {
                    if endpoint != first {
                        self.prefer(&endpoint);
                    }
                    return Some(result);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::sleep;

    use super::*;

    struct Asked {
        answer: Option<Result<usize, Cause>>,
        preferred: usize,
        order: Vec<usize>,
    }

    /// Each server takes so many seconds, and then fails for that cause or says its place.
    async fn ask(servers: &[(u64, Option<Cause>)]) -> Asked {
        let urls: Vec<_> = (0..servers.len()).map(|it| format!("http://127.0.0.1/{it}")).collect();
        let (endpoints, order) =
            (Endpoints::new(&urls.join(","), None).unwrap(), RefCell::default());
        let attempt = async |endpoint: Arc<Endpoint>| {
            let place = endpoint.place();
            Vec::push(&mut order.borrow_mut(), place);
            sleep(Duration::from_secs(servers[place].0)).await;
            servers[place].1.map_or(Ok(place), Err)
        };
        let answer = endpoints.ask(Duration::ZERO, attempt, |cause| *cause).await;
        Asked { answer, preferred: endpoints.first().await.place(), order: order.into_inner() }
    }

    #[tokio::test(start_paused = true)]
    async fn the_quickest_sound_server_answers_and_is_kept() {
        let outcome = |asked: Asked| (asked.answer, asked.preferred);
        assert_eq!(outcome(ask(&[(20, None), (0, None)]).await), (Some(Ok(1)), 1));
        let servers = [(0, Some(Cause::Server)), (99, None), (3, None)];
        assert_eq!(outcome(ask(&servers).await), (Some(Ok(2)), 2));
        assert_eq!(outcome(ask(&[(99, None), (99, None)]).await), (None, 0));
    }

    /// Of a reply that comes in 100 pieces, one a second, but for a `pause` in the middle.
    async fn is_read(is_alone: bool, piece_bytes: usize, pause_s: u64) -> bool {
        let (endpoints, progress) =
            (Endpoints::new("http://127.0.0.1", None).unwrap(), Progress::default());
        let attempt = async |_| {
            let pieces = futures_util::stream::iter(0..100).then(move |at| async move {
                sleep(Duration::from_secs(if at == 50 { pause_s } else { 1 })).await;
                let piece = bytes::Bytes::from(vec![0; piece_bytes]);
                Ok::<_, std::io::Error>(hyper::body::Frame::data(piece))
            });
            let body = reqwest::Body::wrap(http_body_util::StreamBody::new(pieces));
            progress.read(hyper::Response::new(body).into(), usize::MAX).await
        };
        let (times, cause_of) = ((Duration::ZERO, &progress), |_: &_| Cause::Connection);
        match is_alone {
            true => endpoints.first().await.ask_alone(times, attempt, cause_of).await.is_some(),
            false => endpoints.ask_with_progress(times, attempt, cause_of).await.is_some(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_is_given_up_only_when_it_stops_or_hardly_moves() {
        for is_alone in [false, true] {
            assert!(is_read(is_alone, 125_000, 20).await);
            assert!(!is_read(is_alone, 125_000, 40).await);
            assert!(!is_read(is_alone, 100, 1).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_is_asked_once() {
        let asked = ask(&[(25, None), (26, None), (27, None)]).await;
        assert_eq!((asked.answer, asked.order), (Some(Ok(0)), vec![0, 1, 2]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_has_failed_is_asked_again_only_while_another_is_slow() {
        let failing = (0, Some(Cause::Server));
        assert_eq!(ask(&[failing, failing]).await.order, [0, 1]);
        assert_eq!(ask(&[failing, (9, None)]).await.order[..4], [0, 1, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_error_that_says_most_is_reported() {
        let [broken, failing, refusing] =
            [Cause::Connection, Cause::Server, Cause::Request].map(|cause| (0, Some(cause)));
        assert_eq!(ask(&[broken, failing, broken]).await.answer, Some(Err(Cause::Server)));
        assert_eq!(ask(&[refusing, (0, None)]).await.answer, Some(Err(Cause::Request)));
    }
}
