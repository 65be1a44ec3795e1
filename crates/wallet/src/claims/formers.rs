//! The former addresses that the user has listed for a scope. Deposits need them too, so they are
//! kept beside the cache, and not in it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use headwater_book::Scope;
use headwater_files::{Readers, create_folder};
use headwater_format::Address;

use super::{Claims, damaged, lock};
use crate::doubled;

const FILE: &str = "formers";

/// Release 0.7.0 also kept which addresses were no former ones, in the last two.
type Stored = (BTreeSet<Address>, BTreeSet<Address>, bool);

/// Durable on return. Gives all that were ever listed for this scope, with their own in turn.
pub fn keep_formers(journal: &Path, scope: Scope, given: &[Address]) -> Result<Vec<Address>> {
    if !given.iter().all(|it| read(journal, scope).is_ok_and(|kept| kept.contains(it))) {
        let folder = Claims::folder(journal, scope);
        create_folder(&folder, Readers::OwnerOnly)?;
        let (_lock, mut kept) = (lock(journal)?, read(journal, scope)?);
        kept.extend(given);
        doubled::write::<Stored>(&folder.join(FILE), &(kept, BTreeSet::new(), false))?;
    }
    let (mut all, mut unread) = (BTreeSet::new(), Vec::from_iter(read(journal, scope)?));
    while let Some(account) = unread.pop() {
        if account != scope.account && all.insert(account) {
            unread.extend(read(journal, Scope { account, ..scope })?);
        }
    }
    Ok(Vec::from_iter(all))
}

fn read(journal: &Path, scope: Scope) -> Result<BTreeSet<Address>> {
    let folder = Claims::folder(journal, scope);
    let path = folder.join(FILE);
    let read = || path.try_exists()?.then(|| doubled::read::<Stored>(&path)).transpose();
    Ok(read().with_context(|| damaged(&folder))?.unwrap_or_default().0)
}
