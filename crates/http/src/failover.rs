//! Carries a request to the first of several servers that answers it.
//!
//! The request must be safe to repeat. So a server that is slow to answer is left for the next, and
//! only if all are slow does the patience grow.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::retry::doubling;

/// On top of any wait that the request asks for.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// What each of several servers gets in its place at first. It doubles with each round.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);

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
    /// No other server would do better.
    Request,
}

impl Cause {
    /// With this in hand, how long the slow servers still get to do better.
    fn patience(self) -> Duration {
        match self {
            Self::Stale => Duration::from_secs(1),
            // A server waits 5 s for its object store.
            Self::Gone | Self::Coming => Duration::from_secs(6),
            Self::Elsewhere | Self::Connection | Self::Server | Self::Request => REPLY_TIMEOUT,
        }
    }
}

/// Servers are known by their places. It stays with the one that answered last.
#[derive(Debug)]
pub struct Failover {
    servers: usize,
    current: AtomicUsize,
}

impl Failover {
    pub fn new(servers: usize) -> Self {
        Self { servers, current: AtomicUsize::new(0) }
    }

    /// The one that is asked first.
    pub fn current(&self) -> usize {
        self.current.load(Relaxed)
    }

    pub fn prefer(&self, place: usize) {
        self.current.store(place % self.servers, Relaxed);
    }

    /// A server may hold the request for `wait` before it counts as slow. None if all were silent.
    pub async fn ask<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        wait: Duration,
        attempt: impl Fn(usize) -> F,
        cause_of: impl Fn(&E) -> Cause,
    ) -> Option<Result<T, E>> {
        let (first, began) = (self.current(), Instant::now());
        let at_first = if self.servers > 1 { FIRST_PATIENCE } else { REPLY_TIMEOUT };
        let mut order: Vec<_> = (first..first + self.servers).map(|it| it % self.servers).collect();
        let mut failure = None;
        for patience in doubling(at_first, Duration::MAX) {
            let mut slow = Vec::new();
            for &place in &order {
                match timeout(wait + patience, attempt(place)).await {
                    Err(_) => slow.push(place),
                    Ok(Err(error)) if cause_of(&error) < Cause::Request => {
                        let earlier = failure.filter(|it| cause_of(it) >= cause_of(&error));
                        failure = earlier.or(Some(error));
                    }
                    Ok(result) => {
                        if place != first {
                            self.prefer(place);
                        }
                        return Some(result);
                    }
                }
            }
            let in_all = failure.as_ref().map_or(REPLY_TIMEOUT, |it| cause_of(it).patience());
            if slow.is_empty() || began.elapsed() >= wait + in_all {
                break;
            }
            order.sort_by_key(|place| slow.contains(place));
        }
        failure.map(Err)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Each server takes so many seconds, and then fails for that cause or says its place.
    async fn ask(servers: &[(u64, Option<Cause>)]) -> (Option<Result<usize, Cause>>, usize) {
        let failover = Failover::new(servers.len());
        let attempt = async |place: usize| {
            sleep(Duration::from_secs(servers[place].0)).await;
            servers[place].1.map_or(Ok(place), Err)
        };
        (failover.ask(Duration::ZERO, attempt, |cause| *cause).await, failover.current())
    }

    #[tokio::test(start_paused = true)]
    async fn the_quickest_sound_server_answers_and_is_kept() {
        assert_eq!(ask(&[(20, None), (0, None)]).await, (Some(Ok(1)), 1));
        assert_eq!(ask(&[(0, Some(Cause::Server)), (99, None), (3, None)]).await, (Some(Ok(2)), 2));
        assert_eq!(ask(&[(99, None), (99, None)]).await, (None, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_error_that_says_most_is_reported() {
        let [broken, failing, refusing] =
            [Cause::Connection, Cause::Server, Cause::Request].map(|cause| (0, Some(cause)));
        assert_eq!(ask(&[broken, failing, broken]).await.0, Some(Err(Cause::Server)));
        assert_eq!(ask(&[refusing, (0, None)]).await.0, Some(Err(Cause::Request)));
    }
}
