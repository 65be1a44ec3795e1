//! Stores the pieces of a checkpoint: this member's own, or fetched ones.

use std::io;

use headwater_format::{CheckpointRef, Hash};
use headwater_mutants::mutant;
use headwater_store::{Database, ReadyPiece, piece_hash};

/// The next pieces of checkpoint `number`.
pub(crate) struct Pieces {
    pub number: u64,
    pub is_first: bool,
    pub pieces: Vec<Vec<u8>>,
    pub is_last: bool,
}

impl Pieces {
    pub(super) fn write(&self, db: &Database) -> io::Result<Option<CheckpointRef>> {
        if self.is_first {
            db.begin_checkpoint(self.number, &[])?;
        }
        db.put_pieces(self.number, &self.pieces)?;
        self.is_last.then(|| db.finish_checkpoint(self.number)).transpose()
    }
}

pub(crate) enum Downloaded {
    Partly { number: u64, pieces_stored: usize },
    Wholly,
    FalsePiece,
}

/// Keeps whatever an earlier attempt, even before a restart, stored of this checkpoint.
pub(super) fn resume_download(
    db: &Database,
    number: u64,
    index: &[Hash],
) -> io::Result<Downloaded> {
    let stored = db.begin_checkpoint(number, index)?;
    store_download(db, number, stored, &index[stored..], Vec::new())
}

/// For pieces that have been checked, and follow the `stored` ones of so many in `all`.
pub(super) fn store_checked(
    db: &Database,
    number: u64,
    (stored, all): (usize, usize),
    pieces: &[ReadyPiece],
) -> io::Result<Downloaded> {
    db.put_ready_pieces(number, pieces)?;
    match stored + pieces.len() {
        pieces_stored if pieces_stored < all => Ok(Downloaded::Partly { number, pieces_stored }),
        _ => db.finish_checkpoint(number).map(|_| Downloaded::Wholly),
    }
}

/// `wanted` has the hashes of all the pieces after the `stored` ones.
pub(super) fn store_download(
    db: &Database,
    number: u64,
    stored: usize,
    wanted: &[Hash],
    pieces: Vec<Vec<u8>>,
) -> io::Result<Downloaded> {
    let hashes: Vec<Hash> = pieces.iter().map(|piece| piece_hash(piece)).collect();
    if !wanted.starts_with(&hashes) && !mutant("trust-fetched-pieces") {
        return Ok(Downloaded::FalsePiece);
    }
    let pieces = Pieces { number, is_first: false, is_last: pieces.len() == wanted.len(), pieces };
    Ok(match pieces.write(db)? {
        None => Downloaded::Partly { number, pieces_stored: stored + hashes.len() },
        Some(_) => Downloaded::Wholly,
    })
}
