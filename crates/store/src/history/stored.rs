//! What this member relies on its object store for, and what to do when the store has lost it.

use std::{io, ops::Range};

use rangemap::RangeSet;

use super::History;
use super::holdings::covers;
use super::part::{PartName, STORED_SUFFIX, Table};
use crate::Database;

/// An empty file of such a name, here and in the store, says that the two belong together.
const MARKER_PREFIX: &str = "store-";
/// Ends the marker of a folder that started empty, until it has met a store.
const NEW: &str = "-new";
/// Takes that one's place if the head had yet to begin.
const FIRST: &str = "-first";

/// An empty file says that the store lost the part of that name.
pub const LOST_SUFFIX: &str = ".lost";

pub fn is_marker(name: &str) -> bool {
    name.starts_with(MARKER_PREFIX)
}

impl Database {
    /// The name of the object by which this data folder knows its store.
    pub fn store_marker(&self) -> Option<String> {
        self.history().store_marker.lock().clone()
    }

    /// One that no store has yet.
    pub fn draw_store_marker(&self) -> String {
        format!("{MARKER_PREFIX}{:016x}", self.history().disk.secret())
    }

    /// Call it at a start. A folder that is still empty may stand in for a lost disk, and so may one
    /// that has lost its history.
    pub fn mark_if_new(&self) -> io::Result<()> {
        let is_blank = self.rounds() == (1..1) && self.certified().is_none();
        let has_lost_history = self.history().began_empty && self.rounds().start > 1;
        if !(is_blank || has_lost_history) || self.store_marker().is_some() {
            return Ok(());
        }
        self.set_store_marker(&format!("{}{NEW}", self.draw_store_marker()))
    }

    /// The member has signed no round yet, so no earlier disk can have stored a part that it needs.
    pub fn mark_as_first(&self) -> io::Result<()> {
        self.change_store_marker(|old| Some(format!("{}{FIRST}", old?.strip_suffix(NEW)?)))
    }

    /// Whether this folder started empty and has met no store, while an earlier one may have.
    pub fn may_replace_a_disk(&self) -> bool {
        self.store_marker().is_some_and(|it| it.ends_with(NEW))
    }

    /// Whether this folder is as old as the head, and has met no store.
    pub fn awaits_first_store(&self) -> bool {
        self.store_marker().is_some_and(|it| it.ends_with(FIRST))
    }

    pub fn set_store_marker(&self, name: &str) -> io::Result<()> {
        self.change_store_marker(|_| Some(name.into()))
    }

    fn change_store_marker(
        &self,
        change: impl FnOnce(Option<&str>) -> Option<String>,
    ) -> io::Result<()> {
        let history = self.history();
        let mut marker = history.store_marker.lock();
        let Some(name) = change(marker.as_deref()) else { return Ok(()) };
        match &*marker {
            Some(old) => history.disk.rename(old, &name)?,
            None => _ = history.disk.create(&name)?,
        }
        *marker = Some(name);
        history.disk.sync_directory()
    }

    /// Oldest first, each with whether it has left the disk.
    pub fn stored_parts(&self) -> Vec<(PartName, bool)> {
        let holdings = self.history().holdings.lock();
        let stored = holdings.stored().from(PartName::before(0));
        let stored = stored.map(|part| (part, !holdings.local().has(part)));
        holdings.stored_and_held_back().chain(stored).collect()
    }

    /// Whether each of these rounds is in a stored part.
    pub fn has_stored(&self, rounds: &Range<u64>) -> bool {
        let holdings = self.history().holdings.lock();
        let before = holdings.stored().from(PartName::before(0)).map(|part| part.rounds());
        let before = before.take_while(|it| it.start < rounds.end);
        covers(&before.filter(|it| it.end > rounds.start).collect::<RangeSet<_>>(), rounds)
    }

    /// Whether other stored parts have all its rounds. Only then may an object that reads as damaged
    /// be deleted, as it may be the reply that was damaged.
    pub fn is_replaced(&self, part: PartName) -> bool {
        self.has_stored(&part.rounds()) && !self.history().holdings.lock().stored().has(part)
    }

    /// Whether any of these rounds is neither at hand, past the operator's limit, nor undone by a settlement.
    pub fn lacks_any(&self, rounds: &Range<u64>) -> bool {
        let end = self.final_snapshot().map_or(rounds.end, |last| rounds.end.min(last + 1));
        !covers(&self.history().holdings.lock().at_hand(), &(rounds.start..end))
    }

    /// Those that the store has lost, until their rounds are at hand again or have expired.
    pub fn lost_parts(&self) -> Vec<PartName> {
        let (history, all) = (self.history(), self.history().lost.lock().clone());
        let (lost, mended): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|part| self.lacks_any(&part.rounds()));
        for part in mended {
            history.lost.lock().remove(&part);
            history.discard(&part.with(LOST_SUFFIX));
        }
        lost
    }

    /// Takes all that the store has under the name of a part, which may be nothing. False if the
    /// store has lost that part. Its sound blocks then come back to the disk, the others are filled
    /// in, and it is stored again.
    pub fn on_examined(&self, part: PartName, remains: &[u8]) -> io::Result<bool> {
        let history = self.history();
        let is_whole = part.is_name_of(remains);
        let read =
            |at, length| Ok(remains.iter().skip(at as usize).take(length).copied().collect());
        if !is_whole && part.rounds().end > self.base() + 1 {
            history.holdings.lock().revive_from(part.rounds().start);
        }
        // Its table tells which blocks are sound.
        let is_shelved = history.holdings.lock().is_on_shelf(&part.rounds());
        if !is_whole
            && is_shelved
            && let Ok(table) = Table::fetch(part, read)
        {
            history.borrow(part, table);
        }
        let mut holdings = history.holdings.lock();
        if is_whole {
            holdings.note_fetch(part.rounds(), true);
        }
        if !is_whole {
            holdings.borrow(part);
        }
        let (is_stored, is_local) = (holdings.stored().has(part), holdings.local().has(part));
        drop(holdings);
        if is_whole || !is_stored {
            return Ok(true);
        }
        if !is_local {
            self.shared.config.require_room(&*history.disk)?;
            history.salvage(part, remains)?;
        }
        history.disk.create(&part.with(LOST_SUFFIX))?;
        history.disk.sync_directory()?;
        history.lost.lock().insert(part);
        history.holdings.lock().note_unstored(part);
        history.close_part(part);
        history.discard(&part.with(STORED_SUFFIX));
        Ok(false)
    }
}

impl History {
    /// Makes a local part of the remains, if any block of them is sound.
    fn salvage(&self, part: PartName, remains: &[u8]) -> io::Result<()> {
        let Some(opened) = self.open_part(part)? else { return Ok(()) };
        let table = &opened.table;
        let range =
            |block| table.bytes_of(block).start as usize..table.bytes_of(block).end as usize;
        let sound = |block| remains.get(range(block)).filter(|it| table.check(block, it).is_ok());
        let lost: Vec<_> = (0..table.blocks()).filter(|block| sound(*block).is_none()).collect();
        if lost.len() == table.blocks() {
            return Ok(());
        }
        let or_zeros = |block| sound(block).map_or_else(|| vec![0; range(block).len()], Vec::from);
        let blocks: Vec<_> = (0..table.blocks()).map(or_zeros).collect();
        self.write_whole("headwater-draft-salvaged", &part.to_string(), &table.assemble(&blocks))?;
        self.disk.sync_directory()?;
        let mut holdings = self.holdings.lock();
        holdings.add_local(part);
        lost.into_iter().for_each(|block| holdings.note_damage(part, table.rounds_of(block, part)));
        Ok(())
    }
}
