//! An append-only file of checksummed records, locked against a second process.
//!
//! The file starts with a magic string and a length that is known to be synced. Bad bytes beyond
//! that length are a torn tail, and are cut off. Bad bytes before it are damage: cutting there
//! would erase blocks that followers have seen.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use headwater_files::{Readers, write_new};

const MAGIC: &[u8; 16] = b"headwater chain1";
const HEADER_BYTES: u64 = 24;
const CHECKSUM_BYTES: usize = 8;
const FRAME_BYTES: usize = 4 + CHECKSUM_BYTES;

pub(crate) struct Journal {
    file: File,
    len: u64,
}

impl Journal {
    /// Makes the file whole, with its first record, or not at all.
    pub fn create(path: &Path, first: &[u8]) -> anyhow::Result<()> {
        let frame = frame(first)?;
        let len = HEADER_BYTES + frame.len() as u64;
        write_new(path, [&MAGIC[..], &len.to_le_bytes(), &frame].concat(), Readers::Anyone)
    }

    /// Passes each record to `replay`, in order.
    pub fn open(
        path: &Path,
        mut replay: impl FnMut(&[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        file.try_lock().context("another ledger process is using it")?;
        let mut reader = BufReader::new(&file);
        let (mut magic, mut synced_len) = ([0; MAGIC.len()], [0; 8]);
        let header = reader.read_exact(&mut magic).and(reader.read_exact(&mut synced_len));
        ensure!(header.is_ok() && magic == *MAGIC, "it is not a ledger's journal of this version");

        let mut len = HEADER_BYTES;
        while let Some(record) = read_record(&mut reader)? {
            replay(&record).with_context(|| format!("cannot replay the record at byte {len}"))?;
            len += (FRAME_BYTES + record.len()) as u64;
        }
        ensure!(
            len >= u64::from_le_bytes(synced_len),
            "it is damaged at byte {len}; restore it from a copy, or start a new ledger"
        );
        file.set_len(len)?;
        let mut journal = Self { file, len };
        // A killed process may have written records that it never synced.
        journal.sync()?;
        Ok(journal)
    }

    /// Survives the process at once, and a power cut after [`Self::sync`].
    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let frame = frame(record)?;
        self.file.write_all_at(&frame, self.len)?;
        self.len += frame.len() as u64;
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.file.write_all_at(&self.len.to_le_bytes(), MAGIC.len() as u64)
    }
}

fn checksum(record: &[u8]) -> [u8; CHECKSUM_BYTES] {
    std::array::from_fn({
        let hash = blake3::hash(record);
        move |index| hash.as_bytes()[index]
    })
}

fn frame(record: &[u8]) -> io::Result<Vec<u8>> {
    let len = u32::try_from(record.len()).map_err(io::Error::other)?;
    Ok([&len.to_le_bytes()[..], &checksum(record), record].concat())
}

/// None at the end of the whole records.
fn read_record(reader: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let (mut len, mut expected) = ([0; 4], [0; CHECKSUM_BYTES]);
    match reader.read_exact(&mut len).and_then(|()| reader.read_exact(&mut expected)) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        other => other?,
    }
    let mut record = Vec::new();
    reader.take(u32::from_le_bytes(len).into()).read_to_end(&mut record)?;
    Ok((checksum(&record) == expected).then_some(record))
}
