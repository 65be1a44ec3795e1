//! Sending a guard's transactions to every endpoint, so that one that works is enough.

use std::sync::Arc;

use headwater_format::Transfer;
use headwater_http::retry::Backoff;
use tokio::sync::Semaphore;
use tokio::sync::broadcast::{self, error::RecvError};
use tracing::debug;

use crate::follow::LONGEST_RETRY;
use crate::{LedgerClient, LedgerError};

/// Beyond this the oldest are dropped. A guard offers again whatever the next tip still lacks.
const QUEUED_OFFERS: usize = 256;
const CONCURRENT_OFFERS: usize = 8;
const OFFER_ATTEMPTS: usize = 10;

/// What is sent here is offered in the background, until the sender is dropped.
pub fn start_offering(client: &LedgerClient) -> broadcast::Sender<Arc<Transfer>> {
    let offers = broadcast::Sender::new(QUEUED_OFFERS);
    for endpoint in client.each_endpoint() {
        tokio::spawn(offer_all(endpoint, offers.subscribe()));
    }
    offers
}

async fn offer_all(client: LedgerClient, mut offers: broadcast::Receiver<Arc<Transfer>>) {
    let slots = Arc::new(Semaphore::new(CONCURRENT_OFFERS));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        match offers.recv().await {
            Ok(transfer) => {
                let client = client.clone();
                tokio::spawn(async move {
                    offer(&client, &transfer).await;
                    drop(slot);
                });
            }
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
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
