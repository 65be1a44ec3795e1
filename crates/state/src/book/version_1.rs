//! Reads the images of release 0.4, which are its three tables of records, slot by slot.
//!
//! Owners must keep their slots, and free slots their order: version 1 rounds give out leaves by slot.

use std::io;

use borsh::BorshDeserialize;
use headwater_format::Asset;

use super::Book;
use super::load::WRONG_TOTALS;
use crate::image::{Pieces, damaged};
use crate::records::{AccountRecord, Charge, EntryRecord, NO_SLOT, OwnerRecord, Record};
use crate::shared::Slots;
use crate::table::Table;

const PIECE_RECORDS: u32 = 2048;

/// Its first slot, its last, and its length.
type List = [u32; 3];

#[derive(BorshDeserialize)]
pub struct Shapes {
    owners: Shape,
    accounts: Shape,
    entries: Shape,
    all_owners: List,
}

#[derive(Clone, Copy, BorshDeserialize)]
struct Shape {
    slots: u32,
    live: u32,
    /// The slot freed last. Free slots are chained through `next`.
    free: u32,
    last_sequence: u64,
}

#[derive(BorshDeserialize)]
struct Stored<Rest> {
    key: [u8; 32],
    amount: u64,
    /// Zero marks a free slot.
    sequence: u64,
    previous: u32,
    next: u32,
    rest: Rest,
}

impl Shape {
    /// Whether each of a link's or a list's ends is a slot of this table, or none.
    fn contains(&self, ends: [u32; 2]) -> bool {
        ends.iter().all(|&slot| slot == NO_SLOT || slot < self.slots)
    }

    fn holds(&self, [first, last, _]: List) -> bool {
        self.contains([first, last])
    }

    /// `fill` says whether the record is sound.
    fn read<T: Record, Rest: BorshDeserialize>(
        self,
        pieces: &mut Pieces,
        fill: impl Fn(&T, &Stored<Rest>) -> bool,
    ) -> io::Result<Table<T>> {
        let (mut slots, mut live) = (Slots::expecting(0), 0);
        let wrong_size = || damaged("a piece has the wrong size");
        while slots.len() < self.slots {
            let mut bytes = &pieces.next().ok_or_else(|| damaged("it is cut short"))??[..];
            for _ in 0..PIECE_RECORDS.min(self.slots - slots.len()) {
                let stored = Stored::deserialize(&mut bytes).map_err(|_| wrong_size())?;
                let slot = slots.grow(1);
                let (record, is_live): (&T, _) = (&slots[slot], stored.sequence != 0);
                if !self.contains([stored.previous, stored.next])
                    || (is_live && !fill(record, &stored))
                {
                    return Err(damaged("a link leads nowhere"));
                }
                record.link().sequence.set(stored.sequence);
                record.link().previous.set(stored.previous);
                record.link().next.set(stored.next);
                live += u32::from(is_live);
            }
            if !bytes.is_empty() {
                return Err(wrong_size());
            }
        }
        let next = |&slot: &u32| slots.get(slot).map(|it: &T| it.link().next.get());
        let chain = std::iter::successors(Some(self.free), next).take(self.slots as usize + 1);
        let is_free = |&slot: &u32| slots.get(slot).is_some_and(|it| it.link().sequence.get() == 0);
        let mut free: Vec<_> = chain.take_while(is_free).collect();
        if live != self.live || free.len() != (self.slots - live) as usize {
            return Err(damaged("its counts are wrong"));
        }
        free.reverse();
        Ok(Table::of_slots(slots, free, self.last_sequence))
    }
}

impl Book {
    pub fn load_version_1(&mut self, shapes: Shapes, pieces: &mut Pieces) -> io::Result<()> {
        let Shapes { owners, accounts, entries, all_owners } = shapes;
        if !owners.holds(all_owners) {
            return Err(damaged("it lacks an owner"));
        }
        self.all_owners.set(all_owners);
        self.owners = owners.read(pieces, |it: &OwnerRecord, stored| {
            let (list, leaf) = stored.rest;
            it.fill(&stored.key, Asset::COIN, leaf, &self.members);
            it.total.set(stored.amount);
            it.accounts.set(list);
            accounts.holds(list)
        })?;
        self.accounts = accounts.read(pieces, |it: &AccountRecord, stored| {
            let (list, owner, has_key, number): (_, _, u32, _) = stored.rest;
            it.fill((has_key != 0).then_some(stored.key), number, owner);
            it.balance.set(stored.amount);
            it.entries.set(list);
            owner < owners.slots && number == 0 && entries.holds(list)
        })?;
        self.entries = entries.read(pieces, |it: &EntryRecord, stored| {
            let (account, charge) = stored.rest;
            it.fill(&stored.key, stored.amount, account, Charge(charge));
            account < accounts.slots && Charge(charge) == Charge::NONE
        })?;
        let held: u128 = self.entries.all().map(|(_, it)| u128::from(it.amount.get())).sum();
        if held != self.owners.all().map(|(_, it)| u128::from(it.total.get())).sum::<u128>() {
            return Err(damaged(WRONG_TOTALS));
        }
        self.charges[Charge::NONE.0 as usize] = self.entries.len().into();
        self.entries.index_by(0, |it| self.hasher.key(&it.id.get()));
        Ok(())
    }
}
