//! Guards the member's money while its start waits for the disk, which may be for ever.

use std::sync::Arc;
use std::time::Duration;

use headwater_format::{Certificate, SecretKey};
use headwater_ledger_net::{LedgerClient, ledger_thread};
use headwater_tower::guard_alone;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::second_look::{Folder, PAUSE};

/// A usual start is over by then, and reads its log only once.
const PATIENCE: Duration = Duration::from_secs(2);

/// Contests and settles with the best of the kit and the log, until it is dropped.
pub fn start(
    folder: Folder,
    fuel_key: &SecretKey,
    ledger: &LedgerClient,
    kit_certificate: Option<Certificate>,
) -> JoinSet<()> {
    let (fuel_key, ledger) = (fuel_key.clone(), ledger.clone());
    let guarding = async move {
        tokio::time::sleep(PATIENCE).await;
        tracing::warn!(
            "the data folder is slow to open: until it has, this node only contests and settles"
        );
        // Reads may hang too, and the kit is then all that there is.
        let (found, best) = watch::channel(kit_certificate.map(Arc::new));
        let reading = async {
            loop {
                let read = folder.best().await;
                found.send_modify(|best| {
                    *best = best.take().into_iter().chain(read).max_by_key(|it| it.number())
                });
                tokio::time::sleep(PAUSE).await;
            }
        };
        tokio::join!(reading, guard_alone(&ledger, (*folder.manifest).clone(), fuel_key, best));
    };
    let mut task = JoinSet::new();
    task.spawn_on(guarding, ledger_thread());
    task
}
