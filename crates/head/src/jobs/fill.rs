//! The steps of filling in history that touch the store.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use headwater_format::Manifest;
use headwater_store::{Database, Filled};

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
    Pause {
        end: u64,
        for_good: bool,
    },
}

/// What became of an offer.
pub(crate) enum Taking {
    Done(Filled),
    /// The other sources must be asked for the same rounds.
    Uncompared(Vec<u8>),
    Disputed(Notice),
}

pub(crate) struct FillProgress {
    /// What became of the part, if the step had one.
    pub filled: io::Result<Option<Taking>>,
    pub wanted: Option<Range<u64>>,
    /// The object store is being asked for the newest of them.
    pub awaits_store: bool,
    pub history_from: u64,
}

impl FillStep {
    pub(super) fn run(self, db: &Database) -> FillProgress {
        let take = |manifest: &Manifest, rounds: Result<_, Taking>| match rounds {
            Ok(rounds) => db.fill_history(manifest, rounds).map(|it| Some(Taking::Done(it))),
            Err(taking) => Ok(Some(taking)),
        };
        let filled = match self {
            Self::Look => Ok(None),
            Self::Take { manifest, part, is_trusted } => {
                db.decode_offer(&manifest, &part).and_then(|rounds| match rounds {
                    Ok(it) if !is_trusted && needs_comparing(&it) => {
                        Ok(Some(Taking::Uncompared(part)))
                    }
                    rounds => take(&manifest, rounds.map_err(Taking::Done)),
                })
            }
            Self::TakeIfAgreed { manifest, offers } => {
                offers.agreed(db, &manifest).and_then(|agreed| take(&manifest, agreed))
            }
            Self::Pause { end, for_good } => db.pause_filling(end, for_good).map(|()| None),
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
        FillProgress { filled, wanted, awaits_store, history_from: db.history_from() }
    }
}
