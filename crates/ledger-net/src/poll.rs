//! The long poll of one endpoint.

#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use headwater_format::{BlockRef, HeadView, ViewQuery};
use headwater_http::retry::Retry;
use headwater_lookout::{Now, Sighting};
use rand::rngs::StdRng;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep_until;

use crate::LedgerClient;
use crate::call::{Call, Dated};
use crate::follow::LONGEST_RETRY;
use crate::line::Line;
use crate::scouts::{Look, Scouts};
use crate::wire::{ViewRequest, longest_poll_ms};

pub(crate) struct Poll<'a> {
    pub client: &'a LedgerClient,
    pub call: &'a Call,
    /// As far as this endpoint's last probe shows.
    pub takes_offers: &'a AtomicBool,
    /// Paces the probes.
    pub block_ms: watch::Sender<u64>,
    pub offer_answered: watch::Receiver<Option<Now>>,
}

impl Poll<'_> {
    async fn offer_stranded(&self) {
        let stranded = self.client.gateways.stranded.lock().remove(&self.call.endpoint.id());
        let Some(dispute) = stranded else { return };
        let result = self.client.offer_promptly(self.call, &dispute).await;
        tracing::debug!(id = %dispute.id(), ?result, "offered a dispute between two polls");
    }

    /// Asks on the kept connection until it answers. None if the queries have ended.
    async fn look(
        &mut self,
        line: &impl Line,
        queries: &mut watch::Receiver<Option<ViewQuery>>,
        mut seen: Option<Seen>,
        retry: &mut Retry,
    ) -> Option<Look> {
        self.offer_stranded().await;
        loop {
            let query = queries.borrow_and_update().clone()?;
            let (wait_ms, timeout) = self.client.poll_times();
            let wait_ms = seen.as_ref().map_or(wait_ms, |seen| wait_ms.min(seen.wait_ms));
            let wait_past = seen.take().and_then(|seen| seen.tip_to_wait_past(&query));
            let request = ViewRequest { query, wait_past: wait_past.map(|tip| tip.hash), wait_ms };
            let look = tokio::select! {
                look = Look::take(line, request, timeout) => look,
                // The lease must not wait for a block to hear of it.
                Ok(()) = self.offer_answered.changed(), if wait_past.is_some() => continue,
            };
            let Some(look) = retry.check(look).await else { continue };
            if wait_past == Some(look.dated.view.tip) {
                // A stuck endpoint may answer at once, for ever.
                let block = Duration::from_millis(look.dated.view.block_ms);
                sleep_until(look.began + LONGEST_RETRY.min(block)).await;
            }
            return Some(look);
        }
    }

    /// Views come over `line`. `chance` spaces the scouts.
    pub async fn run(
        mut self,
        line: &impl Line,
        chance: StdRng,
        mut queries: watch::Receiver<Option<ViewQuery>>,
        sightings: mpsc::Sender<Sighting>,
    ) {
        let mut retry = Retry::new("the main ledger", LONGEST_RETRY);
        let mut seen: Option<Seen> = None;
        let (mut last_tip, mut undated_tips) = (None, 0u64);
        let mut scouts = Scouts::new(self.client, line, &queries, chance);
        while queries.changed().await.is_ok() {
            let look = tokio::select! {
                biased;
                look = self.look(line, &mut queries, seen.take(), &mut retry) => look,
                look = scouts.better() => Some(look),
            };
            let Some(look) = look else { return };
            scouts.note(&look);
            let Look { request, sent, dated, .. } = look;
            let Dated { view, tip_age_ms, time_ms, has_old_rules } = dated;
            let sighting = Sighting {
                endpoint: self.call.endpoint.id(),
                sent,
                tip_age_ms,
                time_ms,
                known_final: request.query.known_final,
                view,
                has_old_rules,
                inherited: None,
                offer_answered: *self.offer_answered.borrow_and_update(),
            };
            let Sighting { view, tip_age_ms, .. } = &sighting;
            if sighting.has_young_tip() && self.takes_offers.load(Relaxed) {
                self.client.gateways.endpoints.note_working(&self.call.endpoint);
            }
            // A ledger that has restarted cannot date one tip.
            if last_tip.replace(view.tip) != Some(view.tip) {
                undated_tips = if tip_age_ms.is_some() { 0 } else { undated_tips + 1 };
                if undated_tips == 2 {
                    tracing::warn!(
                        url = %self.call.endpoint,
                        "the main ledger's blocks come with no age, and give no lease: upgrade it, \
                         or have its gateway pass the whole query and cache nothing"
                    );
                }
            }
            seen = Some(Seen::from(view));
            self.block_ms.send_replace(sighting.view.block_ms);
            queries.mark_unchanged();
            if sightings.send(sighting).await.is_err() {
                return;
            }
        }
    }
}

/// What an endpoint's last view covered.
struct Seen {
    tip: BlockRef,
    events_after: u64,
    events_cut_short: bool,
    /// The lease goes by this view's block time, though the ledger's may have grown since.
    wait_ms: u64,
}

impl From<&HeadView> for Seen {
    fn from(view: &HeadView) -> Self {
        let events_cut_short = view.events_through < view.last_final.height;
        let wait_ms = longest_poll_ms(view.block_ms);
        Self { tip: view.tip, events_after: view.events_after, events_cut_short, wait_ms }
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
