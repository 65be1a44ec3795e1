//! Carries the journals of releases 0.4.0 to 0.7.0 over. Nothing is removed until the new cache is
//! durable, so it can be interrupted, and then starts again.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use headwater_book::old::{self, Import};
use headwater_book::{Cache, Task};
use headwater_format::{Address, HeadId};

use super::{
    CACHE_FOLDER, Kind, Log, ORDERS_FILE, OldStore, Store, check_head, existing, exists,
    explain_damage, move_folder, tables,
};

/// The one table of an older cache.
pub const OLD_TABLE: &str = "cache";
/// An older release's `cache`, while it is being carried over.
const SET_ASIDE: &str = "released-cache";
/// Newest first. Releases 0.6.0 and 0.7.0 kept the second until they had held it against history.
const OLD_CACHES: [&str; 2] = [SET_ASIDE, "old-cache"];

pub fn is_in(folder: &Path) -> Result<bool> {
    Ok(!existing(folder, OLD_CACHES)?.is_empty() || tables::are_in(folder)?)
}

/// Call it with a cache that has no table of this release's.
pub fn set_aside(folder: &Path) -> Result<()> {
    Ok(move_folder(&folder.join(CACHE_FOLDER), &folder.join(SET_ASIDE))?)
}

/// Fills a new cache, and gives the addresses that the old journal has read. `head` is None to take
/// the journal's own.
pub fn import(
    folder: &Path,
    head: Option<HeadId>,
    kind: Kind,
    damage: &mut Vec<String>,
) -> Result<Vec<Address>> {
    let (accounts, is_command) = match kind {
        Kind::Service(accounts) => (accounts, false),
        Kind::Command(_) => (&[][..], true),
    };
    let mut complain = |name: &str, why: std::io::Error| {
        if why.kind() != ErrorKind::InvalidData {
            return Err(why)
                .with_context(|| format!("cannot read {}", folder.join(name).display()));
        }
        damage.push(format!("an older release's cache was damaged ({why}): history is read again"));
        Ok(())
    };
    let mut caches = Vec::new();
    for name in existing(folder, OLD_CACHES)? {
        match OldStore::open(&folder.join(name), OLD_TABLE)
            .and_then(|it| Ok((old::head_of(&it)?, it)))
        {
            Ok((head, rows)) => caches.push((name, head, rows)),
            Err(why) => complain(name, why)?,
        }
    }
    let has_tables = tables::are_in(folder)?;
    let tables = has_tables.then(|| tables::Tables::open(folder)).transpose()?;
    let orders = Log::read::<Task>(&folder.join(ORDERS_FILE))?;
    let mut heads = caches
        .iter()
        .filter_map(|it| it.1)
        .chain(tables.as_ref().map(|it| it.head))
        .chain(orders.head);
    let head =
        head.or(heads.clone().next()).context("the journal does not say which head it is for")?;
    heads.try_for_each(|found| check_head(folder, found, head))?;

    let path = folder.join(CACHE_FOLDER);
    exists(&path)?.then(|| fs::remove_dir_all(&path)).transpose()?;
    let mut import = Import::new(Cache::open(Store::open(&path)?)?, head);
    for (name, _, rows) in &caches {
        let imported = if is_command { import.cache_of_command(rows) } else { import.cache(rows) };
        imported.or_else(|why| complain(name, why))?;
    }
    let tasks = tables.map_or(Ok(orders.tasks), |it| it.read(accounts, &mut import))?;
    if !is_command {
        damage.extend(orders.damage.filter(|_| !has_tables).map(explain_damage));
        Log::write(&folder.join(ORDERS_FILE), head, &import.open_tasks(tasks)?)?;
    }
    let addresses = import.addresses();
    import.finish()?;
    Ok(addresses)
}

/// Call it once the new cache has a head.
pub fn remove(folder: &Path) -> Result<()> {
    existing(folder, OLD_CACHES)?.iter().try_for_each(|it| fs::remove_dir_all(folder.join(it)))?;
    tables::remove(folder)
}
