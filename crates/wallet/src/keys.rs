//! An account keeps its address when its key is changed, so a wallet remembers the one, and reads
//! the other again.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use headwater_book::Bar;
use headwater_format::Address;
use headwater_http::retry::Retry;
use tokio::time::sleep;
use tracing::info;

use crate::config::read_key_of;
use crate::doubled;
use crate::state::ServiceState;

const FILE: &str = "accounts";
const INTERVAL: Duration = Duration::from_millis(500);

/// Each account's address at the last start, by name.
pub fn remembered(journal: &Path) -> BTreeMap<String, Address> {
    doubled::read(&journal.join(FILE)).unwrap_or_default()
}

/// Whether a wallet has started on this journal.
pub fn has_run(journal: &Path) -> bool {
    journal.join(FILE).exists()
}

pub fn remember(journal: &Path, addresses: &BTreeMap<String, Address>) -> Result<()> {
    doubled::write(&journal.join(FILE), addresses)
}

/// Takes up the key that `config` names for an account, once the head has it too. Ends when the core does.
pub async fn follow_changes(service: &ServiceState, config: &Path) -> Option<()> {
    let mut reading = Retry::new("the new key's file", INTERVAL);
    loop {
        sleep(INTERVAL).await;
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
