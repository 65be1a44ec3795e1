//! A file of commits that are each written twice.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use headwater_book::order_log::{self, Contents, Item};
use headwater_files::{Readers, make_way, replace};
use headwater_format::HeadId;

/// It is full once it has grown by this much, and has doubled.
const GROWTH_BYTES: usize = 6 << 20;
/// A sync is quicker if the file does not grow. So one that gets many small commits grows ahead.
const PADDING_BYTES: usize = 128 << 10;
const PADDED_FROM_COMMIT: u64 = 256;

pub struct Log {
    file: File,
    head: HeadId,
    commits: u64,
    room: usize,
    /// Of the commits, and of the file.
    end: u64,
    length: u64,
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
        let log = Self::replacing(path, head, items)?;
        // Most of these may have ended, so a file that is often opened must still become full.
        Ok(Self { room: GROWTH_BYTES.saturating_sub(log.end as usize), ..log })
    }

    /// The same for the file that it has open.
    pub fn renew(&mut self, path: &Path, items: &[impl Item]) -> Result<()> {
        Self::replacing(path, self.head, items).map(|new| *self = new)
    }

    fn replacing(path: &Path, head: HeadId, items: &[impl Item]) -> Result<Self> {
        let bytes = order_log::commit(head, 0, items);
        replace(path, &bytes, Readers::OwnerOnly)?;
        let file = File::options().write(true).open(path)?;
        let (room, end) = (GROWTH_BYTES.max(bytes.len()), bytes.len() as u64);
        Ok(Self { file, head, commits: 1, room, end, length: end })
    }

    /// Durable on return.
    pub fn append(&mut self, items: &[impl Item]) -> Result<()> {
        if !items.is_empty() {
            let mut bytes = order_log::commit(self.head, self.commits, items);
            // One that fails may still be read back, so its number is not used again.
            (self.commits, self.room) = (self.commits + 1, self.room.saturating_sub(bytes.len()));
            let start = self.end;
            self.end += bytes.len() as u64;
            if self.end > self.length && self.commits > PADDED_FROM_COMMIT {
                bytes.resize(bytes.len().max(PADDING_BYTES), order_log::PADDING);
            }
            self.length = self.length.max(start + bytes.len() as u64);
            self.file.write_all_at(&bytes, start)?;
            self.file.sync_data()?;
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn file(&mut self) -> &mut File {
        &mut self.file
    }

    pub fn is_full(&self) -> bool {
        self.room == 0
    }
}
