//! When to try again after an error of the disk that may pass.

use crate::outbox::Outbox;
use crate::timing::backed_off_us;

#[derive(Default)]
pub(crate) struct Retry {
    failures: usize,
    at_us: u64,
}

impl Retry {
    /// In a row.
    pub fn failures(&self) -> usize {
        self.failures
    }

    pub fn on_failure(&mut self, first_wait_us: u64, out: &Outbox) {
        self.at_us = out.now_us() + backed_off_us(first_wait_us, self.failures);
        self.failures += 1;
    }

    pub fn end_wait(&mut self) {
        self.at_us = 0;
    }

    pub fn is_due(&self, out: &mut Outbox) -> bool {
        out.reached_or_wake(self.at_us)
    }
}
