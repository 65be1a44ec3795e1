//! Each account's key when its head settled. In the next head its first key is good again, so the
//! next journal must know whether that was replaced.

use std::collections::BTreeMap;
use std::future::pending;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_files::Found;
use headwater_format::{Address, PublicKey};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::core::Wallet;
use crate::doubled;
use crate::state::ServiceState;

const FILE: &str = "last-keys";
const INTERVAL: Duration = Duration::from_millis(250);

pub type LastKeys = BTreeMap<Address, Option<PublicKey>>;

/// It lacks each account whose last key this journal does not know.
pub fn read(journal: &Path) -> Result<LastKeys> {
    Ok(match Found::of(doubled::read(&journal.join(FILE)))? {
        Found::Is(keys) => keys,
        Found::Missing | Found::Damaged(_) => LastKeys::new(),
    })
}

/// False if the wallet has not read the head to its end.
pub async fn note(service: &ServiceState, journal: &Path) -> Result<bool> {
    if service.core.members.verifier.settled().is_none() {
        return Ok(false);
    }
    let accounts = Vec::from_iter(service.accounts.values().map(|it| it.address));
    let look = move |wallet: &mut Wallet| {
        let keys = accounts.into_iter().filter_map(|it| Some((it, wallet.record(it)?.key)));
        wallet.has_ended().then(|| LastKeys::from_iter(keys))
    };
    let Some(Some(keys)) = service.core.inspect(look).await else { return Ok(false) };
    let file = journal.join(FILE);
    spawn_blocking(move || doubled::write(&file, &keys))
        .await?
        .context("cannot write the journal")?;
    Ok(true)
}

/// Ends only if the disk fails.
pub async fn note_at_end(service: &ServiceState, journal: &Path) -> Result<()> {
    while !note(service, journal).await? {
        sleep(INTERVAL).await;
    }
    pending().await
}
