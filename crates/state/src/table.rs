//! Records that can be found by key, and listed by parent in the order they were made.
//!
//! While a table is frozen, a record that it had then keeps its slot, even once it has gone. So
//! another thread can read those of its fields that never change, with no lock and no copy.

mod frozen;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{Ordering, fence};

use headwater_mutants::mutant;

pub use self::frozen::FrozenTable;
use crate::in_order::map_all;
use crate::index::{Index, Unplaced};
use crate::records::{List, NO_SLOT, Record};
use crate::shared::{Slots, prefetch};

/// One record in this many has a signpost, from which its list can be walked.
const SIGNPOST_SPACING: u64 = 256;
/// An expectation may come from a damaged file.
const MOST_EXPECTED: u64 = 1 << 26;
const RUN_SLOTS: u32 = 32_768;
/// Above every slot. A record that has gone is marked with this and the count of freezes till then.
pub const GONE: u32 = 3 << 30;

/// Until it first freezes, which slot a record gets depends only on the order of insertions and
/// removals.
pub struct Table<T> {
    pub slots: Slots<T>,
    pub index: Index,
    /// The last is used first.
    free: Vec<u32>,
    /// During a batch: those that were free before it. It uses no others.
    free_before: Option<Vec<u32>>,
    /// Slots that will be free once it thaws.
    held: Vec<u32>,
    /// The last sequence number when it froze. Zero unless it is frozen.
    frozen_through: u64,
    mark: u32,
    last_sequence: u64,
    /// Slots by parent and sequence number, for a sample of the records.
    signposts: BTreeMap<(u32, u64), u32>,
}

/// Chosen by the seeded hash, so that nobody can spend just the entries that have one.
#[inline]
fn has_signpost(hash: u64) -> bool {
    (hash >> 16).is_multiple_of(SIGNPOST_SPACING)
}

/// Up to `limit` items, and the cursor of the last if there are more.
pub fn page<C, U>(items: impl Iterator<Item = (C, U)>, limit: usize) -> (Vec<U>, Option<C>) {
    let (mut shown, mut last) = (Vec::new(), None);
    for (cursor, item) in items {
        if shown.len() == limit.max(1) {
            return (shown, last);
        }
        last = Some(cursor);
        shown.push(item);
    }
    (shown, None)
}

/// Empties `more`. The shorter is copied.
fn join(slots: &mut Vec<u32>, more: &mut Vec<u32>) {
    if slots.len() < more.len() {
        std::mem::swap(slots, more);
    }
    slots.append(more);
}

impl<T: Record> Table<T> {
    /// An empty table, whose sequence numbers go on from `last_sequence`.
    pub fn after(last_sequence: u64, expected: u64) -> Self {
        Self::of_slots(
            Slots::expecting(expected.min(MOST_EXPECTED) as usize),
            Vec::new(),
            last_sequence,
        )
    }

    /// Finds nothing until [`Self::build_index`].
    pub fn of_slots(slots: Slots<T>, free: Vec<u32>, last_sequence: u64) -> Self {
        free.iter().for_each(|&slot| slots[slot].link().previous.set(GONE));
        let (index, (held, frozen_through, signposts)) = (Index::default(), <_>::default());
        Self {
            slots,
            index,
            free_before: None,
            free,
            held,
            frozen_through,
            mark: GONE,
            last_sequence,
            signposts,
        }
    }

    pub fn len(&self) -> u32 {
        let free = self.free.len() + self.free_before.as_ref().map_or(0, Vec::len);
        self.slots.len() - (free + self.held.len()) as u32
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    #[inline]
    pub fn find(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<u32> {
        self.index.find(hash, |slot| is_match(&self.slots[slot]))
    }

    /// The record that most likely has this hash, found without reading it.
    pub fn likely(&self, hash: u64) -> Option<&T> {
        self.index.find(hash, |_| true).map(|slot| &self.slots[slot])
    }

    /// Adds a record at the end of its parent's list.
    #[inline]
    pub fn insert(&mut self, list: &List, hash: u64, fill: impl FnOnce(&T)) -> u32 {
        let slot = self.next_slot();
        fill(self.slots.append(list, slot, self.last_sequence));
        self.index.insert(hash, slot);
        if has_signpost(hash) {
            self.signposts.insert((self.slots[slot].parent(), self.last_sequence), slot);
        }
        slot
    }

    /// A new record's slot and sequence number. The caller must write it, link it and index it.
    #[inline]
    pub fn allot(&mut self, hash: u64, parent: u32) -> (u32, u64) {
        let slot = self.next_slot();
        if has_signpost(hash) {
            self.signposts.insert((parent, self.last_sequence), slot);
        }
        (slot, self.last_sequence)
    }

    #[inline]
    fn next_slot(&mut self) -> u32 {
        self.last_sequence += 1;
        let usable = self.free_before.as_mut().filter(|_| !mutant("redo-reuses-slots"));
        usable.unwrap_or(&mut self.free).pop().unwrap_or_else(|| self.grow(1))
    }

    /// Adds so many slots, and returns the first.
    pub fn grow(&mut self, count: u32) -> u32 {
        assert!(self.slots.len() + count <= GONE, "a table has run out of slots");
        self.slots.grow(count)
    }

    #[inline]
    pub fn remove(&mut self, list: &List, hash: u64, slot: u32) {
        let record = &self.slots[slot];
        let mark = self.release(hash, slot, (record.parent(), record.link().sequence.get()));
        self.slots.unlink(list, slot, mark);
        self.index.remove(hash, slot);
    }

    /// Gives up the slot of the record with this parent and sequence number. The caller must take it
    /// out of the index, and unlink it with the mark that this returns.
    #[inline]
    pub fn release(&mut self, hash: u64, slot: u32, (parent, sequence): (u32, u64)) -> u32 {
        if sequence <= self.frozen_through { &mut self.held } else { &mut self.free }.push(slot);
        if has_signpost(hash) {
            self.signposts.remove(&(parent, sequence));
        }
        self.mark
    }

    /// No slot that is given up from now on is used again until [`Self::end_batch`].
    pub fn begin_batch(&mut self) {
        self.free_before = Some(std::mem::take(&mut self.free));
    }

    #[inline]
    pub fn is_in_batch(&self) -> bool {
        self.free_before.is_some()
    }

    /// Starts loading the place that says which slot the record after so many more will get.
    #[inline]
    pub fn prefetch_free(&self, after: usize) {
        self.free_before.iter().filter_map(|it| it.iter().nth_back(after)).for_each(prefetch);
    }

    pub fn end_batch(&mut self) {
        join(&mut self.free, &mut self.free_before.take().unwrap_or_default());
    }

    /// The slots that the next records would get if none were freed, as is likely while it is frozen.
    pub fn cold_slots(&self) -> impl Iterator<Item = &T> {
        let free = if self.frozen_through == 0 { &[] } else { &self.free[..] };
        free.iter().rev().map(|&slot| &self.slots[slot])
    }

    /// `parents` is the number of slots in the table above.
    pub fn freeze(&mut self, parents: u32) -> FrozenTable<T> {
        (self.frozen_through, self.mark) = (self.last_sequence, self.mark + 1);
        FrozenTable::new(self.slots.clone(), self.last_sequence, self.mark, parents)
    }

    /// Call once the [`FrozenTable`] has been dropped.
    pub fn thaw(&mut self) {
        self.frozen_through = 0;
        join(&mut self.free, &mut self.held);
    }

    /// A list's records whose sequence numbers are above a `cursor` from [`page`], in order.
    pub fn after_cursor(
        &self,
        list: Option<&List>,
        cursor: Option<u64>,
    ) -> impl Iterator<Item = &T> + use<'_, T> {
        let (first, cursor) = (list.map_or(NO_SLOT, |it| it.first.get()), cursor.unwrap_or(0));
        let is_behind = move |it: &&T| it.link().sequence.get() <= cursor;
        let signpost = self.slots.get(first).filter(is_behind).and_then(|it| {
            self.signposts.range((it.parent(), 0)..=(it.parent(), cursor)).next_back()
        });
        let start = self.slots.get(signpost.map_or(first, |(_, &slot)| slot));
        std::iter::successors(start, |it| self.slots.get(it.link().next.get()))
            .skip_while(is_behind)
    }

    /// The records with their slots, in the order of those.
    pub fn all(&self) -> impl Iterator<Item = (u32, &T)> {
        self.among(0..self.slots.len())
    }

    pub fn among(&self, slots: Range<u32>) -> impl Iterator<Item = (u32, &T)> {
        let all = slots.map(|slot| (slot, &self.slots[slot]));
        all.filter(|(_, it)| !(GONE..NO_SLOT).contains(&it.link().previous.get()))
    }

    /// All its slots, in runs that are each worth another thread's while.
    pub fn runs(&self) -> impl Iterator<Item = Range<u32>> + use<T> {
        let len = self.slots.len();
        (0..len).step_by(RUN_SLOTS as usize).map(move |start| start..len.min(start + RUN_SLOTS))
    }

    /// Takes the keys of all its records.
    pub fn build_index(&mut self, threads: usize, keys: Vec<Keys>) {
        self.signposts = keys.iter().flat_map(|it| &it.signposts).copied().collect();
        self.index = Index::of(threads, &Vec::from_iter(keys.into_iter().map(|it| it.unplaced)));
    }

    pub fn index_by(&mut self, threads: usize, hash: impl Fn(&T) -> u64 + Sync) {
        let keys_of = |run: Range<u32>| {
            let mut keys = Keys::expecting(run.len());
            self.among(run).for_each(|(slot, record)| keys.push(hash(record), slot, record));
            keys
        };
        self.build_index(threads, map_all(threads, self.runs(), keys_of));
    }
}

impl<T: Record> Slots<T> {
    /// Puts an unused slot at the end of a list. The caller must fill the record.
    #[inline]
    pub fn append(&self, list: &List, slot: u32, sequence: u64) -> &T {
        let (record, last) = (&self[slot], list.last.get());
        record.link().sequence.set(sequence);
        // A frozen table must never see the old number without the mark that its record has gone.
        fence(Ordering::Release);
        record.link().previous.set(last);
        record.link().next.set(NO_SLOT);
        self.get(last).map_or(&list.first, |it| &it.link().next).set(slot);
        list.last.set(slot);
        list.len.add(1);
        record
    }

    #[inline]
    pub fn unlink(&self, list: &List, slot: u32, mark: u32) {
        let link = self[slot].link();
        let (previous, next) = (link.previous.get(), link.next.get());
        self.get(previous).map_or(&list.first, |it| &it.link().next).set(next);
        self.get(next).map_or(&list.last, |it| &it.link().previous).set(previous);
        list.len.set(list.len.get() - 1);
        link.previous.set(mark);
    }

    /// Puts all the records of `more` at the end of a list.
    pub fn join(&self, list: &List, more: &List) {
        let Some(first) = self.get(more.first.get()) else { return };
        first.link().previous.set(list.last.get());
        self.get(list.last.get()).map_or(&list.first, |it| &it.link().next).set(more.first.get());
        list.last.set(more.last.get());
        list.len.add(more.len.get());
    }
}

/// What an index is built from, noted while each record is at hand.
pub struct Keys {
    unplaced: Unplaced,
    signposts: Vec<((u32, u64), u32)>,
}

impl Keys {
    pub fn expecting(count: usize) -> Self {
        Self { unplaced: Unplaced::expecting(count), signposts: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, hash: u64, slot: u32, record: &impl Record) {
        self.unplaced.push(hash, slot);
        if has_signpost(hash) {
            self.signposts.push(((record.parent(), record.link().sequence.get()), slot));
        }
    }
}
