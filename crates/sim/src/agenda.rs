//! Virtual time: what happens next.

use std::collections::BTreeMap;

pub struct Agenda<T> {
    now_us: u64,
    scheduled: u64,
    /// Ties run in the order scheduled.
    waiting: BTreeMap<(u64, u64), Box<T>>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { now_us: 0, scheduled: 0, waiting: BTreeMap::new() }
    }

    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    pub fn at(&mut self, time_us: u64, action: T) {
        self.scheduled += 1;
        self.waiting.insert((time_us.max(self.now_us), self.scheduled), Box::new(action));
    }

    pub fn after(&mut self, delay_us: u64, action: T) {
        self.at(self.now_us + delay_us, action);
    }

    /// The next action due by `limit_us`. Without one, time moves on to the limit.
    pub fn next_by(&mut self, limit_us: u64) -> Option<T> {
        let Some(first) = self.waiting.first_entry().filter(|first| first.key().0 <= limit_us)
        else {
            self.now_us = self.now_us.max(limit_us);
            return None;
        };
        self.now_us = first.key().0;
        Some(*first.remove())
    }
}
