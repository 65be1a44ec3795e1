//! Safe retries: only ever the same bytes.

use std::time::Duration;

use headwater_format::Answer;
use headwater_http::retry::Backoff;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Client, Error};

const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How long one submission waits for its outcome.
const SUBMIT_WAIT: Duration = Duration::from_secs(10);
/// Lets an answer that the server gives at the deadline arrive.
const GRACE: Duration = Duration::from_secs(1);

impl Client {
    /// Sends an encoded transfer until it has a final answer, sending again cannot help, or
    /// `deadline` passes. It rides out stalls and restarts. Returns the last answer that it got.
    pub async fn deliver(&self, transfer: &[u8], deadline: Instant) -> Result<Answer, Error> {
        let (mut answer, mut backoff) = (Answer::Unknown, Backoff::new(LONGEST_PAUSE));
        loop {
            let wait = deadline.saturating_duration_since(Instant::now()).min(SUBMIT_WAIT);
            match timeout_at(deadline + GRACE, self.submit(transfer, wait)).await {
                Ok(Ok(Answer::Unknown)) | Err(_) => {}
                Ok(Ok(newer)) => answer = newer,
                Ok(Err(error)) if error.is_transient() => {}
                Ok(Err(error)) => return Err(error),
            }
            let is_hopeless = answer == Answer::Forgotten
                || matches!(answer, Answer::Refused(why) if !why.can_retry());
            let pause = backoff.next_wait();
            if answer.is_final() || is_hopeless || Instant::now() + pause >= deadline {
                return Ok(answer);
            }
            sleep_until(Instant::now() + pause).await;
        }
    }
}
