//! Blocks: what history compresses, checks and reads as one.
//!
//! A round is cut into slices, so that reading one transfer costs the same however large its round.

use std::{cell::RefCell, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    AppliedRound, AppliedTransfer, Certificate, Debit, Hash, HeadEvent, Header,
};
use memchr::memmem::Finder;
use zstd::bulk::{Compressor, Decompressor};

use super::kept::KeptRound;
use super::zstd_frame;
use crate::damaged;
use crate::packing::{LEVEL, LINK_SHARE};

pub const SLICE_TRANSFERS: usize = 128;
/// A round has under 100,000 transfers.
pub const SLICE_BITS: u32 = 10;
/// Rounds from here on have no [`Place`].
pub const ROUND_LIMIT: u64 = u64::MAX >> SLICE_BITS;
/// Before compression. A larger block finds more addresses twice, and takes longer to read.
const BLOCK_BYTES: usize = 128 << 10;
/// A block, and one more slice of the largest transfers and the most events.
const MAX_BLOCK_BYTES: u64 = 16 << 20;
/// A full block of so few slices is nearly all transfers, and a sign of heavy traffic.
const HEAVY_SLICES: usize = 4;

thread_local! {
    static UNPACKER: RefCell<Decompressor<'static>> = RefCell::default();
}

/// One slice of one round.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Place(pub u64);

impl Place {
    pub fn new(round: u64, slice: usize) -> Self {
        Self(round << SLICE_BITS | slice as u64)
    }

    pub fn round(self) -> u64 {
        self.0 >> SLICE_BITS
    }

    pub fn slice(self) -> usize {
        (self.0 % (1 << SLICE_BITS)) as usize
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// All of a round but its transfers and certificate. Those two follow it in slice 0.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub header: Header,
    pub events: Vec<HeadEvent>,
    /// The position of the first transfer of each slice after slice 0.
    pub later_slices: Vec<u32>,
}

impl Outline {
    pub fn new(header: &Header, events: &[HeadEvent], applied: impl Iterator<Item = u32>) -> Self {
        let later_slices = applied.step_by(SLICE_TRANSFERS).skip(1).collect();
        Self { header: header.clone(), events: events.to_vec(), later_slices }
    }

    pub fn slices(&self) -> Range<usize> {
        0..self.later_slices.len() + 1
    }

    pub fn first_position(&self, slice: usize) -> u32 {
        slice
            .checked_sub(1)
            .map_or(0, |later| self.later_slices.get(later).map_or(u32::MAX, |it| *it))
    }

    pub fn slice_of(&self, position: u64) -> usize {
        self.later_slices.partition_point(|&first| u64::from(first) <= position)
    }
}

/// The bytes of one slice.
#[derive(Clone, Copy)]
pub struct Slice<'a> {
    pub place: Place,
    bytes: &'a [u8],
}

impl<'a> Slice<'a> {
    pub fn byte_len(self) -> usize {
        self.bytes.len()
    }

    /// Only of slice 0.
    pub fn opening(mut self) -> io::Result<(Outline, Option<Certificate>)> {
        BorshDeserialize::deserialize(&mut self.bytes)
    }

    /// How many transfers it has, and their bytes.
    pub fn encoded_transfers(mut self) -> io::Result<(u32, &'a [u8])> {
        if self.place.slice() == 0 {
            <(Outline, Option<Certificate>)>::deserialize(&mut self.bytes)?;
        }
        let count = u32::deserialize(&mut self.bytes)?;
        if count as usize > SLICE_TRANSFERS {
            return Err(damaged("a slice of history has too many transfers"));
        }
        Ok((count, self.bytes))
    }

    pub fn transfers(self) -> io::Result<Vec<AppliedTransfer>> {
        let (count, mut bytes) = self.encoded_transfers()?;
        let transfers = (0..count).map(|_| AppliedTransfer::deserialize(&mut bytes)).collect();
        if bytes.is_empty() { transfers } else { Err(malformed()) }
    }

    /// Only those that have `key` among their bytes. The others are not decoded.
    pub fn transfers_with(self, key: &Finder) -> io::Result<Vec<AppliedTransfer>> {
        let (mut rest, mut found) = (self.encoded_transfers()?.1, Vec::new());
        while let Some(at) = key.find(rest) {
            let (from_key, mut transfer) = (rest.len() - at, rest);
            while rest.len() >= from_key {
                (transfer, rest) = (rest, after_transfer(rest).ok_or_else(malformed)?);
            }
            found.push(AppliedTransfer::deserialize(&mut transfer)?);
        }
        Ok(found)
    }
}

fn malformed() -> io::Error {
    damaged("a slice of history is malformed")
}

/// What follows the [`AppliedTransfer`] that `bytes` start with.
fn after_transfer(bytes: &[u8]) -> Option<&[u8]> {
    let (_, mut rest) = headwater_format::Outline::at_start(bytes.get(size_of::<u32>()..)?)?;
    for _ in 0..u32::deserialize(&mut rest).ok()? {
        Debit::deserialize(&mut rest).ok()?;
    }
    Some(rest)
}

/// Slices, each after its place and its length.
pub struct Block(Vec<u8>);

impl Block {
    pub fn unpack(packed: &[u8]) -> io::Result<Self> {
        let size = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
        let size = size.filter(|size| *size <= MAX_BLOCK_BYTES);
        let unpack =
            |size| UNPACKER.with_borrow_mut(|it| it.decompress(packed, size as usize).ok());
        let bytes = size.and_then(unpack);
        bytes.map(Self).ok_or_else(|| damaged("a block of history cannot be unpacked"))
    }

    pub fn byte_len(&self) -> usize {
        self.0.len()
    }

    pub fn slices(&self) -> impl Iterator<Item = Slice<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (place, length) = <(Place, u32)>::deserialize(&mut rest).ok()?;
            Some(Slice { place, bytes: rest.split_off(..length as usize)? })
        })
    }
}

/// Puts rounds together again. It takes only slices that are cut as a [`Packer`] cuts them.
#[derive(Default)]
pub struct Assembly {
    rounds: Vec<AppliedRound>,
    /// The first position of each slice that the last round still lacks.
    lacking: std::vec::IntoIter<u32>,
}

impl Assembly {
    pub fn push(&mut self, slice: Slice) -> io::Result<()> {
        let (place, transfers) = (slice.place, slice.transfers()?);
        let is_in_order = match (self.rounds.last_mut(), self.lacking.next()) {
            (Some(round), Some(position)) => {
                let is_next = place.round() == round.header.number
                    && place.slice() * SLICE_TRANSFERS == round.transfers.len()
                    && transfers.first().is_some_and(|first| first.position == position);
                round.transfers.extend(transfers);
                is_next
            }
            (last, _) => {
                let (Outline { header, events, later_slices }, certificate) = slice.opening()?;
                let is_next = last.is_none_or(|last| last.header.number + 1 == header.number)
                    && header.number < ROUND_LIMIT
                    && place == Place::new(header.number, 0);
                self.lacking = later_slices.into_iter();
                self.rounds.push(AppliedRound { header, certificate, events, transfers });
                is_next
            }
        };
        if is_in_order { Ok(()) } else { Err(damaged("its rounds are out of order")) }
    }

    pub fn last_header(&self) -> Option<Hash> {
        self.rounds.last().map(|round| round.header.hash())
    }

    /// None unless there is a round, and the last is whole.
    pub fn finish(self) -> Option<Vec<AppliedRound>> {
        (self.lacking.len() == 0 && !self.rounds.is_empty()).then_some(self.rounds)
    }
}

/// A compressed block.
pub struct Packed {
    pub first: Place,
    /// Of the header of the last round that it has a slice of.
    pub last_header: Hash,
    pub bytes: Vec<u8>,
}

/// Turns consecutive rounds into blocks.
#[derive(Default)]
pub struct Packer {
    first: Place,
    last: Option<Header>,
    open: Vec<u8>,
    /// How many `open` has, and where in it repeats may start.
    slices: usize,
    starts: Vec<u32>,
    /// How many transfers it has, and how many of those are links.
    transfers: usize,
    links: usize,
    compressor: Option<Compressor<'static>>,
    packed: Vec<Packed>,
}

impl Packer {
    pub fn push(&mut self, round: &KeptRound) -> io::Result<()> {
        let positions = round.transfers.iter().map(|applied| applied.position);
        let outline = Outline::new(round.header, round.events, positions);
        let mut slices = round.transfers.chunks(SLICE_TRANSFERS);
        self.last = Some(round.header.clone());
        for slice in outline.slices() {
            let place = Place::new(round.header.number, slice);
            if self.open.is_empty() {
                self.first = place;
            }
            (place, 0u32).serialize(&mut self.open)?;
            let start = self.open.len();
            if slice == 0 {
                (&outline, &round.certificate).serialize(&mut self.open)?;
            }
            let transfers = slices.next().unwrap_or_default();
            (transfers.len() as u32).serialize(&mut self.open)?;
            for transfer in transfers {
                self.links += usize::from(transfer.write(&mut self.open, &mut self.starts)?);
            }
            (self.slices, self.transfers) = (self.slices + 1, self.transfers + transfers.len());
            let length = ((self.open.len() - start) as u32).to_le_bytes();
            self.open[start - length.len()..start].copy_from_slice(&length);
            if self.open.len() >= BLOCK_BYTES {
                self.end_block()?;
            }
        }
        Ok(())
    }

    /// The blocks that are full.
    pub fn take(&mut self) -> Vec<Packed> {
        std::mem::take(&mut self.packed)
    }

    pub fn finish(mut self) -> io::Result<Vec<Packed>> {
        if !self.open.is_empty() {
            self.end_block()?;
        }
        Ok(self.packed)
    }

    fn end_block(&mut self) -> io::Result<()> {
        let is_heavy = self.slices <= HEAVY_SLICES && self.open.len() >= BLOCK_BYTES;
        // Links repeat much that `starts` do not point at.
        let is_plain = self.links * LINK_SHARE <= self.transfers;
        let mut bytes = match &mut self.compressor {
            _ if is_heavy && is_plain => zstd_frame::write(&self.open, &self.starts),
            Some(compressor) => compressor.compress(&self.open)?,
            none => none.insert(Compressor::new(LEVEL)?).compress(&self.open)?,
        };
        debug_assert!(Block::unpack(&bytes).is_ok_and(|block| block.0 == self.open));
        bytes.shrink_to_fit();
        let last_header = self.last.as_ref().map(Header::hash).unwrap_or_default();
        self.packed.push(Packed { first: self.first, last_header, bytes });
        self.open.clear();
        self.starts.clear();
        (self.slices, self.transfers, self.links) = (0, 0, 0);
        Ok(())
    }
}
