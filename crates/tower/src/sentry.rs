//! What a running watchtower knows: its memory, and whether it could act on it.

use std::sync::{Mutex, PoisonError};

use headwater_files::ExitKit;
use headwater_format::{Certificate, HeadId, HeadView, Manifest};
use headwater_guard::{Guard, Unwanted, reserve_amount};
use headwater_ledger_net::{Lookout, now};
use headwater_marks::{Contact, Reply};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::vault::Vault;
use crate::{Best, describe};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TowerStatus {
    pub head: HeadId,
    /// The number of the stored certificate.
    pub snapshot: Option<u64>,
    /// None until the ledger has answered, as is `phase`.
    pub ledger_height: Option<u64>,
    pub phase: Option<String>,
    /// What would keep it from winning a dispute just now, if anything.
    pub obstacle: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum NotStored {
    #[error(transparent)]
    Unwanted(#[from] Unwanted),
    #[error("it cannot write to its disk: {0}")]
    Disk(#[from] std::io::Error),
}

/// What the ledger last showed.
struct LedgerSeen {
    height: u64,
    phase: String,
    /// Of the head's header there, while the head is open.
    number: Option<u64>,
    lacks_fuel: bool,
    lookout: Lookout,
}

pub(crate) struct Sentry {
    manifest: Manifest,
    vault: Mutex<Vault>,
    /// The vault's certificate, for those who must not wait for a write.
    best: watch::Sender<Best>,
    /// Why the vault lacks what the member last sent, if it does.
    write_failure: watch::Sender<Option<String>>,
    ledger: watch::Sender<Option<LedgerSeen>>,
}

impl Sentry {
    pub fn new(manifest: Manifest, vault: Vault) -> Self {
        Self {
            manifest,
            best: watch::Sender::new(vault.memory().certificate().cloned()),
            vault: Mutex::new(vault),
            write_failure: watch::Sender::new(None),
            ledger: watch::Sender::new(None),
        }
    }

    /// Blocks until all that `contact` adds is on disk. A watchtower that is not ready stores too.
    pub fn compare(&self, contact: &Contact) -> (Reply, Result<(), NotStored>) {
        let mut vault = self.vault.lock().unwrap_or_else(PoisonError::into_inner);
        let stored = self.store(&mut vault, contact);
        let obstacle = stored.as_ref().err().map(ToString::to_string);
        let obstacle = obstacle.or_else(|| self.ledger_obstacle());
        (Reply { memory: vault.memory().clone(), obstacle, asked_us: contact.asked_us }, stored)
    }

    fn store(&self, vault: &mut Vault, contact: &Contact) -> Result<(), NotStored> {
        let next = vault.memory().after(contact, &self.manifest)?;
        if next == *vault.memory() {
            return Ok(());
        }
        let is_higher = next.number() > vault.memory().number();
        let stored = vault.store(next).map_err(NotStored::from);
        let failure = stored.as_ref().err().map(ToString::to_string);
        if self.write_failure.send_replace(failure.clone()).is_none() {
            failure.inspect(|why| tracing::error!("the watchtower is not ready, as {why}"));
        }
        if is_higher && stored.is_ok() {
            self.best.send_replace(vault.memory().certificate().cloned());
        }
        stored
    }

    pub fn best(&self) -> watch::Receiver<Best> {
        self.best.subscribe()
    }

    pub fn kit(&self) -> Option<ExitKit> {
        let certificate = self.best.borrow().as_deref()?.clone();
        Some(ExitKit { manifest: self.manifest.clone(), certificate })
    }

    pub fn status(&self) -> TowerStatus {
        let snapshot = self.best.borrow().as_deref().map(Certificate::number);
        let obstacle = self.write_failure.borrow().clone().or_else(|| self.ledger_obstacle());
        let ledger = self.ledger.borrow();
        let missed = ledger.as_ref().and_then(|it| it.number);
        let behind = missed.filter(|&number| number > snapshot.unwrap_or(0)).map(|number| {
            format!("it is behind: the main ledger has snapshot {number}, which it never got")
        });
        TowerStatus {
            head: self.manifest.head_id(),
            snapshot,
            ledger_height: ledger.as_ref().map(|seen| seen.height),
            phase: ledger.as_ref().map(|seen| seen.phase.clone()),
            obstacle: obstacle.or(behind),
        }
    }

    fn ledger_obstacle(&self) -> Option<String> {
        match &*self.ledger.borrow() {
            Some(seen) if seen.lacks_fuel => Some(self.fuel_warning()),
            Some(seen) => seen.lookout.lease(now()).err().map(|lapse| lapse.text().into()),
            None => Some("it has had no word from the main ledger".into()),
        }
    }

    fn fuel_warning(&self) -> String {
        let reserve = reserve_amount(&self.manifest.terms);
        format!(
            "its fuel key has no dispute reserve: it needs over {reserve} in final entries on the main ledger"
        )
    }

    pub fn on_view(&self, view: &HeadView, guard: &Guard, lookout: &Lookout) {
        let open = view.head.as_ref().filter(|_| !view.shows_close());
        let now = LedgerSeen {
            height: view.tip.height,
            phase: describe(view),
            number: open.map(|head| head.certificate.number()),
            // A dispute is what the reserve is for.
            lacks_fuel: !view.shows_close() && !guard.has_reserve(view),
            lookout: lookout.clone(),
        };
        let (phase, lacks_fuel) = (now.phase.clone(), now.lacks_fuel);
        let before = self.ledger.send_replace(Some(now));
        if before.as_ref().is_none_or(|before| before.phase != phase) {
            tracing::info!("the head is {phase}");
        }
        if lacks_fuel && before.is_none_or(|before| !before.lacks_fuel) {
            tracing::warn!("the watchtower may lose a dispute, as {}", self.fuel_warning());
        }
    }
}
