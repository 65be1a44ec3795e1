//! What the book has adopted, and what it has yet to.

use std::collections::BTreeSet;

use headwater_format::{Address, TransferId};
use headwater_mutants::mutant;

use super::Reader;
use crate::old::{Earmark, Fate};
use crate::*;

/// The wallet's clock may be this far behind the head's.
const CLOCK_MARGIN_MS: u64 = 5000;

impl<R: Rows> Reader<R> {
    /// Whether the book takes in all that has been read of it.
    pub(crate) fn is_adopted(&self, source: Source) -> bool {
        self.sources.get(source).is_some_and(|it| it.is_covered)
            && self.sources.is_reached(source, |it, _| Some(it) == self.book(), |_| true)
    }

    /// Whether the book takes in all that this wallet lists, whoever has linked that.
    pub fn has_adopted_all(&self) -> bool {
        let mut listed = self.listed().filter(|it| it.scope().is_some());
        self.knows_all() && listed.all(|it| self.is_adopted(it) || self.adoption_of(it).is_none())
    }

    pub(crate) fn books_memos(&self) -> Option<Source> {
        self.memory.book.map(|book| Source::Memos(self.scope(book)))
    }

    pub(crate) fn can_bind(&self, account: Address) -> bool {
        let has_left = self.stays.has_left(account) && !mutant("wallet-binds-an-owner-that-left");
        self.has_key_of(account) && !self.preparation.lacks_records && !has_left
    }

    /// An address that is listed here is also listed in an earlier head where it has swept to another.
    /// The link that adopts it there may be gone. True if that adds one.
    pub(crate) fn list_senders(&mut self) -> bool {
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
    pub(crate) fn bar_in_memos(&self) -> Option<Bar> {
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
    pub(crate) fn adoption_of(&self, source: Source) -> Option<Note> {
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
    pub(crate) fn minds_earmarks_of(&self, source: Source) -> bool {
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
    pub(crate) fn awaits_own_sweep(&self, source: Source) -> bool {
        let progress = &self.sources[source];
        self.minds_earmarks_of(source)
            && source.scope().is_some_and(|it| self.owns(it.account))
            && progress.listed_heir.is_none()
            && progress.memos.earmarks.values().any(|it| it.fate == Fate::Unknown)
            && !mutant("wallet-lets-an-adopter-end-its-earmarks")
    }

    pub(crate) fn earmarked_ids(&self) -> BTreeSet<IdHash> {
        let accounts = self.accounts.signers.iter().map(|it| Source::Memos(self.scope(it.address)));
        let earmarks = accounts.flat_map(|it| self.sources[it].memos.earmarks.values());
        let counts = !self.is_settled() && !mutant("wallet-tells-links-of-earmarked-ids");
        earmarks.filter(|it| counts && it.fate == Fate::Unspent).map(|it| it.id).collect()
    }

    /// A thief may have made this link for an id that has ended unseen: by an earmarked entry, in the
    /// book of an account that was not bound, or in something that a later link adopts.
    pub(super) fn may_yet_be_paid(&self, key: IdHash, record: &Record) -> bool {
        record.is_link()
            && !record.is_confirmed
            && (self.preparation.earmarked.contains(&key)
                || self.may_miss_a_book(record)
                || self.may_be_shown_the_past())
    }

    /// For a service, before its first poll.
    pub(crate) fn note_start(&mut self, wall_ms: u64) {
        self.unproven_start_ms = self.may_have_forgotten.then_some(wall_ms + CLOCK_MARGIN_MS);
    }

    /// A liar can show a new journal the book as a thief had begun it, before the firm's adoptions. A
    /// wallet that pays finds that out by a link of its own.
    fn may_be_shown_the_past(&self) -> bool {
        self.unproven_start_ms.is_some()
            && self.may_have_forgotten
            && self.only_follows()
            && !mutant("wallet-believes-an-old-view")
    }
}
