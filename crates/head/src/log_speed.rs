//! Whether the log's syncs have been slow of late.
//!
//! A disk that is offered more than it can take delays every vote, so work that can wait then goes
//! gently. `journal/decisions/a-disk-that-falls-behind.md` has the figures.

use crate::timing::{SLOW_DISK_US, SLOW_SYNC_US};

#[derive(Default)]
pub(crate) struct LogSpeed {
    /// Since when records have waited, and none was synced.
    waits_since_us: Option<u64>,
    slow_until_us: u64,
}

impl LogSpeed {
    pub fn on_sent_to_log(&mut self, now_us: u64) {
        self.waits_since_us.get_or_insert(now_us);
    }

    pub fn on_synced(&mut self, now_us: u64, do_more_wait: bool) {
        let since_us = std::mem::replace(&mut self.waits_since_us, do_more_wait.then_some(now_us));
        if since_us.is_some_and(|it| now_us > it + SLOW_SYNC_US) {
            self.slow_until_us = now_us + SLOW_DISK_US;
        }
    }

    pub fn is_slow(&self, now_us: u64) -> bool {
        now_us < self.slow_until_us
    }
}

#[cfg(test)]
mod tests {
    use headwater_store::Record;

    use super::*;
    use crate::config::Now;
    use crate::outbox::Outbox;

    fn at(out: &mut Outbox, mono_us: u64) -> &mut Outbox {
        out.set_now(Now { mono_us, ..Now::default() });
        out
    }

    #[test]
    fn only_the_wait_for_one_sync_counts_and_it_is_forgotten_in_time() {
        let out = &mut Outbox::new(Now::default());
        // The second record waits for two syncs, and the third is held back for company.
        at(out, 0).append(Record::Word(1));
        at(out, 1).append(Record::Word(2));
        at(out, 2).append_with_next(Record::Word(3));
        at(out, SLOW_SYNC_US).on_durable(1);
        at(out, 2 * SLOW_SYNC_US).on_durable(2);
        at(out, 4 * SLOW_SYNC_US).release_held();
        at(out, 5 * SLOW_SYNC_US).on_durable(3);
        assert!(!out.is_disk_slow());

        at(out, 6 * SLOW_SYNC_US).append(Record::Word(4));
        let end_us = 7 * SLOW_SYNC_US + 1;
        at(out, end_us).on_durable(4);
        let is_slow = |after_us| at(out, end_us + after_us).is_disk_slow();
        assert_eq!([0, SLOW_DISK_US - 1, SLOW_DISK_US].map(is_slow), [true, true, false]);
    }
}
