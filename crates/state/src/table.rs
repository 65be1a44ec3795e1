//! Records that can be found by key, and listed by parent in the order they were made.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use crate::index::Index;
use crate::records::{Link, List, NO_SLOT, Record};
use crate::slab::Slab;

/// One record in this many has a signpost, from which its list can be walked.
const SIGNPOST_SPACING: u64 = 32;
/// How far ahead a restore prefetches the index.
const RESTORE_LOOKAHEAD: usize = 16;

/// Which slot a record gets depends only on the order of insertions and removals.
pub struct Table<T> {
    pub slots: Slab<T>,
    pub index: Index,
    live: u32,
    /// The slot freed last. Free slots are chained through `Link::next`.
    free: u32,
    last_sequence: u64,
    /// Slots by parent and sequence number, for a sample of the records.
    signposts: BTreeMap<(u32, u64), u32>,
}

/// A stretch of a list, from its first slot up to the slot after it.
pub struct Run {
    next: u32,
    end: u32,
}

/// Chosen by the seeded hash, so that nobody can spend just the entries that have one.
fn has_signpost(hash: u64) -> bool {
    (hash >> 8).is_multiple_of(SIGNPOST_SPACING)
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
        Self::of_slots(Slab::default(), 0, NO_SLOT, last_sequence)
    }

    /// Finds nothing until [`Self::build_index`].
    pub fn of_slots(slots: Slab<T>, live: u32, free: u32, last_sequence: u64) -> Self {
        let (index, signposts) = (Index::with_capacity(0), BTreeMap::new());
        Self { slots, index, live, free, last_sequence, signposts }
    }

    pub fn len(&self) -> u32 {
        self.live
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn find(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<u32> {
        self.index.find(hash, |slot| is_match(&self.slots[slot]))
    }

    /// The slot that most likely has this hash, found without reading its record.
    pub fn likely_slot(&self, hash: u64) -> Option<u32> {
        self.index.find(hash, |_| true)
    }

    /// Adds a record at the end of its parent's list.
    pub fn insert(&mut self, list: &mut List, hash: u64, record: T) -> u32 {
        self.last_sequence += 1;
        let slot = self.append(list, self.last_sequence, record);
        self.index_slot(hash, slot);
        slot
    }

    /// The same for a record from an image, which is not found until [`Self::build_index`].
    pub fn append(&mut self, list: &mut List, sequence: u64, mut record: T) -> u32 {
        *record.link_mut() = Link { sequence, previous: list.last, next: NO_SLOT };
        let slot = match self.free {
            NO_SLOT => self.slots.push(record),
            slot => {
                self.free = std::mem::replace(&mut self.slots[slot], record).link().next;
                slot
            }
        };
        match list.last {
            NO_SLOT => list.first = slot,
            last => self.slots[last].link_mut().next = slot,
        }
        (list.last, list.len) = (slot, list.len + 1);
        self.live += 1;
        slot
    }

    pub fn remove(&mut self, list: &mut List, hash: u64, slot: u32) {
        let mut vacant = T::zeroed();
        vacant.link_mut().next = std::mem::replace(&mut self.free, slot);
        let record = std::mem::replace(&mut self.slots[slot], vacant);
        let Link { sequence, previous, next } = *record.link();
        match previous {
            NO_SLOT => list.first = next,
            _ => self.slots[previous].link_mut().next = next,
        }
        match next {
            NO_SLOT => list.last = previous,
            _ => self.slots[next].link_mut().previous = previous,
        }
        list.len -= 1;
        self.live -= 1;
        self.index.remove(hash, slot);
        if has_signpost(hash) {
            self.signposts.remove(&(record.parent(), sequence));
        }
    }

    /// Those of a list's records whose sequence numbers are in `range`, in order.
    pub fn between(&self, list: List, range: RangeInclusive<u64>) -> impl Iterator<Item = &T> {
        let (first, last) = range.into_inner();
        let record = |slot| (slot != NO_SLOT).then(|| &self.slots[slot]);
        let signpost =
            record(list.first).filter(|it| first > 0 && it.link().sequence < first).and_then(
                |it| self.signposts.range((it.parent(), 0)..=(it.parent(), first)).next_back(),
            );
        let start = signpost.map_or(list.first, |(_, &slot)| slot);
        std::iter::successors(record(start), move |it| record(it.link().next))
            .skip_while(move |it| it.link().sequence < first)
            .take_while(move |it| it.link().sequence <= last)
    }

    /// Cuts about `wanted` of a list's records, from sequence number `first` on, into short runs.
    /// Returns about how many records those have.
    pub fn cut(&self, list: List, first: u64, wanted: u64, runs: &mut Vec<Run>) -> u64 {
        let mut next = if first == 0 { list.first } else { NO_SLOT };
        let mut records = 0;
        if u64::from(list.len) > SIGNPOST_SPACING {
            let parent = self.slots[list.first].parent();
            for (_, &end) in self.signposts.range((parent, first)..=(parent, u64::MAX)) {
                runs.push(Run { next: std::mem::replace(&mut next, end), end });
                records += SIGNPOST_SPACING;
                if records >= wanted {
                    return records;
                }
            }
        }
        runs.push(Run { next, end: NO_SLOT });
        (records + SIGNPOST_SPACING).min(list.len.into())
    }

    /// Brings the runs' records into the cache. Each step along a list waits for a cache miss, so
    /// all runs take their steps together.
    pub fn prefetch_runs(&self, mut runs: Vec<Run>) {
        while !runs.is_empty() {
            runs.retain(|run| run.next != run.end && run.next != NO_SLOT);
            self.slots.prefetch(runs.iter().map(|run| run.next));
            runs.iter_mut().for_each(|run| run.next = self.slots[run.next].link().next);
        }
    }

    /// A list's records whose sequence numbers are above a `cursor` from [`page`].
    pub fn after_cursor(&self, list: List, cursor: Option<u64>) -> impl Iterator<Item = &T> {
        self.between(list, cursor.unwrap_or(0).saturating_add(1)..=u64::MAX)
    }

    /// Calls `hash` once for each record.
    pub fn build_index(&mut self, mut hash: impl FnMut(&T) -> u64) {
        self.index = Index::with_capacity(self.live as usize);
        let mut waiting = VecDeque::new();
        for slot in 0..self.slots.len() {
            let record = &self.slots[slot];
            if record.link().sequence == 0 {
                continue;
            }
            let hash = hash(record);
            self.index.prefetch(hash);
            waiting.push_back((hash, slot));
            if waiting.len() > RESTORE_LOOKAHEAD
                && let Some((hash, slot)) = waiting.pop_front()
            {
                self.index_slot(hash, slot);
            }
        }
        waiting.into_iter().for_each(|(hash, slot)| self.index_slot(hash, slot));
    }

    fn index_slot(&mut self, hash: u64, slot: u32) {
        self.index.insert(hash, slot);
        if has_signpost(hash) {
            let record = &self.slots[slot];
            self.signposts.insert((record.parent(), record.link().sequence), slot);
        }
    }
}
