//! One step of the store's background work.

use std::io;

use headwater_store::{Database, Usage};

use super::load::anchor;

pub(crate) struct Upkeep {
    pub usage: Usage,
    pub has_more: bool,
    pub has_room: bool,
    /// Damage or an error has cut the log off from the certified checkpoint.
    pub is_log_cut_off: bool,
}

/// `on_ledger` is the highest header in a final block.
pub(super) fn run(db: &Database, on_ledger: u64) -> io::Result<Upkeep> {
    db.note_ledger_header(on_ledger);
    // A peer catches up from the certified checkpoint, and this member restarts from one that it
    // has itself, so the log stays from the older of the two.
    let newest = db.certified().and_then(|number| db.certificate(number).ok().flatten());
    let certified = newest.map(|certificate| certificate.header.checkpoint.number);
    let usage = db.upkeep(anchor(db, certified.unwrap_or(0)))?;
    let is_log_cut_off = db.lacking_rounds(certified.unwrap_or(u64::MAX)).is_some();
    Ok(Upkeep { usage, has_more: db.needs_upkeep(), has_room: db.has_room(), is_log_cut_off })
}
