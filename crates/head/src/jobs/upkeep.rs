//! One step of the store's background work.

use std::io;

use headwater_store::{Archive, Usage};

use super::load::anchor;

pub(crate) struct Upkeep {
    pub usage: Usage,
    pub has_more: bool,
    /// Damage has cut the log off from the certified checkpoint.
    pub is_log_cut_off: bool,
}

pub(super) fn run(archive: &Archive) -> io::Result<Upkeep> {
    // A peer catches up from the certified checkpoint, and this member restarts from one that it
    // has itself, so the log stays from the older of the two.
    let newest = archive.certified().and_then(|number| archive.certificate(number).ok().flatten());
    let certified = newest.map(|certificate| certificate.header.checkpoint.number);
    let usage = archive.upkeep(anchor(archive, certified.unwrap_or(0)))?;
    let first = archive.rounds().start;
    let is_log_cut_off = first > anchor(archive, certified.unwrap_or(u64::MAX)) + 1;
    Ok(Upkeep { usage, has_more: archive.needs_upkeep(), is_log_cut_off })
}
