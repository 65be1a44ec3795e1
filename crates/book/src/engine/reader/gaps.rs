//! Where in this head's snapshots the wallet lacks history, and how far it is known to lack none.

use headwater_mutants::mutant;

use super::Reader;
use crate::memory::Gap;
use crate::*;

impl<R: Rows> Reader<R> {
    /// Call it once all is read. A gap that comes later hides nothing from before these links,
    /// unless the book's first adoptions are still to come: what those take in is older than any link.
    pub(crate) fn note_whole(&mut self) {
        let Some(book) = self.book() else { return };
        let last = self.sources[book].spot;
        let is_unfinished = self.completion_after(book, last).is_some()
            && !mutant("wallet-takes-an-unfinished-book-for-whole");
        self.preparation.is_book_unfinished = is_unfinished;
        if self.knows_all() && self.gone_until_ms().is_none() {
            self.memory.whole_through = vec![if is_unfinished { last.start() } else { last }];
        }
    }

    /// Whether the book's first adoptions may yet bring an ending, or a gap, from before this link.
    pub(super) fn awaits_adoptions(&self, source: Source, link: &Record) -> bool {
        self.preparation.is_book_unfinished && self.completion_after(source, link.spot).is_some()
    }

    /// Whether this other source lacks history from before the link. The wallet may have learnt of it
    /// only after it read that link, as when an account joins.
    pub(super) fn has_older_gap(&self, source: Source, link: &Record) -> bool {
        let progress = &self.sources[source];
        let is_older = |of: Scope| match of.head == link.head.unwrap_or(self.head()) {
            true => Some(progress.whole.map_or(0, |it| it.0.snapshot)) < link.snapshot,
            false => of.head != self.head(),
        };
        link.is_link()
            && !link.is_confirmed
            && progress.spot.source != link.spot.source
            && source.scope().is_some_and(is_older)
            && !mutant("wallet-weighs-only-the-gaps-that-it-knew")
    }

    pub(super) fn was_read_whole(&self, record: &Record) -> bool {
        let mut marks = self.memory.whole_through.iter();
        marks.any(|mark| mark.source == record.spot.source && record.spot <= *mark)
    }

    /// The first gap that a reader of [`Self::list`] meets from `place` on: the last snapshot that it
    /// can list before the gap, and the first after it.
    pub fn gap_in_list(&self, place: Place) -> Option<(u64, u64)> {
        let in_links = self.memory.gaps.iter().filter(|gap| {
            self.doubted().any(|source| source == Source::Book(self.scope(gap.book)))
        });
        let in_links = in_links.map(|gap| (gap.after, gap.first_kept));
        // A journal of 0.8.0 knows only where a book's first gap begins, and none where memos do.
        let others = self.doubted().filter_map(|source| {
            let (progress, scope) = (&self.sources[source], source.scope()?);
            let after = match source {
                _ if scope.head != self.head() => return None,
                Source::Memos(_) => Some(progress.memos.gone_through).filter(|last| *last > 0)?,
                _ if self.memory.gaps.iter().any(|gap| gap.book == scope.account) => return None,
                _ => progress.whole?.0.snapshot,
            };
            Some((after, after + 1))
        });
        in_links.chain(others).filter(|gap| place.snapshot < gap.1).min()
    }

    pub(super) fn note_gap_in_list(&mut self, book: Scope, after: u64, first_kept: u64) {
        if book.head == self.head() {
            let first_kept = first_kept.max(after + 1);
            self.memory.gaps.push(Gap { book: book.account, after, first_kept });
        }
    }
}
