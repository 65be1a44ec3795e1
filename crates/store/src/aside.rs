//! Files that cannot be used are kept under another name, which the store never changes or deletes.

use std::{io, sync::Arc};

use crate::files::{SegmentId, ignore_missing};
use crate::spans::Span;
use crate::{Database, Disk, DiskFile};

const ASIDE_PREFIX: &str = "aside-";
/// An empty file says with this name that a segment is set aside once the log has done with it.
const KEEP_PREFIX: &str = "keep-";

impl Database {
    /// Call it before these spans leave the log. They may have the only copy of a round that history
    /// lacks below `end`, or that a replay from `checkpoint` needs.
    pub(crate) fn keep_needed(&self, spans: &[Span], end: u64, checkpoint: u64) {
        for Span { id, rounds, .. } in spans.iter().filter(|span| !span.rounds.is_empty()) {
            if rounds.end - 1 > checkpoint || !self.has_copied(&(rounds.start..rounds.end.min(end)))
            {
                self.keep_segment(*id);
            }
        }
    }

    fn keep_segment(&self, id: SegmentId) {
        let stock = &mut self.catalog().stock;
        if stock.kept.insert(id) {
            stock.unmarked.push(id);
        }
    }

    /// Call it before an opening that no longer lists the kept segments, or a start would free them.
    pub(crate) fn mark_kept(&self) -> io::Result<()> {
        let (disk, unmarked) = (&self.shared.disk, self.catalog().stock.unmarked.clone());
        if !unmarked.is_empty() {
            unmarked.iter().try_for_each(|id| disk.create(&keep_name(*id)).map(drop))?;
            disk.sync_directory()?;
            self.catalog().stock.unmarked.retain(|id| !unmarked.contains(id));
        }
        Ok(())
    }

    /// For a kept segment that the log has done with.
    pub(crate) fn set_segment_aside(&self, id: SegmentId) -> io::Result<()> {
        let (disk, name) = (&*self.shared.disk, id.log_name());
        set_first_aside(disk, &name)?;
        ignore_missing(disk.remove(&name))?;
        ignore_missing(disk.remove(&keep_name(id)))
    }

    pub(crate) fn put_aside(&self, name: &str) -> io::Result<()> {
        let disk = &self.shared.disk;
        ignore_missing(disk.rename(name, &format!("{ASIDE_PREFIX}{name}")))?;
        disk.sync_directory()
    }
}

/// The first of a name that was set aside is the whole one, so a later one stays where it is.
pub fn set_first_aside(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let aside = format!("{ASIDE_PREFIX}{name}");
    if disk.list()?.contains(&aside) {
        return Ok(());
    }
    ignore_missing(disk.rename(name, &aside))?;
    disk.sync_directory()
}

pub fn open(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn DiskFile>> {
    disk.open(&format!("{ASIDE_PREFIX}{name}"))
}

fn keep_name(id: SegmentId) -> String {
    format!("{KEEP_PREFIX}{}", id.log_name())
}

/// The segments that are yet to be set aside.
pub fn kept(names: &[String]) -> impl Iterator<Item = SegmentId> {
    names.iter().filter_map(|name| SegmentId::from_log_name(name.strip_prefix(KEEP_PREFIX)?))
}

/// The segments that were set aside, newest first, each with its file's name.
pub fn segments(names: &[String]) -> impl Iterator<Item = (SegmentId, &str)> {
    names.iter().rev().filter_map(|name| {
        Some((SegmentId::from_log_name(name.strip_prefix(ASIDE_PREFIX)?)?, name.as_str()))
    })
}
