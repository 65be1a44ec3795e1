//! A log: one block for each write.
//!
//! Each block's checksum depends on the one before, also from log to log. So what is read is always
//! all writes up to some point. The file starts with how much of it has been synced, which tells
//! damage from a write that a crash has torn.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use headwater_store::{Disk, DiskFile};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::block::{self, Packed};
use crate::damaged;

pub const SUFFIX: &str = ".log";
const HEADER_BYTES: u64 = 16;

pub struct Log {
    pub number: u64,
    file: Arc<dyn DiskFile>,
    /// Where the next block goes, and the checksum of the last.
    tip: Mutex<(u64, u64)>,
    /// What this process has synced. It is held during a sync.
    synced: Mutex<Option<u64>>,
}

pub fn name(number: u64) -> String {
    format!("{number}{SUFFIX}")
}

fn header(synced: u64) -> Vec<u8> {
    [synced, xxh3_64(&synced.to_le_bytes())].map(u64::to_le_bytes).concat()
}

impl Log {
    /// Also returns the rows of each write that follows `chain`. It is made if it is missing.
    pub fn open(
        folder: &dyn Disk,
        number: u64,
        mut chain: u64,
    ) -> io::Result<(Self, Vec<Vec<u8>>)> {
        let file = match folder.open(&name(number)) {
            Err(error) if error.kind() == ErrorKind::NotFound => folder.create(&name(number)),
            file => file,
        }?;
        let bytes = file.read_vec(0, file.size()? as usize)?;
        let (mut end, mut writes) = (HEADER_BYTES, Vec::new());
        while let Some(block) =
            bytes.get(end as usize..).and_then(|it| Packed::at_start_of(it, chain))
        {
            writes.push(block.rows()?);
            (end, chain) = (end + block.length(), block.checksum);
        }
        // A crash can tear the header too, which then says nothing.
        let synced = bytes.first_chunk().map(|it| u64::from_le_bytes(*it));
        if synced.is_some_and(|it| bytes.starts_with(&header(it)) && it > end) {
            return Err(damaged(format!("{} fails its checksum at byte {end}", name(number))));
        }
        if bytes.len() as u64 > end {
            file.resize(end)?;
        }
        Ok((Self { number, file, tip: (end, chain).into(), synced: None.into() }, writes))
    }

    /// Nothing more must be added to this one.
    pub fn next(&self, folder: &dyn Disk) -> io::Result<Self> {
        let (log, writes) = Self::open(folder, self.number + 1, self.chain())?;
        assert!(writes.is_empty(), "a start reads every log that there is");
        Ok(log)
    }

    pub fn chain(&self) -> u64 {
        self.tip.lock().1
    }

    /// One thread at a time.
    pub fn append(&self, rows: &[u8]) -> io::Result<()> {
        let ((end, chain), mut bytes) = (*self.tip.lock(), Vec::new());
        let chain = block::pack(rows, chain, &mut bytes);
        self.file.write_at(end, &bytes)?;
        *self.tip.lock() = (end + bytes.len() as u64, chain);
        Ok(())
    }

    /// The logs before it must have been synced.
    pub fn sync(&self, folder: &dyn Disk) -> io::Result<()> {
        let mut synced = self.synced.lock();
        let end = self.tip.lock().0;
        if *synced != Some(end) {
            self.file.sync()?;
            if synced.is_none() {
                folder.sync_directory()?;
            }
            self.file.write_at(0, &header(end))?;
            *synced = Some(end);
        }
        Ok(())
    }
}
