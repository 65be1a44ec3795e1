//! How many payments a receiver can take in one post.

use std::time::Duration;

use headwater_client::api::MAX_LIMIT;

/// A post that fails after so long may have run into a time-out: ours, a gateway's or a database's.
const SLOW: Duration = Duration::from_secs(1);

pub struct BatchSize {
    most: usize,
    /// By the receiver's own word.
    limit: usize,
    /// A post has failed slowly since the last that was taken.
    has_failed: bool,
}

impl BatchSize {
    pub fn new() -> Self {
        Self { most: MAX_LIMIT, limit: MAX_LIMIT, has_failed: false }
    }

    pub fn most(&self) -> usize {
        self.most.min(self.limit)
    }

    pub fn note_too_large(&mut self, count: usize) {
        self.limit = (count / 2).max(1);
    }

    /// A post that is too long fails again. One failure alone may be a dead machine's among several.
    pub fn note_failed(&mut self, count: usize, took: Duration) {
        if took >= SLOW && std::mem::replace(&mut self.has_failed, true) {
            self.most = (count / 2).max(1);
        }
    }

    /// It grows back, as a slow failure may have been an outage.
    pub fn note_taken(&mut self) {
        self.has_failed = false;
        self.most = self.limit.min(self.most + self.most.div_ceil(4));
    }
}

#[test]
fn batches_grow_back_after_an_outage_but_not_past_what_was_too_large() {
    let mut size = BatchSize::new();
    size.note_failed(MAX_LIMIT, Duration::ZERO);
    assert_eq!(size.most(), MAX_LIMIT);
    size.note_too_large(MAX_LIMIT);
    (0..30).for_each(|_| size.note_failed(size.most(), SLOW));
    assert_eq!(size.most(), 1);
    (0..30).for_each(|_| size.note_taken());
    assert_eq!(size.most(), MAX_LIMIT / 2);
}

#[test]
fn a_receiver_that_fails_every_third_post_slowly_keeps_its_full_batches() {
    let mut size = BatchSize::new();
    for _ in 0..30 {
        size.note_failed(size.most(), SLOW);
        (0..2).for_each(|_| size.note_taken());
    }
    assert_eq!(size.most(), MAX_LIMIT);
}
