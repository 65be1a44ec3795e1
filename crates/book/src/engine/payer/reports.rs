//! What callers are told of pending ids.

use std::io;

use headwater_format::Answer;
use headwater_mutants::mutant;

use super::lines::{Line, Open};
use crate::engine::Engine;
use crate::*;

impl<R: Rows> Engine<R> {
    pub(super) fn report_open(&self, key: IdHash) -> Report {
        let Open { task, line, pocket, .. } = &*self.payer.open[&key];
        let is_ending_unpaid = task.verdict.is_some();
        let bar =
            pocket.filter(|_| !is_ending_unpaid).and_then(|it| self.reader.bar_of(it.address));
        let delay = match (self.reader.standing(), line) {
            (Standing::StandingBy, _) => Delay::StandingBy,
            (Standing::Barred(bar), _) => Delay::Barred(bar),
            _ if self.reader.has_ended() => Delay::NextHead,
            _ if self.reader.needs_ledger() => Delay::Ledger,
            (Standing::CatchingUp, _) if self.reader.reading.is_far_behind => Delay::LongRead,
            (Standing::CatchingUp, _) => Delay::CatchingUp,
            (_, Line::Early | Line::Batch) => Delay::Clock,
            (_, Line::List(_)) if self.payer.withdrawal_room() > 0 => Delay::List,
            (_, Line::Offers | Line::Asked(_)) => Delay::Offer,
            _ if let Some(bar) = bar => Delay::Barred(bar),
            _ => match self.payer.awaited_answer(*line) {
                None if *line == Line::Purse => Delay::Entries,
                answer => Delay::Head { answer, is_ending_unpaid },
            },
        };
        let is_stalled = self.reader.status.is_some_and(|it| !it.is_saving);
        let delay = match delay {
            Delay::CatchingUp | Delay::Clock | Delay::Entries | Delay::List | Delay::Offer
                if is_stalled =>
            {
                Delay::Stall
            }
            // A command shows the transfer that it has sent, with the member's answer.
            Delay::Head { answer: None | Some(Answer::Pending | Answer::Unknown), .. }
                if is_stalled && !self.reader.is_command =>
            {
                Delay::Stall
            }
            delay => delay,
        };
        let state = match task.verdict.filter(|_| mutant("wallet-tells-verdicts-unwritten")) {
            Some(why) => State::Ended { ending: Ending::Unpaid(why), snapshot: None, payout: None },
            None => State::Pending(delay),
        };
        self.reader.report(task.order.clone(), state)
    }

    /// The text of an id that is pending, or that a caller has named since it ended.
    pub fn id_of(&self, key: IdHash) -> io::Result<Option<String>> {
        let pending = self.payer.open.get(&key).map(|open| open.task.id.clone());
        Ok(pending.or(self.reader.cache.record(key)?.and_then(|record| record.id)))
    }

    /// The oldest ids with no known ending. Each order is from its account's present address, and is
    /// marked as cancelled if it is void there.
    pub fn open_tasks(&self, limit: usize) -> Vec<Task> {
        self.open_tasks_of(|_| true).take(limit).collect()
    }

    fn open_tasks_of(&self, counts: impl Fn(&Order) -> bool) -> impl Iterator<Item = Task> {
        let counts =
            move |key: &IdHash| self.payer.open[key].task.order.as_ref().is_none_or(&counts);
        self.payer.open_in_order().into_iter().filter(counts).filter_map(|key| self.open_task(key))
    }

    /// One of [`Self::open_tasks`].
    pub fn open_task(&self, key: IdHash) -> Option<Task> {
        let task = &self.payer.open.get(&key)?.task;
        let is_void =
            task.order.as_ref().is_some_and(|it| it.is_void_at(self.reader.present(it.from)));
        let verdict = task.verdict.or(is_void.then_some(Unpaid::Cancelled));
        let is_begun = self.payer.wholes.is_begun(task);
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
            let is_stranded = self.reader.has_ended() && self.refuse_to_fail(task, false).is_some();
            is_stranded || self.is_surely_open(task.key).unwrap_or(false)
        };
        let pending = self.open_tasks_of(counts).take(limit).filter(is_pending).map(with_report);
        (!self.reader.may_have_forgotten || self.payer.open.is_empty()).then(|| pending.collect())
    }
}
