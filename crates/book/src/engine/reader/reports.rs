//! What callers are told of ids that have ended, and the lists of them.

use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use super::Reader;
use super::preparing::Stage;
use crate::payment::MAX_OTHER_PAYMENTS;
use crate::*;

impl<R: Rows> Reader<R> {
    pub(crate) fn needs_ledger(&self) -> bool {
        self.status.is_some_and(|it| it.needs_ledger)
    }

    /// A former address does not make it another order.
    pub(crate) fn report(&self, order: Option<Order>, state: State) -> Report {
        let former = order.as_ref().map(|it| it.from).filter(|it| self.present(*it) != *it);
        let order = order.map(|order| Order { from: self.present(order.from), ..order });
        Report { order, former, head: None, state, is_unlisted: false, other_payments: Vec::new() }
    }

    pub(crate) fn report_record(&self, record: Record) -> Report {
        let is_in_doubt = record.doubted_until_ms.and(self.gone_until_ms()).is_some()
            || self.is_contested(&record);
        // A caller who reads `stopped` must be able to see whether its payee has the money.
        let doubted = record.transfer().filter(|_| is_in_doubt);
        let others = record.other_payments().filter_map(Record::transfer);
        let other_payments = doubted.into_iter().chain(others).take(MAX_OTHER_PAYMENTS).collect();
        let record = match is_in_doubt && !mutant("wallet-believes-verdicts-after-a-gap") {
            true => Record {
                ending: Ending::Unpaid(Unpaid::Stopped),
                // A payment's may be a thief's.
                order: if record.is_paid() { None } else { record.order },
                ..record
            },
            false => record,
        };
        let Record { ending, snapshot, .. } = record;
        let state = State::Ended { ending, snapshot, payout: self.memory.payout_of(&record) };
        let is_unlisted = record.order.as_ref().is_some_and(|it| self.is_unlisted(it.from));
        Report {
            head: record.head,
            is_unlisted,
            other_payments,
            ..self.report(record.order, state)
        }
    }

    /// This head's ended ids from `first` on, as far as no other can still come before them.
    pub fn list(
        &self,
        first: Place,
        limit: usize,
    ) -> io::Result<Vec<(Place, Option<String>, Report)>> {
        let Some(last) = self.listed_through() else { return Ok(Vec::new()) };
        let found = self.cache.list(first, last, limit)?.into_iter();
        let row = |(place, it): (Place, Record)| {
            self.as_listed(place.key, it).map(|(id, report)| (place, id, report))
        };
        found.map(row).collect()
    }

    /// Where the ids of that list have ended, each with its first snapshot that ended one. Memos go by
    /// their address, and a book by its sub-account 1. None until the list has got as far as `place`.
    pub fn list_sources(&self, place: Place) -> Option<Vec<(Address, Option<u64>)>> {
        let sources = self.sources.iter().filter_map(|(source, progress)| {
            let scope = source.scope().filter(|it| it.head == self.head())?;
            let number = u32::from(matches!(source, Source::Book(_)));
            Some((scope.account.sub_account(number), Some(progress.first_ending?)))
        });
        (self.listed_through()? >= place.snapshot).then(|| sources.collect())
    }

    fn listed_through(&self) -> Option<u64> {
        let last = if self.has_ended() { u64::MAX } else { self.read_through() };
        (self.has_caught_up() || self.had_caught_up()).then_some(last)
    }

    /// Whether it did so before this start, and has no adoption half read. No member may be left to
    /// ask, and lists of withdrawals are then claimed with its reports.
    fn had_caught_up(&self) -> bool {
        let is_in_book = |source| Some(source) == self.book() || self.is_adopted(source);
        self.stage == Stage::Asking
            && !self.memory.has_hearsay
            && !self.memory.whole_through.is_empty()
            && self.sources.iter().all(|(it, read)| read.first_ending.is_none() || is_in_book(it))
    }

    /// Whether the book, as far as it is read, has this id last of its series. A series ends with its
    /// head, as no link could replace its newest after that.
    pub fn is_newest(&self, id: SeriesId) -> io::Result<Result<bool, Refusal>> {
        Ok(match self.doubt_about_token(id) {
            _ if self.is_settled() => Err(Refusal::Settled),
            _ if !self.knows_all() => Err(self.refusal_to_wait()),
            Some(until_ms) => Err(Refusal::HistoryGone { until_ms }),
            None => Ok(self.cache.newest_in_series(id)?.map(|it| it.key) == Some(id.key())),
        })
    }

    /// Only links change tokens, so a gap in memos hides no change.
    pub(crate) fn doubt_about_token(&self, id: SeriesId) -> Option<u64> {
        let books = self.doubted().filter(|source| !matches!(source, Source::Memos(_)));
        let until_ms = books.filter_map(|source| self.sources[source].gone_until_ms).max();
        until_ms.filter(|until_ms| id.time_ms() <= *until_ms)
    }
}
