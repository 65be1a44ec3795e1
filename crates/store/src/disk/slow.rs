//! Makes a real disk slow, and makes `kill -9` as bad as a power cut. For benchmarks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs::File, io, thread, time::Duration};

use parking_lot::Mutex;

use super::unsynced::{Change, Unsynced};
use super::{Aligned, Disk, DiskFile};

/// Keeps each open file's writes in this process until they are synced, and delays every sync.
#[derive(Clone)]
pub struct SlowDisk {
    inner: Arc<dyn Disk>,
    delay: Arc<Delay>,
}

#[derive(Default)]
struct Delay {
    microseconds: AtomicU64,
}

impl Delay {
    fn wait(&self) {
        thread::sleep(Duration::from_micros(self.microseconds.load(Ordering::Relaxed)));
    }
}

impl SlowDisk {
    pub fn new(inner: Arc<dyn Disk>) -> Self {
        Self { inner, delay: Arc::default() }
    }

    /// Applies at once, to every clone and every open file.
    pub fn set_sync_delay(&self, delay: Duration) {
        let microseconds = delay.as_micros().try_into().unwrap_or(u64::MAX);
        self.delay.microseconds.store(microseconds, Ordering::Relaxed);
    }

    fn wrap(&self, inner: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(SlowFile { inner, delay: self.delay.clone(), held: Mutex::default() })
    }
}

impl Disk for SlowDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(self.inner.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(self.inner.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.delay.wait();
        self.inner.sync_directory()
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        Arc::new(Self { inner: self.inner.folder(name), delay: self.delay.clone() })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }

    fn written_ms(&self, name: &str) -> io::Result<u64> {
        self.inner.written_ms(name)
    }

    fn secret(&self) -> u64 {
        self.inner.secret()
    }

    fn is_linked(&self, name: &str) -> io::Result<bool> {
        self.inner.is_linked(name)
    }
}

struct SlowFile {
    inner: Arc<dyn DiskFile>,
    delay: Arc<Delay>,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    changes: Unsynced,
    /// The only change is a [`DiskFile::write_blocks`].
    is_direct: bool,
}

impl SlowFile {
    fn write_through(&self, held: &mut Held) -> io::Result<()> {
        let is_direct = std::mem::take(&mut held.is_direct);
        held.changes.0.drain(..).try_for_each(|change| match change {
            Change::Write { offset, bytes } if is_direct => {
                self.inner.write_blocks(offset, &Aligned::padded(&bytes))
            }
            Change::Write { offset, bytes } => self.inner.write_at(offset, &bytes),
            Change::Resize(size) => self.inner.resize(size),
        })
    }

    fn hold(&self, change: Change) -> io::Result<()> {
        let mut held = self.held.lock();
        held.is_direct = false;
        held.changes.0.push(change);
        Ok(())
    }
}

impl DiskFile for SlowFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.held.lock().changes.size(self.inner.size()?))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let held = self.held.lock();
        if held.changes.0.is_empty() {
            drop(held);
            return self.inner.read_at(offset, buffer);
        }
        let read_synced = |part: &mut [u8]| self.inner.read_at(offset, part);
        held.changes.read_at(offset, buffer, self.inner.size()?, read_synced)
    }

    fn read_blocks(&self, offset: u64, length: usize) -> io::Result<Aligned> {
        let is_synced = self.held.lock().changes.0.is_empty();
        match is_synced {
            true => self.inner.read_blocks(offset, length),
            false => Ok(Aligned::padded(&self.read_vec(offset, length)?)),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.hold(Change::Write { offset, bytes: bytes.to_vec() })
    }

    /// Only the newest is held, as in a drive's own small cache. So a missing sync still loses
    /// data, but a checkpoint does not pile up for one burst that stalls every log on the drive.
    fn write_blocks(&self, offset: u64, blocks: &Aligned) -> io::Result<()> {
        let mut held = self.held.lock();
        if held.is_direct {
            self.write_through(&mut held)?;
        }
        held.is_direct = held.changes.0.is_empty();
        held.changes.0.push(Change::Write { offset, bytes: blocks.as_ref().to_vec() });
        Ok(())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.hold(Change::Resize(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.delay.wait();
        self.write_through(&mut self.held.lock())?;
        self.inner.sync()
    }

    fn uncache(&self) {
        self.inner.uncache();
    }

    /// Such a write leaves nothing for a kill to lose, but cannot be slowed.
    fn durable_handle(&self) -> Option<Arc<File>> {
        let is_quick = self.delay.microseconds.load(Ordering::Relaxed) == 0;
        self.inner.durable_handle().filter(|_| is_quick && self.held.lock().changes.0.is_empty())
    }
}

impl Drop for SlowFile {
    fn drop(&mut self) {
        // Closing a file loses nothing. A failure here is one that no sync was asked to report.
        let _ = self.write_through(&mut self.held.lock());
    }
}
