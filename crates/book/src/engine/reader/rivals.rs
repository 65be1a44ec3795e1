//! Which of an id's endings came first.
//!
//! `ranks.rs` has their order. An ending gives way to one that comes before it there, unless that would
//! hide a payment. What is left may still put it in doubt.

use std::collections::BTreeSet;
use std::io;

use headwater_format::{Address, TransferId};
use headwater_mutants::mutant;

use super::Reader;
use crate::memory::Progress;
use crate::*;

/// The turn of a link that was disowned when it was read.
pub const DISOWNED_TURN: u64 = u64::MAX;

impl<R: Rows> Reader<R> {
    /// Endings are not always read in order. Payments that give way stay among the rivals.
    pub(super) fn first_ending(&self, mut record: Record) -> Record {
        if record.is_confirmed {
            return record;
        }
        let rivals = std::mem::take(&mut record.rivals).into_iter();
        let (earlier, rest): (Vec<_>, _) = rivals.partition(|it| self.displaces(it, &record));
        let Some(mut first) = earlier.into_iter().reduce(Record::joined_with) else {
            return Record { rivals: rest, ..record };
        };
        first.rivals.extend(rest);
        let mut first = self.first_ending(Record { id: record.id.take(), ..first });
        // What gives way may be all that puts the other in doubt.
        let casts_doubt =
            self.contests(&record, &first) && !mutant("wallet-forgets-a-displaced-memo");
        if (record.is_paid() && record.ending != first.ending) || casts_doubt {
            first.rivals.push(record);
        }
        first
    }

    fn displaces(&self, rival: &Record, record: &Record) -> bool {
        let hides_payment = record.is_paid() && !rival.is_paid();
        match (self.is_thiefs(rival), self.is_thiefs(record)) {
            _ if mutant("wallet-keeps-a-late-ending") => false,
            (true, false) => false,
            (false, true) => true,
            _ if self.came_before_doubtful_memo(rival, record) => true,
            _ if !self.comes_before(rival, record) => false,
            _ if self.is_surely_before(rival, record) => true,
            _ => {
                self.came_before_link(rival, record)
                    && (!hides_payment || self.shared_ids(rival, record))
            }
        }
    }

    /// Whether the other's book had this ending, or would have had it from the last head.
    fn is_surely_before(&self, ending: &Record, other: &Record) -> bool {
        let is_of_last_head = other.head.is_none()
            && ending.head.is_some()
            && (ending.ending == other.ending || self.is_inherited(ending));
        is_of_last_head || self.sources.is_before(ending.spot, other.spot)
    }

    /// An unpaid memo may follow a sweep that is gone, and its thief can have it adopted first. So an
    /// older memo of the firm's goes before it, whatever their turns.
    fn came_before_doubtful_memo(&self, rival: &Record, memo: &Record) -> bool {
        !memo.is_paid()
            && memo.is_timely_memo()
            && rival.is_timely_memo()
            && rival.is_older_than(memo)
            && self.source_of(memo).is_some_and(|it| self.may_lack_sweep(it))
            && self.source_of(rival).is_some_and(|it| self.is_firms(it))
            && !mutant("wallet-orders-doubtful-memos-by-adoption")
    }

    fn is_thiefs(&self, record: &Record) -> bool {
        matches!(record.origin, Origin::Link { turn: DISOWNED_TURN, .. })
            || record.transfer().is_some_and(|it| self.is_disowned(it))
    }

    /// Whether the link that completed its book's first adoptions is disowned.
    pub(super) fn is_in_thiefs_book(&self, record: &Record) -> bool {
        let Some(Source::Book(book)) = self.source_of(record) else { return false };
        let links = self.sources.get(Source::Memos(book)).and_then(|it| it.adopted_by.get(&book));
        links.is_some_and(|[first, _]| self.is_disowned(*first))
    }

    /// Whether it is in doubt whatever its id's date.
    pub(super) fn is_contested(&self, record: &Record) -> bool {
        !record.is_confirmed
            && (record.rivals.iter().any(|it| self.contests(it, record))
                || self.may_be_strangers(record)
                || self.pays_unlisted_owner(record))
    }

    pub(super) fn may_be_strangers(&self, record: &Record) -> bool {
        record.head.is_some() && record.doubted_until_ms.is_some() && !self.is_inherited(record)
    }

    /// Whether either ending could be the firm's own. Two wallets may each have ended the id before
    /// they were joined. A memo's payment may have come after a sweep that is gone.
    pub(super) fn contests(&self, rival: &Record, record: &Record) -> bool {
        match record.origin {
            _ if rival.ending == record.ending || self.is_thiefs(rival) => false,
            _ if self.may_be_firms_first(rival, record) => true,
            _ if record.doubted_until_ms.is_none() => false,
            Origin::Link { .. } => self.came_before_link(rival, record),
            _ => {
                record.is_paid()
                    && record.is_timely_memo()
                    && rival.is_timely_memo()
                    && self.source_of(record).is_some_and(|it| self.may_lack_sweep(it))
            }
        }
    }

    /// However late it was adopted, an older ending may be the firm's own: an account that has joined
    /// looks like one that a thief has made. But only if wallets could have written it and adopted it,
    /// at an address that may be the firm's.
    fn may_be_firms_first(&self, rival: &Record, record: &Record) -> bool {
        let is_wallets = |source| {
            let is_begun = self.completion_after(source, rival.spot).is_none()
                || mutant("wallet-takes-any-book-for-a-wallets");
            is_begun && (self.was_open(source) != Some(true) || mutant("wallet-joins-open-books"))
        };
        let is_weighed = match (rival.is_paid(), record.is_paid()) {
            (true, false) => !mutant("wallet-hides-an-older-payment"),
            _ => !mutant("wallet-hides-an-older-ending"),
        };
        is_weighed
            && !record.is_confirmed
            && rival.is_older_than(record)
            && (rival.is_paid() || rival.is_timely_memo() || rival.is_link())
            && self
                .source_of(rival)
                .is_none_or(|it| self.counts(it) && is_wallets(it) && !self.is_strangers(it))
    }

    /// Only its owner can close a book, and a service lists all the owners whose ids it answers for. A
    /// command knows one account, and a file may have lost a former address that the book still names.
    fn is_strangers(&self, source: Source) -> bool {
        let Some(Scope { account, .. }) = source.scope() else { return false };
        let lists_all = (!self.is_command && self.memory.book.is_some_and(|it| self.owns(it)))
            || mutant("wallet-takes-a-command-for-a-service");
        let mut listed = self.listed().filter_map(Source::scope);
        let is_former =
            self.is_unlisted(account) && !mutant("wallet-takes-a-former-for-a-stranger");
        lists_all
            && !is_former
            && !listed.any(|it| it.account.owner == account.owner)
            && !mutant("wallet-weighs-any-owners-ending")
    }

    /// Whether an unpaid ending may be the id's first, and this payment a thief's copy of its order.
    pub(super) fn may_be_copy(&self, payment: &Record, created_at_ms: Option<u64>) -> bool {
        let is_firms_first = |unpaid: &Record| {
            payment.is_older_than(unpaid)
                && self.source_of(payment).is_some_and(|it| self.is_firms(it))
        };
        let may_be_first = |it: &Record| {
            !it.is_paid()
                && (self.contests(it, payment) || self.contests(payment, it))
                && !is_firms_first(it)
        };
        let follows_rival = payment.rivals.iter().any(may_be_first)
            && !mutant("wallet-believes-a-copy-in-another-book");
        let follows_gap = self.gap_before(payment, created_at_ms).is_some()
            && !mutant("wallet-believes-a-copy-behind-a-gap");
        !payment.is_confirmed && (follows_rival || follows_gap)
    }

    /// Memos have an order of their own among each other, by which they are stored.
    fn came_before_link(&self, rival: &Record, link: &Record) -> bool {
        link.is_link()
            && self.comes_before(rival, link)
            && !mutant("wallet-believes-links-before-an-adoption")
            && !mutant("wallet-orders-books-by-adoption")
    }

    /// A thief may have made the book's first adoptions, and left an account out. A wallet that does not
    /// even list the book would not notice. So it tells no link from before those, and no ending at all
    /// if an older service may have had other accounts.
    pub(super) fn may_lack_earlier_ending(&self, record: &Record) -> bool {
        if !matches!(self.preparation.bar, Some(Bar::UnlistedBook(_))) {
            return false;
        }
        let first = self.first_ending(record.clone());
        let completion =
            self.source_of(&first).and_then(|it| self.completion_after(it, first.spot));
        let mut memos = self.listed().map(|it| &self.sources[it].memos);
        (completion.is_some() && !mutant("wallet-tells-early-links-of-any-book"))
            || (memos.any(|it| it.is_served || it.gone_through > 0)
                && !mutant("wallet-believes-an-unlisted-book"))
    }

    /// Whether one wallet had both sources, and so would not have paid after that rival.
    fn shared_ids(&self, rival: &Record, link: &Record) -> bool {
        let (Some(earlier), Some(later @ Source::Book(book))) =
            (self.source_of(rival), self.source_of(link))
        else {
            return false;
        };
        let had_book = match earlier {
            Source::Book(_) => {
                self.sources.is_reached(Source::Memos(book), |it, _| it == earlier, |_| true)
            }
            _ => self.sources[earlier].memos.is_served,
        };
        let is_former = earlier
            .scope()
            .is_some_and(|it| self.present(it.account) == self.present(book.account));
        // No wallet pays before its book's adoptions are complete.
        let is_too_early = self.completion_after(later, link.spot).is_some();
        let has_left_it = rival.is_older_than(link)
            && self.was_in_book_of_payer(earlier, link, book)
            && !mutant("wallet-forgets-a-closed-books-stop");
        // The head lets no link spend from the account of another book that is still open.
        let payers_book =
            link.order.as_ref().map(|it| Scope { account: it.from.account(), ..book });
        let was_closed = payers_book.map(Source::Book) == Some(earlier)
            && !mutant("wallet-takes-a-closed-book-for-a-strangers");
        is_too_early
            || has_left_it
            || was_closed
            || !self.is_firms(later)
            || (!rival.is_stopped() && (had_book || is_former))
    }

    /// Whether a book had adopted both that source and the link's account, before the link. No wallet
    /// goes on with that account in another book without those ids.
    fn was_in_book_of_payer(&self, source: Source, link: &Record, book: Scope) -> bool {
        let accounts = link.order.iter().map(|it| it.from.account()).chain([book.account]);
        let memos = accounts.map(|account| Source::Memos(Scope { account, ..book }));
        let [payers, its] = [memos.collect(), vec![source]].map(|mut unseen| {
            let mut seen = BTreeSet::from_iter(unseen.clone());
            while let Some(next) = unseen.pop() {
                let intakes = self.sources.get(next).into_iter().flat_map(Progress::all_intakes);
                let earlier = intakes.filter(|(by, it)| {
                    by.head == book.head && it.spot.snapshot < link.spot.snapshot
                });
                unseen.extend(earlier.map(|it| Source::Book(it.0)).filter(|it| seen.insert(*it)));
            }
            seen
        });
        payers.intersection(&its).any(|it| matches!(it, Source::Book(_)) && self.is_firms(*it))
    }

    /// Whether its source was the wallet's already in an earlier head. Anyone could have ended the id at an
    /// address of its own there, which a thief adopts here.
    pub(super) fn is_inherited(&self, record: &Record) -> bool {
        let is_root = |source: Source, _: &_| {
            source.scope().is_some_and(|it| it.head != self.head()) && self.is_firms(source)
        };
        self.source_of(record).is_none_or(|it| self.sources.is_reached(it, is_root, |_| true))
            || mutant("wallet-inherits-from-strangers")
    }

    /// Whether more than a note says that the firm's ids have ended there.
    pub(super) fn is_firms(&self, source: Source) -> bool {
        let Some(of) = source.scope() else { return false };
        match source {
            _ if self.sources[source].is_listed || Some(source) == self.book() => true,
            Source::Book(_) if of.head == self.head() => {
                self.owns(of.account) || self.was_closed_by_firm(of.account)
            }
            Source::Book(_) => self.lists(of.account),
            _ => self.lists(of.account) || self.was_swept_here(of),
        }
    }

    /// Anyone can name the firm's owner in an address, but only that owner can close its book. So a
    /// wallet that does not list such a book ranks its endings as one that does.
    fn was_closed_by_firm(&self, book: Address) -> bool {
        let is_closed = self.record(book).and_then(|it| it.book).is_some_and(|it| it != book);
        is_closed
            && self.listed().filter_map(Source::scope).any(|it| it.account.owner == book.owner)
            && !mutant("wallet-knows-only-the-books-that-it-lists")
    }

    pub(super) fn lists(&self, account: Address) -> bool {
        self.sources.get(Source::Memos(self.scope(account))).is_some_and(|it| it.is_listed)
    }

    /// Whether sweeps lead from there to a listed address, each before its receiver first spent. No
    /// wallet pays beside such a sweep until its sender is listed, or it is disowned.
    fn was_swept_here(&self, of: Scope) -> bool {
        let memos =
            |account| Some(&self.sources.get(Source::Memos(Scope { account, ..of }))?.memos);
        let (mut seen, mut unseen) = (BTreeSet::new(), vec![of.account]);
        while let Some(from) = unseen.pop() {
            let is_it = |it: &(TransferId, Address)| it.1 == from && !self.is_disowned(it.0);
            let has_got_it =
                |to: &Address| memos(*to).is_some_and(|it| it.swept_in.iter().any(is_it));
            let receivers = memos(from).into_iter().flat_map(|it| it.moved_to.keys().copied());
            unseen.extend(receivers.filter(has_got_it).filter(|it| seen.insert(*it)));
        }
        seen.into_iter().any(|it| self.lists(it))
    }

    pub(super) fn source_of(&self, record: &Record) -> Option<Source> {
        self.sources.at(record.spot).map(|it| it.0)
    }

    /// Raises the alarm if this ending, which has just been read, pays an id that has another.
    pub(super) fn look_for_second_payment(&mut self, key: IdHash, read: &Record) -> io::Result<()> {
        let known = self.cache.known(key)?;
        let is_news = |it: &Record| it.rivals.iter().chain([it]).all(|it| it.ending != read.ending);
        let payment = match known {
            Some(known) => read.transfer().filter(|_| is_news(&known)),
            None if self.memory.earlier_settled_ms > 0 => {
                self.cache.failure(key)?.and(read.transfer())
            }
            None => None,
        };
        payment.into_iter().for_each(|it| self.note_second_payment(it));
        Ok(())
    }

    pub(super) fn note_second_payment(&mut self, transfer: TransferId) {
        self.counts.conflicts += 1;
        self.notices.push(Notice::SecondPayment(transfer));
    }
}
