//! A wallet's folder: the file of pending orders, and the cache of its book.
//!
//! Neither can make an id be paid twice, whatever it holds. Damage is named, and the wallet goes on.

mod log;
mod old_store;
mod released;
mod seal;
mod store;
mod tables;
#[cfg(test)]
pub(crate) mod tests;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use headwater_book::order_log::Damage;
use headwater_book::{Cache, Task};
use headwater_files::{Found, Readers, create_folder};
use headwater_format::{Address, HeadId};

use crate::archives::{self, Archived};
pub(crate) use log::Log;
pub(crate) use old_store::OldStore;
pub(crate) use released::OLD_TABLE;
pub(crate) use seal::Seal;
pub use store::Store;

const ORDERS_FILE: &str = "orders";
const DRAFT_FOLDER: &str = "new-cache";
pub(crate) const CACHE_FOLDER: &str = "cache";
/// A new volume has this folder at its top, and only root may look into it.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";

pub struct Journal {
    folder: PathBuf,
    orders: Log,
    _lock: File,
}

/// Whose folder it is.
#[derive(Clone, Copy)]
pub(crate) enum Kind<'a> {
    /// With the addresses that its file lists.
    Service(&'a [Address]),
    /// It has no orders, and checks only the part of its cache that it needs.
    Command(&'a dyn Fn(Store) -> io::Result<Cache<Store>>),
}

/// What a folder holds.
pub(crate) struct Contents {
    pub cache: Cache<Store>,
    /// Only a running service has one.
    pub seal: Option<Seal>,
    pub tasks: Vec<Task>,
    pub archives: Vec<Archived>,
    /// Those that an older release's journal had read, if it has just been carried over.
    pub old_addresses: Vec<Address>,
    /// The cache may have lost endings that callers were told.
    pub may_have_forgotten: bool,
    /// What was wrong with it, for the operator.
    pub damage: Vec<String>,
}

impl Journal {
    pub(crate) fn check_is_free(folder: &Path) -> Result<()> {
        let is_volumes = |entry: io::Result<fs::DirEntry>| {
            entry.is_ok_and(|it| it.file_name() == LOST_AND_FOUND)
        };
        let is_empty = !exists(folder)? || fs::read_dir(folder)?.all(is_volumes);
        let is_unfinished = exists(&folder.join(DRAFT_FOLDER))? && !Self::is_in(folder)?;
        ensure!(
            is_empty || is_unfinished,
            "{} is not empty, and is left as it is",
            folder.display()
        );
        Ok(())
    }

    /// Locks a folder that is free.
    fn take_folder(folder: &Path) -> Result<fs::File> {
        create_folder(folder, Readers::OwnerOnly)?;
        let turn = fs::File::open(folder)?;
        turn.lock()?;
        Self::check_is_free(folder)?;
        Ok(turn)
    }

    /// Leaves a folder as if [`Self::create`] had been interrupted, with what `fill` has put there.
    pub(crate) fn reserve(folder: &Path, fill: impl FnOnce() -> Result<()>) -> Result<()> {
        let turn = Self::take_folder(folder)?;
        fs::create_dir_all(folder.join(DRAFT_FOLDER))?;
        turn.sync_all()?;
        fill()
    }

    /// Makes a journal in a folder that is new or empty, whole or not at all. `fill` gets the folder
    /// that it is made in, and gives the cache its head.
    pub(crate) fn create(
        folder: &Path,
        head: HeadId,
        fill: impl FnOnce(&Path, &mut Cache<Store>) -> Result<()>,
    ) -> Result<()> {
        let _turn = Self::take_folder(folder)?;
        // A cache that lacks the date of its book must not pass for a journal.
        let draft = folder.join(DRAFT_FOLDER);
        if exists(&draft)? {
            fs::remove_dir_all(&draft)?;
        }
        let mut cache = Cache::open(Store::open(&draft)?)?;
        fill(folder, &mut cache)?;
        cache.write(true)?;
        drop(cache);
        old_store::keep_out(&draft)?;
        let orders = folder.join("new-orders");
        Log::write::<Task>(&orders, head, &[])?;
        move_folder(&draft, &folder.join(CACHE_FOLDER))?;
        Ok(move_folder(&orders, &folder.join(ORDERS_FILE))?)
    }

    /// For a wallet's first journal in its head: no caller has been told an ending that it lacks.
    pub(crate) fn seal_as_whole(folder: &Path, head: HeadId) -> Result<()> {
        let _lock = try_lock(folder)?.with_context(|| in_use(folder))?;
        let sum = Contents::open(folder, Some(head), Kind::Service(&[]))?.cache.sum();
        Seal::open(folder, None)?.set(Some(sum))
    }

    /// Leaves it as if [`Self::create`] had been interrupted.
    pub(crate) fn unmake(folder: &Path) -> Result<()> {
        let _lock = try_lock(folder)?.with_context(|| in_use(folder))?;
        let draft = folder.join(DRAFT_FOLDER);
        fs::create_dir_all(&draft)?;
        for name in existing(folder, [ORDERS_FILE, CACHE_FOLDER])? {
            fs::rename(folder.join(name), draft.join(name))?;
        }
        Ok(())
    }

    /// It opens nothing, so a wallet may be running.
    pub(crate) fn is_in(folder: &Path) -> Result<bool> {
        Ok(!existing(folder, [ORDERS_FILE, CACHE_FOLDER])?.is_empty() || released::is_in(folder)?)
    }

    /// It opens nothing either.
    pub(crate) fn head_of(folder: &Path) -> Result<Option<HeadId>> {
        Ok(Log::read::<Task>(&folder.join(ORDERS_FILE))?.head)
    }

    pub(crate) fn check_exists(folder: &Path) -> Result<()> {
        ensure!(
            Self::is_in(folder)?,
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
        let mut contents = Contents::open(folder, Some(head), Kind::Service(accounts))?;
        old_store::keep_out(&folder.join(CACHE_FOLDER))?;
        let seal =
            Seal::open(folder, (!contents.may_have_forgotten).then(|| contents.cache.sum()))?;
        contents.may_have_forgotten = seal.is_broken();
        contents.seal = Some(seal);
        // A later task for an id replaces an earlier one.
        let is_unpaid = |key| contents.tasks.iter().any(|it| it.key == key && it.verdict.is_some());
        for Task { key, id, order, .. } in &contents.tasks {
            if let Some(from) =
                order.as_ref().map(|it| it.from.account()).filter(|it| !accounts.contains(it))
                && contents.cache.record(*key)?.is_none()
                && !is_unpaid(*key)
            {
                bail!(
                    "payment {id} is pending from {from}: put that account back in `accounts`, \
                     or list it as `former` of the one that replaces it"
                );
            }
        }
        // The rest of those have ended, which a cache that is damaged later could not show.
        let is_removed =
            |it: &Task| it.order.as_ref().is_some_and(|it| !accounts.contains(&it.from.account()));
        let mut ended = std::collections::BTreeSet::new();
        for task in contents.tasks.iter().filter(|it| is_removed(it)) {
            ended.extend(contents.cache.record(task.key)?.and_then(|it| it.id).map(|_| task.key));
        }
        contents.tasks.retain(|it| !ended.contains(&it.key));
        let orders = Log::write(&folder.join(ORDERS_FILE), head, &contents.tasks)?;
        Ok((Self { folder: folder.into(), orders, _lock }, contents))
    }

    /// Durable on return.
    pub(crate) fn append(&mut self, tasks: &[Task]) -> Result<()> {
        self.orders.append(tasks)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.orders.is_full()
    }

    /// Forgets all other tasks.
    pub(crate) fn keep_only(&mut self, tasks: &[Task]) -> Result<()> {
        self.orders.renew(&self.folder.join(ORDERS_FILE), tasks)
    }
}

impl Contents {
    /// A cache that is damaged is set aside, and one that is missing is made. With no `head`, it is
    /// the folder's own.
    pub fn open(folder: &Path, head: Option<HeadId>, kind: Kind) -> Result<Self> {
        let (path, mut damage, mut old_addresses) =
            (folder.join(CACHE_FOLDER), Vec::new(), Vec::new());
        let mut opened = open_cache(&path, kind, &mut damage)?;
        if opened.is_none() {
            released::set_aside(folder)?;
        }
        if released::is_in(folder)? {
            if opened.as_ref().is_none_or(|it| it.1.is_none()) {
                drop(opened);
                old_addresses = released::import(folder, head, kind, &mut damage)?;
                opened = open_cache(&path, kind, &mut damage)?;
            }
            released::remove(folder)?;
        }
        let (mut cache, found) = opened.context("the cache is still an older release's")?;
        let may_have_forgotten = found.is_none() || !damage.is_empty();
        let (mut tasks, mut heads) = (Vec::new(), Vec::from_iter(found));
        if let Kind::Service(_) = kind {
            if found.is_none() && damage.is_empty() {
                damage.push("its cache was missing or empty, and is filled from history".into());
            }
            let orders = Log::read(&folder.join(ORDERS_FILE))?;
            damage.extend(orders.damage.map(explain_damage));
            heads.extend(orders.head);
            tasks = orders.tasks;
        }
        let head = head
            .or(heads.first().copied())
            .context("the journal does not say which head it is for")?;
        heads.into_iter().try_for_each(|found| check_head(folder, found, head))?;
        let archives = match Found::of(archives::read(folder))? {
            Found::Is(archives) => archives,
            Found::Missing => Vec::new(),
            Found::Damaged(why) => {
                damage.push(format!("its list of earlier heads' archives is lost ({why:#})"));
                Vec::new()
            }
        };
        if found.is_none() {
            crate::earlier_heads::forget_ids(
                folder,
                &Vec::from_iter(archives.iter().map(|it| it.head)),
            )?;
            cache.begin(head)?;
            if let Kind::Service(accounts) = kind {
                archives::list_in(&mut cache, &archives, accounts)?;
            }
        }
        // A cache that was set aside has lost these.
        if let settled_ms @ 1.. = crate::earlier_heads::EarlierHeads::read(folder)?.settled_ms {
            cache.note_earlier_settlement(settled_ms)?;
        }
        archives.iter().try_for_each(|it| cache.note_earlier_settlement(it.settled_ms))?;
        Ok(Self { cache, seal: None, tasks, archives, old_addresses, may_have_forgotten, damage })
    }
}

fn explain_damage(damage: Damage) -> String {
    match damage {
        Damage::Mended => "its file of orders had a bad part, whose second copy was good",
        Damage::TornEnd => {
            "its file of orders ends in a torn write, as after a crash. If there was none, have \
             callers send again what is not final"
        }
        Damage::Lost => {
            "pending orders are lost from it: have callers send again what is not final"
        }
    }
    .into()
}

/// With its head, unless it is empty. None if it is an older release's.
fn open_cache(
    path: &Path,
    kind: Kind,
    damage: &mut Vec<String>,
) -> Result<Option<(Cache<Store>, Option<HeadId>)>> {
    let open = || {
        if !old_store::carry_over(path)? {
            return Ok(None);
        }
        let rows = Store::open(path)?;
        let cache = match kind {
            Kind::Service(_) => Cache::open(rows)?,
            Kind::Command(check) => check(rows)?,
        };
        cache.head().map(|head| Some((cache, head)))
    };
    let opened = open().or_else(|error: io::Error| {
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

/// Unlike [`Path::exists`], it takes no error for a no.
pub(crate) fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot read {}", path.display()))
}

/// The same for [`Path::is_dir`].
pub(crate) fn is_folder(path: &Path) -> Result<bool> {
    Ok(exists(path)? && path.metadata()?.is_dir())
}

/// Those of `names` that the folder has.
fn existing<'a>(folder: &Path, names: [&'a str; 2]) -> Result<Vec<&'a str>> {
    let found = names.map(|name| Ok(exists(&folder.join(name))?.then_some(name)));
    found.into_iter().filter_map(Result::transpose).collect()
}

fn move_folder(from: &Path, to: &Path) -> io::Result<()> {
    if to.try_exists()? {
        fs::remove_dir_all(to)?;
    }
    fs::rename(from, to)?;
    to.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

fn check_head(folder: &Path, found: HeadId, head: HeadId) -> Result<()> {
    let name = folder.display();
    ensure!(
        found == head,
        "the journal in {name} is for another head: for this one, make a new journal with `headwater wallet init --after-head`"
    );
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
