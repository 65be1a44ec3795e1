//! Files that cannot be used are kept under another name, which the store never changes or deletes.

use std::io;

use crate::files::{SCRATCH, SegmentId, ignore_missing, write_in_steps};
use crate::frame::Kind;
use crate::{Database, Disk};

const ASIDE_PREFIX: &str = "aside-";

impl Database {
    /// The log then lacks that segment's rounds, as after damage.
    pub fn set_round_aside(&self, number: u64) -> io::Result<()> {
        let id = self.catalog().logged.span_of(Kind::Round, number).map(|span| span.id);
        let Some(id) = id else { return Ok(()) };
        self.put_aside(&id.index_name())?;
        self.put_aside(&id.log_name())?;
        self.forget_through(id, self.span(id).map_or(number, |span| span.rounds.end - 1));
        Ok(())
    }

    pub(crate) fn put_aside(&self, name: &str) -> io::Result<()> {
        let disk = &self.shared.disk;
        ignore_missing(disk.rename(name, &format!("{ASIDE_PREFIX}{name}")))?;
        disk.sync_directory()
    }
}

/// Keeps a segment that cannot all be read just now, and puts what was read in its place.
pub fn replace_segment(disk: &dyn Disk, id: SegmentId, readable: &[u8]) -> io::Result<()> {
    let name = id.log_name();
    write_in_steps(&*disk.create(SCRATCH)?, 0, readable)?;
    // The first that was set aside is the whole one.
    if !disk.list()?.contains(&format!("{ASIDE_PREFIX}{name}")) {
        ignore_missing(disk.rename(&name, &format!("{ASIDE_PREFIX}{name}")))?;
        disk.sync_directory()?;
    }
    disk.rename(SCRATCH, &name)
}

/// The segments that were set aside, newest first, each with its file's name.
pub fn segments(names: &[String]) -> impl Iterator<Item = (SegmentId, &str)> {
    names.iter().rev().filter_map(|name| {
        Some((SegmentId::from_log_name(name.strip_prefix(ASIDE_PREFIX)?)?, name.as_str()))
    })
}
