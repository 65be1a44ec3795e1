//! The little that the store asks of a file system.

mod aligned;
mod fake;
mod fake_folder;
mod read_only;
mod real;
mod slow;
mod unsynced;

use std::{fs::File, io, sync::Arc};

pub use aligned::Aligned;
pub use fake::FakeDisk;
pub use read_only::ReadOnlyDisk;
pub use real::RealDisk;
pub use slow::SlowDisk;

/// One directory. A crash may undo any change to it since the last [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// An empty file, in place of any with that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// A file, or an empty folder.
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    /// A directory inside this one. It is made with its first file.
    fn folder(&self, name: &str) -> Arc<dyn Disk>;
    fn free_bytes(&self) -> io::Result<u64>;
    /// When that file was last written, by this machine's clock.
    fn written_ms(&self, name: &str) -> io::Result<u64>;
    /// A number that nobody outside this machine can guess.
    fn secret(&self) -> u64;

    /// Whether the file has another name too, as in a backup made of links. It must not change then.
    fn is_linked(&self, _name: &str) -> io::Result<bool> {
        Ok(false)
    }
}

/// A crash may undo any byte written since the last [`DiskFile::sync`].
pub trait DiskFile: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn resize(&self, size: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    /// Like [`Self::write_at`], at a multiple of a block. They go to the disk now, and past the system's
    /// cache, if the file system allows. So they do not pile up for one burst at the next sync.
    fn write_blocks(&self, offset: u64, blocks: &Aligned) -> io::Result<()> {
        self.write_at(offset, blocks.as_ref())
    }

    /// So many bytes from a multiple of a block on. The system's cache gives them if it has them, and
    /// else is passed by.
    fn read_blocks(&self, offset: u64, length: usize) -> io::Result<Aligned> {
        let mut blocks = Aligned::zeros(length);
        self.read_at(offset, &mut blocks.as_mut()[..length]).map(|()| blocks)
    }

    /// A handle for [`Aligned`] writes, each of which is durable when it ends. Only the first call
    /// touches the disk.
    fn durable_handle(&self) -> Option<Arc<File>> {
        None
    }

    /// Says that it will not be read soon, so the system may reuse the memory that holds it.
    fn uncache(&self) {}

    fn read_vec(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }
}
