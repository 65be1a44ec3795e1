//! A folder of a fake disk, which lists its files under their paths.

use std::{io, sync::Arc};

use super::{Disk, DiskFile, FakeDisk};

pub struct FakeFolder {
    disk: FakeDisk,
    prefix: String,
}

impl FakeFolder {
    pub fn new(disk: FakeDisk, path: &str) -> Self {
        Self { disk, prefix: format!("{path}/") }
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Disk for FakeFolder {
    fn list(&self) -> io::Result<Vec<String>> {
        let paths = self.disk.list()?;
        Ok(paths
            .iter()
            .filter_map(|path| path.strip_prefix(&self.prefix))
            .map(Into::into)
            .collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.create(&self.path(name))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open(&self.path(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.path(from), &self.path(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(&self.path(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_folder(&self.prefix)
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        self.disk.folder(&self.path(name))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn written_ms(&self, name: &str) -> io::Result<u64> {
        self.disk.written_ms(&self.path(name))
    }

    fn secret(&self) -> u64 {
        self.disk.secret()
    }
}
