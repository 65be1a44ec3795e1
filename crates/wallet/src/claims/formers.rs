//! The former addresses that the user has given for a scope. History cannot give them back, so they
//! are kept beside its cache, and not in it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use headwater_files::{Readers, create_folder};
use headwater_format::Address;
use headwater_wallet_engine::Scope;

use super::{Claims, damaged, doubled, lock};

const FILE: &str = "formers";

/// Durable on return. Gives all that were ever given for this scope, and for those in turn, but for
/// `strangers`, which it forgets.
pub fn keep_formers(
    journal: &Path,
    scope: Scope,
    (given, strangers): (&[Address], &[Address]),
) -> Result<Vec<Address>> {
    if !given.is_empty() || !strangers.is_empty() {
        let folder = Claims::folder(journal, scope);
        create_folder(&folder, Readers::OwnerOnly)?;
        let (_lock, before) = (lock(journal)?, read(journal, scope)?);
        let kept: BTreeSet<_> =
            before.iter().chain(given).filter(|it| !strangers.contains(it)).copied().collect();
        if kept != before {
            doubled::write(&folder.join(FILE), &kept)?;
        }
    }
    let (mut all, mut unread) = (BTreeSet::new(), vec![scope.account]);
    while let Some(account) = unread.pop() {
        let more = read(journal, Scope { account, ..scope })?.into_iter();
        unread.extend(
            more.filter(|it| *it != scope.account && !strangers.contains(it) && all.insert(*it)),
        );
    }
    Ok(all.into_iter().collect())
}

fn read(journal: &Path, scope: Scope) -> Result<BTreeSet<Address>> {
    let folder = Claims::folder(journal, scope);
    let path = folder.join(FILE);
    let read = || if path.try_exists()? { doubled::read(&path) } else { Ok(BTreeSet::new()) };
    read().with_context(|| damaged(&folder))
}
