//! The wallet's accounts, their former addresses, and the head's records of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use foldhash::HashMap;
use headwater_format::{Account, Address, SecretKey, TransferId};
use headwater_mutants::mutant;

use super::Reader;
use super::preparing::Stage;
use crate::engine::Recurring;
use crate::*;

const MAX_ASKED: usize = 256;
/// One record is read again in this time, so that a new key shows with no payment. So are those of
/// all accounts that wait for one, or for a book.
const REFRESH_INTERVAL_MS: u64 = 500;
/// Bounds a circle of heirs.
const MAX_GENERATIONS: usize = 256;

pub struct Accounts {
    pub signers: Vec<Signer>,
    places: HashMap<Address, usize>,
    /// For each former address that an operator has listed, the one that replaced it.
    pub(super) heirs: HashMap<Address, Address>,
    /// The same by the book's notes, which a thief may have written.
    pub(super) named_heirs: BTreeMap<Address, BTreeSet<Address>>,
    records: BTreeMap<Address, Proven>,
    /// Those whose records are wanted afresh. `unasked` has them in order, less those of `asked`.
    wanted: BTreeSet<Address>,
    unasked: VecDeque<Address>,
    asked: BTreeSet<Address>,
    refresh: Recurring,
    refreshed: Option<Address>,
    /// The wallet's own that have no book, each with the last snapshot that has shown that.
    unbound: BTreeMap<Address, u64>,
}

impl Accounts {
    pub fn new(signers: Vec<Signer>) -> Self {
        assert!(!signers.is_empty(), "a wallet has an account");
        let places = signers.iter().enumerate().map(|(at, it)| (it.address, at)).collect();
        let (heirs, records, wanted, unasked, asked, refresh, refreshed) = Default::default();
        let named_heirs = BTreeMap::new();
        Self {
            signers,
            places,
            heirs,
            named_heirs,
            records,
            wanted,
            unasked,
            asked,
            refresh,
            refreshed,
            unbound: BTreeMap::new(),
        }
    }

    /// Of an account or a sub-account.
    pub fn signer(&self, address: Address) -> Option<&Signer> {
        self.places.get(&address.account()).map(|at| &self.signers[*at])
    }

    pub fn has_all_records(&self) -> bool {
        self.wanted.is_empty()
    }

    pub fn want_record(&mut self, account: Address) {
        if self.wanted.insert(account) && !self.asked.contains(&account) {
            self.unasked.push_back(account);
        }
    }
}

impl<R: Rows> Reader<R> {
    /// Has the journal list all that the file does.
    pub(crate) fn list_addresses(&mut self) {
        let unread_head = self
            .memory
            .unread_head
            .take()
            .filter(|_| !mutant("wallet-takes-an-old-journal-for-whole"));
        for Signer { address, formers, .. } in self.accounts.signers.clone() {
            for (account, heir) in
                formers.into_iter().map(|it| (it, Some(address))).chain([(address, None)])
            {
                let progress = self.sources.edit(Source::Memos(self.scope(account)));
                (progress.is_listed, progress.listed_heir) = (true, heir);
                if let Some(scope) = unread_head.map(|head| Scope { head, account }) {
                    self.sources.edit(Source::Memos(scope)).is_listed = true;
                    self.sources.edit(Source::Book(scope)).is_listed = true;
                }
            }
        }
        let mut known: Vec<_> = self
            .sources
            .iter()
            .filter_map(|(it, progress)| Some((it.scope()?, progress)))
            .collect();
        // This head's word is the newest.
        known.sort_by_key(|it| it.0.head == self.memory.head);
        for (Scope { account, .. }, progress) in known {
            self.accounts.heirs.extend(progress.listed_heir.map(|heir| (account, heir)));
            if let Some(heir) = progress.heir {
                self.accounts.named_heirs.entry(account).or_default().insert(heir);
            }
        }
    }

    /// Whether it is one of the wallet's accounts, or a sub-account of one.
    pub fn owns(&self, address: Address) -> bool {
        self.accounts.signer(address).is_some()
    }

    /// The address that this one's account has now, by the wallet's file or journal.
    pub fn present(&self, address: Address) -> Address {
        if self.accounts.heirs.is_empty() {
            return address;
        }
        let heirs = std::iter::successors(Some(address.account()), |it| {
            self.accounts.heirs.get(it).copied()
        });
        let heir = heirs.take(MAX_GENERATIONS).find(|it| self.owns(*it));
        heir.map_or(address, |it| it.sub_account(address.number))
    }

    /// What the head had for this account when the wallet last asked.
    pub fn record(&self, account: Address) -> Option<Account> {
        self.accounts.records.get(&account.account()).map(|it| it.record)
    }

    pub(super) fn record_snapshot(&self, account: Address) -> Option<u64> {
        self.accounts.records.get(&account).map(|it| it.snapshot)
    }

    /// Whether an account may have begun a book of its own, unseen, before this link of this head.
    pub(super) fn may_miss_a_book(&self, link: &Record) -> bool {
        self.only_follows()
            && link.head.is_none()
            && self.accounts.unbound.values().any(|seen| Some(*seen) < link.snapshot)
            && !mutant("wallet-stands-by-on-an-old-record")
    }

    /// Others may link, and it does not. One that pays learns of such a book when it binds the account.
    pub(super) fn only_follows(&self) -> bool {
        (self.stands_by || self.preparation.bar.is_some()) && !self.is_settled()
    }

    /// Whether it is another's book that was still open when it was last adopted, which no wallet would
    /// have done. None until a record shows that.
    pub(super) fn was_open(&self, source: Source) -> Option<bool> {
        let Some(account) = self.others_book(source) else { return Some(false) };
        let Proven { record, snapshot, .. } = self.accounts.records.get(&account)?;
        if record.last != TransferId::default() && record.book != Some(account) {
            return Some(false);
        }
        (*snapshot >= self.sources[source].adopted_through).then_some(true)
    }

    /// The account of a book in this head that has ended ids, and that only a note calls the firm's.
    fn others_book(&self, source: Source) -> Option<Address> {
        let Source::Book(of) = source else { return None };
        let progress = self.sources.get(source)?;
        let is_here = of.head == self.head() && progress.adopted_through < u64::MAX;
        (is_here && progress.first_ending.is_some() && !self.is_firms(source)).then_some(of.account)
    }

    /// Asks for the records that [`Self::was_open`] lacks. True if there are none.
    pub(crate) fn knows_others_books(&mut self) -> bool {
        let books = self.sources.iter().map(|it| it.0);
        let unknown = books.filter(|it| self.was_open(*it).is_none());
        let unknown = Vec::from_iter(unknown.filter_map(|it| self.others_book(it)));
        unknown.iter().for_each(|it| self.accounts.want_record(*it));
        unknown.is_empty()
    }

    pub(crate) fn has_key_of(&self, address: Address) -> bool {
        let can_spend = |it: &Signer| {
            self.record(address)
                .is_none_or(|record| record.can_spend(&it.address, &it.key.public()))
        };
        self.accounts.signer(address).is_some_and(can_spend)
    }

    /// Why the wallet cannot pay from this account or sub-account.
    pub fn bar_of(&self, address: Address) -> Option<Bar> {
        let is_keyless = !self.is_settled() && !self.has_key_of(address);
        self.preparation.bar.or(is_keyless.then(|| Bar::Key(address.account())))
    }

    pub(crate) fn replace_key(&mut self, account: Address, key: Arc<SecretKey>) {
        let signer = self.accounts.places.get(&account).map(|at| &mut self.accounts.signers[*at]);
        if let Some(signer) = signer.filter(|it| it.key.public() != key.public()) {
            signer.key = key;
            self.begin_again();
        }
    }

    pub(crate) fn ask_records(&mut self) {
        if self.stage == Stage::Ready
            && self.accounts.wanted.is_empty()
            && self.accounts.refresh.begin(self.now_ms)
        {
            let all = self.accounts.signers.iter().map(|it| it.address);
            let keyless: Vec<_> = all
                .filter(|it| !self.has_key_of(*it) && !mutant("wallet-lets-a-new-key-wait"))
                .collect();
            let unbound = self.accounts.unbound.iter().filter(|_| self.only_follows());
            let unbound = Vec::from_iter(unbound.map(|it| *it.0));
            let accounts = &mut self.accounts;
            keyless.into_iter().chain(unbound).for_each(|it| accounts.want_record(it));
            let mut later = accounts
                .refreshed
                .iter()
                .flat_map(|it| accounts.records.range((Excluded(*it), Unbounded)));
            accounts.refreshed =
                later.next().or(accounts.records.first_key_value()).map(|it| *it.0);
            accounts.refreshed.into_iter().for_each(|it| accounts.want_record(it));
            accounts.refresh.rest_until(self.now_ms + REFRESH_INTERVAL_MS);
        }
        let accounts = &mut self.accounts;
        while accounts.asked.len() < MAX_ASKED
            && let Some(account) = accounts.unasked.pop_front()
        {
            accounts.asked.insert(account);
            self.questions.push(Question::Record(account));
        }
    }

    pub(crate) fn on_record(&mut self, account: Address, proven: Proven) {
        self.accounts.asked.remove(&account);
        self.accounts.wanted.remove(&account);
        self.note_record(account, proven);
        if self.settled() > Some(proven.snapshot) && !mutant("wallet-ends-on-any-record") {
            self.accounts.want_record(account);
        }
    }

    pub(super) fn note_record(&mut self, account: Address, proven: Proven) {
        self.records_time_ms = self.records_time_ms.max(proven.time_ms);
        let known = self.accounts.records.get(&account).copied();
        if known.is_some_and(|it| it.snapshot > proven.snapshot) {
            return;
        }
        self.accounts.records.insert(account, proven);
        // Its owner must not be able to make this wallet start again.
        if self.others_book(Source::Book(self.scope(account))).is_some() && !self.lists(account) {
            return;
        }
        let seen = match proven.record.book.is_none() && self.owns(account) {
            true => self.accounts.unbound.insert(account, proven.snapshot),
            false => self.accounts.unbound.remove(&account),
        };
        // Endings may have waited for it.
        self.preparation.has_news |=
            self.only_follows() && seen.is_some_and(|it| it < self.book_snapshot());
        let Some(Proven { record: old, .. }) = known else { return };
        let is_newly_bound = old.book.is_none() && proven.record.book == self.memory.book;
        let has_moved = old.book != proven.record.book && !is_newly_bound;
        if (old.rekeys != proven.record.rekeys || has_moved) && self.stage != Stage::Asking {
            self.begin_again();
        }
    }
}
