//! Tells whom a new round concerns, so that one look at it serves all the readers who wait.

use headwater_format::Address;

use crate::history::Key;
use crate::scan::Sieve;
use crate::{Database, Party};

/// Stands for what a feed shows. Two feeds may, very seldom, share one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Topic(u64);

impl Database {
    /// A round with none of these has no movement of `party`. [`Party::Everyone`] has none to give.
    pub fn topics_of_party(&self, party: Party) -> Vec<Topic> {
        party.keys().into_iter().map(|key| Topic(self.history().hash_of(key))).collect()
    }

    pub fn topic_of_book(&self, book: Address) -> Topic {
        Topic(self.history().hash_of(Key::Book(book)))
    }

    /// None unless the log can give that certified round.
    pub fn topics_in(&self, number: u64) -> Option<impl Iterator<Item = Topic> + use<>> {
        Some(self.logged_postings(number)?.into_iter().map(|posting| Topic(posting.hash)))
    }
}
