//! Reads one page of a feed from the log and history, by the slices that the index names.

use std::collections::BTreeSet;

use headwater_format::{AppliedTransfer, PublicKey};
use memchr::memmem::Finder;

use crate::history::{Key, Outline, Place};
use crate::movement::{Walk, count_withdrawals};
use crate::{Cursor, Database, HistoryError, Horizon, old_reads_of_this_thread};

/// What reading one slice costs, in transfers.
const SLICE_WORK: usize = 25;
const PLACES_AT_ONCE: usize = 256;

/// What a feed takes from history.
pub(crate) trait Sieve {
    type Item;

    /// Each slice that has an item has one of these. With none, all slices are read.
    fn keys(&self) -> Vec<Key>;

    /// Each transfer that gives an item has this among its bytes, or those of its debits.
    fn telltale(&self) -> Option<PublicKey>;

    /// One slice's items, in order. The first slice of a round also stands for its deposits.
    fn sift(
        &mut self,
        walk: Walk,
        is_first_slice: bool,
        transfers: Vec<AppliedTransfer>,
    ) -> Vec<(Cursor, Self::Item)>;

    fn weight(item: &Self::Item) -> usize;
}

/// A page ends once it has reached any of these.
pub(crate) struct Bounds {
    pub items: usize,
    pub weight: usize,
    /// In transfers looked at. It is checked between rounds.
    pub work: usize,
    /// Likewise, in blocks and rounds that were not in memory.
    pub old_reads: u64,
}

struct Page<'a, S: Sieve> {
    db: &'a Database,
    sieve: S,
    telltale: Option<Finder<'static>>,
    bounds: Bounds,
    found: Vec<S::Item>,
    /// All before this is found.
    next: Cursor,
    work: usize,
    weight: usize,
    old_reads_before: u64,
    /// Of the round in hand.
    outline: Option<Outline>,
}

impl Database {
    /// The next places with any of the keys, and the place up to which there are no others. None if
    /// there is no key, or that round is not indexed.
    pub(crate) fn indexed_places(
        &self,
        keys: &[Key],
        from: Place,
    ) -> Result<Option<(Vec<Place>, Place)>, HistoryError> {
        let look_up =
            |key: &Key| self.history().next_places(*key, from, PLACES_AT_ONCE).transpose();
        let indexed: Option<Vec<_>> = keys.iter().map(look_up).collect();
        let indexed = indexed.into_iter().flatten().collect::<Result<Vec<_>, _>>()?;
        let Some(until) = indexed.iter().map(|(_, until)| *until).min() else { return Ok(None) };
        let all = indexed.into_iter().flat_map(|(places, _)| places);
        let places: BTreeSet<_> = all.filter(|place| *place < until).collect();
        Ok(Some((places.into_iter().collect(), until)))
    }

    /// The items at or after `from`, and where the next page starts.
    pub(crate) fn scan<S: Sieve>(
        &self,
        sieve: S,
        from: Cursor,
        bounds: Bounds,
        at: Horizon,
    ) -> Result<(Vec<S::Item>, Cursor), HistoryError> {
        let from = from.max(Cursor::start_of(1));
        if from.snapshot < self.payers_from() {
            return Err(self.lack_of(from.snapshot));
        }
        let (found, work, weight, outline) = Default::default();
        let telltale = sieve.telltale().map(|key| Finder::new(&key.0).into_owned());
        let old_reads_before = old_reads_of_this_thread();
        let mut page = Page {
            db: self,
            sieve,
            telltale,
            bounds,
            found,
            next: from,
            work,
            weight,
            old_reads_before,
            outline,
        };
        match page.fill(at.saved + 1) {
            Err(error) if page.next == from => Err(error),
            _ => Ok((page.found, page.next)),
        }
    }
}

impl<S: Sieve> Page<'_, S> {
    /// Reads on until the page is full, or snapshot `end` is next.
    fn fill(&mut self, end: u64) -> Result<(), HistoryError> {
        let mut from = Place::new(self.next.snapshot.min(end), 0);
        while from.round() < end {
            let (places, until) = self.places(from)?;
            for place in places.into_iter().filter(|place| place.round() < end) {
                if !self.skip_to(place.round()) || !self.read(place)? {
                    return Ok(());
                }
            }
            if !self.skip_to(until.round().min(end)) {
                break;
            }
            from = until;
        }
        Ok(())
    }

    /// The next places to read, and the place up to which there are no others.
    fn places(&mut self, from: Place) -> Result<(Vec<Place>, Place), HistoryError> {
        if let Some(indexed) = self.db.indexed_places(&self.sieve.keys(), from)? {
            return Ok(indexed);
        }
        let (round, slices) =
            (from.round(), outline_of(&mut self.outline, self.db, from.round())?.slices());
        let places = slices.skip(from.slice()).map(|slice| Place::new(round, slice));
        Ok((places.collect(), Place::new(round + 1, 0)))
    }

    /// False if the page has had its share of work.
    fn skip_to(&mut self, round: u64) -> bool {
        let is_new = round > self.next.snapshot;
        self.next = self.next.max(Cursor::start_of(round));
        let old_reads = old_reads_of_this_thread() - self.old_reads_before;
        !is_new || (self.work < self.bounds.work && old_reads < self.bounds.old_reads)
    }

    /// False if the page is full.
    fn read(&mut self, place: Place) -> Result<bool, HistoryError> {
        let (db, from) = (self.db, self.next.position);
        let outline = outline_of(&mut self.outline, db, place.round())?;
        let mut walk = Walk::new(&outline.header, &outline.events);
        if place.slice() < outline.slice_of(walk.transfer_at(from)) {
            return Ok(true);
        }
        let mut transfers = match &self.telltale {
            Some(key) => db.slice_with(outline, place.slice(), key)?,
            None => db.slice(outline, place.slice())?,
        };
        // Their numbers depend on everyone's.
        if count_withdrawals(&transfers) > 0 {
            transfers = db.slice(outline, place.slice())?;
            for slice in outline.slices().skip(place.slice()) {
                walk.count_back(count_withdrawals(&db.slice(outline, slice)?));
            }
        }
        self.work += SLICE_WORK + transfers.len();
        let items = self.sieve.sift(walk, place.slice() == 0, transfers);
        for (cursor, item) in items.into_iter().filter(|(cursor, _)| cursor.position >= from) {
            if self.found.len() == self.bounds.items || self.weight >= self.bounds.weight {
                self.next = cursor;
                return Ok(false);
            }
            self.weight += S::weight(&item);
            self.next = cursor.after();
            self.found.push(item);
        }
        Ok(true)
    }
}

fn outline_of<'a>(
    in_hand: &'a mut Option<Outline>,
    db: &Database,
    round: u64,
) -> Result<&'a Outline, HistoryError> {
    let kept = in_hand.take().filter(|outline| outline.header.number == round);
    Ok(in_hand.insert(kept.map_or_else(|| db.outline(round), Ok)?))
}
