//! What the newest rounds of the log show about `pending` transfers.

use std::io;
use std::sync::Arc;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{EntryId, EventKind, Hash, Header, Round, Transfer, lane_order};
use headwater_store::Database;

use crate::evidence::Unmade;

/// The `pending` chunks that an earlier process left, in lane order.
#[derive(Clone, Default)]
pub(crate) struct Restored {
    pub member: usize,
    pub chunks: Vec<Hash>,
    /// The same bytes in this round, or an earlier one, were another submission.
    pub after: u64,
}

/// Where a round ran one of them.
#[derive(Clone)]
pub(crate) struct Run {
    pub chunk: Hash,
    pub round: Arc<Round>,
    pub first_position: u32,
    pub has_skipped: bool,
}

/// Newest first. Those that are lost show nothing.
fn newest_rounds(
    db: &Database,
    after: u64,
    through: u64,
) -> impl Iterator<Item = io::Result<Arc<Round>>> {
    let first = after.max(through.saturating_sub(2 * MAX_OPEN_ROUNDS)) + 1;
    (first..=through).rev().filter_map(|number| db.round(number).transpose())
}

/// The newest run of each restored chunk, up to the first that has not run.
pub(super) fn runs(db: &Database, restored: &Restored, executed: u64) -> io::Result<Vec<Run>> {
    let mut runs = foldhash::HashMap::default();
    runs.extend(restored.chunks.iter().map(|hash| (*hash, None)));
    for round in newest_rounds(db, restored.after, if runs.is_empty() { 0 } else { executed }) {
        let (round, mut end) = (round?, 0);
        for member in lane_order(round.header.number, round.inputs.parcels.len()) {
            let parcel = &round.inputs.parcels[member];
            for (&chunk, transfers) in parcel.seal.chunks.iter().zip(&parcel.chunks) {
                let first_position = end;
                end += transfers.count() as u32;
                if let Some(run @ None) = runs.get_mut(&chunk).filter(|_| member == restored.member)
                {
                    let has_skipped =
                        (first_position..end).any(|at| round.results.skip_reason(at).is_some());
                    *run = Some(Run { chunk, round: round.clone(), first_position, has_skipped });
                }
            }
        }
    }
    Ok(restored.chunks.iter().map_while(|hash| runs.remove(hash)?).collect())
}

/// The entries that were made after the head's `last` header. No entry is made twice on one chain,
/// so the head never had them.
pub(super) fn made_after(db: &Database, last: &Header) -> io::Result<Unmade> {
    let mut made = Unmade::default();
    if db.header(last.number + 1)?.is_none_or(|next| next.previous != last.hash()) {
        return Ok(made);
    }
    for round in newest_rounds(db, last.number, db.rounds().end.saturating_sub(1)) {
        let Round { inputs, results, .. } = &*round?;
        for event in &inputs.events {
            if let EventKind::Absorbed { id, entries, .. } = &event.kind {
                made.extend((0..entries.len()).map(|index| EntryId::of_deposit(*id, index)));
            }
        }
        let applied =
            (0..).zip(inputs.transfers()).filter(|it| results.skip_reason(it.0).is_none());
        for (id, Transfer { body, .. }) in applied.flat_map(|it| Transfer::decode_with_id(it.1)) {
            made.extend((0..body.outputs.len()).map(|index| EntryId::of_output(id, index)));
        }
    }
    Ok(made)
}
