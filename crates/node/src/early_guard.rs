//! Guards the member's money while its start waits for the disk, which may be for ever.

use std::time::Duration;

use futures_util::future::join_all;
use headwater_format::SecretKey;
use headwater_ledger_net::{LedgerClient, ledger_thread};
use headwater_tower::guard_alone;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::second_look::Folder;

/// A usual start is over by then, and reads its log only once.
const PATIENCE: Duration = Duration::from_secs(2);

/// Contests and settles with the best of the kit and the log, until it is dropped. The ledger takes
/// fees from any key, and during a change of keys either may be the one with money. So each guards.
pub fn start(folder: Folder, fuel_keys: Vec<SecretKey>, ledger: &LedgerClient) -> JoinSet<()> {
    let (mut fuel_keys, ledger) = (fuel_keys, ledger.clone());
    fuel_keys.dedup_by_key(|key| key.public());
    let guarding = async move {
        tokio::time::sleep(PATIENCE).await;
        tracing::warn!(
            "the data folder is slow to open: until it has, this node only contests and settles"
        );
        let ((found, best), (_, no_window)) = (watch::channel(None), watch::channel(()));

        let known = headwater_tower::KnownManifest::new((*folder.manifest).clone());
        let newest = || known.get();
        let reading = folder.keep_reading(&newest, None, &no_window, &found);
        let guard = |key| guard_alone(&ledger, &known, key, best.clone());
        tokio::join!(reading, join_all(fuel_keys.into_iter().map(guard)));
    };
    let mut task = JoinSet::new();
    task.spawn_on(guarding, ledger_thread());
    task
}
