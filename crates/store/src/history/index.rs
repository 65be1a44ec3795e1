//! The index over history: from a key to the slices that may have it.
//!
//! All of it can be made again from the parts, so damage here costs only time. That can be days if they
//! are in an object store, so a run that gives errors is kept until it reads again or is replaced.

use std::collections::BTreeMap;
use std::{cmp::Reverse, io, ops::Range, sync::Arc};

use rangemap::RangeSet;

use super::block::Place;
use super::holdings::{covers, with};
use super::kept::KeptRound;
use super::keys::{HASH_BITS, Key, Posting, post};
use super::run::{Run, RunWriter, file_name, run_id};
use super::{History, HistoryError};
use crate::sorting::sorted_by_hash;
use crate::{Database, Disk, is_damage};

/// By id, each with the page that failed, unless it did not open.
pub type UnreadRuns = BTreeMap<u64, Option<u64>>;

/// The runs of one moment.
pub struct Index {
    secret: u64,
    runs: Vec<Arc<Run>>,
    /// Those of all the runs.
    rounds: RangeSet<u64>,
}

/// The postings of the part that is being written, in the order of their places.
#[derive(Default)]
pub struct Recent {
    pub rounds: Range<u64>,
    pub postings: Vec<Posting>,
}

impl Index {
    fn new(secret: u64, runs: Vec<Arc<Run>>) -> Self {
        Self { secret, rounds: runs.iter().flat_map(|run| run.rounds()).collect(), runs }
    }

    /// Also returns the files that are of no use, and those that give errors.
    pub fn open(
        disk: &dyn Disk,
        names: &[String],
        repairs: &mut Vec<String>,
    ) -> (Self, Vec<String>, UnreadRuns) {
        let (mut found, mut leftovers, mut unread) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (name, id) in names.iter().filter_map(|name| Some((name, run_id(name)?))) {
            match Run::open(disk, id) {
                Err(error) if !is_damage(&error) => _ = unread.insert(id, None),
                Err(error) => {
                    repairs.push(format!("history's {name} is made again: {error}"));
                    leftovers.push(name.clone());
                }
                Ok(run) => found.push(Arc::new(run)),
            }
        }
        // A crash may have left a merged run beside those that it was made from.
        found.sort_by_key(|run| Reverse(run.postings()));
        let secret = found.first().map_or_else(|| disk.secret(), |run| run.secret());
        let mut index = Self::new(secret, Vec::new());
        for run in found {
            if !index.has_use_for(&run) {
                leftovers.push(run.name());
            } else {
                index.rounds.extend(run.rounds());
                index.runs.push(run);
            }
        }
        (index, leftovers, unread)
    }

    fn has_use_for(&self, run: &Run) -> bool {
        run.secret() == self.secret && !run.rounds().all(|it| self.covers(&it))
    }

    pub fn secret(&self) -> u64 {
        self.secret
    }

    pub fn runs(&self) -> &[Arc<Run>] {
        &self.runs
    }

    pub fn covers(&self, rounds: &Range<u64>) -> bool {
        covers(&self.rounds, rounds)
    }

    pub fn rounds(&self) -> &RangeSet<u64> {
        &self.rounds
    }
}

/// At most `most` places of `hash` among `places`, rising.
pub(super) fn find(
    run: &Arc<Run>,
    hash: u64,
    places: Range<Place>,
    most: usize,
) -> io::Result<Vec<Place>> {
    let (mut postings, mut found) = (run.seek(Posting { hash, place: places.start })?, Vec::new());
    let end = Posting { hash, place: places.end };
    while let Some(posting) = postings.current().filter(|it| *it < end && found.len() < most) {
        found.push(posting.place);
        postings.advance()?;
    }
    Ok(found)
}

impl History {
    pub(super) fn index(&self) -> Arc<Index> {
        self.index.lock().clone()
    }

    pub(crate) fn index_bytes(&self) -> u64 {
        self.index().runs.iter().map(|run| run.bytes()).sum()
    }

    pub(crate) fn hash_of(&self, key: Key) -> u64 {
        key.hash(self.index().secret)
    }

    /// Every place that may have a transfer's id or a spent entry, and the rounds searched.
    /// Those among the rounds `searched_already` may be left out.
    pub(crate) fn places_of(
        &self,
        key: Key,
        searched_already: &Range<u64>,
    ) -> io::Result<(Vec<Place>, RangeSet<u64>)> {
        'again: loop {
            let (index, mut places) = (self.index(), Vec::new());
            let is_new = |rounds: Range<u64>| {
                rounds.start < searched_already.start || rounds.end > searched_already.end
            };
            for run in index.runs.iter().filter(|run| run.rounds().any(is_new)) {
                let hash = key.hash(index.secret);
                let found = run.may_have(hash).and_then(|may_have| match may_have {
                    true => find(run, hash, Place(0)..Place(u64::MAX), usize::MAX),
                    false => Ok(Vec::new()),
                });
                let Some(found) = self.unless_damaged(run, found) else { continue 'again };
                places.extend(found);
            }
            return Ok((places, index.rounds.clone()));
        }
    }

    /// The first places from `from` on that may have `key`, and the place up to which there are no
    /// others. None if the round of `from` is not indexed.
    pub(crate) fn next_places(
        &self,
        key: Key,
        from: Place,
        most: usize,
    ) -> Result<Option<(Vec<Place>, Place)>, HistoryError> {
        let index = self.index();
        let hash = key.hash(index.secret);
        let stretch = |run: &Arc<Run>| run.rounds().find(|rounds| rounds.contains(&from.round()));
        let (places, end) = match index.runs.iter().find_map(|run| Some((run, stretch(run)?))) {
            Some((run, rounds)) => {
                let end = Place::new(rounds.end, 0);
                (self.unless_damaged(run, find(run, hash, from..end, most)), end)
            }
            None => {
                if let Some(shelved) = self.next_shelved_places(key, from) {
                    return shelved.map(Some).ok_or(HistoryError::NotHereYet);
                }
                let Recent { rounds, postings } = &*self.recent.lock();
                let later = postings[postings.partition_point(|it| it.place < from)..].iter();
                let places = later.filter(|it| it.hash == hash).map(|it| it.place).take(most);
                (
                    rounds.contains(&from.round()).then(|| places.collect()),
                    Place::new(rounds.end, 0),
                )
            }
        };
        Ok(places.map(|mut places: Vec<Place>| {
            let end = places.get(most - 1).map_or(end, |last| last.next());
            places.dedup();
            (places, end)
        }))
    }

    /// The places of each key in that round, all from one run or volume.
    pub(super) fn places_from_one_index(
        &self,
        keys: &[Key],
        round: u64,
    ) -> Result<Vec<Vec<Place>>, HistoryError> {
        let (index, places) = (self.index(), Place::new(round, 0)..Place::new(round + 1, 0));
        let found = match index.runs.iter().find(|run| run.rounds().any(|it| it.contains(&round))) {
            Some(run) => {
                let read =
                    |key: &Key| find(run, key.hash(index.secret), places.clone(), usize::MAX);
                self.unless_damaged(run, keys.iter().map(read).collect())
            }
            None => self.places_from_one_volume(keys, places),
        };
        found.ok_or(HistoryError::NotHereYet)
    }

    /// A run that fails a read is made again from the parts. It may also have been merged and removed meanwhile.
    pub(super) fn unless_damaged<T>(&self, run: &Arc<Run>, read: io::Result<T>) -> Option<T> {
        let runs = std::slice::from_ref(run);
        match &read {
            Ok(_) => {}
            Err(error) if is_damage(error) => self.replace_runs(runs, None),
            Err(_) => {
                self.swap_runs(runs, None);
                self.unread_runs.lock().insert(run.id(), Some(run.failed_page()));
            }
        }
        read.ok()
    }

    /// Takes back the runs whose errors have passed, and deletes those that have been made again.
    pub(super) fn read_runs_again(&self) {
        let unread = self.unread_runs.lock().clone();
        for (id, page) in unread {
            let read = Run::open(&*self.disk, id)
                .and_then(|run| page.map_or(Ok(()), |page| run.try_page(page)).map(|()| run));
            let is_needed = |error| !is_damage(error) && self.has_unindexed();
            if read.as_ref().is_err_and(is_needed) || self.unread_runs.lock().remove(&id).is_none()
            {
                continue;
            }
            match read.ok().filter(|it| self.index().has_use_for(it)) {
                Some(sound) => self.swap_runs(&[], Some(sound)),
                None => self.discard(&file_name(id)),
            }
        }
    }

    /// Whether the index lacks any round that a part has, if only one that gives errors.
    fn has_unindexed(&self) -> bool {
        let (holdings, index) = (self.holdings.lock(), self.index());
        !holdings.held().iter().chain(holdings.unread().iter()).all(|it| index.covers(it))
    }

    pub(super) fn replace_runs(&self, old: &[Arc<Run>], new: Option<Run>) {
        self.swap_runs(old, new);
        old.iter().for_each(|run| self.discard(&run.name()));
    }

    /// Leaves the files as they are.
    fn swap_runs(&self, old: &[Arc<Run>], new: Option<Run>) {
        let mut index = self.index.lock();
        let stays = |run: &&Arc<Run>| !old.iter().any(|it| Arc::ptr_eq(it, run));
        let runs = index.runs.iter().filter(stays).cloned().chain(new.map(Arc::new)).collect();
        *index = Arc::new(Index::new(index.secret, runs));
    }
}

impl Database {
    pub(crate) fn logged_postings(&self, number: u64) -> Option<Vec<Posting>> {
        let (round, mut postings) = (self.logged_round(number).ok()??, Vec::new());
        let kept = KeptRound::of_logged(&round, None);
        let ids = kept.transfers.iter().map(|it| round.results.ids[it.position as usize]);
        post(self.history().index().secret, &kept, &ids.collect::<Vec<_>>(), &mut postings);
        Some(postings)
    }

    /// `postings` are all those of `rounds`.
    pub(super) fn add_run(
        &self,
        draft: &str,
        rounds: Range<u64>,
        postings: Vec<Posting>,
    ) -> io::Result<()> {
        let (history, index) = (self.history(), self.history().index());
        if index.covers(&rounds) {
            return Ok(());
        }
        let top = |posting: &Posting| (posting.hash >> (HASH_BITS - u32::BITS)) as u32;
        let sorted = sorted_by_hash(&postings, top, Posting::rank);
        drop(postings);
        let last = rounds.end - 1;
        let mut writer = self.create_run(draft.into(), &with(RangeSet::new(), rounds))?;
        writer.extend(&sorted)?;
        if let Some(balances) = self.take_balances(last) {
            balances.postings(last).try_for_each(|postings| writer.extend(&postings))?;
        }
        history.replace_runs(&[], Some(writer.finish(&*history.disk)?));
        Ok(())
    }

    pub(super) fn create_run(
        &self,
        draft: String,
        rounds: &RangeSet<u64>,
    ) -> io::Result<RunWriter> {
        let (disk, secret) = (&*self.history().disk, self.history().index().secret());
        let file = self.create_stepped(disk, &draft)?;
        Ok(RunWriter::new(file, draft, disk.secret(), secret, rounds).with_filter())
    }
}
