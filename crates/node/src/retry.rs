//! Trying again, without stampedes and without flooding the log.

use std::fmt::Display;
use std::time::Duration;

use tracing::{info, warn};

const FIRST_WAIT: Duration = Duration::from_millis(20);

/// Waits that double, and are jittered so that thousands of members do not retry together.
pub struct Backoff {
    longest: Duration,
    next: Duration,
}

impl Backoff {
    pub fn new(longest: Duration) -> Self {
        Self { longest, next: FIRST_WAIT }
    }

    pub async fn wait(&mut self) {
        let wait = jittered(self.next);
        self.next = self.longest.min(self.next * 2);
        tokio::time::sleep(wait).await;
    }

    pub fn reset(&mut self) {
        self.next = FIRST_WAIT;
    }
}

/// From half of `duration` to all of it.
pub fn jittered(duration: Duration) -> Duration {
    duration.mul_f64(rand::random_range(0.5..1.0))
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
        self.backoff.wait().await;
        None
    }
}
