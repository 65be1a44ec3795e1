//! What comes before paying: finding the book, reading it and all that it is to adopt, and adopting that.

use std::collections::BTreeSet;

use headwater_format::{Account, Address, TransferId};
use headwater_mutants::mutant;

use super::Reader;
use crate::memory::Progress;
use crate::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// For the accounts' records, which say which book is theirs.
    Asking,
    /// The book, through the read of this number.
    ReadingBook(u64),
    /// What the file and the journal list.
    ReadingListed,
    Adopting,
    Ready,
}

#[derive(Default)]
pub struct Preparation {
    pub bar: Option<Bar>,
    /// The bar that the operator last heard of.
    pub told: Option<Bar>,
    /// Each with whether history that was gone is to be asked for again.
    pub unread: Vec<(Source, bool)>,
    /// Those that lacked history at the start, until it has been asked for.
    pub unasked_gaps: Option<BTreeSet<Source>>,
    /// A nonce of this run's is in the book.
    pub has_probed: bool,
    /// The addresses whose entries have all been spent, for the sake of their memos.
    pub swept: BTreeSet<Address>,
    /// Ids that an older wallet's transfer can still pay, as no wallet has swept its entry yet.
    pub earmarked: BTreeSet<IdHash>,
    /// The accounts that a link is known to have bound.
    pub bound: BTreeSet<Address>,
    /// The member has no room for more records, so accounts stay unbound until they pay.
    pub lacks_records: bool,
    /// Pending ids may have ended elsewhere than in the book's own links, or be in doubt.
    pub has_news: bool,
    /// The book's first adoptions were incomplete when it last had news.
    pub is_book_unfinished: bool,
}

impl<R: Rows> Reader<R> {
    pub fn standing(&self) -> Standing {
        match self.preparation.bar {
            Some(bar) if self.stage == Stage::Ready => Standing::Barred(bar),
            _ if self.stands_by && !self.is_settled() => Standing::StandingBy,
            _ if self.awaits_settlement() || self.stop().is_some() => Standing::CatchingUp,
            _ if self.stage == Stage::Ready && self.has_caught_up() => Standing::Current,
            _ => Standing::CatchingUp,
        }
    }

    /// The journal has seen the head settle, so a member that shows it open lags or lies.
    fn awaits_settlement(&self) -> bool {
        self.memory.knows_settlement()
            && !(self.is_settled() || self.needs_ledger())
            && !mutant("wallet-forgets-the-settlement")
    }

    /// Whether it has read the book and all that it adopts, as they were a moment ago.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.stage >= Stage::Adopting && !self.reads_elsewhere()
    }

    /// The same, and nothing shows that its ids may also have ended elsewhere.
    pub fn knows_all(&self) -> bool {
        let is_elsewhere = matches!(
            self.preparation.bar,
            Some(
                Bar::OtherBook(_)
                    | Bar::OpenBook(_)
                    | Bar::Moved(_)
                    | Bar::UnlistedFormer(..)
                    | Bar::Served(..)
            )
        );
        self.stage == Stage::Ready && self.has_caught_up() && !is_elsewhere
    }

    /// The head has settled, and the wallet has read all of it.
    pub fn has_ended(&self) -> bool {
        self.is_settled() && self.standing() == Standing::Current
    }

    pub(crate) fn on_status(&mut self, mut status: HeadStatus) {
        let old = self.status.unwrap_or_default();
        status.settled = old.settled.or(status.settled);
        status.links_from = old.links_from.into_iter().chain(status.links_from).min();
        self.status = Some(status);
        if old.links_from != status.links_from {
            self.review_doubts();
        }
        if (old.settled, old.stop) != (status.settled, status.stop) {
            self.begin_again();
        }
    }

    pub(crate) fn note_links_from(&mut self, snapshot: u64) {
        self.on_status(HeadStatus {
            links_from: Some(snapshot),
            ..self.status.unwrap_or_default()
        });
    }

    /// Whether it leaves paying to its partner, also while it is barred.
    pub fn stands_by(&self) -> bool {
        self.stands_by
    }

    pub(crate) fn begin_again(&mut self) {
        self.has_begun_again = true;
        self.stop_reading();
        (self.stage, self.preparation.bar) = (Stage::Asking, None);
        let listed = self.listed().filter_map(Source::scope).filter(|it| it.head == self.head());
        for scope in listed.collect::<Vec<_>>() {
            self.accounts.want_record(scope.account);
        }
    }

    pub(crate) fn listed(&self) -> impl Iterator<Item = Source> {
        self.sources.iter().filter(|it| it.1.is_listed).map(|it| it.0)
    }

    fn record_of(&self, account: Address) -> Account {
        self.record(account).unwrap_or_else(|| Account::initial(&account))
    }

    /// The one to which the accounts are bound, or else the first account's.
    pub(crate) fn choose_book(&mut self) {
        let accounts = || self.accounts.signers.iter().map(|it| it.address);
        let bound = || accounts().filter_map(|it| Some((it, self.record_of(it).book?)));
        let bound = || bound().filter(|_| !mutant("wallet-takes-its-first-account-for-the-book"));
        let kept = bound().find(|it| Some(it.1) == self.memory.book);
        let book = kept.or(bound().next()).map_or(self.accounts.signers[0].address, |it| it.1);
        let others: Vec<_> = bound().filter(|it| it.1 != book).collect();
        let unusable = accounts().find(|it| {
            (*it == book || self.record_of(*it).book.is_none()) && !self.has_key_of(*it)
        });
        let left = self.memory.book.replace(book).filter(|it| *it != book);
        // A closed book keeps its last link, unless the head has gone back to before it began.
        if left.is_some_and(|it| self.record_of(it).last == TransferId::default()) {
            self.note_break();
        }
        let bar = match others.first() {
            // Nothing can be bound anew, so it reads them all.
            _ if self.is_settled() => {
                others.iter().for_each(|it| self.list_book(it.1));
                let is_unlisted = !self.owns(book) && !mutant("wallet-believes-a-settled-book");
                is_unlisted.then_some(Bar::UnlistedBook(book))
            }
            None if self.owns(book) && self.stop().is_some_and(|it| !it.is_for_good) => {
                Some(Bar::GoneOn)
            }
            Some(other) if !mutant("wallet-ignores-other-books") => Some(Bar::OtherBook(other.0)),
            _ if !self.owns(book) => Some(Bar::UnlistedBook(book)),
            // An account that it cannot bind could get a book of its own, with the same ids.
            _ => unusable.map(Bar::Key),
        };
        self.preparation.bar = bar;
        for account in self.listed_addresses() {
            let record = self.record_of(account);
            let was_a_book = account != book && record.last != TransferId::default();
            if was_a_book && record.book == Some(book) && !mutant("wallet-forgets-closed-books") {
                self.list_book(account);
            }
        }
        let progress = self.sources.edit(Source::Book(self.scope(book)));
        progress.is_listed |= matches!(bar, None | Some(Bar::Key(_) | Bar::GoneOn));
        self.review_doubts();
    }

    fn list_book(&mut self, book: Address) {
        self.sources.edit(Source::Book(self.scope(book))).is_listed = true;
        if self.record(book).is_none() {
            self.accounts.want_record(book);
        }
    }

    /// The accounts and former addresses that the file or the journal lists in this head.
    fn listed_addresses(&self) -> Vec<Address> {
        let addresses = self.listed().filter_map(|source| match source {
            Source::Memos(scope) if scope.head == self.head() => Some(scope.account),
            _ => None,
        });
        addresses.collect()
    }

    /// Lists the books that former addresses have, and then all that is to be read.
    pub(crate) fn list_books(&mut self) {
        for account in self.listed_addresses() {
            let book = self.record_of(account).book.filter(|it| Some(*it) != self.memory.book);
            // Later, a former key's thief could stop the wallet with a book of its own.
            if !self.owns(account) && !self.is_adopted(Source::Memos(self.scope(account))) {
                book.into_iter().for_each(|book| self.list_book(book));
            }
        }
        // Also those that do not count yet, as the link that adopts one may be still to read.
        let lacking = self
            .sources
            .iter()
            .filter(|it| it.1.gone_until_ms.is_some() || self.may_lack_sweep(it.0));
        let gaps: BTreeSet<_> = lacking.map(|it| it.0).filter(|it| it.scope().is_some()).collect();
        let gaps = &gaps & self.preparation.unasked_gaps.get_or_insert_with(|| gaps.clone());
        let is_due = |it: &Progress| {
            it.is_listed || (it.is_unfinished && !mutant("wallet-leaves-a-reading-unfinished"))
        };
        let listed = self
            .sources
            .iter()
            .filter(|it| is_due(it.1) && Some(it.0) != self.book())
            .map(|it| (it.0, false));
        self.preparation.unread = listed.chain(gaps.into_iter().map(|it| (it, true))).collect();
    }

    /// Sets a bar if it is a book that can still grow.
    pub(crate) fn must_read(&mut self, source: Source) -> bool {
        let progress = &self.sources[source];
        match source {
            _ if !progress.is_listed => true,
            Source::Book(Scope { head, account }) if head == self.head() => {
                let Account { book, last, .. } = self.record_of(account);
                let is_open = book.is_none_or(|it| it == account) && !self.is_settled();
                let is_open = is_open && !mutant("wallet-adopts-an-open-book");
                if is_open && last != TransferId::default() && !self.is_adopted(source) {
                    self.preparation.bar.get_or_insert(Bar::OpenBook(account));
                }
                !is_open && (last != progress.position.last || progress.is_unfinished)
            }
            Source::Memos(scope)
                if scope.head == self.head() && progress.memos.awaits_entries() =>
            {
                true
            }
            _ => !progress.is_read,
        }
    }
}
