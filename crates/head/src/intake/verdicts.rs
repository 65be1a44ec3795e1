//! Puts questions about submitted transfers to history, and gives up on those that it takes too long over.

use std::collections::{BTreeMap, VecDeque};

use headwater_format::{Answer, Refusal};
use headwater_step::{MAX_OPEN_WEIGHT, weight};
use headwater_store::Caller;

use super::line::{Batch, Fallback, Line};
use super::{Promised, Submission};
use crate::evidence::Evidence;
use crate::jobs::Task;
use crate::jobs::awaited::Awaited;
use crate::jobs::verdicts::{Asker, Question};
use crate::outbox::Outbox;
use crate::request::Ticket;
use crate::timing::ASK_AGAIN_US;

/// Past this many, a refusal is given without a look into history.
const MAX_OPEN_QUESTIONS: usize = 16_384;
/// Seconds of the busiest traffic. A question about an older ticket waits in the line of reads.
const KEPT_CALLERS: usize = 64 * 1024;

pub(super) struct Verdicts {
    promised: Promised,
    /// Each with the first of its tickets, which rise.
    callers: VecDeque<(Ticket, Caller)>,
    clients: Line,
    /// Their clients have heard `pending`, and they are counted where they wait.
    logged: Line,
    look_at_us: u64,
    /// With those whose clients have been answered, as their jobs still take room.
    asked: usize,
    asked_weight: usize,
    asked_by: BTreeMap<u64, usize>,
    /// Those that are owed an outcome, and wait for history to be filled in.
    undecided: Vec<(Ticket, Question)>,
    ask_again_at_us: u64,
    has_given_up: bool,
}

impl Verdicts {
    pub fn new(promised: Promised, timeout_us: u64) -> Self {
        let [clients, logged] = [(); 2].map(|()| Line::new(timeout_us / ASK_AGAIN_US));
        let (callers, look_at_us, asked, asked_weight) = Default::default();
        let (undecided, ask_again_at_us, has_given_up) = Default::default();
        Self {
            promised,
            callers,
            clients,
            logged,
            look_at_us,
            asked,
            asked_weight,
            asked_by: BTreeMap::new(),
            undecided,
            ask_again_at_us,
            has_given_up,
        }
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

    /// A caller that has few of the open questions may go twice as far.
    pub fn has_room(&self, ticket: Ticket, besides: usize) -> bool {
        let fits = |times| {
            self.asked + besides < times * MAX_OPEN_QUESTIONS
                && self.asked_weight < times * MAX_OPEN_WEIGHT / 4
        };
        let own = || self.asked_by.get(&self.caller_of(ticket).0).copied().unwrap_or(0);
        fits(1) || (fits(2) && 4 * (own() + besides) < self.asked)
    }

    /// Asks history about each, which may show that another copy was saved. Returns the answers of
    /// those that it would not get to in time.
    pub fn ask_for_clients(
        &mut self,
        mut questions: Vec<(Ticket, Question)>,
        evidence: Evidence,
        out: &mut Outbox,
    ) -> Vec<(Ticket, Answer)> {
        let mut refused = Vec::new();
        questions.retain(|(ticket, it)| {
            let refusal =
                it.when_crowded().filter(|_| self.clients.is_crowded(self.caller_of(*ticket)));
            refusal.map(|answer| refused.push((*ticket, answer))).is_none()
        });
        self.line_up(questions, evidence, out);
        refused
    }

    fn line_up(
        &mut self,
        mut questions: Vec<(Ticket, Question)>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        for (ticket, question) in &mut questions {
            question.caller = self.caller_of(*ticket);
            question.is_left_out =
                evidence.is_left_out(&question.bytes, |it| self.promised.unmade(it));
            self.asked += 1;
            *self.asked_by.entry(question.caller.0).or_default() += 1;
            self.asked_weight += weight(question.bytes.len(), 1);
        }
        self.clients.push(questions, evidence.horizon);
        self.hand_out(out);
    }

    fn count_out(&mut self, question: &Question) {
        self.asked -= 1;
        self.asked_by.entry(question.caller.0).and_modify(|it| *it -= 1);
        self.asked_weight -= weight(question.bytes.len(), 1);
    }

    pub fn ask_for_logged(
        &mut self,
        questions: Vec<(u64, Question)>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        self.logged.push(questions, evidence.horizon);
        self.hand_out(out);
    }

    pub fn on_logged_answered(&mut self, first: u64, out: &mut Outbox) {
        self.logged.on_ended(first);
        self.hand_out(out);
    }

    /// The screen bounds these, and keeps its transfers meanwhile.
    pub fn look_up(&mut self, screened: Vec<Submission>, evidence: Evidence, out: &mut Outbox) {
        let question = |(ticket, bytes): Submission| {
            let mut question = Question::ran(&bytes, None);
            question.caller = self.caller_of(ticket);
            (ticket, question)
        };
        let (who, questions): (Vec<_>, _) = screened.into_iter().map(question).unzip();
        if !who.is_empty() {
            let batch = Batch { who, questions, at: evidence.horizon, awaited: Awaited::default() };
            self.run(Asker::Screened, batch, out);
        }
    }

    fn hand_out(&mut self, out: &mut Outbox) {
        while let Some(batch) = self.clients.hand_out() {
            self.run(Asker::Clients, batch, out);
        }
        while let Some(batch) = self.logged.hand_out() {
            self.run(Asker::Logged, Batch { awaited: Awaited::default(), ..batch }, out);
        }
        if !self.clients.is_empty() || !self.logged.is_empty() {
            out.wake_by(out.now_us() + ASK_AGAIN_US);
        }
    }

    fn run(&self, asker: fn(Vec<u64>) -> Asker, batch: Batch, out: &mut Outbox) {
        let (Batch { who, questions, at, awaited }, carried) = (batch, self.promised.skipped());
        out.run(Task::Judge { asker: asker(who), questions, at, carried, awaited });
    }

    /// The answers for the clients whose time has run out.
    pub fn take_overdue(&mut self, out: &mut Outbox) -> Vec<(Ticket, Answer)> {
        if (self.clients.is_empty() && self.logged.is_empty())
            || !out.reached_or_wake(self.look_at_us)
        {
            return Vec::new();
        }
        self.look_at_us = out.now_us() + ASK_AGAIN_US;
        self.logged.look();
        self.logged.pass_hung_jobs();
        self.clients.look();
        let mut overdue = self.clients.drop_overdue_jobs();
        for unasked in self.clients.drop_overdue() {
            self.count_out(&unasked.1);
            overdue.push(Fallback::of(&unasked));
        }
        self.hand_out(out);
        let is_crowded = self.clients.is_history_answering();
        overdue.iter().map(|it| (it.who, if is_crowded { it.crowded } else { it.silent })).collect()
    }

    /// Once a member `gives_up`, nobody may be left to fill in its history.
    pub fn ask_again(&mut self, gives_up: bool, evidence: Evidence, out: &mut Outbox) {
        self.has_given_up = gives_up;
        if !self.undecided.is_empty() && out.reached_or_wake(self.ask_again_at_us) {
            let questions = std::mem::take(&mut self.undecided);
            self.line_up(questions, evidence, out);
        }
    }

    /// The answers to give now.
    pub fn on_answered(
        &mut self,
        tickets: Vec<Ticket>,
        verdicts: Vec<(Question, Answer)>,
        out: &mut Outbox,
    ) -> Vec<(Ticket, Answer)> {
        verdicts.iter().for_each(|(question, _)| self.count_out(question));
        let (is_awaited, mut answers) = (self.clients.on_ended(tickets[0]), Vec::new());
        self.hand_out(out);
        for (ticket, (question, answer)) in tickets.into_iter().zip(verdicts).filter(|_| is_awaited)
        {
            if !question.is_owed || answer != Answer::Refused(Refusal::NotHereYet) {
                answers.push((ticket, answer));
            } else if self.has_given_up {
                answers.push((ticket, Answer::Unknown));
            } else {
                if self.undecided.is_empty() {
                    self.ask_again_at_us = out.now_us() + ASK_AGAIN_US;
                }
                self.undecided.push((ticket, question));
            }
        }
        answers
    }
}

#[test]
fn each_recent_ticket_has_its_caller() {
    let mut verdicts = Verdicts::new(Promised::default(), 0);
    let end = KEPT_CALLERS as u64 + 1;
    (0..end).for_each(|it| verdicts.note_caller(10 * it, Caller(1 + it % 2)));
    let callers = [9, 10, 19, 20, 10 * end].map(|it| verdicts.caller_of(it).0);
    assert_eq!(callers, [0, 2, 2, 1, 1]);
}

#[test]
fn a_caller_that_has_filled_the_room_for_questions_leaves_some_to_another() {
    let (mut verdicts, full) = (Verdicts::new(Promised::default(), 0), MAX_OPEN_QUESTIONS);
    [1, 2].into_iter().for_each(|it| verdicts.note_caller(it, Caller(it)));
    (verdicts.asked, verdicts.asked_by) = (full, [(1, full)].into());
    assert!(!verdicts.has_room(1, 0) && verdicts.has_room(2, 0));
    assert!(!verdicts.has_room(2, full / 2));
}

#[test]
fn a_transfer_that_may_have_had_an_effect_is_never_refused_for_lack_of_history() {
    let lack = Answer::Refused(Refusal::NotHereYet);
    let answers = |is_owed, has_given_up| {
        let (mut verdicts, out) =
            (Verdicts::new(Promised::default(), 0), &mut Outbox::new(<_>::default()));
        let question = || Question::ran(&[], None).owed_if(is_owed);
        (verdicts.asked, verdicts.asked_weight, verdicts.has_given_up) =
            (1, weight(0, 1), has_given_up);
        verdicts.clients.push(vec![(7, question())], <_>::default());
        verdicts.hand_out(out);
        verdicts.on_answered(vec![7], vec![(question(), lack)], out)
    };
    assert_eq!(answers(false, false), [(7, lack)]);
    assert_eq!(answers(true, false), []);
    assert_eq!(answers(true, true), [(7, Answer::Unknown)]);
}
