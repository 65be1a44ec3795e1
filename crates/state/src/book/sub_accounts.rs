//! Adds up an account's sub-accounts, and finds an owner's other addresses among a million of those.
//!
//! Both are in their owner's one list. This is rebuilt on loading, and an owner with no sub-account
//! has nothing in it.

use std::collections::BTreeMap;

use crate::records::{AccountRecord, NO_SLOT};
use crate::shared::Slots;

/// An owner's slot, and the key in the address.
type AccountName = (u32, Option<[u8; 32]>);

#[derive(Default)]
pub struct SubAccounts {
    /// By owner and sequence number, each plain address that comes right after a sub-account.
    run_ends: BTreeMap<(u32, u64), u32>,
    /// The amount and the number of entries in all of an account's sub-accounts.
    totals: BTreeMap<AccountName, (u64, u64)>,
}

fn name_of(record: &AccountRecord) -> AccountName {
    (record.owner.get(), record.key())
}

fn is_sub_account(slots: &Slots<AccountRecord>, slot: u32) -> bool {
    slot != NO_SLOT && slots[slot].number.get() != 0
}

impl SubAccounts {
    /// Of some of a loaded book's records.
    pub fn of(slots: &Slots<AccountRecord>, some: impl Iterator<Item = u32>) -> Self {
        let mut own = Self::default();
        for slot in some {
            let record = &slots[slot];
            own.add(slots, slot);
            if record.number.get() != 0 {
                own.add_to_total(
                    name_of(record),
                    (record.balance.get(), record.entries.len.get().into()),
                );
            }
        }
        own
    }

    /// Takes in what [`Self::of`] gave for other records.
    pub fn merge(&mut self, more: Self) {
        self.run_ends.extend(more.run_ends);
        more.totals.into_iter().for_each(|(name, total)| self.add_to_total(name, total));
    }

    /// Both wrap, so that they can be negative.
    fn add_to_total(&mut self, name: AccountName, (amount, count): (u64, u64)) {
        let (sum, entries) = self.totals.entry(name).or_default();
        (*sum, *entries) = (sum.wrapping_add(amount), entries.wrapping_add(count));
        if *entries == 0 {
            self.totals.remove(&name);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.totals.is_empty()
    }

    /// Call once the record is in its list.
    pub fn add(&mut self, slots: &Slots<AccountRecord>, slot: u32) {
        let record = &slots[slot];
        if record.number.get() == 0 && is_sub_account(slots, record.link.previous.get()) {
            self.run_ends.insert((record.owner.get(), record.link.sequence.get()), slot);
        }
    }

    /// Call while the record is still in its list.
    pub fn remove(&mut self, slots: &Slots<AccountRecord>, slot: u32) {
        let record = &slots[slot];
        let follows_one = !self.is_empty() && is_sub_account(slots, record.link.previous.get());
        if record.number.get() == 0 && !follows_one {
            return;
        }
        self.run_ends.remove(&(record.owner.get(), record.link.sequence.get()));
        let next = record.link.next.get();
        if next != NO_SLOT && !is_sub_account(slots, next) {
            let place = (record.owner.get(), slots[next].link.sequence.get());
            match follows_one {
                true => self.run_ends.insert(place, next),
                false => self.run_ends.remove(&place),
            };
        }
    }

    /// Call for each entry that comes to this record's address, with 1, or that leaves it, with -1.
    #[inline]
    pub fn count(&mut self, record: &AccountRecord, amount: u64, sign: i64) {
        if record.number.get() != 0 {
            let sign = sign.cast_unsigned();
            self.add_to_total(name_of(record), (amount.wrapping_mul(sign), sign));
        }
    }

    pub fn total(&self, name: AccountName) -> (u64, u64) {
        self.totals.get(&name).copied().unwrap_or_default()
    }

    /// This record if it is a plain address, or else its owner's next that is.
    pub fn plain_from<'a>(
        &self,
        slots: &'a Slots<AccountRecord>,
        record: &'a AccountRecord,
    ) -> Option<&'a AccountRecord> {
        if record.number.get() == 0 {
            return Some(record);
        }
        let later =
            (record.owner.get(), record.link.sequence.get())..=(record.owner.get(), u64::MAX);
        self.run_ends.range(later).next().map(|(_, &slot)| &slots[slot])
    }
}
