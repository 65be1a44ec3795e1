//! An account keeps its address when its key is changed, so a wallet remembers the one, and reads
//! the other again.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use headwater_book::Bar;
use headwater_files::Found;
use headwater_format::Address;
use headwater_http::retry::Retry;
use tokio::time::timeout;
use tracing::info;

use crate::config::read_key_of;
use crate::doubled;
use crate::state::ServiceState;

const FILE: &str = "accounts";
const INTERVAL: Duration = Duration::from_millis(500);

fn read(journal: &Path) -> Result<Found<BTreeMap<String, Address>>> {
    Found::of(doubled::read(&journal.join(FILE)))
}

/// Each account's address at the last start, by name. Empty if no wallet has started here.
pub fn remembered(journal: &Path) -> Result<BTreeMap<String, Address>> {
    match read(journal)? {
        Found::Is(addresses) => Ok(addresses),
        Found::Missing => Ok(BTreeMap::new()),
        Found::Damaged(why) => bail!(
            "the journal has lost its accounts' addresses ({why:#}): give each account that has an \
             `owner` its `address` in the wallet's file, and then delete the damaged file"
        ),
    }
}

/// Whether a wallet has started on this journal.
pub fn has_run(journal: &Path) -> Result<bool> {
    Ok(!matches!(read(journal)?, Found::Missing))
}

/// Adds to `damage` if the file that it replaces is bad.
pub fn remember(
    journal: &Path,
    addresses: &BTreeMap<String, Address>,
    damage: &mut Vec<String>,
) -> Result<()> {
    if let Found::Damaged(why) = read(journal)? {
        damage.push(format!("its list of addresses was bad, and was not needed ({why:#})"));
    }
    doubled::write(&journal.join(FILE), addresses)
}

/// Takes up the key that `config` names for an account, once the head has it too. Ends when the core does.
pub async fn follow_changes(service: &ServiceState, config: &Path) -> Option<()> {
    let mut reading = Retry::new("the new key's file", INTERVAL);
    loop {
        _ = timeout(INTERVAL, service.core.barred.notified()).await;
        for (name, address) in service.accounts.iter().map(|(name, it)| (name, it.address)) {
            let look = service.core.inspect(move |it| (it.bar_of(address), it.record(address)));
            let (Some(Bar::Key(barred)), Some(record)) = look.await? else { continue };
            if barred == address
                && let Some(key) = reading.check(read_key_of(config, name)).await
                && record.can_spend(&address, &key.public())
            {
                info!(account = name, key = %key.public(), "going on with the account's new key");
                service.core.inspect(move |it| it.set_key(address, key.into())).await?;
            }
        }
    }
}
