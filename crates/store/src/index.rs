//! One segment's index: from a key to places in that segment.
//!
//! Appending builds none of it. Look-ups and upkeep derive it from the log, so a damaged index
//! costs only time. On disk it is a hash table of checksummed pages; a look-up reads about one.
//! The places follow it, once for all the keys that share them.

use std::collections::HashSet;
use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use fastbloom::BloomFilter;
use headwater_format::{
    EntryId, Invalid, Outline, Round, TransferId, encode, encoded_len, lane_order,
};

use crate::Chosen;
use crate::frame::{Frame, HEADER_BYTES, Kind, checksum};
use crate::sorting::sorted_by_hash;
use crate::spans::Span;
use crate::{DiskFile, damaged};

const PAGE_BYTES: usize = 1024;
const CHECK_BYTES: usize = 8;
/// What a page has room for, after its checksum and count.
const PAGE_ROOM: usize = PAGE_BYTES - CHECK_BYTES - LENGTH_BYTES;
const SLOT_BYTES: usize = 18;
const PAGE_SLOTS: usize = PAGE_ROOM / SLOT_BYTES;
const PAGE_CELLS: usize = PAGE_ROOM / size_of::<Cell>();
/// Leaves room, so that few pages spill into the next.
const MEAN_PAGE_CELLS: usize = PAGE_CELLS * 15 / 16;
/// The most cells that a chain in memory has, on average.
const CHAIN_CELLS: usize = 8;
/// About one look-up in a hundred then reads an index file in vain.
const FILTER_BITS_PER_CELL: usize = 12;
const FILTER_HASHES: u32 = 3;
/// Borsh's prefix on a list or a run of bytes.
pub const LENGTH_BYTES: usize = 4;

#[derive(Debug, Clone, Copy)]
pub enum Key {
    Frame(Kind, u64),
    Transfer(TransferId),
    Spent(EntryId),
}

impl Key {
    /// Seeded by the segment's secret, so that nobody can grind ids into one page. Readers check
    /// what a slot points at, so a collision costs one read.
    #[inline]
    pub fn hash(&self, tag: u64) -> u32 {
        (match self {
            Self::Frame(kind, number) => checksum(tag, *kind as u64, &number.to_le_bytes()),
            Self::Transfer(id) => checksum(tag, 1, &id.0),
            Self::Spent(id) => checksum(tag, 2, &id.0),
        }) as u32
    }

    pub fn matches(&self, slot: &Slot) -> bool {
        match *self {
            Self::Frame(kind, number) => {
                slot.outcome == [Slot::FRAME, kind as u8] && slot.number == number
            }
            Self::Transfer(_) => slot.outcome[0] < Slot::FRAME,
            Self::Spent(_) => slot.outcome[0] == Slot::APPLIED,
        }
    }

    /// The bytes of the round's first transfer that has this key, and was `skipped` so.
    pub fn find_in<'a>(&self, round: &'a Round, skipped: Option<Invalid>) -> Option<&'a [u8]> {
        let has_key = |bytes: &[u8], id: &TransferId| match self {
            Self::Frame(..) => false,
            Self::Transfer(wanted) => id == wanted,
            Self::Spent(entry) => {
                Outline::of(bytes).is_some_and(|it| it.inputs(bytes).contains(entry))
            }
        };
        let mut transfers = round.inputs.transfers().zip(&round.results.ids).zip(0..);
        let found = transfers.find(|((bytes, id), position)| {
            has_key(bytes, id) && round.results.skip_reason(*position) == skipped
        });
        found.map(|((bytes, _), _)| bytes)
    }
}

/// A key's hash, and which of the slots it leads to.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Cell {
    hash: u32,
    slot: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    pub number: u64,
    /// Of a frame, or of a transfer's length prefix. See also [`Self::is_in_packed_round`].
    pub offset: u32,
    /// Of a transfer's bytes, so that they can be read without the rest of their round.
    pub check: u32,
    /// An encoded [`Invalid`], or one of the constants below.
    outcome: [u8; 2],
}

impl Slot {
    const FRAME: u8 = 0xff;
    const APPLIED: u8 = 0xfe;

    /// Its transfer has no place of its own then, and the round's applied ones share one slot.
    pub fn is_in_packed_round(&self) -> bool {
        self.offset == 0
    }

    pub fn skip_reason(&self) -> io::Result<Option<Invalid>> {
        let skipped = self.outcome[0] != Self::APPLIED;
        skipped.then(|| Invalid::deserialize(&mut &self.outcome[..])).transpose()
    }
}

pub fn transfer_check(tag: u64, bytes: &[u8]) -> u32 {
    checksum(tag, 0, bytes) as u32
}

/// The index of a segment that has no index file yet.
#[derive(Default)]
pub struct Slots {
    slots: Vec<Slot>,
    cells: Vec<Cell>,
    /// By the low bits of the hash, the number of the newest cell. Numbers start at 1.
    chains: Vec<u32>,
    /// For each cell that a look-up has had to see, the number of the one before it in its chain.
    earlier: Vec<u32>,
    /// A flood of copies of one transfer must not make its look-up slow: each reason counts once.
    skipped: HashSet<(TransferId, [u8; 2])>,
}

impl Slots {
    fn add(&mut self, tag: u64, slot: Slot, keys: impl IntoIterator<Item = Key>) {
        if self.slots.last() != Some(&slot) {
            self.slots.push(slot);
        }
        let cell = |key: Key| Cell { hash: key.hash(tag), slot: self.slots.len() as u32 - 1 };
        self.cells.extend(keys.into_iter().map(cell));
    }

    pub fn add_frame(&mut self, tag: u64, &Frame { kind, number, offset, .. }: &Frame) {
        let slot = Slot { number, offset, check: 0, outcome: [Slot::FRAME, kind as u8] };
        self.add(tag, slot, [Key::Frame(kind, number)]);
    }

    pub fn add_transfers(&mut self, tag: u64, frame: &Frame, round: &Round) {
        let transfers = transfer_offsets(frame, round).zip(&round.results.ids);
        for (((offset, bytes), &id), position) in transfers.zip(0..) {
            let (offset, check) =
                if frame.is_packed { (0, 0) } else { (offset, transfer_check(tag, bytes)) };
            let mut slot =
                Slot { number: frame.number, offset, check, outcome: [Slot::APPLIED, 0] };
            if let Some(reason) = round.results.skip_reason(position) {
                slot.outcome.iter_mut().zip(encode(&reason)).for_each(|(to, byte)| *to = byte);
                if id != TransferId::default() && self.skipped.insert((id, slot.outcome)) {
                    self.add(tag, slot, [Key::Transfer(id)]);
                }
                continue;
            }
            let inputs = Outline::of(bytes).map_or(&[][..], |it| it.inputs(bytes));
            self.add(tag, slot, inputs.iter().copied().map(Key::Spent).chain([Key::Transfer(id)]));
        }
    }

    /// Oldest first.
    pub fn find(&mut self, hash: u32) -> Vec<Slot> {
        if self.chains.len() * CHAIN_CELLS <= self.cells.len() {
            self.chains = vec![0; self.cells.len().next_power_of_two()];
            self.earlier.clear();
        }
        let (mask, linked) = (self.chains.len() - 1, self.earlier.len());
        for (cell, number) in self.cells[linked..].iter().zip(linked as u32 + 1..) {
            let newest = &mut self.chains[cell.hash as usize & mask];
            self.earlier.push(std::mem::replace(newest, number));
        }
        let index_of = |number: u32| (number as usize).checked_sub(1);
        let newest = index_of(self.chains[hash as usize & mask]);
        let chain = std::iter::successors(newest, |index| index_of(self.earlier[*index]));
        let cells = chain.map(|index| self.cells[index]).filter(|cell| cell.hash == hash);
        let mut found: Vec<_> = cells.map(|cell| self.slots[cell.slot as usize]).collect();
        found.reverse();
        found
    }

    pub fn filter(&self) -> Filter {
        let bits = FILTER_BITS_PER_CELL * self.cells.len().max(1);
        let mut filter = BloomFilter::with_num_bits(bits).seed(&0).hashes(FILTER_HASHES);
        self.cells.iter().for_each(|cell| _ = filter.insert_hash(widen(cell.hash)));
        Filter(filter)
    }

    /// The index file. Page 0 says how many pages the hashes are spread over, where the slots begin,
    /// and which rounds the index has in full.
    pub fn encode(&self, span: &Span, whole: Range<u64>) -> Vec<u8> {
        let sorted = sorted_by_hash(&self.cells, |cell| cell.hash, |cell| cell.hash);
        let homes = self.cells.len().div_ceil(MEAN_PAGE_CELLS).max(1) as u32;
        let (mut rest, mut pages) = (&sorted[..], Vec::new());
        for page in 1.. {
            let due = rest.iter().take_while(|cell| home_page(cell.hash, homes) <= page);
            let (cells, later) = rest.split_at(due.take(PAGE_CELLS).count());
            pages.push(cells);
            rest = later;
            // A reader goes on from a full page, so the last must not be one.
            if page >= homes.into() && cells.len() < PAGE_CELLS {
                break;
            }
        }
        let (slots, slots_from) = (self.slots.chunks(PAGE_SLOTS), 1 + pages.len() as u32);
        let count = slots_from + slots.len() as u32;
        let (mut file, seed) = (Vec::with_capacity(count as usize * PAGE_BYTES), seed(span));
        put_page(&mut file, seed, &(homes, whole, slots_from, count));
        pages.iter().for_each(|cells| put_page(&mut file, seed, cells));
        slots.for_each(|slots| put_page(&mut file, seed, &slots));
        file
    }
}

/// Says from memory that an index file lacks a key. Proving that nobody has spent an entry would
/// otherwise read a page of every one.
pub struct Filter(BloomFilter);

impl Filter {
    pub fn lacks(&self, hash: u32) -> bool {
        !self.0.contains_hash(widen(hash))
    }
}

fn widen(hash: u32) -> u64 {
    checksum(0, 0, &hash.to_le_bytes())
}

/// Each transfer in execution order, with the offset of its length prefix in the segment.
fn transfer_offsets<'a>(frame: &Frame, round: &'a Round) -> impl Iterator<Item = (u32, &'a [u8])> {
    let (number, parts) = (round.inputs.number, &round.inputs.parcels);
    let in_own = || frame.offset as usize + Chosen::parcels_in(round).start;
    let list = frame.base.map_or_else(in_own, |lender| lender as usize + Chosen::PARCELS_AT);
    let mut next = list + HEADER_BYTES + LENGTH_BYTES;
    let mut lanes = Vec::new();
    for part in parts {
        next += encoded_len(part) - encoded_len(&part.chunks) + LENGTH_BYTES;
        let mut lane = Vec::new();
        for chunk in &part.chunks {
            lane.push((next + LENGTH_BYTES, chunk));
            next += encoded_len(chunk);
        }
        lanes.push(lane);
    }
    let chunks = lane_order(number, parts.len()).flat_map(move |at| std::mem::take(&mut lanes[at]));
    chunks.flat_map(|(mut next, chunk)| {
        chunk.transfers().map(move |bytes| {
            let offset = next as u32;
            next += LENGTH_BYTES + bytes.len();
            (offset, bytes)
        })
    })
}

fn home_page(hash: u32, homes: u32) -> u64 {
    1 + ((u64::from(hash) * u64::from(homes)) >> 32)
}

/// An index passes only for the very bytes that it was made from.
fn seed(span: &Span) -> u64 {
    checksum(span.id.tag, span.bytes.start.into(), &span.bytes.end.to_le_bytes())
}

fn put_page(file: &mut Vec<u8>, seed: u64, contents: &impl BorshSerialize) {
    let start = file.len();
    file.extend([0; CHECK_BYTES]);
    contents.serialize(file).expect("writing to a Vec cannot fail");
    file.resize(start + PAGE_BYTES, 0);
    let (check, contents) = file[start..].split_at_mut(CHECK_BYTES);
    check.copy_from_slice(&checksum(seed, (start / PAGE_BYTES) as u64, contents).to_le_bytes());
}

fn read_page(file: &dyn DiskFile, seed: u64, page: u64) -> io::Result<[u8; PAGE_BYTES]> {
    let mut bytes = [0; PAGE_BYTES];
    file.read_at(page * PAGE_BYTES as u64, &mut bytes)?;
    if bytes[..CHECK_BYTES] != checksum(seed, page, &bytes[CHECK_BYTES..]).to_le_bytes() {
        return Err(damaged("an index page fails its checksum"));
    }
    Ok(bytes)
}

/// All that is kept in memory of an index file.
#[derive(Debug, Clone, Copy)]
pub struct IndexFile {
    seed: u64,
    homes: u32,
    /// Both are zero in the files of releases up to 0.7, where each hash has its own slot beside it.
    slots_from: u32,
    pages: u32,
}

impl IndexFile {
    /// Also returns the rounds that it has in full.
    pub fn open(file: &dyn DiskFile, span: &Span) -> io::Result<(Self, Range<u64>)> {
        let (seed, page) = (seed(span), read_page(file, seed(span), 0)?);
        let (homes, whole, slots_from, pages) = <_>::deserialize(&mut &page[CHECK_BYTES..])?;
        Ok((Self { seed, homes, slots_from, pages }, whole))
    }

    pub fn bytes(self) -> u64 {
        u64::from(self.pages.max(self.homes + 1)) * PAGE_BYTES as u64
    }

    pub fn find(self, file: &dyn DiskFile, hash: u32) -> io::Result<Vec<Slot>> {
        let cell_bytes =
            if self.slots_from == 0 { size_of::<u32>() + SLOT_BYTES } else { size_of::<Cell>() };
        let mut found = Vec::new();
        for page in home_page(hash, self.homes).. {
            let bytes = read_page(file, self.seed, page)?;
            let mut rest = &bytes[CHECK_BYTES..];
            let count = u32::deserialize(&mut rest)? as usize;
            for mut cell in rest.chunks_exact(cell_bytes).take(count) {
                match u32::deserialize(&mut cell)? {
                    lower if lower < hash => {}
                    higher if higher > hash => return Ok(found),
                    _ if self.slots_from == 0 => found.push(Slot::deserialize(&mut cell)?),
                    _ => found.push(self.slot(file, u32::deserialize(&mut cell)? as usize)?),
                }
            }
            if count < PAGE_ROOM / cell_bytes {
                break;
            }
        }
        Ok(found)
    }

    fn slot(self, file: &dyn DiskFile, index: usize) -> io::Result<Slot> {
        let page = u64::from(self.slots_from) + (index / PAGE_SLOTS) as u64;
        let start = CHECK_BYTES + LENGTH_BYTES + index % PAGE_SLOTS * SLOT_BYTES;
        Slot::deserialize(&mut &read_page(file, self.seed, page)?[start..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::SegmentId;
    use crate::{Disk, FakeDisk};

    #[test]
    fn a_filter_has_every_key_of_its_index_and_few_others() {
        let hash = |number| Key::Frame(Kind::Round, number).hash(7);
        let cell = |number| Cell { hash: hash(number), slot: 0 };
        for count in [0, 1, 10_000] {
            let filter =
                Slots { cells: (0..count).map(cell).collect(), ..Slots::default() }.filter();
            assert!((0..count).all(|number| !filter.lacks(hash(number))));
            let in_vain = (count..count + 10_000).filter(|&number| !filter.lacks(hash(number)));
            assert!(in_vain.count() < 200);
        }
    }

    #[test]
    fn a_file_of_either_layout_finds_what_memory_does() -> io::Result<()> {
        let id = SegmentId { sequence: 1, tag: 7 };
        let (span, mut index) =
            (Span { id, bytes: 0..0, rounds: 0..0, certificates: 0..0 }, Slots::default());
        let slot = |number| Slot { number, offset: 5, check: 6, outcome: [0; 2] };
        // The first key fills several pages.
        let keys = |number| [0, number].map(|it| Key::Frame(Kind::Round, it));
        (1..1_000).for_each(|number| index.add(id.tag, slot(number), keys(number)));
        let (hash, mut earlier) = (|number| keys(number)[1].hash(id.tag), Vec::new());
        put_page(&mut earlier, seed(&span), &(1u32, 3..9u64));
        put_page(&mut earlier, seed(&span), &vec![(hash(999), slot(999))]);
        for (bytes, asked) in [(index.encode(&span, 3..9), 0..1_100), (earlier, 999..1_100)] {
            let file = FakeDisk::new(0).create("index")?;
            file.write_at(0, &bytes)?;
            let (opened, whole) = IndexFile::open(&*file, &span)?;
            assert_eq!((whole, opened.bytes()), (3..9, bytes.len() as u64));
            for hash in asked.map(hash) {
                assert_eq!(encode(&opened.find(&*file, hash)?), encode(&index.find(hash)));
            }
        }
        Ok(())
    }
}
