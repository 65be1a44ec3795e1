//! Follows the main ledger for the core.

use headwater_format::ViewQuery;
use headwater_head::Event;
use headwater_ledger_net::{Follower, LedgerClient, Polls, Stamp};
use tokio::sync::watch;

use crate::driver::Inputs;

pub async fn follow(
    client: LedgerClient,
    least: Stamp,
    queries: watch::Receiver<Option<ViewQuery>>,
    inputs: Inputs,
) {
    let (mut polls, mut follower) = (Polls::start(&client, &queries), Follower::new(least));
    let (mut last, mut sent_us) = (None, 0);
    while let Some(mut sighting) = polls.next().await {
        if follower.take(&sighting).is_ok() {
            sighting.view.final_erased = follower.is_finality_broken();
            last = Some(sighting.view);
        }
        let Some(view) = last.clone() else { continue };
        // The core's lease counts from the query that saw the tip move.
        if follower.lag_ms(sighting.sent) == Some(0) {
            sent_us = sent_us.max(sighting.sent.mono_us);
        }
        if inputs.send(Event::Ledger { sent_us, view: Box::new(view) }.into()).await.is_err() {
            return;
        }
    }
}
