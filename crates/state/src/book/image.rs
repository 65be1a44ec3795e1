//! The book's part of a checkpoint image: owners, then accounts, then entries.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::Header;

use super::{Book, address_of};
use crate::image::{Pieces, damaged};
use crate::owner_tree::OwnerTree;
use crate::records::{AccountRecord, EntryRecord, List, OwnerRecord};
use crate::table::{Shape, Table};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BookShape {
    owners: Shape,
    accounts: Shape,
    entries: Shape,
    all_owners: List,
}

impl Book {
    pub fn freeze(&mut self) -> BookShape {
        BookShape {
            owners: self.owners.freeze(),
            accounts: self.accounts.freeze(),
            entries: self.entries.freeze(),
            all_owners: self.all_owners,
        }
    }

    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        (self.owners.slots.next_frozen_chunk())
            .or_else(|| self.accounts.slots.next_frozen_chunk())
            .or_else(|| self.entries.slots.next_frozen_chunk())
    }

    pub fn thaw(&mut self) {
        self.owners.slots.thaw();
        self.accounts.slots.thaw();
        self.entries.slots.thaw();
    }

    /// Fills a new book from an image, and checks that it gives the payouts of `header`.
    pub fn load(
        &mut self,
        shape: BookShape,
        header: &Header,
        pieces: &mut Pieces,
    ) -> io::Result<()> {
        let ends = |list: List| [list.first, list.last];
        self.owners = Table::restore(shape.owners, pieces, |owner: &OwnerRecord| {
            shape.accounts.contains(ends(owner.accounts)).then(|| self.hasher.key(&owner.key))
        })?;
        let owners = &self.owners.slots;
        self.accounts = Table::restore(shape.accounts, pieces, |account: &AccountRecord| {
            (account.owner < owners.len() && shape.entries.contains(ends(account.entries)))
                .then(|| self.hasher.address(&address_of(account, &owners[account.owner])))
        })?;
        self.entries = Table::restore(shape.entries, pieces, |entry: &EntryRecord| {
            (entry.account < self.accounts.slots.len()).then(|| self.hasher.key(&entry.id))
        })?;
        if owners.len() < self.members || !shape.owners.contains(ends(shape.all_owners)) {
            return Err(damaged("it lacks an owner"));
        }
        self.all_owners = shape.all_owners;
        let others = (self.members..owners.len()).filter(|&slot| owners[slot].link.sequence != 0);
        let others: Vec<_> = others.collect();
        self.others_total =
            others.iter().fold(0, |sum, &slot| owners[slot].total.wrapping_add(sum));
        self.tree =
            OwnerTree::restore(owners, &others).ok_or_else(|| damaged("it lacks a leaf"))?;
        let mut rebuilt = header.clone();
        self.close_round(&mut rebuilt);
        let held: u128 = self.entries.slots.iter().map(|entry| u128::from(entry.amount)).sum();
        if rebuilt != *header || held != header.held() {
            return Err(damaged("its totals are not those of its header"));
        }
        Ok(())
    }
}
