//! What callers are told of one id, and the lists of them.

use std::io;

use headwater_format::{Address, Answer};
use headwater_mutants::mutant;

use super::lines::{Line, Open};
use super::{Engine, Stage};
use crate::payment::MAX_OTHER_PAYMENTS;
use crate::*;

impl<R: Rows> Engine<R> {
    pub(super) fn needs_ledger(&self) -> bool {
        self.status.is_some_and(|it| it.needs_ledger)
    }

    /// A former address does not make it another order.
    fn report(&self, order: Option<Order>, state: State) -> Report {
        let former = order.as_ref().map(|it| it.from).filter(|it| self.present(*it) != *it);
        let order = order.map(|order| Order { from: self.present(order.from), ..order });
        Report { order, former, head: None, state, is_unlisted: false, other_payments: Vec::new() }
    }

    pub(super) fn report_record(&self, record: Record) -> Report {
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

    pub(super) fn report_open(&self, key: IdHash) -> Report {
        let Open { task, line, pocket, .. } = &*self.open[&key];
        let is_ending_unpaid = task.verdict.is_some();
        let bar = pocket.filter(|_| !is_ending_unpaid).and_then(|it| self.bar_of(it.address));
        let delay = match (self.standing(), line) {
            (Standing::StandingBy, _) => Delay::StandingBy,
            (Standing::Barred(bar), _) => Delay::Barred(bar),
            _ if self.has_ended() => Delay::NextHead,
            _ if self.needs_ledger() => Delay::Ledger,
            (Standing::CatchingUp, _) if self.reader.is_far_behind => Delay::LongRead,
            (Standing::CatchingUp, _) => Delay::CatchingUp,
            (_, Line::Early | Line::Batch) => Delay::Clock,
            (_, Line::List(_)) if self.withdrawal_room() > 0 => Delay::List,
            (_, Line::Offers | Line::Asked(_)) => Delay::Offer,
            _ if let Some(bar) = bar => Delay::Barred(bar),
            _ => match self.awaited_answer(*line) {
                None if *line == Line::Purse => Delay::Entries,
                answer => Delay::Head { answer, is_ending_unpaid },
            },
        };
        let is_stalled = self.status.is_some_and(|it| !it.is_saving);
        let delay = match delay {
            Delay::CatchingUp | Delay::Clock | Delay::Entries | Delay::List | Delay::Offer
                if is_stalled =>
            {
                Delay::Stall
            }
            // A command shows the transfer that it has sent, with the member's answer.
            Delay::Head { answer: None | Some(Answer::Pending | Answer::Unknown), .. }
                if is_stalled && !self.is_command =>
            {
                Delay::Stall
            }
            delay => delay,
        };
        let state = match task.verdict.filter(|_| mutant("wallet-tells-verdicts-unwritten")) {
            Some(why) => State::Ended { ending: Ending::Unpaid(why), snapshot: None, payout: None },
            None => State::Pending(delay),
        };
        self.report(task.order.clone(), state)
    }

    /// The text of an id that is pending, or that a caller has named since it ended.
    pub fn id_of(&self, key: IdHash) -> io::Result<Option<String>> {
        let pending = self.open.get(&key).map(|open| open.task.id.clone());
        Ok(pending.or(self.cache.record(key)?.and_then(|record| record.id)))
    }

    /// The oldest ids with no known ending. Each order is from its account's present address, and is
    /// marked as cancelled if it is void there.
    pub fn open_tasks(&self, limit: usize) -> Vec<Task> {
        self.open_tasks_of(|_| true).take(limit).collect()
    }

    fn open_tasks_of(&self, counts: impl Fn(&Order) -> bool) -> impl Iterator<Item = Task> {
        let counts = move |key: &IdHash| self.open[key].task.order.as_ref().is_none_or(&counts);
        self.open_in_order().into_iter().filter(counts).filter_map(|key| self.open_task(key))
    }

    /// One of [`Self::open_tasks`].
    pub fn open_task(&self, key: IdHash) -> Option<Task> {
        let task = &self.open.get(&key)?.task;
        let is_void = task.order.as_ref().is_some_and(|it| it.is_void_at(self.present(it.from)));
        let verdict = task.verdict.or(is_void.then_some(Unpaid::Cancelled));
        let is_begun = self.wholes.is_begun(task);
        Some(Task { order: self.report_open(key).order, verdict, is_begun, ..task.clone() })
    }

    /// The oldest pending ids whose order `counts`. None while some of them may have ended.
    pub fn list_pending(
        &self,
        limit: usize,
        counts: impl Fn(&Order) -> bool,
    ) -> Option<Vec<(Task, Report)>> {
        let with_report = |task: Task| (task.clone(), self.report_open(task.key));
        let is_pending = |task: &Task| {
            let is_stranded = self.has_ended() && self.refuse_to_fail(task, false).is_some();
            is_stranded || self.is_surely_open(task.key).unwrap_or(false)
        };
        let pending = self.open_tasks_of(counts).take(limit).filter(is_pending).map(with_report);
        (!self.may_have_forgotten || self.open.is_empty()).then(|| pending.collect())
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
}
