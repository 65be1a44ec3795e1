//! Keeps the wait short under lasting overload, by taking only what can be saved soon.
//!
//! A fixed limit cannot do this. It must be large enough to ride out a peer's pause, and a queue
//! that long makes clients time out and resend, which every member then has to check.

use std::collections::VecDeque;

/// Under overload, the queue holds what was saved in this long, on top of the network's delay.
const TARGET_WAIT_US: u64 = 150_000;
/// Waits must stay over the target for this long, so that a burst or a backlog is not refused.
const PATIENCE_US: u64 = 700_000;
/// A longer gap between saves is a stall, which the fixed limits deal with.
const STALL_US: u64 = 700_000;
/// Lets a member's share grow again from nothing.
const LEAST_OPEN: usize = 256;

#[derive(Default)]
pub(crate) struct Admission {
    /// When this member's transfers were answered within the target, and how many.
    recent: VecDeque<(u64, usize)>,
    recent_total: usize,
    slow_since_us: Option<u64>,
    /// The limit applies until then. Each refusal extends it.
    overloaded_until_us: u64,
}

impl Admission {
    pub fn on_answered(&mut self, transfers: usize, waited_us: u64, delay_us: u64, now_us: u64) {
        if self.is_stalled(now_us) {
            *self = Self::default();
        }
        let target_us = TARGET_WAIT_US + 2 * delay_us;
        self.recent.push_back((now_us, transfers));
        self.recent_total += transfers;
        while let Some((_, old)) = self.recent.pop_front_if(|(at, _)| *at + target_us < now_us) {
            self.recent_total -= old;
        }
        self.slow_since_us = (waited_us > target_us).then(|| self.slow_since_us.unwrap_or(now_us));
        if self.slow_since_us.is_some_and(|since_us| since_us + PATIENCE_US <= now_us) {
            self.overloaded_until_us = now_us + PATIENCE_US;
        }
    }

    pub fn refuses(&mut self, open: usize, now_us: u64) -> bool {
        let is_overloaded = now_us < self.overloaded_until_us && !self.is_stalled(now_us);
        let refuses = is_overloaded && open >= self.recent_total.max(LEAST_OPEN);
        if refuses {
            self.overloaded_until_us = now_us + PATIENCE_US;
        }
        refuses
    }

    fn is_stalled(&self, now_us: u64) -> bool {
        self.recent.back().is_none_or(|(at_us, _)| at_us + STALL_US < now_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_US: u64 = 10_000;

    /// A queue served at 100 transfers a step. Returns the refusals, and the last wait.
    fn run(offered: impl Fn(u64) -> usize, is_paused: impl Fn(u64) -> bool) -> (usize, u64) {
        let (mut admission, mut queue) = (Admission::default(), VecDeque::new());
        let (mut refused, mut waited_us) = (0, 0);
        for step in 1..1000 {
            let now_us = step * STEP_US;
            for _ in 0..offered(step) {
                match admission.refuses(queue.len(), now_us) {
                    true => refused += 1,
                    false => queue.push_back(now_us),
                }
            }
            if !is_paused(step) {
                waited_us = now_us - queue[0];
                let served = queue.drain(..queue.len().min(100)).count();
                admission.on_answered(served, waited_us, 0, now_us);
            }
        }
        (refused, waited_us)
    }

    #[test]
    fn twice_the_capacity_is_cut_to_the_capacity_with_a_short_wait() {
        let (refused, waited_us) = run(|_| 200, |_| false);
        assert!((95_000..100_000).contains(&refused), "{refused}");
        assert!(waited_us <= TARGET_WAIT_US + STEP_US, "{waited_us}");
    }

    #[test]
    fn the_backlog_of_a_pause_is_not_refused() {
        assert_eq!(run(|_| 20, |step| (100..300).contains(&step)), (0, 0));
    }

    #[test]
    fn refusals_end_with_the_overload() {
        let burst = |step| if step < 300 { 200 } else { 90 };
        let (refused, waited_us) = run(burst, |_| false);
        assert!(refused < 30_000 + 2_000, "{refused}");
        assert_eq!(waited_us, 0);
    }
}
