//! How a record sits in a segment.
//!
//! Every frame starts with its segment's secret tag, which also seeds its checksums. So bytes left
//! from the file's earlier use, and bytes that a client chose, never pass for a frame.
//!
//! A round that follows its `Chosen` record in one segment *borrows* the parcels from there, so that they
//! are written once. A payload may also be [packed](crate::packing) against an earlier one. Either way
//! readers get the whole payload, and damage to the earlier frame, its *base*, is damage to this one.

use std::borrow::Cow;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::decode;
use headwater_mutants::mutant;
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::packing::Packed;
use crate::{Chosen, DiskFile, damaged};

pub const HEADER_BYTES: usize = 41;
const CHECKED_BYTES: usize = HEADER_BYTES - 8;
/// The log writes whole blocks, so that the system never has to read one first.
pub const BLOCK_BYTES: usize = 4096;

const LONG_BYTES: usize = 256;
/// No kind of record has this number.
const BORROWS: u8 = u8::MAX;

/// What a frame means to the log, which can so be rebuilt without decoding a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Opening,
    Round,
    Certified,
    Rebase,
    Fact,
    Rewind,
    /// Holds no record. It shows that all before it was synced, until the next frame takes its place.
    Synced,
    /// Holds no record. It fills an append's last block, so that the next need not write that again.
    Filler,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    tag: u64,
    kind: Kind,
    number: u64,
    payload_bytes: u32,
    synced: u32,
    payload_check: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Frame {
    pub kind: Kind,
    pub number: u64,
    pub offset: u32,
    pub end: u32,
    /// How much of the segment was durable when this was written. Tells damage from a torn tail.
    pub synced: u32,
    /// The offset of the frame that it borrows from, or is packed against.
    pub base: Option<u32>,
    /// A round that borrows is packed if its base is.
    pub is_packed: bool,
}

/// The start of a payload that lacks `bytes` bytes at `at`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Loan {
    lender: u32,
    at: u32,
    bytes: u32,
}

impl Loan {
    /// With the rest of the payload.
    fn of(kind: Kind, stored: &[u8]) -> Option<(Self, &[u8])> {
        let mut rest = stored.strip_prefix(&[BORROWS]).filter(|_| kind == Kind::Round)?;
        Some((Self::deserialize(&mut rest).ok()?, rest))
    }

    /// `lent` is the lender's payload. If they do not fit, the result decodes as nothing.
    fn restore(&self, rest: &[u8], lent: &[u8]) -> Vec<u8> {
        let parcels = lent.get(Chosen::PARCELS_AT..Chosen::PARCELS_AT + self.bytes as usize);
        let pieces = rest.split_at_checked(self.at as usize).zip(parcels);
        pieces
            .map(|((before, after), parcels)| [before, parcels, after].concat())
            .unwrap_or_default()
    }
}

/// A round's `whole` payload, to be stored without its `parcels`.
pub struct Borrowing {
    pub whole: Vec<u8>,
    pub parcels: Range<usize>,
    pub lender: u32,
}

impl BorshSerialize for Borrowing {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { whole, parcels, lender } = self;
        let loan = Loan { lender: *lender, at: parcels.start as u32, bytes: parcels.len() as u32 };
        (BORROWS, loan).serialize(writer)?;
        writer.write_all(&whole[..parcels.start])?;
        writer.write_all(&whole[parcels.end..])
    }
}

impl Frame {
    pub fn payload<'a>(&self, segment: &'a [u8]) -> Cow<'a, [u8]> {
        let base = self.base.and_then(|offset| {
            let header = segment.get(offset as usize..)?;
            Some(frame_of(offset, header)?.0.described_by_segment(segment).payload(segment))
        });
        self.restore(self.stored(segment).into(), &base.unwrap_or_default())
    }

    /// Fills in what only its `stored` payload says.
    pub fn described_by(self, stored: &[u8]) -> Self {
        let packed = Packed::of(stored).map(|(packed, _)| packed.base);
        let lender = || Loan::of(self.kind, stored).map(|(loan, _)| loan.lender);
        let base = packed.unwrap_or_else(lender).filter(|base| *base < self.offset);
        Self { base, is_packed: packed.is_some(), ..self }
    }

    fn described_by_segment(self, segment: &[u8]) -> Self {
        self.described_by(self.stored(segment))
    }

    /// The whole payload, given that of its base.
    fn restore<'a>(&self, stored: Cow<'a, [u8]>, base: &[u8]) -> Cow<'a, [u8]> {
        let unpacked = Packed::of(&stored).map(|(packed, rest)| packed.unpack(rest, base));
        let plain = unpacked.map_or(stored, Cow::Owned);
        let whole = Loan::of(self.kind, &plain).map(|(loan, rest)| loan.restore(rest, base));
        whole.map_or(plain, Cow::Owned)
    }

    pub fn stored<'a>(&self, segment: &'a [u8]) -> &'a [u8] {
        &segment[self.offset as usize + HEADER_BYTES..self.end as usize]
    }

    /// Fills in the header at the start of `bytes`, whose rest is the payload.
    pub fn seal(&self, tag: u64, bytes: &mut [u8]) -> io::Result<()> {
        let (mut space, payload) = bytes.split_at_mut(HEADER_BYTES);
        let (payload_bytes, payload_check) = (payload.len() as u32, checksum(tag, 0, payload));
        let Self { kind, number, synced, .. } = *self;
        Header { tag, kind, number, payload_bytes, synced, payload_check }.serialize(&mut space)?;
        let check = checksum(tag, self.offset.into(), &bytes[..CHECKED_BYTES]);
        bytes[CHECKED_BYTES..HEADER_BYTES].copy_from_slice(&check.to_le_bytes());
        Ok(())
    }
}

/// Covers the place too, so that a write that landed elsewhere is found out.
#[inline]
pub fn checksum(tag: u64, place: u64, bytes: &[u8]) -> u64 {
    let seed = tag.wrapping_add(place);
    // The same hash. One library is inlined for a key, and the other uses the CPU's widest vectors.
    if bytes.len() < LONG_BYTES {
        xxh3_64_with_seed(bytes, seed)
    } else {
        XxHash3_64::oneshot_with_seed(seed, bytes)
    }
}

/// The frame whose header starts `bytes`, and the checksum that its payload must have.
fn parse_header(tag: u64, offset: u32, bytes: &[u8]) -> Option<(Frame, u64)> {
    let (fields, check) = bytes.get(..HEADER_BYTES)?.split_at(CHECKED_BYTES);
    let is_sound = check == checksum(tag, offset.into(), fields).to_le_bytes();
    frame_of(offset, bytes).filter(|_| is_sound)
}

/// The same, of a header that has been checked.
fn frame_of(offset: u32, bytes: &[u8]) -> Option<(Frame, u64)> {
    let Header { kind, number, payload_bytes, synced, payload_check, .. } =
        decode(bytes.get(..CHECKED_BYTES)?).ok()?;
    let end = offset.checked_add(HEADER_BYTES as u32)?.checked_add(payload_bytes)?;
    Some((Frame { kind, number, offset, end, synced, base: None, is_packed: false }, payload_check))
}

/// The frames that have a whole header among the `bytes` of a segment from `start` on.
pub fn headers_in(bytes: &[u8], tag: u64, start: u32) -> impl Iterator<Item = Frame> {
    let (finder, mut from) = (memchr::memmem::Finder::new(&tag.to_le_bytes()).into_owned(), 0);
    std::iter::from_fn(move || {
        loop {
            let at = from + finder.find(bytes.get(from..)?)?;
            from = at + 1;
            if let Some((frame, _)) = parse_header(tag, start + at as u32, &bytes[at..]) {
                from = (frame.end - start) as usize;
                return Some(frame);
            }
        }
    })
}

/// The frame at `offset`, and its payload.
pub fn read(file: &dyn DiskFile, tag: u64, offset: u32) -> io::Result<(Frame, Vec<u8>)> {
    read_with(&|offset, length| file.read_vec(offset, length), tag, offset)
}

/// The same, given a way to read so many of the segment's bytes from an offset.
pub fn read_with(
    read: &dyn Fn(u64, usize) -> io::Result<Vec<u8>>,
    tag: u64,
    offset: u32,
) -> io::Result<(Frame, Vec<u8>)> {
    let bad = || damaged("a record fails its checksum");
    let header = read(offset.into(), HEADER_BYTES)?;
    let (frame, check) = parse_header(tag, offset, &header).ok_or_else(bad)?;
    let start = offset + HEADER_BYTES as u32;
    let payload = read(start.into(), (frame.end - start) as usize)?;
    if checksum(tag, 0, &payload) != check {
        return Err(bad());
    }
    let frame = frame.described_by(&payload);
    let base = frame.base.map(|base| read_with(read, tag, base)).transpose()?;
    Ok((frame, frame.restore(payload.into(), base.as_ref().map_or(&[], |it| &it.1)).into_owned()))
}

/// A segment's bytes, and every whole frame in them, also those past damage.
pub struct Scan {
    pub bytes: Vec<u8>,
    pub frames: Vec<Frame>,
    /// A frame was begun after the last whole one.
    pub has_broken_tail: bool,
    /// Why some of `bytes` are zeros in place of the file's own.
    pub unreadable: Option<io::Error>,
}

impl Scan {
    pub fn of(file: &dyn DiskFile, tag: u64) -> io::Result<Self> {
        Self::of_start(file, tag, u32::MAX)
    }

    /// As if the file had at most so many bytes.
    pub fn of_start(file: &dyn DiskFile, tag: u64, most_bytes: u32) -> io::Result<Self> {
        let (bytes, unreadable) = read_start(file, most_bytes)?;
        let tag_bytes = tag.to_le_bytes();
        let finder = memchr::memmem::Finder::new(&tag_bytes);
        let (mut frames, mut from, mut has_broken_tail) = (Vec::new(), 0, false);
        while let Some(offset) = finder.find(&bytes[from..]).map(|found| from + found) {
            let whole =
                parse_header(tag, offset as u32, &bytes[offset..]).filter(|(frame, check)| {
                    frame.end as usize <= bytes.len()
                        && checksum(tag, 0, frame.stored(&bytes)) == *check
                });
            has_broken_tail = whole.is_none();
            from = whole.map_or(offset + 1, |(frame, _)| frame.end as usize);
            let frame = whole.map(|(frame, _)| frame.described_by_segment(&bytes));
            frames.extend(frame.filter(|frame| has_its_base(frame, &frames)));
        }
        Ok(Self { bytes, frames, has_broken_tail, unreadable })
    }
}

/// Whether that is among the `earlier` whole frames.
fn has_its_base(frame: &Frame, earlier: &[Frame]) -> bool {
    let is_whole = |base| earlier.binary_search_by_key(&base, |it| it.offset).is_ok();
    frame.base.is_none_or(is_whole) || mutant("keep-a-frame-without-its-base")
}

/// A block that cannot be read comes back as zeros, so that the rest can still be used.
fn read_start(file: &dyn DiskFile, most_bytes: u32) -> io::Result<(Vec<u8>, Option<io::Error>)> {
    let mut unreadable = None;
    let mut bytes = vec![0; file.size()?.min(most_bytes.into()) as usize];
    if file.read_at(0, &mut bytes).is_err() {
        for (block, offset) in bytes.chunks_mut(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
            if let Err(error) = file.read_at(offset, block) {
                block.fill(0);
                unreadable = Some(error);
            }
        }
    }
    Ok((bytes, unreadable))
}
