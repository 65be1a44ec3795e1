//! What the user has said of a scope's former addresses. History cannot give that back, so it is
//! kept beside the cache, and not in it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_files::{Readers, create_folder};
use headwater_format::Address;
use headwater_wallet_engine::{Scope, Signer};

use super::{Claims, damaged, doubled, lock};

const FILE: &str = "formers";

/// See [`Signer`] for each.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Formers {
    pub listed: BTreeSet<Address>,
    pub strangers: BTreeSet<Address>,
    pub has_no_other: bool,
}

impl Formers {
    /// Durable on return. Gives all that was ever said for this scope, with the listed addresses' own
    /// in turn. The last word on an address counts.
    pub fn keep(&self, journal: &Path, scope: Scope) -> Result<Self> {
        if *self != Self::default() {
            let folder = Claims::folder(journal, scope);
            create_folder(&folder, Readers::OwnerOnly)?;
            let (_lock, before) = (lock(journal)?, read(journal, scope)?);
            let kept = Self {
                listed: &(&before.listed | &self.listed) - &self.strangers,
                strangers: &(&before.strangers - &self.listed) | &self.strangers,
                has_no_other: before.has_no_other || self.has_no_other,
            };
            if kept != before {
                doubled::write(&folder.join(FILE), &kept)?;
            }
        }
        let mut all = read(journal, scope)?;
        let mut unread = Vec::from_iter(std::mem::take(&mut all.listed));
        while let Some(account) = unread.pop() {
            let is_former = account != scope.account && !all.strangers.contains(&account);
            if is_former && all.listed.insert(account) {
                unread.extend(read(journal, Scope { account, ..scope })?.listed);
            }
        }
        Ok(all)
    }

    pub fn tell(self, signer: &mut Signer) {
        signer.formers = Some(Vec::from_iter(self.listed));
        signer.strangers = Vec::from_iter(self.strangers);
        signer.has_no_other_former = self.has_no_other;
    }
}

fn read(journal: &Path, scope: Scope) -> Result<Formers> {
    let folder = Claims::folder(journal, scope);
    let path = folder.join(FILE);
    let read = || if path.try_exists()? { doubled::read(&path) } else { Ok(Formers::default()) };
    read().with_context(|| damaged(&folder))
}
