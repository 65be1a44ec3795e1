//! Puts questions about submitted transfers to history, a bounded number at a time.

use headwater_format::{Answer, Refusal};

use super::Promised;
use crate::evidence::Evidence;
use crate::jobs::Task;
use crate::jobs::verdicts::{Asker, Question};
use crate::lanes::{MAX_OPEN_WEIGHT, weight};
use crate::outbox::Outbox;
use crate::request::Ticket;
use crate::timing::ASK_AGAIN_US;

/// Past this many, a refusal is given without a look into history.
const MAX_OPEN_QUESTIONS: usize = 16_384;
/// Each input costs a look-up, so bytes measure a job better than transfers do.
const BYTES_PER_JOB: usize = 64 * 1024;

#[derive(Default)]
pub(super) struct Verdicts {
    promised: Promised,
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

    fn ask(
        &mut self,
        asker: Asker,
        mut questions: Vec<Question>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        // The logged ones are counted where they wait.
        for question in questions.iter_mut().filter(|_| matches!(asker, Asker::Clients(_))) {
            question.is_left_out =
                evidence.is_left_out(&question.bytes, |it| self.promised.unmade(it));
            self.asked += 1;
            self.asked_weight += weight(question.bytes.len(), 1);
        }
        out.run(Task::Judge { asker, questions, at: evidence.horizon });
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
        verdicts: impl Iterator<Item = (Ticket, (Question, Answer))>,
        now_us: u64,
    ) -> Vec<(Ticket, Answer)> {
        let mut answers = Vec::new();
        for (ticket, (question, answer)) in verdicts {
            self.asked -= 1;
            self.asked_weight -= weight(question.bytes.len(), 1);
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
