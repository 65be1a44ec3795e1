//! An id's life, from a caller's request to the ending that the book shows.

use std::io;

use headwater_mutants::mutant;

use super::Engine;
use super::endings::Claim;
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
        self.fail_if_dated_before(key, request)?;
        let reply = if let Some(reply) = self.reply_if_stranded(key, request) {
            reply
        } else if self.open.contains_key(&key) {
            if request.action == Action::Cancel && !request.is_look() {
                self.cancel(key);
            }
            self.note_resend(key, request);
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
            match self.can_judge(key, &record, created_at_ms)? {
                true => {
                    // A withdrawal to the owner may have been paid to an earlier one.
                    let then = record
                        .order
                        .as_ref()
                        .filter(|it| self.owns(self.present(it.from)))
                        .and_then(|it| request.action.order_at(it.from));
                    let order =
                        then.as_ref().filter(|it| record.pays(it)).or(request.action.order());
                    let claim = Claim { order, created_at_ms, binds: !request.is_look() };
                    match request.only_asks || self.is_other_order(key, &record, claim, request)? {
                        true => self.suppose(key, &request.id, record, claim)?,
                        false => self.tell(key, &request.id, record, claim)?,
                    }
                }
                false => Err(self.refusal_to_wait()),
            }
        } else {
            let task = self.task_for(key, request)?;
            let is_look = request.is_look();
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

    /// When the oldest pending id reached the wallet.
    pub fn oldest_arrival_ms(&self) -> Option<u64> {
        self.open.values().filter_map(|open| open.task.arrived_ms).min()
    }

    /// Until all is read, an ending may give way to an earlier one. One that was told with no doubt stays.
    fn can_tell(&self, record: &Record) -> bool {
        let is_old_payment = record.is_paid()
            && record.doubted_until_ms.is_none()
            && matches!(record.origin, Origin::Memo { rank: 0, .. } | Origin::Journal);
        let is_sure = (record.id.is_some()
            && (record.doubted_until_ms.is_none() || mutant("wallet-tells-doubted-endings-early")))
            || (self.knows_all() && !self.may_lack_earlier_ending(record))
            || (is_old_payment && self.has_caught_up())
            || mutant("wallet-tells-endings-early");
        is_sure && self.knows_account_of(record.order.as_ref())
    }

    /// A failure in the head before may also give way, to an ending there.
    fn can_judge(
        &self,
        key: IdHash,
        record: &Record,
        created_at_ms: Option<u64>,
    ) -> io::Result<bool> {
        Ok(self.can_tell(record)
            && !self.may_yet_be_paid(key, record)
            && (self.knows_all() || !self.follows_failure(key, record, created_at_ms)?))
    }

    /// False if a caller may have been told that this pending id has ended.
    pub(super) fn is_surely_open(&self, key: IdHash) -> io::Result<bool> {
        let is_taken_up = self.knows_all() && !self.preparation.has_news;
        Ok(!self.may_have_forgotten
            && !self.memory.knows_settlement()
            && !self.memory.told_early.contains(&key)
            && self.knows_account_of(self.open[&key].task.order.as_ref())
            && (is_taken_up || self.cache.record(key)?.is_none()))
    }

    /// An address may turn out to be a former one.
    fn knows_account_of(&self, order: Option<&Order>) -> bool {
        self.has_caught_up() || order.is_none_or(|it| self.owns(self.present(it.from)))
    }

    /// A task of the order log.
    pub(super) fn resume(&mut self, task: Task) -> io::Result<()> {
        match self.cache.record(task.key)? {
            Some(record) if self.can_judge(task.key, &record, task.created_at_ms)? => {
                self.wholes.note_ending(&task, &record);
                _ = self.tell(task.key, &task.id, record, task.claim())?
            }
            // Its caller was told to try again, so it would now replace something newer.
            _ if SeriesId::read(&task.id).is_some() => {}
            _ => self.keep(task, true),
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
            batch: None,
            is_begun: false,
            is_bulk: request.is_bulk,
            token: request.token,
            senders: request.senders.clone(),
            arrived_ms: request.arrived_ms,
        })
    }

    /// A later `created_at` does not get a refused order past history that is gone, or a settlement.
    pub(super) fn first_date(&self, key: IdHash, request: &Request) -> io::Result<Option<u64>> {
        let needs_none = self.gone_until_ms().is_none() && self.memory.earlier_settled_ms == 0;
        if needs_none || mutant("wallet-takes-a-new-date") {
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
        let undated =
            self.undated().filter(|_| task.created_at_ms.is_none() && task.verdict.is_none());
        let must_wait = match self.standing() {
            Standing::Current => {
                self.needs_ledger() && (self.is_command || self.memory.knows_settlement())
            }
            Standing::CatchingUp => {
                let is_unsure =
                    self.may_have_forgotten || self.reader.is_far_behind || self.is_command;
                is_look
                    || doubt.is_some()
                    || undated.is_some()
                    || is_unsure
                    || self.memory.knows_settlement()
            }
            Standing::StandingBy | Standing::Barred(_) => true,
        };
        let from = task.order.as_ref().map(|it| it.from);
        match () {
            _ if must_wait => Some(self.refusal_to_wait()),
            _ if doubt.is_some() => doubt,
            // A look records nothing, so it gets no ending: a service's must hold in the next head.
            _ if self.has_ended() && (!is_look || self.is_command) => {
                self.refuse_to_fail(task, true)
            }
            _ if is_look => Some(Refusal::NotFound),
            _ if undated.is_some() => undated,
            _ => from
                .and_then(|it| self.bar_of(it))
                .map(Refusal::Barred)
                .or(self.is_full_for(task, 1).then_some(Refusal::Busy)),
        }
    }

    /// One address, or one caller's cancellations, must not take the room of all.
    pub(super) fn is_full_for(&self, task: &Task, more: usize) -> bool {
        let own = match &task.order {
            Some(order) => self.lines.purses.get(&order.pocket()).map_or(0, |purse| purse.pending),
            None => self.callers.cancellations_beside(task),
        };
        self.open.len() + more > MAX_PENDING * if own + more <= FAIR_SHARE { 2 } else { 1 }
    }

    pub(super) fn take(&mut self, task: Task) -> io::Result<Reply> {
        let key = task.key;
        if self.has_ended() {
            let record = self.fail_as_settled(task)?;
            let record = self.cache.add(key, record)?;
            return Ok(Ok(self.report_record(record)));
        }
        self.effects.tasks.push(task.clone());
        self.keep(task, false);
        Ok(Ok(self.report_open(key)))
    }

    pub(super) fn cancel(&mut self, key: IdHash) {
        self.give_verdict(key, Unpaid::Cancelled)
    }

    pub(super) fn give_verdict(&mut self, key: IdHash, why: Unpaid) {
        if self.open[&key].task.verdict.is_none() {
            self.amend(key, |open| open.task.verdict = Some(why));
            self.effects.tasks.push(self.open[&key].task.clone());
            self.reconsider(key);
        }
    }

    /// What is to become of this pending id has changed.
    pub(super) fn reconsider(&mut self, key: IdHash) {
        match self.open[&key].line {
            Line::Signed | Line::SignedUnpaid => self.setbacks.is_outdated = true,
            _ => self.enqueue(key),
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
                if self.can_judge(key, &record, task.created_at_ms)? {
                    self.end(key, record)?;
                }
            } else if let Some(doubt) = doubt {
                self.give_up(&task, doubt)?;
            } else if let Some(refusal) =
                self.refuse_to_fail(&task, false).filter(|_| self.has_ended())
            {
                self.effects.decided.push((key, Err(refusal)));
            } else if self.has_ended() {
                let record = self.fail_as_settled(task)?;
                self.end(key, record)?;
            } else if !line.is_signed() {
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

    fn give_up(&mut self, task: &Task, doubt: Refusal) -> io::Result<()> {
        self.effects.notices.push(Notice::Dropped { id: task.id.clone() });
        self.decide(task.key, Err(doubt));
        self.note_date(task)
    }

    /// The partner says that this pending id has ended. If history that is gone may hide that link,
    /// a standby would wait for it for ever.
    pub fn note_ended_at_partner(&mut self, key: IdHash) -> io::Result<()> {
        if let Some(task) = self.open_task(key).filter(|_| self.stands_by && self.knows_all())
            && let Some(doubt) = self.doubt(task.created_at_ms)
        {
            self.give_up(&task, doubt)?;
        }
        Ok(())
    }

    /// For an id that no caller has sent, and whose work the wallet that pays does by itself.
    pub fn leave_to_partner(&mut self, key: IdHash) {
        if self.stands_by && self.open.contains_key(&key) {
            self.decide(key, Err(Refusal::StandingBy));
        }
    }

    pub(super) fn decide(&mut self, key: IdHash, reply: Reply) {
        self.forget(key);
        self.effects.decided.push((key, reply));
    }

    /// The book shows this ending. Another wallet may have linked it for another order.
    pub(super) fn end(&mut self, key: IdHash, record: Record) -> io::Result<()> {
        let mut record = self.cache.joined(key, record)?;
        self.memory.told_early.remove(&key);
        let Some((task, turn)) = self.forget(key).map(|it| (it.task, it.turn)) else {
            self.follow_payout(&record);
            return self.cache.set(key, &record);
        };
        self.wholes.note_ending(&task, &record);
        if record.is_paid() {
            self.lines.rota.note_paid(&task, turn);
        }
        // The book has no order for such an id, and a resend must still match the one taken here.
        if !record.is_paid() && record.order.is_none() {
            record.order = task.order.clone();
        }
        let reply = self.tell(key, &task.id, record, task.claim())?;
        if let Ok(Report { state: State::Ended { ending, .. }, .. }) = reply {
            match ending {
                Ending::Saved(_) => self.counts.saved += 1,
                Ending::Unpaid(Unpaid::Cancelled | Unpaid::Stopped) => self.counts.cancelled += 1,
                Ending::Unpaid(_) => self.counts.failed += 1,
            }
            let is_timed = task.order.as_ref().is_some_and(|it| !it.output.to_main_ledger);
            self.effects.ended_arrivals_ms.extend(task.arrived_ms.filter(|_| is_timed));
        }
        self.effects.decided.push((key, reply));
        Ok(())
    }
}
