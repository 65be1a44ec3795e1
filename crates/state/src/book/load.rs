//! Fills a new book from a checkpoint image.

use std::io;

use headwater_format::{Asset, Header, decode};

use super::frozen::OfferCount;
use super::item::{Contents, Item, Place};
use super::{Book, OpenOffer, address_of};
use crate::image::{Pieces, damaged};
use crate::owner_tree::OwnerTree;
use crate::records::{AccountRecord, EntryRecord, List, OTHERS, OwnerRecord};
use crate::table::{Keys, Table};

pub const WRONG_TOTALS: &str = "its totals are not those of its header";

impl Book {
    pub fn load(&mut self, contents: Contents, pieces: &mut Pieces) -> io::Result<()> {
        let Contents { items, newest } = contents;
        self.owners = Table::after(newest.owner);
        self.accounts = Table::after(newest.account);
        self.entries = Table::after(newest.entry);
        self.all_owners = List::default();
        let (mut place, mut count) = (Place::default(), 0);
        let mut keys = Keys::expecting(items as usize);
        while count < items {
            let mut bytes = &pieces.next().ok_or_else(|| damaged("it is cut short"))??[..];
            while !bytes.is_empty() {
                let item =
                    Item::read(&mut bytes, &mut place).filter(|_| place.is_as_old_as(newest));
                self.append(
                    place,
                    item.ok_or_else(|| damaged("an item is malformed"))?,
                    &mut keys,
                )?;
                count += 1;
            }
        }
        self.entries.build_index(keys);
        Ok(())
    }

    pub fn load_offers(&mut self, count: OfferCount, pieces: &mut Pieces) -> io::Result<()> {
        self.offers.last_sequence = count.last_sequence;
        for _ in 0..count.pieces() {
            let piece = pieces.next().ok_or_else(|| damaged("it is cut short"))??;
            let listed: Vec<(u64, OpenOffer, u8)> =
                decode(&piece).map_err(|_| damaged("an offer is malformed"))?;
            for (sequence, open, charge) in listed {
                *self
                    .charges
                    .get_mut(usize::from(charge))
                    .ok_or_else(|| damaged("it lacks a lane"))? += 1;
                self.offers.insert(sequence, open, charge);
            }
        }
        Ok(())
    }

    /// An item belongs to the last owner and the last account.
    fn append(&mut self, place: Place, item: Item, keys: &mut Keys) -> io::Result<()> {
        match item {
            Item::Owner { key, leaf, asset } => {
                let fill = |it: &OwnerRecord| it.fill(&key, Asset(asset), leaf, &self.members);
                self.owners.append(&self.all_owners, place.owner, fill);
            }
            Item::Account { key, number } => {
                let owner = self.owners.len() - 1;
                let fill = |it: &AccountRecord| it.fill(key, number, owner);
                let slot =
                    self.accounts.append(&self.owners.slots[owner].accounts, place.account, fill);
                self.sub_accounts.add(&self.accounts.slots, slot);
            }
            Item::Entry { id, amount, charge } => {
                let slot = self.accounts.len() - 1;
                let account = &self.accounts.slots[slot];
                let fill = |it: &EntryRecord| it.fill(&id, amount, slot, charge);
                keys.push(
                    self.hasher.key(&id),
                    self.entries.append(&account.entries, place.entry, fill),
                );
                self.charges[charge.0 as usize] += 1;
                account.balance.add(amount);
                self.sub_accounts.count(account, amount, 1);
                let total = &self.owners.slots[account.owner.get()].total;
                total.set(total.get().checked_add(amount).ok_or_else(|| damaged(WRONG_TOTALS))?);
            }
        }
        Ok(())
    }

    /// Rebuilds all that an image leaves out, and checks that it gives the payouts of `header`.
    pub fn finish_loading(&mut self, header: &Header) -> io::Result<()> {
        let hasher = &self.hasher;
        let keys = Keys::of(&self.owners, |it| hasher.owner(&it.key.get(), it.asset.get()));
        self.owners.build_index(keys);
        self.accounts.build_index(Keys::of(&self.accounts, |account| {
            let owner = &self.owners.slots[account.owner.get()];
            hasher.address(&address_of(account, owner), owner.asset.get())
        }));
        for (OpenOffer { entry, .. }, _) in self.offers.all.values() {
            let maker = self.find_owner(&entry.address.owner, entry.asset);
            let maker = maker.ok_or_else(|| damaged("it lacks an owner"))?;
            self.owners.slots[maker].total.add(entry.amount);
        }
        let (owners, mut others, mut held) = (&self.owners.slots, Vec::new(), 0);
        for (slot, owner) in self.owners.all() {
            if owner.asset.get() != 0 && header.version_number() < 3 {
                return Err(damaged("it has an asset that its header cannot have"));
            }
            self.totals.add(owner, owner.total.get());
            held += u128::from(owner.total.get());
            others.extend((owner.member.get() == OTHERS).then_some(slot));
        }
        self.tree =
            OwnerTree::restore(owners, &others).ok_or_else(|| damaged("it lacks a leaf"))?;
        let mut rebuilt = header.clone();
        self.close_round(&mut rebuilt);
        self.write_root(&mut rebuilt);
        let due = header.all_totals().map(|it| it.deposited.wrapping_sub(it.withdrawn));
        if rebuilt != *header || held != due.fold(0, u128::wrapping_add) {
            return Err(damaged(WRONG_TOTALS));
        }
        Ok(())
    }
}
