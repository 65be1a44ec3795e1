//! The most bytes that an honest member puts into each kind of message. A receiver takes just so many.
//!
//! Each bound follows from the format's limits, and a new kind does not compile without one.

#[cfg(test)]
mod tests;

use std::io::{self, Read};

use borsh::BorshDeserialize;
use headwater_format::limits::{
    MAX_APPROVED, MAX_ASSETS, MAX_CHUNK_BYTES, MAX_DEPOSIT_ENTRIES, MAX_MEMBERS, MAX_OPEN_ROUNDS,
    MAX_PARCEL_BYTES, MAX_TRANSFER_BYTES, MAX_UNCREDITED, MAX_UNPAID,
};
use headwater_format::{Hash, MAX_ANCESTORS, encoded_len};
use headwater_mutants::mutant;
use headwater_step::{
    MAX_LISTED_CERTIFICATES, MAX_STREAMED_WEIGHT, MOST_ASKS, SLICE_BYTES, weight,
};
use headwater_store::{MAX_PIECE_BYTES, MOST_LINKS, MOST_UNCERTIFIED, OFFER_BYTES};

use crate::message::{Fetch, FoundKind, Message, MessageKind};

/// A reply of rounds or pieces ends with the one that brings it to this size.
pub(crate) const REPLY_BYTES: usize = 4 << 20;
/// In one reply. An empty one takes six times its size in memory.
pub(crate) const MOST_PIECES: usize = 1 << 16;
/// For each member. None is ever dropped, so a liar gets only so many writes.
pub(crate) const MAX_RETIREMENTS: usize = 128;
pub(crate) const MAX_NAME_BYTES: usize = 64;
/// For one [`Message::Ballast`]. A leader that needs more to be outdone has no thin link.
pub const MAX_BALLAST_BYTES: u64 = 8 << 20;
/// Of any kind. A round of history is the longest, and is bulk data.
pub const MAX_MESSAGE_BYTES: usize = FIELDS + HISTORY;
/// Of those that are not [bulk data](Message::is_bulk).
pub const MAX_ORDERED_BYTES: usize = FIELDS + packed(ROUNDS);

/// For all of one value's numbers, tags, lengths, signatures and lists by member.
const FIELDS: usize = 1 << 10;
const HASH: usize = size_of::<Hash>();
/// Of an asset, at a sub-account.
const ENTRY: usize = 84;
/// With totals for every member in every asset.
const HEADER: usize = 4 << 10;
const CERTIFICATE: usize = HEADER + MAX_MEMBERS * 4 * HASH + MAX_UNPAID * ENTRY;
/// A parcel's transfers, and so its chunks. What each weighs beyond its bytes pays for its hash
/// in the seal, its lengths, and its place among the forged.
const MOST_CHUNKS: usize = MAX_PARCEL_BYTES / weight(0, 1);
const PROPOSALS: usize = FIELDS + (MAX_APPROVED + MAX_ASSETS) * HASH;
const SEAL: usize = PROPOSALS + MOST_CHUNKS * HASH;
const PARCEL: usize = PROPOSALS + MAX_PARCEL_BYTES;
/// Every deposit that can be uncredited, and a payment of each withdrawal.
const EVENTS: usize = MAX_UNCREDITED * (FIELDS + MAX_DEPOSIT_ENTRIES * ENTRY) + MAX_UNPAID * FIELDS;
const ROUND: usize = HEADER + MAX_MEMBERS * PARCEL + EVENTS + CERTIFICATE;
/// With the headers that lead on to a certificate.
const ROUNDS: usize = REPLY_BYTES + ROUND + MOST_UNCERTIFIED as usize * HEADER + CERTIFICATE;
/// In history, each input can have a debit beside it.
const DEBITS: usize = MAX_MEMBERS * MAX_PARCEL_BYTES / HASH * ENTRY;
const HISTORY: usize = packed(OFFER_BYTES + ROUND + DEBITS);
/// Over 100 GB of state.
const INDEX: usize = (1 << 20) * HASH;
const RECEIPT: usize = MAX_TRANSFER_BYTES
    + (MOST_LINKS as usize + MAX_OPEN_ROUNDS as usize + MAX_ANCESTORS) * HEADER
    + 4 * CERTIFICATE;

/// What zstd makes of bytes that do not pack, with a part's table.
const fn packed(bytes: usize) -> usize {
    bytes + bytes / 128
}

impl MessageKind {
    /// `found` is the kind of a reply's content.
    fn most_bytes(self, found: impl FnOnce() -> Option<FoundKind>) -> usize {
        let streamed = MAX_STREAMED_WEIGHT / weight(0, 1);
        let awaited = MAX_OPEN_ROUNDS as usize * MOST_CHUNKS + streamed;
        let rest = match self {
            Self::Certificates => MAX_LISTED_CERTIFICATES * CERTIFICATE,
            Self::Chunk => MAX_CHUNK_BYTES,
            Self::Beat => SEAL,
            Self::Parcel => PARCEL + CERTIFICATE,
            Self::Seals => MAX_MEMBERS * SEAL,
            Self::Announce => streamed * 2 * HASH,
            // No chunk is shorter than its length.
            Self::Slice => 2 * SLICE_BYTES + MAX_CHUNK_BYTES,
            Self::Want => usize::from(MOST_ASKS) * awaited * size_of::<u64>(),
            Self::Fetched | Self::Served => found().map_or(0, FoundKind::most_bytes),
            Self::Retires | Self::Retired => MAX_RETIREMENTS * (MAX_NAME_BYTES + 3 * HASH),
            Self::Ballast => MAX_BALLAST_BYTES as usize,
            Self::Synced
            | Self::Signature
            | Self::Ping
            | Self::Pong
            | Self::LaterTerm
            | Self::Standing
            | Self::Fetch
            | Self::Displaced
            | Self::Supersedes
            | Self::Superseded
            | Self::Fenced
            | Self::Hearing
            | Self::AskClock
            | Self::Clock
            | Self::RanInVersion1
            | Self::Level
            | Self::Stay
            | Self::Stayers => 0,
        };
        FIELDS + rest
    }
}

impl FoundKind {
    pub(crate) fn most_bytes(self) -> usize {
        match self {
            Self::Rounds | Self::RoundsBefore | Self::Ran => ROUNDS,
            Self::Packed if mutant("refuse-large-packed-rounds") => 2 * REPLY_BYTES,
            Self::Packed => packed(ROUNDS),
            Self::Index => INDEX,
            Self::Pieces => REPLY_BYTES + MAX_PIECE_BYTES + MOST_PIECES * size_of::<u32>(),
            Self::History => HISTORY,
            Self::EarlierCheckpoint => CERTIFICATE,
            Self::Receipt => RECEIPT,
            // Only mates ask for these, and their links have no limits.
            Self::Skipped | Self::Held => REPLY_BYTES,
            Self::Nothing => 1,
        }
    }
}

/// For an encoded message that starts like this.
pub(crate) fn most_bytes(start: &[u8]) -> usize {
    let Some((&tag, mut rest)) = start.split_first() else { return 0 };
    let found = || FoundKind::from_repr(<(Fetch, u8)>::deserialize(&mut rest).ok()?.1.into());
    MessageKind::from_repr(tag.into()).map_or(FIELDS, |kind| kind.most_bytes(found))
}

impl Message {
    /// Whether a peer would take it.
    pub(crate) fn fits(&self) -> bool {
        let found = || match self {
            Self::Fetched { found, .. } | Self::Served { found, .. } => Some(found.into()),
            _ => None,
        };
        encoded_len(self) <= MessageKind::from(self).most_bytes(found)
    }
}

pub(crate) fn read_pieces(reader: &mut impl Read) -> io::Result<Vec<Vec<u8>>> {
    match u32::deserialize_reader(reader)? as usize {
        count @ ..=MOST_PIECES => (0..count).map(|_| Vec::deserialize_reader(reader)).collect(),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "too many pieces")),
    }
}
