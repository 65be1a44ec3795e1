//! What a running watchtower knows: its memory, and whether it could act on it.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use headwater_files::ExitKit;
use headwater_format::{Certificate, HeadId, HeadView, Manifest, PublicKey};
use headwater_guard::{Guard, Unwanted, priced, reserve_amount};
use headwater_ledger_net::{Lookout, now};
use headwater_marks::{Contact, Reply, obstacle_after_a_stay};
use headwater_release::Image;
use headwater_threads::blocking;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::vault::{Folder, Vault};
use crate::{Best, KnownManifest, describe};

/// By then the member has given up on its reply.
const LONGEST_WRITE: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TowerStatus {
    pub head: HeadId,
    /// The number of its best certificate.
    pub snapshot: Option<u64>,
    /// None until the ledger has answered, as is `phase`.
    pub ledger_height: Option<u64>,
    pub phase: Option<String>,
    /// Releases before 0.8.0 do not say.
    pub fuel_key: Option<PublicKey>,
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

type Compared = anyhow::Result<(Reply, Result<(), NotStored>)>;

/// What the ledger last showed.
struct LedgerSeen {
    height: u64,
    phase: String,
    /// Of the head's header there, while the head is open.
    number: Option<u64>,
    fuel_warning: Option<String>,
    lookout: Lookout,
    /// The edition of an announced manifest for whose dispute fee it has no reserve.
    too_dear: Option<u32>,
}

pub(crate) struct Sentry {
    manifest: KnownManifest,
    fuel_key: PublicKey,
    folder: Mutex<Folder>,
    /// Until it has been written anew, the watchtower guards, but tells its member nothing.
    vault: OnceLock<Mutex<Vault>>,
    /// Of the one contact that may use the disk. So a disk that hangs takes one thread.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// The highest verified certificate, for those who must not wait for a write.
    best: watch::Sender<Best>,
    /// Why the vault lacks what the member last sent, if it does.
    write_failure: watch::Sender<Option<String>>,
    writing_since: Mutex<Option<Instant>>,
    ledger: watch::Sender<Option<LedgerSeen>>,
    shares_fuel_key: watch::Receiver<bool>,
    pub predates_stays: bool,
}

impl Sentry {
    /// Only reads.
    pub fn new(
        manifest: Manifest,
        fuel_key: PublicKey,
        folder: Folder,
        shares_fuel_key: watch::Receiver<bool>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            best: watch::Sender::new(folder.best(&manifest)?),
            manifest: KnownManifest::new(manifest),
            fuel_key,
            folder: Mutex::new(folder),
            vault: OnceLock::new(),
            turn: Arc::default(),
            write_failure: watch::Sender::new(None),
            writing_since: Mutex::default(),
            ledger: watch::Sender::new(None),
            shares_fuel_key,
            predates_stays: Image::predates_stays(),
        })
    }

    /// Blocks until the vault is open, and tries again at each call if it is not.
    pub fn open_vault(&self) -> anyhow::Result<&Mutex<Vault>> {
        let folder = lock(&self.folder);
        if let Some(vault) = self.vault.get() {
            return Ok(vault);
        }
        // An error may have hidden it at the start, and a contest must not wait for the write.
        self.raise(folder.best(&self.manifest.get()).unwrap_or_default().as_ref());
        let opened = Vault::open(&folder, &self.manifest.get());
        self.note_write(opened.as_ref().err().map(|why| format!("its disk fails: {why:#}")));
        let vault = opened?;
        self.raise(vault.memory().certificate());
        Ok(self.vault.get_or_init(|| Mutex::new(vault)))
    }

    /// Takes the certificate for the guard at once. Never blocks.
    pub fn glance_at(&self, contact: &Contact) {
        let best = self.best.borrow().clone();
        let offered = contact.memory.certificate().filter(|it| it.outranks(best.as_deref()));
        self.raise(offered.filter(|it| it.verify_in_its_edition(&self.manifest.get()).is_ok()));
    }

    /// Returns once all that `contact` adds is on disk. A watchtower that is not ready stores too.
    pub async fn answer(self: Arc<Self>, contact: Contact) -> Compared {
        let turn = self.turn.clone().try_lock_owned();
        // A write that begins at once takes the certificate itself.
        if turn.is_err() || self.vault.get().is_none() {
            self.glance_at(&contact);
        }
        let turn = match turn {
            Ok(turn) => turn,
            Err(_) => self.turn.clone().lock_owned().await,
        };
        blocking(move || (self.compare(&contact), turn).0).await
    }

    fn compare(&self, contact: &Contact) -> Compared {
        let mut vault = lock(self.open_vault()?);
        let stored = self.store(&mut vault, contact);
        let obstacle = stored.as_ref().err().map(ToString::to_string);
        let obstacle = obstacle.or_else(|| self.ledger_obstacle());
        let (memory, asked_us) = (vault.memory().clone(), contact.asked_us);
        Ok((Reply { memory, obstacle, asked_us, predates_stays: self.predates_stays }, stored))
    }

    fn store(&self, vault: &mut Vault, contact: &Contact) -> Result<(), NotStored> {
        let next = vault.memory().after(contact, &self.manifest.get())?;
        if next == *vault.memory() {
            return Ok(());
        }
        // A contest waits for no disk.
        self.raise(next.certificate());
        *lock(&self.writing_since) = Some(Instant::now());
        let stored = vault.store(next).map_err(NotStored::from);
        *lock(&self.writing_since) = None;
        self.note_write(stored.as_ref().err().map(ToString::to_string));
        stored
    }

    /// Returns false while neither the ledger nor the vault shows its manifest, which anyone can write.
    pub fn take_up(&self, ExitKit { manifest, certificate }: ExitKit) -> bool {
        let named = self.best.borrow().as_ref().map(|best| best.header.manifest_hash());
        if let Some(proven) = named.and_then(|hash| manifest.with_hash(hash)) {
            self.manifest.learn(&manifest.through(proven.edition()));
        }
        let is_own = self.manifest.get().with_hash(certificate.header.manifest_hash()).is_some();
        self.raise(is_own.then(|| certificate.into()).as_ref());
        is_own
    }

    pub fn has_recent_view(&self) -> bool {
        self.ledger.borrow().as_ref().is_some_and(|seen| seen.lookout.lease(now()).is_ok())
    }

    fn raise(&self, found: Option<&Arc<Certificate>>) {
        self.best.send_if_modified(|best| {
            let is_higher = found.is_some_and(|it| it.outranks(best.as_deref()));
            if is_higher {
                *best = found.cloned();
            }
            is_higher
        });
    }

    fn note_write(&self, failure: Option<String>) {
        if self.write_failure.send_replace(failure.clone()).is_none() {
            failure.inspect(|why| tracing::error!("the watchtower is not ready, as {why}"));
        }
    }

    pub fn manifest(&self) -> Arc<Manifest> {
        self.manifest.get()
    }

    pub fn best(&self) -> watch::Receiver<Best> {
        self.best.subscribe()
    }

    pub fn kit(&self) -> Option<ExitKit> {
        let certificate = self.best.borrow().as_deref()?.clone();
        ExitKit::of(&self.manifest.get(), certificate)
    }

    pub fn status(&self) -> TowerStatus {
        let snapshot = self.best.borrow().as_deref().map(Certificate::number);
        let is_hung =
            lock(&self.writing_since).is_some_and(|since| since.elapsed() >= LONGEST_WRITE);
        let silent =
            (is_hung || self.vault.get().is_none()).then(|| "its disk has yet to answer".into());
        let obstacle = self.write_failure.borrow().clone().or(silent);
        let obstacle = obstacle.or_else(|| self.ledger_obstacle());
        let ledger = self.ledger.borrow();
        let missed = ledger.as_ref().and_then(|it| it.number);
        let behind = missed.filter(|&number| number > snapshot.unwrap_or(0)).map(|number| {
            format!("it is behind: the main ledger has snapshot {number}, which it never got")
        });
        // The member is not told: a stall would mend nothing.
        let shared =
            self.shares_fuel_key.borrow().then(|| "its fuel key also serves another head".into());
        TowerStatus {
            head: self.manifest.get().head_id(),
            snapshot,
            fuel_key: Some(self.fuel_key),
            ledger_height: ledger.as_ref().map(|seen| seen.height),
            phase: ledger.as_ref().map(|seen| seen.phase.clone()),
            obstacle: obstacle.or(behind).or(shared),
        }
    }

    fn ledger_obstacle(&self) -> Option<String> {
        if self.predates_stays
            && let Some(why) = obstacle_after_a_stay(&self.manifest.get())
        {
            return Some(why.into());
        }
        let edition = self.best.borrow().as_ref().map_or(0, |it| it.header.edition());
        match &*self.ledger.borrow() {
            Some(LedgerSeen { fuel_warning: Some(why), .. }) => Some(why.clone()),
            // The ledger goes by the old fee until it gets such a header, which a liar can give it.
            Some(seen) if seen.too_dear == Some(edition) => {
                Some("its fuel key has no reserve for the amended dispute fee".into())
            }
            Some(seen) => seen.lookout.lease(now()).err().map(|lapse| lapse.text().into()),
            None => Some("it has had no word from the main ledger".into()),
        }
    }

    fn fuel_warning(&self, view: &HeadView, guard: &Guard) -> Option<String> {
        // A dispute is what the reserve is for.
        if view.shows_close() {
            let fuel = guard.exit_fuel(view, self.best.borrow().as_deref());
            let why = || format!("its fuel key needs {} to see this close through", fuel.needs);
            return (!fuel.is_enough()).then(why);
        }
        let reserve = reserve_amount(&priced(&view.terms(&self.manifest.get()), view.min_fee));
        (!guard.has_reserve(view)).then(|| {
            format!(
                "its fuel key has no dispute reserve: it needs over {reserve} in final entries on the main ledger"
            )
        })
    }

    pub fn on_view(&self, view: &HeadView, guard: &Guard, lookout: &Lookout) {
        self.manifest.on_view(view);
        let open = view.head.as_ref().filter(|_| !view.shows_close());
        let now = LedgerSeen {
            too_dear: guard.too_dear(view),
            height: view.tip.height,
            phase: describe(view),
            number: open.map(|head| head.certificate.number()),
            fuel_warning: self.fuel_warning(view, guard),
            lookout: lookout.clone(),
        };
        let (phase, fuel_warning) = (now.phase.clone(), now.fuel_warning.clone());
        let before = self.ledger.send_replace(Some(now));
        if before.as_ref().is_none_or(|before| before.phase != phase) {
            tracing::info!("the head is {phase}");
        }
        if let Some(why) = &fuel_warning
            && before.is_none_or(|before| before.fuel_warning != fuel_warning)
        {
            tracing::warn!("the watchtower may lose a dispute, as {why}");
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};

    use super::*;

    #[test]
    fn a_write_that_does_not_end_is_an_obstacle() {
        let (folder, head) =
            (tempfile::tempdir().unwrap(), TestHead::new(LEDGER_ID, 0, 2, testkit::terms()));
        let locked = Folder::lock(folder.path()).unwrap();
        let sentry =
            Sentry::new(head.manifest, PublicKey::default(), locked, watch::channel(false).1)
                .unwrap();
        sentry.open_vault().unwrap();
        let names_disk = || sentry.status().obstacle.is_some_and(|it| it.contains("disk"));
        assert!(!names_disk());
        *lock(&sentry.writing_since) = Some(Instant::now() - LONGEST_WRITE);
        assert!(names_disk());
    }
}
