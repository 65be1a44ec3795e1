//! Telling the ledger that a watchtower's fuel key guards a head, so that no command spends from it.
//!
//! No manifest lists that key. A pledge lasts until the next amendment or stay, and only a
//! certificate from after that renews it. So the key of a firm that has left comes free.

use headwater_format::{Certificate, HeadView, Manifest, SecretKey};
use headwater_ledger_net::{LedgerClient, Pledge, Pledged};
use tokio::sync::watch;

/// The edition that is to end the pledge. None while the ledger would keep none.
pub(crate) fn due(view: &HeadView, best: Option<&Certificate>, given: &Manifest) -> Option<u32> {
    let shown = view.head.as_ref()?.certificate.header.edition();
    // Until its manifest is in force, its firm may never be let in, and could then end no pledge.
    let held = best.map(|it| it.header.edition()).filter(|it| *it >= given.edition())?;
    let until = held.saturating_add(1);
    let is_needed = until > shown && !view.fuel.is_empty() && view.final_header().is_none();
    is_needed.then_some(until)
}

/// `due` is sent at every view, and a pledge that was not kept is tried again then.
pub(crate) async fn keep_pledged(
    (ledger, manifest, fuel_key): (&LedgerClient, &Manifest, &SecretKey),
    mut due: watch::Receiver<Option<u32>>,
) {
    let mut kept = None;
    while due.changed().await.is_ok() {
        let Some(until) = due.borrow_and_update().filter(|it| kept < Some(*it)) else { continue };
        match ledger.pledge(&Pledge::until(manifest, until, [fuel_key; 2])).await {
            Ok(Pledged::Kept) => kept = Some(until),
            answer => tracing::debug!(?answer, "the main ledger has not listed the fuel key"),
        }
    }
}
