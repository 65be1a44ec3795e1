//! What clients and the guard ask of the entries.

use headwater_format::limits::PAGE_OWNERS;
use headwater_format::{Address, Entry, EntryId, Page, PublicKey};

use super::Book;
use crate::EarlierPages;
use crate::records::{AccountRecord, List, NO_SLOT, OwnerRecord};

impl Book {
    pub fn balance(&self, address: &Address) -> (u64, u64) {
        self.account(address).map_or((0, 0), |found| (found.balance, found.entries.len.into()))
    }

    pub fn owner_total(&self, key: &PublicKey) -> u64 {
        self.owner(key).map_or(0, |owner| owner.total)
    }

    pub fn entries(
        &self,
        address: &Address,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<(EntryId, u64)>, Option<u64>) {
        let list = self.account(address).map_or(List::EMPTY, |account| account.entries);
        self.entries.list(list, after, limit, |entry| (EntryId(entry.id), entry.amount))
    }

    pub fn accounts(
        &self,
        key: &PublicKey,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<Entry>, Option<u64>) {
        let list = self.owner(key).map_or(List::EMPTY, |owner| owner.accounts);
        self.accounts
            .list(list, after, limit, |account| Entry::new(account.balance, self.address(account)))
    }

    pub fn page(&self, index: u64) -> Option<Page> {
        self.tree.page(index, &self.owners.slots)
    }

    pub fn earlier_pages(&self, number: u64) -> Option<EarlierPages<'_>> {
        self.tree.earlier_pages(number, &self.owners.slots)
    }

    pub fn page_of(&self, key: &PublicKey) -> Option<Page> {
        let owner = self.owner(key).filter(|owner| owner.leaf != NO_SLOT)?;
        self.page(u64::from(owner.leaf) / PAGE_OWNERS as u64)
    }

    fn account(&self, address: &Address) -> Option<&AccountRecord> {
        self.find_account(address).map(|slot| &self.accounts.slots[slot])
    }

    fn owner(&self, key: &PublicKey) -> Option<&OwnerRecord> {
        self.find_owner(key).map(|slot| &self.owners.slots[slot])
    }
}
