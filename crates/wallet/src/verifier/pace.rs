//! How fast old rounds are being read, and so whether the rest are too many.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

/// The best of a few counts, so that a member's hiccup is not taken for a long history.
const FEWEST_SAMPLES: usize = 3;
const MOST_SAMPLES: usize = 8;

/// The time for one round, in each of the last replies that did not reach the end.
#[derive(Default)]
pub struct Pace(Mutex<VecDeque<Duration>>);

impl Pace {
    pub fn note(&self, rounds: usize, took: Duration) {
        let mut samples = self.0.lock().expect("nothing panics under the lock");
        samples.push_front(took.div_f64(rounds as f64));
        samples.truncate(MOST_SAMPLES);
    }

    /// Zero while that is not known.
    pub fn time_for(&self, rounds: u64) -> Duration {
        let samples = self.0.lock().expect("nothing panics under the lock");
        let best = samples.iter().min().filter(|_| samples.len() >= FEWEST_SAMPLES);
        best.map_or(Duration::ZERO, |it| it.saturating_mul(rounds.try_into().unwrap_or(u32::MAX)))
    }
}
