//! The embedded store under the journal.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Slice};
use xxhash_rust::xxh3::xxh3_128;

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// The least that the store allows. It bounds what a start must replay.
const LOG_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Table {
    Open,
    Ended,
}

impl Table {
    pub const ALL: [Self; 2] = [Self::Open, Self::Ended];
}

/// A key with no value is removed.
pub type Change<'a> = (Table, &'a [u8], Option<Vec<u8>>);

pub struct Tables {
    database: Database,
    keyspaces: [Keyspace; 2],
}

impl Tables {
    pub fn open(path: &Path) -> Result<Self> {
        check_manifests(&path.join("keyspaces"))?;
        let builder =
            Database::builder(path).cache_size(CACHE_BYTES).max_journaling_size(LOG_BYTES);
        let database = builder.worker_threads(2).open()?;
        // Filters and indexes go through the cache, so that memory does not grow with the ids.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_pinning_policy(PinningPolicy::new([true, false]))
                .index_block_pinning_policy(PinningPolicy::new([true, false]))
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        };
        let [open, ended] = ["open", "ended"].map(|it| database.keyspace(it, options));
        Ok(Self { keyspaces: [open?, ended?], database })
    }

    pub fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.keyspaces[table as usize].get(key)?.map(|value| value.to_vec()))
    }

    pub fn all(&self, table: Table) -> impl Iterator<Item = Result<(Slice, Slice)>> {
        self.keyspaces[table as usize].iter().map(|row| Ok(row.into_inner()?))
    }

    /// All or nothing, and durable on return. No key may come twice.
    pub fn write<'a>(&self, changes: impl IntoIterator<Item = Change<'a>>) -> Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (table, key, value) in changes {
            match value {
                Some(value) => batch.insert(&self.keyspaces[table as usize], key, value),
                None => batch.remove(&self.keyspaces[table as usize], key),
            }
        }
        Ok(batch.commit()?)
    }
}

/// The store keeps a checksum of each table's manifest but never compares it, and panics on some
/// damage there.
fn check_manifests(keyspaces: &Path) -> Result<()> {
    if !keyspaces.exists() {
        return Ok(());
    }
    for folder in fs::read_dir(keyspaces)? {
        let folder = folder?.path();
        let current = folder.join("current");
        if !current.exists() {
            continue;
        }
        let pointer = fs::read(&current)?;
        let (version, checksum) = (pointer.split_first_chunk())
            .and_then(|(version, rest)| Some((*version, *rest.first_chunk()?)))
            .with_context(|| format!("{} is cut short", current.display()))?;
        let manifest = folder.join(format!("v{}", u64::from_le_bytes(version)));
        let name = manifest.display();
        let bytes = fs::read(&manifest).with_context(|| format!("cannot read {name}"))?;
        ensure!(xxh3_128(&bytes) == u128::from_le_bytes(checksum), "{name} fails its checksum");
    }
    Ok(())
}
