//! Takes the rounds that a stay has undone out of history. They were never saved, so no object
//! store has them.

use std::{io, sync::Arc};

use super::block::Place;
use super::ending::UNSAVED_SUFFIX;
use super::run::Run;
use super::{PartName, Posting};
use crate::files::ignore_missing;
use crate::{Database, if_sound};

const POSTINGS_AT_ONCE: usize = 1 << 16;

impl Database {
    /// Durably. Nothing else may be using the store, and it must be opened again afterwards.
    pub(crate) fn cut_history_after(&self, last: u64) -> io::Result<()> {
        let history = self.history();
        if !history.unread_runs.lock().is_empty() {
            return Err(io::Error::other("history's index cannot be read"));
        }
        let index = history.index();
        for run in index.runs().iter().filter(|run| run.rounds().any(|it| it.end > last + 1)) {
            // What is damaged is made again from the parts.
            let cut = if_sound(self.cut_run(run, last))?.flatten();
            history.disk.sync_directory()?;
            history.disk.remove(&run.name())?;
            history.replace_runs(std::slice::from_ref(run), cut);
        }
        let is_undone = |part: &PartName| part.rounds().end > last + 1;
        let undone: Vec<_> = history.holdings.lock().parts_from(0).filter(is_undone).collect();
        for part in undone.iter().filter(|part| part.rounds().start <= last) {
            // Likewise, peers fill in what is damaged here.
            if_sound(self.write_ended_part(part.rounds().start..last + 1, part.first_ms()))?
                .flatten()
                .map_or(Ok(()), |(part, postings)| {
                    self.publish_part(part, "headwater-draft-ended-index", postings)
                })?;
        }
        // The folder comes with its first file.
        let sync = || ignore_missing(history.disk.sync_directory());
        sync()?;
        for part in undone {
            history.disk.rename(&part.to_string(), &part.with(UNSAVED_SUFFIX))?;
        }
        history.change_unproven(|rounds| rounds.remove(last + 1..u64::MAX))?;
        sync()
    }

    /// It is copied, as nothing could make its kept balances again. None if all of it is undone.
    fn cut_run(&self, run: &Arc<Run>, last: u64) -> io::Result<Option<Run>> {
        let mut rounds: rangemap::RangeSet<_> = run.rounds().collect();
        rounds.remove(last + 1..u64::MAX);
        if rounds.is_empty() {
            return Ok(None);
        }
        let mut writer = self.create_run("headwater-draft-cut-index".into(), &rounds)?;
        let (mut all, mut kept) = (run.seek(Posting { hash: 0, place: Place(0) })?, Vec::new());
        while let Some(posting) = all.current() {
            kept.extend((posting.place.round() <= last).then_some(posting));
            if kept.len() == POSTINGS_AT_ONCE {
                writer.extend(&std::mem::take(&mut kept))?;
            }
            all.advance()?;
        }
        writer.extend(&kept)?;
        writer.finish(&*self.history().disk).map(Some)
    }
}
