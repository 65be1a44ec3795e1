//! Guards the member's money while its start waits for the disk, which may be for ever.

use std::time::Duration;

use headwater_format::SecretKey;
use headwater_ledger_net::{LedgerClient, ledger_thread};
use headwater_tower::guard_alone;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::second_look::Folder;

/// A usual start is over by then, and reads its log only once.
const PATIENCE: Duration = Duration::from_secs(2);

/// Contests and settles with the best of the kit and the log, until it is dropped.
pub fn start(folder: Folder, fuel_key: &SecretKey, ledger: &LedgerClient) -> JoinSet<()> {
    let (fuel_key, ledger) = (fuel_key.clone(), ledger.clone());
    let guarding = async move {
        tokio::time::sleep(PATIENCE).await;
        tracing::warn!(
            "the data folder is slow to open: until it has, this node only contests and settles"
        );
        let ((found, best), (_, no_window)) = (watch::channel(None), watch::channel(()));
        let reading = folder.keep_reading(None, &no_window, &found);
        let known = headwater_tower::KnownManifest::new((*folder.manifest).clone());
        tokio::join!(reading, guard_alone(&ledger, &known, fuel_key, best));
    };
    let mut task = JoinSet::new();
    task.spawn_on(guarding, ledger_thread());
    task
}
