//! Where a gap truly ends. Another firm's member may hide the first links that it keeps, so a gap
//! lasts until the first that it shows, unless the rounds before that are read.
//!
//! Those can be all of the head's traffic for days. So they are read backwards, and only as far as
//! the date of an id that they put in doubt.

use std::collections::BTreeMap;
use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use super::Reader;
use super::preparing::Stage;
use crate::*;

const ROUNDS_IN_A_PAGE: u64 = 64;

/// It is not kept, as each start asks for its gaps again.
#[derive(Default)]
pub struct UnreadRounds {
    books: BTreeMap<Address, Stretch>,
    asked: Option<(Address, u64, u64)>,
}

/// The wallet lacks no link of its book after the round `last`.
struct Stretch {
    first: u64,
    last: u64,
    /// The time of the first, before which no reading ends the gap.
    first_ms: u64,
    /// The earliest date that waits.
    wanted_ms: Option<u64>,
}

impl<R: Rows> Reader<R> {
    /// A page has a gap, and shows all links from the round `shown_from` on.
    pub(super) fn note_unread_rounds(
        &mut self,
        book: Scope,
        kept_from: Option<(u64, u64)>,
        shown_from: u64,
    ) {
        if book.head != self.head() {
            return;
        }
        let gaps = self.memory.gaps.iter().filter(|it| it.book == book.account);
        // A journal of release 0.8.0 does not know where its gaps end.
        let is_last_gap = match gaps.map(|it| it.first_kept).max() {
            Some(end) => end <= shown_from,
            None => self.sources[Source::Book(book)].whole.is_none(),
        };
        self.unread_rounds.books.remove(&book.account);
        if let Some((first, first_ms)) = kept_from.filter(|it| is_last_gap && it.0 < shown_from) {
            let stretch = Stretch { first, last: shown_from - 1, first_ms, wanted_ms: None };
            self.unread_rounds.books.insert(book.account, stretch);
            // Pending orders must not be given up before it is read.
            self.stage = self.stage.min(Stage::Adopting);
        }
    }

    /// Whether the rounds that are unread may yet show that an id of this date cannot have ended in a
    /// gap. It then has them read.
    pub(crate) fn awaits_rounds(&mut self, created_at_ms: Option<u64>) -> bool {
        let (head, mut waits) = (self.head(), false);
        for (&account, stretch) in &mut self.unread_rounds.books {
            let until_ms = self.sources[Source::Book(Scope { head, account })].gone_until_ms;
            if Some(stretch.first_ms) < created_at_ms && created_at_ms <= until_ms {
                stretch.wanted_ms = stretch.wanted_ms.into_iter().chain(created_at_ms).min();
                waits = true;
            }
        }
        waits
    }

    pub(crate) fn has_unread_rounds(&self) -> bool {
        !self.unread_rounds.books.is_empty() && !mutant("wallet-reads-no-rounds-after-a-gap")
    }

    pub(crate) fn request_awaits_rounds(
        &mut self,
        key: IdHash,
        request: &Request,
    ) -> io::Result<bool> {
        if !self.has_unread_rounds() || self.doubt(request.created_at_ms).is_none() {
            return Ok(false);
        }
        let is_told = self.cache.record(key)?.is_some_and(|it| it.is_confirmed);
        Ok(!is_told && self.awaits_rounds(self.first_date(key, request)?))
    }

    pub(crate) fn ask_for_rounds(&mut self) {
        let UnreadRounds { books, asked: None } = &self.unread_rounds else { return };
        let is_wanted = |(account, stretch): &(&Address, &Stretch)| {
            let until_ms = self.sources[Source::Book(self.scope(**account))].gone_until_ms;
            stretch.wanted_ms.is_some() && stretch.wanted_ms <= until_ms
        };
        if let Some((&book, &Stretch { first, last, .. })) = books.iter().find(is_wanted) {
            let first = first.max(last.saturating_sub(ROUNDS_IN_A_PAGE - 1));
            self.unread_rounds.asked = Some((book, first, last));
            self.questions.push(Question::Rounds { book, first, last });
        }
    }

    pub(crate) fn on_rounds(&mut self, has_link: bool, until_ms: Option<u64>) {
        let UnreadRounds { books, asked } = &mut self.unread_rounds;
        let Some((book, first, last)) = asked.take() else { return };
        // A later gap may have taken its place.
        let Some(stretch) = books.get_mut(&book).filter(|it| it.last == last) else { return };
        if has_link || until_ms.is_none() || first <= stretch.first {
            books.remove(&book);
        } else {
            stretch.last = first - 1;
        }
        let source = Source::Book(self.scope(book));
        if until_ms.is_some() {
            self.set_gone(source, self.sources[source].gone_until_ms.min(until_ms));
        }
    }
}
