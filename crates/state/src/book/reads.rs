//! What clients and the guard ask of the entries.

use headwater_format::limits::PAGE_OWNERS;
use headwater_format::{Address, Asset, Entry, EntryId, Page, PublicKey};

use super::{Book, OpenOffer};
use crate::EarlierPages;
use crate::records::{AccountRecord, NO_SLOT, OwnerRecord};
use crate::table::page;

impl Book {
    pub fn balance(&self, address: &Address, asset: Asset) -> (u64, u64) {
        self.account(address, asset)
            .map_or((0, 0), |found| (found.balance.get(), found.entries.len.get().into()))
    }

    pub fn owner_total(&self, key: &PublicKey, asset: Asset) -> u64 {
        self.owner(key, asset).map_or(0, |owner| owner.total.get())
    }

    pub fn entries(
        &self,
        address: &Address,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<(EntryId, u64)>, Option<u64>) {
        let list = self.account(address, asset).map(|account| &account.entries);
        let entries = self.entries.after_cursor(list, after);
        page(
            entries.map(|it| (it.link.sequence.get(), (EntryId(it.id.get()), it.amount.get()))),
            limit,
        )
    }

    pub fn newest_entry(&self, address: &Address, asset: Asset) -> u64 {
        let list = self.account(address, asset).map(|account| &account.entries);
        self.entries.after_cursor(list, None).last().map_or(0, |it| it.link.sequence.get())
    }

    pub fn last_entry(&self) -> u64 {
        self.entries.last_sequence()
    }

    pub fn account_balance(&self, account: &Address, asset: Asset) -> (u64, u64) {
        let name =
            self.find_owner(&account.owner, asset).map(|it| (it, account.account.map(|it| it.0)));
        let (amount, entries) = name.map_or((0, 0), |name| self.sub_accounts.total(name));
        let own = self.balance(&account.account(), asset);
        (own.0.wrapping_add(amount), own.1 + entries)
    }

    pub fn addresses(
        &self,
        key: &PublicKey,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<Entry>, Option<u64>) {
        page(self.addresses_after(key, asset, after).map(|it| self.listed(it)), limit)
    }

    pub fn accounts(
        &self,
        key: &PublicKey,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<Entry>, Option<u64>) {
        let slots = &self.accounts.slots;
        let plain_from = |record| self.sub_accounts.plain_from(slots, record);
        let first = self.addresses_after(key, asset, after).next().and_then(plain_from);
        let plain =
            std::iter::successors(first, |it| slots.get(it.link.next.get()).and_then(plain_from));
        page(plain.map(|it| self.listed(it)), limit)
    }

    fn addresses_after(
        &self,
        key: &PublicKey,
        asset: Asset,
        after: Option<u64>,
    ) -> impl Iterator<Item = &AccountRecord> {
        self.accounts.after_cursor(self.owner(key, asset).map(|it| &it.accounts), after)
    }

    fn listed(&self, account: &AccountRecord) -> (u64, Entry) {
        (account.link.sequence.get(), self.at(account, account.balance.get()))
    }

    pub fn offers(
        &self,
        party: (&Address, bool),
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<OpenOffer>, Option<u64>) {
        self.offers.of(party, after, limit)
    }

    pub fn offers_made_by(
        &self,
        owner: &PublicKey,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<OpenOffer>, Option<u64>) {
        self.offers.made_by(owner, after, limit)
    }

    pub fn page(&self, index: u64) -> Option<Page> {
        self.tree.page(index, &self.owners.slots)
    }

    pub fn earlier_pages(&self, number: u64) -> Option<EarlierPages<'_>> {
        self.tree.earlier_pages(number, &self.owners.slots)
    }

    pub fn page_of(&self, key: &PublicKey, asset: Asset) -> Option<Page> {
        let owner = self.owner(key, asset).filter(|owner| owner.leaf.get() != NO_SLOT)?;
        self.page(u64::from(owner.leaf.get()) / PAGE_OWNERS as u64)
    }

    fn account(&self, address: &Address, asset: Asset) -> Option<&AccountRecord> {
        self.find_account(address, asset).map(|slot| &self.accounts.slots[slot])
    }

    fn owner(&self, key: &PublicKey, asset: Asset) -> Option<&OwnerRecord> {
        self.find_owner(key, asset).map(|slot| &self.owners.slots[slot])
    }
}
