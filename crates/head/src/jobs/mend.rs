//! Tries files that gave errors again, and keeps peers' copies of the rounds that are still lacking.

use std::{io, ops::Range};

use headwater_store::{Database, FetchedRound};

pub(crate) struct Mended {
    /// Whether any of the rounds was needed.
    pub kept: io::Result<bool>,
    pub lacking: Option<Range<u64>>,
    pub has_unread: bool,
}

/// `rounds` are verified. `checkpoint` is the certified one.
pub(super) fn run(db: &Database, checkpoint: u64, mut rounds: Vec<FetchedRound>) -> Mended {
    db.read_again();
    let lacking = db.lacking_rounds(checkpoint).unwrap_or_default();
    rounds.retain(|round| lacking.contains(&round.header.number));
    // Or a liar could keep its turn with one round after another from the far end.
    let follows_on = rounds.first().is_some_and(|first| first.header.number == lacking.start);
    let kept = if follows_on { db.keep_fetched(&rounds).map(|()| true) } else { Ok(false) };
    Mended { kept, lacking: db.lacking_rounds(checkpoint), has_unread: db.has_unread() }
}
