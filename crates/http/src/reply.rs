//! Reading a reply from a server that need not be honest.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use reqwest::{Body, Response};
use tokio::time::Instant;

use crate::failover::REPLY_TIMEOUT;

/// A reply that comes slower than this earns no time, so that no server can hold a call with a drip.
const SLOWEST_BYTES_PER_S: f64 = 16_000.0;

/// The time that a call's replies have earned by arriving.
pub struct Progress(Mutex<Instant>);

impl Default for Progress {
    fn default() -> Self {
        Self(Instant::now().into())
    }
}

impl Progress {
    /// The call must not be given up before then.
    pub(crate) fn until(&self) -> Instant {
        *self.lock()
    }

    fn note(&self, bytes: usize) {
        let (mut until, now) = (self.lock(), Instant::now());
        let earned = Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S);
        *until = (now.max(*until) + earned).min(now + REPLY_TIMEOUT);
    }

    /// As [`read_reply`].
    pub async fn read(&self, response: Response, most_bytes: usize) -> Result<Bytes, ReadError> {
        let body = Body::from(response).map_frame(|frame| {
            self.note(frame.data_ref().map_or(0, Bytes::len));
            frame
        });
        match Limited::new(body, most_bytes).collect().await {
            Ok(body) => Ok(body.to_bytes()),
            Err(error) if error.is::<LengthLimitError>() => Err(ReadError::TooLong),
            Err(error) => Err(ReadError::Broken(anyhow::Error::from_boxed(error))),
        }
    }

    fn lock(&self) -> MutexGuard<'_, Instant> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Why a reply's body was not read.
#[derive(Debug)]
pub enum ReadError {
    TooLong,
    Broken(anyhow::Error),
}

/// Whoever answers may send any amount, so every client states the most that an honest reply has.
pub async fn read_reply(response: Response, most_bytes: usize) -> Result<Bytes, ReadError> {
    Progress::default().read(response, most_bytes).await
}
