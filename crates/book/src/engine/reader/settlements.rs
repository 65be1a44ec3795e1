//! Orders that a settlement has overtaken.
//!
//! A settled head takes no link, so no book shows that an id has failed there. Both heads go by its
//! date instead. The next book pays only ids that were created after the payout was final, and the
//! first fails those that surely were not.
//!
//! A book that a release up to 0.10.0 began in the next head pays all that came after the settling block.

use std::io;

use headwater_mutants::mutant;

use super::Reader;
use crate::*;

pub const FAILED: Ending = Ending::Unpaid(Unpaid::Settled);

impl<R: Rows> Reader<R> {
    pub(crate) fn on_payout_news(&mut self, news: PayoutNews) {
        (self.is_settling, self.awaits_ledger) = (news.is_on_tip, false);
        if !mutant("wallet-fails-only-what-the-settlement-has-overtaken") {
            self.memory.not_final_ms = self.memory.not_final_ms.max(news.not_final_ms);
        }
    }

    /// The book has ended without the id, which shows as much as a link would. It is listed last.
    pub(crate) fn settled_record(&self, task: Task, place: u64) -> Record {
        Record {
            doubted_until_ms: self.doubt(task.created_at_ms).and(self.gone_until_ms()),
            id: Some(task.id),
            order: task.order,
            ..Record::new(FAILED, Some(place), Origin::Settlement)
        }
    }

    /// From there on, [`Self::list`] has only what this journal has failed.
    pub fn first_place_after_settlement(&self) -> Option<Place> {
        let last = self.settled().filter(|_| self.has_ended())?;
        Some(Place { snapshot: last + 1, ..Place::FIRST })
    }

    pub(crate) fn next_place(&self) -> u64 {
        self.memory.last_place.max(self.read_through() + 1) + 1
    }

    pub(crate) fn fail_as_settled(&mut self, task: Task) -> io::Result<Record> {
        // The next head needs the date to link the same ending.
        self.note_date(&task)?;
        // Durable before a list can show it, or a later id could get a place that a reader has passed.
        self.must_sync |= !mutant("wallet-syncs-a-failure-later");
        self.memory.last_place = self.next_place();
        Ok(self.settled_record(task, self.memory.last_place))
    }

    fn may_have_failed_before(&self, created_at_ms: Option<u64>) -> bool {
        let undated =
            if mutant("wallet-pays-undated-orders-in-the-next-head") { u64::MAX } else { 0 };
        created_at_ms.unwrap_or(undated) < self.memory.earlier_settled_ms
    }

    /// For an id with no date, which may as well be new as have failed.
    pub(crate) fn undated(&self) -> Option<Refusal> {
        let settled_ms = self.memory.earlier_settled_ms;
        self.may_have_failed_before(None).then_some(Refusal::Undated { settled_ms })
    }

    pub(crate) fn verdict_by_date(&self, task: &Task) -> Option<Unpaid> {
        let by_date = self.may_have_failed_before(task.created_at_ms).then_some(Unpaid::Settled);
        by_date.or(task.verdict).or_else(|| self.verdict_by_stays(task.order.as_ref()?))
    }

    /// Whether a caller may have been told that the id of this payment had failed in the head before.
    pub(super) fn may_follow_failure(
        &self,
        key: IdHash,
        payment: &Record,
        created_at_ms: Option<u64>,
    ) -> io::Result<bool> {
        if self.memory.earlier_settled_ms == 0
            || (payment.head.is_some() && !self.may_be_strangers(payment))
            || payment.is_confirmed
            || mutant("wallet-lets-a-payment-undo-a-failure")
        {
            return Ok(false);
        }
        let first_ms = created_at_ms.into_iter().chain(self.cache.created_at_ms(key)?).min();
        Ok((payment.head.is_none() && self.may_have_failed_before(first_ms))
            || self.cache.failure(key)?.is_some())
    }

    /// Whether this is a stranger's ending or one of this head, for an id that had failed in the head
    /// before. Its date shows that, or that head's journal.
    pub(super) fn follows_failure(
        &self,
        key: IdHash,
        shown: &Record,
        created_at_ms: Option<u64>,
    ) -> io::Result<bool> {
        let is_foreign = self.may_be_strangers(shown);
        let is_other = (shown.head.is_none() || is_foreign)
            && (shown.ending, shown.doubted_until_ms) != (FAILED, None);
        if self.memory.earlier_settled_ms == 0
            || !is_other
            || mutant("wallet-lets-a-thief-forestall")
        {
            return Ok(false);
        }
        if self.cache.failure(key)?.is_some() {
            return Ok(true);
        }
        let is_first = !shown.is_stopped() && self.doubt_of(shown, created_at_ms).is_none();
        let first_ms = created_at_ms.into_iter().chain(self.cache.created_at_ms(key)?).min();
        let may_have_ended_there = (is_foreign && shown.is_paid())
            || shown.rivals.iter().any(|it| it.head.is_some() && it.is_paid());
        Ok(first_ms.is_some()
            && self.may_have_failed_before(first_ms)
            && !may_have_ended_there
            && (is_first || self.doubt(first_ms).is_none()))
    }
}
