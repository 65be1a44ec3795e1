//! Leaving the book's other writers a turn.
//!
//! A wallet that signs ahead has always spent the tip before another can read it. It cannot see that
//! one is trying, so it pauses now and then, and often once it has met another.

use headwater_mutants::mutant;

const TURN_MS: u64 = 10_000;
const SHARED_TURN_MS: u64 = 1000;
/// Another writer counts as still there for this long.
const SHARED_MS: u64 = 15_000;
/// Another writer must hear that it has lost, read the book, list its entries and send.
const PAUSE_ROUNDS: u64 = 8;
const SHORTEST_PAUSE_MS: u64 = 100;
const LONGEST_PAUSE_MS: u64 = 1000;

#[derive(Default)]
pub struct Turn {
    /// When the first and the last transfer were saved, of those that have followed with no pause.
    began_ms: u64,
    saved_ms: u64,
    /// The longest that one has lately waited.
    round_ms: u64,
    shared_until_ms: u64,
}

impl Turn {
    /// A transfer is saved that has been the first on its way since `since_ms`.
    pub fn note_saved(&mut self, since_ms: u64, now_ms: u64) {
        if since_ms >= self.saved_ms + self.pause_ms() {
            (self.began_ms, self.round_ms) = (now_ms, 0);
        }
        if now_ms > self.saved_ms {
            self.round_ms = (now_ms - since_ms).max(self.round_ms * 15 / 16);
        }
        self.saved_ms = now_ms;
    }

    pub fn note_other_writer(&mut self, now_ms: u64) {
        self.shared_until_ms = now_ms + SHARED_MS;
    }

    /// While this holds, the wallet signs nothing new.
    pub fn is_given_up(&self, now_ms: u64) -> bool {
        let turn_ms = if now_ms < self.shared_until_ms { SHARED_TURN_MS } else { TURN_MS };
        self.saved_ms >= self.began_ms + turn_ms
            && now_ms < self.saved_ms + self.pause_ms()
            && !mutant("wallet-keeps-its-turn")
    }

    fn pause_ms(&self) -> u64 {
        (PAUSE_ROUNDS * self.round_ms).clamp(SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS)
    }
}
