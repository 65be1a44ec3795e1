//! Tells a step that keeps failing from one that has failed now and then.

use crate::timing::{FORGOTTEN_TROUBLE_US, LASTING_TROUBLE_US};

/// The first and the last of a run of failures.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trouble(Option<(u64, u64)>);

impl Trouble {
    pub fn strike(&mut self, now_us: u64) {
        self.0 = Some((self.run(now_us).map_or(now_us, |(first_us, _)| first_us), now_us));
    }

    pub fn has_lasted(self, now_us: u64) -> bool {
        self.run(now_us).is_some_and(|(first_us, last_us)| first_us + LASTING_TROUBLE_US <= last_us)
    }

    fn run(self, now_us: u64) -> Option<(u64, u64)> {
        self.0.filter(|(_, last_us)| now_us < last_us + FORGOTTEN_TROUBLE_US)
    }
}

/// The peers' messages that this member could not take, since it last ran a round.
#[derive(Default)]
pub(crate) struct Refusals {
    executed: u64,
    trouble: Trouble,
    last_peer: usize,
}

impl Refusals {
    pub fn note(&mut self, peer: usize, executed: u64, now_us: u64) {
        if executed != self.executed {
            *self = Self { executed, ..Self::default() };
        }
        self.trouble.strike(now_us);
        self.last_peer = peer;
    }

    /// Whose was the last, if they have gone on for long.
    pub fn lasting(&self, executed: u64, now_us: u64) -> Option<usize> {
        (executed == self.executed && self.trouble.has_lasted(now_us)).then_some(self.last_peer)
    }
}
