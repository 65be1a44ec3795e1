//! Fills a new book from a checkpoint image.

use std::io;

use headwater_format::Header;

use super::item::{Contents, Item, Place};
use super::{Book, address_of};
use crate::image::{Pieces, damaged};
use crate::owner_tree::OwnerTree;
use crate::records::{AccountRecord, EntryRecord, List, OwnerRecord};
use crate::table::Table;

impl Book {
    pub fn load(&mut self, contents: Contents, pieces: &mut Pieces) -> io::Result<()> {
        let Contents { items, newest } = contents;
        self.owners = Table::after(newest.owner);
        self.accounts = Table::after(newest.account);
        self.entries = Table::after(newest.entry);
        self.all_owners = List::EMPTY;
        let (mut place, mut count) = (Place::default(), 0);
        while count < items {
            let mut bytes = &pieces.next().ok_or_else(|| damaged("it is cut short"))??[..];
            while !bytes.is_empty() {
                let item =
                    Item::read(&mut bytes, &mut place).filter(|_| place.is_as_old_as(newest));
                self.append(place, item.ok_or_else(|| damaged("an item is malformed"))?);
                count += 1;
            }
        }
        Ok(())
    }

    /// An item belongs to the last owner and the last account.
    fn append(&mut self, place: Place, item: Item) {
        match item {
            Item::Owner { key, leaf } => {
                let record = OwnerRecord { leaf, ..OwnerRecord::new(key) };
                self.owners.append(&mut self.all_owners, place.owner, record);
            }
            Item::Account { key, number } => {
                let owner = self.owners.len() - 1;
                let list = &mut self.owners.slots[owner].accounts;
                let record = AccountRecord::new(key, number, owner);
                let slot = self.accounts.append(list, place.account, record);
                self.sub_accounts.add(&self.accounts.slots, slot);
            }
            Item::Entry { id, amount, charge } => {
                let slot = self.accounts.len() - 1;
                let account = &mut self.accounts.slots[slot];
                let record = EntryRecord::new(id, amount, slot, charge);
                self.entries.append(&mut account.entries, place.entry, record);
                account.balance = account.balance.wrapping_add(amount);
                self.sub_accounts.count(account, amount, 1);
                let owner = &mut self.owners.slots[account.owner];
                owner.total = owner.total.wrapping_add(amount);
            }
        }
    }

    /// Rebuilds all that an image leaves out, and checks that it gives the payouts of `header`.
    pub fn finish_loading(&mut self, header: &Header) -> io::Result<()> {
        let (hasher, mut held) = (&self.hasher, 0);
        self.owners.build_index(|owner| hasher.key(&owner.key));
        let owners = &self.owners.slots;
        self.accounts.build_index(|it| hasher.address(&address_of(it, &owners[it.owner])));
        self.entries.build_index(|entry| {
            held += u128::from(entry.amount);
            self.charges[entry.charge.0 as usize] += 1;
            hasher.key(&entry.id)
        });
        if owners.len() < self.members {
            return Err(damaged("it lacks an owner"));
        }
        let others = (self.members..owners.len()).filter(|&slot| owners[slot].link.sequence != 0);
        let others: Vec<_> = others.collect();
        self.others_total =
            others.iter().fold(0, |sum, &slot| owners[slot].total.wrapping_add(sum));
        self.tree =
            OwnerTree::restore(owners, &others).ok_or_else(|| damaged("it lacks a leaf"))?;
        let mut rebuilt = header.clone();
        self.close_round(&mut rebuilt);
        if rebuilt != *header || held != header.held() {
            return Err(damaged("its totals are not those of its header"));
        }
        Ok(())
    }
}
