//! Guards while a watchtower's start waits for its disk, which may be for ever.

use std::path::Path;
use std::time::Duration;

use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::{Certificate, Manifest, SecretKey};
use headwater_guard::supersedes;
use headwater_ledger_net::{LedgerClient, ledger_thread};
use headwater_threads::blocking;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::{Best, KnownManifest, guard_alone, stored_certificate};

/// A usual start is over by then.
const PATIENCE: Duration = Duration::from_secs(2);
const REREAD_PAUSE: Duration = Duration::from_secs(1);

type Read = fn(&Path, &Manifest) -> Option<Certificate>;

/// Contests and settles with the better of the kit and the vault in `data`, until it is dropped.
pub fn guard_early(
    data: &Path,
    manifest: &Manifest,
    fuel_key: &SecretKey,
    ledger: &LedgerClient,
) -> JoinSet<()> {
    let (data, manifest) = (data.to_owned(), KnownManifest::new(manifest.clone()));
    let (fuel_key, ledger) = (fuel_key.clone(), ledger.clone());
    let guarding = async move {
        sleep(PATIENCE).await;
        tracing::warn!(
            "the data folder is slow to open: until it has, this watchtower only contests and settles"
        );
        let kit: Read = |data, _| Some(ExitKit::read(&data.join(KIT_FILE)).ok()?.certificate);
        let vault: Read = |data, manifest| stored_certificate(data, manifest).ok()?;
        let (found, best) = watch::channel(None);
        tokio::join!(
            keep_reading(kit, &data, &manifest, &found),
            keep_reading(vault, &data, &manifest, &found),
            guard_alone(&ledger, &manifest, fuel_key, best),
        );
    };
    let mut task = JoinSet::new();
    task.spawn_on(guarding, ledger_thread());
    task
}

/// A read that hangs takes one thread, and holds up no other.
async fn keep_reading(read: Read, data: &Path, known: &KnownManifest, found: &watch::Sender<Best>) {
    loop {
        let manifest = &known.get();
        let of = (data.to_owned(), manifest.clone());
        if let Some(certificate) = blocking(move || read(&of.0, &of.1)).await {
            found.send_if_modified(|best| {
                let is_higher = supersedes(&certificate, best.as_deref(), manifest) == Ok(true);
                if is_higher {
                    *best = Some(certificate.into());
                }
                is_higher
            });
        }
        sleep(REREAD_PAUSE).await;
    }
}
