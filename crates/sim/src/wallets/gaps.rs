//! What each journal was really denied of history. Nothing else excuses a doubt.

use std::collections::BTreeSet;

use headwater_book::*;
use headwater_format::{Link, TransferId};

use super::head::Head;
use super::thief::is_planting_over;
use super::world::{Wallet, World, outsider, owner};

/// How far past memos that are gone a command may doubt an id.
const COMMAND_MARGIN_MS: u64 = 3_600_000;

#[derive(Clone, Default)]
pub struct Gaps {
    links_ms: Option<u64>,
    memos_ms: Option<u64>,
    /// In heads of which it has no archive.
    unread: BTreeSet<Source>,
}

impl Gaps {
    pub fn widen(&mut self, by: &Self) {
        self.links_ms = self.links_ms.max(by.links_ms);
        self.memos_ms = self.memos_ms.max(by.memos_ms);
        self.unread.extend(&by.unread);
    }
}

impl World {
    pub fn note_denial(&mut self, wallet: usize, question: &Question, answer: &Event) {
        let mut gap = Gaps::default();
        match (question, answer) {
            (Question::Links { book, after, .. }, Event::Links(page)) => {
                let is_whole = match page.links.first() {
                    Some(first) => first.body.follows(book.head, *after),
                    None => {
                        book.head == self.head.id
                            && page.end.is_none_or(|it| it.record.last == *after)
                    }
                };
                gap.links_ms = page.gone_until_ms.filter(|_| !is_whole);
            }
            (_, Event::Spends(page)) => gap.memos_ms = page.gone_until_ms,
            (Question::Links { book, .. }, _) => gap.unread = [Source::Book(*book)].into(),
            (Question::Spends { of, .. }, _) => gap.unread = [Source::Memos(*of)].into(),
            _ => return,
        }
        let wallet = &mut self.wallets[wallet];
        let disk = &mut *wallet.disk.0.borrow_mut();
        for gaps in [&mut wallet.denied, &mut disk.gaps, &mut disk.unsynced_gaps] {
            gaps.widen(&gap);
        }
    }

    /// It asks for its gaps at each start, so it now lacks only what this run was denied.
    pub fn note_caught_up(&mut self, wallet: usize) {
        let wallet = &self.wallets[wallet];
        wallet.disk.0.borrow_mut().gaps = wallet.denied.clone();
    }

    /// Whether history that this wallet was denied reaches up to that time.
    pub fn may_doubt(&self, wallet: usize, time_ms: Option<u64>) -> bool {
        let margin_ms = if self.wallets[wallet].is_command { COMMAND_MARGIN_MS } else { 0 };
        let memos_ms = self.wallets[wallet].disk.0.borrow().gaps.memos_ms;
        let mut riddles =
            self.riddles.iter().filter(|it| !self.wallets[wallet].disowned.contains(&it.0));
        memos_ms.is_some_and(|it| time_ms <= Some(it + margin_ms))
            || riddles.any(|it| time_ms <= Some(it.1))
            || self.lacks(wallet, time_ms)
    }

    /// Whether two pasts give the id different endings, and look the same to this wallet. It must name
    /// the firm's payment among `named`.
    pub fn may_have_rivals(&self, wallet: usize, request: &Request, named: &[TransferId]) -> bool {
        let (id, is_paid) = (&request.id, self.invoices.all[&request.id].paid.is_some());
        let is_ordered = is_paid && request.action.order().is_some();
        (self.may_take_memo_for_timely(wallet, id) && !is_ordered)
            || self.may_take_books_for_strangers(wallet, id)
            || (!(is_paid && named.is_empty()) && self.may_take_ending_for_firms(wallet, id))
    }

    /// A thief has written a memo for the id at a former address, and one of the two endings is a payment.
    /// Whether the wallet was denied the sweep that alone shows which counts. A gap in links hides none.
    fn may_take_memo_for_timely(&self, wallet: usize, id: &str) -> bool {
        let Some(time_ms) = self.invoices.all[id].forged_after_ms else { return false };
        let Gaps { memos_ms, ref unread, .. } = self.wallets[wallet].disk.0.borrow().gaps;
        let has_unread = unread.iter().any(|it| matches!(it, Source::Memos(_)));
        Some(time_ms) <= memos_ms || (has_unread && self.lacks(wallet, Some(time_ms)))
    }

    /// A thief has paid the id in one book, after it had ended unpaid in another. Whether two honest
    /// wallets could have written all that this one was shown of those books, as it was denied the rest.
    fn may_take_books_for_strangers(&self, wallet: usize, id: &str) -> bool {
        let (invoice, key) = (&self.invoices.all[id], IdHash::of(id));
        let denied_ms = self.wallets[wallet].disk.0.borrow().gaps.links_ms;
        let stolen = [&invoice.loot[..], &invoice.copies].concat();
        if invoice.paid.is_some() || denied_ms.is_none() || stolen.is_empty() {
            return false;
        }
        let note = |it: &SavedLink| Note::read(&it.body.link()?.note);
        let adopted = |it: &SavedLink| match note(it)? {
            Note::Memos { of, .. } | Note::Book { of, .. } => Some(of),
            _ => None,
        };
        let is_denied = |it: &SavedLink| Some(it.time_ms) <= denied_ms;
        let ends_it = |it: &SavedLink| matches!(note(it), Some(Note::Unpaid(its, _)) if its == key);
        let in_head = |head: &Head| {
            let books = head.links.iter().filter(|it| it.0.owner == owner());
            let links = books.flat_map(|(book, all)| all.iter().map(|it| (*book, it.0, &it.1)));
            let (old, _, ending) =
                links.clone().filter(|it| ends_it(it.2)).min_by_key(|it| it.2.snapshot)?;
            // A payment from the old book's own account shows that book closed.
            let is_from_old =
                |it: &SavedLink| it.body.link().is_some_and(|it| it.from.account() == old);
            let payments = links
                .clone()
                .filter(|it| it.0 != old && stolen.contains(&it.1) && !is_from_old(it.2));
            payments.filter(|it| ending.snapshot < it.2.snapshot).find(|(new, _, payment)| {
                let before = links.clone().filter(|it| it.2.snapshot < payment.snapshot);
                let is_tie = |book, link: &SavedLink| match note(link) {
                    _ if adopted(link).is_none_or(|of| of.head != head.id) => false,
                    Some(Note::Memos { of, .. }) => (book, of.account) == (old, *new),
                    Some(Note::Book { of, .. }) => {
                        (book, of.account) == (*new, old) && ending.snapshot < link.snapshot
                    }
                    _ => false,
                };
                // Any link of the new book that was denied could have been its first adoption.
                before
                    .clone()
                    .any(|it| is_denied(it.2) && (adopted(it.2).is_some() || it.0 == *new))
                    && !before.clone().any(|it| !is_denied(it.2) && is_tie(it.0, it.2))
            })?;
            Some(())
        };
        self.heads().any(|head| in_head(head).is_some())
    }

    /// The id has ended at an account that this wallet's file lacks, and then in a link, and only then
    /// does a book adopt that account. Either ending could be the firm's, and the other a thief's.
    fn may_take_ending_for_firms(&self, wallet: usize, id: &str) -> bool {
        let (Wallet { signers, disowned, .. }, key) = (&self.wallets[wallet], IdHash::of(id));
        let links = self.heads().enumerate().flat_map(|(age, head)| {
            let all =
                head.links.iter().flat_map(|(book, all)| all.iter().map(move |it| (*book, it)));
            all.filter(|it| !disowned.contains(&it.1.0)).filter_map(move |(account, (_, link))| {
                let (at, link) = ((age, link.snapshot), link.body.link()?);
                Some((Scope { head: head.id, account }, at, Note::read(&link.note)?, link))
            })
        });
        let links = Vec::from_iter(links);
        let planter = outsider("planter");
        let ends_it = |it: &Link| match Note::read(&it.note) {
            Some(Note::Paid(its) | Note::Unpaid(its, _)) => its == key,
            _ => Note::listed(&it.note).is_some_and(|all| all.contains(&key)),
        };
        let denied_ms = self.wallets[wallet].disk.0.borrow().gaps.links_ms;
        // A thief's book must look like one that a wallet has begun, and that its owner has closed.
        // A service that lists its book knows the firm's owner, unless a note calls that book a former one.
        let book = self.wallets[wallet].engine.as_ref().and_then(|it| it.summary().book);
        let is_narrow = self.wallets[wallet].is_command
            || signers.iter().all(|it| Some(it.address) != book)
            || links.iter().any(
                |it| matches!(it.2, Note::Memos { of, heir: Some(_), .. } if of.account == planter),
            );
        let passes = |of: Scope, at: (usize, u64)| {
            let head = self.heads().nth(at.0).expect("it has the link");
            let mut earlier = head.links[&of.account].iter().filter(|it| it.1.snapshot < at.1);
            let may_begin = |it: &SavedLink| {
                let note = it.body.link().and_then(|it| Note::read(&it.note));
                matches!(note, Some(Note::Memos { .. })) || Some(it.time_ms) <= denied_ms
            };
            is_narrow
                && earlier.any(|it| may_begin(&it.1))
                && (is_planting_over(head) || of.head != self.head.id)
        };
        let endings = Vec::from_iter(links.iter().filter(|it| ends_it(it.3)));
        let linked = endings.iter().filter(|it| it.0.account != planter || passes(it.0, it.1));
        let invoice = &self.invoices.all[id];
        let paid = invoice.paid.as_ref().map(|it| (it.head, it.order.from.account(), it.snapshot));
        let own = paid.or(invoice.cancelled_at).and_then(|(head, account, snapshot)| {
            let age = self.heads().position(|it| it.id == head)?;
            Some((Scope { head, account }, (age, snapshot)))
        });
        let adoptions = |source: Scope| {
            let is_it = move |note| matches!(note, Note::Book { of, .. } | Note::Memos { of, .. } if of == source);
            links.iter().filter(move |it| is_it(it.2))
        };
        let firsts = linked.map(|it| (it.0, it.1)).chain(own);
        // Its owner's word shows that a book of this head which has paid is the firm's.
        let is_proven = |(of, at): &(Scope, (usize, u64))| {
            let paid = invoice.paid.as_ref().map(|it| (it.head, it.snapshot));
            (of.head, of.account.owner, paid) == (self.head.id, owner(), Some((of.head, at.1)))
                && self.head.links_from.is_some_and(|it| it <= at.1)
                && self.head.record(of.account).book.is_some_and(|it| it != of.account)
        };
        let mut unlisted = firsts
            .filter(|it| signers.iter().all(|own| own.address != it.0.account) && !is_proven(it));
        unlisted.any(|(source, first)| {
            let by_others = adoptions(source).filter(|it| it.0 != source);
            let Some(adopted) = by_others.map(|it| it.1).filter(|it| *it > first).min() else {
                return false;
            };
            // What is among a book's first adoptions comes before all its links. Those end with its
            // own memos, or with a book that has them.
            let was_begun = |book: Scope| {
                let has_memos = |of: Scope| adoptions(book).any(|it| it.0 == of);
                let mut earlier = links.iter().filter(|it| it.0 == book && it.1 < adopted);
                earlier.any(|it| match it.2 {
                    Note::Memos { of, .. } => of == book,
                    Note::Book { of, .. } => has_memos(of),
                    _ => false,
                })
            };
            let was_in_time = |book: Scope| match book.account == planter {
                true => adoptions(book).any(|it| it.1 < adopted && was_begun(it.0)),
                false => was_begun(book),
            };
            endings.iter().any(|&&(book, at, ..)| first < at && at < adopted && was_in_time(book))
        })
    }

    pub fn lacks(&self, wallet: usize, time_ms: Option<u64>) -> bool {
        let Gaps { links_ms, memos_ms, ref unread } = self.wallets[wallet].disk.0.borrow().gaps;
        let adopted = unread.iter().filter_map(|it| self.shown_adopted_ms(wallet, *it));
        let mut ends = links_ms.into_iter().chain(memos_ms).chain(adopted);
        ends.any(|it| time_ms <= Some(it))
    }

    /// A source in the head before may have ended ids up to its adoption. That is any time, for a wallet
    /// that has been shown none.
    fn shown_adopted_ms(&self, wallet: usize, source: Source) -> Option<u64> {
        self.last_head.as_ref().filter(|it| source.scope().is_some_and(|of| of.head == it.0.id))?;
        let wallet = &self.wallets[wallet];
        let Summary { book, read_through, .. } = wallet.engine.as_ref()?.summary();
        let adopts = |it: &&SavedLink| match it.body.link().and_then(|it| Note::read(&it.note)) {
            Some(Note::Book { of, .. }) => source == Source::Book(of),
            Some(Note::Memos { of, .. }) => source == Source::Memos(of),
            _ => false,
        };
        let all = self.head.links.values().flatten().map(|it| &it.1).filter(adopts);
        let denied_ms = wallet.disk.0.borrow().gaps.links_ms;
        let is_shown = |it: &&SavedLink| {
            let is_read = it.snapshot <= read_through && it.body.link().map(|it| it.book) == book;
            wallet.has_paid || (is_read && Some(it.time_ms) > denied_ms)
        };
        Some(all.filter(is_shown).map(|it| it.time_ms).max().unwrap_or(u64::MAX))
    }
}
