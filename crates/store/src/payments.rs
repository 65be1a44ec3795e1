//! The feed of payments. The index leads to a party's slices, so others' traffic costs it nothing.

use crate::history::{Key, Outline, Place};
use crate::movement::{Walk, count_withdrawals};
use crate::{Cursor, Database, HistoryError, Horizon, Movement, MovementKind, Party};

const MAX_MOVEMENTS: usize = 10_000;
/// A call takes up no further round once it has looked at this many transfers.
const WORK_TRANSFERS: usize = 50_000;
/// Bounds an answer's size: a movement weighs one, and one more for each item that it lists.
const MAX_WEIGHT: usize = 100_000;
/// What reading one slice costs, in transfers.
const SLICE_WORK: usize = 25;
const PLACES_AT_ONCE: usize = 256;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payments {
    pub movements: Vec<Movement>,
    /// Where the next call starts. It moves on even if nothing was found.
    pub next: Cursor,
    /// Nothing is left to read until another snapshot is saved.
    pub caught_up: bool,
}

struct Page<'a> {
    db: &'a Database,
    party: Party,
    limit: usize,
    found: Vec<Movement>,
    /// All before this is found.
    next: Cursor,
    work: usize,
    weight: usize,
    /// Of the round in hand.
    outline: Option<Outline>,
}

impl Database {
    /// At most `limit` of the party's movements at or after `from`, up to snapshot `at.saved`. A
    /// page ends before any hole in history, and one that would start in a hole is an error.
    pub fn payments(
        &self,
        party: Party,
        from: Cursor,
        limit: usize,
        at: Horizon,
    ) -> Result<Payments, HistoryError> {
        let (from, limit) = (from.max(Cursor::start_of(1)), limit.clamp(1, MAX_MOVEMENTS));
        if from.snapshot < self.history_from() {
            return Err(self.lack_of(from.snapshot));
        }
        let (found, work, weight, outline) = Default::default();
        let mut page = Page { db: self, party, limit, found, next: from, work, weight, outline };
        match page.fill(at.saved + 1) {
            Err(error) if page.next == from => Err(error),
            _ => {
                let caught_up = page.next.snapshot > at.saved;
                Ok(Payments { movements: page.found, next: page.next, caught_up })
            }
        }
    }
}

impl Party {
    fn key(self) -> Option<Key> {
        match self {
            Self::Address(address) => Some(Key::Address(address)),
            Self::Owner(owner) => Some(Key::Owner(owner)),
            Self::Everyone => None,
        }
    }
}

impl Page<'_> {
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
        if let Some(key) = self.party.key()
            && let Some(found) = self.db.history().next_places(key, from, PLACES_AT_ONCE)?
        {
            return Ok(found);
        }
        let (round, slices) = (from.round(), self.outline(from.round())?.slices());
        let places = slices.skip(from.slice()).map(|slice| Place::new(round, slice));
        Ok((places.collect(), Place::new(round + 1, 0)))
    }

    /// False if the page has had its share of work.
    fn skip_to(&mut self, round: u64) -> bool {
        let is_new = round > self.next.snapshot;
        self.next = self.next.max(Cursor::start_of(round));
        !is_new || self.work < WORK_TRANSFERS
    }

    fn outline(&mut self, round: u64) -> Result<&Outline, HistoryError> {
        let kept = self.outline.take().filter(|outline| outline.header.number == round);
        Ok(self.outline.insert(kept.map_or_else(|| self.db.outline(round), Ok)?))
    }

    /// False if the page is full.
    fn read(&mut self, place: Place) -> Result<bool, HistoryError> {
        let (db, party, from) = (self.db, self.party, self.next.position);
        let outline = self.outline(place.round())?;
        let mut walk = Walk::new(&outline.header, &outline.events, party);
        if place.slice() < outline.slice_of(walk.transfer_at(from)) {
            return Ok(true);
        }
        let transfers = db.slice(outline, place.slice())?;
        if count_withdrawals(&transfers) > 0 {
            for slice in outline.slices().skip(place.slice()) {
                walk.count_back(count_withdrawals(&db.slice(outline, slice)?));
            }
        }
        let mut movements = if place.slice() == 0 { walk.deposits() } else { Vec::new() };
        movements.extend(transfers.iter().flat_map(|applied| walk.transfer(applied)));
        self.work += SLICE_WORK + transfers.len();
        for movement in movements.into_iter().filter(|movement| movement.cursor.position >= from) {
            if self.found.len() == self.limit || self.weight >= MAX_WEIGHT {
                self.next = movement.cursor;
                return Ok(false);
            }
            self.weight += 1 + listed_items(&movement.kind);
            self.next = movement.cursor.after();
            self.found.push(movement);
        }
        Ok(true)
    }
}

fn listed_items(kind: &MovementKind) -> usize {
    match kind {
        MovementKind::Deposit { .. } => 0,
        MovementKind::Received { from, .. } | MovementKind::Withdrawal { from, .. } => from.len(),
        MovementKind::Spent { inputs, outputs } => inputs.len() + outputs.len(),
    }
}
