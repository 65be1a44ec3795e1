//! Running a guard against the ledger.

use std::{ops::ControlFlow, sync::Arc};

use headwater_format::{Certificate, HeadView, Manifest, Phase, SecretKey};
use headwater_guard::{Guard, Knowledge};
use headwater_ledger_net::{LedgerClient, Lookout, Offers, Views};
use tokio::sync::watch;

use crate::KnownManifest;

/// The highest verified certificate so far.
pub type Best = Option<Arc<Certificate>>;

/// Every verified certificate so far, the highest first.
pub type Verified = Vec<Arc<Certificate>>;

/// What `exit` goes by, and a watchtower has no use for.
#[derive(Default)]
pub(crate) struct Leaving {
    /// Those to fall back on, if the ledger refuses the best.
    pub verified: Option<watch::Receiver<Verified>>,
    /// It closes an open head, if that would be on this snapshot or a later one.
    pub closes_from: Option<u64>,
}

impl Leaving {
    pub fn verified(&self) -> Verified {
        self.verified.as_ref().map_or_else(Vec::new, |it| it.borrow().clone())
    }

    pub fn knowledge<'a>(
        &self,
        view: &HeadView,
        best: Option<&'a Certificate>,
        verified: &'a Verified,
    ) -> Knowledge<'a> {
        let knows = Knowledge { verified, ..Knowledge::of_certificate(best, false) };
        let closing = view.head.as_ref().zip(self.closes_from).is_some_and(|(head, least)| {
            knows.highest_accepted(head).unwrap_or(&head.certificate).number() >= least
        });
        Knowledge { closing, ..knows }
    }
}

/// Contests and settles with the best certificate, and never closes. It needs no disk.
pub async fn guard_alone(
    ledger: &LedgerClient,
    known: &KnownManifest,
    fuel_key: SecretKey,
    best: watch::Receiver<Best>,
) {
    let manifest = Manifest::clone(&known.get());
    let mut views = Views::new(ledger, &manifest, fuel_key.public()).following_stays();
    let guard = Guard::new(manifest, fuel_key, None);
    keep_guard(&mut views, guard, best, &Leaving::default(), |view, _, _| {
        known.on_view(view);
        ControlFlow::Continue(())
    })
    .await
}

/// Runs `guard` at every view of the ledger and for every better certificate, until `at_view` breaks.
pub(crate) async fn keep_guard<T>(
    views: &mut Views,
    mut guard: Guard,
    mut best: watch::Receiver<Best>,
    leaving: &Leaving,
    mut at_view: impl FnMut(&HeadView, &Guard, &Lookout) -> ControlFlow<T>,
) -> T {
    let offers = Offers::start(views.client());
    let mut view = views.next().await;
    loop {
        if let ControlFlow::Break(outcome) = at_view(&view, &guard, views.lookout()) {
            return outcome;
        }
        view = loop {
            let certificate = best.borrow_and_update().clone();
            let (highest, verified) = (certificate.as_deref(), leaving.verified());
            for transfer in guard.offers(&view, &leaving.knowledge(&view, highest, &verified)) {
                offers.send(transfer);
            }
            tokio::select! {
                biased;
                next = views.next() => break next,
                Ok(()) = best.changed() => {}
            }
        };
    }
}

/// The head's phase, for people. The words change only when something has happened.
pub fn describe(view: &HeadView) -> String {
    let Some(head) = &view.head else { return "not opened".into() };
    let snapshot = head.certificate.number();
    let finality = if view.final_header().is_some() { "final" } else { "not yet final" };
    if let Some(ended) = view.ending() {
        let height = ended.height;
        return format!(
            "settled on snapshot {snapshot} by a stay in block {height}, which is {finality}"
        );
    }
    match head.phase {
        Phase::Open => "open".into(),
        Phase::Closed { height, .. } => {
            format!("closed in block {height}, now at snapshot {snapshot}")
        }
        Phase::Settled { height, .. } => {
            format!("settled on snapshot {snapshot} in block {height}, which is {finality}")
        }
    }
}
