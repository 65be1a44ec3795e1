//! Orders that a settlement has overtaken.
//!
//! A settled head takes no link, so no book shows that an id has failed there. Both heads go by its
//! date instead: an id fails in the first unless it was created after the settlement, and is paid in
//! the next only if it was.

use std::io;

use headwater_mutants::mutant;

use super::Engine;
use crate::*;

pub const FAILED: Ending = Ending::Unpaid(Unpaid::Settled);

impl<R: Rows> Engine<R> {
    /// In the head that has settled: the next one would pay it. So it might an id with no date, whose
    /// order can follow with its true one. A command's journal frees the ids that fail for that.
    pub(super) fn refuse_to_fail(&self, task: &Task, is_new: bool) -> Option<Refusal> {
        let settled_ms = self.status?.settled_ms.unwrap_or(self.clock.time_ms());
        let may_be_later = match task.created_at_ms {
            Some(created_at_ms) => created_at_ms >= settled_ms,
            None if self.is_command => is_new && task.verdict.is_some(),
            None => is_new || task.arrived_ms >= Some(settled_ms),
        };
        may_be_later.then_some(Refusal::Settled)
    }

    /// For a pending order from after the settlement. It stays listed, and its caller is sent on.
    pub(super) fn reply_if_stranded(&self, key: IdHash, request: &Request) -> Option<Reply> {
        let task = &self.open.get(&key).filter(|_| self.has_ended())?.task;
        let refusal = self.refuse_to_fail(task, false)?;
        Some(if request.is_look() { Ok(self.report_open(key)) } else { Err(refusal) })
    }

    /// A pending order with no date may only have come after the settlement. It fails once a request
    /// for it shows that it was made before.
    pub(super) fn fail_if_dated_before(
        &mut self,
        key: IdHash,
        request: &Request,
    ) -> io::Result<()> {
        let task = self.open.get(&key).map(|it| &it.task).filter(|_| self.has_ended());
        let Some(task) = task.filter(|it| it.created_at_ms.is_none()) else { return Ok(()) };
        let is_same = request.action.order().is_none_or(|it| Some(it) == task.order.as_ref());
        let is_stranded = self.refuse_to_fail(task, false).is_some();
        let dated = Task { created_at_ms: self.first_date(key, request)?, ..task.clone() };
        if is_same && is_stranded && !request.is_look() && self.can_fail(&dated)? {
            self.amend(key, |open| open.task = dated.clone());
            let record = self.fail_as_settled(dated)?;
            self.end(key, record)?;
        }
        Ok(())
    }

    fn can_fail(&self, task: &Task) -> io::Result<bool> {
        Ok(self.refuse_to_fail(task, false).is_none()
            && self.doubt(task.created_at_ms).is_none()
            && self.cache.record(task.key)?.is_none())
    }

    /// The book has ended without the id, which shows as much as a link would. It is listed last.
    pub(super) fn settled_record(&self, task: Task, place: u64) -> Record {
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

    pub(super) fn next_place(&self) -> u64 {
        self.memory.last_place.max(self.read_through() + 1) + 1
    }

    pub(super) fn fail_as_settled(&mut self, task: Task) -> io::Result<Record> {
        // The next head needs the date to link the same ending.
        self.note_date(&task)?;
        // Durable before a list can show it, or a later id could get a place that a reader has passed.
        (self.memory.last_place, self.save_due_ms) = (self.next_place(), 0);
        Ok(self.settled_record(task, self.memory.last_place))
    }

    fn may_have_failed_before(&self, created_at_ms: Option<u64>) -> bool {
        let undated =
            if mutant("wallet-pays-undated-orders-in-the-next-head") { u64::MAX } else { 0 };
        created_at_ms.unwrap_or(undated) < self.memory.earlier_settled_ms
    }

    /// For an id with no date, which may as well be new as have failed.
    pub(super) fn undated(&self) -> Option<Refusal> {
        let settled_ms = self.memory.earlier_settled_ms;
        self.may_have_failed_before(None).then_some(Refusal::Undated { settled_ms })
    }

    pub(super) fn verdict_by_date(&self, task: &Task) -> Option<Unpaid> {
        self.may_have_failed_before(task.created_at_ms).then_some(Unpaid::Settled).or(task.verdict)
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
