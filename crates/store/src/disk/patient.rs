//! Waits out a disk's passing read errors.
//!
//! The store takes a file that it cannot read for lost, and drops what rests on it. Peers may have
//! no other copy.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Disk, DiskFile};
use crate::is_read_error;

/// The pauses double from a millisecond to half a second, and come to about 10 s.
const PAUSES: u32 = 28;
const DOUBLINGS: u32 = 9;
/// After errors that lasted, no read waits for this long. A file may have thousands of bad blocks.
const IMPATIENT_FOR: Duration = Duration::from_secs(60);

/// Inner folders are left as they are: history sets a part aside, and takes it back.
pub struct PatientDisk {
    inner: Arc<dyn Disk>,
    patience: Arc<Patience>,
}

struct Patience {
    pause: Box<dyn Fn(Duration) + Send + Sync>,
    gave_up_at: Mutex<Option<Instant>>,
}

impl Patience {
    fn read<T>(&self, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        for pauses in 0..PAUSES {
            match read() {
                Err(error) if is_read_error(&error) && !self.has_given_up() => {
                    (self.pause)(Duration::from_millis(1 << pauses.min(DOUBLINGS)))
                }
                other => return other,
            }
        }
        read().inspect_err(|_| *self.gave_up_at.lock() = Some(Instant::now()))
    }

    fn has_given_up(&self) -> bool {
        self.gave_up_at.lock().is_some_and(|at| at.elapsed() < IMPATIENT_FOR)
    }
}

impl PatientDisk {
    pub fn new(inner: Arc<dyn Disk>, pause: impl Fn(Duration) + Send + Sync + 'static) -> Self {
        let patience = Patience { pause: Box::new(pause), gave_up_at: Mutex::default() };
        Self { inner, patience: Arc::new(patience) }
    }

    /// For when errors that had lasted have passed.
    pub fn renew_patience(&self) {
        *self.patience.gave_up_at.lock() = None;
    }
}

impl Disk for PatientDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.inner.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let inner = self.patience.read(|| self.inner.open(name))?;
        Ok(Arc::new(PatientFile { inner, patience: self.patience.clone() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        self.inner.folder(name)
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

struct PatientFile {
    inner: Arc<dyn DiskFile>,
    patience: Arc<Patience>,
}

impl DiskFile for PatientFile {
    fn size(&self) -> io::Result<u64> {
        self.patience.read(|| self.inner.size())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.patience.read(|| self.inner.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.inner.resize(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn uncache(&self) {
        self.inner.uncache()
    }
}
