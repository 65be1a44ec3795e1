//! The newest rounds and certificates, so that live readers stay off the disk.

use std::{cell::Cell, collections::VecDeque, sync::Arc};

/// Bounds what an idle member keeps, whose rounds are small.
const MOST_ITEMS: usize = 128;
/// What history has yet to copy may take this many times the budget. Beyond that it reads the log.
const UNCOPIED_FACTOR: usize = 3;

thread_local! {
    static OLD_READS: Cell<u64> = const { Cell::new(0) };
}

/// How many rounds of the log and blocks of history this thread has not found in memory.
pub fn old_reads_of_this_thread() -> u64 {
    OLD_READS.get()
}

pub fn count_old_read() {
    OLD_READS.set(OLD_READS.get() + 1);
}

/// Items with rising numbers, within a budget of bytes.
pub struct Recent<T> {
    items: VecDeque<(u64, usize, Arc<T>)>,
    bytes: usize,
    budget_bytes: usize,
}

impl<T> Recent<T> {
    pub fn new(budget_bytes: usize) -> Self {
        Self { items: VecDeque::new(), bytes: 0, budget_bytes }
    }

    /// History has copied all below `uncopied`.
    pub fn push(&mut self, number: u64, bytes: usize, item: Arc<T>, uncopied: u64) {
        if self.items.back().is_some_and(|(last, ..)| *last >= number) {
            self.clear();
        }
        self.items.push_back((number, bytes, item));
        self.bytes += bytes;
        while let Some((oldest, ..)) = self.items.front()
            && let factor = (if *oldest < uncopied { 1 } else { UNCOPIED_FACTOR })
            && (self.bytes > factor * self.budget_bytes || self.items.len() > factor * MOST_ITEMS)
        {
            self.bytes -= self.items.pop_front().map_or(0, |(_, bytes, _)| bytes);
        }
    }

    pub fn get(&self, number: u64) -> Option<Arc<T>> {
        let index = self.items.binary_search_by_key(&number, |(number, ..)| *number).ok()?;
        Some(self.items[index].2.clone())
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.budget_bytes);
    }
}
