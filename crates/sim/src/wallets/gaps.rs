//! What each journal was really denied of history. Nothing else excuses a doubt.

use std::collections::BTreeSet;

use headwater_book::*;

use super::world::{World, owner};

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

    /// Whether it was denied an address's transfers up to that time. A gap in links hides no sweep.
    pub fn lacks_memos(&self, wallet: usize, time_ms: u64) -> bool {
        let Gaps { memos_ms, ref unread, .. } = self.wallets[wallet].disk.0.borrow().gaps;
        let has_unread = unread.iter().any(|it| matches!(it, Source::Memos(_)));
        Some(time_ms) <= memos_ms || (has_unread && self.lacks(wallet, Some(time_ms)))
    }

    /// A thief has paid the id in one book, after it had ended unpaid in another. Whether the wallet was
    /// denied adoptions, which alone show that they are not two wallets' books.
    pub fn may_take_books_for_strangers(&self, wallet: usize, id: &str) -> bool {
        let (invoice, key) = (&self.invoices.all[id], IdHash::of(id));
        let denied_ms = self.wallets[wallet].disk.0.borrow().gaps.links_ms;
        if invoice.paid.is_some()
            || denied_ms.is_none()
            || invoice.loot.len() + invoice.copies.len() == 0
        {
            return false;
        }
        let note = |it: &SavedLink| Note::read(&it.body.link()?.note);
        let books = || self.heads().flat_map(|it| &it.links).filter(|it| it.0.owner == owner());
        books().any(|(book, links)| {
            let mut others = books().filter(|it| it.0 != book).flat_map(|it| it.1);
            let mut denied =
                books().flat_map(|it| it.1).filter(|it| Some(it.1.time_ms) <= denied_ms);
            others.any(|it| invoice.loot.contains(&it.0) || invoice.copies.contains(&it.0))
                && denied
                    .any(|it| matches!(note(&it.1), Some(Note::Memos { .. } | Note::Book { .. })))
                && links
                    .iter()
                    .any(|it| matches!(note(&it.1), Some(Note::Unpaid(its, _)) if its == key))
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
