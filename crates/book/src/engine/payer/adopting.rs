//! The links that a wallet makes before it pays: they adopt what it lists, and bind its accounts.

use std::collections::BTreeSet;
use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use crate::engine::Engine;
use crate::engine::reader::preparing::Stage;
use crate::flights::Purpose;
use crate::memory::MAX_FACTS;
use crate::old::{Earmark, Fate};
use crate::*;

impl<R: Rows> Engine<R> {
    /// Takes one step at a time. True once nothing is left that this wallet could do.
    pub(crate) fn adopt_all(&mut self) -> io::Result<bool> {
        if !(self.payer.flights.is_empty()
            && self.reader.accounts.has_all_records()
            && self.reader.knows_others_books())
        {
            return Ok(false);
        }
        if self.orders_await_rounds() {
            return Ok(false);
        }
        if self.reader.list_senders() {
            self.prepare_again();
            return Ok(false);
        }
        self.reader.preparation.bar = self.reader.bar_in_memos().or(self.reader.preparation.bar);
        if self.reader.is_settled()
            || self.reader.stands_by
            || self.reader.preparation.bar.is_some()
        {
            if self.reader.is_settled() && self.reader.preparation.bar.is_none() {
                (self.reader.may_have_forgotten, self.reader.memory.has_ended) = (false, true);
            }
            return Ok(true);
        }
        if !self.can_link() || self.begin_commands_book() {
            return Ok(false);
        }
        if !self.link_earlier_formers() || !self.end_earmarks()? || !self.payer.flights.is_empty() {
            return Ok(false);
        }
        for account in self.reader.preparation.swept.clone() {
            self.reader.sources.edit(Source::Memos(self.reader.scope(account))).is_swept = true;
        }
        // First the books, as they may have adopted the rest.
        let mut adoptions: Vec<_> = self
            .reader
            .listed()
            .filter_map(|it| Some((it, self.reader.adoption_of(it)?)))
            .collect();
        // Its own memos go last, which shows a command that all of a service's are adopted.
        adoptions.sort_by_key(|it| Some(it.0) == self.reader.books_memos());
        let has_book = adoptions.iter().any(|it| matches!(it.0, Source::Book(_)));
        for (source, note) in
            adoptions.iter().filter(|it| has_book == matches!(it.0, Source::Book(_)))
        {
            // A gap that hides this link must reach past all that it adopts.
            if self.awaits_clock(
                self.reader.sources[*source].time_ms.max(self.reader.memory.earlier_settled_ms),
            ) {
                return Ok(false);
            }
            let own = source.scope().map(|it| it.account).filter(|it| self.reader.can_bind(*it));
            self.launch_link(own, Some(*note), Purpose::Chore, |_| {});
        }
        if !adoptions.is_empty() || !self.bind_accounts() {
            return Ok(false);
        }
        if self.reader.may_have_forgotten {
            self.probe(Purpose::Probes);
        }
        Ok(self.payer.flights.is_empty())
    }

    /// A command is not told of earlier heads. So in a book that it begins, the first note is a nonce,
    /// as no service's is, and no service takes it for a sign that its old ids are adopted.
    fn begin_commands_book(&mut self) -> bool {
        let is_begun = self.reader.books_memos().is_some_and(|it| self.reader.is_adopted(it));
        let must_begin = self.reader.is_command && !is_begun && !self.reader.preparation.has_probed;
        if must_begin {
            self.probe(Purpose::Probes);
        }
        must_begin
    }

    /// True once their records show them bound. Until then, one may have had a book of its own.
    fn bind_accounts(&mut self) -> bool {
        let is_unbound = |it: &Address| {
            self.reader.can_bind(*it) && self.reader.record(*it).is_some_and(|it| it.book.is_none())
        };
        let unbound: Vec<_> =
            self.reader.accounts.signers.iter().map(|it| it.address).filter(is_unbound).collect();
        let mut is_done = true;
        for account in unbound {
            match self.reader.preparation.bound.contains(&account) {
                true if mutant("wallet-pays-once-it-has-bound") => continue,
                true => self.reader.accounts.want_record(account),
                false => self.launch_link(Some(account), None, Purpose::Chore, |_| {}),
            }
            is_done = false;
        }
        is_done
    }

    /// Sees to it that nothing which an older wallet has signed can still pay an id. True once that
    /// holds, or will with what is on its way.
    fn end_earmarks(&mut self) -> io::Result<bool> {
        let mut is_done = true;
        let sources = self
            .reader
            .sources
            .iter()
            .map(|it| it.0)
            .filter(|it| self.reader.minds_earmarks_of(*it));
        for Scope { account, .. } in sources.filter_map(Source::scope).collect::<Vec<_>>() {
            let source = Source::Memos(self.reader.scope(account));
            let progress = &self.reader.sources[source];
            let has_unspent = progress.memos.earmarks.values().any(|it| it.fate == Fate::Unspent);
            let may_have_more = progress.memos.awaits_entries() || progress.gone_until_ms.is_some();
            // The adopter may have been a thief, who spent nothing, and only whole memos would show that.
            let may_be_unswept = progress.gone_until_ms.is_some()
                && !progress.is_swept
                && self.reader.has_key_of(account)
                && !mutant("wallet-trusts-the-adopters-sweep");
            let needs_sweep = has_unspent
                || may_be_unswept
                || self.reader.awaits_own_sweep(source)
                || (may_have_more && !self.reader.is_adopted(source));
            if !needs_sweep || !self.reader.owns(account) {
                self.stop_earmarked(source)?;
            } else if !self.reader.has_key_of(account) {
                self.reader.preparation.bar = Some(Bar::Key(account));
                is_done = false;
            } else if !self.reader.preparation.swept.contains(&account) {
                is_done = false;
                self.sweep(account);
            } else if has_unspent {
                // If they are still unspent after that, the listing has left them out.
                self.reader.preparation.swept.remove(&account);
                self.reader.preparation.unread.push((source, false));
                self.reader.stage = Stage::ReadingListed;
                return Ok(false);
            }
        }
        Ok(is_done)
    }

    /// No sweep has ended these, so the wallet cannot know what becomes of their ids.
    fn stop_earmarked(&mut self, source: Source) -> io::Result<()> {
        let earmarks = self.reader.sources[source].memos.earmarks.clone();
        for (entry, earmark) in earmarks.into_iter().filter(|it| it.1.is_live()) {
            let hopes = earmark.fate == Fate::Unknown && mutant("wallet-takes-unseen-for-spent");
            if hopes || self.reader.cache.record(earmark.id)?.is_some() {
                self.reader
                    .sources
                    .edit(source)
                    .memos
                    .earmarks
                    .insert(entry, Earmark { fate: Fate::Over, ..earmark });
            } else {
                let note = Note::Unpaid(earmark.id, Unpaid::Stopped);
                self.launch_link(None, Some(note), Purpose::Chore, |_| {});
            }
        }
        Ok(())
    }

    /// Spends all of the account's entries, as any may be earmarked.
    fn sweep(&mut self, account: Address) {
        let pocket = Pocket::of_coin(account);
        if self.payer.purse(pocket).decided == 0 {
            self.payer.purse(pocket).also_needed = u128::MAX;
            let next = self.payer.purse(pocket).fresh + 1;
            return self.payer.want_listing(pocket, next);
        }
        self.payer.purse(pocket).also_needed = 0;
        let mut is_left = self.payer.purse(pocket).entries() > 0;
        while is_left {
            if !self.merge(pocket) {
                return;
            }
            is_left = self.payer.purse(pocket).entries() > 1;
        }
        self.reader.preparation.swept.insert(account);
    }

    /// True if none is left to link.
    fn link_earlier_formers(&mut self) -> bool {
        let Some(book) = self.reader.memory.book.filter(|it| !self.reader.has_begun(*it)) else {
            return true;
        };
        let known = &self.reader.memory.earlier_formers;
        let facts = self.reader.facts.earlier_formers.iter().map(|it| Fact::former(*it));
        let facts = facts.filter(|it| known.len() < MAX_FACTS && !known.contains(&(*it, book)));
        for fact in BTreeSet::from_iter(facts.take(self.payer.flights.room())) {
            self.launch_link(None, Some(fact.note()), Purpose::Chore, |_| {});
        }
        self.payer.flights.is_empty()
    }
}
