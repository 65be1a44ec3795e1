//! Sending a guard's transactions to every endpoint, so that one that works is enough.

use std::sync::Arc;

use headwater_format::{Operation, Transfer};
use headwater_http::retry::Backoff;
use tokio::sync::Semaphore;
use tokio::sync::broadcast::{self, error::RecvError};
use tracing::debug;

use crate::follow::LONGEST_RETRY;
use crate::{LedgerClient, LedgerError};

/// Beyond this the oldest are dropped. A guard offers again whatever the next tip still lacks.
const QUEUED_OFFERS: usize = 256;
/// Each takes a connection. With more, the pages of a mass exit use up a slow ledger's open files,
/// and it hears no dispute.
const CONCURRENT_ROUTINE: usize = 2;
/// A guard sends about one a block, so these fill only with connections that have died.
const CONCURRENT_DISPUTES: usize = 8;
const OFFER_ATTEMPTS: usize = 10;

/// What is sent here is offered in the background, until the sender is dropped.
pub fn start_offering(client: &LedgerClient) -> broadcast::Sender<Arc<Transfer>> {
    let offers = broadcast::Sender::new(QUEUED_OFFERS);
    for endpoint in client.each_endpoint() {
        for disputes in [true, false] {
            tokio::spawn(offer_all(endpoint.clone(), offers.subscribe(), disputes));
        }
    }
    offers
}

/// Takes either the `disputes` or all the rest, so that no dispute waits behind routine work.
async fn offer_all(
    client: LedgerClient,
    mut offers: broadcast::Receiver<Arc<Transfer>>,
    disputes: bool,
) {
    let slots = if disputes { CONCURRENT_DISPUTES } else { CONCURRENT_ROUTINE };
    let slots = Arc::new(Semaphore::new(slots));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        match offers.recv().await {
            Ok(transfer) if is_dispute(&transfer) == disputes => {
                let client = client.clone();
                tokio::spawn(async move {
                    offer(&client, &transfer).await;
                    drop(slot);
                });
            }
            Ok(_) | Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}

fn is_dispute(transfer: &Transfer) -> bool {
    transfer.body.operation.as_deref().is_some_and(Operation::is_dispute)
}

async fn offer(client: &LedgerClient, transfer: &Transfer) {
    let mut backoff = Backoff::new(LONGEST_RETRY);
    for _ in 0..OFFER_ATTEMPTS {
        let result = client.offer(transfer).await;
        // Refusals are routine, as all members offer the same dispute. The polls report outages.
        debug!(id = %transfer.id(), ?result, "offered a transaction");
        if matches!(result, Ok(_) | Err(LedgerError::Refused(_))) {
            return;
        }
        backoff.wait().await;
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

        let offers = start_offering(&LedgerClient::new(&url, None).unwrap());
        let send = |operation: Option<Operation>| {
            let body = Body::new(vec![EntryId::default()], Vec::new());
            let body = Body { operation: operation.map(Box::new), ..body };
            offers.send(Arc::new(body.sign([&testkit::key("fuel", 0)]))).unwrap();
        };
        (0..48).for_each(|_| send(None));
        for _ in 0..CONCURRENT_ROUTINE {
            assert_eq!(arrivals.recv().await, Some(false));
        }
        send(Some(Operation::Settle { head: HeadId::default(), last: None }));
        assert_eq!(arrivals.recv().await, Some(true));
    }
}
