//! An id's life, from a caller's request to the ending that history shows.

use std::io;

use headwater_format::Rejection;
use headwater_mutants::mutant;

use super::{Engine, Open, Phase};
use crate::*;

impl<R: Rows> Engine<R> {
    /// A payment must be from a signer's address.
    pub fn request(&mut self, request: Request) -> io::Result<Reply> {
        let key = IdHash::of(&request.id);
        let reply = if self.open.contains_key(&key) {
            let report = self.amend(key, &request.action);
            if let Some(why) = &self.open[&key].held_by {
                return Ok(Err(why.clone()));
            }
            let may_have_ended = self.may_have_forgotten || self.memory.told_early.contains(&key);
            if may_have_ended { Err(Refusal::CatchingUp) } else { Ok(report) }
        } else if self.is_unchecked(key)? {
            Err(self.refusal_to_stand_by().unwrap_or(Refusal::CatchingUp))
        } else if let Some(record) = self.named_record(key, &request.id)? {
            // A crash can keep a record, and lose the memory that it is to be followed.
            self.memory.follow(&record);
            // History may yet show that its address is a former one.
            let is_strange =
                record.order.as_ref().is_some_and(|it| self.heir_of(it.from).is_none());
            match is_strange && !self.has_read_all(1) {
                true => Err(Refusal::CatchingUp),
                false => Ok(self.report_record(record)),
            }
        } else if let Some(why) =
            self.unlisted_doubt(key, request.action.order().map(|it| it.from))?
        {
            Err(why)
        } else {
            self.take(key, &request)?
        };
        // A command asks again until it has read all, as history may show the id paid.
        if reply == Err(Refusal::CatchingUp) && self.needs_ledger() && self.role != Role::Command {
            return Ok(Err(Refusal::NeedsLedger));
        }
        Ok(request.action.checked(reply))
    }

    /// False if it is pending, has ended, or is refused for good.
    pub fn is_new(&self, request: &Request) -> io::Result<bool> {
        let key = IdHash::of(&request.id);
        let created_at_ms = self.first_date(key, request)?;
        let task = Task { key, id: String::new(), order: None, created_at_ms, verdict: None };
        let is_old = !matches!(request.action, Action::Cancel(_)) && self.doubt(&task).is_some();
        let is_refused = (is_old && self.standing() == Standing::Current)
            || self.unlisted_doubt(key, request.action.order().map(|it| it.from))?.is_some();
        Ok(!is_refused && !self.open.contains_key(&key) && self.cache.record(key)?.is_none())
    }

    /// History has only the hash, so the cache learns the id from whoever names it.
    pub(super) fn named_record(&mut self, key: IdHash, id: &str) -> io::Result<Option<Record>> {
        match self.cache.record(key)? {
            Some(record) if record.id.is_none() => {
                Ok(Some(self.cache.add(key, Record { id: Some(id.into()), ..record })?.0))
            }
            known => Ok(known),
        }
    }

    /// For an id that is neither pending nor known to have ended.
    fn take(&mut self, key: IdHash, request: &Request) -> io::Result<Reply> {
        let (order, verdict) = match &request.action {
            Action::Pay(order) | Action::PayOwner(order) => (Some(order.clone()), None),
            Action::Cancel(_) => (None, Some(Unpaid::Cancelled)),
            Action::Look => (None, None),
        };
        let (id, created_at_ms) = (request.id.clone(), self.first_date(key, request)?);
        let (task, is_look) =
            (Task { key, id, order, created_at_ms, verdict }, request.action == Action::Look);
        if let Some(refusal) = self.refuse(&task, is_look) {
            if !is_look && self.doubt(&task).is_some() {
                self.note_date(key, created_at_ms)?;
            }
            return Ok(Err(refusal));
        }
        if matches!(self.phase, Phase::Ended) {
            let record = self.settled(task, !is_look);
            let record = if is_look { record } else { self.cache.add(key, record)?.0 };
            return Ok(Ok(self.report_record(record)));
        }
        self.effects.tasks.push(task.clone());
        self.keep(task)?;
        if let Action::Cancel(Some(address)) = request.action {
            let writer = self.heir_of(address);
            self.open.entry(key).and_modify(|open| open.writer = writer);
        }
        if matches!(self.phase, Phase::Paying) {
            self.repeat_doubted_verdict(key)?;
            self.enqueue(key);
        }
        Ok(Ok(self.report_open(key)))
    }

    /// A later `created_at` does not get a refused order past history that is gone.
    fn first_date(&self, key: IdHash, request: &Request) -> io::Result<Option<u64>> {
        if self.memory.gone_until_ms.is_none() || mutant("wallet-takes-a-new-date") {
            return Ok(request.created_at_ms);
        }
        let first = self.cache.created_at_ms(key)?.unwrap_or(u64::MAX);
        Ok(request.created_at_ms.map(|given| given.min(first)))
    }

    fn note_date(&mut self, key: IdHash, created_at_ms: Option<u64>) -> io::Result<()> {
        created_at_ms.map_or(Ok(()), |time_ms| self.cache.set_created_at_ms(key, time_ms))
    }

    fn refuse(&mut self, task: &Task, is_look: bool) -> Option<Refusal> {
        let doubt = self.doubt(task).filter(|_| task.verdict.is_none());
        match self.standing() {
            Standing::StandingBy { .. } => self.refusal_to_stand_by(),
            Standing::CatchingUp if self.is_far_behind() => Some(Refusal::LongRead),
            Standing::CatchingUp if is_look || doubt.is_some() || self.may_have_forgotten => {
                Some(Refusal::CatchingUp)
            }
            _ if doubt.is_some() || matches!(self.phase, Phase::Ended) => doubt,
            _ if is_look => Some(Refusal::NotFound),
            Standing::Current if self.role != Role::Command && !self.has_own_entry() => {
                self.want_all_read();
                Some(Refusal::NoMoney)
            }
            _ => self.is_full_for(task).then_some(Refusal::Busy),
        }
    }

    /// One account must not take the room of all.
    fn is_full_for(&self, task: &Task) -> bool {
        let own = self.open_by_account.get(&self.account_of(task)).copied().unwrap_or(0);
        self.open.len() >= MAX_PENDING && own >= MAX_PENDING / 2 / (self.signers.len() + 1)
    }

    fn refusal_to_stand_by(&self) -> Option<Refusal> {
        let stands_by = matches!(self.phase, Phase::StandingBy { .. });
        stands_by.then(|| self.bar.clone().unwrap_or(Refusal::StandingBy))
    }

    /// History has ended without the id, which shows as much as a memo would. It is listed last.
    fn settled(&mut self, task: Task, is_kept: bool) -> Record {
        let place = self.memory.notes.last_place.max(self.read_through() + 1) + 1;
        if is_kept {
            // Durable before a list can show it, or a later id could get a place that a reader has passed.
            (self.memory.notes.last_place, self.save_due_ms) = (place, 0);
        }
        let ending = match self.doubt(&task) {
            Some(_) => Ending::Unpaid(Unpaid::Stopped),
            None => Ending::Rejected(Rejection::Settled),
        };
        let record = Record::new(ending, Some(place));
        Record { id: Some(task.id), order: task.order, ..record }
    }

    pub(super) fn has_own_entry(&self) -> bool {
        self.accounts.iter().any(|account| !account.purse.own().is_empty())
    }

    /// An id ends only once a header's time has reached its `created_at`. So one that was created
    /// after the last header that is gone cannot have ended in one.
    fn doubt(&self, task: &Task) -> Option<Refusal> {
        let until_ms =
            self.memory.gone_until_ms.filter(|_| !mutant("wallet-ignores-gone-history"))?;
        let until_ms = until_ms + if task.verdict.is_none() { self.unseen_service_ms() } else { 0 };
        (task.created_at_ms <= Some(until_ms)).then_some(Refusal::HistoryGone { until_ms })
    }

    /// What history is to show of an id that is not to be paid.
    pub(super) fn verdict_on(&self, task: &Task) -> Option<Unpaid> {
        let is_in_doubt = self.doubt(task).is_some() && !mutant("wallet-cancels-in-doubt");
        task.verdict.map(|why| if is_in_doubt { Unpaid::Stopped } else { why })
    }

    pub(super) fn keep(&mut self, task: Task) -> io::Result<()> {
        self.arrivals += 1;
        let arrival = self.forget(task.key).map_or(self.arrivals, |open| open.arrival);
        let (first_read, held_by) =
            (self.reads + 1, self.unlisted_doubt(task.key, task.order.as_ref().map(|it| it.from))?);
        let writer = self.account_of(&task);
        *self.open_by_account.entry(writer).or_default() += 1;
        self.open
            .insert(task.key, Open { task, arrival, flight: None, first_read, held_by, writer });
        Ok(())
    }

    fn forget(&mut self, key: IdHash) -> Option<Open> {
        let open = self.open.remove(&key)?;
        let account = self.account_of(&open.task);
        self.open_by_account.entry(account).and_modify(|count| *count -= 1);
        Some(open)
    }

    fn amend(&mut self, key: IdHash, action: &Action) -> Report {
        let open = self.open.get_mut(&key).expect("only a pending id is amended");
        if matches!(action, Action::Cancel(_)) && open.task.verdict.is_none() {
            open.task.verdict = Some(Unpaid::Cancelled);
            self.effects.tasks.push(open.task.clone());
            match open.flight {
                Some(flight) => self.race(flight, key),
                None if matches!(self.phase, Phase::Paying) => self.enqueue(key),
                None => {}
            }
        }
        self.report_open(key)
    }

    /// Puts a pending id in line for what it needs next.
    pub(super) fn enqueue(&mut self, key: IdHash) {
        let Some(Open { task, arrival, writer, .. }) = self.open.get(&key) else { return };
        if let Some(created_at_ms) = task.created_at_ms.filter(|_| self.is_early(task)) {
            self.early.insert((created_at_ms, *arrival, key));
        } else if task.verdict.is_some() {
            self.verdicts.entry(*writer).or_default().push_back(key);
        } else {
            let account = self.account_of(task).expect("an order is from a listed account");
            self.accounts[account].queue.push_back(key);
        }
    }

    fn is_early(&self, task: &Task) -> bool {
        task.created_at_ms > Some(self.clock.time_ms()) && !mutant("wallet-signs-early")
    }

    pub(super) fn open_in_order(&self) -> Vec<IdHash> {
        let mut keys: Vec<_> = self.open.iter().map(|(key, open)| (open.arrival, *key)).collect();
        keys.sort_unstable();
        keys.into_iter().map(|(_, key)| key).collect()
    }

    /// The wallet has caught up, so no id that is still pending is in the history that is left.
    pub(super) fn take_up_tasks(&mut self) -> io::Result<()> {
        for key in self.open_in_order() {
            let task = &self.open[&key].task;
            // An earlier run may have read that, and this one has only now met the address.
            if let Some(why) = self.unlisted_doubt(key, task.order.as_ref().map(|it| it.from))? {
                self.hold(key, why);
            } else if let Some(doubt) = self.doubt(task).filter(|_| task.verdict.is_none()) {
                self.effects.notices.push(Notice::Dropped { id: task.id.clone() });
                self.note_date(key, task.created_at_ms)?;
                self.decide(key, Err(doubt));
            } else if matches!(self.phase, Phase::Ended) {
                let record = self.settled(task.clone(), true);
                self.end(key, record, true)?;
            } else {
                self.repeat_doubted_verdict(key)?;
                self.enqueue(key);
            }
        }
        Ok(())
    }

    pub(super) fn decide(&mut self, key: IdHash, reply: Reply) {
        self.forget(key);
        self.effects.decided.push((key, reply));
    }

    /// History shows this ending. Another wallet may have written it for another order.
    pub(super) fn end(&mut self, key: IdHash, mut record: Record, is_own: bool) -> io::Result<()> {
        let task = self.open.get(&key).map(|open| &open.task);
        record.id = task.map(|task| task.id.clone());
        // History has no order for such an id, and a resend must still match the one taken here.
        if !record.is_paid() {
            record.order = task.and_then(|task| task.order.clone());
        }
        let is_pending = task.is_some();
        let (record, is_new) = self.cache.add(key, record)?;
        assert!(is_new || !is_own, "the wallet has ended an id that had ended before");
        self.memory.follow(&record);
        if is_pending {
            match record.ending {
                Ending::Saved(_) => self.counts.saved += 1,
                Ending::Unpaid(Unpaid::Cancelled | Unpaid::Stopped) => self.counts.cancelled += 1,
                Ending::Unpaid(Unpaid::TooLittle) | Ending::Rejected(_) => self.counts.failed += 1,
            }
            self.attempts.note_progress();
            self.decide(key, Ok(self.report_record(record)));
        }
        Ok(())
    }

    pub(super) fn report_record(&self, record: Record) -> Report {
        let (ending, snapshot) = (record.ending, record.snapshot);
        let state = State::Ended { ending, snapshot, payout: self.memory.payout(&record) };
        self.report(record.order, state)
    }

    /// The oldest ids with no known ending. Each order is from its account's present address.
    pub fn open_tasks(&self, limit: usize) -> Vec<Task> {
        let task =
            |key| Task { order: self.report_open(key).order, ..self.open[&key].task.clone() };
        self.open_in_order().into_iter().take(limit).map(task).collect()
    }

    /// The oldest pending ids. None while some of them may have ended.
    pub fn list_pending(&self, limit: usize) -> Option<Vec<(Task, Report)>> {
        let with_report = |task: Task| (task.clone(), self.report_open(task.key));
        let is_pending = |task: &Task| !self.memory.told_early.contains(&task.key);
        let pending = self.open_tasks(limit).into_iter().filter(is_pending).map(with_report);
        (!self.may_have_forgotten || self.open.is_empty()).then(|| pending.collect())
    }

    fn report_open(&self, key: IdHash) -> Report {
        let Open { task, flight, .. } = &self.open[&key];
        let delay = match (self.standing(), flight.and_then(|it| self.flights.get(it))) {
            (Standing::StandingBy { .. }, _) => Delay::StandingBy,
            _ if self.needs_ledger() => Delay::Ledger,
            (Standing::CatchingUp, _) if self.is_far_behind() => Delay::LongRead,
            (Standing::CatchingUp, _) => Delay::CatchingUp,
            (_, Some(flight)) => {
                let answer = self.flights.split_before(flight).unwrap_or(flight).answer;
                Delay::Head { answer, is_ending_unpaid: task.verdict.is_some() }
            }
            _ if self.is_early(task) => Delay::Clock,
            _ => Delay::Entries,
        };
        let state = match task.verdict.filter(|_| mutant("wallet-tells-verdicts-unwritten")) {
            Some(why) => State::Ended { ending: Ending::Unpaid(why), snapshot: None, payout: None },
            None => State::Pending(delay),
        };
        self.report(task.order.clone(), state)
    }
}
