//! Runs a batch of logged transfers with little work left for the one thread that must take them in order.
//!
//! All threads first [`look`] up what the batch spends, and the accounts that it pays. The rounds then
//! run on those findings. They change accounts, owners and offers as ever, but only note what is to
//! become of entries. All threads then [`write`] that.
//!
//! No slot is used again within a batch, so one that was looked up never comes to mean another record.

mod look;
mod write;

use foldhash::HashMap;
use headwater_format::{Entry, EntryId};
use headwater_mutants::mutant;
use prefetch_index::prefetch_index;

pub use self::look::Listed;
use self::write::{Change, Changes};
use super::{Book, Slot};
use crate::records::{AccountRecord, Charge, NO_SLOT, Record};
use crate::shared::prefetch;

/// Memory is requested so many entries before it is needed.
const AHEAD: usize = 16;
/// What says which memory that is, and has been written by other cores, is requested so many before.
const FAR_AHEAD: usize = 64;
/// An account with no more may well be emptied, and then its record is needed.
const FEW_ENTRIES: u32 = 3;
/// Enough that few outputs are remembered in vain.
const SOUGHT_BITS: u64 = 1 << 20;

/// Its memory serves one batch after another.
#[derive(Default)]
pub struct Batch {
    /// What the transfers name, in order. After those come the entries that are in `own`.
    inputs: Vec<Input>,
    outputs: Vec<Output>,
    /// The id and the amount of each output.
    made: Vec<(EntryId, u64)>,
    next_output: usize,
    /// The last sequence number of an entry before it.
    after: u64,
    /// By their hashes, the inputs that the book lacked.
    sought: Bits,
    /// The entries that it has made and may spend, with their places among the inputs.
    own: HashMap<EntryId, u32>,
    /// By slot.
    spent: Bits,
    /// By slot, how many more entries an account has than its record says. It wraps.
    gains: Vec<u32>,
    changes: Changes,
}

/// An entry. Its slot is `NO_SLOT` if the book lacked it.
#[derive(Clone, Copy, Default)]
pub(super) struct Input {
    hash: u64,
    /// Only if its account has few entries.
    address_hash: u64,
    pub amount: u64,
    sequence: u64,
    slot: u32,
    pub charge: u32,
    pub home: Home,
}

#[derive(Clone, Copy, Default)]
struct Output {
    hash: u64,
    address_hash: u64,
    amount: u64,
    home: Home,
}

/// All that rounds need of an account's record, which is seldom in their thread's cache.
#[derive(Clone, Copy)]
pub(super) struct Home {
    pub account: u32,
    owner: u32,
    /// Before the batch.
    entries: u32,
    is_sub_account: bool,
}

impl Default for Home {
    fn default() -> Self {
        Self { account: NO_SLOT, owner: NO_SLOT, entries: 0, is_sub_account: false }
    }
}

impl Home {
    #[inline]
    fn of(account: u32, record: &AccountRecord) -> Self {
        let (owner, entries) = (record.owner.get(), record.entries.len.get());
        Self { account, owner, entries, is_sub_account: record.number.get() != 0 }
    }
}

#[derive(Default)]
struct Bits(Vec<u64>);

impl Bits {
    #[inline]
    fn has(&self, at: u64) -> bool {
        self.0.get(at as usize / 64).is_some_and(|word| word >> (at % 64) & 1 == 1)
    }

    #[inline]
    fn set(&mut self, at: u64) {
        *grown(&mut self.0, at as usize / 64) |= 1 << (at % 64);
    }
}

#[inline]
fn grown<T: Default + Clone>(all: &mut Vec<T>, at: usize) -> &mut T {
    if at >= all.len() {
        all.resize(at + 1, T::default());
    }
    &mut all[at]
}

impl Batch {
    #[inline]
    pub(super) fn input(&self, place: u64) -> &Input {
        &self.inputs[place as usize]
    }

    /// Zero if the account has gone, or never was.
    #[inline]
    fn entries_at(&self, home: Home) -> u32 {
        home.entries.wrapping_add(self.gains.get(home.account as usize).copied().unwrap_or(0))
    }

    /// `step` is 1 or -1.
    #[inline]
    fn note(&mut self, change: Change, step: i32) {
        let gain = grown(&mut self.gains, change.account as usize);
        *gain = gain.wrapping_add_signed(step);
        self.changes.push(change);
    }
}

impl Book {
    /// Of the input with this place among the batch's, whose id is the first of `ids`. Unless its
    /// transfer `is_skipped`, it is found only this once.
    #[inline]
    pub fn find_input(&mut self, place: usize, ids: &[EntryId], is_skipped: bool) -> Option<Slot> {
        let (batch, id) = (&self.batch, &ids[0]);
        prefetch_index(&batch.inputs, place + FAR_AHEAD);
        if let Some(later) = batch.inputs.get(place + AHEAD) {
            self.prepare_for(later.home);
            batch.spent.0.get(later.slot as usize / 64).inspect(|it| prefetch(*it));
            if later.slot == NO_SLOT {
                prefetch_index(ids, AHEAD);
            } else if later.home.entries <= FEW_ENTRIES {
                self.accounts.slots[later.home.account].prefetch();
                self.accounts.index.prefetch(&[later.address_hash]);
            }
        }
        let mut place = place as u64;
        if batch.input(place).slot == NO_SLOT {
            let Some(&own) = batch.own.get(id) else { return self.offer_slot(id) };
            place = own.into();
        }
        let slot = batch.input(place).slot.into();
        if batch.spent.has(slot) && !mutant("redo-forgets-what-is-spent") {
            return None;
        }
        if !is_skipped {
            self.batch.spent.set(slot);
        }
        Some(Slot::Input(place))
    }

    /// Must be the batch's next output.
    #[inline]
    pub(super) fn add_output(&mut self, entry: &Entry, charge: Charge) {
        let (batch, number) = (&self.batch, self.batch.next_output);
        let Output { hash, address_hash, amount, mut home } = batch.outputs[number];
        prefetch_index(&batch.outputs, number + FAR_AHEAD);
        self.entries.prefetch_free(FAR_AHEAD);
        if let Some(later) = batch.outputs.get(number + AHEAD / 2)
            && batch.sought.has(later.hash % SOUGHT_BITS)
        {
            prefetch(&batch.made[number + AHEAD / 2]);
        }
        if let Some(later) = batch.outputs.get(number + AHEAD) {
            self.prepare_for(later.home);
            prefetch_index(&batch.sought.0, (later.hash % SOUGHT_BITS) as usize / 64);
            if later.home.account == NO_SLOT {
                self.accounts.index.prefetch(&[later.address_hash]);
            }
        }
        if batch.entries_at(home) == 0 {
            let account = self.account_for(entry);
            home = Home::of(account, &self.accounts.slots[account]);
        }
        let (batch, charge) = (&mut self.batch, self.seatings.stamp(charge).0);
        batch.next_output += 1;
        let (slot, sequence) = self.entries.allot(hash, home.account);
        if batch.sought.has(hash % SOUGHT_BITS) {
            batch.own.insert(batch.made[number].0, batch.inputs.len() as u32);
            batch.inputs.push(Input { hash, address_hash, amount, sequence, slot, charge, home });
        }
        let (account, output) = (home.account, number as u32);
        batch.note(Change { hash, slot, account, output, charge_or_mark: charge }, 1);
        if home.is_sub_account {
            self.sub_accounts.count(&self.accounts.slots[home.account], amount, 1);
        }
        self.add_to_total(home.owner, amount);
    }

    #[inline]
    pub(super) fn spend_input(&mut self, place: u64) {
        let Input { hash, amount, sequence, slot, home, .. } = *self.batch.input(place);
        let mark = self.entries.release(hash, slot, (home.account, sequence));
        let (account, output) = (home.account, NO_SLOT);
        self.batch.note(Change { hash, slot, account, output, charge_or_mark: mark }, -1);
        if home.is_sub_account {
            self.sub_accounts.count(&self.accounts.slots[home.account], amount, -1);
        }
        if self.batch.entries_at(home) == 0 {
            self.remove_account(home.account);
        }
        self.add_to_total(home.owner, amount.wrapping_neg());
    }

    #[inline]
    fn prepare_for(&self, home: Home) {
        self.batch.gains.get(home.account as usize).inspect(|it| prefetch(*it));
        self.owners.slots.get(home.owner).inspect(|it| it.prefetch());
    }

    /// Whether the output that comes after so many more pays an address that the book lacked.
    #[inline]
    pub fn will_open_an_account(&self, after: usize) -> bool {
        let later = self.batch.outputs.get(self.batch.next_output + after);
        later.is_some_and(|it| it.home.account == NO_SLOT)
    }

    /// Frees the memory that batches have used.
    pub fn end_batches(&mut self) {
        self.batch = Batch::default();
    }
}
