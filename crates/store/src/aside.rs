//! Files that cannot be used are kept under another name, which the store never touches again.

use std::io;

use crate::Database;
use crate::files::ignore_missing;
use crate::frame::Kind;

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
