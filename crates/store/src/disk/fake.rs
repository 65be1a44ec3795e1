//! A disk in memory that fails in every way a real one can, as its seed dictates.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, sync::Arc};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::fake_folder::FakeFolder;
use super::unsynced::{Change, Unsynced};
use super::{Disk, DiskFile};

const EIO: i32 = 5;

type Inode = u64;
type Names = BTreeMap<String, Inode>;

/// Clones are the same disk; [`FakeDisk::copy`] makes another.
#[derive(Clone)]
pub struct FakeDisk(Arc<Mutex<Medium>>);

#[derive(Clone)]
struct Medium {
    rng: Xoshiro256PlusPlus,
    contents: BTreeMap<Inode, Content>,
    next_inode: Inode,
    names: Names,
    synced_names: Names,
    unsynced_names: Vec<Naming>,
    /// Files opened before a crash are dead after it.
    crashes: u64,
    writes: u64,
    bytes_read: u64,
    fail_from_write: Option<u64>,
    fail_next_sync: bool,
    unopenable: Option<(String, io::ErrorKind)>,
    forbidden: Option<Inode>,
    unreadable: Option<Inode>,
    are_reads_failing: bool,
    are_syncs_failing: bool,
    read_error: i32,
    capacity_bytes: Option<u64>,
    is_read_only: bool,
    clock_ms: u64,
}

#[derive(Clone, Default)]
struct Content {
    synced: Vec<u8>,
    /// What a failed sync did not write. The page cache still shows it, and takes it for clean.
    lost: Unsynced,
    unsynced: Unsynced,
    handles: usize,
    written_ms: u64,
}

/// A creation, a rename or a removal, each of which is atomic.
#[derive(Clone)]
struct Naming {
    inode: Inode,
    from: Option<String>,
    to: Option<String>,
}

impl Naming {
    fn apply(&self, names: &mut Names) {
        names.retain(|name, inode| (Some(name), *inode) != (self.from.as_ref(), self.inode));
        if let Some(to) = &self.to {
            names.retain(|_, inode| *inode != self.inode);
            names.insert(to.clone(), self.inode);
        }
    }
}

impl Content {
    fn size(&self) -> u64 {
        self.unsynced.size(self.cached_size())
    }

    fn cached_size(&self) -> u64 {
        self.lost.size(self.synced.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.unsynced.read_at(offset, buffer, self.cached_size(), |cached| {
            self.lost.read_at(offset, cached, self.synced.len() as u64, |part| {
                part.copy_from_slice(&self.synced[offset as usize..][..part.len()]);
                Ok(())
            })
        })
    }

    /// The changes so far, as the page cache shows them once they no longer count as unsynced.
    fn cache(&mut self) {
        self.lost.0.extend(self.unsynced.0.iter().cloned());
    }

    fn put(&mut self, offset: usize, bytes: &[u8]) {
        self.synced.resize(self.synced.len().max(offset + bytes.len()), 0);
        self.synced[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    fn keep_all(&mut self) {
        if !self.lost.0.is_empty() {
            self.cache();
        }
        for change in mem::take(&mut self.unsynced.0) {
            match change {
                Change::Write { offset, bytes } => self.put(offset as usize, &bytes),
                Change::Resize(size) => self.synced.resize(size as usize, 0),
            }
        }
    }

    fn keep_some(&mut self, rng: &mut Xoshiro256PlusPlus) {
        if self.unsynced.0.is_empty() {
            return;
        }
        let share = [0.0, 0.5, 0.9, 0.99, 1.0][rng.random_range(0..5)];
        let grain = [1, 64, 512, 4096, 1 << 30][rng.random_range(0..5)];
        for change in mem::take(&mut self.unsynced.0) {
            match change {
                Change::Write { offset, bytes } => {
                    let runs = bytes.chunks(grain).zip((offset as usize..).step_by(grain));
                    runs.filter(|_| rng.random_bool(share)).for_each(|(run, at)| self.put(at, run));
                }
                Change::Resize(size) if rng.random_bool(share) => {
                    self.synced.resize(size as usize, 0);
                }
                Change::Resize(_) => {}
            }
        }
    }
}

impl Medium {
    fn count_write(&mut self) -> io::Result<()> {
        self.writes += 1;
        match self.fail_from_write {
            Some(first) if self.writes > first => Err(io::Error::other("the disk has failed")),
            _ if self.is_read_only => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
            _ => Ok(()),
        }
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.contents[inode].size()).sum()
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn name(&mut self, inode: Inode, from: Option<&str>, to: Option<&str>) {
        let naming = Naming { inode, from: from.map(Into::into), to: to.map(Into::into) };
        naming.apply(&mut self.names);
        self.unsynced_names.push(naming);
    }

    fn sync_folder(&mut self, prefix: &str) {
        let is_inside = |naming: &mut Naming| {
            let name = naming.to.as_ref().or(naming.from.as_ref());
            name.and_then(|name| name.strip_prefix(prefix)).is_some_and(|rest| !rest.contains('/'))
        };
        for naming in self.unsynced_names.extract_if(.., is_inside) {
            naming.apply(&mut self.synced_names);
        }
        self.free_unnamed();
    }

    fn sync_names(&mut self) {
        self.synced_names = self.names.clone();
        self.unsynced_names.clear();
        self.free_unnamed();
    }

    fn free_unnamed(&mut self) {
        let unsynced = self.unsynced_names.iter().map(|naming| &naming.inode);
        let named: BTreeSet<_> = self.synced_names.values().chain(unsynced).collect();
        self.contents.retain(|inode, content| content.handles > 0 || named.contains(inode));
    }

    fn kill_handles(&mut self) {
        self.crashes += 1;
        self.contents.values_mut().for_each(|content| content.handles = 0);
        (self.fail_from_write, self.fail_next_sync) = (None, false);
    }
}

impl FakeDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Medium {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            contents: BTreeMap::new(),
            next_inode: 0,
            names: Names::new(),
            synced_names: Names::new(),
            unsynced_names: Vec::new(),
            crashes: 0,
            writes: 0,
            bytes_read: 0,
            fail_from_write: None,
            fail_next_sync: false,
            unopenable: None,
            forbidden: None,
            unreadable: None,
            are_reads_failing: false,
            are_syncs_failing: false,
            read_error: EIO,
            capacity_bytes: None,
            is_read_only: false,
            clock_ms: 0,
        })))
    }

    /// A power cut: keeps any subset of the unsynced bytes and directory changes. Ends all
    /// failures but a full disk. Drop the store first, and open it again afterwards.
    pub fn crash(&self) {
        let medium = &mut *self.0.lock();
        for content in medium.contents.values_mut() {
            content.keep_some(&mut medium.rng);
            content.lost = Unsynced::default();
        }
        medium.names = medium.synced_names.clone();
        for naming in &medium.unsynced_names {
            if medium.rng.random_bool(0.5) {
                naming.apply(&mut medium.names);
            }
        }
        medium.kill_handles();
        medium.sync_names();
    }

    /// The process dies and the machine stays up: unsynced changes stay visible, and unsynced.
    pub fn kill(&self) {
        self.0.lock().kill_handles();
    }

    /// Another disk, with what a power cut at this moment would leave of this one.
    pub fn copy(&self) -> Self {
        let mut medium = self.0.lock();
        let mut copy = medium.clone();
        copy.rng = Xoshiro256PlusPlus::seed_from_u64(medium.rng.random());
        (copy.is_read_only, copy.are_reads_failing, copy.are_syncs_failing) = Default::default();
        copy.unreadable = None;
        let copy = Self(Arc::new(Mutex::new(copy)));
        copy.crash();
        copy
    }

    pub fn wipe(&self) {
        let mut medium = self.0.lock();
        medium.names.clear();
        medium.kill_handles();
        medium.sync_names();
    }

    /// Flips one bit in a random file, and says where. Passes over zeros, which are mostly unused.
    pub fn rot(&self) -> Option<(String, u64)> {
        let (name, offset) = {
            let Medium { rng, names, contents, .. } = &mut *self.0.lock();
            let used = |bytes: &[u8]| bytes.iter().rposition(|byte| *byte != 0);
            let files: Vec<_> = names
                .iter()
                .filter_map(|(name, inode)| Some((name, used(&contents[inode].synced)?)))
                .collect();
            let (name, last) = *files.get(rng.random_range(0..files.len().max(1)))?;
            (name.clone(), rng.random_range(0..=last) as u64)
        };
        self.rot_at(&name, offset).then_some((name, offset))
    }

    /// Flips one bit of that byte, if it exists.
    pub fn rot_at(&self, name: &str, offset: u64) -> bool {
        let Medium { rng, names, contents, .. } = &mut *self.0.lock();
        let content = names.get(name).and_then(|inode| contents.get_mut(inode));
        let byte = content.and_then(|content| content.synced.get_mut(offset as usize));
        byte.map(|byte| *byte ^= 1 << rng.random_range(0..8)).is_some()
    }

    /// A write that would take the files past this size fails. None lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// It stays so across crashes.
    pub fn set_read_only(&self, is_read_only: bool) {
        self.0.lock().is_read_only = is_read_only;
    }

    /// The time of every write from now on.
    pub fn set_clock_ms(&self, clock_ms: u64) {
        self.0.lock().clock_ms = clock_ms;
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// The next sync of a file fails, and no later one writes what it lost. As on Linux, reads show
    /// those bytes all the same, until a power cut.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// Opening a file whose name starts so fails with that error, until this is given None.
    pub fn fail_to_open(&self, files: Option<(&str, io::ErrorKind)>) {
        self.0.lock().unopenable = files.map(|(prefix, kind)| (prefix.to_owned(), kind));
    }

    /// That file loses its permissions. Another that takes its name opens.
    pub fn forbid(&self, name: &str) {
        let mut medium = self.0.lock();
        medium.forbidden = medium.inode(name).ok();
    }

    /// Reading that file fails as on a bad cable, whatever it is renamed to, until this is given None.
    pub fn fail_to_read(&self, name: Option<&str>) {
        let mut medium = self.0.lock();
        medium.unreadable = name.and_then(|name| medium.inode(name).ok());
    }

    /// Every file's, also across crashes.
    pub fn set_reads_failing(&self, are_failing: bool) {
        self.0.lock().are_reads_failing = are_failing;
    }

    /// Each as after [`Self::fail_next_sync`], also across crashes.
    pub fn set_syncs_failing(&self, are_failing: bool) {
        self.0.lock().are_syncs_failing = are_failing;
    }

    /// The system's number for the error that such reads give.
    pub fn set_read_error(&self, number: i32) {
        self.0.lock().read_error = number;
    }

    /// Lets `count` more writes, syncs and directory changes through, then fails all until a crash.
    pub fn fail_after_writes(&self, count: u64) {
        let mut medium = self.0.lock();
        medium.fail_from_write = Some(medium.writes.saturating_add(count));
    }

    /// How many writes, syncs and directory changes were tried so far.
    pub fn writes(&self) -> u64 {
        self.0.lock().writes
    }

    pub fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }

    pub(super) fn sync_folder(&self, prefix: &str) -> io::Result<()> {
        let mut medium = self.0.lock();
        medium.count_write()?;
        medium.sync_folder(prefix);
        Ok(())
    }

    fn handle(&self, medium: &mut Medium, inode: Inode) -> Arc<dyn DiskFile> {
        medium.contents.entry(inode).or_default().handles += 1;
        Arc::new(FakeFile { disk: self.clone(), inode, crashes: medium.crashes })
    }
}

impl Disk for FakeDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut medium = self.0.lock();
        medium.count_write()?;
        medium.next_inode += 1;
        let inode = medium.next_inode;
        medium.name(inode, None, Some(name));
        Ok(self.handle(&mut medium, inode))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut medium = self.0.lock();
        let inode = medium.inode(name)?;
        if medium.forbidden == Some(inode) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        if let Some((_, kind)) = medium.unopenable.as_ref().filter(|it| name.starts_with(&it.0)) {
            return Err((*kind).into());
        }
        Ok(self.handle(&mut medium, inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut medium = self.0.lock();
        medium.count_write()?;
        let inode = medium.inode(from)?;
        medium.name(inode, Some(from), Some(to));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut medium = self.0.lock();
        medium.count_write()?;
        let inode = medium.inode(name)?;
        medium.name(inode, Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.sync_folder("")
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        Arc::new(FakeFolder::new(self.clone(), name))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let medium = self.0.lock();
        let free = |capacity: u64| capacity.saturating_sub(medium.used_bytes());
        Ok(medium.capacity_bytes.map_or(u64::MAX, free))
    }

    fn written_ms(&self, name: &str) -> io::Result<u64> {
        let medium = self.0.lock();
        Ok(medium.contents[&medium.inode(name)?].written_ms)
    }

    fn secret(&self) -> u64 {
        self.0.lock().rng.random()
    }
}

struct FakeFile {
    disk: FakeDisk,
    inode: Inode,
    crashes: u64,
}

impl FakeFile {
    fn with<T>(&self, act: impl FnOnce(&mut Medium) -> io::Result<T>) -> io::Result<T> {
        let mut medium = self.disk.0.lock();
        if medium.crashes != self.crashes {
            return Err(io::Error::other("the file was opened before a crash"));
        }
        act(&mut medium)
    }

    fn change(&self, change: Change, end: u64) -> io::Result<()> {
        self.with(|medium| {
            medium.count_write()?;
            let growth = end.saturating_sub(medium.contents[&self.inode].size());
            let overflows = |capacity| growth > 0 && medium.used_bytes() + growth > capacity;
            if medium.capacity_bytes.is_some_and(overflows) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let content = medium.contents.entry(self.inode).or_default();
            content.unsynced.0.push(change);
            content.written_ms = medium.clock_ms;
            Ok(())
        })
    }
}

impl DiskFile for FakeFile {
    fn size(&self) -> io::Result<u64> {
        self.with(|medium| Ok(medium.contents[&self.inode].size()))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.with(|medium| {
            medium.bytes_read += buffer.len() as u64;
            match medium.are_reads_failing || medium.unreadable == Some(self.inode) {
                true => Err(io::Error::from_raw_os_error(medium.read_error)),
                false => medium.contents[&self.inode].read_at(offset, buffer),
            }
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(Change::Write { offset, bytes: bytes.to_vec() }, offset + bytes.len() as u64)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.change(Change::Resize(size), size)
    }

    fn sync(&self) -> io::Result<()> {
        self.with(|medium| {
            medium.count_write()?;
            let content = medium.contents.entry(self.inode).or_default();
            if mem::take(&mut medium.fail_next_sync) || medium.are_syncs_failing {
                content.cache();
                content.keep_some(&mut medium.rng);
                return Err(io::Error::other("the sync failed"));
            }
            content.keep_all();
            Ok(())
        })
    }
}

impl Drop for FakeFile {
    fn drop(&mut self) {
        let _ = self.with(|medium| {
            medium.contents.entry(self.inode).or_default().handles -= 1;
            Ok(())
        });
    }
}
