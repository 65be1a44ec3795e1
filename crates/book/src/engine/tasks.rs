//! An id's life, from a caller's request to the ending that the book shows.

use std::io;

use headwater_mutants::mutant;

use super::Engine;
use super::lines::Line;

use crate::*;

/// An address that has fewer pending ids than this gets more, until all have twice the limit.
const FAIR_SHARE: usize = 128;

/// What a request would do.
pub enum Outcome {
    Reply(Reply),
    Takes(Task),
}

impl<R: Rows> Engine<R> {
    /// A payment must be from an address that the wallet [owns](Self::owns).
    pub fn request(&mut self, request: impl Into<Keyed>) -> io::Result<Reply> {
        let Keyed(key, request) = request.into();
        match self.consider(key, &request)? {
            Outcome::Reply(reply) => Ok(reply),
            Outcome::Takes(task) => self.take(task),
        }
    }

    /// Does all but take a new id.
    pub(super) fn consider(&mut self, key: IdHash, request: &Request) -> io::Result<Outcome> {
        let reply = if self.open.contains_key(&key) {
            if request.action == Action::Cancel {
                self.cancel(key);
            }
            if self.is_surely_open(key)? {
                Ok(self.report_open(key))
            } else {
                Err(self.refusal_to_wait())
            }
        } else if self.memory.has_hearsay
            || (mutant("wallet-makes-looks-wait") && request.action == Action::Look)
        {
            Err(self.refusal_to_wait())
        } else if let Some(record) = self.cache.record(key)? {
            let created_at_ms = self.first_date(key, request)?;
            let may_give_way =
                !self.knows_all() && self.follows_failure(key, &record, created_at_ms)?;
            match self.can_tell(&record) && !may_give_way {
                true => {
                    let record = self.learn(key, record, &request.id, created_at_ms)?;
                    self.keep_failed(key, request, record)?
                }
                false => Err(self.refusal_to_wait()),
            }
        } else {
            let task = self.task_for(key, request)?;
            let is_look = request.action == Action::Look;
            match self.refuse(&task, is_look) {
                None if is_look => {
                    Ok(self.report_record(self.settled_record(task, self.next_place())))
                }
                None => {
                    let verdict = self.verdict_by_date(&task);
                    return Ok(Outcome::Takes(Task { verdict, ..task }));
                }
                Some(refusal) => {
                    if !is_look && self.doubt(task.created_at_ms).is_some() {
                        self.note_date(&task)?;
                    }
                    Err(refusal)
                }
            }
        };
        Ok(Outcome::Reply(request.action.checked(reply)))
    }

    /// False if it is pending, has ended, or is refused for good.
    pub fn is_new(&self, request: &Request) -> io::Result<bool> {
        let key = IdHash::of(&request.id);
        let is_old = request.action != Action::Cancel
            && self.doubt(self.first_date(key, request)?).is_some();
        let is_refused = is_old && self.standing() == Standing::Current;
        Ok(!is_refused && !self.open.contains_key(&key) && self.cache.record(key)?.is_none())
    }

    /// Until all is read, an ending may give way to an earlier one. One that was told with no doubt stays.
    fn can_tell(&self, record: &Record) -> bool {
        let is_old_payment = record.is_paid()
            && matches!(record.origin, Origin::Memo { rank: 0, .. } | Origin::Journal);
        let is_sure = (record.id.is_some()
            && (record.doubted_until_ms.is_none() || mutant("wallet-tells-doubted-endings-early")))
            || self.knows_all()
            || (is_old_payment && self.has_caught_up())
            || mutant("wallet-tells-endings-early");
        is_sure && self.knows_account_of(record.order.as_ref())
    }

    /// False if a caller may have been told that this pending id has ended.
    pub(super) fn is_surely_open(&self, key: IdHash) -> io::Result<bool> {
        let is_taken_up = self.knows_all() && !self.preparation.has_news;
        Ok(!self.may_have_forgotten
            && !self.memory.has_ended
            && !self.memory.told_early.contains(&key)
            && self.knows_account_of(self.open[&key].task.order.as_ref())
            && (is_taken_up || self.cache.record(key)?.is_none()))
    }

    /// An address may turn out to be a former one.
    fn knows_account_of(&self, order: Option<&Order>) -> bool {
        self.has_caught_up() || order.is_none_or(|it| self.owns(self.present(it.from)))
    }

    /// The book has only an id's hash. So the cache learns the id from whoever names it, and whether it
    /// is too new for an earlier ending.
    fn learn(
        &mut self,
        key: IdHash,
        known: Record,
        id: &str,
        created_at_ms: Option<u64>,
    ) -> io::Result<Record> {
        // A crash can keep a record, and lose the memory that it is to be followed.
        self.memory.payouts.follow(&known);
        let doubted_until_ms = self.doubt_of(&known, created_at_ms);
        let failure = self.earlier_failure(key, &known, created_at_ms)?;
        if known.id.is_some() && doubted_until_ms == known.doubted_until_ms && failure.is_none() {
            return Ok(known);
        }
        let record = failure.unwrap_or(Record { doubted_until_ms, ..known });
        Ok(self.cache.add(key, Record { id: Some(id.into()), ..record })?.0)
    }

    /// A task of the order log.
    pub(super) fn resume(&mut self, task: Task) -> io::Result<()> {
        match self.cache.record(task.key)?.filter(|it| self.can_tell(it)) {
            Some(record) => _ = self.learn(task.key, record, &task.id, task.created_at_ms)?,
            // Its caller was told to try again, so it would now replace something newer.
            None if SeriesId::read(&task.id).is_some() => {}
            None => self.keep(task),
        }
        Ok(())
    }

    fn task_for(&self, key: IdHash, request: &Request) -> io::Result<Task> {
        let lapse = request.action.order().and_then(Order::last_height);
        Ok(Task {
            key,
            id: request.id.clone(),
            order: request.action.order().cloned(),
            created_at_ms: self.first_date(key, request)?,
            verdict: (request.action == Action::Cancel).then_some(Unpaid::Cancelled),
            valid_until: request.valid_until.into_iter().chain(lapse).min(),
            is_funded: false,
            is_bulk: request.is_bulk,
        })
    }

    /// A later `created_at` does not get a refused order past history that is gone.
    fn first_date(&self, key: IdHash, request: &Request) -> io::Result<Option<u64>> {
        if self.gone_until_ms().is_none() || mutant("wallet-takes-a-new-date") {
            return Ok(request.created_at_ms);
        }
        let first = self.cache.created_at_ms(key)?.unwrap_or(u64::MAX);
        Ok(request.created_at_ms.map(|given| given.min(first)))
    }

    pub(super) fn note_date(&mut self, task: &Task) -> io::Result<()> {
        task.created_at_ms.map_or(Ok(()), |time_ms| self.cache.set_created_at_ms(task.key, time_ms))
    }

    /// Why there is no answer yet.
    pub(super) fn refusal_to_wait(&self) -> Refusal {
        match self.standing() {
            Standing::StandingBy => Refusal::StandingBy,
            Standing::Barred(bar) => Refusal::Barred(bar),
            // A command asks again until it has read all, as the book may show the id paid.
            _ if self.needs_ledger() && (!self.is_command || self.has_caught_up()) => {
                Refusal::NeedsLedger
            }
            _ if self.reader.is_far_behind => Refusal::LongRead,
            _ => Refusal::CatchingUp,
        }
    }

    /// For an id that is neither pending nor known to have ended.
    fn refuse(&self, task: &Task, is_look: bool) -> Option<Refusal> {
        let doubt = self.doubt(task.created_at_ms).filter(|_| task.verdict.is_none());
        let undated = self.refuse_undated(task);
        let must_wait = match self.standing() {
            Standing::Current => self.needs_ledger() && self.is_command,
            Standing::CatchingUp => {
                let is_unsure =
                    self.may_have_forgotten || self.reader.is_far_behind || self.is_command;
                is_look
                    || doubt.is_some()
                    || undated.is_some()
                    || is_unsure
                    || self.memory.has_ended
            }
            Standing::StandingBy | Standing::Barred(_) => true,
        };
        let from = task.order.as_ref().map(|it| it.from);
        match () {
            _ if must_wait => Some(self.refusal_to_wait()),
            _ if doubt.is_some() => doubt,
            // A look records nothing, so it gets no ending: a service's must hold in the next head.
            _ if self.has_ended() && (!is_look || self.is_command) => self.refuse_to_fail(task),
            _ if is_look => Some(Refusal::NotFound),
            _ if undated.is_some() => undated,
            _ => from
                .and_then(|it| self.bar_of(it))
                .map(Refusal::Barred)
                .or(self.is_full_for(task, 1).then_some(Refusal::Busy)),
        }
    }

    /// One address must not take the room of all.
    pub(super) fn is_full_for(&self, task: &Task, more: usize) -> bool {
        let purse = task.order.as_ref().and_then(|it| self.lines.purses.get(&it.pocket()));
        let own = purse
            .map_or(if task.order.is_some() { 0 } else { self.lines.verdicts.len() }, |it| {
                it.pending
            });
        self.open.len() + more > MAX_PENDING * if own + more <= FAIR_SHARE { 2 } else { 1 }
    }

    pub(super) fn take(&mut self, task: Task) -> io::Result<Reply> {
        let key = task.key;
        if self.has_ended() {
            let record = self.fail_as_settled(task)?;
            let record = self.cache.add(key, record)?.0;
            return Ok(Ok(self.report_record(record)));
        }
        self.effects.tasks.push(task.clone());
        self.keep(task);
        Ok(Ok(self.report_open(key)))
    }

    fn cancel(&mut self, key: IdHash) {
        if self.open[&key].task.verdict.is_none() {
            self.amend(key, |open| open.task.verdict = Some(Unpaid::Cancelled));
            self.effects.tasks.push(self.open[&key].task.clone());
            match self.open[&key].line {
                Line::Signed => self.setbacks.is_outdated = true,
                _ => self.enqueue(key),
            }
        }
    }

    /// The wallet has caught up, so it knows what is to become of each pending id.
    pub(super) fn take_up_tasks(&mut self) -> io::Result<()> {
        let is_current = self.standing() == Standing::Current;
        for key in self.open_in_order() {
            let (task, line) = (self.open[&key].task.clone(), self.open[&key].line);
            let doubt =
                self.doubt(task.created_at_ms).filter(|_| task.verdict.is_none() && is_current);
            if let Some(record) = self.cache.record(key)? {
                if self.can_tell(&record) {
                    self.end(key, record)?;
                }
            } else if let Some(doubt) = doubt {
                self.effects.notices.push(Notice::Dropped { id: task.id.clone() });
                self.note_date(&task)?;
                self.decide(key, Err(doubt));
            } else if let Some(refusal) = self.refuse_to_fail(&task).filter(|_| self.has_ended()) {
                self.decide(key, Err(refusal));
            } else if self.has_ended() {
                let record = self.fail_as_settled(task)?;
                self.end(key, record)?;
            } else if line != Line::Signed {
                let verdict = self.verdict_by_date(&task);
                self.amend(key, |open| open.task.verdict = verdict);
                if task.order.is_some_and(|it| it.is_void_at(self.present(it.from))) {
                    self.cancel(key);
                }
                self.enqueue(key);
            }
        }
        Ok(())
    }

    pub(super) fn decide(&mut self, key: IdHash, reply: Reply) {
        self.forget(key);
        self.effects.decided.push((key, reply));
    }

    /// The book shows this ending. Another wallet may have linked it for another order.
    pub(super) fn end(&mut self, key: IdHash, mut record: Record) -> io::Result<()> {
        let task = self.open.get(&key).map(|open| &open.task);
        if let Some(task) = task {
            record.id = Some(task.id.clone());
            record.doubted_until_ms = self.doubt_of(&record, task.created_at_ms);
            // The book has no order for such an id, and a resend must still match the one taken here.
            if !record.is_paid() && record.order.is_none() {
                record.order = task.order.clone();
            }
            record = self.earlier_failure(key, &record, task.created_at_ms)?.unwrap_or(record);
        }
        let is_pending = task.is_some();
        let record = self.cache.add(key, record)?.0;
        self.memory.payouts.follow(&record);
        self.memory.told_early.remove(&key);
        if is_pending && self.can_tell(&record) {
            let record = self.as_told(key, record)?;
            match record.ending {
                Ending::Saved(_) => self.counts.saved += 1,
                Ending::Unpaid(Unpaid::Cancelled | Unpaid::Stopped) => self.counts.cancelled += 1,
                Ending::Unpaid(_) => self.counts.failed += 1,
            }
            self.decide(key, Ok(self.report_record(record)));
        }
        Ok(())
    }
}
