//! Keeps each of a command's ids to one head and one account, as history elsewhere cannot show it.
//!
//! A command's journal has a folder for each scope. A file there lists the ids that may have been
//! signed in it.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_files::{Readers, replace};
use headwater_format::{Address, decode, encode, hash_of};
use headwater_wallet_engine::{Cache, IdHash, Place, Refusal, Scope};
use xxhash_rust::xxh3::xxh3_64;

use crate::journal::{CACHE_FOLDER, Store};

const FILE: &str = "ids";

type Listed = (Scope, BTreeSet<IdHash>);

pub struct Claims {
    journal: PathBuf,
    scope: Scope,
    /// Their ids in this head are the account's too.
    pub formers: Vec<Address>,
}

#[derive(Default)]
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
    pub fn open(journal: &Path, scope: Scope) -> Result<Self> {
        let claims = Self { journal: journal.into(), scope, formers: Vec::new() };
        let _lock = claims.lock()?;
        for folder in claims.folders()?.iter().filter(|it| !it.join(FILE).exists()) {
            let listed = match paid_in_cache(folder) {
                // Its own cache is filled again from history.
                Ok(None) | Err(_) if *folder == claims.own_folder() => {
                    Some((scope, BTreeSet::new()))
                }
                listed => listed.with_context(|| damaged(folder))?,
            };
            listed.iter().try_for_each(|listed| write(folder, listed))?;
        }
        Ok(claims)
    }

    /// Takes each id that no other scope has. Durable on return.
    pub fn claim(&self, keys: &[IdHash]) -> Result<Claimed> {
        let _lock = self.lock()?;
        let ((scope, mut own), claimed) = (read(&self.own_folder())?, self.look(keys)?);
        if claimed.new.len() > claimed.elsewhere.len() {
            own.extend(claimed.new.iter().filter(|key| !claimed.elsewhere.contains_key(key)));
            write(&self.own_folder(), &(scope, own))?;
        }
        Ok(claimed)
    }

    /// What a claim would find now.
    pub fn look(&self, keys: &[IdHash]) -> Result<Claimed> {
        let (own_folder, mut claimed) = (self.own_folder(), Claimed::default());
        claimed.new = &BTreeSet::from_iter(keys.iter().copied()) - &read(&own_folder)?.1;
        let is_other = |it: &&PathBuf| **it != own_folder && it.join(FILE).exists();
        for folder in self.folders()?.iter().filter(is_other) {
            let (scope, ids) = read(folder)?;
            if scope.head != self.scope.head || !self.formers.contains(&scope.account) {
                claimed.elsewhere.extend(ids.intersection(&claimed.new).map(|key| (*key, scope)));
            }
        }
        Ok(claimed)
    }

    /// Frees ids that nothing signed in this scope can pay.
    pub fn release(&self, keys: &BTreeSet<IdHash>) -> Result<()> {
        let (scope, ids) = read(&self.own_folder())?;
        if ids.is_disjoint(keys) {
            Ok(())
        } else {
            write(&self.own_folder(), &(scope, &ids - keys))
        }
    }

    fn own_folder(&self) -> PathBuf {
        Self::folder(&self.journal, self.scope)
    }

    fn folders(&self) -> Result<Vec<PathBuf>> {
        let paths = fs::read_dir(&self.journal)?.map(|entry| Ok(entry?.path()));
        Ok(paths.collect::<Result<Vec<_>>>()?.into_iter().filter(|it| it.is_dir()).collect())
    }

    fn lock(&self) -> Result<File> {
        let folder = File::open(&self.journal).and_then(|it| it.lock().map(|()| it));
        folder.with_context(|| format!("cannot lock {}", self.journal.display()))
    }
}

/// Release 0.5.0 kept only a cache.
fn paid_in_cache(folder: &Path) -> Result<Option<Listed>> {
    if !folder.join(CACHE_FOLDER).exists() {
        return Ok(None);
    }
    let cache = Cache::open(Store::open(&folder.join(CACHE_FOLDER), CACHE_FOLDER)?)?;
    let Some(memory) = cache.memory()? else { return Ok(None) };
    let scopes = memory.bookmarks.keys().map(|&account| Scope { head: memory.head, account });
    let records = cache.list(Place::FIRST, u64::MAX, usize::MAX)?;
    let paid = records.into_iter().filter(|(_, it)| it.is_paid()).map(|(place, _)| place.key);
    let journal = folder.parent().context("it is in no journal")?;
    Ok({ scopes }.find(|it| Claims::folder(journal, *it) == folder).map(|it| (it, paid.collect())))
}

/// The list stands twice, so that a flipped bit loses nothing.
fn write(folder: &Path, listed: &Listed) -> Result<()> {
    let body = encode(listed);
    let copy = [&xxh3_64(&body).to_le_bytes()[..], &body].concat();
    replace(&folder.join(FILE), copy.repeat(2), Readers::OwnerOnly)
}

fn read(folder: &Path) -> Result<Listed> {
    let parse = |copy: &[u8]| {
        let (checksum, body) = copy.split_first_chunk().context("its list of ids is cut short")?;
        ensure!(xxh3_64(body).to_le_bytes() == *checksum, "its list of ids fails its checksum");
        Ok(decode(body)?)
    };
    let bytes = fs::read(folder.join(FILE)).with_context(|| damaged(folder))?;
    let (first, second) = bytes.split_at(bytes.len() / 2);
    parse(first).or_else(|_| parse(second)).with_context(|| damaged(folder))
}

fn damaged(folder: &Path) -> String {
    format!(
        "nothing was paid, as {} cannot be read. It knows the ids of one account in one head: \
         restore it, or move it out of the journal if none of them is to be paid from another",
        folder.display()
    )
}

#[cfg(test)]
mod tests {
    use headwater_format::{HeadId, SecretKey, TransferId};
    use headwater_wallet_engine::{Ending, Record};

    use super::*;
    use crate::journal::Contents;

    fn new_scope(journal: &Path) -> Scope {
        let account = Address::owner_only(SecretKey::generate().public());
        let scope = Scope { head: HeadId([1; 32]), account };
        fs::create_dir(Claims::folder(journal, scope)).unwrap();
        scope
    }

    fn holder(journal: &Path, scope: Scope, id: &str) -> Option<Scope> {
        let claimed = Claims::open(journal, scope).unwrap().claim(&[IdHash::of(id)]);
        claimed.unwrap().elsewhere.into_values().next()
    }

    #[test]
    fn a_flipped_bit_frees_no_id() {
        let journal = tempfile::tempdir().unwrap();
        let (first, second) = (new_scope(journal.path()), new_scope(journal.path()));
        assert_eq!(holder(journal.path(), first, "a"), None);
        let file = Claims::folder(journal.path(), first).join(FILE);
        let whole = fs::read(&file).unwrap();
        for at in (0..whole.len()).step_by(7) {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            fs::write(&file, flipped).unwrap();
            assert_eq!(holder(journal.path(), second, "a"), Some(first));
        }
    }

    #[test]
    fn what_an_older_release_paid_is_claimed() {
        let journal = tempfile::tempdir().unwrap();
        let (old, new) = (new_scope(journal.path()), new_scope(journal.path()));
        let Contents { mut cache, mut memory, .. } =
            Contents::of_cache(&Claims::folder(journal.path(), old), old.head).unwrap();
        memory.bookmarks.entry(old.account).or_default();
        cache
            .add(IdHash::of("a"), Record::new(Ending::Saved(TransferId([2; 32])), Some(1)))
            .unwrap();
        cache.set_memory(&memory).unwrap();
        cache.write(true).unwrap();
        drop(cache);
        assert_eq!(["a", "b"].map(|id| holder(journal.path(), new, id)), [Some(old), None]);
    }
}
