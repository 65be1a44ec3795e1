//! Trying again, without stampedes and without flooding the log.

use std::fmt::Display;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use tracing::{info, warn};

const FIRST_WAIT: Duration = Duration::from_millis(20);

/// Waits that double, and are jittered so that thousands of members do not retry together.
#[derive(Debug)]
pub struct Backoff {
    plan: ExponentialBuilder,
    waits: ExponentialBackoff,
}

impl Backoff {
    pub fn new(longest: Duration) -> Self {
        // The jitter adds up to as much again.
        let plan = ExponentialBuilder::new()
            .with_min_delay(FIRST_WAIT.min(longest) / 2)
            .with_max_delay(longest / 2)
            .with_jitter()
            .without_max_times();
        Self { plan, waits: plan.build() }
    }

    /// For a caller that keeps its own timers.
    pub fn next_wait(&mut self) -> Duration {
        self.waits.next().expect("the waits have no end")
    }

    pub async fn wait(&mut self) {
        tokio::time::sleep(self.next_wait()).await;
    }

    pub fn reset(&mut self) {
        self.waits = self.plan.build();
    }
}

/// Waits or time-outs that double without end, and have no jitter.
pub fn doubling(first: Duration, longest: Duration) -> impl Iterator<Item = Duration> {
    let plan = ExponentialBuilder::new().with_min_delay(first).with_max_delay(longest);
    plan.without_max_times().build()
}

/// From half of `duration` to all of it.
pub fn jittered(duration: Duration) -> Duration {
    duration.mul_f64(rand::random_range(0.5..1.0))
}

/// A server's advice to wait, and up to half as long again, so that its clients do not return together.
pub fn advised(wait_ms: u32) -> Duration {
    Duration::from_millis(wait_ms.into()).mul_f64(rand::random_range(1.0..1.5))
}

/// Paces the calls to one service, and logs when it fails and when it is back.
pub struct Retry {
    service: &'static str,
    backoff: Backoff,
    logged: Option<String>,
}

impl Retry {
    pub fn new(service: &'static str, longest_wait: Duration) -> Self {
        Self { service, backoff: Backoff::new(longest_wait), logged: None }
    }

    /// After a failure, waits and returns None.
    pub async fn check<T>(&mut self, result: Result<T, impl Display>) -> Option<T> {
        let value = self.note(result);
        if value.is_none() {
            self.wait().await;
        }
        value
    }

    pub async fn wait(&mut self) {
        self.backoff.wait().await;
    }

    /// Like [`Self::check`], with no wait.
    pub fn note<T>(&mut self, result: Result<T, impl Display>) -> Option<T> {
        match result {
            Ok(value) => {
                self.backoff.reset();
                if self.logged.take().is_some() {
                    info!("{} answers again", self.service);
                }
                return Some(value);
            }
            Err(error) => {
                let why = format!("{error:#}");
                if self.logged.as_ref() != Some(&why) {
                    warn!(why, "cannot use {}; still trying", self.service);
                    self.logged = Some(why);
                }
            }
        }
        None
    }
}
