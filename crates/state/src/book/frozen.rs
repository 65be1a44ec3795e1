//! Lists the book as it was when a checkpoint fell due, with no lock, while rounds go on.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::encode;
use parking_lot::Mutex;

use super::Book;
use super::item::{Contents, Item, PIECE_ITEMS, Place};
use super::members::Seatings;
use super::offers::OfferList;
use crate::records::{AccountRecord, EntryRecord, NO_SLOT, OwnerRecord, Record};
use crate::shared::U32;
use crate::table::FrozenTable;

const MOST_ITEM_BYTES: usize = 53;
/// In every piece of offers but the last. So many fit in the size of the other pieces.
const PIECE_OFFERS: usize = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct OfferCount {
    open: u64,
    pub last_sequence: u64,
}

impl OfferCount {
    pub fn pieces(self) -> usize {
        (self.open as usize).div_ceil(PIECE_OFFERS)
    }
}

/// By slot, the leaves that owners had before they moved. Nothing else in an item ever changes.
pub type FormerLeaves = Arc<Mutex<BTreeMap<u32, u32>>>;

pub struct FrozenBook {
    pub contents: Contents,
    pub offer_count: OfferCount,
    owners: Level<OwnerRecord>,
    accounts: Level<AccountRecord>,
    entries: Level<EntryRecord>,
    former_leaves: FormerLeaves,
    seatings: Seatings,
    /// Of the last item that was listed.
    place: Place,
    offers: OfferList,
    /// The sequence number from which they are still to be listed.
    next_offer: u64,
}

struct Level<T> {
    table: FrozenTable<T>,
    /// Those of the present parent's records that are still to be listed.
    stack: Vec<(u64, u32)>,
}

impl<T: Record> Level<T> {
    fn new(table: FrozenTable<T>) -> Self {
        Self { table, stack: Vec::new() }
    }

    fn ahead(&self, places: usize) -> u32 {
        self.stack.iter().nth_back(places).map_or(NO_SLOT, |&(_, slot)| slot)
    }

    fn pop(&mut self) -> Option<(u64, u32, &T)> {
        self.table.slots.get(self.ahead(16)).inspect(|it| it.prefetch());
        self.stack.pop().map(|(sequence, slot)| (sequence, slot, &self.table.slots[slot]))
    }
}

impl Book {
    /// Any earlier one must have been dropped.
    pub fn freeze(&mut self) -> FrozenBook {
        let newest = Place {
            owner: self.owners.last_sequence(),
            account: self.accounts.last_sequence(),
            entry: self.entries.last_sequence(),
        };
        let counts = [self.owners.len(), self.accounts.len(), self.entries.len()];
        let (offers, last_sequence) = (self.offers.all.clone(), self.offers.last_sequence);
        FrozenBook {
            contents: Contents { items: counts.into_iter().map(u64::from).sum(), newest },
            offer_count: OfferCount { open: offers.size() as u64, last_sequence },
            owners: Level::new(self.owners.freeze(1)),
            accounts: Level::new(self.accounts.freeze(self.owners.slots.len())),
            entries: Level::new(self.entries.freeze(self.accounts.slots.len())),
            former_leaves: self.former_leaves.insert(FormerLeaves::default()).clone(),
            seatings: self.seatings.clone(),
            place: Place::default(),
            offers,
            next_offer: 0,
        }
    }

    /// A frozen book goes on seeing the leaf that this owner has now.
    pub(super) fn leaf_to_change(&self, slot: u32) -> &U32 {
        let field = &self.owners.slots[slot].leaf;
        if let Some(former) = &self.former_leaves {
            former.lock().entry(slot).or_insert(field.get());
        }
        field
    }

    /// Call once the [`FrozenBook`] has been dropped.
    pub fn thaw(&mut self) {
        self.former_leaves = None;
        self.owners.thaw();
        self.accounts.thaw();
        self.entries.thaw();
    }
}

impl FrozenBook {
    /// The same book, to be listed from its start.
    pub fn anew(&self) -> Self {
        Self {
            owners: Level::new(self.owners.table.anew()),
            accounts: Level::new(self.accounts.table.anew()),
            entries: Level::new(self.entries.table.anew()),
            former_leaves: self.former_leaves.clone(),
            seatings: self.seatings.clone(),
            place: Place::default(),
            offers: self.offers.clone(),
            next_offer: 0,
            ..*self
        }
    }

    pub fn sorting_steps(&self) -> usize {
        let Self { owners, accounts, entries, .. } = self;
        owners.table.sorting_steps()
            + accounts.table.sorting_steps()
            + entries.table.sorting_steps()
    }

    /// False if there was nothing left to do.
    pub fn sort_some(&mut self) -> bool {
        let Self { owners, accounts, entries, .. } = self;
        owners.table.sort_some() || accounts.table.sort_some() || entries.table.sort_some()
    }

    pub fn next_items(&mut self) -> Option<Vec<u8>> {
        if self.place == Place::default() {
            while self.sort_some() {}
            self.owners.table.list(0, &mut self.owners.stack);
        }
        let mut bytes = Vec::with_capacity(PIECE_ITEMS as usize * MOST_ITEM_BYTES);
        for _ in 0..PIECE_ITEMS {
            let last = self.place;
            let Some(item) = self.next_item() else { break };
            item.write(self.place, last, &mut bytes);
        }
        (!bytes.is_empty()).then_some(bytes)
    }

    fn next_item(&mut self) -> Option<Item> {
        let Self { owners, accounts, entries, place, .. } = self;
        if let Some((sequence, _, entry)) = entries.pop() {
            place.entry = sequence;
            let charge = self.seatings.read(entry.charge.get());
            return Some(Item::Entry { id: entry.id.get(), amount: entry.amount.get(), charge });
        }
        entries.table.prefetch([3, 6, 9].map(|places| accounts.ahead(places)));
        if let Some((sequence, slot, account)) = accounts.pop() {
            (place.account, place.entry) = (sequence, 0);
            entries.table.list(slot, &mut entries.stack);
            return Some(Item::Account { key: account.key(), number: account.number.get() });
        }
        let (sequence, slot, owner) = owners.pop()?;
        *place = Place { owner: sequence, ..Place::default() };
        accounts.table.list(slot, &mut accounts.stack);
        // Held while the record is read, as a round notes the former leaf before it writes the new.
        let former = self.former_leaves.lock();
        let leaf = former.get(&slot).copied().unwrap_or_else(|| owner.leaf.get());
        Some(Item::Owner { key: owner.key.get(), leaf, asset: owner.asset.get() })
    }

    pub fn next_offers(&mut self) -> Option<Vec<u8>> {
        let piece: Vec<_> = self.offers.range(self.next_offer..).take(PIECE_OFFERS).collect();
        self.next_offer = piece.last()?.0 + 1;
        Some(encode(&piece))
    }
}
