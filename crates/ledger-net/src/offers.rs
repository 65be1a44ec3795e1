//! Sending a guard's transactions to every endpoint, so that one that works is enough.

use std::sync::Arc;

use futures_util::future::{FutureExt, join};
use headwater_format::{Operation, Transfer, encode};
use headwater_http::Among;
use headwater_http::retry::Backoff;
use headwater_ledger::OfferError;
use parking_lot::Mutex;
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tracing::{debug, warn};

use crate::call::Call;
use crate::follow::LONGEST_RETRY;
use crate::scouts::{LONGEST_GAP, SHORTEST_GAP, after_about};
use crate::tries::Tries;
use crate::wire::OfferQuery;
use crate::{LedgerClient, LedgerError, ledger_thread};

/// Beyond this the oldest are dropped. A guard offers again whatever the next tip still lacks.
const QUEUED_OFFERS: usize = 256;
/// Each takes a connection. With more, the pages of a mass exit use up a slow ledger's open files,
/// and it hears no dispute.
const CONCURRENT_ROUTINE: usize = 2;
/// A guard sends about one a block, so these fill only with connections that have died.
const CONCURRENT_DISPUTES: usize = 8;
const OFFER_ATTEMPTS: usize = 10;
/// A dispute may wait for its turn until the next block.
const ANSWER_BLOCKS: u32 = 2;
pub(crate) const REPEATS_PER_BLOCK: u32 = 8;
/// Of one dispute.
const MOST_REPEATS: u32 = 4 * REPEATS_PER_BLOCK;

type NewestDispute = Option<Arc<Transfer>>;

/// Offers one guard's transactions in the background, until it is dropped.
pub struct Offers {
    routine: broadcast::Sender<Arc<Transfer>>,
    /// A guard has one at a time, which waits behind nothing.
    dispute: watch::Sender<NewestDispute>,
    _outlets: JoinSet<()>,
}

impl Offers {
    pub fn start(client: &LedgerClient) -> Self {
        let (routine, dispute) = (broadcast::Sender::new(QUEUED_OFFERS), watch::Sender::new(None));
        let (gateways, client) = (&client.gateways, client.clone());
        let (queue, disputes) = (routine.clone(), dispute.subscribe());
        let mut outlets = Box::pin(gateways.follow(Among::All, move |call| {
            let outlet =
                Arc::new(Outlet { client: client.clone(), call, logged: Mutex::default() });
            // An endpoint that is found later starts with the newest dispute.
            let routine = outlet.clone().offer_routine(queue.subscribe());
            join(routine, outlet.offer_disputes(disputes.clone())).map(drop)
        }));
        // The endpoints that are known must not miss the first offer.
        let (_entered, mut tasks) = (ledger_thread().enter(), JoinSet::new());
        outlets.as_mut().now_or_never();
        tasks.spawn(outlets);
        Self { routine, dispute, _outlets: tasks }
    }

    pub fn send(&self, transfer: Transfer) {
        if is_dispute(&transfer) {
            self.dispute.send_replace(Some(transfer.into()));
        } else {
            let _ = self.routine.send(transfer.into());
        }
    }
}

fn is_dispute(transfer: &Transfer) -> bool {
    transfer.body.operation.as_deref().is_some_and(Operation::is_dispute)
}

/// One endpoint.
struct Outlet {
    client: LedgerClient,
    call: Call,
    /// The last failure, if it has not answered since.
    logged: Mutex<Option<String>>,
}

impl Outlet {
    async fn offer_routine(self: Arc<Self>, mut offers: broadcast::Receiver<Arc<Transfer>>) {
        let slots = Arc::new(Semaphore::new(CONCURRENT_ROUTINE));
        while let Ok(slot) = slots.clone().acquire_owned().await {
            let transfer = match offers.recv().await {
                Ok(transfer) => transfer,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            let outlet = self.clone();
            tokio::spawn(async move {
                outlet.offer(transfer, || true).await;
                drop(slot);
            });
        }
    }

    /// An earlier attempt runs on, as it may have a place in the ledger's queue of checks.
    ///
    /// A dispute follows a view at once, so a balancer that takes turns may give each to a gateway
    /// that hangs. If none is answered in time, the newest is therefore repeated at random times.
    async fn offer_disputes(self: Arc<Self>, mut disputes: watch::Receiver<NewestDispute>) {
        let [mut tries, mut repeats] = [(); 2].map(|()| Tries::new(CONCURRENT_DISPUTES));
        let (mut repeat_at, mut repeats_left) = (None, 0);
        loop {
            let block = self.client.block_time().unwrap_or(LONGEST_RETRY);
            let block = block.clamp(SHORTEST_GAP, LONGEST_GAP);
            let due = repeat_at.filter(|_| repeats_left > 0);
            let is_repeat = tokio::select! {
                changed = disputes.changed() => if changed.is_err() { return } else { false },
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => true,
                is_answered = async {
                    tokio::select! { it = tries.next() => it, it = repeats.next() => it }
                } => {
                    repeat_at.take_if(|_| is_answered);
                    continue;
                }
            };
            let Some(dispute) = disputes.borrow().clone() else { continue };
            let (outlet, later) = (self.clone(), disputes.clone());
            let is_wanted = move || !is_repeat && later.has_changed().is_ok_and(|has| !has);
            let offering = async move { outlet.offer(dispute, is_wanted).await };
            if is_repeat {
                repeat_at = Some(after_about(block / REPEATS_PER_BLOCK, &mut rand::rng()));
                repeats_left -= 1;
                repeats.begin(offering);
            } else {
                repeat_at.get_or_insert(Instant::now() + ANSWER_BLOCKS * block);
                repeats_left = MOST_REPEATS;
                tries.begin(offering);
            }
        }
    }

    /// Returns whether the ledger answered.
    async fn offer(&self, transfer: Arc<Transfer>, is_wanted: impl Fn() -> bool) -> bool {
        let mut backoff = Backoff::new(LONGEST_RETRY);
        for _ in 0..OFFER_ATTEMPTS {
            let is_dispute = is_dispute(&transfer);
            let send = |endpoint| {
                let (call, bytes) =
                    (Call::new(&self.client.gateways, endpoint), encode(&*transfer));
                let (query, timeout) = (OfferQuery::default(), self.client.offer_timeout());
                async move { call.offer(bytes.into(), &query, timeout).await }
            };
            let result = match is_dispute {
                // It goes the way that the probes have tried.
                true => send(self.call.endpoint.on_new_connection()).await,
                // It may wait for its turn until the next block.
                false => {
                    let wait = self.client.block_time().unwrap_or(self.client.offer_timeout());
                    let is_judged = |it: &_| matches!(it, Ok(_) | Err(LedgerError::Refused(_)));
                    self.call.endpoint.ask(wait, send, is_judged).await
                }
            };
            debug!(id = %transfer.id(), ?result, "offered a transaction");
            match result {
                Err(error @ LedgerError::Refused(OfferError::TooLarge { .. })) => {
                    self.log_failure(&error);
                    return true;
                }
                // Other refusals are routine, as all members offer the same dispute.
                Ok(_) | Err(LedgerError::Refused(_)) => {
                    *self.logged.lock() = None;
                    return true;
                }
                Err(error) => {
                    self.log_failure(&error);
                    if is_dispute {
                        let stranded = &self.client.gateways.stranded;
                        stranded.lock().insert(self.call.endpoint.id(), transfer.clone());
                    }
                }
            }
            backoff.wait().await;
            if !is_wanted() {
                break;
            }
        }
        false
    }

    fn log_failure(&self, error: &LedgerError) {
        let why = error.to_string();
        if self.logged.lock().replace(why.clone()).as_ref() != Some(&why) {
            warn!(why, "cannot send a transaction to the main ledger; still trying");
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::post};
    use bytes::Bytes;
    use headwater_format::{Body, EntryId, HeadId, decode};
    use headwater_ledger::testkit;

    use super::*;

    #[tokio::test]
    async fn routine_offers_that_hang_take_two_connections_and_hold_up_no_dispute() {
        let (seen, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
        let hang = async move |body: Bytes| {
            seen.send(is_dispute(&decode(&body).unwrap())).unwrap();
            std::future::pending::<()>().await;
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(
            axum::serve(listener, Router::new().route("/v1/offer", post(hang))).into_future(),
        );

        let offers = Offers::start(&LedgerClient::new(&url, None).unwrap());
        let send = |operation: Option<Operation>| {
            let body = Body::new(vec![EntryId::default()], Vec::new());
            let body = Body { operation: operation.map(Box::new), ..body };
            offers.send(body.sign([&testkit::key("fuel", 0)]));
        };
        (0..48).for_each(|_| send(None));
        for _ in 0..CONCURRENT_ROUTINE {
            assert_eq!(arrivals.recv().await, Some(false));
        }
        send(Some(Operation::Settle { head: HeadId::default(), last: None }));
        assert_eq!(arrivals.recv().await, Some(true));

        // The gateway that has it may hang for good, so it does not wait for its time-out.
        let again = async { while arrivals.recv().await != Some(true) {} };
        assert!(tokio::time::timeout(std::time::Duration::from_secs(25), again).await.is_ok());
    }
}
