//! How far history reaches, and how large it is.

use std::{io, ops::Range};

use headwater_api::HistoryStatus;

use super::HistoryError;
use super::holdings::intersection;
use super::part::PartName;
use crate::Database;

const DAY_MS: u64 = 24 * 3_600_000;
/// So many may be on their way to an object store that keeps up.
const LEAVING_PARTS: u64 = 4;

impl Database {
    /// The first snapshot from which history is whole, or is still expected to become so.
    pub fn history_from(&self) -> u64 {
        let logged = self.certified_rounds();
        let holdings = self.history().holdings.lock();
        let last_gone = holdings.gone_before().saturating_sub(1);
        let is_undone = self.final_snapshot().is_some_and(|last| last < last_gone);
        let has_turned_up = holdings.held().contains(&last_gone) || logged.contains(&last_gone);
        holdings.expired_before().max(if has_turned_up || is_undone { 1 } else { last_gone + 1 })
    }

    /// Whether it has that round, if only on a disk or in an object store that fails.
    pub(crate) fn keeps(&self, number: u64) -> bool {
        let is_logged = self.certified_rounds().contains(&number);
        let holdings = self.history().holdings.lock();
        let is_in_part = holdings.held().contains(&number) || holdings.unread().contains(&number);
        is_logged || (number >= holdings.expired_before() && is_in_part)
    }

    /// Why history cannot give that round.
    pub(crate) fn lack_of(&self, number: u64) -> HistoryError {
        let first = self.payers_from();
        if number.max(1) >= first {
            return HistoryError::NotHereYet;
        }
        let part = self.history().holdings.lock().part_of(first);
        let volume = self.history().volumes.all().into_iter().find(|it| it.rounds().start == first);
        let time_ms = match (part.filter(|part| part.rounds().start == first), volume) {
            (Some(part), _) => Ok(part.first_ms()),
            (_, Some(volume)) => Ok(volume.label.first_ms),
            _ => self.saved_header(first).map(|header| header.highest_time_ms()),
        };
        time_ms.map_or_else(|error| error, |time_ms| HistoryError::Gone { first, time_ms })
    }

    /// Erasing deleted objects, and among them expired parts. Their troubles can last for years, and
    /// keep no part on this disk.
    pub const ERASING_TASKS: [&str; 2] = ["erasing deleted objects", "expired parts"];

    /// For the status. None says that the task works again.
    pub fn note_trouble(&self, task: &'static str, trouble: Option<String>) -> Option<String> {
        let mut troubles = self.history().troubles.lock();
        match trouble {
            Some(trouble) => troubles.insert(task, trouble),
            None => troubles.remove(task),
        }
    }

    /// For the status: what the object store still keeps of the objects that were deleted there.
    pub fn note_unerased(&self, bytes: u64) {
        *self.history().unerased_bytes.lock() = bytes;
    }

    /// Rounds that were given up, where this disk shows that it had them or older ones. History that
    /// merely starts late is no loss.
    fn loss(&self) -> Option<String> {
        let (first, holes) = (self.history_from(), self.holes());
        let holdings = self.history().holdings.lock();
        let was_had = |hole: &Range<u64>| {
            hole.start > holdings.expired_before().max(1)
                || holdings.damaged().iter().any(|part| part.rounds().start < hole.end)
        };
        let Range { start, end } = holes.into_iter().rfind(|it| it.end <= first && was_had(it))?;
        Some(format!("snapshots {start} to {} are lost, and nobody has sent them again", end - 1))
    }

    /// How many are still to be filled in. Like the next, it never waits for the disk.
    pub fn missing_snapshots(&self) -> u64 {
        let kept = self.history_from()..u64::MAX;
        let holes = self.holes().into_iter().map(|hole| intersection(&hole, &kept));
        holes.map(|hole| hole.end.saturating_sub(hole.start)).sum()
    }

    /// The newest round in a part, or 0.
    pub fn written_through(&self) -> u64 {
        self.history().holdings.lock().held().last().map_or(0, |newest| newest.end - 1)
    }

    pub fn history_status(&self, now_ms: u64) -> io::Result<HistoryStatus> {
        let (history, missing_snapshots) = (self.history(), self.missing_snapshots());
        let (index_bytes, volumes) = (history.index_bytes(), history.volumes.all());
        let shelved_bytes: u64 = volumes.iter().map(|volume| volume.label.part_bytes).sum();
        let room = history.disk.free_bytes()?.saturating_sub(self.shared.config.reserved_bytes());
        let (has_store, keep_ms) = (history.remote.lock().has_store(), *history.keep_ms.lock());
        let by_task = history.troubles.lock().clone();
        let is_sound = by_task.keys().all(|task| Self::ERASING_TASKS.contains(task));
        let mut troubles = Vec::from_iter(by_task.into_values());
        // Parts pile up behind a store that is slow, just as behind one that fails.
        let most_bytes =
            self.room_for_parts() + LEAVING_PARTS * self.shared.config.largest_segment_bytes();
        let keeps_up = is_sound && history.holdings.lock().local().bytes() <= most_bytes;
        let part_share = if has_store && keeps_up { 0.0 } else { 1.0 };
        troubles.extend(self.loss().into_iter().chain(self.unproven_payers()));
        let may_have_lost_records = self.may_have_lost_records();

        let holdings = history.holdings.lock();
        let (local_bytes, stored_bytes) =
            (holdings.local_bytes(), holdings.unshelved_bytes() + shelved_bytes);
        let held_back_bytes = holdings.held_back_bytes();
        let since_ms = holdings.parts_from(0).next().map(|part| part.first_ms());
        let kept = volumes.iter().find(|volume| volume.rounds().end > holdings.expired_before());
        let since_ms = since_ms.into_iter().chain(holdings.closed().first().map(|it| it.first_ms));
        let since_ms = since_ms.chain(kept.map(|volume| volume.label.first_ms)).min();
        if !has_store {
            let text = "old history is only in an object store: set it under [history]";
            troubles.extend(kept.map(|_| text.into()));
            let stored = holdings.stored().from(PartName::before(0));
            let away = stored.filter(|part| !holdings.local().has(*part)).count();
            let text = format!("{away} parts are only in an object store: set it under [history]");
            troubles.extend((away > 0).then_some(text));
        }
        // Over the whole limit, the rate would only ever forecast what is held already.
        let window_ms = keep_ms.map_or(DAY_MS, |keep_ms| DAY_MS.min(keep_ms / 8));
        let part_rate = bytes_per_ms(holdings.parts_from(0).rev(), now_ms, window_ms);
        let index_share = index_bytes as f64 / local_bytes.max(stored_bytes).max(1) as f64;
        let index_stays = if self.room_for_index().is_some() { part_share } else { 1.0 };
        let bytes_per_ms = part_rate * (part_share + index_stays * index_share);
        let full_in_ms = room as f64 / bytes_per_ms;
        let oldest = holdings.parts_from(0).next();
        drop(holdings);
        // Under a limit, nothing goes until the oldest part's file is that old. History then settles
        // at what this rate writes in that time.
        let is_bounded = keep_ms.is_some_and(|keep_ms| {
            let written_ms = oldest.and_then(|it| history.disk.written_ms(&it.to_string()).ok());
            let first_goes_ms = written_ms.max(since_ms).unwrap_or(now_ms).saturating_add(keep_ms);
            full_in_ms >= first_goes_ms.saturating_sub(now_ms) as f64
                && bytes_per_ms * keep_ms as f64
                    <= room.saturating_add(local_bytes + index_bytes) as f64
        });
        let will_fill = full_in_ms.is_finite() && !is_bounded;
        let unerased_bytes = *history.unerased_bytes.lock();
        Ok(HistoryStatus {
            are_figures_old: false,
            since_ms,
            written_through: self.written_through(),
            missing_snapshots,
            bytes: local_bytes + held_back_bytes + index_bytes,
            stored_bytes: has_store.then_some(stored_bytes),
            unerased_bytes,
            days_until_full: will_fill.then(|| full_in_ms / DAY_MS as f64),
            troubles,
            may_have_lost_records,
        })
    }
}

/// How fast parts have lately been written. They are given newest first.
fn bytes_per_ms(parts: impl Iterator<Item = PartName>, now_ms: u64, window_ms: u64) -> f64 {
    let (mut bytes, mut age_ms) = (0.0, 0);
    for part in parts {
        let within = bytes / window_ms.max(1) as f64;
        (bytes, age_ms) =
            (bytes + part.bytes() as f64, age_ms.max(now_ms.saturating_sub(part.first_ms())));
        // A quiet head's newest part may be this old. But one from a quiet spell must not hide a rise.
        if age_ms >= window_ms.max(1) {
            return within.max(bytes / age_ms as f64);
        }
    }
    if age_ms == 0 { 0.0 } else { bytes / age_ms as f64 }
}
