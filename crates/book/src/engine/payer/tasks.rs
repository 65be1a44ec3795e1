//! An id's life, from a caller's request to the ending that the book shows.

use std::io;

use headwater_mutants::mutant;

use super::Payer;
use super::lines::Line;
use crate::engine::Engine;
use crate::engine::reader::endings::Claim;
use crate::*;

/// An address that has fewer pending ids than this gets more, until all have twice the limit.
const FAIR_SHARE: usize = 128;
/// Past either limit, so many more are taken if they come alone.
const LONE_ROOM: usize = MAX_PENDING / 8;

/// What a request would do.
pub enum Outcome {
    Reply(Reply),
    Takes(Task),
}

impl Payer {
    /// When the oldest pending id reached the wallet.
    pub fn oldest_arrival_ms(&self) -> Option<u64> {
        self.open.values().filter_map(|open| open.task.arrived_ms).min()
    }

    /// One address, or one caller's cancellations, must not take the room of all. A change of a token
    /// needs none, as it ends with its request.
    pub(super) fn is_full_for(&self, task: &Task, more: usize, is_lone: bool) -> bool {
        let own = match &task.order {
            Some(order) => self.lines.purses.get(order.pocket()).map_or(0, |purse| purse.pending),
            None => self.callers.cancellations_beside(task),
        };
        let most = MAX_PENDING * if own + more <= FAIR_SHARE { 2 } else { 1 };
        let most = most + if is_lone && task.order.is_some() { LONE_ROOM } else { 0 };
        self.open.len() + more > most && !self.tokens.has_begun(task.key)
    }

    pub(super) fn decide(&mut self, key: IdHash, reply: Reply) {
        self.forget(key);
        self.effects.decided.push((key, reply));
    }
}

impl<R: Rows> Engine<R> {
    /// A payment must be from an address that the wallet [owns](Self::owns).
    pub fn request(&mut self, request: impl Into<Keyed>) -> io::Result<Reply> {
        let Keyed(key, request) = request.into();
        match self.consider(key, &request)? {
            Outcome::Reply(reply) => Ok(reply),
            Outcome::Takes(task) => {
                // The file's copy gets the request's memory, which the engine is slow to free.
                let Request { id, action, senders, is_lone, .. } = request;
                let (Action::Pay(order) | Action::PayOwner(order)) = action else {
                    return self.take(task.clone(), task, is_lone);
                };
                self.take(Task { id, order: Some(order), senders, ..task }, task, is_lone)
            }
        }
    }

    /// Does all but take a new id.
    pub(super) fn consider(&mut self, key: IdHash, request: &Request) -> io::Result<Outcome> {
        self.fail_if_dated_before(key, request)?;
        let reply = if let Some(reply) = self.reply_if_stranded(key, request) {
            reply
        } else if self.payer.open.contains_key(&key) {
            if request.action == Action::Cancel && !request.is_look() {
                self.cancel(key);
            }
            self.note_resend(key, request);
            if self.is_surely_open(key)? {
                Ok(self.report_open(key))
            } else {
                Err(self.reader.refusal_to_wait())
            }
        } else if self.reader.memory.has_hearsay
            || (mutant("wallet-makes-looks-wait") && request.action == Action::Look)
        {
            Err(self.reader.refusal_to_wait())
        } else if self.reader.request_awaits_rounds(key, request)? {
            Err(Refusal::CatchingUp)
        } else if let Some(record) = self.reader.cache.record(key)? {
            let created_at_ms = self.reader.first_date(key, request)?;
            match self.reader.can_judge(key, &record, created_at_ms)? {
                true => {
                    // A withdrawal to the owner may have been paid to an earlier one.
                    let then = record
                        .order
                        .as_ref()
                        .filter(|it| self.reader.owns(self.reader.present(it.from)))
                        .and_then(|it| request.action.order_at(it.from));
                    let order =
                        then.as_ref().filter(|it| record.pays(it)).or(request.action.order());
                    let claim = Claim { order, created_at_ms, binds: !request.is_look() };
                    match request.only_asks
                        || self.reader.is_other_order(key, &record, claim, request)?
                    {
                        true => self.reader.suppose(key, &request.id, record, claim)?,
                        false => self.reader.tell(key, &request.id, record, claim)?,
                    }
                }
                false => Err(self.reader.refusal_to_wait()),
            }
        } else {
            let task = self.task_for(key, request)?;
            let is_look = request.is_look();
            match self.refuse(&task, request) {
                None if is_look => Ok(self
                    .reader
                    .report_record(self.reader.settled_record(task, self.reader.next_place()))),
                None => {
                    let verdict = self.reader.verdict_by_date(&task);
                    return Ok(Outcome::Takes(Task { verdict, ..task }));
                }
                Some(refusal) => {
                    if !is_look && self.reader.doubt(task.created_at_ms).is_some() {
                        self.reader.note_date(&task)?;
                    }
                    Err(refusal)
                }
            }
        };
        Ok(Outcome::Reply(request.action.checked(reply)))
    }

    /// False if it is pending, has ended, or is refused for good.
    pub fn is_new(&self, &Keyed(key, ref request): &Keyed) -> io::Result<bool> {
        let is_old = request.action != Action::Cancel
            && self.reader.doubt(self.reader.first_date(key, request)?).is_some();
        let is_refused = is_old && self.reader.standing() == Standing::Current;
        Ok(!is_refused
            && !self.payer.open.contains_key(&key)
            && self.reader.cache.record(key)?.is_none())
    }

    /// False if a caller may have been told that this pending id has ended.
    pub(super) fn is_surely_open(&self, key: IdHash) -> io::Result<bool> {
        // A wallet that does not pay may hold an ending back, and its id then stays open.
        let pays = self.reader.standing() == Standing::Current
            || (self.reader.knows_all() && mutant("wallet-calls-a-held-link-pending"));
        let is_taken_up = pays && !self.reader.preparation.has_news;
        let has_failed_before = self.reader.memory.earlier_settled_ms > 0
            && self.reader.cache.failure(key)?.is_some()
            && !mutant("wallet-calls-a-failed-id-pending");
        Ok(!self.reader.may_have_forgotten
            && !has_failed_before
            && !self.reader.memory.knows_settlement()
            && !self.reader.memory.told_early.contains(&key)
            && self.reader.knows_account_of(self.payer.open[&key].task.order.as_ref())
            && (is_taken_up || self.reader.cache.record(key)?.is_none()))
    }

    /// A task of the order log.
    pub(crate) fn resume(&mut self, task: Task) -> io::Result<()> {
        match self.reader.cache.record(task.key)? {
            Some(record) if self.reader.can_judge(task.key, &record, task.created_at_ms)? => {
                self.payer.wholes.note_ending(&task, &record);
                _ = self.reader.tell(task.key, &task.id, record, task.claim())?
            }
            // Its caller was told to try again, so it would now replace something newer.
            _ if SeriesId::read(&task.id).is_some() => {}
            _ => self.keep(task, true, false),
        }
        Ok(())
    }

    fn task_for(&self, key: IdHash, request: &Request) -> io::Result<Task> {
        let lapse = request.action.order().and_then(Order::last_height);
        Ok(Task {
            key,
            id: request.id.clone(),
            order: request.action.order().cloned(),
            created_at_ms: self.reader.first_date(key, request)?,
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

    /// For an id that is neither pending nor known to have ended.
    fn refuse(&self, task: &Task, request: &Request) -> Option<Refusal> {
        let is_look = request.is_look();
        let doubt = self.reader.doubt(task.created_at_ms).filter(|_| task.verdict.is_none());
        let undated = self
            .reader
            .undated()
            .filter(|_| task.created_at_ms.is_none() && task.verdict.is_none());
        let must_wait = match self.reader.standing() {
            Standing::Current => {
                self.reader.needs_ledger()
                    && (self.reader.is_command || self.reader.memory.knows_settlement())
            }
            Standing::CatchingUp => {
                let is_unsure = self.reader.may_have_forgotten
                    || self.reader.reading.is_far_behind
                    || self.reader.is_command;
                is_look
                    || doubt.is_some()
                    || undated.is_some()
                    || is_unsure
                    || self.reader.memory.knows_settlement()
            }
            Standing::StandingBy | Standing::Barred(_) => true,
        };
        let from = task.order.as_ref().map(|it| it.from);
        match () {
            _ if must_wait => Some(self.reader.refusal_to_wait()),
            _ if doubt.is_some() => doubt,
            // A look records nothing, so it gets no ending: a service's must hold in the next head.
            _ if self.reader.has_ended() && (!is_look || self.reader.is_command) => {
                self.refuse_to_fail(task, true)
            }
            _ if is_look => Some(Refusal::NotFound),
            _ if self.reader.awaits_ledger => Some(Refusal::CatchingUp),
            // A command keeps no order, and waits for the outcome.
            _ if self.reader.is_settling
                && !self.reader.status.is_some_and(|it| it.is_saving)
                && !self.reader.is_command
                && !mutant("wallet-takes-orders-while-settling") =>
            {
                Some(Refusal::Settling)
            }
            _ if undated.is_some() => undated,
            _ => from
                .and_then(|it| self.reader.bar_of(it))
                .map(Refusal::Barred)
                .or(self.payer.is_full_for(task, 1, request.is_lone).then_some(Refusal::Busy)),
        }
    }

    /// `copy` is for the file of orders.
    pub(super) fn take(&mut self, copy: Task, task: Task, is_lone: bool) -> io::Result<Reply> {
        debug_assert_eq!(copy, task);
        let key = task.key;
        if self.reader.has_ended() {
            let record = self.reader.fail_as_settled(task)?;
            let record = self.reader.cache.add(key, record)?;
            return Ok(Ok(self.reader.report_record(record)));
        }
        self.payer.effects.tasks.push(copy);
        self.keep(task, false, is_lone);
        Ok(Ok(self.report_open(key)))
    }

    pub(super) fn cancel(&mut self, key: IdHash) {
        self.give_verdict(key, Unpaid::Cancelled)
    }

    pub(super) fn give_verdict(&mut self, key: IdHash, why: Unpaid) {
        if self.payer.open[&key].task.verdict.is_none() {
            self.amend(key, |open| open.task.verdict = Some(why));
            self.payer.effects.tasks.push(self.payer.open[&key].task.clone());
            self.reconsider(key);
        }
    }

    /// What is to become of this pending id has changed.
    pub(super) fn reconsider(&mut self, key: IdHash) {
        match self.payer.open[&key].line {
            Line::Signed | Line::SignedUnpaid => self.payer.setbacks.is_outdated = true,
            _ => self.enqueue(key),
        }
    }

    /// The wallet has caught up, so it knows what is to become of each pending id.
    pub(crate) fn take_up_tasks(&mut self) -> io::Result<()> {
        let is_current = self.reader.standing() == Standing::Current;
        for key in self.payer.open_in_order() {
            let (task, line) = (self.payer.open[&key].task.clone(), self.payer.open[&key].line);
            let doubt = self
                .reader
                .doubt(task.created_at_ms)
                .filter(|_| task.verdict.is_none() && is_current);
            if let Some(record) = self.reader.cache.record(key)? {
                if self.reader.can_judge(key, &record, task.created_at_ms)? {
                    self.end(key, record)?;
                }
            } else if let Some(doubt) = doubt {
                self.give_up(&task, doubt)?;
            } else if let Some(refusal) =
                self.refuse_to_fail(&task, false).filter(|_| self.reader.has_ended())
            {
                self.payer.effects.decided.push((key, Err(refusal)));
            } else if self.reader.has_ended() {
                let record = self.reader.fail_as_settled(task)?;
                self.end(key, record)?;
            } else if !line.is_signed() {
                let verdict = self.reader.verdict_by_date(&task);
                self.amend(key, |open| open.task.verdict = verdict);
                if task.order.is_some_and(|it| it.is_void_at(self.reader.present(it.from))) {
                    self.cancel(key);
                }
                self.enqueue(key);
            }
        }
        Ok(())
    }

    fn give_up(&mut self, task: &Task, doubt: Refusal) -> io::Result<()> {
        self.payer.effects.notices.push(Notice::Dropped { id: task.id.clone() });
        self.payer.decide(task.key, Err(doubt));
        self.reader.note_date(task)
    }

    /// The partner says that this pending id has ended. If history that is gone may hide that link,
    /// a standby would wait for it for ever.
    pub fn note_ended_at_partner(&mut self, key: IdHash) -> io::Result<()> {
        if let Some(task) =
            self.open_task(key).filter(|_| self.reader.stands_by && self.reader.knows_all())
            && let Some(doubt) = self.reader.doubt(task.created_at_ms)
        {
            self.give_up(&task, doubt)?;
        }
        Ok(())
    }

    /// For an id that no caller has sent, and whose work the wallet that pays does by itself.
    pub fn leave_to_partner(&mut self, key: IdHash) {
        if self.reader.stands_by && self.payer.open.contains_key(&key) {
            self.payer.decide(key, Err(Refusal::StandingBy));
        }
    }

    /// The book shows this ending. Another wallet may have linked it for another order.
    pub(crate) fn end(&mut self, key: IdHash, record: Record) -> io::Result<()> {
        let mut record = self.reader.cache.joined(key, record)?;
        self.reader.memory.told_early.remove(&key);
        let Some((task, turn)) = self.payer.forget(key).map(|it| (it.task, it.turn)) else {
            self.reader.follow_payout(&record);
            return self.reader.cache.set(key, &record);
        };
        self.payer.wholes.note_ending(&task, &record);
        if record.is_paid() {
            self.payer.lines.rota.note_paid(&task, turn);
        }
        // The book has no order for such an id, and a resend must still match the one taken here.
        if !record.is_paid() && record.order.is_none() {
            record.order = task.order.clone();
        }
        let reply = self.reader.tell(key, &task.id, record, task.claim())?;
        if let Ok(Report { state: State::Ended { ending, .. }, .. }) = reply {
            match ending {
                Ending::Saved(_) => self.payer.counts.saved += 1,
                Ending::Unpaid(Unpaid::Cancelled | Unpaid::Stopped) => {
                    self.payer.counts.cancelled += 1
                }
                Ending::Unpaid(_) => self.payer.counts.failed += 1,
            }
            let is_timed = task.order.as_ref().is_some_and(|it| !it.output.to_main_ledger);
            self.payer.effects.ended_arrivals_ms.extend(task.arrived_ms.filter(|_| is_timed));
        }
        self.payer.effects.decided.push((key, reply));
        Ok(())
    }
}
