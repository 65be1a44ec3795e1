//! Turns one run of an image's pieces into records, while other threads do the same for others.
//!
//! A run's slots and sequence numbers follow from the [`Tally`] of each run before it. It writes no
//! record but its own, so its first items go to stand-ins for their parents.

use std::io;

use bytemuck::Zeroable;
use headwater_format::{Asset, PublicKey};

use super::item::{Item, Place, malformed};
use super::load::WRONG_TOTALS;
use super::{Charges, KeyHasher};
use crate::image::damaged;
use crate::records::{AccountRecord, EntryRecord, List, OwnerRecord};
use crate::shared::Slots;
use crate::table::Keys;

/// A point in an image: the place of the item before it, and how many of each kind came before.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    place: Place,
    pub owners: u32,
    pub accounts: u32,
    pub entries: u32,
}

/// Where a run would end if it began at [`ANY_PLACE`], with no item before it.
#[derive(Clone, Copy)]
pub struct Tally(Mark);

/// Every kind of item may follow it.
const ANY_PLACE: Place = Place { owner: 1, account: 1, entry: 0 };

impl Tally {
    pub fn of(run: &[Vec<u8>]) -> io::Result<Self> {
        let mut end = Mark { place: ANY_PLACE, ..Mark::default() };
        for mut bytes in run.iter().map(Vec::as_slice) {
            while !bytes.is_empty() {
                match Item::read(&mut bytes, &mut end.place).ok_or_else(malformed)? {
                    Item::Owner { .. } => end.owners += 1,
                    Item::Account { .. } => end.accounts += 1,
                    Item::Entry { .. } => end.entries += 1,
                }
            }
        }
        Ok(Self(end))
    }
}

impl Mark {
    pub fn items(self) -> u64 {
        [self.owners, self.accounts, self.entries].into_iter().map(u64::from).sum()
    }

    pub fn after(self, Tally(run): Tally) -> Option<Self> {
        // A new parent starts the numbers below it afresh.
        let mut place = run.place;
        place.owner = self.place.owner.checked_add(place.owner - ANY_PLACE.owner)?;
        if run.owners == 0 {
            place.account = self.place.account.checked_add(place.account - ANY_PLACE.account)?;
            if run.accounts == 0 {
                place.entry = self.place.entry.checked_add(place.entry)?;
            }
        }
        Some(Self {
            place,
            owners: self.owners.checked_add(run.owners)?,
            accounts: self.accounts.checked_add(run.accounts)?,
            entries: self.entries.checked_add(run.entries)?,
        })
    }
}

/// The tables, which have grown by the run's slots.
pub struct Filler {
    pub owners: Slots<OwnerRecord>,
    pub accounts: Slots<AccountRecord>,
    pub entries: Slots<EntryRecord>,
    pub start: Mark,
    pub newest: Place,
}

/// What a run adds to the book besides its own records.
pub struct Filled {
    pub start: Mark,
    pub owners: List,
    /// Stand-ins for the last before the run.
    pub last_owner: OwnerRecord,
    pub last_account: AccountRecord,
    pub charges: Charges,
    pub keys: Keys,
}

impl Filler {
    pub(super) fn fill(
        self,
        run: &[Vec<u8>],
        hasher: &KeyHasher,
        members: &[PublicKey],
    ) -> io::Result<Filled> {
        let Self { owners, accounts, entries, start, newest } = self;
        let (last_owner, last_account) = (OwnerRecord::zeroed(), AccountRecord::zeroed());
        last_owner.accounts.clear();
        last_account.entries.clear();
        let (new_owners, mut charges) = (List::default(), [0; _]);
        let mut keys = Keys::expecting((entries.len() - start.entries) as usize);
        let (mut at, mut owner, mut account) = (start, &last_owner, &last_account);
        for mut bytes in run.iter().map(Vec::as_slice) {
            while !bytes.is_empty() {
                let item = Item::read(&mut bytes, &mut at.place);
                match item.filter(|_| at.place.is_as_old_as(newest)).ok_or_else(malformed)? {
                    Item::Owner { key, leaf, asset } => {
                        owner = owners.append(&new_owners, at.owners, at.place.owner);
                        owner.fill(&key, Asset(asset), leaf, members);
                        at.owners += 1;
                    }
                    Item::Account { key, number } => {
                        account = accounts.append(&owner.accounts, at.accounts, at.place.account);
                        account.fill(key, number, at.owners - 1);
                        at.accounts += 1;
                    }
                    Item::Entry { id, amount, charge } => {
                        let entry = entries.append(&account.entries, at.entries, at.place.entry);
                        entry.fill(&id, amount, at.accounts - 1, charge);
                        keys.push(hasher.key(&id), at.entries, entry);
                        at.entries += 1;
                        charges[charge.0 as usize] += 1;
                        account.balance.add(amount);
                        let total = owner.total.get().checked_add(amount);
                        owner.total.set(total.ok_or_else(|| damaged(WRONG_TOTALS))?);
                    }
                }
            }
        }
        Ok(Filled { start, owners: new_owners, last_owner, last_account, charges, keys })
    }
}
