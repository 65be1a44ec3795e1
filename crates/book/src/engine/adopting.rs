//! The links that a wallet makes before it pays: they adopt what it lists, and bind its accounts.

use std::collections::BTreeSet;
use std::io;

use headwater_format::{Address, TransferId};
use headwater_mutants::mutant;

use super::{Engine, Stage};
use crate::flights::Purpose;
use crate::old::{Earmark, Fate};
use crate::*;

impl<R: Rows> Engine<R> {
    /// Whether the book takes in all that has been read of it.
    pub(super) fn is_adopted(&self, source: Source) -> bool {
        self.sources.get(source).is_some_and(|it| it.is_covered)
            && self.sources.is_reached(source, |it, _| Some(it) == self.book(), |_| true)
    }

    /// Whether the book takes in all that this wallet lists of other heads, whoever has linked that.
    pub fn has_adopted_other_heads(&self) -> bool {
        self.has_adopted(|of| of.head != self.head())
    }

    /// Whether it takes in all that this wallet lists.
    pub fn has_adopted_all(&self) -> bool {
        self.has_adopted(|_| true)
    }

    fn has_adopted(&self, is_meant: impl Fn(Scope) -> bool) -> bool {
        let mut meant = self.listed().filter(|it| it.scope().is_some_and(&is_meant));
        self.knows_all() && meant.all(|it| self.is_adopted(it) || self.adoption_of(it).is_none())
    }

    /// Takes one step at a time. True once nothing is left that this wallet could do.
    pub(super) fn adopt_all(&mut self) -> io::Result<bool> {
        if !self.flights.is_empty() || !self.accounts.has_all_records() {
            return Ok(false);
        }
        if self.list_senders() {
            self.prepare_again();
            return Ok(false);
        }
        self.preparation.bar = self.bar_in_memos().or(self.preparation.bar);
        if self.is_settled() || self.stands_by || self.preparation.bar.is_some() {
            if self.is_settled() && self.preparation.bar.is_none() {
                (self.may_have_forgotten, self.memory.has_ended) = (false, true);
            }
            return Ok(self.is_settled() || self.has_fresh_records());
        }
        if !self.can_link() || self.begin_commands_book() {
            return Ok(false);
        }
        if !self.link_earlier_formers() || !self.end_earmarks()? || !self.flights.is_empty() {
            return Ok(false);
        }
        for account in self.preparation.swept.clone() {
            self.sources.edit(Source::Memos(self.scope(account))).is_swept = true;
        }
        // First the books, as they may have adopted the rest.
        let mut adoptions: Vec<_> =
            self.listed().filter_map(|it| Some((it, self.adoption_of(it)?))).collect();
        // Its own memos go last, which shows a command that all of a service's are adopted.
        adoptions.sort_by_key(|it| Some(it.0) == self.books_memos());
        let has_book = adoptions.iter().any(|it| matches!(it.0, Source::Book(_)));
        for (source, note) in
            adoptions.iter().filter(|it| has_book == matches!(it.0, Source::Book(_)))
        {
            // A gap that hides this link must reach past all that it adopts.
            if self.awaits_clock(self.sources[*source].time_ms.max(self.memory.earlier_settled_ms))
            {
                return Ok(false);
            }
            let own = source.scope().map(|it| it.account).filter(|it| self.can_bind(*it));
            self.launch_link(own, Some(*note), Purpose::Chore, |_| {});
        }
        if !adoptions.is_empty() || !self.bind_accounts() {
            return Ok(false);
        }
        if self.may_have_forgotten {
            self.probe(Purpose::Probes);
        }
        Ok(self.flights.is_empty())
    }

    /// A command is not told of earlier heads. So in a book that it begins, the first note is a nonce,
    /// as no service's is, and no service takes it for a sign that its old ids are adopted.
    fn begin_commands_book(&mut self) -> bool {
        let is_begun = self.books_memos().is_some_and(|it| self.is_adopted(it));
        let must_begin = self.is_command && !is_begun && !self.preparation.has_probed;
        if must_begin {
            self.probe(Purpose::Probes);
        }
        must_begin
    }

    fn books_memos(&self) -> Option<Source> {
        self.memory.book.map(|book| Source::Memos(self.scope(book)))
    }

    fn can_bind(&self, account: Address) -> bool {
        self.has_key_of(account) && !self.preparation.lacks_records
    }

    /// True once their records show them bound. Until then, one may have had a book of its own.
    fn bind_accounts(&mut self) -> bool {
        let is_unbound = |it: &Address| {
            self.can_bind(*it) && self.record(*it).is_some_and(|it| it.book.is_none())
        };
        let unbound: Vec<_> =
            self.accounts.signers.iter().map(|it| it.address).filter(is_unbound).collect();
        let mut is_done = true;
        for account in unbound {
            match self.preparation.bound.contains(&account) {
                true if mutant("wallet-pays-once-it-has-bound") => continue,
                true => self.accounts.want_record(account),
                false => self.launch_link(Some(account), None, Purpose::Chore, |_| {}),
            }
            is_done = false;
        }
        is_done
    }

    /// An address that is listed here is also listed in an earlier head where it has swept to another.
    /// The link that adopts it there may be gone. True if that adds one.
    fn list_senders(&mut self) -> bool {
        let memos = |of| self.sources.get(Source::Memos(of));
        let heads =
            self.sources.iter().filter_map(|(it, progress)| Some((it.scope()?.head, progress)));
        let unread: Vec<_> = heads
            .flat_map(|(head, it)| {
                it.memos.swept_in.iter().map(move |it| Scope { head, account: it.1 })
            })
            .filter(|it| {
                memos(*it).is_none() && memos(self.scope(it.account)).is_some_and(|it| it.is_listed)
            })
            .collect();
        unread.iter().for_each(|it| self.sources.edit(Source::Memos(*it)).is_listed = true);
        !unread.is_empty()
    }

    /// Whether memos show that their ids were also paid from elsewhere.
    pub(super) fn bar_in_memos(&self) -> Option<Bar> {
        let vouched = |source| match self.is_adopted(source) {
            true => self.vouched(source),
            false => Vouches::default(),
        };
        let has_all = self.books_memos().is_some_and(|it| vouched(it).accounts);
        self.sources.iter().map(|it| it.0).filter(|it| self.counts(*it)).find_map(|source| {
            let (Scope { head, account }, memos) = (source.scope()?, &self.sources[source].memos);
            let vouched = vouched(source);
            let is_unknown = |to: &&Address| {
                self.sources.get(Source::Memos(Scope { head, account: **to })).is_none()
            };
            let is_unlisted = |to: &&Address| {
                let progress = self.sources.get(Source::Memos(self.scope(**to)));
                !progress.is_some_and(|it| it.is_listed || mutant("wallet-lets-a-note-lift-a-move"))
                    && !self
                        .sources
                        .get(Source::Memos(Scope { head, account: **to }))
                        .is_some_and(|it| it.is_listed)
            };
            let moved = memos
                .moved_to
                .keys()
                .find(|to| is_unknown(to) || is_unlisted(to))
                .filter(|_| self.owns(account) && !mutant("wallet-pays-after-moving"));
            let late_memo = memos.late_services.iter().copied().find(|it| !self.is_disowned(*it));
            let is_served = (memos.is_served || late_memo.is_some())
                && self.is_command
                && !mutant("wallet-command-pays-for-a-service");
            let is_served = is_served || (self.is_command && mutant("wallet-bars-any-command"));
            let served = (is_served && !(vouched.accounts && has_all))
                .then_some(Bar::Served(account, late_memo.filter(|_| !memos.is_served)));
            // One sweep can take many transfers.
            let is_stranger = |from: &Address| {
                memos.swept_in.iter().any(|it| it.1 == *from && self.is_disowned(it.0))
            };
            let mut swept_in = memos.swept_in.iter().filter(|_| !vouched.formers);
            let unlisted = swept_in
                .find(|(_, from)| is_unknown(&from) && !is_stranger(from))
                .map(|&(sweep, from)| Bar::UnlistedFormer(from, sweep));
            moved.map(|to| Bar::Moved(*to)).or(served).or(unlisted)
        })
    }

    /// What the adoptions that are not disowned vouch for between them.
    fn vouched(&self, source: Source) -> Vouches {
        let progress = &self.sources[source];
        let counts = |link| !self.is_disowned(link) || mutant("wallet-keeps-disowned-vouches");
        let has_only_own = progress.adopted_by.values().flatten().all(|it| counts(*it));
        let unnamed = if has_only_own { progress.unnamed_vouches } else { Vouches::default() };
        progress.vouches.iter().filter(|it| counts(it.0)).fold(unnamed, |all, it| all.with(it.1))
    }

    /// The note that the book lacks for this source.
    fn adoption_of(&self, source: Source) -> Option<Note> {
        let progress = &self.sources[source];
        // A thief may have been first to adopt it. Others who disown that link need one of the firm's.
        let is_by_firm = self.sources.is_reached(
            source,
            |it, _| Some(it) == self.book(),
            |it| !self.is_disowned(it),
        ) || mutant("wallet-rests-on-disowned-links");
        let is_adopted = (self.is_adopted(source) && is_by_firm) || mutant("wallet-adopts-nothing");
        match source {
            Source::Book(of) if Some(source) != self.book() && !is_adopted => {
                let is_whole = (progress.is_read && progress.gone_until_ms.is_none())
                    || of.head == self.head();
                let last = is_whole.then_some(progress.position.last);
                (last != Some(TransferId::default())).then_some(Note::Book { of, last })
            }
            Source::Memos(of) => {
                let heir = progress.listed_heir.map(|it| self.present(it));
                let lacks_heir = heir.is_some_and(|it| {
                    self.owns(it) && it != of.account && it == self.present(of.account)
                }) && !self.has_true_heir(of);
                let vouched = self.vouched(source);
                // A reader who was not shown a sweep away would believe a thief before it could check.
                let has_moved = !progress.memos.moved_to.is_empty();
                let is_whole = progress.is_read && !progress.memos.has_skipped && !has_moved;
                let digest = is_whole.then_some(progress.memos.digest);
                let vouches = Vouches {
                    accounts: !self.is_command,
                    formers: progress.gone_until_ms.is_none(),
                };
                let knows_more = lacks_heir || vouched.with(vouches) != vouched;
                // Reading that link shows whether an earmark was paid before the sweep.
                let knows_more = knows_more || self.awaits_own_sweep(source);
                let is_due = !is_adopted || (knows_more && !mutant("wallet-adopts-nothing"));
                // A note with no heir says that its writer has the address's key.
                let heir = heir.or(progress.heir.filter(|_| !self.owns(of.account)));
                is_due.then_some(Note::Memos { of, heir, digest, vouches })
            }
            _ => None,
        }
    }

    /// An adopter may have known less, so this wallet also minds what it does not list.
    fn minds_earmarks_of(&self, source: Source) -> bool {
        let is_adopted = || self.is_adopted(source) && !mutant("wallet-minds-only-what-it-lists");
        matches!(source, Source::Memos(of) if of.head == self.head())
            && (self.sources[source].is_listed || is_adopted())
            && !mutant("wallet-leaves-earmarks")
    }

    pub(super) fn has_live_earmarks(&self, source: Source) -> bool {
        self.sources[source].memos.earmarks.values().any(Earmark::is_live)
            && self.minds_earmarks_of(source)
    }

    /// One of its accounts may have an earmarked entry left. Another adopter may have been a thief, who
    /// spent nothing.
    pub(super) fn awaits_own_sweep(&self, source: Source) -> bool {
        let progress = &self.sources[source];
        self.minds_earmarks_of(source)
            && source.scope().is_some_and(|it| self.owns(it.account))
            && progress.listed_heir.is_none()
            && progress.memos.earmarks.values().any(|it| it.fate == Fate::Unknown)
            && !mutant("wallet-lets-an-adopter-end-its-earmarks")
    }

    pub(super) fn earmarked_ids(&self) -> BTreeSet<IdHash> {
        let accounts = self.accounts.signers.iter().map(|it| Source::Memos(self.scope(it.address)));
        let earmarks = accounts.flat_map(|it| self.sources[it].memos.earmarks.values());
        let counts = !self.is_settled() && !mutant("wallet-tells-links-of-earmarked-ids");
        earmarks.filter(|it| counts && it.fate == Fate::Unspent).map(|it| it.id).collect()
    }

    /// Only a thief links such an id, whose payment may be saved unseen.
    pub(super) fn may_yet_be_paid(&self, key: IdHash, record: &Record) -> bool {
        matches!(record.origin, Origin::Link { .. })
            && !record.is_confirmed
            && self.preparation.earmarked.contains(&key)
    }

    /// Sees to it that nothing which an older wallet has signed can still pay an id. True once that
    /// holds, or will with what is on its way.
    fn end_earmarks(&mut self) -> io::Result<bool> {
        let mut is_done = true;
        let sources = self.sources.iter().map(|it| it.0).filter(|it| self.minds_earmarks_of(*it));
        for Scope { account, .. } in sources.filter_map(Source::scope).collect::<Vec<_>>() {
            let source = Source::Memos(self.scope(account));
            let progress = &self.sources[source];
            let has_unspent = progress.memos.earmarks.values().any(|it| it.fate == Fate::Unspent);
            let may_have_more = progress.memos.awaits_entries() || progress.gone_until_ms.is_some();
            // The adopter may have been a thief, who spent nothing, and only whole memos would show that.
            let may_be_unswept = progress.gone_until_ms.is_some()
                && !progress.is_swept
                && self.has_key_of(account)
                && !mutant("wallet-trusts-the-adopters-sweep");
            let needs_sweep = has_unspent
                || may_be_unswept
                || self.awaits_own_sweep(source)
                || (may_have_more && !self.is_adopted(source));
            if !needs_sweep || !self.owns(account) {
                self.stop_earmarked(source)?;
            } else if !self.has_key_of(account) {
                self.preparation.bar = Some(Bar::Key(account));
                is_done = false;
            } else if !self.preparation.swept.contains(&account) {
                is_done = false;
                self.sweep(account);
            } else if has_unspent {
                // If they are still unspent after that, the listing has left them out.
                self.preparation.swept.remove(&account);
                self.preparation.unread.push((source, false));
                self.stage = Stage::ReadingListed;
                return Ok(false);
            }
        }
        Ok(is_done)
    }

    /// No sweep has ended these, so the wallet cannot know what becomes of their ids.
    fn stop_earmarked(&mut self, source: Source) -> io::Result<()> {
        let earmarks = self.sources[source].memos.earmarks.clone();
        for (entry, earmark) in earmarks.into_iter().filter(|it| it.1.is_live()) {
            let hopes = earmark.fate == Fate::Unknown && mutant("wallet-takes-unseen-for-spent");
            if hopes || self.cache.record(earmark.id)?.is_some() {
                self.sources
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
        if self.purse(pocket).decided == 0 {
            self.purse(pocket).also_needed = u128::MAX;
            let next = self.purse(pocket).fresh + 1;
            return self.want_listing(pocket, next);
        }
        self.purse(pocket).also_needed = 0;
        let mut is_left = self.purse(pocket).entries() > 0;
        while is_left {
            if !self.merge(pocket) {
                return;
            }
            is_left = self.purse(pocket).entries() > 1;
        }
        self.preparation.swept.insert(account);
    }
}
