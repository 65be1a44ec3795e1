//! No reader waits for the object store. It leaves an errand, is told that the answer is not here
//! yet, and finds it when it asks again.

use std::collections::HashSet;
use std::{io, ops::Range, sync::Arc};

use lru::LruCache;
use rangemap::RangeSet;

use super::turns::{Caller, Turns};
use super::{Objects, Volume};
use crate::Database;
use crate::history::block::Place;
use crate::history::index::find;
use crate::history::keys::HASH_BITS;
use crate::history::{History, Key};

/// The rest wait here, where a later caller can pass them.
pub const ERRANDS_AT_ONCE: usize = 64;
const MOST_WAITING: usize = 2048;
const KEPT_ANSWERS: usize = 32 << 10;
const PLACES_AT_ONCE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Question {
    Places { hash: u64, from: u64 },
    PartWith { round: u64 },
}

/// With a volume's id.
type Asked = (u64, Question);

/// A few reads from the object store, which a reader waits for.
pub struct Errand {
    volume: Arc<Volume>,
    question: Question,
}

/// All the places of a hash within a range.
type Answer = (Range<Place>, Vec<Place>);

pub struct Errands {
    wanted: Turns<Errand>,
    running: usize,
    /// Wanted, or being run.
    awaited: HashSet<Asked>,
    /// By a volume's id and a hash.
    answers: LruCache<(u64, u64), Vec<Answer>>,
    pub failures: u64,
    pub has_last_failed: bool,
}

impl Default for Errands {
    fn default() -> Self {
        let (running, awaited, failures, has_last_failed) = Default::default();
        Self {
            wanted: Turns::new(MOST_WAITING),
            running,
            awaited,
            answers: LruCache::unbounded(),
            failures,
            has_last_failed,
        }
    }
}

impl Errands {
    pub fn are_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    fn keep(&mut self, asked: (u64, u64), answer: Answer) {
        /// So many readers of one feed can be at different places in one volume.
        const READERS: usize = 8;
        let answers = self.answers.get_or_insert_mut(asked, Vec::new);
        answers.truncate(READERS - 1);
        answers.insert(0, answer);
        if self.answers.len() > KEPT_ANSWERS {
            self.answers.pop_lru();
        }
    }
}

impl History {
    fn ask(&self, volume: &Arc<Volume>, question: Question, caller: Caller) {
        let mut remote = self.remote.lock();
        let asked = (volume.label.name.id, question);
        if remote.has_store()
            && !remote.errands.awaited.contains(&asked)
            && remote.errands.wanted.push(caller, Errand { volume: volume.clone(), question })
        {
            remote.errands.awaited.insert(asked);
            remote.wake();
        }
    }

    /// If a volume has that round.
    pub(in crate::history) fn ask_for_part(&self, round: u64) {
        if self.holdings.lock().is_on_shelf(&(round..round.saturating_add(1))) {
            let volume = self.volumes.with_round(round);
            volume.inspect(|it| self.ask(it, Question::PartWith { round }, Caller::default()));
        }
    }

    /// The next places of `key`, and the place up to which there are no others. None until an errand has run.
    fn places_in(
        &self,
        volume: &Arc<Volume>,
        key: Key,
        from: Place,
        caller: Caller,
    ) -> Option<(Vec<Place>, Place)> {
        let hash = key.hash(volume.label.summary.secret);
        let mut remote = self.remote.lock();
        let mut known =
            remote.errands.answers.get(&(volume.label.name.id, hash)).into_iter().flatten();
        if let Some((range, places)) = known.find(|(range, _)| range.contains(&from)) {
            return Some((places.iter().copied().filter(|it| *it >= from).collect(), range.end));
        }
        drop(remote);
        self.ask(volume, Question::Places { hash, from: from.0 }, caller);
        None
    }

    /// As [`Self::places_in`], for the volume that has `from`, if there is one.
    pub(in crate::history) fn next_shelved_places(
        &self,
        key: Key,
        from: Place,
    ) -> Option<Option<(Vec<Place>, Place)>> {
        Some(self.places_in(&self.volumes.with_round(from.round())?, key, from, Caller::default()))
    }

    /// Those of each key among `places`, which one volume must have. None until errands have run.
    pub(in crate::history) fn places_from_one_volume(
        &self,
        keys: &[Key],
        places: Range<Place>,
    ) -> Option<Vec<Vec<Place>>> {
        let volume = self.volumes.with_round(places.start.round())?;
        let read = |key: &Key| {
            let (mut found, mut from) = (Vec::new(), places.start);
            while from < places.end {
                let (some, until) = self.places_in(&volume, *key, from, Caller::default())?;
                found.extend(some.into_iter().filter(|it| places.contains(it)));
                from = until;
            }
            Some(found)
        };
        keys.iter().map(read).collect()
    }

    /// The places of a transfer's id or a spent entry in the volumes that have rounds beyond `seen`,
    /// which then gets theirs. Also says whether all of them have answered. With no key, none does.
    pub(crate) fn shelved_places(
        &self,
        key: Option<Key>,
        caller: Caller,
        seen: &mut RangeSet<u64>,
    ) -> (Vec<Place>, bool) {
        let (mut places, mut is_whole) = (Vec::new(), true);
        let expired_before = self.holdings.lock().expired_before();
        for volume in self.volumes.all().iter().rev() {
            let rounds = volume.rounds();
            if rounds.end <= expired_before || seen.gaps(&rounds).next().is_none() {
                continue;
            }
            let (first, end) = (Place::new(rounds.start, 0), Place::new(rounds.end, 0));
            match key.and_then(|key| self.places_in(volume, key, first, caller)) {
                Some((found, until)) if until == end => {
                    places.extend(found);
                    seen.insert(rounds);
                }
                _ => is_whole = false,
            }
        }
        (places, is_whole)
    }
}

impl Database {
    /// The same store, whose searches wait in that caller's line for the object store.
    pub fn for_caller(&self, caller: Caller) -> Self {
        Self { caller, ..self.clone() }
    }

    /// Each must be given to [`Database::run_errand`], which makes room for the next.
    pub fn take_errands(&self) -> Vec<Errand> {
        let Errands { wanted, running, .. } = &mut self.history().remote.lock().errands;
        let taken = Vec::from_iter((*running..ERRANDS_AT_ONCE).map_while(|_| wanted.pop()));
        *running += taken.len();
        taken
    }

    /// It blocks. Many may run at once.
    pub fn run_errand(&self, errand: Errand, objects: &Arc<dyn Objects>) -> io::Result<()> {
        let done = self.answer(&errand, objects);
        let mut remote = self.history().remote.lock();
        remote.errands.awaited.remove(&(errand.volume.label.name.id, errand.question));
        remote.errands.failures += u64::from(done.is_err());
        remote.errands.has_last_failed = done.is_err();
        remote.errands.running -= 1;
        remote.wake();
        remote.note_ended();
        done
    }

    fn answer(&self, errand: &Errand, objects: &Arc<dyn Objects>) -> io::Result<()> {
        let (history, volume) = (self.history(), &errand.volume);
        let next = match errand.question {
            Question::PartWith { round } => Some(Place::new(round, 0)),
            Question::Places { hash, from } => {
                let mut range = Place(from)..Place::new(volume.rounds().end, 0);
                let run = history.open_volume(volume, objects);
                let found =
                    history.or_give_up(volume, find(&run, hash, range.clone(), PLACES_AT_ONCE))?;
                range.end = found.get(PLACES_AT_ONCE - 1).map_or(range.end, |last| last.next());
                let first = found.first().copied().filter(|_| hash >> HASH_BITS == 0);
                history.remote.lock().errands.keep((volume.label.name.id, hash), (range, found));
                first
            }
        };
        // The reader will want that slice next, and may not ask again for a second.
        let Some(place) = next else { return Ok(()) };
        let rounds = place.round()..place.round() + 1;
        if history.holdings.lock().is_on_shelf(&rounds) {
            for part in self.catalogued(volume, rounds, objects)? {
                self.borrow(part, &**objects)?;
            }
        }
        history.block_with(place.round(), 0, true)?;
        history.block_with(place.round(), place.slice(), true).map(drop)
    }
}
