//! The unspent entries, grouped by address and then by owner.

mod frozen;
pub mod item;
mod kept;
mod load;
mod prefetch;
mod reads;
mod sub_accounts;
mod version_1;

use std::hash::BuildHasher;

use foldhash::SharedSeed;
use foldhash::quality::SeedableRandomState;
use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Address, Entry, EntryId, Header, Manifest, PublicKey};

use self::frozen::Frozen;
pub use self::item::Contents;
use self::sub_accounts::SubAccounts;
use crate::owner_tree::OwnerTree;
use crate::records::{AccountRecord, Charge, EntryRecord, List, NO_SLOT, OwnerRecord};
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
    /// The members' funds keys have the first slots, for good.
    owners: Table<OwnerRecord>,
    all_owners: List,
    members: u32,
    others_total: u64,
    tree: OwnerTree,
    /// Slots of the other owners whose totals this round has changed, each with a change.
    touched: Vec<(u32, u64)>,
    charges: Charges,
    frozen: Option<Frozen>,
    hasher: KeyHasher,
}

#[derive(Clone)]
struct KeyHasher(SeedableRandomState);

impl KeyHasher {
    fn new(seed: u64) -> Self {
        Self(SeedableRandomState::with_seed(seed, SharedSeed::global_random()))
    }

    fn key(&self, key: &[u8; 32]) -> u64 {
        self.0.hash_one(halves(key))
    }

    fn address(&self, address: &Address) -> u64 {
        let account = address.account.unwrap_or_default();
        self.0.hash_one((halves(&address.owner.0), halves(&account.0), address.number))
    }
}

fn halves(key: &[u8; 32]) -> (u128, u128) {
    bytemuck::cast::<_, [u128; 2]>(*key).into()
}

fn address_of(account: &AccountRecord, owner: &OwnerRecord) -> Address {
    let key = (account.has_key != 0).then_some(PublicKey(account.key));
    Address { owner: PublicKey(owner.key), account: key, number: account.number }
}

impl Book {
    pub fn new(manifest: &Manifest, hash_seed: u64) -> Self {
        let mut book = Self {
            entries: Table::after(0),
            accounts: Table::after(0),
            sub_accounts: SubAccounts::default(),
            owners: Table::after(0),
            all_owners: List::EMPTY,
            members: manifest.members.len() as u32,
            others_total: 0,
            tree: OwnerTree::default(),
            touched: Vec::new(),
            charges: [0; _],
            frozen: None,
            hasher: KeyHasher::new(hash_seed),
        };
        for card in &manifest.members {
            book.add_owner(&card.keys.funds);
        }
        book
    }

    pub fn entry_count(&self) -> u64 {
        self.entries.len().into()
    }

    pub fn charges(&self) -> &Charges {
        &self.charges
    }

    pub fn charge_of(&self, slot: u32) -> Charge {
        self.entries.slots[slot].charge
    }

    /// An unspent entry, and its slot for [`Self::spend`].
    pub fn find(&self, id: &EntryId) -> Option<(u32, Entry)> {
        let slot = self.entries.find(self.hasher.key(&id.0), |entry| entry.id == id.0)?;
        let entry = &self.entries.slots[slot];
        let address = self.address(&self.accounts.slots[entry.account]);
        Some((slot, Entry::new(entry.amount, address)))
    }

    pub fn add(&mut self, id: &EntryId, amount: u64, address: &Address, charge: Charge) {
        let slot = self.find_account(address).unwrap_or_else(|| self.add_account(address));
        let account = &mut self.accounts.slots[slot];
        let record = EntryRecord::new(id.0, amount, slot, charge);
        self.charges[charge.0 as usize] += 1;
        self.entries.insert(&mut account.entries, self.hasher.key(&id.0), record);
        account.balance = account.balance.wrapping_add(amount);
        self.sub_accounts.count(account, amount, 1);
        let owner = account.owner;
        self.add_to_total(owner, amount);
    }

    pub fn spend(&mut self, slot: u32) {
        let entry = self.entries.slots[slot];
        let account = &mut self.accounts.slots[entry.account];
        self.entries.remove(&mut account.entries, self.hasher.key(&entry.id), slot);
        account.balance = account.balance.wrapping_sub(entry.amount);
        self.sub_accounts.count(account, entry.amount, -1);
        self.charges[entry.charge.0 as usize] -= 1;
        let owner_slot = account.owner;
        if let Some(frozen) = &mut self.frozen {
            let (place, item) = account.item(&self.owners.slots[owner_slot]);
            frozen.keep(entry.item(place));
            if account.entries.len == 0 {
                frozen.keep((place, item));
            }
        }
        if account.entries.len == 0 {
            let owner = &mut self.owners.slots[owner_slot];
            let hash = self.hasher.address(&address_of(account, owner));
            self.sub_accounts.remove(&self.accounts.slots, entry.account);
            self.accounts.remove(&mut owner.accounts, hash, entry.account);
        }
        self.add_to_total(owner_slot, entry.amount.wrapping_neg());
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
        self.tree.begin_round(header.number, &touched, &self.owners.slots);
        // Slots differ between members, once one has loaded a version 2 image.
        if !header.is_v1() {
            touched.sort_unstable_by_key(|&(slot, _)| self.owners.slots[slot].link.sequence);
        }
        for (slot, _) in touched {
            let OwnerRecord { key, accounts, leaf, .. } = self.owners.slots[slot];
            match (accounts.len, leaf) {
                (0, _) => {
                    if leaf != NO_SLOT {
                        let moved = self.tree.swap_remove(leaf, &self.owners.slots);
                        if let Some(frozen) = &mut self.frozen {
                            frozen.keep(self.owners.slots[slot].item());
                            frozen.keep(self.owners.slots[moved].item());
                        }
                        self.owners.slots[moved].leaf = leaf;
                    }
                    self.owners.remove(&mut self.all_owners, self.hasher.key(&key), slot);
                }
                (_, NO_SLOT) => self.owners.slots[slot].leaf = self.tree.push(slot),
                _ => self.tree.mark_changed(leaf),
            }
        }
        self.tree.rehash(&self.owners.slots);
        header.member_totals =
            (0..self.members).map(|slot| self.owners.slots[slot].total).collect();
        header.other_owners = self.tree.summary(self.others_total);
    }

    pub fn forget_pages_below(&mut self, number: u64) {
        self.tree.forget_below(number);
    }

    fn address(&self, account: &AccountRecord) -> Address {
        address_of(account, &self.owners.slots[account.owner])
    }

    fn find_account(&self, address: &Address) -> Option<u32> {
        self.accounts.find(self.hasher.address(address), |found| {
            (found.has_key != 0).then_some(&found.key) == address.account.as_ref().map(|it| &it.0)
                && found.number == address.number
                && self.owners.slots[found.owner].key == address.owner.0
        })
    }

    fn find_owner(&self, key: &PublicKey) -> Option<u32> {
        self.owners.find(self.hasher.key(&key.0), |owner| owner.key == key.0)
    }

    fn add_account(&mut self, address: &Address) -> u32 {
        let owner = self.find_owner(&address.owner);
        let owner = owner.unwrap_or_else(|| self.add_owner(&address.owner));
        let record = AccountRecord::new(address.account.map(|key| key.0), address.number, owner);
        let hash = self.hasher.address(address);
        let slot = self.accounts.insert(&mut self.owners.slots[owner].accounts, hash, record);
        self.sub_accounts.add(&self.accounts.slots, slot);
        slot
    }

    fn add_owner(&mut self, key: &PublicKey) -> u32 {
        let record = OwnerRecord::new(key.0);
        self.owners.insert(&mut self.all_owners, self.hasher.key(&key.0), record)
    }

    fn add_to_total(&mut self, slot: u32, amount: u64) {
        let owner = &mut self.owners.slots[slot];
        owner.total = owner.total.wrapping_add(amount);
        if slot >= self.members {
            self.others_total = self.others_total.wrapping_add(amount);
            self.touched.push((slot, amount));
        }
    }
}
