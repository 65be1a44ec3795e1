//! The feed of payments, and statements by time.

use std::io;

use crate::{Archive, Cursor, Horizon, Movement, MovementKind, Party, movements};

const MAX_MOVEMENTS: usize = 10_000;
/// A call takes up no further round once it has looked at this many transfers.
const WORK_TRANSFERS: usize = 50_000;
/// Bounds an answer's size: a movement weighs one, and one more for each item that it lists.
const MAX_WEIGHT: usize = 100_000;
/// What reading one round costs, in transfers.
const ROUND_WORK: usize = 25;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payments {
    pub movements: Vec<Movement>,
    /// Where the next call starts. It moves on even if nothing was found.
    pub next: Cursor,
    /// Nothing is left to read until another snapshot is saved.
    pub caught_up: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error(
        "this member's history starts at snapshot {first}; ask one that keeps more, or use an archive"
    )]
    Pruned { first: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Archive {
    /// At most `limit` of the party's movements at or after `from`, up to snapshot `at.saved`.
    pub fn payments(
        &self,
        party: Party,
        from: Cursor,
        limit: usize,
        at: Horizon,
    ) -> Result<Payments, HistoryError> {
        let limit = limit.clamp(1, MAX_MOVEMENTS);
        let end = Self::saved_rounds(&self.catalog().logged, at).end;
        let (mut found, mut next, mut work) = (Vec::new(), from.max(Cursor::start_of(1)), 0);
        if next.snapshot < self.rounds().start {
            return Err(self.pruned());
        }
        let mut weight = 0;
        while next.snapshot < end && work < WORK_TRANSFERS {
            let round = self.round(next.snapshot)?.ok_or_else(|| self.pruned())?;
            for movement in movements(&round, party, next.position) {
                if found.len() == limit || weight >= MAX_WEIGHT {
                    let next = movement.cursor;
                    return Ok(Payments { movements: found, next, caught_up: false });
                }
                weight += 1 + listed_items(&movement.kind);
                found.push(movement);
            }
            work += ROUND_WORK + round.results.ids.len();
            next = Cursor::start_of(next.snapshot + 1);
        }
        Ok(Payments { movements: found, next, caught_up: next.snapshot >= end })
    }

    /// The last saved snapshot whose time is at or before `time_ms`. 0 is the empty head.
    pub fn snapshot_at(&self, time_ms: u64, at: Horizon) -> Result<u64, HistoryError> {
        let rounds = Self::saved_rounds(&self.catalog().logged, at);
        let (mut low, mut high) = (rounds.start, rounds.end);
        while low < high {
            let middle = low + (high - low) / 2;
            if self.header(middle)?.ok_or_else(|| self.pruned())?.time_ms <= time_ms {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if low == rounds.start && low > 1 { Err(self.pruned()) } else { Ok(low - 1) }
    }

    fn pruned(&self) -> HistoryError {
        HistoryError::Pruned { first: self.rounds().start }
    }
}

fn listed_items(kind: &MovementKind) -> usize {
    match kind {
        MovementKind::Deposit { .. } => 0,
        MovementKind::Received { from, .. } | MovementKind::Withdrawal { from, .. } => from.len(),
        MovementKind::Spent { inputs, outputs } => inputs.len() + outputs.len(),
    }
}
