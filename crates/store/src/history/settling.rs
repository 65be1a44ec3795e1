//! Keeps all that rebuilds a snapshot on which the head can still settle.
//!
//! The ledger accepts any header from its newest final one on, and outside owners are paid only from
//! that header's state. So the checkpoint that it names stays, and all history after that. A later one
//! would not do, as nothing proves it if the head settles before a header has named it. A limit on
//! history's age hides those parts, and deletes them only once the ledger has a newer header.

use headwater_format::Header;
use headwater_mutants::mutant;

use crate::Database;

/// The oldest header by which the ledger may yet pay out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Payable {
    pub number: u64,
    /// The checkpoint that it names, or that an earlier header does.
    pub checkpoint: u64,
}

impl Payable {
    pub fn of(header: &Header) -> Self {
        Self { number: header.number, checkpoint: header.checkpoint.number }
    }
}

#[derive(Default)]
pub struct LedgerHeader {
    /// The highest in a final block. 0 until this run has been told.
    payable: Payable,
    /// A checkpoint that stays until the ledger has reached it, however many follow meanwhile.
    awaited: Option<u64>,
    /// A checkpoint that stays while the object store gets it.
    uploading: Option<u64>,
    /// Earlier rounds are past the limit on age, whether or not they have expired.
    limit: u64,
}

impl Database {
    pub fn note_ledger_header(&self, Payable { number, checkpoint }: Payable) {
        let known = &mut *self.history().ledger_header.lock();
        known.payable.number = known.payable.number.max(number);
        known.payable.checkpoint = known.payable.checkpoint.max(checkpoint);
        known.awaited.take_if(|awaited| *awaited <= checkpoint);
    }

    fn payable(&self) -> Payable {
        let on_ledger = self.history().ledger_header.lock().payable;
        let payable = self.shared.last.get().map_or(on_ledger, |last| Payable::of(&last.header));
        match mutant("keep-a-checkpoint-that-no-header-names") {
            true => Payable { checkpoint: payable.number, ..payable },
            false => payable,
        }
    }

    pub(super) fn note_limit(&self, first: u64) {
        self.history().ledger_header.lock().limit = first;
    }

    /// The checkpoint that the ledger's header must name, or a later one, because history from before
    /// it is to go, or has gone. It never waits for the disk.
    pub fn checkpoint_to_sync(&self) -> Option<u64> {
        let limit = self.history().ledger_header.lock().limit;
        let is_wanted =
            self.final_snapshot().is_none() && self.history_from().max(limit) > self.base() + 1;
        let newest = self.checkpoints().last().map(|checkpoint| checkpoint.number);
        let known = &mut *self.history().ledger_header.lock();
        let newest = newest.filter(|it| *it > known.payable.checkpoint);
        known.awaited = known.awaited.or(newest).filter(|_| is_wanted);
        known.awaited
    }

    /// The checkpoint from which the oldest such snapshot is rebuilt. 0 is the empty head.
    pub(crate) fn base(&self) -> u64 {
        let named = self.payable().checkpoint;
        self.checkpoint_numbers().filter(|number| *number <= named).max().unwrap_or(0)
    }

    fn checkpoint_numbers(&self) -> impl Iterator<Item = u64> {
        self.checkpoints().into_iter().map(|checkpoint| checkpoint.number)
    }

    /// The base, or if rounds after it are lost, the oldest checkpoint that takes their place. One
    /// that no header names still gives each owner's total.
    fn base_to_store(&self) -> u64 {
        let (base, last) = (self.base(), self.payable().number);
        let Some(first) = self.loss_end().filter(|first| *first > base + 1) else { return base };
        self.checkpoint_numbers().filter(|it| (first - 1..=last).contains(it)).min().unwrap_or(base)
    }

    /// Returns the checkpoint for the object store, and keeps it until [`Self::release_base`].
    pub fn hold_base(&self) -> u64 {
        let base = self.base_to_store();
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

    /// The round after those that are lost for good, once a checkpoint can take their place.
    pub fn replaceable_loss_end(&self) -> Option<u64> {
        self.loss_end().filter(|first| *first <= self.base_to_store() + 1)
    }

    fn loss_end(&self) -> Option<u64> {
        Some(self.history_from()).filter(|first| *first > self.expired_before().max(1))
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
        let (payable, known) = (self.payable(), self.history().ledger_header.lock());
        // Until the ledger has been heard, that is the one which the last run kept.
        let base =
            |last| complete.clone().filter(|it| *it <= last).max().or(complete.clone().min());
        // History may reach back only to the later one.
        let bases = [payable.checkpoint, payable.number].into_iter().filter_map(base);
        bases.chain(known.awaited).chain(known.uploading).collect()
    }
}
