//! One scope's ids, in small files, so that a run reads and writes only those with its own.
//!
//! `ids` has them all until they are too many. It then says only that they are in `ids-0` to
//! `ids-f`, by their first hex digit, and so on down. So a file that is lost is always missed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_book::{IdHash, Scope};

use super::damaged;
use crate::doubled;

const FIRST_FILE: &str = "ids";
const MOST_IN_A_FILE: usize = 8192;

type Ids = BTreeSet<IdHash>;
/// Changes the ids of one file, given the keys that belong there.
type Visit<'a> = &'a mut dyn FnMut(&mut Ids, Ids);

pub struct List {
    folder: PathBuf,
    pub scope: Scope,
}

impl List {
    pub fn is_in(folder: &Path) -> Result<bool> {
        crate::journal::exists(&folder.join(FIRST_FILE)).with_context(|| super::damaged(folder))
    }

    pub fn create(folder: &Path, scope: Scope, ids: Ids) -> Result<()> {
        Self { folder: folder.into(), scope }.write("", ids)
    }

    pub fn open(folder: &Path) -> Result<Self> {
        Ok(Self { folder: folder.into(), scope: read(folder, "")?.0 })
    }

    /// Those of `keys` that it has.
    pub fn find(&self, keys: &Ids) -> Result<Ids> {
        let mut found = Ids::new();
        self.walk("", keys.clone(), &mut |ids, keys| found.extend(ids.intersection(&keys)))?;
        Ok(found)
    }

    /// Durable on return.
    pub fn add(&self, keys: &Ids) -> Result<()> {
        self.walk("", keys.clone(), &mut |ids, keys| ids.extend(keys))
    }

    pub fn remove(&self, keys: &Ids) -> Result<()> {
        self.walk("", keys.clone(), &mut |ids, keys| ids.retain(|id| !keys.contains(id)))
    }

    fn walk(&self, digits: &str, keys: Ids, visit: Visit) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let Some(mut ids) = read(&self.folder, digits)?.1 else {
            return split(digits, keys).try_for_each(|(more, keys)| self.walk(&more, keys, visit));
        };
        let count = ids.len();
        visit(&mut ids, keys);
        if ids.len() == count { Ok(()) } else { self.write(digits, ids) }
    }

    fn write(&self, digits: &str, ids: Ids) -> Result<()> {
        let mut ids = Some(ids);
        if let Some(ids) = ids.take_if(|it| it.len() > MOST_IN_A_FILE) {
            split(digits, ids).try_for_each(|(more, ids)| self.write(&more, ids))?;
        }
        doubled::write(&path(&self.folder, digits), &(self.scope, ids))
    }
}

/// By the digit that follows `digits`.
fn split(digits: &str, ids: Ids) -> impl Iterator<Item = (String, Ids)> {
    let mut parts = vec![Ids::new(); 16];
    for id in ids {
        parts[(u128::from_be_bytes(id.0) << (4 * digits.len()) >> 124) as usize].insert(id);
    }
    parts.into_iter().enumerate().map(move |(digit, ids)| (format!("{digits}{digit:x}"), ids))
}

fn path(folder: &Path, digits: &str) -> PathBuf {
    folder.join(format!("{FIRST_FILE}-{digits}").trim_end_matches('-'))
}

/// It has no ids once they are split.
fn read(folder: &Path, digits: &str) -> Result<(Scope, Option<Ids>)> {
    doubled::read(&path(folder, digits)).with_context(|| damaged(folder))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use headwater_format::{Address, HeadId, SecretKey};

    use super::*;

    #[test]
    fn a_long_list_is_kept_in_small_files_and_a_lost_one_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let account = Address::owner_only(SecretKey::generate().public());
        let ids = |numbers: std::ops::Range<u32>| -> Ids {
            numbers.map(|it| IdHash::of(&it.to_string())).collect()
        };
        List::create(folder.path(), Scope { head: HeadId([1; 32]), account }, ids(0..100)).unwrap();
        let list = List::open(folder.path()).unwrap();
        list.add(&ids(100..30_000)).unwrap();
        list.remove(&ids(0..10)).unwrap();
        assert_eq!(list.find(&ids(0..31_000)).unwrap(), ids(10..30_000));
        let sizes = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().metadata().unwrap());
        assert!(sizes.map(|it| it.len()).max() < Some(100_000));

        fs::remove_file(folder.path().join("ids-7")).unwrap();
        assert!(list.find(&ids(0..100)).is_err());
    }
}
