//! Heartbeats, which a shell runs on a thread and a link of their own, so that no load delays them.
//!
//! They only postpone elections. They carry no entry and confirm no term, so no safety rule rests
//! on them.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

/// The time between two ticks of a [`Pulse`].
pub const BEAT_US: u64 = 50_000;
/// Counting ticks, not time, keeps a node that was itself held up from judging another.
const SILENT_TICKS: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Beat {
    Leads {
        term: u64,
    },
    /// Tells a leader that its beats arrive.
    Echo,
}

/// A leader's leave to beat. It runs out unless the thread that votes keeps renewing it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    pub term: u64,
    pub until_us: u64,
}

/// One end of the heartbeats between two nodes.
#[derive(Default)]
pub struct Pulse {
    heard: Option<Beat>,
    quiet_ticks: u32,
}

impl Pulse {
    /// Takes the last beat that has arrived since the tick before, and returns the one to send.
    pub fn tick(&mut self, arrived: Option<Beat>, lead: Option<Lead>, now_us: u64) -> Option<Beat> {
        self.quiet_ticks = if arrived.is_some() { 0 } else { self.quiet_ticks.saturating_add(1) };
        self.heard = arrived.or(self.heard).filter(|_| self.quiet_ticks < SILENT_TICKS);
        match lead.filter(|lead| now_us < lead.until_us || mutant("beat-while-stuck")) {
            Some(Lead { term, .. }) => Some(Beat::Leads { term }),
            None => matches!(arrived, Some(Beat::Leads { .. })).then_some(Beat::Echo),
        }
    }

    /// What the other end keeps saying. The shell reports each change of it.
    pub fn heard(&self) -> Option<Beat> {
        self.heard
    }
}
