//! How many transfers are signed ahead.
//!
//! They form one chain, so a new order waits for all of them. The window therefore grows only while
//! they are saved nearly as soon as a few would be. A surprise halves it, as that wastes them all.

const LEAST: usize = 16;
/// So many delay each other little, and slow answers never shrink it below that.
const FIRST: usize = 1024;
const MOST: usize = 32_768;
/// What they may add to each other's wait, besides half of the head's own.
const QUEUE_MS: u64 = 35;
/// The same besides a quarter, when a backlog comes to a wallet that has been paying lone orders.
const HURRIED_QUEUE_MS: u64 = 5;
/// That costs up to two fifths of the rate, so a load that lasts has the long queue after this.
const HURRIED_MS: u64 = 5000;

pub struct Window {
    /// In halves of a transfer.
    halves: usize,
    /// The head's own wait: that of the last one that had few before it, or any shorter one since.
    own_ms: u64,
    hurried_until_ms: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self { halves: 2 * FIRST, own_ms: 0, hurried_until_ms: 0 }
    }
}

/// How things stood when a transfer was signed.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    time_ms: u64,
    before: usize,
}

impl Mark {
    pub fn new(time_ms: u64, on_their_way: usize) -> Self {
        Self { time_ms, before: on_their_way }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.halves / 2
    }

    pub fn note_lone_order(&mut self, now_ms: u64, on_their_way: usize) {
        if on_their_way < FIRST / 2 {
            self.hurried_until_ms = now_ms + HURRIED_MS;
        }
    }

    pub fn is_hurried(&self, now_ms: u64) -> bool {
        now_ms < self.hurried_until_ms
    }

    pub fn note_saved(&mut self, mark: Mark, now_ms: u64) {
        let wait_ms = now_ms - mark.time_ms;
        self.own_ms = if mark.before < FIRST { wait_ms } else { wait_ms.min(self.own_ms) };
        let allowed_ms = match self.is_hurried(now_ms) {
            true => self.own_ms * 5 / 4 + HURRIED_QUEUE_MS,
            false => self.own_ms * 3 / 2 + QUEUE_MS,
        };
        // So many would have taken just that long. Going by the wait alone overshoots twofold, as
        // that is heard a round late.
        let fitting = (mark.before.max(FIRST) as u64 * allowed_ms / wait_ms.max(1)) as usize;
        if wait_ms <= allowed_ms {
            // One that is not being filled has shown nothing about a larger one.
            let most = fitting.min(2 * mark.before.clamp(FIRST, MOST / 2));
            self.halves = self.halves.max((self.halves + 2).min(2 * most));
        } else if self.size() > fitting.max(FIRST) {
            self.halves -= 1;
        }
    }

    pub fn halve(&mut self, on_their_way: usize) {
        self.halves = 2 * LEAST.max(self.size().min(on_their_way) / 2);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A backlog goes through a head that saves `per_ms` each millisecond, none sooner than `own_ms`.
    /// Gives the rate and the longest wait of the last five seconds of ten.
    fn drive(window: &mut Window, own_ms: u64, per_ms: usize) -> (usize, u64) {
        let (mut open, mut saved, mut longest_ms) = (VecDeque::<Mark>::new(), 0, 0);
        for now_ms in 0..10_000 {
            for _ in 0..per_ms {
                let Some(mark) = open.pop_front_if(|it| it.time_ms + own_ms <= now_ms) else {
                    break;
                };
                window.note_saved(mark, now_ms);
                if now_ms >= 5000 {
                    (saved, longest_ms) = (saved + 1, longest_ms.max(now_ms - mark.time_ms));
                }
            }
            while open.len() < window.size() {
                open.push_back(Mark::new(now_ms, open.len()));
            }
        }
        (saved / 5000, longest_ms)
    }

    #[test]
    fn lone_orders_shorten_the_queue_of_a_backlog_but_not_of_a_load_that_lasts() {
        let after_lone_order = |on_their_way| {
            let window = &mut Window::default();
            window.note_lone_order(10_000, on_their_way);
            drive(window, 20, 100)
        };
        let [short, long] = [0, FIRST].map(after_lone_order);
        assert!(short.0 >= 90 && short.1 <= 35, "{short:?}");
        assert_eq!(long, drive(&mut Window::default(), 20, 100));
    }

    #[test]
    fn a_backlog_gets_the_heads_whole_rate_with_a_short_queue_also_once_the_head_is_slower() {
        let window = &mut Window::default();
        for (own_ms, per_ms, most_ms) in [(5, 200, 100), (300, 50, 1000)] {
            let (rate, longest_ms) = drive(window, own_ms, per_ms);
            assert!(
                rate * 10 >= per_ms * 9 && longest_ms <= most_ms,
                "{own_ms}: {rate}, {longest_ms}"
            );
        }
    }
}
