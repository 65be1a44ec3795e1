//! How far the main ledger has paid the wallet's withdrawals for good. It pays them in order.
//!
//! Another signed chain may have given the same numbers to other withdrawals. So a header speaks only
//! for those that the wallet had read when it saw its book proven under that header.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::Hash;
use headwater_mutants::mutant;

use crate::{Payout, Proven, Question, Record};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payouts {
    pub marks: Marks,
    /// Above the number of the wallet's newest withdrawal.
    awaited_below: u64,
    witness: Option<Witness>,
}

/// Older releases' journals have these too.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Marks {
    final_below: u64,
    /// The same by snapshot, for a withdrawal whose number an older release did not note.
    final_through: u64,
    /// The next step of `final_through`: a snapshot, and a number above all withdrawals up to it.
    sample: Option<(u64, u64)>,
    /// The snapshot of the wallet's newest withdrawal.
    awaited_through: u64,
}

/// A header of the wallet's own chain, and the withdrawals that it speaks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Witness {
    snapshot: u64,
    accounts: Hash,
    through: u64,
    below: u64,
}

impl Witness {
    pub fn question(self) -> Question {
        Question::Payouts { snapshot: self.snapshot, accounts: self.accounts }
    }
}

impl Payouts {
    pub fn are_awaited(&self) -> bool {
        self.marks.awaited_through > self.marks.final_through
    }

    pub fn witness(&self) -> Option<Witness> {
        self.witness
    }

    pub fn follow(&mut self, record: &Record) {
        if record.is_withdrawn() && record.head.is_none() {
            let through = &mut self.marks.awaited_through;
            *through = record.snapshot.unwrap_or(1).max(*through);
            self.awaited_below = record.withdrawal.map_or(0, |it| it + 1).max(self.awaited_below);
        }
    }

    /// The book has been read up to this record.
    pub fn note_end(&mut self, Proven { snapshot, accounts, .. }: Proven) {
        let (through, below) = match mutant("wallet-believes-any-chains-payouts") {
            true => (snapshot, u64::MAX),
            false => (snapshot.min(self.marks.awaited_through), self.awaited_below),
        };
        self.witness = self.are_awaited().then_some(Witness { snapshot, accounts, through, below });
    }

    pub fn advance(&mut self, witness: Witness, count: u64, final_below: u64) {
        let marks = &mut self.marks;
        marks.final_below = marks.final_below.max(final_below.min(witness.below));
        for (through, count) in marks.sample.take().into_iter().chain([(witness.through, count)]) {
            if count <= final_below {
                marks.final_through = marks.final_through.max(through);
            } else {
                marks.sample.get_or_insert((through, count));
            }
        }
    }

    /// A record with no snapshot is older than every sample. An earlier head paid all as it settled.
    pub fn of(&self, record: &Record) -> Option<Payout> {
        let is_final = record.head.is_some()
            || record.withdrawal.is_some_and(|number| number < self.marks.final_below)
            || record.snapshot.unwrap_or(1) <= self.marks.final_through
            || mutant("wallet-calls-withdrawals-final");
        let has_payout =
            record.is_withdrawn() || (record.is_paid() && mutant("wallet-gives-payments-a-payout"));
        has_payout.then_some(Payout { number: record.withdrawal, place: record.place, is_final })
    }
}
