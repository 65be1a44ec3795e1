//! A head's execution state: the unspent entries, the accounts' records, and the pure function
//! that runs a round on them.
//!
//! No step takes time in proportion to the size of the state, so rounds never pause.

mod accounts;
mod book;
mod checked;
mod errand;
mod excerpt;
mod fifo_map;
mod funding;
mod image;
mod in_order;
mod index;
mod moves;
mod own_lane;
mod owner_tree;
mod pages;
#[cfg(test)]
mod read_costs;
mod records;
mod redo;
mod room;
mod roots;
mod round;
mod schedule;
mod shared;
mod slab;
mod stay;
mod steps;
mod table;
mod turn;

use headwater_format::{
    Account, AccountProof, Address, Asset, BodyView, DepositId, Entry, EntryId, HeadEntry, Header,
    Manifest, Page, PublicKey,
};

use crate::accounts::Accounts;
use crate::book::Book;
pub use crate::book::OpenOffer;
pub use crate::checked::{
    Checked, Forgeries, check_shared, check_transfers, recall_checks, recall_shared,
};
pub use crate::excerpt::{Excerpt, Wanted};
pub use crate::fifo_map::FifoMap;
use crate::funding::Funding;
pub use crate::image::{Image, money_in_image};
pub use crate::in_order::{map_in_order, threads_for};
pub use crate::own_lane::{Objection, OwnLane};
pub use crate::owner_tree::EarlierPages;
pub use crate::pages::Pages;
pub use crate::redo::{Logged, Recalled};
pub use crate::room::Room;
use crate::room::{RecordsMade, WithdrawalLanes};
use crate::schedule::Schedule;
use crate::stay::PaidOut;
pub use crate::steps::Steps;

/// A head after some round. The same rounds give the same state at every member.
pub struct State {
    /// The newest that it has been given, with all before it.
    manifest: std::sync::Arc<Manifest>,
    header: Header,
    book: Book,
    accounts: Accounts,
    records_made: RecordsMade,
    funding: Funding,
    withdrawal_lanes: WithdrawalLanes,
    schedule: Schedule,
    max_entries: u64,
    checkpoint_transfers: u64,
    paid_out: PaidOut,
    frozen: Option<image::Frozen>,
    steps: Steps,
}

impl State {
    /// The empty head, at header 0. `hash_seed` changes no result; it keeps clients from choosing
    /// keys that collide in memory.
    pub fn new(manifest: &Manifest, hash_seed: u64) -> Self {
        let (known, manifest) = (manifest.clone().into(), manifest.first());
        Self {
            manifest: known,
            header: Header::first(manifest),
            book: Book::new(manifest, hash_seed),
            accounts: Accounts::default(),
            records_made: RecordsMade::default(),
            funding: Funding::default(),
            withdrawal_lanes: WithdrawalLanes::default(),
            schedule: Schedule::default(),
            max_entries: manifest.terms.max_entries,
            checkpoint_transfers: manifest.terms.checkpoint_transfers,
            paid_out: PaidOut::default(),
            frozen: None,
            steps: Steps::default(),
        }
    }

    pub fn steps(&self) -> Steps {
        self.steps.clone()
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The withdrawals that the header lists as unpaid.
    pub fn unpaid(&self) -> Vec<Entry> {
        self.funding.unpaid().to_vec()
    }

    /// One of those that are unpaid.
    pub fn list(&self, hash: headwater_format::Hash) -> Option<headwater_format::List> {
        self.funding.lists.get(hash)
    }

    /// The deposits that the header lists as approved.
    pub fn approved(&self) -> Vec<DepositId> {
        self.funding.approved()
    }

    pub fn entry_count(&self) -> u64 {
        self.book.entry_count()
    }

    /// The entry with this id, if it is unspent.
    pub fn entry(&self, id: &EntryId) -> Option<HeadEntry> {
        self.book.slot_of(id).map(|slot| self.book.entry_in(slot))
    }

    /// If so, it was never applied. A tip or a key entry counts too.
    pub fn has_unspent_input(&self, body: &BodyView) -> bool {
        self.accounts.records().is_next(self.header.head, body)
            || body.money_inputs().iter().any(|input| self.entry(input).is_some())
    }

    /// The value and the number of the entries at exactly this address. Offers are in no balance.
    pub fn balance(&self, address: &Address, asset: Asset) -> (u64, u64) {
        self.book.balance(address, asset)
    }

    /// What this owner is paid if the head ends now, with its open offers.
    pub fn owner_total(&self, owner: &PublicKey, asset: Asset) -> u64 {
        self.book.owner_total(owner, asset)
    }

    /// An address's entries, oldest first, and a cursor if there are more.
    ///
    /// A cursor is valid at every member and in every later state: paging gives each entry that
    /// stays unspent exactly once. A `limit` of 0 counts as 1.
    pub fn entries(
        &self,
        address: &Address,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<(EntryId, u64)>, Option<u64>) {
        self.book.entries(address, asset, after, limit)
    }

    /// Entries are numbered from 1 as they are made. This walks all of the address's, and is 0 for none.
    pub fn newest_entry(&self, address: &Address, asset: Asset) -> u64 {
        self.book.newest_entry(address, asset)
    }

    /// The number of the last that was made.
    pub fn last_entry(&self) -> u64 {
        self.book.last_entry()
    }

    /// As [`Self::balance`], for an account together with its sub-accounts.
    pub fn account_balance(&self, account: &Address, asset: Asset) -> (u64, u64) {
        self.book.account_balance(account, asset)
    }

    /// An owner's addresses with their balances, paged like [`Self::entries`]. An address that is
    /// emptied and paid again moves to the end.
    pub fn addresses(
        &self,
        owner: &PublicKey,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<Entry>, Option<u64>) {
        self.book.addresses(owner, asset, after, limit)
    }

    /// As [`Self::addresses`], without the sub-accounts. Their number does not slow this down.
    pub fn accounts(
        &self,
        owner: &PublicKey,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<Entry>, Option<u64>) {
        self.book.accounts(owner, asset, after, limit)
    }

    /// The offers that this address has made or can take, in all assets, paged like [`Self::entries`].
    pub fn offers(
        &self,
        address: &Address,
        with_sub_accounts: bool,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<OpenOffer>, Option<u64>) {
        self.book.offers((address, with_sub_accounts), after, limit)
    }

    /// Likewise those that any of this owner's addresses has made.
    pub fn offers_made_by(
        &self,
        owner: &PublicKey,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<OpenOffer>, Option<u64>) {
        self.book.offers_made_by(owner, after, limit)
    }

    /// The record of this address's account, if a link or a `Rekey` has made one.
    pub fn record(&self, address: &Address) -> Option<Account> {
        self.accounts.records().get(address)
    }

    /// An account of `owner` from which a key can spend that is not in its address.
    pub fn rekeyed_account(&self, owner: &PublicKey) -> Option<Address> {
        self.accounts.rekeyed_account(owner)
    }

    /// Whether `key` is the owner's, or the present key of this address's account.
    pub fn can_spend(&self, address: &Address, key: &PublicKey) -> bool {
        self.accounts.records().or_initial(address).can_spend(address, key)
    }

    /// Proves [`Self::record`] under [`Self::header`].
    pub fn account_proof(&self, address: &Address) -> AccountProof {
        self.accounts.proof(address, &self.header)
    }

    /// A page of the owners who are not members, with its proof against the header.
    pub fn page(&self, index: u64) -> Option<Page> {
        self.book.page(index)
    }

    /// The pages of an earlier round, if this state has run all those since and still remembers it.
    /// This hashes every page that has changed since, so keep the result for further pages.
    pub fn earlier_pages(&self, number: u64) -> Option<EarlierPages<'_>> {
        self.book.earlier_pages(number)
    }

    /// Without this, a state remembers as many rounds as can be open at once.
    pub fn forget_pages_below(&mut self, number: u64) {
        self.book.forget_pages_below(number);
    }

    pub fn page_of(&self, owner: &PublicKey, asset: Asset) -> Option<Page> {
        self.book.page_of(owner, asset)
    }
}
