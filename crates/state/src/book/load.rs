//! Fills a new book from a checkpoint image.

use std::io;

use headwater_format::{Header, decode};

use super::fill::{Filled, Filler, Mark, Tally};
use super::frozen::OfferCount;
use super::item::{Contents, malformed};
use super::sub_accounts::SubAccounts;
use super::{Book, OpenOffer, address_of, tables};
use crate::image::{Pieces, damaged};
use crate::in_order::{map_all, map_in_order, threads_for};
use crate::owner_tree::OwnerTree;
use crate::records::{List, OTHERS};
use crate::table::Keys;

/// A thread fills in so many pieces in a row. That is about one huge page of entries.
const RUN_PIECES: usize = 16;
/// With so many items, several threads share the work.
const MANY_ITEMS: u64 = 60_000;
pub const WRONG_TOTALS: &str = "its totals are not those of its header";

impl Book {
    pub fn load(&mut self, contents: Contents, pieces: &mut Pieces) -> io::Result<()> {
        let Contents { items, newest } = contents;
        (self.owners, self.accounts, self.entries) = tables(contents);
        self.all_owners = List::default();
        let (threads, count) = (threads_for(items >= MANY_ITEMS), contents.pieces());
        let runs = (0..count).step_by(RUN_PIECES).map(|first| {
            let next = |_| pieces.next().ok_or_else(|| damaged("it is cut short"))?;
            (first..count.min(first + RUN_PIECES)).map(next).collect::<io::Result<Vec<_>>>()
        });
        let tally = |run: io::Result<Vec<_>>| run.and_then(|run| Ok((Tally::of(&run)?, run)));
        let (hasher, members) = (self.hasher.clone(), self.members.clone());
        let mut end = Mark::default();
        // Only this step goes in order: it gives each run its slots, from the tallies before it.
        let mut allot = |(tally, run): (Tally, _)| {
            let start = end;
            end = start.after(tally).filter(|it| it.items() <= items).ok_or_else(malformed)?;
            self.owners.grow(end.owners - start.owners);
            self.accounts.grow(end.accounts - start.accounts);
            self.entries.grow(end.entries - start.entries);
            let (owners, accounts) = (self.owners.slots.clone(), self.accounts.slots.clone());
            Ok((
                Filler { owners, accounts, entries: self.entries.slots.clone(), start, newest },
                run,
            ))
        };
        let fill = |run: io::Result<(Filler, Vec<_>)>| {
            run.and_then(|(filler, run)| filler.fill(&run, &hasher, &members))
        };
        let filled: io::Result<Vec<_>> = map_in_order(threads, runs, tally, |tallied| {
            map_in_order(threads, tallied.map(|it| allot(it?)), fill, |filled| filled.collect())
        });
        let keys = filled?.into_iter().map(|it| self.join(it)).collect::<io::Result<_>>()?;
        if end.items() < items {
            return Err(damaged("it is cut short"));
        }
        self.entries.build_index(threads, keys);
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

    /// Gives the first items of a run to their parents, which are in earlier runs.
    fn join(&mut self, filled: Filled) -> io::Result<Keys> {
        let Filled { start, owners, last_owner, last_account, charges, keys } = filled;
        self.owners.slots.join(&self.all_owners, &owners);
        if let Some(owner) = start.owners.checked_sub(1).map(|it| &self.owners.slots[it]) {
            self.accounts.slots.join(&owner.accounts, &last_owner.accounts);
            let total = owner.total.get().checked_add(last_owner.total.get());
            owner.total.set(total.ok_or_else(|| damaged(WRONG_TOTALS))?);
        }
        if let Some(account) = start.accounts.checked_sub(1).map(|it| &self.accounts.slots[it]) {
            self.entries.slots.join(&account.entries, &last_account.entries);
            account.balance.add(last_account.balance.get());
        }
        self.charges.iter_mut().zip(charges).for_each(|(all, more)| *all += more);
        Ok(keys)
    }

    /// Rebuilds all that an image leaves out, and checks that it gives the payouts of `header`.
    pub fn finish_loading(&mut self, header: &Header) -> io::Result<()> {
        let threads = threads_for(u64::from(self.accounts.len()) >= MANY_ITEMS);
        let Self { hasher, owners, accounts, .. } = self;
        owners.index_by(threads, |it| hasher.owner(&it.key.get(), it.asset.get()));
        accounts.index_by(threads, |account| {
            let owner = &owners.slots[account.owner.get()];
            hasher.address(&address_of(account, owner), owner.asset.get())
        });
        let of_run = |run| SubAccounts::of(&accounts.slots, accounts.among(run).map(|it| it.0));
        for more in map_all(threads, accounts.runs(), of_run) {
            self.sub_accounts.merge(more);
        }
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
