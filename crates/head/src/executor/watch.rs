//! Tells when the job that runs rounds has stopped, as a group then replaces its leader.
//!
//! That throws the round away. So only a lack of progress counts, and a round that has stood still
//! here before gets twice as long, as do the next few.

use headwater_mutants::mutant;
use headwater_state::Steps;

use crate::outbox::Outbox;
use crate::timing::{STEPS_LOOK_US, STUCK_US};

/// A backlog makes several such rounds, with light ones between them.
const NEXT_ROUNDS: u64 = 4;

#[derive(Default)]
pub(super) struct Watch {
    steps: Steps,
    seen: u64,
    /// When the job began, or was last seen to get further.
    moved_us: u64,
    look_at_us: u64,
    patience_us: u64,
    /// The last round that stood still for long, and for how long.
    slow: (u64, u64),
}

impl Watch {
    /// For a state that has just been loaded.
    pub fn follow(&mut self, steps: Steps) {
        self.steps = steps;
    }

    pub fn begin(&mut self, round: u64, now_us: u64) {
        let is_near = round <= self.slow.0 + NEXT_ROUNDS && !mutant("give-each-try-the-same-time");
        self.patience_us = STUCK_US.max(if is_near { 2 * self.slow.1 } else { 0 });
        (self.seen, self.moved_us) = (self.steps.count(), now_us);
        self.look_at_us = now_us + STEPS_LOOK_US;
    }

    /// While a job runs up to `round`.
    pub fn look(&mut self, round: u64, out: &mut Outbox) {
        if !out.reached_or_wake(self.look_at_us) {
            return;
        }
        let (count, now_us) = (self.steps.count(), out.now_us());
        let still_us = now_us - self.moved_us;
        if still_us >= STUCK_US / 2 {
            let before_us = if round == self.slow.0 { self.slow.1 } else { 0 };
            self.slow = (round, still_us.max(before_us));
        }
        if std::mem::replace(&mut self.seen, count) != count && !mutant("time-the-whole-round") {
            self.moved_us = now_us;
        }
        self.look_at_us = now_us + STEPS_LOOK_US;
        out.wake_by(self.look_at_us);
    }

    pub fn stuck_at_us(&self) -> u64 {
        self.moved_us + self.patience_us
    }
}
