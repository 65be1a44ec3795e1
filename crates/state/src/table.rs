//! Records that can be found by key, and listed by parent in the order they were made.
//!
//! While a table is frozen, a record that it had then keeps its slot, even once it has gone. So
//! another thread can read those of its fields that never change, with no lock and no copy.

mod frozen;

use std::collections::BTreeMap;
use std::sync::atomic::{Ordering, fence};

pub use self::frozen::FrozenTable;
use crate::index::{Index, Unplaced};
use crate::records::{List, NO_SLOT, Record};
use crate::shared::Slots;

/// One record in this many has a signpost, from which its list can be walked.
const SIGNPOST_SPACING: u64 = 256;
/// Above every slot. A record that has gone is marked with this and the count of freezes till then.
const GONE: u32 = 3 << 30;

/// Until it first freezes, which slot a record gets depends only on the order of insertions and
/// removals.
pub struct Table<T> {
    pub slots: Slots<T>,
    pub index: Index,
    /// The last is used first.
    free: Vec<u32>,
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

impl<T: Record> Table<T> {
    /// An empty table, whose sequence numbers go on from `last_sequence`.
    pub fn after(last_sequence: u64) -> Self {
        Self::of_slots(Slots::default(), Vec::new(), last_sequence)
    }

    /// Finds nothing until [`Self::build_index`].
    pub fn of_slots(slots: Slots<T>, free: Vec<u32>, last_sequence: u64) -> Self {
        free.iter().for_each(|&slot| slots[slot].link().previous.set(GONE));
        let (index, (held, frozen_through, signposts)) = (Index::default(), <_>::default());
        Self { slots, index, free, held, frozen_through, mark: GONE, last_sequence, signposts }
    }

    pub fn len(&self) -> u32 {
        self.slots.len() - (self.free.len() + self.held.len()) as u32
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn find(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<u32> {
        self.index.find(hash, |slot| is_match(&self.slots[slot]))
    }

    /// The record that most likely has this hash, found without reading it.
    pub fn likely(&self, hash: u64) -> Option<&T> {
        self.index.find(hash, |_| true).map(|slot| &self.slots[slot])
    }

    /// Adds a record at the end of its parent's list.
    pub fn insert(&mut self, list: &List, hash: u64, fill: impl FnOnce(&T)) -> u32 {
        self.last_sequence += 1;
        let slot = self.append(list, self.last_sequence, fill);
        self.index.insert(hash, slot);
        if has_signpost(hash) {
            self.signposts.insert((self.slots[slot].parent(), self.last_sequence), slot);
        }
        slot
    }

    /// The same for a record from an image, which is not found until [`Self::build_index`].
    pub fn append(&mut self, list: &List, sequence: u64, fill: impl FnOnce(&T)) -> u32 {
        let slot = self.free.pop().unwrap_or_else(|| self.slots.grow());
        assert!(slot < GONE, "a table has run out of slots");
        let (record, last) = (&self.slots[slot], list.last.get());
        record.link().sequence.set(sequence);
        // A frozen table must never see the old number without the mark that its record has gone.
        fence(Ordering::Release);
        record.link().previous.set(last);
        record.link().next.set(NO_SLOT);
        fill(record);
        self.slots.get(last).map_or(&list.first, |it| &it.link().next).set(slot);
        list.last.set(slot);
        list.len.add(1);
        slot
    }

    pub fn remove(&mut self, list: &List, hash: u64, slot: u32) {
        let record = &self.slots[slot];
        let link = record.link();
        let (sequence, previous, next) =
            (link.sequence.get(), link.previous.get(), link.next.get());
        self.slots.get(previous).map_or(&list.first, |it| &it.link().next).set(next);
        self.slots.get(next).map_or(&list.last, |it| &it.link().previous).set(previous);
        list.len.set(list.len.get() - 1);
        link.previous.set(self.mark);
        if sequence <= self.frozen_through { &mut self.held } else { &mut self.free }.push(slot);
        self.index.remove(hash, slot);
        if has_signpost(hash) {
            self.signposts.remove(&(record.parent(), sequence));
        }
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
        // The shorter is copied.
        if self.free.len() < self.held.len() {
            std::mem::swap(&mut self.free, &mut self.held);
        }
        self.free.append(&mut self.held);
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
        let all = (0..self.slots.len()).map(|slot| (slot, &self.slots[slot]));
        all.filter(|(_, it)| !(GONE..NO_SLOT).contains(&it.link().previous.get()))
    }

    /// Takes each record's hash and slot.
    pub fn build_index(&mut self, keys: Keys) {
        let signpost = |slot| {
            let record: &T = &self.slots[slot];
            ((record.parent(), record.link().sequence.get()), slot)
        };
        self.signposts = keys.signposts.into_iter().map(signpost).collect();
        self.index = keys.unplaced.into();
    }
}

/// What an index is built from, noted while each record is at hand.
pub struct Keys {
    unplaced: Unplaced,
    signposts: Vec<u32>,
}

impl Keys {
    pub fn expecting(count: usize) -> Self {
        Self { unplaced: Unplaced::expecting(count), signposts: Vec::new() }
    }

    pub fn push(&mut self, hash: u64, slot: u32) {
        self.unplaced.push(hash, slot);
        if has_signpost(hash) {
            self.signposts.push(slot);
        }
    }

    pub fn of<T: Record>(table: &Table<T>, hash: impl Fn(&T) -> u64) -> Self {
        let mut keys = Self::expecting(table.len() as usize);
        table.all().for_each(|(slot, record)| keys.push(hash(record), slot));
        keys
    }
}
