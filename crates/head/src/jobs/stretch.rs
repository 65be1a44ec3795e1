//! Both ends of a request for one stretch of a checkpoint's pieces, or of the certified rounds.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use headwater_format::{Hash, Manifest, encoded_len};
use headwater_mutants::mutant;
use headwater_store::{Database, ReadyPiece, lean_results};

use super::fetch::{are_certified, packed, unpacked};
use super::redo::Rounds;
use crate::message::{Fetch, FetchedRound, Found, MAX_LISTED_CERTIFICATES};
use crate::notice::ReplyKind;
use crate::sizes::{MOST_PIECES, REPLY_BYTES};

/// A larger round comes without its results, which could take the reply over its limit.
const MOST_BYTES_WITH_RESULTS: usize = 4 * REPLY_BYTES;

#[derive(Clone)]
pub(crate) enum Wares {
    Pieces { checkpoint: u64, index: Arc<[Hash]> },
    Rounds,
}

pub(crate) enum Goods {
    Pieces(Vec<ReadyPiece>),
    Rounds(Rounds),
}

/// A reply that has passed its check.
pub(crate) struct Sound {
    /// At least one.
    pub items: u64,
    pub bytes: usize,
    /// It lacks results that would have saved time.
    pub is_skimped: bool,
    pub goods: Goods,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    /// An honest source may send such a reply.
    Useless,
    False,
}

impl Wares {
    pub fn fetch(&self, Range { start: from, end: until }: Range<u64>) -> Fetch {
        match *self {
            Self::Pieces { checkpoint, .. } => {
                Fetch::SomePieces { checkpoint, from: from as u32, until: until as u32 }
            }
            Self::Rounds => Fetch::SomeRounds { from, until },
        }
    }

    pub fn kind(&self) -> ReplyKind {
        match self {
            Self::Pieces { .. } => ReplyKind::CheckpointPiece,
            Self::Rounds => ReplyKind::Rounds,
        }
    }
}

/// From the start of `numbers`, and on to a certificate, of which none is above `last`.
pub(super) fn find_rounds(db: &Database, numbers: Range<u64>, last: u64) -> io::Result<Found> {
    let (mut rounds, mut results, mut bytes) = (Vec::new(), Vec::new(), 0);
    for number in (numbers.start..=db.certified().unwrap_or(0).min(last)).take(MOST_PIECES) {
        let read = db.round(number).and_then(|round| Ok((round, db.certificate(number)?)));
        let (round, certificate) = match read {
            Ok((Some(round), certificate)) => (round, certificate),
            Err(error) if rounds.is_empty() => return Err(error),
            _ => break,
        };
        let is_enough = certificate.is_some() && number + 1 >= numbers.end;
        let fetched = FetchedRound { certificate, ..FetchedRound::from(&*round) };
        let (plain_bytes, mut lean) = (encoded_len(&fetched), lean_results(&round));
        if plain_bytes + lean.len() > MOST_BYTES_WITH_RESULTS {
            lean.clear();
        }
        bytes += plain_bytes + encoded_len(&lean);
        rounds.push(fetched);
        results.push(lean);
        if is_enough || bytes >= REPLY_BYTES {
            break;
        }
    }
    while rounds.pop_if(|round| round.certificate.is_none()).is_some() {}
    results.truncate(rounds.len());
    Ok(if rounds.is_empty() { Found::Nothing } else { packed(Found::Ran { rounds, results }) })
}

/// For the reply to a request for these items.
pub(super) fn check(
    db: &Database,
    manifest: &Manifest,
    (wares, Range { start: from, end: until }): (&Wares, Range<u64>),
    found: Found,
) -> Result<Sound, Failure> {
    let found = unpacked(found);
    let bytes = encoded_len(&found);
    match (wares, found) {
        (Wares::Pieces { index, .. }, Found::Pieces(pieces)) if !pieces.is_empty() => {
            let pieces = Vec::from_iter(pieces.into_iter().map(|it| db.ready_piece(it)));
            let hashes = Vec::from_iter(pieces.iter().map(ReadyPiece::hash));
            let wanted = &index[from as usize..until as usize];
            if !wanted.starts_with(&hashes) && !mutant("trust-fetched-pieces") {
                return Err(Failure::False);
            }
            let items = pieces.len() as u64;
            Ok(Sound { items, bytes, is_skimped: false, goods: Goods::Pieces(pieces) })
        }
        (Wares::Rounds, Found::Ran { rounds, results }) => {
            // A new disk learns of later manifests from the ledger, perhaps only afterwards.
            let is_known = |it: &FetchedRound| it.header.edition() <= manifest.edition();
            if !rounds.iter().all(is_known) || is_stripped(&rounds) {
                return Err(Failure::Useless);
            }
            if rounds.first().is_none_or(|it| it.header.number != from)
                || results.len() != rounds.len()
                || !are_certified(manifest, &rounds, None)
            {
                return Err(Failure::False);
            }
            let (items, is_skimped) = (rounds.len() as u64, results.iter().all(Vec::is_empty));
            let rounds = Rounds::of(rounds, results).ok_or(Failure::False)?;
            Ok(Sound { items, bytes, is_skimped, goods: Goods::Rounds(rounds) })
        }
        _ => Err(Failure::Useless),
    }
}

/// Others would refuse the history of a log with so few certificates.
fn is_stripped(rounds: &[FetchedRound]) -> bool {
    let mut runs = rounds.split_inclusive(|it| it.certificate.is_some());
    runs.any(|run| run.len() > MAX_LISTED_CERTIFICATES)
}
