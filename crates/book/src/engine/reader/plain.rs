//! The short path of an ending that nothing puts in doubt. A test holds it to the long one.

use std::io;

use headwater_format::TransferId;

use super::Reader;
use crate::memory::Position;
use crate::*;

impl<R: Rows> Reader<R> {
    /// Whether this link of the wallet's own is surely the first ending of its id.
    pub(crate) fn is_beyond_doubt(&self, key: IdHash, link: TransferId) -> io::Result<bool> {
        Ok(self.knows_all()
            && self.gone_until_ms().is_none()
            && self.memory.earlier_settled_ms == 0
            && self.memory.told_early.is_empty()
            && self.preparation.earmarked.is_empty()
            && !(self.preparation.is_book_unfinished || self.is_command || self.is_disowned(link))
            && self.cache.lacks(key)?)
    }

    /// That link is the book's next, and pays the order.
    pub(crate) fn end_beyond_doubt(
        &mut self,
        book: Source,
        (key, id, order): (IdHash, String, Option<Order>),
        link: TransferId,
        snapshot: u64,
    ) -> Report {
        let progress = self.sources.edit(book);
        let spot = progress.pass(Position { last: link, snapshot });
        progress.turn = snapshot;
        progress.first_ending = Some(progress.first_ending.unwrap_or(snapshot).min(snapshot));
        let (ending, snapshot) = (Ending::Saved(link), Some(snapshot));
        let record =
            Record::new(ending, snapshot, Origin::Link { turn: progress.turn, is_own: true });
        let record = Record { id: Some(id), order, spot, is_confirmed: true, ..record };
        self.cache.add_first(key, &record);
        let state = State::Ended { ending, snapshot, payout: None };
        Report {
            order: record.order,
            former: None,
            head: None,
            state,
            is_unlisted: false,
            other_payments: Vec::new(),
        }
    }
}
