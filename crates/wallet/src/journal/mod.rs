//! A wallet's folder: the file of pending orders, and the cache of what history has shown.
//!
//! Neither can make an id be paid twice, whatever it holds. Damage is named, and the wallet goes on.

mod released;
mod seal;
mod store;
#[cfg(test)]
mod tests;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{Readers, create_folder, replace};
use headwater_format::{Address, HeadId};
use headwater_wallet_engine::order_log::{self, Damage};
use headwater_wallet_engine::{Cache, Memory, Task};

use seal::Seal;
pub use store::Store;

const ORDERS_FILE: &str = "orders";
pub(crate) const CACHE_FOLDER: &str = "cache";
/// An older release's cache, until the start after the one that has held it against history.
const OLD_CACHE_FOLDER: &str = "old-cache";
/// The file of orders is written afresh once it has grown by this much, and has doubled.
const ORDERS_GROWTH_BYTES: usize = 16 << 20;

pub struct Journal {
    folder: PathBuf,
    head: HeadId,
    orders: File,
    commits: u64,
    /// What the file of orders may still take.
    room: usize,
    pub(crate) seal: Seal,
    _lock: File,
}

/// What a folder holds.
pub(crate) struct Contents {
    pub cache: Cache<Store>,
    pub old_cache: Option<Cache<Store>>,
    pub memory: Memory,
    pub tasks: Vec<Task>,
    /// The cache may have lost endings that callers were told.
    pub may_have_forgotten: bool,
    /// What was wrong with it, for the operator.
    pub damage: Vec<String>,
}

impl Journal {
    /// Makes an empty journal in a folder that is new or empty.
    pub fn create(folder: &Path, head: HeadId) -> Result<()> {
        create_folder(folder, Readers::OwnerOnly)?;
        let is_empty = fs::read_dir(folder)?.next().is_none();
        ensure!(is_empty, "{} is not empty, and is left as it is", folder.display());
        let Contents { mut cache, memory, .. } = Contents::of_cache(folder, head)?;
        cache.set_memory(&memory)?;
        cache.write(true)?;
        write_orders(folder, head, &[]).map(drop)
    }

    /// Fails if there is none. It opens nothing, so a wallet may be running.
    pub(crate) fn check_exists(folder: &Path) -> Result<()> {
        ensure!(
            [ORDERS_FILE, CACHE_FOLDER].iter().any(|it| folder.join(it).exists())
                || released::is_in(folder),
            "there is no journal in {}. If this wallet has run before, find its journal or a \
             backup. If it is new, or those are lost, run `headwater wallet init`",
            folder.display()
        );
        Ok(())
    }

    pub(crate) fn open(
        folder: &Path,
        head: HeadId,
        accounts: &[Address],
    ) -> Result<(Self, Contents)> {
        Self::check_exists(folder)?;
        create_folder(folder, Readers::OwnerOnly)?;
        let _lock = try_lock(folder)?.with_context(|| in_use(folder))?;
        if released::is_in(folder) {
            released::upgrade(folder, head, accounts)?;
        }
        let mut contents = Contents::of_cache(folder, head)?;
        let is_empty = contents.old_cache.is_none() && contents.cache.memory()?.is_none();
        if contents.damage.is_empty() && is_empty {
            contents
                .damage
                .push("its cache was missing or empty, and is filled from history".into());
        }
        let seal = Seal::open(folder, contents.damage.is_empty().then(|| contents.cache.sum()))?;
        contents.may_have_forgotten = seal.is_broken();
        contents.read_orders(folder, head)?;
        contents.drop_old_orders()?;
        for Task { id, order, .. } in &contents.tasks {
            if let Some(from) = order.as_ref().map(|it| it.from).filter(|it| !accounts.contains(it))
                && contents.cache.record(headwater_wallet_engine::IdHash::of(id))?.is_none()
            {
                bail!(
                    "payment {id} is pending from {from}: put that account back in `accounts`, \
                     or list it as `former` if it has a new key"
                );
            }
        }
        // After a failed sync, only bytes that are written again are known to be on the disk.
        let (orders, room) = write_orders(folder, head, &contents.tasks)?;
        Ok((Self { folder: folder.into(), head, orders, commits: 1, room, seal, _lock }, contents))
    }

    /// Durable on return.
    pub(crate) fn append(&mut self, tasks: &[Task]) -> Result<()> {
        if !tasks.is_empty() {
            let bytes = order_log::commit(self.head, self.commits, tasks);
            self.orders.write_all(&bytes)?;
            self.orders.sync_data()?;
            (self.commits, self.room) = (self.commits + 1, self.room.saturating_sub(bytes.len()));
        }
        Ok(())
    }

    pub(crate) fn is_full(&self) -> bool {
        self.room == 0
    }

    /// Forgets all other tasks.
    pub(crate) fn keep_only(&mut self, tasks: &[Task]) -> Result<()> {
        (self.orders, self.room) = write_orders(&self.folder, self.head, tasks)?;
        self.commits = 1;
        Ok(())
    }
}

impl Contents {
    /// A cache that is damaged is set aside, and one that is missing is made.
    pub fn of_cache(folder: &Path, head: HeadId) -> Result<Self> {
        Self::of_cache_with(folder, head, Cache::open)
    }

    pub fn of_cache_with(
        folder: &Path,
        head: HeadId,
        check: impl Fn(Store) -> io::Result<Cache<Store>>,
    ) -> Result<Self> {
        let (path, old_path) = (folder.join(CACHE_FOLDER), folder.join(OLD_CACHE_FOLDER));
        let mut damage = Vec::new();
        let (mut cache, mut memory) = open_cache(&path, &check, &mut damage)?;
        memory.iter().try_for_each(|it| check_head(folder, it.head, head))?;
        if cache.is_old()? {
            cache.write(true)?;
            drop(cache);
            move_folder(&path, &old_path)?;
            (cache, memory) = open_cache(&path, &check, &mut damage)?;
        }
        let mut old_cache = None;
        if memory.as_ref().map_or(old_path.exists(), Memory::awaits_old_cache) {
            match open_cache(&old_path, Cache::open, &mut damage)? {
                (old, Some(old_memory)) => {
                    old_cache = Some(old);
                    memory.get_or_insert(old_memory.for_recheck());
                }
                (_, None) => {
                    memory.iter_mut().for_each(Memory::lose_old_cache);
                    damage.push("an older release's cache is lost: history is read again".into());
                }
            }
        } else if old_path.exists() {
            fs::remove_dir_all(&old_path)?;
        }
        let memory = memory.unwrap_or_else(|| Memory::new(head));
        check_head(folder, memory.head, head)?;
        Ok(Self { cache, old_cache, memory, tasks: Vec::new(), may_have_forgotten: false, damage })
    }

    /// A caller who was told a false ending may have paid another way, so its order is not taken up.
    fn drop_old_orders(&mut self) -> io::Result<()> {
        let Some(old) = &self.old_cache else { return Ok(()) };
        for task in std::mem::take(&mut self.tasks) {
            if old.record(task.key)?.is_none() {
                self.tasks.push(task);
            }
        }
        Ok(())
    }

    fn read_orders(&mut self, folder: &Path, head: HeadId) -> Result<()> {
        let path = folder.join(ORDERS_FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let found = order_log::read(&bytes);
        check_head(folder, found.head.unwrap_or(head), head)?;
        self.tasks = found.tasks;
        self.damage.extend(found.damage.map(|damage| {
            match damage {
                Damage::Mended => "its file of orders had a bad part, whose second copy was good",
                Damage::TornEnd => {
                    "its file of orders ends in a torn write, as after a crash. If there was none, \
                     have callers send again what is not final"
                }
                Damage::Lost => {
                    "pending orders are lost from it: have callers send again what is not final"
                }
            }
            .into()
        }));
        Ok(())
    }
}

/// Returns the file, ready for more, and its room.
fn write_orders(folder: &Path, head: HeadId, tasks: &[Task]) -> Result<(File, usize)> {
    let (path, bytes) = (folder.join(ORDERS_FILE), order_log::commit(head, 0, tasks));
    replace(&path, &bytes, Readers::OwnerOnly)?;
    Ok((File::options().append(true).open(path)?, ORDERS_GROWTH_BYTES.max(bytes.len())))
}

fn open_cache(
    path: &Path,
    check: impl Fn(Store) -> io::Result<Cache<Store>>,
    damage: &mut Vec<String>,
) -> Result<(Cache<Store>, Option<Memory>)> {
    let open = || {
        let cache = check(Store::open(path, CACHE_FOLDER)?)?;
        cache.memory().map(|memory| (cache, memory))
    };
    let opened = open().or_else(|error| {
        if error.kind() != ErrorKind::InvalidData {
            return Err(error);
        }
        let aside = path.with_extension("damaged");
        move_folder(path, &aside)?;
        damage.push(format!(
            "its cache was damaged ({error}), and is filled again from history. \
             The old one is in {}, and can be deleted",
            aside.display()
        ));
        open()
    });
    opened.with_context(|| format!("cannot open {}", path.display()))
}

fn move_folder(from: &Path, to: &Path) -> io::Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::rename(from, to)?;
    to.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

fn check_head(folder: &Path, found: HeadId, head: HeadId) -> Result<()> {
    let name = folder.display();
    ensure!(found == head, "the journal in {name} is for another head: give each head its own");
    Ok(())
}

/// None if another process holds it.
pub(crate) fn try_lock(path: &Path) -> Result<Option<File>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        locked => {
            locked.map(|()| Some(file)).with_context(|| format!("cannot lock {}", path.display()))
        }
    }
}

fn in_use(folder: &Path) -> String {
    format!(
        "another wallet is running on the journal in {}: use that one, or stop it",
        folder.display()
    )
}
