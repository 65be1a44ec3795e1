//! Whether a question should wait out a node's rate limit. A liar could hold it up by that, but if
//! every node has a limit, one that never waits gets no long answer.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const MEMORY: Duration = Duration::from_secs(10);

/// When each node has last failed to answer.
#[derive(Default)]
pub struct StandIns(Mutex<HashMap<usize, Instant>>);

impl StandIns {
    pub fn note_failure(&self, node: usize) {
        self.0.lock().insert(node, Instant::now());
    }

    /// Whether another of the `count` nodes is likely to answer at once.
    pub fn has_one_for(&self, node: usize, count: usize) -> bool {
        let failures = self.0.lock();
        let is_sound = |it| failures.get(&it).is_none_or(|at| at.elapsed() >= MEMORY);
        (0..count).any(|it| it != node && is_sound(it))
    }
}
