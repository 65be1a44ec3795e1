//! When checkpoints fall due, and when one enters the header.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::RoundInputs;
use headwater_format::limits::MAX_OPEN_ROUNDS;

use crate::State;

/// Replay time and log space both follow a transfer's size. This much counts as one transfer.
const TYPICAL_TRANSFER_BYTES: u64 = 320;
/// A round's seals, header and certificate, counted in transfers.
const ROUND_WORK: u64 = 20;
/// Agreeing on a checkpoint takes empty rounds. If those alone could make the next one due, an idle
/// head might never come to rest, so it takes this many.
const EMPTY_ROUNDS_BETWEEN_CHECKPOINTS: u64 = 4 * MAX_OPEN_ROUNDS;
/// A restart replays this much in a few seconds. Only a very large state waits for more.
const LONG_REPLAY_WORK: u64 = 1_000_000;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    pending: Option<u64>,
    /// Counted in transfers, since the last one fell due.
    work: u64,
}

impl Schedule {
    /// Nothing writes version 1 images, so a pending one gives way to one of version 2.
    pub fn leave_version_1(&mut self) {
        if self.pending.take().is_some() {
            self.work = u64::MAX;
        }
    }
}

impl State {
    /// The round whose checkpoint is due by rule and not yet in a header.
    pub fn pending_checkpoint(&self) -> Option<u64> {
        self.schedule.pending.filter(|_| !self.header.is_v1())
    }

    /// The work since the last checkpoint fell due, as a share of what makes the next one due.
    pub fn checkpoint_age(&self) -> f64 {
        self.schedule.work as f64 / self.work_between_checkpoints() as f64
    }

    fn work_between_checkpoints(&self) -> u64 {
        let entries = self.entry_count() + self.accounts.count();
        let for_size = match self.header.is_v1() {
            true => entries / 4,
            false => (entries / 2).min(LONG_REPLAY_WORK).max(entries / 10),
        };
        for_size.max(self.checkpoint_transfers)
    }

    pub(crate) fn advance_checkpoints(&mut self, inputs: &RoundInputs) {
        self.thaw_if_listed();
        let chunks = inputs.parcels.iter().flat_map(|parcel| &parcel.chunks);
        let work: u64 = chunks
            .map(|chunk| {
                (chunk.byte_len() as u64 / TYPICAL_TRANSFER_BYTES).max(chunk.count() as u64)
            })
            .sum();
        self.schedule.work = self.schedule.work.saturating_add(work + ROUND_WORK);
        if let Some(pending) = self.schedule.pending {
            let mut proposals =
                inputs.parcels.iter().map(|parcel| parcel.seal.proposals.checkpoint);
            if let Some(Some(first)) = proposals.next()
                && first.number == pending
                && proposals.all(|other| other == Some(first))
            {
                (self.header.checkpoint, self.schedule.pending) = (first, None);
            }
            return;
        }
        let rounds = inputs.number.saturating_sub(self.header.checkpoint.number);
        let is_empty = work == 0 && inputs.events.is_empty();
        if self.schedule.work >= self.work_between_checkpoints()
            && (!is_empty || rounds >= EMPTY_ROUNDS_BETWEEN_CHECKPOINTS)
            && !self.header.last
        {
            self.schedule = Schedule { pending: Some(inputs.number), work: 0 };
            if !self.header.is_v1() {
                self.freeze();
            }
        }
    }
}
