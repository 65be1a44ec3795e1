//! A directory on the machine's file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use headwater_files::Readers;
use nix::fcntl::{FcntlArg, fcntl};

use super::{Aligned, Disk, DiskFile};
use crate::files::{IDENTITY, SegmentId};

/// A load makes thousands of reads, and would never finish on a path that fails only some of them.
const READ_TRIES: usize = 16;
const WRITE_POLL: Duration = Duration::from_millis(5);

/// Holds a lock on its directory until dropped.
#[derive(Debug)]
pub struct RealDisk {
    path: PathBuf,
    /// The data folder, which is `path` or lies above it.
    root: PathBuf,
    is_inner: bool,
    /// The folders above it could not be synced, so its own name may not last.
    is_loose: bool,
    /// Of the locked folder, whose handle dies with a network mount.
    place: (u64, u64),
    lock: Arc<File>,
}

fn place_of(folder: fs::Metadata) -> (u64, u64) {
    (folder.dev(), folder.ino())
}

impl RealDisk {
    /// Makes the directory if need be, for this user alone. Fails if another process has it, and waits
    /// for the last write of one that has ended.
    /// One that cannot be written or synced can still be read.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        Self::lock(path).map_err(|error| {
            let text = format!("cannot use the data directory {}: {error}", path.display());
            io::Error::new(error.kind(), text)
        })
    }

    fn lock(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let is_loose = match create_folder(&path) {
            Err(_) if path.is_dir() => true,
            made => made.map(|()| false)?,
        };
        let directory = File::open(&path)?;
        if !directory.metadata()?.is_dir() {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        directory.try_lock().map_err(|error| match error {
            TryLockError::Error(error) => error,
            TryLockError::WouldBlock => io::Error::new(
                io::ErrorKind::ResourceBusy,
                "another process is using it; stop that one, or give this one its own directory",
            ),
        })?;
        await_late_writes(&path);
        let (place, lock) = (place_of(directory.metadata()?), Arc::new(directory));
        Ok(Self { root: path.clone(), path, is_inner: false, is_loose, place, lock })
    }

    /// While a mount is away its files seem to be missing, and new ones would land beneath it. One that
    /// was mounted anew may have other numbers, but has its identity.
    fn require_folder(&self) -> io::Result<()> {
        let found = fs::metadata(&self.root).map(place_of).ok();
        if found == Some(self.place) || self.root.join(IDENTITY).exists() {
            return Ok(());
        }
        let text = format!("the data directory {} has gone away", self.root.display());
        Err(io::Error::new(io::ErrorKind::NotConnected, text))
    }

    fn file(&self, name: &str, new: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create_new(new).mode(0o600);
        Ok(Arc::new(RealFile::new(options.open(self.path.join(name))?, None)))
    }
}

/// On a byte that no file has, as some network mounts enforce locks.
fn lock_of_writer(kind: i32) -> libc::flock {
    let (l_type, l_whence) = (kind as _, libc::SEEK_SET as _);
    libc::flock { l_type, l_whence, l_start: 1 << 62, l_len: 1, l_pid: 0 }
}

/// A write through io_uring can outlast its process, and so that one's lock on the folder. But it keeps
/// its own handle open, and that has a lock too. A file that cannot be asked is left to the recovery.
fn await_late_writes(folder: &Path) {
    let is_written = |file: &File| {
        let mut lock = lock_of_writer(libc::F_WRLCK);
        fcntl(file, FcntlArg::F_OFD_GETLK(&mut lock)).is_ok() && lock.l_type != libc::F_UNLCK as i16
    };
    let names = list_names(folder, false).unwrap_or_default();
    let logs = names.iter().filter(|name| SegmentId::from_log_name(name).is_some());
    for file in logs.filter_map(|name| File::open(folder.join(name)).ok()) {
        while is_written(&file) {
            std::thread::sleep(WRITE_POLL);
        }
    }
}

/// The error's kind tells a mistake in the configuration from a broken disk.
fn create_folder(path: &Path) -> io::Result<()> {
    headwater_files::create_folder(path, Readers::OwnerOnly)
        .map_err(|error| error.downcast().unwrap_or_else(io::Error::other))
}

/// An inner directory is made only with its first file.
pub(super) fn list_names(path: &Path, is_inner: bool) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    if is_inner && !path.try_exists()? {
        return Ok(names);
    }
    for entry in fs::read_dir(path)? {
        names.extend(entry?.file_name().into_string());
    }
    names.sort();
    Ok(names)
}

pub(super) fn written_ms(path: &Path) -> io::Result<u64> {
    let since = fs::metadata(path)?.modified()?.duration_since(UNIX_EPOCH);
    Ok(since.map_or(0, |since| since.as_millis() as u64))
}

impl Disk for RealDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.require_folder()?;
        list_names(&self.path, self.is_inner)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.require_folder()?;
        match self.file(name, true) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.is_inner => {
                create_folder(&self.path).and_then(|()| self.file(name, true))
            }
            // Emptying the old file would empty it under its other names too.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                self.remove(name).and_then(|()| self.file(name, true))
            }
            other => other,
        }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let open = || {
            self.file(name, false).or_else(|why| RealFile::for_reading(&self.path.join(name), why))
        };
        // The mount may have come back in between.
        open().or_else(|_| self.require_folder().and_then(|()| open()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        fs::remove_file(&path)
            .or_else(|error| if path.is_dir() { fs::remove_dir(path) } else { Err(error) })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.require_folder()?;
        if self.is_loose { create_folder(&self.path) } else { File::open(&self.path)?.sync_all() }
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        let (path, lock) = (self.path.join(name), self.lock.clone());
        Arc::new(Self {
            path,
            root: self.root.clone(),
            is_inner: true,
            is_loose: self.is_loose,
            place: self.place,
            lock,
        })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space =
            rustix::fs::statvfs(&self.path).or_else(|_| rustix::fs::fstatvfs(&self.lock))?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn written_ms(&self, name: &str) -> io::Result<u64> {
        written_ms(&self.path.join(name))
    }

    fn secret(&self) -> u64 {
        rand::random()
    }

    fn is_linked(&self, name: &str) -> io::Result<bool> {
        let file = fs::symlink_metadata(self.path.join(name))?;
        Ok(file.is_symlink() || file.nlink() > 1)
    }
}

pub(super) struct RealFile {
    file: File,
    /// Why it is open only for reading.
    refusal: Option<io::Error>,
    direct: OnceLock<Option<File>>,
    durable: OnceLock<Option<Arc<File>>>,
}

impl RealFile {
    fn new(file: File, refusal: Option<io::Error>) -> Self {
        Self { file, refusal, direct: OnceLock::new(), durable: OnceLock::new() }
    }

    /// Another handle, whose writes pass the system's cache. The file may have been renamed since.
    fn open_direct(&self, flags: i32) -> Option<File> {
        let path = format!("/proc/self/fd/{}", self.writable().ok()?.as_raw_fd());
        OpenOptions::new()
            .read(true)
            .write(true)
            .custom_flags(flags | libc::O_DIRECT)
            .open(path)
            .ok()
    }

    fn is_cached(&self, offset: u64) -> bool {
        let (mut byte, flags) = ([0], rustix::io::ReadWriteFlags::NOWAIT);
        rustix::io::preadv2(&self.file, &mut [io::IoSliceMut::new(&mut byte)], offset, flags)
            .is_ok()
    }

    pub fn for_reading(path: &Path, refusal: io::Error) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Self::new(File::open(path)?, Some(refusal))))
    }

    fn writable(&self) -> io::Result<&File> {
        let again = |why: &io::Error| Err(io::Error::new(why.kind(), why.to_string()));
        self.refusal.as_ref().map_or(Ok(&self.file), again)
    }
}

impl DiskFile for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let read = self.file.read_exact_at(buffer, offset);
        (1..READ_TRIES)
            .fold(read, |read, _| read.or_else(|_| self.file.read_exact_at(buffer, offset)))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.writable()?.write_all_at(bytes, offset)
    }

    fn write_blocks(&self, offset: u64, blocks: &Aligned) -> io::Result<()> {
        let direct = self.direct.get_or_init(|| self.open_direct(0)).as_ref();
        match direct.map(|file| file.write_all_at(blocks.as_ref(), offset)) {
            Some(Ok(())) => Ok(()),
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => Err(error),
            // The file system has no direct writes, or wants larger blocks.
            _ => self.write_at(offset, blocks.as_ref()),
        }
    }

    fn read_blocks(&self, offset: u64, length: usize) -> io::Result<Aligned> {
        let mut blocks = Aligned::zeros(length);
        let direct = self.direct.get_or_init(|| self.open_direct(0)).as_ref();
        let direct = direct.filter(|_| !self.is_cached(offset + length as u64 / 2));
        let read = direct.and_then(|file| file.read_at(blocks.as_mut(), offset).ok());
        if read.is_none_or(|read| read < length) {
            self.read_at(offset, &mut blocks.as_mut()[..length])?;
        }
        Ok(blocks)
    }

    fn durable_handle(&self) -> Option<Arc<File>> {
        // See `await_late_writes`.
        let lock = lock_of_writer(libc::F_RDLCK);
        let is_locked = |file: &File| fcntl(file, FcntlArg::F_OFD_SETLK(&lock)).is_ok();
        let open = || self.open_direct(libc::O_DSYNC).filter(is_locked).map(Arc::new);
        self.durable.get_or_init(open).clone()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.writable()?.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.writable()?.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self) {
        // Only advice.
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }
}
