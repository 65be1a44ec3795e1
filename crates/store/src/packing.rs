//! Packs a light step's records, which are nearly half repeats.
//!
//! One signature serves a member's certificate, hold and seal, so a step logs it three times. A payload
//! is therefore packed with zstd against its *base*: an earlier frame of the same segment.
//! `journal/decisions/a-leaner-log.md` has the figures.

use std::{cell::RefCell, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Parcel, TransferView, encode};
use zstd::zstd_safe::{CCtx, DCtx, compress_bound};

/// No record starts with this, and no opening.
const PACKED: u8 = u8::MAX - 1;
/// A smaller payload seldom saves a block. A larger one would make the look-up of one transfer slow.
pub const WORTH_PACKING: RangeInclusive<usize> = 2 << 10..=128 << 10;

/// The same for wallets' transfers, which pack to a third. A slow disk makes rounds larger, and would
/// never catch up if that tripled their bytes.
const WORTH_PACKING_LINKS: RangeInclusive<usize> = 2 << 10..=1 << 20;
/// Wallets make about every second transfer a link. Traffic counts as theirs from one in so many.
pub const LINK_SHARE: usize = 4;
/// One transfer in so many is looked at. It is odd, as links and splits take turns.
const SAMPLE_GAP: usize = 7;

/// A step waits for this. Repeats are all that can be saved, and a quicker level misses a tenth of a link's.
pub const LEVEL: i32 = -3;

thread_local! {
    static PACKER: RefCell<CCtx<'static>> = RefCell::default();
    static UNPACKER: RefCell<DCtx<'static>> = RefCell::default();
}

/// The start of a packed payload.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Packed {
    pub base: Option<u32>,
    plain_bytes: u32,
}

/// A frame's offset, and its payload as it was before any packing.
#[derive(Clone)]
pub struct Base {
    pub offset: u32,
    pub plain: Vec<u8>,
}

/// Whether a payload of that size, with these `parcels`, is worth packing as wallets' traffic.
pub fn has_links_to_pack(plain_bytes: usize, parcels: &[Parcel]) -> bool {
    let transfers = parcels.iter().flat_map(|it| &it.chunks).flat_map(|it| it.transfers());
    let is_link = |bytes| TransferView::parse(bytes).is_some_and(|it| !it.body.is_plain());
    let count = |(links, all), bytes| (links + usize::from(is_link(bytes)), all + 1);
    WORTH_PACKING_LINKS.contains(&plain_bytes) && {
        let (links, all) = transfers.step_by(SAMPLE_GAP).fold((0, 0), count);
        links * LINK_SHARE > all
    }
}

pub fn pack(plain: &[u8], base: Option<&Base>) -> Vec<u8> {
    let start = Packed { base: base.map(|it| it.offset), plain_bytes: plain.len() as u32 };
    let (base, mut rest) =
        (base.map_or(&[][..], |it| &it.plain), Vec::with_capacity(compress_bound(plain.len())));
    let packed = PACKER.with_borrow_mut(|it| it.compress_using_dict(&mut rest, plain, base, LEVEL));
    packed.expect(
        "it has room for the worst case, and no record starts as a trained dictionary does",
    );
    [encode(&(PACKED, start)), rest].concat()
}

impl Packed {
    /// With the rest of the payload.
    pub fn of(stored: &[u8]) -> Option<(Self, &[u8])> {
        let mut rest = stored.strip_prefix(&[PACKED])?;
        Some((Self::deserialize(&mut rest).ok()?, rest))
    }

    /// If they do not fit, the result decodes as nothing.
    pub fn unpack(&self, rest: &[u8], base: &[u8]) -> Vec<u8> {
        let mut plain = Vec::with_capacity(self.plain_bytes as usize);
        let unpacked =
            UNPACKER.with_borrow_mut(|it| it.decompress_using_dict(&mut plain, rest, base));
        unpacked.map(|_| plain).unwrap_or_default()
    }
}
