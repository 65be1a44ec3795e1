//! When this member took each step of each unsaved round. Peers owe theirs from then, so a debt that
//! follows another's long delay starts young.

use std::collections::VecDeque;
use std::ops::Range;

/// The rounds that have been through one step, and wait for peers.
#[derive(Default)]
pub(crate) struct Step {
    /// Rising. The rounds below each number had been through it by that time.
    times_us: VecDeque<(u64, u64)>,
}

impl Step {
    pub fn watch(&mut self, waiting: Range<u64>, now_us: u64) {
        let times_us = &mut self.times_us;
        times_us.retain(|&(end, _)| waiting.start < end && end <= waiting.end);
        if !waiting.is_empty() && times_us.back().is_none_or(|&(end, _)| end < waiting.end) {
            times_us.push_back((waiting.end, now_us));
        }
    }

    /// None if it has only just been through it, or not yet.
    pub fn since_us(&self, round: u64) -> Option<u64> {
        self.times_us.iter().find(|&&(end, _)| round < end).map(|&(_, since_us)| since_us)
    }
}

#[derive(Default)]
pub(crate) struct Steps {
    pub sealed: Step,
    pub executed: Step,
    pub certified: Step,
    /// None while rounds stand still.
    pub moving_since_us: Option<u64>,
}
