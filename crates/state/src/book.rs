//! The unspent entries, grouped by address and then by owner, in each asset by itself.

mod batch;
mod fill;
mod frozen;
pub mod item;
mod load;
mod members;
mod offers;
mod prefetch;
mod reads;
mod sub_accounts;
mod totals;
mod version_1;

use std::hash::BuildHasher;

use foldhash::SharedSeed;
use foldhash::quality::SeedableRandomState;
use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Address, Asset, Entry, EntryId, HeadEntry, Header, Manifest, PublicKey};

use self::batch::Batch;
pub use self::batch::Listed;
use self::frozen::FormerLeaves;
pub use self::frozen::{FrozenBook, OfferCount};
pub use self::item::Contents;
use self::members::Seatings;
use self::offers::Offers;
pub use self::offers::OpenOffer;
use self::sub_accounts::SubAccounts;
use self::totals::Totals;
use crate::owner_tree::OwnerTree;
use crate::records::{AccountRecord, Charge, EntryRecord, List, NO_SLOT, OTHERS, OwnerRecord};
use crate::table::Table;

/// How many entries have each [`Charge`].
pub type Charges = [u64; MAX_MEMBERS + 1];

/// Sums wrap. A transfer's outputs are added before its inputs are taken, which keeps the payer's
/// records in place, and so a sum may pass 64 bits in between. Between transfers none can, because
/// the head's balance on the main ledger fits.
pub struct Book {
    entries: Table<EntryRecord>,
    accounts: Table<AccountRecord>,
    sub_accounts: SubAccounts,
    offers: Offers,
    owners: Table<OwnerRecord>,
    all_owners: List,
    /// The funds keys, in the manifest's order.
    members: Vec<PublicKey>,
    totals: Totals,
    tree: OwnerTree,
    /// Slots of the other owners whose totals this round has changed, each with a change.
    touched: Vec<(u32, u64)>,
    charges: Charges,
    seatings: Seatings,
    /// Only while it is frozen.
    former_leaves: Option<FormerLeaves>,
    hasher: KeyHasher,
    /// Empty except during a replay.
    batch: Batch,
}

/// Where the book keeps an unspent entry. With numbers of one width it stays in registers. Otherwise
/// it is copied in odd pieces, each of which waits for all earlier stores.
#[derive(Clone, Copy)]
pub enum Slot {
    Entry(u64),
    Offer(u64),
    /// In place of an entry's during a batch.
    Input(u64),
}

#[derive(Clone)]
struct KeyHasher(SeedableRandomState);

impl KeyHasher {
    fn new(seed: u64) -> Self {
        Self(SeedableRandomState::with_seed(seed, SharedSeed::global_random()))
    }

    #[inline]
    fn key(&self, key: &[u8; 32]) -> u64 {
        self.0.hash_one(halves(key))
    }

    #[inline]
    fn owner(&self, key: &[u8; 32], asset: u32) -> u64 {
        self.0.hash_one((halves(key), asset))
    }

    #[inline]
    fn address(&self, address: &Address, asset: u32) -> u64 {
        let account = address.account.unwrap_or_default();
        self.0.hash_one((halves(&address.owner.0), halves(&account.0), address.number, asset))
    }
}

#[inline]
fn halves(key: &[u8; 32]) -> (u128, u128) {
    bytemuck::cast::<_, [u128; 2]>(*key).into()
}

#[inline]
fn address_of(account: &AccountRecord, owner: &OwnerRecord) -> Address {
    let (owner, number) = (PublicKey(owner.key.get()), account.number.get());
    Address { owner, account: account.key().map(PublicKey), number }
}

/// Empty, with room for a book that has these contents and grows a little. Each owner has an account,
/// and each account an entry.
fn tables(
    Contents { items, newest }: Contents,
) -> (Table<OwnerRecord>, Table<AccountRecord>, Table<EntryRecord>) {
    let entries = Table::after(newest.entry, items.saturating_add(items / 2));
    (Table::after(newest.owner, items / 3), Table::after(newest.account, items / 2), entries)
}

impl Book {
    pub fn new(manifest: &Manifest, hash_seed: u64) -> Self {
        Self::expecting(manifest, hash_seed, 0)
    }

    /// It may soon have about so many `items`.
    pub fn expecting(manifest: &Manifest, hash_seed: u64, items: u64) -> Self {
        let hasher = KeyHasher::new(hash_seed);
        let (owners, accounts, entries) = tables(Contents { items, newest: <_>::default() });
        let mut book = Self {
            offers: Offers::new(hasher.clone()),
            entries,
            accounts,
            sub_accounts: SubAccounts::default(),
            owners,
            all_owners: List::default(),
            members: manifest.members.iter().map(|card| card.keys.funds).collect(),
            totals: Totals::default(),
            tree: OwnerTree::default(),
            touched: Vec::new(),
            charges: [0; _],
            seatings: Seatings::default(),
            former_leaves: None,
            hasher,
            batch: Batch::default(),
        };
        for card in &manifest.members {
            book.add_owner(&card.keys.funds, Asset::COIN);
        }
        book
    }

    pub fn entry_count(&self) -> u64 {
        u64::from(self.entries.len()) + self.offers.all.size() as u64
    }

    pub fn charges(&self) -> &Charges {
        &self.charges
    }

    #[inline]
    pub fn charge_of(&self, slot: Slot) -> Charge {
        match slot {
            Slot::Entry(slot) => self.seatings.read(self.entries.slots[slot as u32].charge.get()),
            Slot::Offer(sequence) => Charge(self.offers.all[&sequence].1.into()),
            Slot::Input(place) => self.seatings.read(self.batch.input(place).charge),
        }
    }

    /// Of an unspent entry.
    #[inline]
    pub fn slot_of(&self, id: &EntryId) -> Option<Slot> {
        let slot = self.entries.find(self.hasher.key(&id.0), |entry| entry.id.is(&id.0));
        slot.map(|it| Slot::Entry(it.into())).or_else(|| self.offer_slot(id))
    }

    fn offer_slot(&self, id: &EntryId) -> Option<Slot> {
        self.offers.find(id).map(|(at, _)| Slot::Offer(at))
    }

    #[inline]
    pub fn entry_in(&self, slot: Slot) -> HeadEntry {
        match slot {
            Slot::Entry(slot) => {
                let entry = &self.entries.slots[slot as u32];
                self.at(&self.accounts.slots[entry.account.get()], entry.amount.get()).into()
            }
            Slot::Offer(sequence) => self.offers.all[&sequence].0.head_entry(),
            Slot::Input(place) => {
                let input = self.batch.input(place);
                self.at(&self.accounts.slots[input.home.account], input.amount).into()
            }
        }
    }

    #[inline]
    pub fn add(&mut self, id: &EntryId, HeadEntry { entry, offer }: &HeadEntry, charge: Charge) {
        let Some(offer) = offer else { return self.add_entry(id, entry, charge) };
        self.charges[charge.0 as usize] += 1;
        self.offers.last_sequence += 1;
        let open = OpenOffer { id: *id, entry: *entry, offer: **offer };
        self.offers.insert(self.offers.last_sequence, open, charge.0 as u8);
        let owner = self.owner_of(entry);
        self.add_to_total(owner, entry.amount);
    }

    #[inline]
    pub fn spend(&mut self, slot: Slot) {
        self.charges[self.charge_of(slot).0 as usize] -= 1;
        match slot {
            Slot::Entry(slot) => self.spend_entry(slot as u32),
            Slot::Input(place) => self.spend_input(place),
            Slot::Offer(sequence) => {
                let entry = self.offers.remove(sequence).entry;
                let owner = self.owner_of(&entry);
                self.add_to_total(owner, entry.amount.wrapping_neg());
            }
        }
    }

    #[inline]
    pub fn add_entry(&mut self, id: &EntryId, entry: &Entry, charge: Charge) {
        self.charges[charge.0 as usize] += 1;
        if self.entries.is_in_batch() {
            return self.add_output(entry, charge);
        }
        let (slot, amount) = (self.account_for(entry), entry.amount);
        let account = &self.accounts.slots[slot];
        let fill = |it: &EntryRecord| it.fill(&id.0, amount, slot, self.seatings.stamp(charge));
        self.entries.insert(&account.entries, self.hasher.key(&id.0), fill);
        account.balance.add(amount);
        self.sub_accounts.count(account, amount, 1);
        self.add_to_total(account.owner.get(), amount);
    }

    #[inline]
    fn spend_entry(&mut self, slot: u32) {
        let entry = &self.entries.slots[slot];
        let (id, amount, account_slot) = (entry.id.get(), entry.amount.get(), entry.account.get());
        let account = &self.accounts.slots[account_slot];
        self.entries.remove(&account.entries, self.hasher.key(&id), slot);
        account.balance.add(amount.wrapping_neg());
        self.sub_accounts.count(account, amount, -1);
        let owner_slot = account.owner.get();
        if account.entries.len.get() == 0 {
            self.remove_account(account_slot);
        }
        self.add_to_total(owner_slot, amount.wrapping_neg());
    }

    fn remove_account(&mut self, slot: u32) {
        let account = &self.accounts.slots[slot];
        let owner = &self.owners.slots[account.owner.get()];
        self.sub_accounts.remove(&self.accounts.slots, slot);
        self.accounts.remove(&owner.accounts, self.address_hash(account), slot);
    }

    #[inline]
    fn address_hash(&self, account: &AccountRecord) -> u64 {
        let owner = &self.owners.slots[account.owner.get()];
        self.hasher.address(&address_of(account, owner), owner.asset.get())
    }

    /// Ends a round: gives new owners leaves, drops emptied ones, and writes the payouts.
    pub fn close_round(&mut self, header: &mut Header) {
        let mut touched = std::mem::take(&mut self.touched);
        touched.sort_unstable_by_key(|&(slot, _)| slot);
        touched.dedup_by(|(slot, change), (kept_slot, sum)| {
            let is_same = slot == kept_slot;
            if is_same {
                *sum = sum.wrapping_add(*change);
            }
            is_same
        });
        self.tree.remember(header.number, &touched, &self.owners.slots);
        // Only those that come or go need an order.
        touched.retain(|&(slot, _)| {
            let owner = &self.owners.slots[slot];
            let stays = !owner.is_empty() && owner.leaf.get() != NO_SLOT;
            if stays {
                self.tree.mark_changed(owner.leaf.get());
            }
            !stays
        });
        // Slots differ between members, once one has loaded a version 2 image.
        if !header.is_v1() {
            touched.sort_unstable_by_key(|&(slot, _)| self.owners.slots[slot].link.sequence.get());
        }
        for (slot, _) in touched.drain(..) {
            let owner = &self.owners.slots[slot];
            let leaf = owner.leaf.get();
            match owner.is_empty() {
                true => {
                    if leaf != NO_SLOT {
                        let moved = self.tree.swap_remove(leaf, &self.owners.slots);
                        self.leaf_to_change(moved).set(leaf);
                    }
                    let hash = self.hasher.owner(&owner.key.get(), owner.asset.get());
                    self.owners.remove(&self.all_owners, hash, slot);
                }
                false => owner.leaf.set(self.tree.push(slot)),
            }
        }
        self.touched = touched;
        header.other_owners.count = self.tree.count();
        self.totals.write(self.members.len(), header);
    }

    /// Hashes what the rounds since the last call have changed. Pages are right only after this.
    pub fn write_root(&mut self, header: &mut Header) {
        self.tree.rehash(&self.owners.slots);
        header.other_owners.root = self.tree.root();
    }

    pub fn forget_pages_below(&mut self, number: u64) {
        self.tree.forget_below(number);
    }

    #[inline]
    fn at(&self, account: &AccountRecord, amount: u64) -> Entry {
        let owner = &self.owners.slots[account.owner.get()];
        Entry { amount, address: address_of(account, owner), asset: Asset(owner.asset.get()) }
    }

    #[inline]
    fn find_account(&self, address: &Address, asset: Asset) -> Option<u32> {
        self.find_account_by(self.hasher.address(address, asset.0), address, asset)
    }

    #[inline]
    fn find_account_by(&self, hash: u64, address: &Address, Asset(asset): Asset) -> Option<u32> {
        self.accounts.find(hash, |found| {
            let owner = &self.owners.slots[found.owner.get()];
            (found.has_key.get() != 0) == address.account.is_some()
                && address.account.as_ref().is_none_or(|key| found.key.is(&key.0))
                && (found.number.get(), owner.asset.get()) == (address.number, asset)
                && owner.key.is(&address.owner.0)
        })
    }

    fn find_owner(&self, key: &PublicKey, Asset(asset): Asset) -> Option<u32> {
        self.owners.find(self.hasher.owner(&key.0, asset), |it| {
            it.key.is(&key.0) && it.asset.get() == asset
        })
    }

    /// Makes its record, if there is none.
    #[inline]
    fn account_for(&mut self, entry: &Entry) -> u32 {
        self.find_account(&entry.address, entry.asset).unwrap_or_else(|| self.add_account(entry))
    }

    fn add_account(&mut self, entry @ Entry { address, asset, .. }: &Entry) -> u32 {
        let owner = self.owner_of(entry);
        let fill =
            |it: &AccountRecord| it.fill(address.account.map(|key| key.0), address.number, owner);
        let hash = self.hasher.address(address, asset.0);
        let slot = self.accounts.insert(&self.owners.slots[owner].accounts, hash, fill);
        if !self.sub_accounts.is_empty() {
            self.sub_accounts.add(&self.accounts.slots, slot);
        }
        slot
    }

    /// Makes its record, if there is none.
    fn owner_of(&mut self, &Entry { address, asset, .. }: &Entry) -> u32 {
        self.find_owner(&address.owner, asset)
            .unwrap_or_else(|| self.add_owner(&address.owner, asset))
    }

    fn add_owner(&mut self, key: &PublicKey, asset: Asset) -> u32 {
        let fill = |it: &OwnerRecord| it.fill(&key.0, asset, NO_SLOT, &self.members);
        self.owners.insert(&self.all_owners, self.hasher.owner(&key.0, asset.0), fill)
    }

    #[inline]
    fn add_to_total(&mut self, slot: u32, amount: u64) {
        let owner = &self.owners.slots[slot];
        owner.total.add(amount);
        self.totals.add(owner, amount);
        if owner.member.get() == OTHERS {
            self.touched.push((slot, amount));
        }
    }
}
