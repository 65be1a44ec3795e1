//! A directory that must stay as it is, such as a backup or another process's.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::real::{RealFile, list_names, written_ms};
use super::{Disk, DiskFile};

/// Takes no lock, and refuses every change.
pub struct ReadOnlyDisk {
    path: PathBuf,
    is_inner: bool,
}

impl ReadOnlyDisk {
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), is_inner: false }
    }
}

fn refused<T>() -> io::Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for ReadOnlyDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        list_names(&self.path, self.is_inner)
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn DiskFile>> {
        refused()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        RealFile::for_reading(&self.path.join(name), ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refused()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refused()
    }

    fn sync_directory(&self) -> io::Result<()> {
        refused()
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        Arc::new(Self { path: self.path.join(name), is_inner: true })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn written_ms(&self, name: &str) -> io::Result<u64> {
        written_ms(&self.path.join(name))
    }

    fn secret(&self) -> u64 {
        rand::random()
    }
}
