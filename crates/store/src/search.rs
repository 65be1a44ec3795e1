//! Finds transfers by id or by spent entry, in the log and then in history.

use std::{cell::Cell, io, ops::Range};

use headwater_format::{Body, EntryId, Invalid, Transfer, TransferId};
use rangemap::RangeSet;

use crate::segment::Reader;
use crate::{Database, HistoryError, Horizon, history, index};

/// Looks at the certified rounds up to a horizon. It knows which of them it could not see.
pub struct Search<'a> {
    db: &'a Database,
    /// Just past the horizon.
    end: u64,
    logged: Range<u64>,
    /// Newest first.
    readers: Vec<Reader<'a>>,
    whole_from: Cell<u64>,
    awaits_part: Cell<bool>,
    asks_store: Cell<bool>,
}

/// One appearance of a transfer in a round.
pub struct Sighting {
    pub snapshot: u64,
    pub id: TransferId,
    pub body: Body,
    /// Only the log has skipped ones.
    pub skipped: Option<Invalid>,
}

impl Database {
    /// Runs `ask`, and again on the shorter log if an error, damage or pruning got in its way.
    pub(crate) fn search<T>(
        &self,
        at: Horizon,
        ask: impl Fn(&Search) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            let mut catalog = self.catalog();
            let (certified, end) = (catalog.readable_rounds(), at.saved + 1);
            let logged = certified.start..certified.end.min(end);
            let overlaps =
                |held: &Range<u64>| held.start.max(logged.start) < held.end.min(logged.end);
            let spans = catalog.logged.spans.iter().rev().filter(|span| overlaps(&span.rounds));
            let spans: Vec<_> = spans.cloned().collect();
            let readers = spans.into_iter().map(|span| self.reader(&mut catalog, span)).collect();
            drop(catalog);
            let (whole_from, awaits_part) = (1.into(), false.into());
            let result = ask(&Search {
                db: self,
                end,
                logged,
                readers,
                whole_from,
                awaits_part,
                asks_store: true.into(),
            });
            // Another reader may have met the damage, and left this one an index with a hole.
            if self.readable_rounds().start == certified.start {
                return result;
            }
        }
    }
}

impl Search<'_> {
    /// Whatever was not found so far is in no round from this one up to the horizon.
    pub fn whole_from(&self) -> u64 {
        self.whole_from.get()
    }

    /// Whether the index names a round that is kept but has yet to come from the object store, or
    /// some of the index itself has.
    pub fn awaits_part(&self) -> bool {
        self.awaits_part.get()
    }

    /// Runs `ask` without the index in the object store, and again with it unless that was `enough`.
    pub fn nearest_first<T>(
        &self,
        ask: impl Fn() -> io::Result<T>,
        is_enough: impl Fn(&T) -> bool,
    ) -> io::Result<T> {
        self.asks_store.set(false);
        let near = ask()?;
        if !self.awaits_part() || is_enough(&near) {
            return Ok(near);
        }
        self.asks_store.set(true);
        self.awaits_part.set(false);
        self.whole_from.set(1);
        ask()
    }

    /// Just the applied transfer if there is one, or else the skipped copies, newest first.
    pub fn copies(&self, id: TransferId) -> io::Result<Vec<Sighting>> {
        let keys = (index::Key::Transfer(id), history::Key::Transfer(id));
        self.sightings(keys, |body| body.id() == id)
    }

    pub fn spender(&self, entry: EntryId) -> io::Result<Option<Sighting>> {
        let keys = (index::Key::Spent(entry), history::Key::Spent(entry));
        Ok(self.sightings(keys, |body| body.inputs.contains(&entry))?.pop())
    }

    fn sightings(
        &self,
        (in_log, in_history): (index::Key, history::Key),
        is_it: impl Fn(&Body) -> bool,
    ) -> io::Result<Vec<Sighting>> {
        let mut skipped = Vec::new();
        for reader in &self.readers {
            for slot in reader.find(in_log)?.iter().filter(|it| self.logged.contains(&it.number)) {
                let decoded = Transfer::decode_with_id(&reader.transfer(slot, in_log)?).ok();
                let Some((id, Transfer { body, .. })) = decoded.filter(|it| is_it(&it.1.body))
                else {
                    continue;
                };
                let sighting =
                    Sighting { snapshot: slot.number, id, body, skipped: slot.skip_reason()? };
                if sighting.skipped.is_none() {
                    return Ok(vec![sighting]);
                }
                skipped.push(sighting);
            }
        }
        skipped.sort_by_key(|sighting| std::cmp::Reverse(sighting.snapshot));
        Ok(self.in_history(in_history, is_it)?.map_or(skipped, |applied| vec![applied]))
    }

    fn in_history(
        &self,
        key: history::Key,
        is_it: impl Fn(&Body) -> bool,
    ) -> io::Result<Option<Sighting>> {
        let db = self.db;
        let (places, mut seen) = db.history().places_of(key, &self.logged)?;
        if let Some(found) = self.among(places, &is_it, &mut seen)? {
            return Ok(Some(found));
        }
        let (places, has_all) =
            db.history().shelved_places(self.asks_store.get().then_some(key), db.caller, &mut seen);
        self.awaits_part.update(|awaits| awaits || !has_all);
        let found = self.among(places, &is_it, &mut seen)?;
        if found.is_none() {
            self.note_unseen(history::with(seen, self.logged.clone()));
        }
        Ok(found)
    }

    /// Takes the rounds that it cannot read out of `seen`.
    fn among(
        &self,
        places: Vec<history::Place>,
        is_it: impl Fn(&Body) -> bool,
        seen: &mut RangeSet<u64>,
    ) -> io::Result<Option<Sighting>> {
        let db = self.db;
        for place in places {
            let snapshot = place.round();
            if snapshot >= self.end || self.logged.contains(&snapshot) {
                continue;
            }
            let read = db.outline(snapshot).and_then(|it| db.slice(&it, place.slice()));
            let Some(transfers) = HistoryError::if_here(read)? else {
                seen.remove(snapshot..snapshot + 1);
                if db.keeps(snapshot) {
                    self.awaits_part.set(true);
                }
                continue;
            };
            let mut bodies = transfers.into_iter().map(|applied| applied.transfer.body);
            if let Some(body) = bodies.find(&is_it) {
                return Ok(Some(Sighting { snapshot, id: body.id(), body, skipped: None }));
            }
        }
        Ok(None)
    }

    fn note_unseen(&self, seen: RangeSet<u64>) {
        let last_hole = seen.gaps(&(1..self.end)).last();
        self.whole_from.update(|first| last_hole.map_or(first, |hole| first.max(hole.end)));
    }
}
