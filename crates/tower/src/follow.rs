//! Following the ledger, and sending it what a guard offers.

use std::{ops::ControlFlow, pin::pin, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use headwater_format::{
    BlockRef, Certificate, HeadView, LedgerId, Manifest, Phase, PublicKey, Transfer, ViewQuery,
};
use headwater_guard::{Guard, Knowledge};
use headwater_ledger_net::LedgerClient;
use tokio::sync::watch;

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A dead connection must not keep the guard from the next tip.
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);

/// The highest verified certificate so far.
pub type Best = Option<Arc<Certificate>>;

/// One head's state on the ledger, with one key's fuel.
pub struct Follower {
    ledger: LedgerClient,
    ledger_id: LedgerId,
    query: ViewQuery,
}

impl Follower {
    pub fn new(ledger: LedgerClient, manifest: &Manifest, fuel: PublicKey) -> Self {
        // Only execution needs the events.
        let query =
            ViewQuery { head: manifest.head_id(), fuel, events_after: u64::MAX, known_final: None };
        Self { ledger, ledger_id: manifest.ledger, query }
    }

    /// Fails if the ledger does not answer.
    pub async fn view(&self) -> Result<HeadView> {
        self.checked(self.ledger.view(&self.query, None).await?)
    }

    /// Waits for another tip, for as long as the ledger is out of reach. Fails only if it turns out
    /// to be another ledger.
    pub async fn view_past(&self, tip: Option<BlockRef>) -> Result<HeadView> {
        loop {
            let view = self.next_view(tip).await?;
            if Some(view.tip) != tip {
                return Ok(view);
            }
        }
    }

    /// Like [`Self::view_past`], but also returns when the ledger says that its tip is the same.
    async fn next_view(&self, tip: Option<BlockRef>) -> Result<HeadView> {
        let mut is_reported = false;
        loop {
            match self.ledger.view(&self.query, tip).await {
                Ok(view) => return self.checked(view),
                Err(error) => {
                    if !std::mem::replace(&mut is_reported, true) {
                        tracing::warn!(
                            "cannot follow the main ledger, and will keep trying: {error}"
                        );
                    }
                    tokio::time::sleep(RETRY_DELAY.mul_f64(1.0 + rand::random::<f64>())).await;
                }
            }
        }
    }

    /// A failure needs no handling: duplicates are meant to lose, and whatever is still missing is
    /// offered again at the next tip.
    pub async fn offer(&self, transfer: &Transfer) {
        let answer = tokio::time::timeout(OFFER_TIMEOUT, self.ledger.offer(transfer)).await;
        tracing::debug!("offered {} to the main ledger: {answer:?}", transfer.id());
    }

    fn checked(&self, view: HeadView) -> Result<HeadView> {
        let (found, wanted) = (view.ledger, self.ledger_id);
        ensure!(
            found == wanted,
            "the head is on ledger {wanted}, but this is ledger {found}: check its URL"
        );
        Ok(view)
    }
}

/// Runs `guard` at every answer from the ledger and for every better certificate, until `at_tip` breaks.
pub async fn keep_guard<T>(
    follower: &Follower,
    mut guard: Guard,
    mut best: watch::Receiver<Best>,
    closing: bool,
    mut at_tip: impl FnMut(&HeadView, &Guard) -> ControlFlow<T>,
) -> Result<T> {
    let mut view = follower.view_past(None).await?;
    loop {
        if let ControlFlow::Break(outcome) = at_tip(&view, &guard) {
            return Ok(outcome);
        }
        let mut next_view = pin!(follower.next_view(Some(view.tip)));
        view = loop {
            let certificate = best.borrow_and_update().clone();
            let offers =
                guard.offers(&view, &Knowledge::of_certificate(certificate.as_deref(), closing));
            for transfer in offers {
                follower.offer(&transfer).await;
            }
            tokio::select! {
                biased;
                next = &mut next_view => break next?,
                Ok(()) = best.changed() => {}
            }
        };
    }
}

/// The head's phase, for people. The words change only when something has happened.
pub fn describe(view: &HeadView) -> String {
    let Some(head) = &view.head else { return "not opened".into() };
    let snapshot = head.certificate.number();
    match head.phase {
        Phase::Open => "open".into(),
        Phase::Closed { height, .. } => {
            format!("closed in block {height}, now at snapshot {snapshot}")
        }
        Phase::Settled { height, .. } => {
            let finality =
                if view.final_certificate().is_some() { "final" } else { "not yet final" };
            format!("settled on snapshot {snapshot} in block {height}, which is {finality}")
        }
    }
}
