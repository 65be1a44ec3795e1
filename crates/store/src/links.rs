//! A book's links, in order. The index leads to its slices, so others' traffic costs it nothing.

use headwater_api::{MAX_LINKS, SavedLink};
use headwater_format::{Address, AppliedTransfer, EntryId, PublicKey, encoded_len};

use crate::history::Key;
use crate::movement::Walk;
use crate::scan::{Bounds, Sieve};
use crate::{Cursor, Database, HistoryError, Horizon};

const PAGE_BYTES: usize = 4 << 20;
/// Enough for a full page of a book that has one in fifty of the head's transfers.
const WORK_TRANSFERS: usize = 500_000;

/// Where in a book to go on reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Bookmark {
    pub snapshot: u64,
    /// If given, that snapshot's links are passed over until one spends this tip.
    pub tip: Option<EntryId>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LinkPage {
    pub links: Vec<SavedLink>,
    /// The book has no other link before this snapshot.
    pub next: u64,
}

struct Book {
    book: Address,
    awaited: Option<EntryId>,
}

impl Database {
    /// The place of the link that spent a book's `tip`, up to snapshot `at.saved`. None if there is
    /// no such link, and an error if a hole in history could hide it.
    pub fn link_at(&self, tip: EntryId, at: Horizon) -> Result<Option<Bookmark>, HistoryError> {
        let (link, whole_from, awaits_part) = self.search(at, |search| {
            Ok((search.spender(tip)?, search.whole_from(), search.awaits_part()))
        })?;
        match link {
            Some(link) => Ok(Some(Bookmark { snapshot: link.snapshot, tip: Some(tip) })),
            None if awaits_part => Err(HistoryError::NotHereYet),
            None if whole_from > 1 => Err(self.lack_of(whole_from - 1)),
            None => Ok(None),
        }
    }

    /// At most `limit` links from there on, up to snapshot `at.saved`. A page ends before any hole
    /// in history, and one that would start in a hole is an error.
    pub fn links(
        &self,
        book: Address,
        from: Bookmark,
        limit: usize,
        at: Horizon,
    ) -> Result<LinkPage, HistoryError> {
        let bounds = Bounds {
            items: limit.clamp(1, MAX_LINKS),
            weight: PAGE_BYTES,
            work: WORK_TRANSFERS,
            old_reads: u64::MAX,
        };
        let sieve = Book { book, awaited: from.tip };
        let (links, next) = self.scan(sieve, Cursor::start_of(from.snapshot), bounds, at)?;
        Ok(LinkPage { links, next: next.snapshot })
    }
}

impl Sieve for Book {
    type Item = SavedLink;

    fn keys(&self) -> Vec<Key> {
        vec![Key::Book(self.book)]
    }

    fn telltale(&self) -> Option<PublicKey> {
        Some(self.book.account.unwrap_or(self.book.owner))
    }

    fn sift(
        &mut self,
        mut walk: Walk,
        _is_first_slice: bool,
        transfers: Vec<AppliedTransfer>,
    ) -> Vec<(Cursor, SavedLink)> {
        let mut found = Vec::new();
        for applied in transfers {
            let (cursor, first_withdrawal) = walk.pass(&applied);
            let body = applied.transfer.body;
            self.awaited.take_if(|tip| body.inputs.first() == Some(tip));
            if self.awaited.is_none() && body.link().is_some_and(|link| link.book == self.book) {
                let (snapshot, time_ms) = (cursor.snapshot, walk.time_ms());
                found.push((cursor, SavedLink { snapshot, time_ms, first_withdrawal, body }));
            }
        }
        found
    }

    fn weight(link: &SavedLink) -> usize {
        encoded_len(link)
    }
}
