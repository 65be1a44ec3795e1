//! Blocks: some rows, compressed, behind their length and a checksum.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use headwater_store::{Disk, DiskFile};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::damaged;

/// A block of a file is ended once its rows have so many bytes.
pub const FULL_BYTES: usize = 4096;
/// A length that is damaged must not take all memory.
const MOST_BYTES: u64 = 256 << 20;
const HEADER_BYTES: usize = 4 + 8;
const ROW_HEADER_BYTES: usize = 2 + 4;
const WRITE_BYTES: usize = 256 << 10;
/// A long write is synced in such steps, or it would hold up others' syncs at its end.
const SYNC_BYTES: u64 = 4 << 20;

pub fn room(key: &[u8], value: &[u8]) -> usize {
    ROW_HEADER_BYTES + key.len() + value.len()
}

/// The value is given in parts.
pub fn push_row(rows: &mut Vec<u8>, key: &[u8], value: &[&[u8]]) {
    let value_bytes: usize = value.iter().map(|it| it.len()).sum();
    rows.extend(u16::try_from(key.len()).expect("keys are short").to_le_bytes());
    rows.extend(u32::try_from(value_bytes).expect("values are short").to_le_bytes());
    rows.extend_from_slice(key);
    value.iter().for_each(|it| rows.extend_from_slice(it));
}

/// Its key and value, and where the next begins. None at the end.
pub fn row_at(rows: &[u8], at: usize) -> Option<(&[u8], &[u8], usize)> {
    let ([a, b, length @ ..], rest) = rows.get(at..)?.split_first_chunk::<ROW_HEADER_BYTES>()?;
    let (key, rest) = rest.split_at_checked(u16::from_le_bytes([*a, *b]).into())?;
    let value = rest.get(..u32::from_le_bytes(*length) as usize)?;
    Some((key, value, at + room(key, value)))
}

/// Returns its checksum.
pub fn pack(rows: &[u8], seed: u64, out: &mut Vec<u8>) -> u64 {
    let body = lz4_flex::compress_prepend_size(rows);
    let checksum = xxh3_64_with_seed(&body, seed);
    out.extend(u32::try_from(body.len()).expect("a write is short").to_le_bytes());
    out.extend(checksum.to_le_bytes());
    out.extend_from_slice(&body);
    checksum
}

/// One that has passed its checksum.
pub struct Packed<'a> {
    body: &'a [u8],
    pub checksum: u64,
}

fn length_of(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

impl<'a> Packed<'a> {
    pub fn at_start_of(bytes: &'a [u8], seed: u64) -> Option<Self> {
        let (checksum, body) = bytes.get(4..length_of(bytes)?)?.split_first_chunk()?;
        let checksum = u64::from_le_bytes(*checksum);
        (xxh3_64_with_seed(body, seed) == checksum).then_some(Self { body, checksum })
    }

    pub fn length(&self) -> u64 {
        (HEADER_BYTES + self.body.len()) as u64
    }

    pub fn rows(&self) -> io::Result<Vec<u8>> {
        lz4_flex::decompress_size_prepended(self.body).map_err(|why| damaged(why.to_string()))
    }
}

/// A file of them.
pub struct Blocks {
    pub file: Arc<dyn DiskFile>,
    /// No block reaches further.
    end: AtomicU64,
    name: String,
    /// Random, so that no other file's block passes for one of these.
    pub id: u64,
}

impl Blocks {
    /// It must have `length` bytes. One that is to have none is made if it is missing.
    pub fn open(folder: &dyn Disk, name: String, id: u64, length: u64) -> io::Result<Self> {
        let file = match folder.open(&name) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            Err(_) if length == 0 => folder.create(&name),
            Err(_) => Err(damaged(format!("{name} is missing"))),
            Ok(file) if file.size()? < length => Err(damaged(format!("{name} is cut short"))),
            file => file,
        }?;
        Ok(Self { file, end: length.into(), name, id })
    }

    pub fn seed(&self, offset: u64) -> u64 {
        self.id.wrapping_add(offset)
    }

    pub fn damage_at(&self, offset: u64) -> io::Error {
        damaged(format!("{} fails its checksum at byte {offset}", self.name))
    }

    pub fn read_exact(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(offset, bytes).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => self.damage_at(offset),
            _ => error,
        })
    }

    pub fn rows(&self, offset: u64) -> io::Result<Vec<u8>> {
        self.with_block(offset, |block| block.rows())?
    }

    pub fn with_block<T>(&self, offset: u64, look: impl FnOnce(Packed) -> T) -> io::Result<T> {
        let left = self.end.load(Relaxed).saturating_sub(offset);
        let count = left.min(FULL_BYTES as u64) as usize;
        let mut bytes = vec![0; count];
        self.read_exact(&mut bytes, offset)?;
        let length = length_of(&bytes).filter(|it| *it as u64 <= left.min(MOST_BYTES));
        let length = length.ok_or_else(|| self.damage_at(offset))?;
        if length > count {
            bytes.resize(length, 0);
            self.read_exact(&mut bytes[count..], offset + count as u64)?;
        }
        Packed::at_start_of(&bytes, self.seed(offset))
            .map(look)
            .ok_or_else(|| self.damage_at(offset))
    }

    /// Checks those from `offset` until `end`, for as long as it `goes_on`.
    pub fn check(
        &self,
        mut offset: u64,
        end: u64,
        goes_on: &mut impl FnMut() -> bool,
    ) -> io::Result<()> {
        while offset < end && goes_on() {
            offset += self.with_block(offset, |block| block.length())?;
        }
        Ok(())
    }
}

/// Writes one stretch of a file.
pub struct Writer<'a> {
    blocks: &'a Blocks,
    unwritten: Vec<u8>,
    written: u64,
    synced: u64,
}

impl<'a> Writer<'a> {
    pub fn new(blocks: &'a Blocks, offset: u64) -> Self {
        Self { blocks, unwritten: Vec::new(), written: offset, synced: offset }
    }

    pub fn end(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    /// Returns its checksum.
    pub fn add_block(&mut self, rows: &[u8]) -> io::Result<u64> {
        let checksum = pack(rows, self.blocks.seed(self.end()), &mut self.unwritten);
        self.add_bytes(&[]).map(|()| checksum)
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unwritten.extend_from_slice(bytes);
        if self.unwritten.len() >= WRITE_BYTES {
            self.write()?;
        }
        if self.written >= self.synced + SYNC_BYTES {
            self.synced = self.written;
            self.blocks.file.sync()?;
        }
        Ok(())
    }

    /// It does not sync.
    pub fn write(&mut self) -> io::Result<()> {
        self.blocks.file.write_at(self.written, &self.unwritten)?;
        self.written = self.end();
        self.blocks.end.fetch_max(self.written, Relaxed);
        self.unwritten.clear();
        Ok(())
    }
}
