//! What the newest rounds of the log show about `pending` transfers.

use std::io;
use std::sync::Arc;

use foldhash::HashSet;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{EntryId, EventKind, Header, Round, Transfer};
use headwater_store::Database;

/// Entries that transfers would have made, had the head not settled without them.
pub(crate) type Unmade = HashSet<EntryId>;

/// Newest first. Those that are lost show nothing.
fn newest_rounds(
    db: &Database,
    after: u64,
    through: u64,
) -> impl Iterator<Item = io::Result<Arc<Round>>> {
    let first = after.max(through.saturating_sub(2 * MAX_OPEN_ROUNDS)) + 1;
    (first..=through).rev().filter_map(|number| db.round(number).transpose())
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
            made.extend(body.view().made_entries(last.head, id));
        }
    }
    Ok(made)
}
