//! Which of the book's [`Fact`]s count.

use headwater_format::Address;

use super::Reader;
use crate::memory::{MAX_FACTS, Progress};
use crate::*;

#[derive(Default)]
pub struct Facts {
    /// By the journal's own word.
    pub earlier_formers: Vec<Address>,
}

impl<R: Rows> Reader<R> {
    /// Call it before the first poll.
    pub fn set_earlier_formers(&mut self, addresses: Vec<Address>) {
        self.facts.earlier_formers = addresses;
    }

    /// Whether the address was given up before this head, so that whoever uses it here is a thief.
    pub fn is_earlier_former(&self, address: Address) -> bool {
        let books_naming = |address| {
            let fact = Fact::former(address);
            self.memory.earlier_formers.iter().filter(move |it| it.0 == fact).map(|it| it.1)
        };
        let is_firms = |book| {
            self.owns(book)
                || (book != address
                    && self.owns(self.present(book))
                    && !books_naming(book).any(|it| self.owns(it)))
        };
        self.facts.earlier_formers.contains(&address) || books_naming(address).any(is_firms)
    }

    pub(super) fn note_fact(&mut self, source: Source, note: Note) {
        let Some(book) = source.scope().filter(|it| it.head == self.head()) else { return };
        let Some(fact) = Fact::in_note(note).or_else(|| self.implied_by(book, note)) else {
            return;
        };
        let (has_begun, memory) = (self.has_begun(book.account), &mut self.memory);
        if !fact.is_reader() && !has_begun && memory.earlier_formers.len() < MAX_FACTS {
            // Later, a thief with the book's key could have an address's balance credited again.
            memory.earlier_formers.insert((fact, book.account));
        }
    }

    /// Release 0.8.0 wrote no facts. But a book that goes on from its own address's in an earlier head
    /// begins with the addresses that were former by then.
    fn implied_by(&self, book: Scope, note: Note) -> Option<Fact> {
        let Note::Memos { of, heir: Some(_), .. } = note else { return None };
        let goes_on_from = |(source, progress): (Source, &Progress)| {
            matches!(source, Source::Book(it) if it.account == book.account && it != book)
                && progress.intakes.get(&book).is_some_and(|it| it.last.is_some())
        };
        let counts = !self.has_begun(book.account) && self.sources.iter().any(goes_on_from);
        counts.then(|| Fact::former(of.account))
    }

    /// Whether a service has made its first adoptions in this book. Its own memos go last.
    pub(crate) fn has_begun(&self, book: Address) -> bool {
        let memos = self.sources.get(Source::Memos(self.scope(book)));
        memos.is_some_and(|it| {
            it.adopted_by.contains_key(&self.scope(book))
                && (it.unnamed_vouches.accounts || it.vouches.iter().any(|it| it.1.accounts))
        })
    }
}
