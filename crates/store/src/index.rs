//! One segment's index: from a key to places in that segment.
//!
//! Appending builds none of it. Look-ups and upkeep derive it from the log, so a damaged index
//! costs only time. On disk it is a hash table of checksummed pages; a look-up reads about one.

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
const SLOT_BYTES: usize = 22;
/// After the page's checksum and count.
const PAGE_SLOTS: usize = (PAGE_BYTES - CHECK_BYTES - 4) / SLOT_BYTES;
/// Leaves room, so that few pages spill into the next.
const MEAN_PAGE_SLOTS: usize = PAGE_SLOTS * 7 / 8;
/// The most slots that a chain in memory has, on average.
const CHAIN_SLOTS: usize = 8;
/// About one look-up in a hundred then reads an index file in vain.
const FILTER_BITS_PER_SLOT: usize = 12;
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
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    hash: u32,
    pub number: u64,
    /// Of a frame, or of a transfer's length prefix.
    pub offset: u32,
    /// Of a transfer's bytes, so that they can be read without the rest of their round.
    pub check: u32,
    /// An encoded [`Invalid`], or one of the constants below.
    outcome: [u8; 2],
}

impl Slot {
    const FRAME: u8 = 0xff;
    const APPLIED: u8 = 0xfe;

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
    /// By the low bits of the hash, the number of the newest slot. Numbers start at 1.
    chains: Vec<u32>,
    /// For each slot that a look-up has had to see, the number of the one before it in its chain.
    earlier: Vec<u32>,
    /// A flood of copies of one transfer must not make its look-up slow: each reason counts once.
    skipped: HashSet<(TransferId, [u8; 2])>,
}

impl Slots {
    pub fn add_frame(&mut self, tag: u64, &Frame { kind, number, offset, .. }: &Frame) {
        let (hash, outcome) = (Key::Frame(kind, number).hash(tag), [Slot::FRAME, kind as u8]);
        self.slots.push(Slot { hash, number, offset, check: 0, outcome });
    }

    pub fn add_transfers(&mut self, tag: u64, frame: &Frame, round: &Round) {
        let transfers = transfer_offsets(frame, round).zip(&round.results.ids);
        for (((offset, bytes), &id), position) in transfers.zip(0..) {
            let (hash, check) = (Key::Transfer(id).hash(tag), transfer_check(tag, bytes));
            let mut slot =
                Slot { hash, number: frame.number, offset, check, outcome: [Slot::APPLIED, 0] };
            if let Some(reason) = round.results.skip_reason(position) {
                slot.outcome.iter_mut().zip(encode(&reason)).for_each(|(to, byte)| *to = byte);
                if id != TransferId::default() && self.skipped.insert((id, slot.outcome)) {
                    self.slots.push(slot);
                }
                continue;
            }
            self.slots.push(slot);
            let inputs = Outline::of(bytes).map_or(&[][..], |it| it.inputs(bytes));
            let spends = inputs.iter().map(|input| Key::Spent(*input).hash(tag));
            self.slots.extend(spends.map(|hash| Slot { hash, ..slot }));
        }
    }

    /// Oldest first.
    pub fn find(&mut self, hash: u32) -> Vec<Slot> {
        if self.chains.len() * CHAIN_SLOTS <= self.slots.len() {
            self.chains = vec![0; self.slots.len().next_power_of_two()];
            self.earlier.clear();
        }
        let (mask, linked) = (self.chains.len() - 1, self.earlier.len());
        for (slot, number) in self.slots[linked..].iter().zip(linked as u32 + 1..) {
            let newest = &mut self.chains[slot.hash as usize & mask];
            self.earlier.push(std::mem::replace(newest, number));
        }
        let index_of = |number: u32| (number as usize).checked_sub(1);
        let newest = index_of(self.chains[hash as usize & mask]);
        let chain = std::iter::successors(newest, |index| index_of(self.earlier[*index]));
        let mut found: Vec<_> =
            chain.map(|index| self.slots[index]).filter(|slot| slot.hash == hash).collect();
        found.reverse();
        found
    }

    pub fn filter(&self) -> Filter {
        let bits = FILTER_BITS_PER_SLOT * self.slots.len().max(1);
        let mut filter = BloomFilter::with_num_bits(bits).seed(&0).hashes(FILTER_HASHES);
        self.slots.iter().for_each(|slot| _ = filter.insert_hash(widen(slot.hash)));
        Filter(filter)
    }

    /// The index file. Page 0 says how many pages the hashes are spread over, and which rounds the
    /// index has in full.
    pub fn encode(&self, span: &Span, whole: Range<u64>) -> Vec<u8> {
        let sorted = sorted_by_hash(&self.slots, |slot| slot.hash, |slot| slot.hash);
        let homes = self.slots.len().div_ceil(MEAN_PAGE_SLOTS).max(1) as u32;
        let (mut file, seed) = (Vec::with_capacity((homes as usize + 2) * PAGE_BYTES), seed(span));
        put_page(&mut file, seed, &(homes, whole));
        let mut rest = &sorted[..];
        for page in 1.. {
            let due = rest.iter().take_while(|slot| home_page(slot.hash, homes) <= page);
            let (slots, later) = rest.split_at(due.take(PAGE_SLOTS).count());
            put_page(&mut file, seed, &slots);
            rest = later;
            // A reader goes on from a full page, so the last must not be one.
            if page >= homes.into() && slots.len() < PAGE_SLOTS {
                break;
            }
        }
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
    let list = frame.lender.map_or_else(in_own, |lender| lender as usize + Chosen::PARCELS_AT);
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
}

impl IndexFile {
    /// Also returns the rounds that it has in full.
    pub fn open(file: &dyn DiskFile, span: &Span) -> io::Result<(Self, Range<u64>)> {
        let (seed, page) = (seed(span), read_page(file, seed(span), 0)?);
        let (homes, whole) = BorshDeserialize::deserialize(&mut &page[CHECK_BYTES..])?;
        Ok((Self { seed, homes }, whole))
    }

    pub fn bytes(self) -> u64 {
        (u64::from(self.homes) + 1) * PAGE_BYTES as u64
    }

    pub fn find(self, file: &dyn DiskFile, hash: u32) -> io::Result<Vec<Slot>> {
        let mut found = Vec::new();
        for page in home_page(hash, self.homes).. {
            let bytes = read_page(file, self.seed, page)?;
            let mut rest = &bytes[CHECK_BYTES..];
            let count = u32::deserialize(&mut rest)? as usize;
            for mut slot in rest.chunks_exact(SLOT_BYTES).take(count) {
                match u32::deserialize(&mut &*slot)? {
                    lower if lower < hash => {}
                    equal if equal == hash => found.push(Slot::deserialize(&mut slot)?),
                    _ => return Ok(found),
                }
            }
            if count < PAGE_SLOTS {
                break;
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_has_every_key_of_its_index_and_few_others() {
        let hash = |number| Key::Frame(Kind::Round, number).hash(7);
        let slot =
            |number| Slot { hash: hash(number), number, offset: 0, check: 0, outcome: [0; 2] };
        for count in [0, 1, 10_000] {
            let filter =
                Slots { slots: (0..count).map(slot).collect(), ..Slots::default() }.filter();
            assert!((0..count).all(|number| !filter.lacks(hash(number))));
            let in_vain = (count..count + 10_000).filter(|&number| !filter.lacks(hash(number)));
            assert!(in_vain.count() < 200);
        }
    }
}
