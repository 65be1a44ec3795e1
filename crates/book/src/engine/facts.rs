//! Writing the book's [`Fact`]s, and which of them count.

use std::collections::BTreeSet;

use headwater_format::Address;

use super::Engine;
use crate::flights::Purpose;
use crate::memory::{MAX_FACTS, Progress};
use crate::*;

#[derive(Default)]
pub struct Facts {
    /// Those that have asked this wallet, and that the book lacked then.
    readers: BTreeSet<Fact>,
    /// By the journal's own word.
    earlier_formers: Vec<Address>,
}

impl<R: Rows> Engine<R> {
    /// Has the book note a reader. True if there is no use in waiting for that.
    pub fn enter_reader(&mut self, reader: Fact) -> bool {
        let is_entered = self.has_reader(reader);
        self.facts.readers.extend((!is_entered).then_some(reader));
        is_entered
            || matches!(self.standing(), Standing::StandingBy | Standing::Barred(_))
            || self.status.is_some_and(|it| !it.is_saving || it.settled.is_some())
    }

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

    pub fn has_reader(&self, reader: Fact) -> bool {
        self.memory.readers.contains(&reader) || self.memory.readers.len() >= MAX_FACTS
    }

    /// A link in a head that is not saving would start a stall, and so could close an idle one.
    pub(super) fn link_readers(&mut self) {
        if self.facts.readers.is_empty()
            || !self.status.is_some_and(|it| it.is_saving)
            || self.flights.has_chore()
        {
            return;
        }
        let mut readers = std::mem::take(&mut self.facts.readers);
        readers.retain(|it| !self.has_reader(*it));
        for reader in readers.iter().take(self.flights.room()) {
            self.launch_link(None, Some(reader.note()), Purpose::Chore, |_| {});
        }
        self.facts.readers = readers;
    }

    /// True if none is left to link.
    pub(super) fn link_earlier_formers(&mut self) -> bool {
        let Some(book) = self.memory.book.filter(|it| !self.has_begun(*it)) else { return true };
        let known = &self.memory.earlier_formers;
        let facts = self.facts.earlier_formers.iter().map(|it| Fact::former(*it));
        let facts = facts.filter(|it| known.len() < MAX_FACTS && !known.contains(&(*it, book)));
        for fact in BTreeSet::from_iter(facts.take(self.flights.room())) {
            self.launch_link(None, Some(fact.note()), Purpose::Chore, |_| {});
        }
        self.flights.is_empty()
    }

    pub(super) fn note_fact(&mut self, source: Source, note: Note) {
        let Some(book) = source.scope().filter(|it| it.head == self.head()) else { return };
        let Some(fact) = Fact::in_note(note).or_else(|| self.implied_by(book, note)) else {
            return;
        };
        let (has_begun, memory) = (self.has_begun(book.account), &mut self.memory);
        if fact.is_reader() {
            memory.readers.extend((memory.readers.len() < MAX_FACTS).then_some(fact));
        } else if !has_begun && memory.earlier_formers.len() < MAX_FACTS {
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
    fn has_begun(&self, book: Address) -> bool {
        let memos = self.sources.get(Source::Memos(self.scope(book)));
        memos.is_some_and(|it| {
            it.adopted_by.contains_key(&self.scope(book))
                && (it.unnamed_vouches.accounts || it.vouches.iter().any(|it| it.1.accounts))
        })
    }
}
