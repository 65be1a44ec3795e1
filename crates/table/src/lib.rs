//! Sorted rows in an embedded store, for data that can be made again if it is damaged.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::{error::Error, fs, panic};

use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use xxhash_rust::xxh3::xxh3_128;

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// The least that the store allows. It bounds what a start must replay.
const LOG_BYTES: u64 = 64 << 20;
/// The first only flushes. With just one more, it spins for as long as that one compacts.
const WORKERS: usize = 4;
/// Those that the store keeps open for reading. A process must leave room for them.
pub const OPEN_FILES: usize = 64;

/// A note of damage that a start would not come across, as in a filter.
const DAMAGE_FILE: &str = "damage";
const STRAYS_FOLDER: &str = "strays";

thread_local! {
    static OPENING: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// While it lives, a panic on this thread marks the folder as damaged, for the next start to set
/// aside. The store panics on some damage, and that ends the process.
struct Opening;

impl Opening {
    fn of(folder: &Path) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = panic::take_hook();
            panic::set_hook(Box::new(move |why| {
                let _ = OPENING.take().map(|it| fs::write(it.join(DAMAGE_FILE), why.to_string()));
                report(why)
            }));
        });
        OPENING.set(Some(folder.into()));
        Self
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        OPENING.set(None);
    }
}

/// Damage gives an error of the kind `InvalidData`, and the folder then never opens again.
pub struct Table {
    folder: PathBuf,
    database: Database,
    table: Keyspace,
}

impl Table {
    pub fn open(folder: &Path, table: &str) -> io::Result<Self> {
        Self::table_of(folder.into(), Self::database(folder)?, table)
    }

    /// None if the folder has only the `other` table.
    pub fn open_unless_only(folder: &Path, table: &str, other: &str) -> io::Result<Option<Self>> {
        let database = Self::database(folder)?;
        let is_other = database.keyspace_exists(other) && !database.keyspace_exists(table);
        (!is_other).then(|| Self::table_of(folder.into(), database, table)).transpose()
    }

    fn database(folder: &Path) -> io::Result<Database> {
        if folder.join(DAMAGE_FILE).try_exists()? {
            let damage = fs::read_to_string(folder.join(DAMAGE_FILE))?;
            return Err(io::Error::new(ErrorKind::InvalidData, damage));
        }
        move_strays(folder).map_err(classified)?;
        check_manifests(&folder.join("keyspaces")).map_err(classified)?;
        check_logs(folder)?;
        let _opening = Opening::of(folder);
        let builder =
            Database::builder(folder).cache_size(CACHE_BYTES).max_cached_files(Some(OPEN_FILES));
        builder.max_journaling_size(LOG_BYTES).worker_threads(WORKERS).open().map_err(classified)
    }

    /// Another table in the same folder.
    pub fn sibling(&self, table: &str) -> io::Result<Self> {
        Self::table_of(self.folder.clone(), self.database.clone(), table)
    }

    fn table_of(folder: PathBuf, database: Database, name: &str) -> io::Result<Self> {
        let _opening = Opening::of(&folder);
        // Filters and indexes go through the cache, so that memory does not grow with the ids.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_pinning_policy(PinningPolicy::new([true, false]))
                .index_block_pinning_policy(PinningPolicy::new([true, false]))
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        };
        Ok(Self { table: database.keyspace(name, options).map_err(classified)?, database, folder })
    }

    /// The folder then never opens again.
    pub fn note_damage(&self, what: &str) {
        let _ = fs::write(self.folder.join(DAMAGE_FILE), what);
    }

    /// Fails, as damage, once the store's own merging has. It never resumes.
    pub fn check_workers(&self) -> io::Result<()> {
        self.database.persist(PersistMode::Buffer).map_err(|error| self.noted(error))
    }

    fn noted(&self, error: fjall::Error) -> io::Error {
        let error = classified(error);
        if error.kind() == ErrorKind::InvalidData {
            self.note_damage(&error.to_string());
        }
        error
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.table.get(key).map_err(|it| self.noted(it))?.map(|value| value.to_vec()))
    }

    pub fn last_key(&self) -> io::Result<Option<Vec<u8>>> {
        let key = self.table.last_key_value().map(|row| row.key()).transpose();
        Ok(key.map_err(|error| self.noted(error))?.map(|key| key.to_vec()))
    }

    /// Visits rows in order, until `visit` returns false.
    pub fn scan<'a>(
        &self,
        keys: impl RangeBounds<&'a [u8]>,
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        for row in self.table.range::<&[u8], _>(keys) {
            let (key, value) = row.into_inner().map_err(|it| self.noted(it))?;
            if !visit(&key, &value) {
                break;
            }
        }
        Ok(())
    }

    /// Writes many rows durably, and past the store's log, so that no start replays them.
    pub fn ingest(&self, rows: BTreeMap<Vec<u8>, Vec<u8>>) -> io::Result<()> {
        let mut ingestion = self.table.start_ingestion().map_err(classified)?;
        let written = rows.into_iter().try_for_each(|(key, value)| ingestion.write(key, value));
        written.and_then(|()| ingestion.finish()).map_err(classified)
    }

    /// A crash may undo the newest writes, but none from a durable one back.
    pub fn write(&self, rows: &BTreeMap<Vec<u8>, Vec<u8>>, is_durable: bool) -> io::Result<()> {
        let mode = if is_durable { PersistMode::SyncData } else { PersistMode::Buffer };
        let mut batch = self.database.batch().durability(Some(mode));
        rows.iter().for_each(|(key, value)| batch.insert(&self.table, &key[..], &value[..]));
        batch.commit().map_err(classified)
    }
}

/// Tells what the system refused, such as room or permission, from what is wrong with the files.
fn classified(error: impl Error + Send + Sync + 'static) -> io::Error {
    let causes = std::iter::successors(Some(&error as &dyn Error), |&it| it.source());
    let mut system = causes.filter_map(|it| it.downcast_ref::<io::Error>());
    let is_damage = |kind| {
        matches!(kind, ErrorKind::NotFound | ErrorKind::AlreadyExists | ErrorKind::InvalidInput)
    };
    match system.find_map(|it| it.raw_os_error().filter(|_| !is_damage(it.kind()))) {
        Some(refusal) => io::Error::from_raw_os_error(refusal),
        None => io::Error::new(ErrorKind::InvalidData, error),
    }
}

/// File servers and backups add entries of their own. Where the store names all by number, it cannot
/// pass over them, and a sound cache may have what history no longer does.
fn move_strays(folder: &Path) -> io::Result<()> {
    let numbered = |place: &Path| {
        let mut kept = Vec::new();
        for entry in place.is_dir().then(|| fs::read_dir(place)).transpose()?.into_iter().flatten()
        {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(|name| name.parse::<u64>().is_ok()) {
                kept.push(entry.path());
                continue;
            }
            let strays = folder.join(STRAYS_FOLDER);
            fs::create_dir_all(&strays)?;
            fs::rename(entry.path(), strays.join(rand::random::<u64>().to_string()))?;
        }
        io::Result::Ok(kept)
    };
    numbered(&folder.join("keyspaces"))?
        .iter()
        .try_for_each(|it| numbered(&it.join("tables")).map(drop))
}

/// The store panics on a log that is a link, which would mark a sound cache as damaged.
fn check_logs(folder: &Path) -> io::Result<()> {
    for entry in
        folder.try_exists()?.then(|| fs::read_dir(folder)).transpose()?.into_iter().flatten()
    {
        let (path, kind) = entry.and_then(|it| Ok((it.path(), it.file_type()?)))?;
        if path.extension().is_some_and(|it| it == "jnl") && kind.is_symlink() {
            return Err(io::Error::other(format!(
                "{} is a link, and must be a file",
                path.display()
            )));
        }
    }
    Ok(())
}

/// The store keeps a checksum of each table's manifest but never compares it, and panics on some
/// damage there.
fn check_manifests(keyspaces: &Path) -> io::Result<()> {
    if !keyspaces.try_exists()? {
        return Ok(());
    }
    for folder in fs::read_dir(keyspaces)? {
        let folder = folder?.path();
        let current = folder.join("current");
        if !current.try_exists()? {
            continue;
        }
        let pointer = fs::read(&current)?;
        let (version, checksum) = (pointer.split_first_chunk())
            .and_then(|(version, rest)| Some((*version, *rest.first_chunk()?)))
            .ok_or_else(|| io::Error::other(format!("{} is cut short", current.display())))?;
        let manifest = folder.join(format!("v{}", u64::from_le_bytes(version)));
        if xxh3_128(&fs::read(&manifest)?) != u128::from_le_bytes(checksum) {
            return Err(io::Error::other(format!("{} fails its checksum", manifest.display())));
        }
    }
    Ok(())
}
