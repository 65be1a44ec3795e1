//! When background writes may start, so that they keep out of the way of the log's syncs.

use crate::config::Identity;
use crate::outbox::Outbox;

#[derive(Clone, Copy)]
pub(crate) struct DiskTurns {
    me: u64,
    members: u64,
    /// This is the pause between one round's syncs and the next's.
    is_lull: bool,
}

impl DiskTurns {
    pub fn new(identity: &Identity, is_lull: bool) -> Self {
        Self { me: identity.me as u64, members: identity.members() as u64, is_lull }
    }

    #[cfg(test)]
    pub const ALONE: Self = Self { me: 0, members: 1, is_lull: true };

    /// Whether a write that comes every `gap_us` may start; if not, the member wakes when it may.
    /// Members take turns, in case they share a disk, and wait a little for a lull.
    pub(super) fn reached_or_wake(self, last_us: u64, gap_us: u64, out: &mut Outbox) -> bool {
        let offset_us = gap_us * self.me / self.members;
        let turn_us = (last_us + offset_us + 1).next_multiple_of(gap_us) - offset_us;
        out.reached_or_wake(if self.is_lull { turn_us } else { turn_us + gap_us / 2 })
    }
}
