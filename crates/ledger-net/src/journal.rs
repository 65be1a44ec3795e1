//! An append-only file of checksummed records, locked against a second process.
//!
//! The file starts with a magic string and a length that is known to be synced. Bad bytes beyond
//! that length are a torn tail, and are cut off. Bad bytes before it are damage: cutting there
//! would erase blocks that subscribers have seen.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use headwater_files::{Readers, write_new};

const MAGIC: &[u8; 16] = b"headwater chain1";
pub(crate) const HEADER_BYTES: u64 = 24;
const CHECKSUM_BYTES: usize = 8;
const FRAME_BYTES: usize = 4 + CHECKSUM_BYTES;

/// What a journal needs of its file.
pub(crate) trait Storage: FileExt {
    fn set_len(&self, len: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

impl Storage for File {
    fn set_len(&self, len: u64) -> io::Result<()> {
        File::set_len(self, len)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

pub(crate) struct Journal<S = File> {
    file: S,
    len: u64,
}

impl Journal {
    /// Makes the file whole, with its first record, or not at all.
    pub fn create(path: &Path, first: &[u8]) -> anyhow::Result<()> {
        write_new(path, new_file(first)?, Readers::Anyone)
    }

    /// It must be replayed before anything is appended.
    pub fn lock(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        file.try_lock().context("another ledger process is using it")?;
        Ok(Self { file, len: HEADER_BYTES })
    }

    fn reader_at(&self, offset: u64) -> io::Result<BufReader<File>> {
        let mut file = self.file.try_clone()?;
        file.seek(SeekFrom::Start(offset))?;
        Ok(BufReader::new(file))
    }

    /// Passes each record from the byte `from` on to `replay`, in order, with its end if that is durable.
    pub fn replay(
        &mut self,
        from: u64,
        replay: impl FnMut(&[u8], Option<u64>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut header = Vec::new();
        self.reader_at(0)?.take(HEADER_BYTES).read_to_end(&mut header)?;
        self.len = from;
        self.recover(header.chain(self.reader_at(from)?), replay)
    }
}

impl<S: Storage> Journal<S> {
    /// `reader` reads the file's header, and then from the present position on.
    fn recover(
        &mut self,
        mut reader: impl Read,
        mut replay: impl FnMut(&[u8], Option<u64>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut magic, mut synced_len) = ([0; MAGIC.len()], [0; 8]);
        let header = reader.read_exact(&mut magic).and(reader.read_exact(&mut synced_len));
        ensure!(header.is_ok() && magic == *MAGIC, "it is not a ledger's journal of this version");
        let synced_len = u64::from_le_bytes(synced_len);

        while let Some(record) = read_record(&mut reader)? {
            let (at, end) = (self.len, self.len + (FRAME_BYTES + record.len()) as u64);
            replay(&record, (at < synced_len).then_some(end))
                .with_context(|| format!("cannot replay the record at byte {at}"))?;
            if at < synced_len {
                self.len = end;
            } else {
                // A failed sync leaves its pages in the cache, marked clean. Only writing them
                // again gets them to the disk.
                self.append(&record)?;
            }
        }
        let len = self.len;
        ensure!(
            len >= synced_len,
            "it is damaged at byte {len}; restore it from a copy, or start a new ledger"
        );
        self.file.set_len(len)?;
        Ok(self.sync()?)
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// Survives the process at once, and a power cut after [`Self::sync`].
    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let frame = frame(record)?;
        self.file.write_all_at(&frame, self.len)?;
        self.len += frame.len() as u64;
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        self.file.write_all_at(&self.len.to_le_bytes(), MAGIC.len() as u64)
    }
}

/// Reads the records that were durable when it began, beside the process that appends more.
pub(crate) struct Scrub(io::Take<BufReader<File>>);

impl Scrub {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let (mut magic, mut synced_len) = ([0; MAGIC.len()], [0; 8]);
        reader.read_exact(&mut magic).and(reader.read_exact(&mut synced_len))?;
        Ok(Self(reader.take(u64::from_le_bytes(synced_len).saturating_sub(HEADER_BYTES))))
    }

    /// The bytes that the record takes, or None at the end. It keeps none, as its length may be damaged.
    pub fn check_next(&mut self) -> io::Result<Option<u64>> {
        if self.0.limit() == 0 {
            return Ok(None);
        }
        let (mut len, mut expected) = ([0; 4], [0; CHECKSUM_BYTES]);
        self.0.read_exact(&mut len).and(self.0.read_exact(&mut expected))?;
        let len = u64::from(u32::from_le_bytes(len));
        let hash = blake3::Hasher::new().update_reader((&mut self.0).take(len))?.finalize();
        match hash.as_bytes().starts_with(&expected) {
            true => Ok(Some(FRAME_BYTES as u64 + len)),
            false => Err(io::Error::other("it fails its checksum")),
        }
    }
}

fn new_file(first: &[u8]) -> io::Result<Vec<u8>> {
    let frame = frame(first)?;
    let len = HEADER_BYTES + frame.len() as u64;
    Ok([&MAGIC[..], &len.to_le_bytes(), &frame].concat())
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

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    /// A file behind a cache that, as on Linux, forgets what was dirty when a sync fails.
    #[derive(Default)]
    struct CachedFile {
        cache: RefCell<Vec<u8>>,
        dirty: RefCell<Vec<usize>>,
        disk: RefCell<Vec<u8>>,
        fails_next_sync: Cell<bool>,
    }

    impl FileExt for &CachedFile {
        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<usize> {
            Err(io::ErrorKind::Unsupported.into())
        }

        fn write_at(&self, bytes: &[u8], at: u64) -> io::Result<usize> {
            let (mut cache, range) =
                (self.cache.borrow_mut(), at as usize..at as usize + bytes.len());
            let len = cache.len().max(range.end);
            cache.resize(len, 0);
            cache[range.clone()].copy_from_slice(bytes);
            self.dirty.borrow_mut().extend(range);
            Ok(bytes.len())
        }
    }

    impl Storage for &CachedFile {
        fn set_len(&self, len: u64) -> io::Result<()> {
            self.cache.borrow_mut().resize(len as usize, 0);
            Ok(())
        }

        fn sync(&self) -> io::Result<()> {
            let (cache, mut disk) = (self.cache.borrow(), self.disk.borrow_mut());
            let dirty = self.dirty.take();
            if self.fails_next_sync.take() {
                return Err(io::Error::other("the disk failed"));
            }
            disk.resize(cache.len(), 0);
            dirty.into_iter().for_each(|at| disk[at] = cache[at]);
            Ok(())
        }
    }

    fn start(file: &CachedFile) -> (Journal<&CachedFile>, Vec<Vec<u8>>) {
        let (bytes, mut records) = (file.cache.borrow().clone(), Vec::new());
        let mut journal = Journal { file, len: HEADER_BYTES };
        let recovered = journal.recover(&bytes[..], |record, _| {
            records.push(record.to_vec());
            Ok(())
        });
        recovered.unwrap();
        (journal, records)
    }

    #[test]
    fn what_a_start_replays_after_a_failed_sync_outlasts_a_power_cut() {
        let file = &CachedFile::default();
        file.write_at(&new_file(b"first").unwrap(), 0).unwrap();
        file.sync().unwrap();
        let (mut journal, _) = start(file);
        journal.append(b"second").unwrap();
        file.fails_next_sync.set(true);
        journal.sync().unwrap_err();

        let (mut journal, _) = start(file);
        journal.append(b"third").unwrap();
        journal.sync().unwrap();
        file.cache.replace(file.disk.borrow().clone());
        assert_eq!(start(file).1, [&b"first"[..], b"second", b"third"]);
    }
}
