//! Drawers: subfolders for the old parts of a member that has no object store.
//!
//! A drawer's name says which rounds it has, and it is listed only when one of them is wanted. So no
//! folder grows too large, and neither a start nor memory has a share for each part.

use std::collections::{BTreeMap, VecDeque};
use std::{fmt, io, ops::Range, sync::Arc};

use parking_lot::Mutex;

use super::{History, PartName};
use crate::files::ignore_missing;
use crate::{Database, Disk, DiskFile};

const PREFIX: &str = "parts-";
/// A folder is made with its first file.
const FIRST_FILE: &str = "headwater-drawer";
const MOST_OPEN: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Drawer {
    first: u64,
    last: u64,
    pub first_ms: u64,
    pub bytes: u64,
}

impl Drawer {
    fn parse(name: &str) -> Option<Self> {
        let numbers = name.strip_prefix(PREFIX)?.split('-').map(|it| it.parse().ok());
        let [first, last, first_ms, bytes] =
            numbers.collect::<Option<Vec<u64>>>()?.try_into().ok()?;
        let drawer = Self { first, last, first_ms, bytes };
        (0 < first && first <= last && last < u64::MAX && drawer.to_string() == name)
            .then_some(drawer)
    }

    pub fn rounds(&self) -> Range<u64> {
        self.first..self.last + 1
    }
}

impl fmt::Display for Drawer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, last, first_ms, bytes } = self;
        write!(f, "{PREFIX}{first:012}-{last:012}-{first_ms}-{bytes}")
    }
}

/// History's folder, which also finds a part by its name if it lies in a drawer.
pub struct Chest {
    top: Arc<dyn Disk>,
    /// By their last rounds. None overlap.
    drawers: Mutex<BTreeMap<u64, Drawer>>,
    /// In the order of their opening, each with the parts that it had then.
    open: Mutex<VecDeque<(Drawer, Vec<PartName>)>>,
}

impl Chest {
    pub fn new(top: Arc<dyn Disk>, names: &[String]) -> Self {
        // A fake disk lists paths.
        let drawers = names.iter().filter_map(|name| Drawer::parse(name.split('/').next()?));
        let drawers = Mutex::new(drawers.map(|it| (it.last, it)).collect());
        Self { top, drawers, open: Mutex::default() }
    }

    pub fn drawers(&self) -> Vec<Drawer> {
        self.drawers.lock().values().copied().collect()
    }

    fn with_round(&self, round: u64) -> Option<Drawer> {
        self.drawers.lock().range(round..).next().map(|it| *it.1).filter(|it| it.first <= round)
    }

    /// Parts only ever move into a drawer, so in this order one that is moving is found.
    fn find<T>(&self, name: &str, act: impl Fn(&str) -> io::Result<T>) -> io::Result<T> {
        act(name).or_else(|error| {
            let part = PartName::parse(name).filter(|_| error.kind() == io::ErrorKind::NotFound);
            let drawer = part.and_then(|it| self.with_round(it.rounds().start)).ok_or(error)?;
            act(&format!("{drawer}/{name}"))
        })
    }
}

impl Disk for Chest {
    fn list(&self) -> io::Result<Vec<String>> {
        self.top.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.top.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.find(name, |path| self.top.open(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.find(from, |path| self.top.rename(path, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.find(name, |path| self.top.remove(path))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.top.sync_directory()
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        self.top.folder(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.top.free_bytes()
    }

    fn written_ms(&self, name: &str) -> io::Result<u64> {
        self.find(name, |path| self.top.written_ms(path))
    }

    fn secret(&self) -> u64 {
        self.top.secret()
    }

    fn is_linked(&self, name: &str) -> io::Result<bool> {
        self.find(name, |path| self.top.is_linked(path))
    }
}

impl History {
    /// False unless a closed drawer has that round. Any part that it has lost becomes a hole.
    pub(super) fn open_drawer_with(&self, round: u64) -> io::Result<bool> {
        let is_closed = |drawer: &Drawer| self.holdings.lock().closed().contains(drawer);
        let Some(drawer) = self.chest.with_round(round).filter(is_closed) else { return Ok(false) };
        let names = self.disk.folder(&drawer.to_string()).list()?;
        let parts: Vec<_> = names.iter().filter_map(|name| PartName::parse(name)).collect();
        self.unclaimed.lock().extend(&parts);
        if self.holdings.lock().open_drawer(drawer, &parts) {
            self.chest.open.lock().push_back((drawer, parts));
        }
        Ok(true)
    }

    fn fill_drawer(&self, parts: Vec<PartName>) -> io::Result<()> {
        let (oldest, newest) = (parts[0], parts[parts.len() - 1]);
        let drawer = Drawer {
            first: oldest.rounds().start,
            last: newest.rounds().end - 1,
            first_ms: oldest.first_ms(),
            bytes: parts.iter().map(PartName::bytes).sum(),
        };
        let (top, folder) = (&self.chest.top, self.disk.folder(&drawer.to_string()));
        folder.create(FIRST_FILE)?;
        self.chest.drawers.lock().insert(drawer.last, drawer);
        // After a crash or an error the rest stay where they are, and serve as well.
        let stow =
            |part: &PartName| top.rename(&part.to_string(), &format!("{drawer}/{part}")).is_ok();
        let moved = parts.into_iter().filter(stow).collect();
        self.chest.open.lock().push_front((drawer, moved));
        folder.sync_directory()?;
        top.sync_directory()
    }

    /// Removes one whose parts have all expired, or left for an object store.
    fn remove_empty_drawer(&self) -> io::Result<bool> {
        let (mut open, holdings) = (self.chest.open.lock(), self.holdings.lock());
        let is_empty = |parts: &[PartName]| !parts.iter().rev().any(|it| holdings.is_on_disk(*it));
        let empty = open.iter().position(|it| is_empty(&it.1)).and_then(|at| open.remove(at));
        drop((open, holdings));
        let Some((drawer, _)) = empty else { return Ok(false) };
        self.chest.drawers.lock().remove(&drawer.last);
        ignore_missing(self.disk.remove(&format!("{drawer}/{FIRST_FILE}")))?;
        // It stays if it has any other file.
        let _ = self.disk.remove(&drawer.to_string());
        Ok(true)
    }
}

impl Database {
    /// One step of keeping old parts in drawers of that many. False if there is nothing to do.
    pub fn stow_history(&self, drawer_parts: usize) -> io::Result<bool> {
        let (history, has_store) = (self.history(), self.history().remote.lock().has_store());
        if history.remove_empty_drawer()? {
            return Ok(true);
        }
        let (last, mut open) =
            (self.final_snapshot().unwrap_or(u64::MAX), history.chest.open.lock());
        let mut holdings = history.holdings.lock();
        // A closed drawer would hide parts from the uploads, and from the end of a settled head. It would also hide a gap.
        let is_wanted = |it: &Drawer| {
            (has_store && open.len() < MOST_OPEN)
                || it.last >= last
                || it.rounds().contains(&holdings.gone_before().saturating_sub(1))
        };
        if let Some(wanted) = holdings.closed().iter().copied().find(is_wanted) {
            drop((open, holdings));
            return history.open_drawer_with(wanted.first);
        }
        if has_store {
            return Ok(false);
        }
        let surplus = open.iter().take(open.len().saturating_sub(MOST_OPEN));
        let closed =
            { surplus }.position(|(it, parts)| it.last < last && holdings.close_drawer(*it, parts));
        if let Some(at) = closed {
            return Ok(open.remove(at).is_some());
        }
        let taken = history.chest.drawers().iter().map(Drawer::rounds).collect();
        let row = holdings.ready_for_drawer(&taken, drawer_parts).filter(|_| last == u64::MAX);
        drop((open, holdings));
        row.map_or(Ok(false), |parts| history.fill_drawer(parts).map(|()| true))
    }
}
