//! An operator's limit on history's age.

use std::io;

use headwater_mutants::mutant;

use super::History;
use super::part::{PartName, STORED_SUFFIX};
use crate::{Database, is_damage};

/// What expires as a whole.
#[derive(Clone, Copy)]
enum Unit {
    Part(PartName),
    Volume {
        written_ms: u64,
    },
    /// Until it is opened.
    Drawer,
}

impl History {
    pub(super) fn written_ms(&self, part: PartName) -> io::Result<u64> {
        let written_ms = self.disk.written_ms(&part.to_string());
        written_ms.or_else(|_| self.disk.written_ms(&part.with(STORED_SUFFIX)))
    }

    /// By the head's clock, when the newest part began.
    pub(super) fn newest_ms(&self) -> u64 {
        self.holdings.lock().parts_from(0).next_back().map_or(0, |part| part.first_ms())
    }

    /// Those that start before that time, oldest first, each with its first round.
    fn units_before(&self, limit_ms: u64) -> Vec<(u64, Unit)> {
        let holdings = self.holdings.lock();
        let (volumes, shelved) = (self.volumes.all(), self.volumes.rounds());
        let parts = holdings.parts_from(0).take_while(|it| it.first_ms() < limit_ms);
        let parts = parts.map(|it| (it.rounds().start, Unit::Part(it)));
        let volumes = volumes.iter().take_while(|it| it.label.first_ms < limit_ms);
        let drawers = holdings.closed().iter().take_while(|it| it.first_ms < limit_ms);
        let mut units: Vec<_> =
            (parts.filter(|(first, _)| !shelved.contains(first)))
                .chain(volumes.map(|it| {
                    (it.rounds().start, Unit::Volume { written_ms: it.label.written_ms })
                }))
                .chain(drawers.map(|it| (it.rounds().start, Unit::Drawer)))
                .collect();
        units.sort_by_key(|(first, _)| *first);
        units
    }

    /// The first round to keep, which is never past `last`.
    fn oldest_kept(&self, now_ms: u64, keep_ms: u64, last: u64) -> Option<u64> {
        let is_recent = |(_, unit): &&(u64, Unit)| {
            let written_ms = match *unit {
                Unit::Part(part) => self.written_ms(part),
                Unit::Volume { written_ms } => Ok(written_ms),
                Unit::Drawer => return true,
            };
            written_ms
                .map_or_else(|error| !is_damage(&error), |it| it.saturating_add(keep_ms) > now_ms)
        };
        loop {
            let mut old = self.units_before(now_ms.min(self.newest_ms()).saturating_sub(keep_ms));
            old.retain(|(first, _)| *first <= last);
            let recent = old.iter().find(is_recent).filter(|_| !mutant("expire-by-header-time"));
            match *recent.or(old.last())? {
                (first, Unit::Drawer) if self.open_drawer_with(first).unwrap_or(false) => {}
                (first, _) => return Some(first),
            }
        }
    }
}

impl Database {
    /// Drops the parts that this disk has had for over `keep_ms`, if the head's clock agrees. That
    /// clock alone is not enough, as half of the members can hold it back.
    ///
    /// One part or volume that starts before the limit always stays. So every start finds the same limit
    /// again, and a new disk is filled in only that far back. What the final state is rebuilt from
    /// stays too, and is filled in again if it had gone. A limit that had passed the final snapshot
    /// is taken back, as by a restart. No file goes from [`Self::deletable_before`] on.
    pub fn expire_history(&self, now_ms: u64, keep_ms: u64) {
        let history = self.history();
        *history.keep_ms.lock() = Some(keep_ms);
        self.shared.skipped.expire(now_ms.saturating_sub(keep_ms));
        let last = self.final_snapshot().unwrap_or(u64::MAX);
        let has_passed = last < self.expired_before();
        let oldest_kept = history.oldest_kept(now_ms, keep_ms, last);
        let needed = self.final_state_needs_from().unwrap_or(if has_passed { 0 } else { u64::MAX });
        self.note_limit(oldest_kept.unwrap_or(0));
        let needed = needed.min(self.store_needs_from().unwrap_or(u64::MAX));
        history.holdings.lock().revive_from(needed);
        let first = oldest_kept.map_or(0, |first| needed.min(first));
        history.holdings.lock().expire_before(first);
        let deletable_before = self.deletable_before();
        let released = history.holdings.lock().release_before(deletable_before);
        released.into_iter().for_each(|part| history.remove_part(part));
        let mut runs = history.index().runs().to_vec();
        runs.retain(|run| run.rounds().all(|rounds| rounds.end <= first));
        if !runs.is_empty() {
            history.replace_runs(&runs, None);
        }
    }

    /// The first part that a settlement may need, and that the object store lacks. Nothing uploads
    /// or mends an expired part, so this one must not expire.
    fn store_needs_from(&self) -> Option<u64> {
        let (history, base) = (self.history(), self.base());
        history.remote.lock().has_store().then_some(())?;
        let is_needed = |part: &PartName| part.rounds().end > base + 1;
        let lost = history.lost.lock().iter().copied().find(is_needed);
        let unstored = history.holdings.lock().unstored().find(is_needed);
        lost.into_iter().chain(unstored).map(|part| part.rounds().start).min()
    }

    /// Parts that end before this round are past the operator's limit.
    pub fn expired_before(&self) -> u64 {
        self.history().holdings.lock().expired_before()
    }
}
