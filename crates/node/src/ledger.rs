//! Follows the main ledger for the core, and offers it the guard's transactions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use headwater_format::{BlockRef, HeadView, LedgerId, Transfer, ViewQuery};
use headwater_head::Event;
use headwater_http::retry::{Backoff, Retry};
use headwater_ledger_net::{LedgerClient, LedgerError};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::{Semaphore, watch};
use tracing::debug;

use crate::clock;
use crate::driver::Inputs;

/// Beyond this the oldest are dropped. The guard offers again whatever the next tip still lacks.
pub const QUEUED_OFFERS: usize = 256;
const CONCURRENT_OFFERS: usize = 8;
const OFFER_ATTEMPTS: usize = 10;
const LONGEST_RETRY: Duration = Duration::from_secs(2);

pub async fn follow(
    client: LedgerClient,
    ledger: LedgerId,
    mut queries: watch::Receiver<Option<ViewQuery>>,
    inputs: Inputs,
) {
    let mut retry = Retry::new("the main ledger", LONGEST_RETRY);
    let mut seen: Option<Seen> = None;
    while queries.changed().await.is_ok() {
        let (sent_us, view) = loop {
            let Some(query) = queries.borrow_and_update().clone() else { return };
            let wait_past = seen.take().and_then(|seen| seen.tip_to_wait_past(&query));
            // The lease counts from here: the answer may sit in a buffer for any length of time.
            let sent_us = clock::mono_us();
            if let Some(view) = retry.check(fetch(&client, ledger, &query, wait_past).await).await {
                break (sent_us, Box::new(view));
            }
        };
        seen = Some(Seen::from(&*view));
        if inputs.send(Event::Ledger { sent_us, view }.into()).await.is_err() {
            return;
        }
    }
}

async fn fetch(
    client: &LedgerClient,
    ledger: LedgerId,
    query: &ViewQuery,
    wait_past: Option<BlockRef>,
) -> Result<HeadView> {
    let view = client.view(query, wait_past).await?;
    let url = client.url();
    ensure!(
        view.ledger == ledger,
        "{url} is not the ledger that the manifest names: check `ledger`"
    );
    Ok(view)
}

/// What the last view covered.
struct Seen {
    tip: BlockRef,
    events_after: u64,
    events_cut_short: bool,
}

impl From<&HeadView> for Seen {
    fn from(view: &HeadView) -> Self {
        let events_cut_short = view.events_through < view.last_final.height;
        Self { tip: view.tip, events_after: view.events_after, events_cut_short }
    }
}

impl Seen {
    /// None if the same tip has more to say to `query`.
    fn tip_to_wait_past(&self, query: &ViewQuery) -> Option<BlockRef> {
        let wants_earlier = query.events_after < self.events_after;
        let wants_later = self.events_cut_short && query.events_after > self.events_after;
        (!wants_earlier && !wants_later).then_some(self.tip)
    }
}

pub async fn offer_all(client: LedgerClient, mut offers: broadcast::Receiver<Arc<Transfer>>) {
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
        // Refusals are routine, as all members offer the same dispute. The follower reports outages.
        debug!(id = %transfer.id(), ?result, "offered a transaction");
        if matches!(result, Ok(_) | Err(LedgerError::Refused(_))) {
            return;
        }
        backoff.wait().await;
    }
}
