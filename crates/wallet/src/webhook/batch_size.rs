//! How many payments a receiver can take in one post. Any fault may pass, so the size grows back.

use std::time::Duration;

use headwater_client::api::MAX_LIMIT;
use tokio::time::Instant;

/// A post that fails after so long may have run into a time-out: ours, a gateway's or a database's.
const SLOW: Duration = Duration::from_secs(1);
/// A receiver whose limit lasts gets one post that is too large in about this time.
const REST: Duration = Duration::from_secs(10);

pub struct BatchSize {
    most: usize,
    grows_from: Instant,
    /// A post has failed slowly since the last that was taken.
    has_failed: bool,
}

impl BatchSize {
    pub fn new() -> Self {
        Self { most: MAX_LIMIT, grows_from: Instant::now(), has_failed: false }
    }

    pub fn most(&self) -> usize {
        self.most
    }

    pub fn note_too_large(&mut self, count: usize) {
        (self.most, self.grows_from) = ((count / 2).max(1), Instant::now() + REST);
    }

    /// A post that is too long fails again. One failure alone may be a dead machine's among several.
    pub fn note_failed(&mut self, count: usize, took: Duration) {
        if took >= SLOW && std::mem::replace(&mut self.has_failed, true) {
            self.most = (count / 2).max(1);
        }
    }

    pub fn note_taken(&mut self) {
        self.has_failed = false;
        if Instant::now() >= self.grows_from {
            self.most = MAX_LIMIT.min(self.most + self.most.div_ceil(4));
        }
    }
}

#[test]
fn batches_grow_back_after_an_outage() {
    let mut size = BatchSize::new();
    size.note_failed(MAX_LIMIT, Duration::ZERO);
    assert_eq!(size.most(), MAX_LIMIT);
    (0..30).for_each(|_| size.note_failed(size.most(), SLOW));
    assert_eq!(size.most(), 1);
    (0..30).for_each(|_| size.note_taken());
    assert_eq!(size.most(), MAX_LIMIT);
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_lasting_limit_is_seldom_tried_and_a_passing_one_is_forgotten() {
    let (mut size, mut refused) = (BatchSize::new(), 0);
    let mut post_for_a_minute = async |limit| {
        for _ in 0..6000 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            if size.most() > limit {
                size.note_too_large(size.most());
                refused += 1;
            } else {
                size.note_taken();
            }
        }
        (size.most(), std::mem::take(&mut refused))
    };
    let (most, refused) = post_for_a_minute(300).await;
    assert!((150..=375).contains(&most) && refused <= 8, "{most}, with {refused} refused");
    assert_eq!(post_for_a_minute(0).await.0, 1);
    assert_eq!(post_for_a_minute(usize::MAX).await, (MAX_LIMIT, 0));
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
