//! Which of the wallet's withdrawals the main ledger has paid for good.
//!
//! The ledger's own entry shows that of one withdrawal. A header shows it of all that it lists no more,
//! which serves for long histories, and while the ledger is down. But another signed chain may have
//! given the same numbers to other withdrawals. So a header speaks only for those from which an
//! unbroken chain of links leads to the book's record under that header.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_UNPAID;
use headwater_format::{Hash, HeadId};
use headwater_mutants::mutant;

use crate::memory::Memory;
use crate::{Payout, Proven, Question, Record};

/// What headers have shown since the book's last break.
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

/// What the wallet has read since may be of another chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Break {
    /// No later header speaks for withdrawals up to this snapshot.
    through: u64,
    marks: Marks,
}

/// One withdrawal or one list, in one signed chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slot {
    pub head: HeadId,
    pub number: u64,
    pub snapshot: u64,
}

/// Each has a bit for each place in a list. A single withdrawal has place 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Places {
    pub ordered: u128,
    pub paid: u128,
    /// The ledger has paid another withdrawal under this number.
    pub lost: u128,
}

/// The withdrawals that no header has shown paid, with what the ledger says of them.
pub(crate) type Slots = BTreeMap<Slot, Places>;

impl Places {
    pub fn bit(place: Option<u8>) -> u128 {
        1 << place.unwrap_or(0)
    }

    pub fn open(self) -> u128 {
        self.ordered & !(self.paid | self.lost)
    }
}

impl Witness {
    pub fn question(self) -> Question {
        Question::Payouts { snapshot: self.snapshot, accounts: self.accounts }
    }
}

impl Marks {
    fn show_paid(&self, number: Option<u64>, snapshot: u64) -> bool {
        number.is_some_and(|it| it < self.final_below) || snapshot <= self.final_through
    }
}

impl Payouts {
    pub fn are_awaited(&self) -> bool {
        self.marks.awaited_through > self.marks.final_through
    }

    pub fn witness(&self) -> Option<Witness> {
        self.witness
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

    /// The header of the wallet's newest withdrawal had no room to list any below this.
    fn crowded_out_below(&self) -> u64 {
        self.awaited_below.saturating_sub(MAX_UNPAID as u64)
    }
}

impl Memory {
    /// Returns its slot, if the ledger is to be asked about it.
    pub fn follow_payout(&mut self, record: &Record) -> Option<Slot> {
        if !record.is_withdrawn() {
            return None;
        }
        let (slot, snapshot) = (self.slot_of(record), record.snapshot.unwrap_or(1));
        if record.head.is_none() {
            if self.break_after(record.withdrawal, snapshot).is_none() {
                let Payouts { marks, awaited_below, .. } = &mut self.payouts;
                marks.awaited_through = snapshot.max(marks.awaited_through);
                *awaited_below = record.withdrawal.map_or(0, |it| it + 1).max(*awaited_below);
            }
            if !self.header_shows_paid(record.withdrawal, snapshot) {
                self.slots.entry(slot?).or_default().ordered |= Places::bit(record.place);
            }
        }
        let open = self.slots.get(&slot?)?.open();
        slot.filter(|_| open & Places::bit(record.place) != 0)
    }

    /// Keeps the slots few. Unless the ledger has answered, a header will do for one that is crowded out.
    pub fn drop_slots_that_headers_cover(&mut self) {
        let (mut slots, mut before) = (std::mem::take(&mut self.slots), None);
        slots.retain(|&Slot { head, number, snapshot }, places| {
            let is_crowded_out = number < self.payouts.crowded_out_below()
                && self.break_after(Some(number), snapshot).is_none()
                && places.open() == places.ordered;
            let has_twin = before.replace((head, number)) == Some((head, number));
            head != self.head
                || has_twin
                || places.lost != 0
                || !(is_crowded_out || self.header_shows_paid(Some(number), snapshot))
        });
        self.slots = slots;
    }

    pub fn note_break(&mut self) {
        let old = std::mem::take(&mut self.payouts);
        let final_below = old.marks.final_below.max(old.crowded_out_below());
        let through = old.marks.awaited_through;
        if through > self.breaks.last().map_or(0, |it| it.through) {
            self.breaks.push(Break { through, marks: Marks { final_below, ..old.marks } });
        }
        self.payouts.marks = Marks { final_below: 0, sample: None, ..old.marks };
    }

    /// An earlier head paid all of its own chain as it settled, and the rest have kept their slots.
    pub fn payout_of(&self, record: &Record) -> Option<Payout> {
        let has_payout =
            record.is_withdrawn() || (record.is_paid() && mutant("wallet-gives-payments-a-payout"));
        has_payout.then(|| {
            let (number, place) = (record.withdrawal, record.place);
            let places = self.slot_of(record).and_then(|it| self.slots.get(&it));
            let is_final = match places {
                _ if mutant("wallet-calls-withdrawals-final") => true,
                Some(it) if it.paid & Places::bit(place) != 0 => true,
                Some(it) if it.lost != 0 => false,
                _ if record.head.is_some() => places.is_none(),
                _ => self.header_shows_paid(number, record.snapshot.unwrap_or(1)),
            };
            Payout { number, place, is_final }
        })
    }

    /// For the journal of the next head: those that may not be of the chain on which this one settled.
    pub fn slots_in_doubt(&self) -> Slots {
        let mut slots = self.slots.clone();
        slots.retain(|it, places| {
            let is_of_last_chain = it.head == self.head
                && self.has_ended
                && places.lost == 0
                && self.break_after(Some(it.number), it.snapshot).is_none();
            places.paid != places.ordered
                && !is_of_last_chain
                && !mutant("wallet-takes-a-settlement-for-a-payout")
        });
        slots
    }

    fn slot_of(&self, record: &Record) -> Option<Slot> {
        let (head, snapshot) = (record.head.unwrap_or(self.head), record.snapshot.unwrap_or(1));
        Some(Slot { head, number: record.withdrawal?, snapshot })
    }

    /// The ledger cannot be asked about a withdrawal whose number an older release did not note.
    fn break_after(&self, number: Option<u64>, snapshot: u64) -> Option<&Break> {
        number.and(self.breaks.iter().find(|it| snapshot <= it.through))
    }

    fn header_shows_paid(&self, number: Option<u64>, snapshot: u64) -> bool {
        let marks = self.break_after(number, snapshot).map_or(&self.payouts.marks, |it| &it.marks);
        marks.show_paid(number, snapshot)
    }
}
