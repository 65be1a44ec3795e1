//! How far the main ledger has paid the head's withdrawals for good. It pays them in order.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

use crate::{Payout, Record};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payouts {
    final_below: u64,
    /// The same by snapshot, for a withdrawal whose number an older release did not note.
    final_through: u64,
    /// The next step of `final_through`: a snapshot, and the number of withdrawals up to it.
    sample: Option<(u64, u64)>,
    /// The snapshot of the wallet's newest withdrawal.
    awaited_through: u64,
}

impl Payouts {
    pub fn are_awaited(&self) -> bool {
        self.awaited_through > self.final_through
    }

    pub fn follow(&mut self, record: &Record) {
        if record.is_withdrawn() && record.head.is_none() {
            self.awaited_through = record.snapshot.unwrap_or(1).max(self.awaited_through);
        }
    }

    pub fn advance(&mut self, snapshot: u64, count: u64, final_below: u64) {
        self.final_below = self.final_below.max(final_below);
        let samples = self.sample.take().into_iter().chain([(snapshot, count)]);
        for (snapshot, count) in samples {
            if count <= self.final_below {
                self.final_through = self.final_through.max(snapshot);
            } else {
                self.sample.get_or_insert((snapshot, count));
            }
        }
    }

    /// A record with no snapshot is older than every sample. An earlier head paid all as it settled.
    pub fn of(&self, record: &Record) -> Option<Payout> {
        let is_final = record.head.is_some()
            || record.withdrawal.is_some_and(|number| number < self.final_below)
            || record.snapshot.unwrap_or(1) <= self.final_through
            || mutant("wallet-calls-withdrawals-final");
        record.is_withdrawn().then_some(Payout { number: record.withdrawal, is_final })
    }
}
