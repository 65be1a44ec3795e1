//! The protocol's fixed bounds.

/// K: a block that ever had this many blocks on top is final.
pub const FINALITY_BLOCKS: u64 = 10;
pub const MIN_WINDOW_BLOCKS: u64 = 4 * (FINALITY_BLOCKS + 1);
/// Final blocks after which a deposit leaves the approved list, unless proposed again.
pub const APPROVAL_BLOCKS: u64 = 2 * FINALITY_BLOCKS;
/// Final blocks by which a member can hold back the head's height.
pub const MAX_HEIGHT_LAG: u64 = FINALITY_BLOCKS;

pub const MIN_MEMBERS: usize = 2;
pub const MAX_MEMBERS: usize = 16;

pub const MAX_TRANSFER_BYTES: usize = 16 * 1024;
pub const MAX_INPUTS: usize = 128;
pub const MAX_OUTPUTS: usize = 300;
pub const MAX_REFERENCE_BYTES: usize = 36;
/// Enough to name the ids of a whole list.
pub const MAX_NOTE_BYTES: usize = 2048;
pub const MAX_DEPOSIT_ENTRIES: usize = 64;

// These keep every ledger operation within one transaction.
/// In one head, counting the coin.
pub const MAX_ASSETS: usize = 8;
pub const MAX_UNPAID: usize = 64;
/// Withdrawals in a list, which counts as one among the unpaid.
pub const MAX_LISTED: usize = 100;
pub const MAX_APPROVED: usize = 128;
pub const MAX_UNCREDITED: usize = 128;
/// In place of that, where a `Settle` may have to pay each member in every asset.
pub const MAX_UNCREDITED_WITH_ASSETS: usize = 96;

/// Owners' leaves paid by one `Fanout`.
pub const PAGE_OWNERS: usize = 256;

/// Rounds that a member may seal beyond its newest saved snapshot. Receipts rest on this number.
pub const MAX_OPEN_ROUNDS: u64 = 64;
pub const MAX_CHUNK_BYTES: usize = 256 * 1024;
/// The most that one member may put into one round.
pub const MAX_PARCEL_BYTES: usize = 2 * 1024 * 1024;
/// Manifests in a head's life. Views and exit kits carry them all.
pub const MAX_EDITIONS: u32 = 256;

/// The most offers that one read can name. So many fit a URL.
pub const MAX_NAMED_OFFERS: usize = 100;

/// A view lists every deposit that the head could take, unless it lists at least this many.
pub const SURELY_LISTED_DEPOSITS: usize = 240;

/// The most that a fuel key pays itself, to show that an approval is taken back.
pub const MAX_TRACE_AMOUNT: u64 = 9;
