//! Reading an address's memos. The first reader must see every round, or have its own member. It
//! leaves a digest in the book, by which later ones can check any member.

use headwater_mutants::mutant;

use super::Reader;
use super::reading::Adoption;
use crate::old::Fate;
use crate::*;

impl<R: Rows> Reader<R> {
    /// By the user's word, the address had no key through this snapshot.
    fn since(&self, of: Scope) -> u64 {
        let signer =
            self.accounts.signer(self.present(of.account)).filter(|_| of.head == self.head());
        signer.map_or(0, |it| if it.address == of.account { it.since } else { it.former_since })
    }

    /// Only the first adoption's, as a later one may be a thief's.
    fn expected_digest(&self) -> Option<Digest> {
        let frame = self.reading.stack.last()?;
        let Adoption { link, note, .. } = frame.adoption?;
        let mut books = self.sources.iter().take_while(|it| matches!(it.0, Source::Book(_)));
        let is_first = self.sources[frame.source].adopted_by.is_empty()
            && books.all(|it| it.1.whole.is_none());
        let is_first = is_first || mutant("wallet-believes-any-digest");
        // Hearsay may be of payments with no memo.
        let counts = is_first && !self.is_disowned(link) && !self.memory.has_hearsay;
        match note? {
            Note::Memos { digest, .. } => digest.filter(|_| counts),
            _ => None,
        }
    }

    pub(crate) fn can_check(&self, of: Scope) -> bool {
        let memos = &self.sources[Source::Memos(of)].memos;
        let has_all = memos.is_unchecked || !memos.has_skipped;
        (self.expected_digest().is_some() && has_all) || mutant("wallet-skims-at-any-member")
    }

    pub(super) fn question_for_spends(&mut self, of: Scope) -> Question {
        let first =
            if self.frame().is_retry { 1 } else { self.sources[Source::Memos(of)].through + 1 };
        Question::Spends { of, first, since: self.since(of), can_check: self.can_check(of) }
    }

    /// False if it needs another page.
    pub(super) fn end_memos_if_read(&mut self, of: Scope) -> bool {
        let source = Source::Memos(of);
        let (progress, links_from) =
            (&self.sources[source], self.status.and_then(|it| it.links_from));
        let has_all = match of.head == self.head() {
            true => {
                links_from.is_some_and(|it| it <= progress.through + 1)
                    && !progress.memos.awaits_entries()
            }
            false => progress.is_read,
        };
        let is_read = has_all && !self.frame().is_retry;
        if is_read {
            self.end_memos(of);
        }
        is_read
    }

    pub(crate) fn end_memos(&mut self, of: Scope) {
        let (source, expected) = (Source::Memos(of), self.expected_digest());
        let is_adopted = self.adopted_by_snapshot(of).is_some();
        let note = self.frame().adoption.and_then(|it| it.note);
        let is_unswept = self.awaits_own_sweep(source) && !self.sources[source].is_swept;
        let progress = self.sources.edit(source);
        let is_borne_out = Some(progress.memos.digest) == expected;
        if progress.memos.is_unchecked
            && !is_borne_out
            && !mutant("wallet-ignores-digests")
            && !mutant("wallet-skims-at-any-member")
        {
            self.rewind_memos(source);
            if let Some(Adoption { note: Some(Note::Memos { digest, .. }), .. }) =
                &mut self.frame().adoption
            {
                *digest = None;
            }
            return;
        }
        (progress.is_read, progress.memos.is_unchecked) = (true, false);
        if is_adopted {
            // An adopter with the key has spent all that was left, and this reading has passed that.
            let had_key =
                progress.was_account || matches!(note, Some(Note::Memos { heir: None, .. }));
            if had_key && progress.listed_heir.is_none() && !is_unswept {
                progress.memos.change_fates(Fate::Unknown, Fate::Over);
            }
            progress
                .memos
                .earmarks
                .retain(|_, it| it.fate != Fate::Over || !mutant("wallet-drops-old-earmarks"));
            progress.memos.held = None;
        }
        if is_borne_out {
            progress.memos.has_skipped = false;
            self.set_gone(source, None);
        }
        self.frame().is_done = true;
    }

    pub(crate) fn rewind_memos(&mut self, source: Source) {
        let progress = self.sources.edit(source);
        (progress.through, progress.is_read, progress.is_unfinished) = (0, false, true);
        self.memory.reopen();
        progress.memos.rewind();
        self.set_gone(source, None);
    }

    /// A snapshot of their head by which the memos had been adopted.
    fn adopted_by_snapshot(&mut self, of: Scope) -> Option<u64> {
        let adoption = self.frame().adoption.filter(|it| it.by.head == of.head);
        let is_adopted = of.head == self.head() && self.is_adopted(Source::Memos(of));
        adoption.map(|it| it.snapshot).or(is_adopted.then(|| self.read_through()))
    }

    /// Whether no memo can follow this snapshot, and it is not before any that the wallet knows saved.
    pub(crate) fn is_past_memos(&mut self, of: Scope, through: u64) -> bool {
        let Some(status) = self.status.filter(|_| of.head == self.head()) else { return true };
        let adopted_in = self.adopted_by_snapshot(of);
        let end = status.settled.or(status.links_from.map(|it| it.saturating_sub(1)));
        let end = end.or(mutant("wallet-reads-memos-too-early").then_some(0));
        end.is_some_and(|end| through >= end.max(adopted_in.unwrap_or(0)))
    }

    /// History is gone through that snapshot.
    pub(crate) fn skip_memos(&mut self, of: Scope, through: u64, until_ms: u64) {
        let source = Source::Memos(of);
        // A new wallet takes no `since` for this, as one may be left over from another head.
        let book = self.book().and_then(|it| self.sources.get(it));
        if through <= self.since(of).min(book.map_or(0, |it| it.position.snapshot)) {
            return;
        }

        let progress = self.sources.edit(source);
        let memos = &mut progress.memos;
        memos.skip(through);
        memos.held = memos.held.take().filter(|_| !memos.has_lost_held);
        let is_known = through <= memos.known_through
            || (memos.held.is_some() && mutant("wallet-assumes-no-spender"));
        let gone = if is_known { memos.lacked_until_ms } else { Some(until_ms) };
        let gone = gone.max(progress.gone_until_ms.filter(|it| *it != u64::MAX));
        self.set_gone(source, gone);
    }

    /// Entries that outlast history that is gone show that no wallet paid from the address in it.
    pub(crate) fn note_held_entries(&mut self, of: Scope, spend: &Spend) {
        let memos = &mut self.sources.edit(Source::Memos(of)).memos;
        let Some(held) = memos.held.as_mut().filter(|it| !it.is_empty()) else { return };
        for input in &spend.inputs {
            memos.has_lost_held |= held.remove(input);
        }
        if held.is_empty() {
            memos.held = None;
            let (source, lacked_until_ms) = (Source::Memos(of), memos.lacked_until_ms);
            self.set_gone(source, self.sources[source].gone_until_ms.min(lacked_until_ms));
        }
    }
}
