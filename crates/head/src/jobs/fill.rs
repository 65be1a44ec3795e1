//! The steps of filling in history that touch the store.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use headwater_format::{AppliedRound, Manifest, encoded_len};
use headwater_store::{Database, Filled, MOST_UNCERTIFIED, Trust};

use super::compare::{Offers, needs_comparing};
use crate::notice::Notice;

const TASK: &str = "comparing";

pub(crate) enum FillStep {
    /// Only asks what is missing, which takes no disk.
    Look,
    Take {
        manifest: Arc<Manifest>,
        part: Vec<u8>,
        /// It comes from this member's own group.
        is_trusted: bool,
    },
    TakeIfAgreed {
        manifest: Arc<Manifest>,
        offers: Offers,
    },
    /// From a mate.
    TakeBelowGap {
        manifest: Arc<Manifest>,
        part: Vec<u8>,
    },
    Pause {
        end: u64,
        for_good: bool,
    },
}

pub(crate) struct FillJob {
    pub step: FillStep,
    /// How many rounds the source has given since the last certificate.
    pub uncertified: u64,
}

/// What became of an offer.
pub(crate) enum Taking {
    Done(Filled),
    /// The other sources must be asked for the same rounds.
    Uncompared(Vec<u8>),
    Disputed(Notice),
    BelowGap(Filled),
}

pub(crate) struct FillProgress {
    /// What became of the part, if the step had one.
    pub filled: io::Result<Option<Taking>>,
    /// As in [`FillJob`], if the part was taken.
    pub uncertified: u64,
    /// The rounds of one source's offer, and their bytes.
    pub taken: Option<(Range<u64>, u64)>,
    pub wanted: Option<Range<u64>>,
    /// The object store is being asked for the newest of them.
    pub awaits_store: bool,
    pub history_from: u64,
    pub payers_from: u64,
    pub holes: Vec<Range<u64>>,
    pub final_from: Option<u64>,
    /// Some file gives errors.
    pub has_unread: bool,
    pub checkpoint_to_sync: Option<u64>,
}

/// The count of [`FillJob::uncertified`] after these rounds. None if certificates were left out: a
/// reader loads all rounds up to the next one.
fn count_uncertified(before: u64, rounds: &[AppliedRound]) -> Option<u64> {
    let longest = rounds.split(|it| it.certificate.is_some()).map(<[_]>::len).max().unwrap_or(0);
    let count = if longest == rounds.len() { before + longest as u64 } else { 0 };
    (count.max(longest as u64) <= MOST_UNCERTIFIED).then_some(count)
}

fn extent_of(rounds: &[AppliedRound]) -> Option<(Range<u64>, u64)> {
    let numbers = rounds.first()?.header.number..rounds.last()?.header.number + 1;
    Some((numbers, rounds.iter().map(encoded_len).sum::<usize>() as u64))
}

impl FillJob {
    pub(super) fn run(self, db: &Database) -> FillProgress {
        let Self { step, mut uncertified } = self;
        let is_trusted = matches!(step, FillStep::Take { is_trusted: true, .. });
        let trust = if is_trusted { Trust::Mate } else { Trust::SomePeers };
        let mut take = |manifest: &Manifest, rounds: Result<(Vec<_>, Trust), Taking>| {
            let (rounds, trust) = match rounds {
                Ok(rounds) => rounds,
                Err(taking) => return Ok(Some(taking)),
            };
            let Some(count) = count_uncertified(uncertified, &rounds) else {
                return Ok(Some(Taking::Done(Filled::False("it leaves out certificates".into()))));
            };
            uncertified = count;
            db.fill_on_word(manifest, rounds, trust).map(|it| Some(Taking::Done(it)))
        };
        let mut taken = None;
        let filled = match step {
            FillStep::Look => Ok(None),
            FillStep::Take { manifest, part, .. } => {
                db.decode_offer(&manifest, &part).and_then(|rounds| match rounds {
                    Ok(it) if !is_trusted && needs_comparing(&it) => {
                        Ok(Some(Taking::Uncompared(part)))
                    }
                    rounds => {
                        taken = rounds.as_deref().ok().and_then(extent_of);
                        take(&manifest, rounds.map(|it| (it, trust)).map_err(Taking::Done))
                    }
                })
            }
            FillStep::TakeIfAgreed { manifest, offers } => {
                offers.agreed(db, &manifest).and_then(|agreed| take(&manifest, agreed))
            }
            FillStep::TakeBelowGap { manifest, part } => {
                db.fill_below_gap(&manifest, &part).map(|it| Some(Taking::BelowGap(it)))
            }
            FillStep::Pause { end, for_good } => db.pause_filling(end, for_good).map(|()| None),
        };
        let (wanted, awaits_store) = (db.wanted_history(), db.awaits_object_store());
        // The status shows a dispute until filling in has got past it.
        match &filled {
            Ok(Some(Taking::Disputed(dispute))) => {
                _ = db.note_trouble(TASK, Some(dispute.to_string()))
            }
            Ok(Some(Taking::Done(Filled::Some))) => _ = db.note_trouble(TASK, None),
            _ if wanted.is_none() => _ = db.note_trouble(TASK, None),
            _ => {}
        }
        let (history_from, holes) = (db.history_from(), db.holes());
        let final_from = db.final_history_from();
        FillProgress {
            filled,
            uncertified,
            taken,
            wanted,
            awaits_store,
            history_from,
            payers_from: db.payers_from(),
            holes,
            final_from,
            has_unread: db.has_unread(),
            checkpoint_to_sync: db.checkpoint_to_sync(),
        }
    }
}
