//! Keeps all that rebuilds a snapshot on which the head can still settle.
//!
//! The ledger accepts any header from its newest final one on, and outside owners are paid only from
//! that header's state. So a checkpoint at or below it stays, and all history after that. A limit on
//! history's age hides those parts, and deletes them only once the ledger has a newer header.

use crate::Database;

#[derive(Default)]
pub struct LedgerHeader {
    /// The highest in a final block. 0 until this run has been told.
    number: u64,
    /// A checkpoint that stays until the ledger has reached it, however many follow meanwhile.
    awaited: Option<u64>,
    /// A checkpoint that stays while the object store gets it.
    uploading: Option<u64>,
    /// Earlier rounds are past the limit on age, whether or not they have expired.
    limit: u64,
}

impl Database {
    pub fn note_ledger_header(&self, number: u64) {
        let known = &mut *self.history().ledger_header.lock();
        known.number = known.number.max(number);
        known.awaited.take_if(|awaited| *awaited <= number);
    }

    pub(super) fn note_limit(&self, first: u64) {
        self.history().ledger_header.lock().limit = first;
    }

    /// The header that the ledger must get, or a later one, because history from before it is
    /// to go, or has gone. It never waits for the disk.
    pub fn header_to_sync(&self) -> Option<u64> {
        let limit = self.history().ledger_header.lock().limit;
        let is_wanted =
            self.final_snapshot().is_none() && self.history_from().max(limit) > self.base() + 1;
        let newest = self.checkpoints().last().map(|checkpoint| checkpoint.number);
        let known = &mut *self.history().ledger_header.lock();
        let newest = newest.filter(|it| *it > known.number);
        known.awaited = known.awaited.or(newest).filter(|_| is_wanted);
        known.awaited
    }

    /// The checkpoint from which the oldest such snapshot is rebuilt. 0 is the empty head.
    pub(crate) fn base(&self) -> u64 {
        let on_ledger = self.history().ledger_header.lock().number;
        let oldest = self.final_snapshot().unwrap_or(on_ledger);
        let checkpoints = self.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
        checkpoints.filter(|number| *number <= oldest).max().unwrap_or(0)
    }

    /// Returns that checkpoint's number, and keeps it until [`Self::release_base`].
    pub fn hold_base(&self) -> u64 {
        let base = self.base();
        self.history().ledger_header.lock().uploading = Some(base);
        base
    }

    pub fn release_base(&self) {
        self.history().ledger_header.lock().uploading = None;
    }

    /// Parts that end before this round can be deleted here, and in an object store that has a
    /// checkpoint in their place.
    pub fn deletable_before(&self) -> u64 {
        self.expired_before().min(self.base() + 1)
    }

    /// The round after those that are lost for good, once the base checkpoint can take their place.
    pub fn replaceable_loss_end(&self) -> Option<u64> {
        let first = self.history_from();
        (first > self.expired_before().max(1) && first <= self.base() + 1).then_some(first)
    }

    /// Those of the `complete` checkpoints that must stay. None if history is whole from round 1.
    pub(crate) fn pinned_checkpoints(
        &self,
        complete: impl Iterator<Item = u64> + Clone,
    ) -> Vec<u64> {
        // A hole may turn out to be for good, as when an earlier run had a limit.
        let is_whole = self.history_from() == 1 && self.holes().is_empty();
        if self.history().keep_ms.lock().is_none() && is_whole {
            return Vec::new();
        }
        let known = self.history().ledger_header.lock();
        let oldest = self.final_snapshot().unwrap_or(known.number);
        // Until the ledger has been heard, that is the one which the last run kept.
        let base = complete.clone().filter(|it| *it <= oldest).max().or(complete.min());
        base.into_iter().chain(known.awaited).chain(known.uploading).collect()
    }
}
