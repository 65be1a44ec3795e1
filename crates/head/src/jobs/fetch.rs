//! Both ends of a fetch: reading rounds and checkpoints for a peer, and checking what one has sent.

use std::cmp::Ordering;
use std::ops::Range;
use std::{io, sync::Arc};

use headwater_format::{
    Certificate, Header, HeaderChain, Manifest, all_valid, decode, encode, encoded_len,
};
use headwater_mutants::mutant;
use headwater_state::{Checked, recall_checks};
use headwater_store::Database;

use super::load::anchor;
use super::stretch;
use crate::message::{Fetch, FetchedRound, Found, FoundKind, Onward};
use crate::sizes::{MOST_PIECES, REPLY_BYTES};
use crate::unwritten::Unwritten;

/// So many pieces take one read of the disk.
const RUN_PIECES: usize = 16;
const LEAST_PACKED_BYTES: usize = 256 << 10;
/// Only addresses repeat, and a quick level finds them.
const PACKING_LEVEL: i32 = -3;

/// The certified rounds of the log, with those that it has yet to write.
struct Rounds<'a> {
    db: &'a Database,
    unwritten: Unwritten,
    last: u64,
}

impl Rounds<'_> {
    fn certified(&self) -> u64 {
        let certified = self.db.certified().max(self.unwritten.certified());
        certified.unwrap_or(self.db.rounds().start - 1).min(self.last)
    }

    fn replayable(&self, number: u64) -> io::Result<Option<FetchedRound>> {
        let unwritten = self.unwritten.round(number);
        unwritten.map_or_else(|| self.db.replayable(number), |it| Ok(Some(it.into())))
    }

    fn header(&self, number: u64) -> io::Result<Option<Header>> {
        let unwritten = self.unwritten.round(number);
        unwritten.map_or_else(|| self.db.header(number), |it| Ok(Some(it.header.clone())))
    }

    fn certificate(&self, number: u64) -> io::Result<Option<Arc<Certificate>>> {
        let unwritten = self.unwritten.certificate(number);
        unwritten.map_or_else(|| self.db.certificate(number), |it| Ok(Some(it)))
    }
}

/// It gives nothing of a snapshot after `last`.
pub(crate) fn find(
    db: &Database,
    unwritten: Unwritten,
    asked: Fetch,
    last: u64,
) -> io::Result<Found> {
    let last = if mutant("serve-the-left-out-a-later-life") { u64::MAX } else { last };
    let reaches = match asked {
        Fetch::Rounds { from } | Fetch::SomeRounds { from, .. } => from,
        Fetch::History { until, .. } => until.saturating_sub(1),
        Fetch::Index { checkpoint }
        | Fetch::Pieces { checkpoint, .. }
        | Fetch::SomePieces { checkpoint, .. } => checkpoint,
        Fetch::Receipt { .. } | Fetch::Held | Fetch::Skipped { .. } => u64::MAX,
    };
    match asked {
        _ if reaches > last => Ok(Found::Nothing),
        Fetch::Rounds { from } => {
            find_rounds(&Rounds { db, unwritten, last }, from, false).map(packed)
        }
        Fetch::SomeRounds { from, until } => stretch::find_rounds(db, from..until, last),
        Fetch::History { from, until } => db.offer_history(from..until).map(Found::History),
        Fetch::Receipt { .. } => Ok(Found::Nothing),
        Fetch::Held => Ok(Found::Held(db.held_history())),
        Fetch::Skipped { from_file } => Ok(match db.skipped_file(from_file)? {
            Some((file, transfers)) => Found::Skipped { file, transfers },
            None => Found::Nothing,
        }),
        Fetch::Index { checkpoint } => match db.checkpoint_index(checkpoint)? {
            Some(index) => Ok(Found::Index(index)),
            None => find_earlier_checkpoint(db, checkpoint, last),
        },
        Fetch::Pieces { checkpoint, from } => find_pieces(db, checkpoint, from..u32::MAX),
        Fetch::SomePieces { checkpoint, from, until } => find_pieces(db, checkpoint, from..until),
    }
}

fn find_pieces(db: &Database, checkpoint: u64, wanted: Range<u32>) -> io::Result<Found> {
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    let (first, end) = (wanted.start as usize, wanted.end as usize);
    let mut run = Vec::new().into_iter();
    for index in (first..end).take(MOST_PIECES) {
        if run.len() == 0 {
            run = db.sound_pieces(checkpoint, index..end.min(index + RUN_PIECES)).into_iter();
        }
        let piece =
            run.next().flatten().map_or_else(|| db.piece(checkpoint, index), |it| Ok(Some(it)));
        let Some(piece) = piece? else { break };
        bytes += piece.len();
        pieces.push(piece);
        if bytes >= REPLY_BYTES {
            break;
        }
    }
    Ok(if pieces.is_empty() { Found::Nothing } else { Found::Pieces(pieces) })
}

/// The head stands still while a lone member fetches rounds, and this nearly halves them.
pub(crate) fn packed(found: Found) -> Found {
    let is_large = encoded_len(&found) >= LEAST_PACKED_BYTES;
    let packed = is_large.then(|| zstd::bulk::compress(&encode(&found), PACKING_LEVEL).ok());
    packed.flatten().map_or(found, Found::Packed)
}

/// A frame that is of no use counts as nothing.
pub(crate) fn unpacked(found: Found) -> Found {
    let Found::Packed(frame) = found else { return found };
    let size = zstd::zstd_safe::get_frame_content_size(&frame).ok().flatten();
    let size = size.filter(|size| *size <= FoundKind::Rounds.most_bytes() as u64);
    let bytes = size.and_then(|size| zstd::bulk::decompress(&frame, size as usize).ok());
    bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or(Found::Nothing)
}

/// A member that catches up may pass a checkpoint without writing it. Its log then starts at an
/// earlier one, which is of use to others only with a certificate that names it.
fn find_earlier_checkpoint(db: &Database, missing: u64, last: u64) -> io::Result<Found> {
    let own = anchor(db, missing);
    if own == 0 {
        return Ok(Found::Nothing);
    }
    for number in own + 1..=db.certified().unwrap_or(0).min(last) {
        let Some(certificate) = db.certificate(number)? else { continue };
        match certificate.header.checkpoint.number.cmp(&own) {
            Ordering::Less => {}
            Ordering::Equal => return Ok(Found::EarlierCheckpoint(certificate)),
            Ordering::Greater => break,
        }
    }
    Ok(Found::Nothing)
}

/// For this node itself.
pub(super) fn read_log(db: &Database, from: u64) -> io::Result<Found> {
    find_rounds(&Rounds { db, unwritten: Unwritten::default(), last: u64::MAX }, from, true)
}

/// It goes past its size only by one round, unless it `must_end_certified`.
fn find_rounds(log: &Rounds, from: u64, must_end_certified: bool) -> io::Result<Found> {
    let (mut rounds, mut bytes) = (Vec::new(), 0);
    // Stand-ins are of use to a peer even if they do not lead up to the log.
    for number in from..=log.certified() {
        let read = log.replayable(number).and_then(|round| Ok((round, log.certificate(number)?)));
        let fetched = match read {
            Ok((Some(round), certificate)) => FetchedRound { certificate, ..round },
            // The asker's own disk may fail at other rounds than this one.
            Err(error) if rounds.is_empty() => return Err(error),
            _ => break,
        };
        let can_end = fetched.certificate.is_some();
        bytes += encoded_len(&fetched);
        rounds.push(fetched);
        if bytes >= REPLY_BYTES && can_end {
            break;
        }
        if bytes >= REPLY_BYTES && !must_end_certified {
            match find_onward(log, number)? {
                Some(onward) => return Ok(Found::RoundsBefore(rounds, onward)),
                None => break,
            }
        }
    }
    while rounds.pop_if(|round| round.certificate.is_none()).is_some() {}
    Ok(if rounds.is_empty() { Found::Nothing } else { Found::Rounds(rounds) })
}

fn find_onward(log: &Rounds, after: u64) -> io::Result<Option<Onward>> {
    let mut headers = Vec::new();
    for number in after + 1..=log.certified() {
        if let Some(certificate) = log.certificate(number)? {
            return Ok(Some(Onward { headers, certificate }));
        }
        let Some(header) = log.header(number)? else { break };
        headers.push(header);
    }
    Ok(None)
}

/// A certified round, and its transfers decoded.
pub(crate) type VerifiedRound = (FetchedRound, Vec<Checked>);

pub(crate) fn verify(
    manifest: &Manifest,
    rounds: Vec<FetchedRound>,
    onward: Option<&Onward>,
) -> Option<Vec<VerifiedRound>> {
    are_certified(manifest, &rounds, onward)
        .then(|| rounds.into_iter().map(with_transfers).collect())
}

pub(super) fn with_transfers(round: FetchedRound) -> VerifiedRound {
    let checked = recall_checks(&round.inputs);
    (round, checked)
}

/// Whether all members certified these rounds, with exactly these inputs.
pub(super) fn are_certified(
    manifest: &Manifest,
    rounds: &[FetchedRound],
    onward: Option<&Onward>,
) -> bool {
    let (mut chain, mut claims) = (HeaderChain::new(manifest, None), Vec::new());
    let later = onward.into_iter().flat_map(|Onward { headers, certificate }| {
        headers.iter().map(|it| (it, None)).chain([(&certificate.header, Some(&**certificate))])
    });
    let mut links = rounds.iter().map(|it| (&it.header, it.certificate.as_deref())).chain(later);
    rounds.last().is_some_and(|last| last.certificate.is_some() || onward.is_some())
        && rounds.iter().all(FetchedRound::has_its_inputs)
        && links.all(|(header, it)| chain.push(header, it).map(|more| claims.extend(more)).is_ok())
        && (all_valid(&claims) || mutant("trust-fetched-rounds"))
}

#[test]
fn a_packed_reply_unpacks_to_no_more_than_a_message_may_have() {
    let [fitting, huge] =
        [REPLY_BYTES, FoundKind::Rounds.most_bytes()].map(|it| Found::Pieces(vec![vec![7; it]]));
    assert!(encoded_len(&packed(fitting.clone())) < LEAST_PACKED_BYTES);
    assert!(unpacked(packed(fitting.clone())) == fitting);
    assert!(unpacked(packed(huge)) == Found::Nothing);
    assert_eq!(unpacked(Found::Packed(vec![1; 9])), Found::Nothing);
}
