//! One step of the store's background work.

use std::io;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_mutants::mutant;
use headwater_store::{Database, Payable, Usage};

use super::load::anchor;

pub(crate) struct Upkeep {
    pub usage: Usage,
    pub has_more: bool,
    pub has_room: bool,
    /// Damage or an error has cut the log off from the certified checkpoint.
    pub is_log_cut_off: bool,
}

/// `on_ledger` is the highest header in a final block.
pub(super) fn run(db: &Database, on_ledger: Payable, saved: u64) -> io::Result<Upkeep> {
    db.note_ledger_header(on_ledger);
    let named_by = |number| Some(db.header(number).ok()??.checkpoint.number);
    // A stay may undo what is only certified, and the head then goes on from an earlier checkpoint.
    let lasting = db.certified().map(|it| match mutant("cut-the-log-by-an-unsaved-header") {
        false => saved.clamp(it.saturating_sub(MAX_OPEN_ROUNDS), it),
        true => it,
    });
    // A peer catches up from the checkpoint that is named, and this member restarts from one that it
    // has itself, so the log stays from the older of the two.
    let usage = db.upkeep(anchor(db, lasting.and_then(named_by).unwrap_or(0)))?;
    let certified = db.certified().and_then(named_by);
    let is_log_cut_off = db.lacking_rounds(certified.unwrap_or(u64::MAX)).is_some();
    Ok(Upkeep { usage, has_more: db.needs_upkeep(), has_room: db.has_room(), is_log_cut_off })
}
