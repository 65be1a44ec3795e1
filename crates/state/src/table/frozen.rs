//! A table's records as they were when it froze, read while rounds go on changing it.
//!
//! Rounds rewrite the lists, so these are made anew: a counting sort of the slots, by parent.

use std::ops::Range;
use std::sync::atomic::{Ordering, fence};

use super::GONE;
use crate::records::Record;
use crate::shared::{Slots, prefetch};

/// So many take about as long as listing a piece.
const STEP_SLOTS: u32 = 16_384;

pub struct FrozenTable<T> {
    pub slots: Slots<T>,
    slot_count: u32,
    newest: u64,
    /// The marks of the records that had gone already.
    gone: Range<u32>,
    steps_taken: u32,
    parents: usize,
    /// Each parent's count of records; then where they end in `order`; and at last where they begin.
    starts: Vec<u32>,
    order: Vec<u32>,
}

impl<T: Record> FrozenTable<T> {
    pub(super) fn new(slots: Slots<T>, newest: u64, mark: u32, parents: u32) -> Self {
        let (slot_count, gone, parents) = (slots.len(), GONE..mark, parents as usize);
        let (steps_taken, starts, order) = Default::default();
        Self { slots, slot_count, newest, gone, steps_taken, parents, starts, order }
    }

    /// The same records, with none of the sorting done.
    pub fn anew(&self) -> Self {
        Self::new(self.slots.clone(), self.newest, self.gone.end, self.parents as u32)
    }

    pub fn sorting_steps(&self) -> usize {
        2 * self.slot_count.div_ceil(STEP_SLOTS) as usize
    }

    /// False if there was nothing left to do. Only then can records be listed.
    pub fn sort_some(&mut self) -> bool {
        let (step, pass) = (self.steps_taken, self.sorting_steps() as u32 / 2);
        if step == 2 * pass {
            return false;
        }
        self.steps_taken += 1;
        if step == 0 {
            self.starts = vec![0; self.parents + 1];
        } else if step == pass {
            (1..self.starts.len()).for_each(|at| self.starts[at] += self.starts[at - 1]);
            self.order = vec![0; self.starts[self.parents] as usize];
        }
        // Backwards, as each parent's stretch fills from its end, and low slots tend to be older.
        let end = self.slot_count - step % pass * STEP_SLOTS;
        let slots = (end.saturating_sub(STEP_SLOTS)..end).rev();
        // In a loop of their own, the scattered writes overlap.
        let found: Vec<_> = slots.filter_map(|it| Some((it, self.parent_of(it)?))).collect();
        for (slot, parent) in found {
            let start = &mut self.starts[parent as usize];
            if step < pass {
                *start += 1;
            } else {
                *start -= 1;
                self.order[*start as usize] = slot;
            }
        }
        true
    }

    /// None unless the slot was in use when the table froze.
    fn parent_of(&self, slot: u32) -> Option<u32> {
        let record = &self.slots[slot];
        let had_gone = self.gone.contains(&record.link().previous.get());
        // If a new record has overwritten the mark, then its sequence number shows too.
        fence(Ordering::Acquire);
        (!had_gone && record.link().sequence.get() <= self.newest).then(|| record.parent())
    }

    /// The slots of a parent's records, in any order.
    pub fn unsorted(&self, parent: u32) -> &[u32] {
        match self.starts.get(parent as usize..) {
            Some(&[start, end, ..]) => &self.order[start as usize..end as usize],
            _ => &[],
        }
    }

    /// Prepares for [`Self::list`] of parents that are one, two and three turns away.
    pub fn prefetch(&self, [near, middle, far]: [u32; 3]) {
        self.starts.get(far as usize).inspect(|it| prefetch(*it));
        self.unsorted(middle).first().inspect(|it| prefetch(*it));
        self.unsorted(near).iter().take(32).for_each(|&slot| self.slots[slot].prefetch());
    }

    /// Fills an empty `stack` with the sequence numbers and slots of a parent's records, oldest on top.
    pub fn list(&self, parent: u32, stack: &mut Vec<(u64, u32)>) {
        let numbered = |&slot: &u32| (self.slots[slot].link().sequence.get(), slot);
        stack.extend(self.unsorted(parent).iter().rev().map(numbered));
        stack.sort_unstable_by_key(|&(sequence, _)| !sequence);
    }
}
