//! Gets all that it can from the disk, and keeps peers' copies of the rounds that are still lacking.

use std::{io, ops::Range, sync::Arc};

use headwater_format::{Certificate, Manifest, encoded_len};
use headwater_store::{Database, FetchedRound};

use super::fetch::{VerifiedRound, with_transfers};
use crate::sizes::REPLY_BYTES;

/// What the disk must lead to.
#[derive(Clone)]
pub(crate) struct Need {
    /// The certified one.
    pub checkpoint: u64,
    pub best: Option<Arc<Certificate>>,
    pub manifest: Arc<Manifest>,
    /// The rounds up to that which the state has yet to run.
    pub ahead: Range<u64>,
}

pub(crate) struct Mended {
    /// Whether any of the rounds was needed.
    pub kept: io::Result<bool>,
    /// The first of the rounds ahead, as far as this disk has them outside its log.
    pub salvaged: io::Result<Vec<VerifiedRound>>,
    pub lacking: Option<Range<u64>>,
    pub has_unread: bool,
}

/// `rounds` are verified.
pub(super) fn run(db: &Database, need: Need, mut rounds: Vec<FetchedRound>) -> Mended {
    db.read_again();
    let lacking = db.lacking_rounds(need.checkpoint).unwrap_or_default();
    rounds.retain(|round| lacking.contains(&round.header.number));
    // Or a liar could keep its turn with one round after another from the far end.
    let follows_on = rounds.first().is_some_and(|first| first.header.number == lacking.start);
    let kept = if follows_on { db.keep_fetched(&rounds).map(|()| true) } else { Ok(false) };
    let salvaged = salvage(db, &need);
    let lacking = db.lacking_rounds(need.checkpoint);
    Mended { kept, salvaged, lacking, has_unread: db.has_unread() }
}

fn salvage(db: &Database, need: &Need) -> io::Result<Vec<VerifiedRound>> {
    let cut_off = db.lacking_rounds(need.checkpoint).filter(|_| need.ahead.is_empty());
    let wanted = cut_off.map_or(need.ahead.clone(), |it| it.start..db.rounds().start);
    need.best
        .iter()
        .try_for_each(|best| db.salvage_rounds(wanted.clone(), best, &need.manifest))?;
    let (mut rounds, mut bytes) = (Vec::new(), 0);
    for number in need.ahead.clone() {
        let Some(round) = db.stand_in(number)?.filter(|_| bytes < REPLY_BYTES) else { break };
        bytes += encoded_len(&round);
        rounds.push(with_transfers(round));
    }
    Ok(rounds)
}
