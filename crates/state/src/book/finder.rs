//! Keeps the entries' index during a replay, so that the thread that runs the rounds need not.
//!
//! It works a few runs ahead of that thread, which alone gives out slots. So a new entry is indexed by
//! its number among the replay's, until its slot is known. An entry in the index is unspent by this
//! thread's time, so the other has not touched its id.

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::EntryId;

use super::{Book, KeyHasher, Slot};
use crate::index::Index;
use crate::moves::{Kind, Move, Moves, Span};
use crate::records::{EntryRecord, NO_SLOT};
use crate::shared::{Requests, Slots};
use crate::table::GONE;

/// Added to a new entry's number. It is above every slot.
const NUMBERED: u32 = GONE;
/// The memory of so many entries is requested together.
const GROUP_ENTRIES: usize = 192;

pub struct Finder {
    index: Index,
    entries: Slots<EntryRecord>,
    hasher: KeyHasher,
    /// Oldest first.
    unplaced: VecDeque<Unplaced>,
    next_number: u32,
}

/// The entries that one run makes.
struct Unplaced {
    moves: Arc<Moves>,
    /// Where they begin in the moves' list.
    start: usize,
    first_number: u32,
    hashes: Vec<u64>,
}

/// An input's slot, or its number if it is new, or neither.
#[derive(Clone, Copy)]
pub struct Found(u32);

impl Finder {
    /// Of each input. The index then has what is unspent after these transfers.
    pub fn find(&mut self, moves: &Arc<Moves>, transfers: &[Move]) -> Vec<Found> {
        let (all, hash) = (Span::of(transfers), |id: &EntryId| self.hasher.key(&id.0));
        let spent = Vec::from_iter(moves.spent[all.spent.clone()].iter().map(hash));
        let hashes = Vec::from_iter(moves.made[all.made.clone()].iter().map(|it| hash(&it.0)));
        let (mut found, mut wanted) = (Vec::with_capacity(spent.len()), Requests::default());
        let (start, first_number) = (all.made.start, self.next_number);
        self.unplaced.push_back(Unplaced { moves: moves.clone(), start, first_number, hashes });
        let (mut spent_ready, mut made_ready) = (0, 0);
        for transfer in transfers {
            let Self { index, entries, unplaced, .. } = self;
            let made = &unplaced[unplaced.len() - 1].hashes[..];
            if all.spent.start + spent_ready < transfer.spent().end {
                let group = group_of(&spent, &mut spent_ready, transfer.spent().len());
                index.prefetch(group);
                for &hash in group {
                    let place = index.likely(hash, &mut wanted);
                    if place < NUMBERED {
                        wanted.add(&entries[place]);
                    }
                }
                wanted.make();
            }
            if start + made_ready < transfer.made().end {
                let group = group_of(made, &mut made_ready, transfer.made().len());
                index.prefetch(group);
                index.prefetch_overflows(group);
            }
            for id in &moves.spent[transfer.spent()] {
                let hash = spent[found.len()];
                let place = index.find(hash, |place| has_id(entries, unplaced, place, id));
                if let (Some(place), Kind::Payment | Kind::Applied(_)) = (place, transfer.kind) {
                    index.remove(hash, place);
                }
                found.push(Found(place.unwrap_or(NO_SLOT)));
            }
            for at in transfer.made() {
                index.insert(made[at - start], NUMBERED + self.next_number);
                self.next_number += 1;
            }
        }
        found
    }

    /// Takes the slots of all that the oldest run has made.
    pub fn place(&mut self, slots: &[u32]) {
        let Some(Unplaced { first_number, hashes, .. }) = self.unplaced.pop_front() else { return };
        let mut numbered = (NUMBERED + first_number..).zip(slots);
        for group in hashes.chunks(GROUP_ENTRIES) {
            self.index.prefetch(group);
            for (&hash, (number, &slot)) in group.iter().zip(numbered.by_ref()) {
                self.index.replace(hash, number, slot);
            }
        }
    }
}

/// The next after those that are `ready`, and at least so many.
fn group_of<'a>(all: &'a [u64], ready: &mut usize, least: usize) -> &'a [u64] {
    let start = std::mem::replace(ready, all.len().min(*ready + least.max(GROUP_ENTRIES)));
    &all[start..*ready]
}

#[inline]
fn has_id(
    entries: &Slots<EntryRecord>,
    new: &VecDeque<Unplaced>,
    place: u32,
    id: &EntryId,
) -> bool {
    let Some(number) = place.checked_sub(NUMBERED) else { return entries[place].id.is(&id.0) };
    let run = new.iter().rfind(|it| it.first_number <= number).expect("it has no slot yet");
    run.moves.made[run.start + (number - run.first_number) as usize].0 == *id
}

impl Book {
    /// Until the index is back, no entry can be found by its id alone.
    pub fn lend_index(&mut self) -> Finder {
        let (index, entries) = (self.entries.lend_index(), self.entries.slots.clone());
        let (hasher, unplaced) = (self.hasher.clone(), VecDeque::new());
        Finder { index, entries, hasher, unplaced, next_number: 0 }
    }

    pub fn take_index_back(&mut self, finder: Finder) {
        assert!(finder.unplaced.is_empty(), "an entry has no slot in the index");
        self.entries.take_index_back(finder.index);
    }

    /// Those of the entries made since the index was lent.
    pub fn new_slots(&self) -> &[u32] {
        self.entries.unindexed()
    }

    /// `NO_SLOT` unless the entry has been made.
    #[inline]
    pub(super) fn slot_number(&self, Found(place): Found) -> u32 {
        let new = |number| self.new_slots().get(number as usize).copied().unwrap_or(NO_SLOT);
        place.checked_sub(NUMBERED).map_or(place, new)
    }

    #[inline]
    pub fn found_slot(&self, id: &EntryId, found: Found) -> Option<Slot> {
        match self.slot_number(found) {
            NO_SLOT => self.offer_slot(id),
            slot => Some(Slot::Entry(slot)),
        }
    }
}
