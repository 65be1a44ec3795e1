//! When this member took each step of each unsaved round. Peers owe theirs from then, so a debt that
//! follows another's long delay starts young.

use std::collections::VecDeque;
use std::ops::Range;

use crate::timing::STALL_US;

/// How long a peer has to seal, once a slow round has stopped holding it up.
const SEALING_US: u64 = STALL_US / 2;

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

/// An honest peer may seal nothing more until the open rounds are saved, and a liar can drag one out
/// without any single step of it lasting a second. A round is open from anyone's seal, as that peer
/// may have sealed it long before this member did.
#[derive(Default)]
pub(crate) struct Saving {
    unsaved: Step,
    /// When the oldest unsaved round was first sealed.
    oldest_us: Option<u64>,
    /// When each slow round was sealed and saved, for `SEALING_US` after that.
    slow_us: Vec<(u64, u64)>,
}

impl Saving {
    pub fn watch(&mut self, unsaved: Range<u64>, now_us: u64) {
        self.unsaved.watch(unsaved.clone(), now_us);
        let before_us =
            std::mem::replace(&mut self.oldest_us, self.unsaved.since_us(unsaved.start));
        let slow = before_us.filter(|&it| Some(it) != self.oldest_us && it + SEALING_US <= now_us);
        self.slow_us.retain(|&(_, saved_us)| now_us < saved_us + SEALING_US);
        self.slow_us.extend(slow.map(|sealed_us| (sealed_us, now_us)));
    }

    /// Whether a round that was open at `since_us` may still explain why a peer has not sealed.
    pub fn excuses(&self, since_us: u64, now_us: u64) -> bool {
        let recent = self.slow_us.iter().filter(|&&(_, saved_us)| now_us < saved_us + SEALING_US);
        recent.map(|it| it.0).chain(self.oldest_us).any(|sealed_us| sealed_us <= since_us)
    }
}

#[derive(Default)]
pub(crate) struct Steps {
    pub sealed: Step,
    /// Of the round that is to run next.
    pub next: Step,
    pub executed: Step,
    pub certified: Step,
    pub saving: Saving,
    /// None while rounds stand still.
    pub moving_since_us: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_round_excuses_only_debts_that_began_under_it_and_not_for_long() {
        let (mut saving, saved_us) = (Saving::default(), 990_000);
        saving.watch(7..8, 10);
        assert!(saving.excuses(20, saved_us) && !saving.excuses(9, saved_us));
        // The next round is slow too, but the peer could have paid with its seal for that one.
        saving.watch(8..9, saved_us);
        assert!(saving.excuses(20, saved_us + SEALING_US - 1));
        assert!(!saving.excuses(20, saved_us + SEALING_US));
    }
}
