//! Heartbeats, which a shell runs on a thread and a link of their own, so that no load delays them.
//!
//! They only postpone elections. They carry no entry and confirm no term, so no safety rule rests
//! on them.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

use crate::timing::{IDLE_GAP_US, LOOK_US};

/// Counting looks, not time, keeps a node that was itself held up from judging another.
const LATE_LOOKS: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Beat {
    Leads {
        term: u64,
        /// Until the next.
        gap_us: u64,
    },
    /// Tells a leader that its beats arrive.
    Echo,
}

/// A leader's leave to beat. It runs out unless the thread that votes keeps renewing it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    pub term: u64,
    pub gap_us: u64,
    pub until_us: u64,
}

/// One end of the heartbeats between two nodes.
///
/// Step it at [`Self::wake_at_us`], when the lead's term changes, and unless it leads, when a beat
/// arrives. More steps do no harm.
#[derive(Default)]
pub struct Pulse {
    heard: Option<Beat>,
    look_at_us: u64,
    late_looks: u32,
    beat_at_us: Option<u64>,
}

impl Pulse {
    /// Takes the last beat that has arrived since the step before, and returns the one to send.
    pub fn step(&mut self, arrived: Option<Beat>, lead: Option<Lead>, now_us: u64) -> Option<Beat> {
        if let Some(beat) = arrived {
            let gap_us = match beat {
                Beat::Leads { gap_us, .. } => gap_us.min(IDLE_GAP_US),
                Beat::Echo => lead.map_or(0, |lead| lead.gap_us),
            };
            (self.heard, self.late_looks) = (arrived, 0);
            self.look_at_us = now_us + gap_us + LOOK_US;
        } else if self.heard.is_some() && self.look_at_us <= now_us {
            (self.late_looks, self.look_at_us) = (self.late_looks + 1, now_us + LOOK_US);
            self.heard.take_if(|_| self.late_looks == LATE_LOOKS);
        }
        let later_us = self.beat_at_us.filter(|at_us| now_us < *at_us);
        // The same times on both of a leader's links, so that it wakes once.
        self.beat_at_us =
            lead.map(|it| later_us.unwrap_or((now_us + 1).next_multiple_of(it.gap_us)));
        match lead.filter(|lead| now_us < lead.until_us || mutant("beat-while-stuck")) {
            Some(Lead { term, gap_us, .. }) => {
                later_us.is_none().then_some(Beat::Leads { term, gap_us })
            }
            None => matches!(arrived, Some(Beat::Leads { .. })).then_some(Beat::Echo),
        }
    }

    pub fn wake_at_us(&self) -> Option<u64> {
        self.beat_at_us.into_iter().chain(self.heard.and(Some(self.look_at_us))).min()
    }

    /// What the other end keeps saying. The shell reports each change of it.
    pub fn heard(&self) -> Option<Beat> {
        self.heard
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::BUSY_GAP_US;

    /// When a follower gives up on a beat of time 0, if it is itself held up until `held_us`.
    fn silent_at_us(gap_us: u64, held_us: u64) -> u64 {
        let (mut pulse, mut now_us) = (Pulse::default(), held_us);
        assert_eq!(pulse.step(Some(Beat::Leads { term: 1, gap_us }), None, 0), Some(Beat::Echo));
        while let Some(at_us) = pulse.wake_at_us() {
            now_us = now_us.max(at_us);
            pulse.step(None, None, now_us);
        }
        assert_eq!(pulse.heard(), None);
        now_us
    }

    #[test]
    fn a_leader_is_silent_once_its_beat_is_150_ms_late() {
        assert_eq!([BUSY_GAP_US, IDLE_GAP_US].map(|it| silent_at_us(it, 0)), [170_000, 250_000]);
    }

    #[test]
    fn a_follower_that_was_held_up_itself_looks_again() {
        assert_eq!(silent_at_us(BUSY_GAP_US, 5_000_000), 5_100_000);
    }
}
