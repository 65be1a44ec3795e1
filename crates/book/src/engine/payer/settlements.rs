//! Pending orders that a settlement has overtaken. `reader/settlements.rs` has the rule.

use std::io;

use crate::engine::Engine;
use crate::*;

impl<R: Rows> Engine<R> {
    /// In the head that has settled: the next one would pay it. So it might an id with no date, whose
    /// order can follow with its true one.
    pub(super) fn refuse_to_fail(&self, task: &Task, is_new: bool) -> Option<Refusal> {
        let settled_ms = self.reader.status?.settled_ms.unwrap_or(self.payer.clock.time_ms());
        let end_ms = settled_ms.max(self.reader.memory.not_final_ms);
        let may_be_later = match task.created_at_ms {
            Some(created_at_ms) => created_at_ms >= end_ms,
            None => is_new || task.arrived_ms >= Some(end_ms),
        };
        may_be_later.then_some(Refusal::Settled)
    }

    /// For a pending order from after the payout may have been final. It stays listed, and its caller is sent on.
    pub(super) fn reply_if_stranded(&self, key: IdHash, request: &Request) -> Option<Reply> {
        let task = &self.payer.open.get(&key).filter(|_| self.reader.has_ended())?.task;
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
        let task = self.payer.open.get(&key).map(|it| &it.task).filter(|_| self.reader.has_ended());
        let Some(task) = task.filter(|it| it.created_at_ms.is_none()) else { return Ok(()) };
        let is_same = request.action.order().is_none_or(|it| Some(it) == task.order.as_ref());
        let is_stranded = self.refuse_to_fail(task, false).is_some();
        let dated = Task { created_at_ms: self.reader.first_date(key, request)?, ..task.clone() };
        if is_same && is_stranded && !request.is_look() && self.can_fail(&dated)? {
            self.amend(key, |open| open.task = dated.clone());
            let record = self.reader.fail_as_settled(dated)?;
            self.end(key, record)?;
        }
        Ok(())
    }

    fn can_fail(&self, task: &Task) -> io::Result<bool> {
        Ok(self.refuse_to_fail(task, false).is_none()
            && self.reader.doubt(task.created_at_ms).is_none()
            && self.reader.cache.record(task.key)?.is_none())
    }
}
