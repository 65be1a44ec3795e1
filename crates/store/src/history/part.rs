//! Parts: files of consecutive rounds that never change.
//!
//! A part is a line that names the format, its blocks, a table of them, and the table's length.
//! The same bytes serve on a member's disk, in an object store, between peers and as an archive.

use std::{fmt, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{AppliedRound, Hash, decode, encode};

use super::block::{Assembly, Block, Packed, Packer, Place, ROUND_LIMIT, Slice};
use crate::files::SteppedFile;
use crate::{Disk, DiskFile, damaged, misuse};

const MAGIC: &[u8] = b"headwater-history-1\n";
const LENGTH_BYTES: usize = 4;
const MAX_TABLE_BYTES: usize = 1 << 20;
/// Unpacked. No writer puts this much into one part.
const MAX_PART_BYTES: usize = 160 << 20;
/// As it is stored. Packing adds little to what it cannot shrink.
const MAX_PACKED_BYTES: u64 = (MAX_PART_BYTES + MAX_PART_BYTES / 16 + MAX_TABLE_BYTES) as u64;
const PART_SUFFIX: &str = ".part";
/// A part's table alone, which says that the object store has the part.
pub const STORED_SUFFIX: &str = ".stored";

/// Says all that is needed of a part without opening it, so a list of names is a catalog.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct PartName {
    first: u64,
    last: u64,
    /// The highest time up to its first round.
    first_ms: u64,
    bytes: u64,
    /// Of its table, which has a hash of each block.
    digest: u64,
}

impl PartName {
    pub fn parse(name: &str) -> Option<Self> {
        Self::parse_with(name, PART_SUFFIX)
    }

    pub(super) fn parse_with(name: &str, suffix: &str) -> Option<Self> {
        let (numbers, digest) = name.strip_suffix(suffix)?.rsplit_once('-')?;
        let numbers: Option<Vec<u64>> = numbers.split('-').map(|it| it.parse().ok()).collect();
        let [first, last, first_ms, bytes] = numbers?.try_into().ok()?;
        let digest = u64::from_str_radix(digest, 16).ok()?;
        let part = Self { first, last, first_ms, bytes, digest };
        let is_sound =
            0 < first && first <= last && last < ROUND_LIMIT && bytes <= MAX_PACKED_BYTES;
        (is_sound && part.with(suffix) == name).then_some(part)
    }

    pub(super) fn with(&self, suffix: &str) -> String {
        let Self { first, last, first_ms, bytes, digest } = self;
        format!("{first:012}-{last:012}-{first_ms}-{bytes}-{digest:016x}{suffix}")
    }

    pub fn rounds(&self) -> Range<u64> {
        self.first..self.last + 1
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether these are the very bytes of this part.
    pub fn is_name_of(&self, bytes: &[u8]) -> bool {
        self.table_in(bytes).is_some()
    }

    pub(super) fn table_in(&self, bytes: &[u8]) -> Option<Table> {
        check_part(bytes).ok().filter(|table| table.is_of(*self))
    }

    pub(super) fn first_ms(&self) -> u64 {
        self.first_ms
    }

    /// Sorts before every part that starts at `round` or later.
    pub(super) fn before(round: u64) -> Self {
        Self { first: round, last: 0, first_ms: 0, bytes: 0, digest: 0 }
    }
}

impl fmt::Display for PartName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.with(PART_SUFFIX))
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Row {
    first: Place,
    last_header: Hash,
    end: u32,
    hash: [u8; 16],
}

fn short_hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Where each block of a part starts, and its hash.
#[derive(Default)]
pub struct Table(Vec<Row>);

impl Table {
    /// From a part, or from a file that has only its table.
    pub fn read(file: &dyn DiskFile, name: PartName) -> io::Result<Self> {
        Self::from_end(file.size()?, |at, length| file.read_vec(at, length))?.if_of(name)
    }

    /// `read` gives so many of the part's bytes from an offset on.
    pub fn fetch(
        name: PartName,
        read: impl Fn(u64, usize) -> io::Result<Vec<u8>>,
    ) -> io::Result<Self> {
        Self::from_end(name.bytes, read)?.if_of(name)
    }

    fn if_of(self, name: PartName) -> io::Result<Self> {
        if self.is_of(name) { Ok(self) } else { Err(damaged("its table fails its hash")) }
    }

    fn from_end(size: u64, read: impl Fn(u64, usize) -> io::Result<Vec<u8>>) -> io::Result<Self> {
        let bad = || damaged("its table is damaged");
        let end = size.checked_sub(LENGTH_BYTES as u64).ok_or_else(bad)?;
        let length = decode::<u32>(&read(end, LENGTH_BYTES)?).map_err(|_| bad())? as usize;
        let start = end.checked_sub(length as u64).filter(|_| length <= MAX_TABLE_BYTES);
        let bytes = read(start.ok_or_else(bad)?, length)?;
        let table = Self(decode(&bytes).map_err(|_| bad())?);
        let is_whole = !table.0.is_empty()
            && table.0.is_sorted_by_key(|row| row.first)
            && (0..table.blocks()).all(|block| !table.bytes_of(block).is_empty());
        if is_whole { Ok(table) } else { Err(bad()) }
    }

    fn digest(&self) -> u64 {
        u64::from_be_bytes(short_hash(&encode(&self.0)))
    }

    pub fn is_of(&self, name: PartName) -> bool {
        self.digest() == name.digest
    }

    /// The whole part, from its blocks.
    pub fn assemble(&self, blocks: &[Vec<u8>]) -> Vec<u8> {
        let tail = self.encode();
        let blocks = blocks.iter().map(Vec::as_slice);
        [MAGIC].into_iter().chain(blocks).chain([&tail[..]]).collect::<Vec<_>>().concat()
    }

    /// Known if a block ends in that round.
    pub fn header_hash(&self, round: u64, name: PartName) -> Option<Hash> {
        let block = (0..self.blocks()).find(|block| self.rounds_of(*block, name).end == round + 1);
        block.map(|block| self.0[block].last_header)
    }

    /// The end of a part.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(&self.0);
        bytes.extend((bytes.len() as u32).to_le_bytes());
        bytes
    }

    pub fn blocks(&self) -> usize {
        self.0.len()
    }

    pub fn first_round(&self) -> u64 {
        self.0[0].first.round()
    }

    pub fn block_of(&self, place: Place) -> usize {
        self.0.partition_point(|row| row.first <= place).saturating_sub(1)
    }

    pub fn bytes_of(&self, block: usize) -> Range<u64> {
        self.start_of(block)..self.0[block].end.into()
    }

    fn start_of(&self, block: usize) -> u64 {
        block.checked_sub(1).map_or(MAGIC.len() as u64, |before| self.0[before].end.into())
    }

    /// Those with any slice in it.
    pub fn rounds_of(&self, block: usize, name: PartName) -> Range<u64> {
        let last = self.0.get(block + 1).map(|next| Place(next.first.0 - 1).round());
        self.0[block].first.round()..last.unwrap_or(name.last) + 1
    }

    pub fn check(&self, block: usize, packed: &[u8]) -> io::Result<()> {
        let is_whole = short_hash(packed) == self.0[block].hash;
        if is_whole { Ok(()) } else { Err(damaged(format!("block {block} fails its hash"))) }
    }

    fn push(&mut self, Packed { first, last_header, bytes }: &Packed) -> io::Result<()> {
        let end = self.start_of(self.blocks()) + bytes.len() as u64;
        let end = end.try_into().map_err(|_| misuse("a part of history is too large"))?;
        self.0.push(Row { first: *first, last_header: *last_header, end, hash: short_hash(bytes) });
        Ok(())
    }

    /// The part's last bytes, and its name.
    fn finish(&self, rounds: Range<u64>, first_ms: u64) -> (Vec<u8>, PartName) {
        let tail = self.encode();
        let digest = self.digest();
        let bytes = self.start_of(self.blocks()) + tail.len() as u64;
        (tail, PartName { first: rounds.start, last: rounds.end - 1, first_ms, bytes, digest })
    }
}

/// A part that is being written. After an error, start again.
pub struct PartFile {
    file: SteppedFile,
    draft: &'static str,
    table: Table,
}

impl PartFile {
    /// `file` is empty, and named `draft`.
    pub fn new(mut file: SteppedFile, draft: &'static str) -> io::Result<Self> {
        file.append(MAGIC)?;
        Ok(Self { file, draft, table: Table::default() })
    }

    pub fn append(&mut self, blocks: &[Packed]) -> io::Result<()> {
        blocks.iter().try_for_each(|block| {
            self.file.append(&block.bytes)?;
            self.table.push(block)
        })
    }

    /// Durable on return.
    pub fn finish(
        mut self,
        disk: &dyn Disk,
        rounds: Range<u64>,
        first_ms: u64,
    ) -> io::Result<PartName> {
        let (tail, name) = self.table.finish(rounds, first_ms);
        self.file.append(&tail)?;
        self.file.sync()?;
        disk.rename(self.draft, &name.to_string())?;
        disk.sync_directory().map(|()| name)
    }
}

/// The part that holds these consecutive rounds, of which there is at least one.
pub fn encode_part(rounds: &[AppliedRound]) -> io::Result<(PartName, Vec<u8>)> {
    let (mut packer, mut table, mut blocks) = (Packer::default(), Table::default(), Vec::new());
    let first = &rounds.first().ok_or_else(|| misuse("a part needs a round"))?.header;
    rounds.iter().try_for_each(|round| packer.push(&round.into()))?;
    for block in packer.finish()? {
        table.push(&block)?;
        blocks.push(block.bytes);
    }
    let numbers = first.number..first.number + rounds.len() as u64;
    Ok((table.finish(numbers, first.highest_time_ms()).1, table.assemble(&blocks)))
}

/// The table of a whole part, once every byte of it has passed its hash.
fn check_part(bytes: &[u8]) -> io::Result<Table> {
    if !bytes.starts_with(MAGIC) {
        return Err(damaged("it is damaged, or from a newer headwater"));
    }
    let read = |start: u64, length| Ok(bytes[start as usize..][..length].to_vec());
    let table = Table::from_end(bytes.len() as u64, read)?;
    if table.start_of(table.blocks()) + table.encode().len() as u64 != bytes.len() as u64 {
        return Err(damaged("its table does not fit its size"));
    }
    (0..table.blocks()).try_for_each(|block| table.check(block, packed(bytes, &table, block)))?;
    Ok(table)
}

fn packed<'a>(part: &'a [u8], table: &Table, block: usize) -> &'a [u8] {
    let Range { start, end } = table.bytes_of(block);
    &part[start as usize..end as usize]
}

fn out_of_order() -> io::Error {
    damaged("its rounds are out of order")
}

/// Each block with its row, unpacked one at a time.
fn blocks<'a>(
    part: &'a [u8],
    table: &'a Table,
) -> impl Iterator<Item = io::Result<(&'a Row, Block)>> {
    let mut unpacked_bytes = 0;
    table.0.iter().enumerate().map(move |(index, row)| {
        let block = Block::unpack(packed(part, table, index))?;
        unpacked_bytes += block.byte_len();
        let first = block.slices().next().map(|slice| slice.place);
        let is_sound = unpacked_bytes <= MAX_PART_BYTES && first == Some(row.first);
        if is_sound { Ok((row, block)) } else { Err(out_of_order()) }
    })
}

pub(super) fn read_slices(
    bytes: &[u8],
    mut read: impl FnMut(Slice) -> io::Result<()>,
) -> io::Result<()> {
    blocks(bytes, &check_part(bytes)?).try_for_each(|it| it?.1.slices().try_for_each(&mut read))
}

/// Takes bytes from anyone. The rounds are consecutive, and not yet checked against anything.
pub fn decode_part(bytes: &[u8]) -> io::Result<(PartName, Vec<AppliedRound>)> {
    let (table, mut assembly) = (check_part(bytes)?, Assembly::default());
    for block in blocks(bytes, &table) {
        let (row, block) = block?;
        block.slices().try_for_each(|slice| assembly.push(slice))?;
        if assembly.last_header() != Some(row.last_header) {
            return Err(out_of_order());
        }
    }
    let rounds = assembly.finish().ok_or_else(out_of_order)?;
    let first = &rounds[0].header;
    let numbers = first.number..first.number + rounds.len() as u64;
    Ok((table.finish(numbers, first.highest_time_ms()).1, rounds))
}

#[test]
fn no_name_makes_a_reader_expect_more_than_a_part_can_have() {
    let is_part = |bytes: u64| {
        PartName::parse(&format!("{0:012}-{0:012}-0-{bytes}-{1:016}.part", 1, 0)).is_some()
    };
    assert_eq!([MAX_PART_BYTES as u64, 256 << 20].map(is_part), [true, false]);
}
