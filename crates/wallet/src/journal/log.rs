//! A file of commits that are each written twice.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use headwater_book::order_log::{self, Contents, Item};
use headwater_files::{Readers, make_way, replace};
use headwater_format::HeadId;

/// It is full once it has grown by this much, and has doubled.
const GROWTH_BYTES: usize = 16 << 20;

pub struct Log {
    file: File,
    head: HeadId,
    commits: u64,
    room: usize,
}

impl Log {
    /// One that is missing has lost all.
    pub fn read<T: Item>(path: &Path) -> Result<Contents<T>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(order_log::read(&bytes))
    }

    /// Replaces the file. After a failed sync, only bytes that are written again are known to be on the disk.
    pub fn write<T: Item>(path: &Path, head: HeadId, items: &[T]) -> Result<Self> {
        let is_own = Self::read::<T>(path)?.head.is_some();
        make_way(path, || is_own)?;
        Self::replacing(path, head, items)
    }

    /// The same for the file that it has open.
    pub fn renew(&mut self, path: &Path, items: &[impl Item]) -> Result<()> {
        Self::replacing(path, self.head, items).map(|new| *self = new)
    }

    fn replacing(path: &Path, head: HeadId, items: &[impl Item]) -> Result<Self> {
        let bytes = order_log::commit(head, 0, items);
        replace(path, &bytes, Readers::OwnerOnly)?;
        let file = File::options().append(true).open(path)?;
        Ok(Self { file, head, commits: 1, room: GROWTH_BYTES.max(bytes.len()) })
    }

    /// Durable on return.
    pub fn append(&mut self, items: &[impl Item]) -> Result<()> {
        if !items.is_empty() {
            let bytes = order_log::commit(self.head, self.commits, items);
            // One that fails may still be read back, so its number is not used again.
            (self.commits, self.room) = (self.commits + 1, self.room.saturating_sub(bytes.len()));
            self.file.write_all(&bytes)?;
            self.file.sync_data()?;
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.room == 0
    }
}
