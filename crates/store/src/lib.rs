//! What a member keeps on disk: its log, checkpoints, and history.
//!
//! The store has no threads, clocks or randomness of its own. All that comes through [`Disk`], so
//! the simulator runs this very code. `docs/internals/storage.md` describes the files.

mod aside;
mod bulk;
mod cache;
mod checkpoint;
mod chosen;
mod database;
mod disk;
mod excerpts;
mod feed_items;
mod files;
mod frame;
mod held_rounds;
mod history;
mod index;
mod lean_round;
mod lens;
mod links;
mod log;
mod movement;
mod next_life;
mod packing;
mod payees;
mod payments;
mod pending;
mod record;
mod recover;
mod rest;
mod salvage;
mod scan;
mod search;
mod segment;
mod skipped;
mod sorting;
mod spans;
mod stand_ins;
mod stored_checkpoint;
mod topics;
mod traffic;
mod unread;
mod unsure;
mod upkeep;
mod verdict;
mod writer;

pub use bulk::Stretch;
pub use cache::old_reads_of_this_thread;
pub use checkpoint::{MAX_PIECE_BYTES, ReadyPiece, checkpoint_digest, piece_hash};
pub use chosen::{Chosen, Verdicts};
pub use database::Database;
pub use disk::{Aligned, Disk, DiskFile, FakeDisk, ReadOnlyDisk, RealDisk, SlowDisk};
pub use excerpts::MOST_LINKS;
pub use feed_items::{hide_sub_accounts, payment};
pub use history::{
    Backlog, Balances, Caller, Download, ERRANDS_AT_ONCE, Errand, FalseRound, Filled, HistoryError,
    MOST_UNCERTIFIED, MOST_WANTED_RECEIPTS, OFFER_BYTES, Objects, Offer, PartName, Payable, Share,
    Thinning, Trust, VolumeConfig, VolumeName, check_excerpts, check_rounds, decode_part,
    encode_part, is_as_recorded,
};
pub use lean_round::{lean_results, results_from_lean};
pub use lens::Lens;
pub use links::{Bookmark, LinkPage};
pub use log::{DurableWrite, Log};
pub use movement::{Cursor, Movement, MovementKind, Party, movements, returned_amounts};
pub use next_life::{NextLife, PaidOut, StandingClose, Staying};
pub use payees::Payees;
pub use payments::Payments;
pub use record::{Postponement, Record, Stall, Summary, Vouched};
pub use recover::{open, open_as_staged, open_what_reads, read_log_alone, read_log_in_steps};
pub use skipped::{Skipped, SkippedTransfer};
pub use stand_ins::FetchedRound;
pub use stored_checkpoint::{
    CHECKPOINTS_FOLDER, CheckpointObject, decode_piece_list, encode_piece_list,
};
pub use topics::Topic;
pub use upkeep::Usage;
pub use verdict::{Horizon, LoggedAt};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StoreConfig {
    /// Bounds the log, its indexes and its spare segments, as far as that loses nothing.
    pub history_bytes: u64,
    /// Segments start small and grow to this size, or an eighth of `history_bytes`.
    pub segment_bytes: u64,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self { history_bytes: 2 << 30, segment_bytes: 32 << 20 }
    }
}

impl StoreConfig {
    fn largest_segment_bytes(&self) -> u64 {
        // Offsets in a segment have 32 bits.
        self.segment_bytes.min(self.history_bytes / 8).clamp(frame::BLOCK_BYTES as u64, 1 << 30)
    }

    /// Left free on the disk, for what a member writes while it exits.
    fn reserved_bytes(&self) -> u64 {
        2 * self.largest_segment_bytes()
    }

    fn require_room(&self, disk: &dyn Disk) -> std::io::Result<()> {
        let free_bytes = disk.free_bytes()?;
        if free_bytes >= self.reserved_bytes() {
            return Ok(());
        }
        let text =
            format!("the disk is nearly full, with {} MiB left: make room", free_bytes >> 20);
        Err(std::io::Error::new(std::io::ErrorKind::StorageFull, text))
    }

    fn smallest_segment_bytes(&self) -> u64 {
        self.largest_segment_bytes().min(256 << 10)
    }
}

/// The bytes on disk are not those that were written.
fn damaged(what: impl Into<String>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, what.into())
}

/// Whether the disk has answered, and the bytes are wrong or gone. Any other error may pass.
pub fn is_damage(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// None after damage.
fn if_sound<T>(read: std::io::Result<T>) -> std::io::Result<Option<T>> {
    read.map(Some).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}

fn misuse(what: impl Into<String>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidInput, what.into())
}
