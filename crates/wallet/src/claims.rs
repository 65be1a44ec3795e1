//! Keeps each of a command's ids to one head and one account, as no book shows what another has.
//!
//! A command's journal has a folder for each scope. A list there has the ids that may have been
//! signed in it.

mod formers;
mod list;

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_book::{IdHash, Refusal, Scope, old};
use headwater_files::Found;
use headwater_format::{Address, hash_of};

use crate::journal::LOST_AND_FOUND;
use crate::journal::{CACHE_FOLDER, OLD_TABLE, OldStore};
pub use formers::keep_formers;
use list::List;

pub struct Claims {
    journal: PathBuf,
    scope: Scope,
    /// Their ids in this head are the account's too.
    formers: Vec<Address>,
}

pub struct Claimed {
    /// This scope had no claim to these before.
    pub new: BTreeSet<IdHash>,
    elsewhere: HashMap<IdHash, Scope>,
}

impl Claimed {
    pub fn refusal(&self, key: &IdHash) -> Option<Refusal> {
        self.elsewhere.get(key).map(|scope| Refusal::Elsewhere((*scope).into()))
    }
}

impl Claims {
    pub fn folder(journal: &Path, Scope { head, account }: Scope) -> PathBuf {
        journal.join(hash_of("account cache", &(head, account)).to_string())
    }

    /// Call it with the scope's folder locked, and before opening its cache.
    pub fn open(journal: &Path, scope: Scope, formers: Vec<Address>) -> Result<Self> {
        let claims = Self { journal: journal.into(), scope, formers };
        let (_lock, own_folder) = (lock(journal)?, claims.own_folder());
        for folder in claims.folders()? {
            if !List::is_in(&folder)? {
                let listed =
                    match Found::of(paid_in_cache(&folder)).with_context(|| damaged(&folder))? {
                        // Its own cache is filled again from history.
                        Found::Missing | Found::Damaged(_) if folder == own_folder => {
                            Some((scope, BTreeSet::new()))
                        }
                        Found::Is(listed) => listed,
                        Found::Missing => anyhow::bail!(damaged(&folder)),
                        Found::Damaged(why) => return Err(why.context(damaged(&folder))),
                    };
                let Some((scope, ids)) = listed else { continue };
                List::create(&folder, scope, ids)?;
            }
        }
        if !List::is_in(&own_folder)? {
            List::create(&own_folder, scope, BTreeSet::new())?;
        }
        Ok(claims)
    }

    /// Takes each id that no other scope has. Durable on return.
    pub fn claim(&self, keys: &[IdHash]) -> Result<Claimed> {
        let _lock = lock(&self.journal)?;
        let claimed = self.look(keys)?;
        let free = claimed.new.iter().filter(|key| !claimed.elsewhere.contains_key(key));
        List::open(&self.own_folder())?.add(&free.copied().collect())?;
        Ok(claimed)
    }

    /// What a claim would find now.
    pub fn look(&self, keys: &[IdHash]) -> Result<Claimed> {
        let (own_folder, keys) = (self.own_folder(), BTreeSet::from_iter(keys.iter().copied()));
        let new = &keys - &List::open(&own_folder)?.find(&keys)?;
        let mut elsewhere = HashMap::new();
        for folder in self.folders()?.iter().filter(|it| **it != own_folder) {
            if !List::is_in(folder)? {
                continue;
            }
            let list = List::open(folder)?;
            if list.scope.head != self.scope.head || !self.formers.contains(&list.scope.account) {
                elsewhere.extend(list.find(&new)?.into_iter().map(|key| (key, list.scope)));
            }
        }
        Ok(Claimed { new, elsewhere })
    }

    /// Frees ids that nothing signed in this scope can pay.
    pub fn release(&self, keys: &BTreeSet<IdHash>) -> Result<()> {
        List::open(&self.own_folder())?.remove(keys)
    }

    fn own_folder(&self) -> PathBuf {
        Self::folder(&self.journal, self.scope)
    }

    fn folders(&self) -> Result<Vec<PathBuf>> {
        let mut folders = Vec::new();
        for entry in fs::read_dir(&self.journal)? {
            let entry = entry?;
            let may_be_own = entry.file_name() != LOST_AND_FOUND && !entry.file_type()?.is_file();
            if may_be_own && crate::journal::is_folder(&entry.path())? {
                folders.push(entry.path());
            }
        }
        Ok(folders)
    }
}

fn lock(journal: &Path) -> Result<File> {
    let folder = File::open(journal).and_then(|it| it.lock().map(|()| it));
    folder.with_context(|| format!("cannot lock {}", journal.display()))
}

/// Release 0.5.0 kept only a cache.
fn paid_in_cache(folder: &Path) -> Result<Option<(Scope, BTreeSet<IdHash>)>> {
    if !crate::journal::exists(&folder.join(CACHE_FOLDER))? {
        return Ok(None);
    }
    let (scopes, paid) = old::paid_in(&OldStore::open(&folder.join(CACHE_FOLDER), OLD_TABLE)?)?;
    let journal = folder.parent().context("it is in no journal")?;
    Ok(scopes.into_iter().find(|it| Claims::folder(journal, *it) == folder).map(|it| (it, paid)))
}

fn damaged(folder: &Path) -> String {
    format!(
        "this run paid nothing, as {} cannot be read. It knows the ids of one account in one head: \
         restore it, or move it out of the journal if none of them is to be paid from another",
        folder.display()
    )
}

#[cfg(test)]
mod tests {
    use headwater_format::{HeadId, SecretKey};

    use super::*;

    fn new_scope(journal: &Path) -> Scope {
        let account = Address::owner_only(SecretKey::generate().public());
        let scope = Scope { head: HeadId([1; 32]), account };
        fs::create_dir(Claims::folder(journal, scope)).unwrap();
        scope
    }

    fn holder(journal: &Path, scope: Scope, id: &str) -> Option<Scope> {
        let claimed = Claims::open(journal, scope, Vec::new()).unwrap().claim(&[IdHash::of(id)]);
        claimed.unwrap().elsewhere.into_values().next()
    }

    #[test]
    fn a_flipped_bit_frees_no_id() {
        let journal = tempfile::tempdir().unwrap();
        let (first, second) = (new_scope(journal.path()), new_scope(journal.path()));
        assert_eq!(holder(journal.path(), first, "a"), None);
        let file = Claims::folder(journal.path(), first).join("ids");
        let whole = fs::read(&file).unwrap();
        for at in (0..whole.len()).step_by(7) {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            fs::write(&file, flipped).unwrap();
            assert_eq!(holder(journal.path(), second, "a"), Some(first));
        }
    }
}
