//! Steps by the millisecond in which they are due. Under overload it holds millions, and a heap of
//! them would miss the cache at every level.

use std::collections::{BTreeMap, VecDeque};

const GRAIN_US: u64 = 1000;

/// No list is empty.
#[derive(Default)]
pub struct Agenda(BTreeMap<u64, VecDeque<u32>>);

impl Agenda {
    /// Returns the time, rounded up, under which it is kept.
    pub fn push(&mut self, at_us: u64, step: u32) -> u64 {
        let at_us = at_us.next_multiple_of(GRAIN_US);
        self.0.entry(at_us).or_default().push_back(step);
        at_us
    }

    pub fn first(&self) -> Option<(u64, u32)> {
        self.0.first_key_value().map(|(&at_us, steps)| (at_us, steps[0]))
    }

    /// Takes the first, if it is due by then.
    pub fn pop_by(&mut self, at_us: u64) -> Option<u32> {
        let mut first = self.0.first_entry().filter(|first| *first.key() <= at_us)?;
        let step = first.get_mut().pop_front();
        if first.get().is_empty() {
            first.remove();
        }
        step
    }
}
