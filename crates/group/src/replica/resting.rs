//! Under traffic a follower writes each entry at once, as its leader waits for that. All else it does
//! for several entries together, which costs far less.

use super::Replica;
use crate::interface::{Body, Event};
use crate::timing::FOLLOWERS_REST_US;

#[derive(Default)]
pub(super) struct Rest {
    /// When the next whole poll is due.
    until_us: u64,
    /// Since the last poll.
    has_entry_work: bool,
    has_other_work: bool,
}

impl Rest {
    pub fn on_event(&mut self, event: &Event) {
        let is_for_entries = match event {
            Event::Message { message, .. } => match &message.0 {
                Body::Raft(it) => it.entry_bytes() > 0,
                other => matches!(other, Body::Relayed(_)),
            },
            other => matches!(other, Event::Member(headwater_head::Event::Durable { .. })),
        };
        self.has_entry_work |= is_for_entries;
        self.has_other_work |= !is_for_entries;
    }

    pub fn begin(&mut self, now_us: u64, wake_at_us: u64) {
        *self = Self {
            until_us: wake_at_us.min(now_us + x!("X_REST", FOLLOWERS_REST_US)),
            ..Self::default()
        };
    }
}

impl Replica {
    /// Whether this poll should only write and acknowledge. If so, it asks for the next in time.
    pub(super) fn rests(&mut self) -> bool {
        let is_following = self.consensus.as_ref().is_some_and(|it| it.is_joined());
        let rest = &mut self.rest;
        if !std::mem::take(&mut rest.has_entry_work) || !is_following || rest.until_us == 0 {
            return false;
        }
        if rest.has_other_work || self.calls.awaits_snapshot() || rest.until_us <= self.now.mono_us
        {
            rest.until_us = 0;
        }
        self.out.wake_by(rest.until_us);
        true
    }
}
