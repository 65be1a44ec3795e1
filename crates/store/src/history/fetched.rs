//! Keeps old history that peers send from taking the log's room while the object store is away.

use std::collections::VecDeque;

use super::PartName;
use crate::Database;

/// Those that were filled in since the start, and are only on the disk. Oldest first.
pub type FetchedParts = VecDeque<PartName>;

impl Database {
    /// Fetched parts may take this much beyond history's limit, so that peers can stand in for the
    /// store even when new parts have piled up.
    fn fetched_share(&self) -> u64 {
        self.shared.config.history_bytes / 4
    }

    fn fetched_bytes(&self) -> u64 {
        let (history, unproven) = (self.history(), self.history().unproven());
        let (mut fetched, holdings) = (history.fetched.lock(), history.holdings.lock());
        // No store takes an unproven part, so there is no use in waiting for that.
        fetched.retain(|it| {
            holdings.local().has(*it)
                && !holdings.stored().has(*it)
                && !unproven.overlaps(&it.rounds())
        });
        fetched.iter().map(PartName::bytes).sum()
    }

    /// Whether no more may be fetched until the store has taken some parts.
    pub(super) fn lacks_room_to_fetch(&self) -> bool {
        let history = self.history();
        // After a settlement the log needs no room, and the final state may need these rounds.
        if !history.remote.lock().has_store() || self.final_snapshot().is_some() {
            return false;
        }
        let (room, share) = (self.room_for_parts(), self.fetched_share());
        let is_over = history.holdings.lock().local().bytes() > room;
        // Each start has a share of its own, so that alone is no bound.
        let least_free = self.shared.config.reserved_bytes() + share;
        is_over
            && (self.fetched_bytes() >= share
                || history.disk.free_bytes().is_ok_and(|free| free < least_free))
    }

    /// Makes room for the next, by dropping earlier ones whose rounds the store has.
    pub(super) fn note_fetched(&self, newest: PartName) {
        let history = self.history();
        if !history.remote.lock().has_store() {
            return;
        }
        let earlier = history.fetched.lock().clone();
        history.fetched.lock().push_back(newest);
        for part in earlier {
            if self.fetched_bytes() < self.fetched_share() {
                return;
            }
            if self.is_replaced(part) {
                history.holdings.lock().give_up(part);
                history.close_part(part);
                history.discard(&part.to_string());
            }
        }
    }
}
