//! Safe retries: only ever the same bytes.

use std::time::Duration;

use headwater_format::Answer;
use headwater_http::retry::Backoff;
use tokio::time::{Instant, sleep_until, timeout};

use crate::nodes::{Fetched, GRACE};
use crate::outcomes::Subject;
use crate::{Client, Error};

const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How long one submission waits for its outcome.
const SUBMIT_WAIT: Duration = Duration::from_secs(10);
/// With several nodes it starts at this at each, and doubles while that says `pending`, so that a frozen one is soon left.
const FIRST_SHORT_WAIT: Duration = Duration::from_millis(150);

impl Client {
    /// Sends an encoded transfer until it has a final answer, sending again cannot help, or
    /// `deadline` passes. It rides out stalls and restarts. Returns the last answer that it got, or
    /// [`Error::Unproven`] if that is final and has no proof.
    pub async fn deliver(&self, transfer: &[u8], deadline: Instant) -> Result<Answer, Error> {
        let (mut answer, mut backoff) = (Answer::Unknown, Backoff::new(LONGEST_PAUSE));
        let first_wait = if self.nodes.are_several() { FIRST_SHORT_WAIT } else { SUBMIT_WAIT };
        let (mut next_wait, mut unshown) = (first_wait, None);
        loop {
            let began = Instant::now();
            let wait = next_wait.min(deadline.saturating_duration_since(began));
            let (mut advice, mut stays, mut used) = (Duration::ZERO, false, None);
            match self.nodes.until(deadline, self.offer(transfer, wait)).await {
                Ok(Fetched { reply, from, .. }) => {
                    (stays, used) = (reply.0 == Answer::Pending, Some(from));
                    match self.proven(reply.0, Subject::Bytes(transfer), deadline).await {
                        Ok(Answer::Unknown) => {}
                        Ok(_) => ((answer, advice), unshown) = (reply, None),
                        Err(it) if self.may_prove_later(&it) => unshown = Some(it),
                        Err(it) => return Err(it.into()),
                    }
                }
                Err(error) if error.is_transient() => {}
                Err(error) => return Err(error),
            }
            let is_hopeless = answer == Answer::Forgotten
                || matches!(answer, Answer::Refused(why) if !why.can_retry());
            let resend_at = (Instant::now() + advice).max(began + backoff.next_wait());
            if answer.is_final() || is_hopeless || resend_at >= deadline {
                break;
            }
            // A node that is cut off never says `pending`. The next may be frozen, so its wait is short.
            next_wait = if stays { SUBMIT_WAIT.min(2 * next_wait) } else { first_wait };
            if let Some(node) = used.filter(|_| !stays) {
                self.nodes.leave(&node);
            }
            sleep_until(resend_at).await;
        }
        unshown.map_or(Ok(answer), |it| Err(it.into()))
    }

    /// As [`Client::deliver`], for a transfer whose input `split` makes. It sends both at once,
    /// and what rejects the split rejects the transfer.
    pub async fn deliver_after(
        &self,
        split: &[u8],
        transfer: &[u8],
        deadline: Instant,
    ) -> Result<Answer, Error> {
        // A head start, as a transfer that arrives before its input is refused for now.
        let _ = timeout(GRACE, self.submit(split, Duration::ZERO)).await;
        let failing = async {
            match self.deliver(split, deadline).await? {
                rejected @ Answer::Rejected(_) => Ok(rejected),
                _ => std::future::pending().await,
            }
        };
        tokio::select! { failed = failing => failed, answer = self.deliver(transfer, deadline) => answer }
    }
}
