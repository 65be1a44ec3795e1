//! Puts questions about submitted transfers to history, a bounded number at a time.

use std::collections::VecDeque;

use headwater_format::{Answer, Refusal};
use headwater_step::{MAX_OPEN_WEIGHT, weight};
use headwater_store::Caller;

use super::{Promised, Submission};
use crate::evidence::Evidence;
use crate::jobs::Task;
use crate::jobs::verdicts::{Asker, Question};
use crate::outbox::Outbox;
use crate::request::Ticket;
use crate::timing::ASK_AGAIN_US;

/// Past this many, a refusal is given without a look into history.
const MAX_OPEN_QUESTIONS: usize = 16_384;
/// Each input costs a look-up, so bytes measure a job better than transfers do.
const BYTES_PER_JOB: usize = 64 * 1024;
/// Seconds of the busiest traffic. A question about an older ticket waits in the line of reads.
const KEPT_CALLERS: usize = 64 * 1024;

/// Clients' questions that one job has.
struct Batch {
    /// What each is told if history takes too long.
    answers: Vec<(Ticket, Answer)>,
    /// Counting looks, not time, keeps a member that was itself paused from blaming its disk.
    looks: u64,
}

#[derive(Default)]
pub(super) struct Verdicts {
    promised: Promised,
    /// Each with the first of its tickets, which rise.
    callers: VecDeque<(Ticket, Caller)>,
    batches: VecDeque<Batch>,
    look_at_us: u64,
    /// With those whose clients have been answered, as their jobs still take room.
    asked: usize,
    asked_weight: usize,
    /// Those that are owed an outcome, and wait for history to be filled in.
    undecided: Vec<(Ticket, Question)>,
    ask_again_at_us: u64,
    has_given_up: bool,
}

impl Verdicts {
    pub fn new(promised: Promised) -> Self {
        Self { promised, ..Self::default() }
    }

    pub fn note_caller(&mut self, first: Ticket, caller: Caller) {
        if self.callers.back().is_none_or(|it| it.1 != caller) {
            if self.callers.len() == KEPT_CALLERS {
                self.callers.pop_front();
            }
            self.callers.push_back((first, caller));
        }
    }

    fn caller_of(&self, ticket: Ticket) -> Caller {
        let place = self.callers.partition_point(|it| it.0 <= ticket).checked_sub(1);
        place.map(|it| self.callers[it].1).unwrap_or_default()
    }

    /// They count among the member's open transfers, so a flood of them meets the same limits.
    pub fn transfers(&self) -> usize {
        self.asked + self.undecided.len()
    }

    pub fn weight(&self) -> usize {
        self.asked_weight
    }

    pub fn has_room(&self, besides: usize) -> bool {
        self.asked + besides < MAX_OPEN_QUESTIONS && self.asked_weight < MAX_OPEN_WEIGHT / 4
    }

    /// Asks history about each, which may show that another copy was saved.
    pub fn ask_all(
        &mut self,
        asker: fn(Vec<u64>) -> Asker,
        questions: Vec<(u64, Question)>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let mut questions = questions.into_iter().peekable();
        while questions.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |(_, question): &(u64, Question)| {
                bytes += question.bytes.len();
                bytes - question.bytes.len() < BYTES_PER_JOB
            };
            let (who, batch) = std::iter::from_fn(|| questions.next_if(&mut fits)).unzip();
            self.ask(asker(who), batch, evidence, out);
        }
    }

    /// The screen bounds these, and keeps its transfers meanwhile.
    pub fn look_up(&mut self, screened: Vec<Submission>, evidence: Evidence, out: &mut Outbox) {
        let question = |(ticket, bytes): Submission| {
            let mut question = Question::ran(&bytes, None);
            question.caller = self.caller_of(ticket);
            (ticket, question)
        };
        let (tickets, questions): (Vec<_>, _) = screened.into_iter().map(question).unzip();
        if !tickets.is_empty() {
            self.ask(Asker::Screened(tickets), questions, evidence, out);
        }
    }

    fn ask(
        &mut self,
        asker: Asker,
        mut questions: Vec<Question>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        // The logged ones are counted where they wait, and their clients have heard `pending`.
        if let Asker::Clients(tickets) = &asker {
            for (question, ticket) in questions.iter_mut().zip(tickets) {
                question.caller = self.caller_of(*ticket);
                question.is_left_out =
                    evidence.is_left_out(&question.bytes, |it| self.promised.unmade(it));
                self.asked += 1;
                self.asked_weight += weight(question.bytes.len(), 1);
            }
            let answers = questions.iter().map(Question::without_history);
            let answers = tickets.iter().copied().zip(answers).collect();
            self.batches.push_back(Batch { answers, looks: 0 });
            out.wake_by(out.now_us() + ASK_AGAIN_US);
        }
        out.run(Task::Judge { asker, questions, at: evidence.horizon });
    }

    /// The answers for those about which history has said nothing for `timeout_us`.
    pub fn take_overdue(&mut self, timeout_us: u64, out: &mut Outbox) -> Vec<(Ticket, Answer)> {
        if self.batches.is_empty() || !out.reached_or_wake(self.look_at_us) {
            return Vec::new();
        }
        self.look_at_us = out.now_us() + ASK_AGAIN_US;
        out.wake_by(self.look_at_us);
        self.batches.iter_mut().for_each(|batch| batch.looks += 1);
        let is_overdue = |batch: &mut Batch| batch.looks > timeout_us / ASK_AGAIN_US;
        let overdue = std::iter::from_fn(|| self.batches.pop_front_if(is_overdue));
        overdue.flat_map(|batch| batch.answers).collect()
    }

    /// Once a member `gives_up`, nobody may be left to fill in its history.
    pub fn ask_again(&mut self, gives_up: bool, evidence: Evidence, out: &mut Outbox) {
        self.has_given_up = gives_up;
        if !self.undecided.is_empty() && out.reached_or_wake(self.ask_again_at_us) {
            let questions = std::mem::take(&mut self.undecided);
            self.ask_all(Asker::Clients, questions, evidence, out);
        }
    }

    /// The answers to give now.
    pub fn on_answered(
        &mut self,
        tickets: Vec<Ticket>,
        verdicts: Vec<(Question, Answer)>,
        now_us: u64,
    ) -> Vec<(Ticket, Answer)> {
        self.asked -= verdicts.len();
        self.asked_weight -=
            verdicts.iter().map(|(it, _)| weight(it.bytes.len(), 1)).sum::<usize>();
        let place = self.batches.iter().position(|it| it.answers[0].0 == tickets[0]);
        let (is_awaited, mut answers) = (place.map(|at| self.batches.remove(at)).is_some(), vec![]);
        for (ticket, (question, answer)) in tickets.into_iter().zip(verdicts).filter(|_| is_awaited)
        {
            if !question.is_owed || answer != Answer::Refused(Refusal::NotHereYet) {
                answers.push((ticket, answer));
            } else if self.has_given_up {
                answers.push((ticket, Answer::Unknown));
            } else {
                if self.undecided.is_empty() {
                    self.ask_again_at_us = now_us + ASK_AGAIN_US;
                }
                self.undecided.push((ticket, question));
            }
        }
        answers
    }
}

#[test]
fn each_recent_ticket_has_its_caller() {
    let mut verdicts = Verdicts::default();
    let end = KEPT_CALLERS as u64 + 1;
    (0..end).for_each(|it| verdicts.note_caller(10 * it, Caller(1 + it % 2)));
    let callers = [9, 10, 19, 20, 10 * end].map(|it| verdicts.caller_of(it).0);
    assert_eq!(callers, [0, 2, 2, 1, 1]);
}

#[test]
fn a_transfer_that_may_have_had_an_effect_is_never_refused_for_lack_of_history() {
    let lack = Answer::Refused(Refusal::NotHereYet);
    let answers = |is_owed, has_given_up| {
        let batches = [Batch { answers: vec![(7, Answer::Unknown)], looks: 0 }].into();
        let (asked, asked_weight) = (1, weight(0, 1));
        let mut verdicts =
            Verdicts { batches, asked, asked_weight, has_given_up, ..<_>::default() };
        verdicts.on_answered(vec![7], vec![(Question::ran(&[], None).owed_if(is_owed), lack)], 0)
    };
    assert_eq!(answers(false, false), [(7, lack)]);
    assert_eq!(answers(true, false), []);
    assert_eq!(answers(true, true), [(7, Answer::Unknown)]);
}
