//! The most that an honest reply can be. Any node may lie, so no more is read.

use headwater_api::MAX_LIMIT;
use headwater_format::limits::{
    MAX_ASSETS, MAX_EDITIONS, MAX_MEMBERS, MAX_OPEN_ROUNDS, MAX_PARCEL_BYTES,
};

/// In JSON, with 16 signatures and full lists of withdrawals and deposits.
const CERTIFICATE: usize = 64 << 10;
/// What a round applied. Its debits can be as long as its transfers, and its ids are far shorter.
const ROUND: usize = 4 * MAX_MEMBERS * MAX_PARCEL_BYTES;
/// One manifest in JSON. A member has three keys and three proofs, and may be among the founders.
const EDITION: usize = MAX_MEMBERS * (2 * (4 * 32 + 3 * 64) + 128) + MAX_ASSETS * 256 + 1024;

/// With all earlier ones.
pub const MANIFEST: usize = MAX_EDITIONS as usize * EDITION;
pub const EXIT_KIT: usize = MANIFEST + CERTIFICATE;
/// An error, a status, a receipt, or a page of entries, offers or accounts.
pub const PLAIN: usize = 1 << 20;
/// A page of a feed, which stops at 10,000 addresses, inputs and outputs. Or a wallet's reply.
pub const PAYMENTS: usize = 16 << 20;
/// A page of links, which stops at 4 MiB.
pub const LINKS: usize = 5 << 20;
/// The largest body for each entry that a request can name, in hex.
pub const ORIGINS: usize = 4 << 20;
/// It goes on to a certificate, and so may have every round that can be open.
pub const ROUNDS: usize = (MAX_OPEN_ROUNDS as usize + 1) * ROUND;

pub fn snapshots(limit: Option<usize>) -> usize {
    PLAIN + limit.unwrap_or(MAX_LIMIT).min(MAX_LIMIT) * CERTIFICATE
}

pub fn history(limit: Option<usize>) -> usize {
    snapshots(limit) + MAX_MEMBERS * MAX_PARCEL_BYTES
}
