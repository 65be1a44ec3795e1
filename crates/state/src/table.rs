//! Records that can be found by key, and listed by parent in the order they were made.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::image::{Pieces, damaged};
use crate::index::Index;
use crate::records::{Link, List, NO_SLOT, Record};
use crate::slab::Slab;

/// One record in this many has a signpost, so finding a cursor's place takes about as many steps.
const SIGNPOST_SPACING: u64 = 128;
/// How far ahead a restore prefetches the index.
const RESTORE_LOOKAHEAD: usize = 16;

/// Which slot a record gets depends only on the order of insertions and removals.
pub struct Table<T> {
    pub slots: Slab<T>,
    pub index: Index,
    shape: Shape,
    /// Slots by parent and sequence number, for a sample of the records.
    signposts: BTreeMap<(u32, u64), u32>,
}

/// What an image holds of a table besides its slots.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    slots: u32,
    live: u32,
    /// The slot freed last. Free slots are chained through `Link::next`.
    free: u32,
    last_sequence: u64,
}

/// Chosen by the seeded hash, so that nobody can spend just the entries that have one.
fn has_signpost(hash: u64) -> bool {
    (hash >> 8).is_multiple_of(SIGNPOST_SPACING)
}

impl<T: Record> Table<T> {
    pub fn new() -> Self {
        Self {
            slots: Slab::default(),
            index: Index::with_capacity(0),
            shape: Shape { slots: 0, live: 0, free: NO_SLOT, last_sequence: 0 },
            signposts: BTreeMap::new(),
        }
    }

    pub fn len(&self) -> u32 {
        self.shape.live
    }

    pub fn find(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<u32> {
        self.index.find(hash, |slot| is_match(&self.slots[slot]))
    }

    /// The slot that most likely has this hash, found without reading its record.
    pub fn likely_slot(&self, hash: u64) -> Option<u32> {
        self.index.find(hash, |_| true)
    }

    /// Adds a record at the end of its parent's list.
    pub fn insert(&mut self, list: &mut List, hash: u64, mut record: T) -> u32 {
        self.shape.last_sequence += 1;
        let sequence = self.shape.last_sequence;
        *record.link_mut() = Link { sequence, previous: list.last, next: NO_SLOT };
        let slot = match self.shape.free {
            NO_SLOT => self.slots.push(record),
            slot => {
                self.shape.free = std::mem::replace(&mut self.slots[slot], record).link().next;
                slot
            }
        };
        match list.last {
            NO_SLOT => list.first = slot,
            last => self.slots[last].link_mut().next = slot,
        }
        (list.last, list.len) = (slot, list.len + 1);
        self.shape.live += 1;
        self.index_slot(hash, slot);
        slot
    }

    pub fn remove(&mut self, list: &mut List, hash: u64, slot: u32) {
        let mut vacant = T::zeroed();
        vacant.link_mut().next = std::mem::replace(&mut self.shape.free, slot);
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
        self.shape.live -= 1;
        self.index.remove(hash, slot);
        if has_signpost(hash) {
            self.signposts.remove(&(record.parent(), sequence));
        }
    }

    /// Up to `limit` of a list's records whose sequence numbers are above `after`, and the cursor
    /// for the rest.
    pub fn list<U>(
        &self,
        list: List,
        after: Option<u64>,
        limit: usize,
        show: impl Fn(&T) -> U,
    ) -> (Vec<U>, Option<u64>) {
        let record = |slot| (slot != NO_SLOT).then(|| &self.slots[slot]);
        let Some(parent) = record(list.first).map(T::parent) else { return (Vec::new(), None) };
        let mut cursor = after.unwrap_or(0);
        let signpost = self.signposts.range((parent, 0)..=(parent, cursor)).next_back();
        let start = signpost.map_or(list.first, |(_, &slot)| slot);
        let mut shown = Vec::new();
        for record in std::iter::successors(record(start), |last| record(last.link().next)) {
            if record.link().sequence <= cursor {
                continue;
            }
            if shown.len() == limit.max(1) {
                return (shown, Some(cursor));
            }
            cursor = record.link().sequence;
            shown.push(show(record));
        }
        (shown, None)
    }

    pub fn freeze(&mut self) -> Shape {
        self.slots.freeze();
        Shape { slots: self.slots.len(), ..self.shape }
    }

    /// Reads a table's pieces. `hash` gives a live record's hash, or None if the record is damaged.
    pub fn restore(
        shape: Shape,
        pieces: &mut Pieces,
        hash: impl Fn(&T) -> Option<u64>,
    ) -> io::Result<Self> {
        let mut table = Self { shape, ..Self::new() };
        while table.slots.len() < shape.slots {
            let piece = pieces.next().ok_or_else(|| damaged("it is cut short"))??;
            let chunk = table.slots.push_chunk(&piece, shape.slots);
            chunk.ok_or_else(|| damaged("a piece has the wrong size"))?;
        }
        table.index = Index::with_capacity(shape.live.min(shape.slots) as usize);
        let (mut waiting, mut live) = (std::collections::VecDeque::new(), 0);
        for slot in 0..shape.slots {
            let record = &table.slots[slot];
            if !shape.contains([record.link().previous, record.link().next]) {
                return Err(damaged("a link leads nowhere"));
            }
            if record.link().sequence == 0 {
                continue;
            }
            let hash = hash(record).ok_or_else(|| damaged("a record has no parent"))?;
            table.index.prefetch(hash);
            waiting.push_back((hash, slot));
            live += 1;
            if live > RESTORE_LOOKAHEAD
                && let Some((hash, slot)) = waiting.pop_front()
            {
                table.index_slot(hash, slot);
            }
        }
        waiting.into_iter().for_each(|(hash, slot)| table.index_slot(hash, slot));
        if live != shape.live as usize || !shape.contains([shape.free; 2]) {
            return Err(damaged("its counts are wrong"));
        }
        Ok(table)
    }

    fn index_slot(&mut self, hash: u64, slot: u32) {
        self.index.insert(hash, slot);
        if has_signpost(hash) {
            let record = &self.slots[slot];
            self.signposts.insert((record.parent(), record.link().sequence), slot);
        }
    }
}

impl Shape {
    /// Whether each of a link's or a list's ends is a slot of this table, or none.
    pub fn contains(&self, ends: [u32; 2]) -> bool {
        ends.iter().all(|&slot| slot == NO_SLOT || slot < self.slots)
    }
}
