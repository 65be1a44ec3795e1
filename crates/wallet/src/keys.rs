//! An account keeps its address when its key is changed, so a wallet remembers the one, and reads
//! the other again.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_book::{Bar, Signer};
use headwater_files::Found;
use headwater_format::Address;
use headwater_http::retry::Retry;
use tokio::time::timeout;
use tracing::info;

use crate::config::read_key_of;
use crate::init::BOOK_PATIENCE;
use crate::state::ServiceState;
use crate::{Node, Setup, doubled};

const FILE: &str = "accounts";
const INTERVAL: Duration = Duration::from_millis(500);

fn read(journal: &Path) -> Result<Found<BTreeMap<String, Address>>> {
    Found::of(doubled::read(&journal.join(FILE)))
}

/// Every address that an account has had here, by its table's name. Empty if no wallet has started here.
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
    let mut all = match read(journal)? {
        Found::Is(known) => known,
        Found::Missing => BTreeMap::new(),
        Found::Damaged(why) => {
            damage.push(format!("its list of addresses was bad, and was not needed ({why:#})"));
            BTreeMap::new()
        }
    };
    // One that is left out also goes by its own text, as another may take its name.
    all.extend(Vec::from_iter(all.values().map(|it| (it.to_string(), *it))));
    for (name, address) in addresses {
        all.remove(&address.to_string());
        all.insert(name.clone(), *address);
    }
    doubled::write(&journal.join(FILE), &all)
}

impl Setup {
    /// A table with a new name gets its address from its key. That must not be the later key of an
    /// address which the journal has known, as after a change of key and then of name. Nor must a new
    /// account get the address of one that has been left out, by taking its name.
    pub(crate) async fn require_known_addresses(&self) -> Result<()> {
        if self.unnamed_accounts.is_empty() {
            return Ok(());
        }
        let by_name = remembered(&self.journal)?;
        let known = BTreeSet::from_iter(by_name.values().copied());
        let (listed, (members, _senders)) = (self.listed(), self.members());
        for name in &self.unnamed_accounts {
            let Signer { address: made, key, .. } = &self.signers[name];
            let of_key = Address::new(made.owner, Some(key.public()));
            let is_key_of = async |old: Address| {
                let ask = |it: Node| async move { self.verifier.record(&it.client, old).await };
                let asked = timeout(BOOK_PATIENCE, members.ask(ask)).await;
                let record = asked.ok().and_then(Result::ok).with_context(|| {
                    format!(
                        "no member shows whether `accounts.{name}` is {old} with another key: give \
                         it its `address`, which for a new account is {of_key}"
                    )
                })?;
                anyhow::Ok(record.record.key == Some(key.public()))
            };
            let was_left_out = by_name.contains_key(&made.to_string());
            ensure!(
                *made == of_key || !was_left_out || is_key_of(*made).await?,
                "`accounts.{name}` has the name of {made}, which this journal has had before, but \
                 not its key: give it its `address`, which for a new account is {of_key}"
            );
            let may_be_meant = |it: &&Address| {
                it.owner == made.owner && !listed.contains(it) && !known.contains(made)
            };
            for &old in known.iter().filter(may_be_meant) {
                ensure!(
                    !is_key_of(old).await?,
                    "`accounts.{name}` has the key of {old}, which this journal has had under \
                     another name: give it that `address`"
                );
            }
        }
        Ok(())
    }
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
