//! The store in which releases before 0.11.0 kept their caches. It is only read.

use std::path::Path;
use std::{fs, io};

use headwater_book::{Cache, Durable, Rows, Written};
use headwater_files::{Readers, create_folder, replace};
use headwater_table::Table;

use super::store::ROWS_FOLDER;
use super::{OLD_TABLE, Store, move_folder};

/// That of releases 0.8.0 to 0.10.0, whose rows are the same as now.
pub const TABLE: &str = "book";
const DRAFT_FOLDER: &str = "new-rows";
const TABLES_FOLDER: &str = "keyspaces";
/// The old store reads this file before it changes anything.
const VERSION: &str = "version";
const NOTICE: &str = "Releases before 0.10.0 would drop this journal's pending orders and sub-accounts. \
                      This folder makes them refuse it. Keep it, and run a later release.\n";

pub struct OldStore(Table);

impl OldStore {
    pub fn open(folder: &Path, table: &str) -> io::Result<Self> {
        Table::open(folder, table).map(Self)
    }

    pub fn sibling(&self, table: &str) -> io::Result<Self> {
        self.0.sibling(table).map(Self)
    }
}

impl Rows for OldStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.0.get(key)
    }

    fn scan(&self, first: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.0.scan(first.., visit)
    }

    fn write(&mut self, _: Written, _: Durable) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

/// Copies the rows of a cache of 0.8.0 to 0.10.0 into a [`Store`] in the same folder, and then removes
/// its old files. It can be interrupted. False if the cache is older still, and so is left as it is.
pub fn carry_over(cache: &Path) -> io::Result<bool> {
    let old_files = files_in(cache)?;
    if !old_files.is_empty() && !cache.join(ROWS_FOLDER).try_exists()? {
        let Some(old) = Table::open_unless_only(cache, TABLE, OLD_TABLE)? else { return Ok(false) };
        tracing::info!("copying the journal's ids into this release's store, once");
        let draft = cache.join(DRAFT_FOLDER);
        draft.try_exists()?.then(|| fs::remove_dir_all(&draft)).transpose()?;
        Cache::copy(&OldStore(old), &mut Store::at(&draft)?)?;
        move_folder(&draft, &cache.join(ROWS_FOLDER))?;
        return carry_over(cache);
    }
    let remove = |it: &Path| if it.is_dir() { fs::remove_dir_all(it) } else { fs::remove_file(it) };
    old_files.iter().try_for_each(|name| remove(&cache.join(name))).map(|()| true)
}

/// Those releases take a file of orders that they cannot read for a damaged one, and replace it. They
/// stop only at an error of the system's, which a folder in place of [`VERSION`] gives them.
pub fn keep_out(cache: &Path) -> anyhow::Result<()> {
    let notice = cache.join(VERSION).join("README");
    if !notice.try_exists()? {
        create_folder(&cache.join(VERSION), Readers::OwnerOnly)?;
        replace(&notice, NOTICE, Readers::OwnerOnly)?;
    }
    Ok(())
}

fn files_in(cache: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in cache.try_exists()?.then(|| fs::read_dir(cache)).transpose()?.into_iter().flatten()
    {
        names.extend(entry?.file_name().into_string());
    }
    let is_log = |it: &str| it.strip_suffix(".jnl").is_some_and(|it| it.parse::<u64>().is_ok());
    let is_version = |it: &str| it == VERSION && !cache.join(it).is_dir();
    names.retain(|it| is_log(it) || is_version(it) || [TABLES_FOLDER, "lock"].contains(&&it[..]));
    Ok(names)
}
