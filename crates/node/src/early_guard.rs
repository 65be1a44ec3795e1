//! Guards the member's money while its start waits for the disk, which may be for ever.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use headwater_format::{Certificate, Manifest, SecretKey};
use headwater_ledger_net::{LedgerClient, ledger_thread};
use headwater_tower::guard_alone;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use crate::read_log;

/// A usual start is over by then, and reads its log only once.
const PATIENCE: Duration = Duration::from_secs(2);

/// Contests and settles with the best of the kit and the log, until it is dropped.
pub fn start(
    data: &Path,
    manifest: &Manifest,
    fuel_key: &SecretKey,
    ledger: &LedgerClient,
    kit_certificate: Option<Certificate>,
) -> JoinSet<()> {
    let (data, manifest) = (data.to_owned(), manifest.clone());
    let (fuel_key, ledger) = (fuel_key.clone(), ledger.clone());
    let guarding = async move {
        tokio::time::sleep(PATIENCE).await;
        tracing::warn!(
            "the data folder is slow to open: until it has, this node only contests and settles"
        );
        let ((found, best), of_log) =
            (watch::channel(kit_certificate.map(Arc::new)), manifest.clone());
        // Reads may hang too, and the kit is then all that there is.
        spawn_blocking(move || {
            let logged = read_log(&data, &of_log).ok().and_then(|log| log.best);
            found.send_modify(|best| {
                *best = best.take().into_iter().chain(logged).max_by_key(|it| it.number())
            });
        });
        guard_alone(&ledger, manifest, fuel_key, best).await;
    };
    let mut task = JoinSet::new();
    task.spawn_on(guarding, ledger_thread());
    task
}
