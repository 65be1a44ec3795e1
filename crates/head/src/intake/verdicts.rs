//! Puts questions about submitted transfers to history, a bounded number at a time.

use std::collections::VecDeque;

use headwater_format::Answer;

use crate::evidence::Evidence;
use crate::jobs::Task;
use crate::jobs::verdicts::{Asker, Question};
use crate::lanes::{MAX_OPEN_WEIGHT, weight};
use crate::outbox::Outbox;
use crate::request::Ticket;

/// Past this many, a refusal is given without a look into history.
const MAX_OPEN_QUESTIONS: usize = 16_384;
/// Each input costs a look-up, so bytes measure a job better than transfers do.
const BYTES_PER_JOB: usize = 64 * 1024;

#[derive(Default)]
pub(super) struct Verdicts {
    /// Of each open question. Answers are taken to come in order, which is true on the whole.
    weights: VecDeque<u32>,
    weight: usize,
}

impl Verdicts {
    /// They count among the member's open transfers, so a flood of them meets the same limits.
    pub fn transfers(&self) -> usize {
        self.weights.len()
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn has_room(&self, besides: usize) -> bool {
        self.transfers() + besides < MAX_OPEN_QUESTIONS && self.weight < MAX_OPEN_WEIGHT / 4
    }

    /// Answers these from history, which may show that another copy was saved.
    pub fn ask_for_clients(
        &mut self,
        questions: Vec<(Ticket, Question)>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let mut questions = questions.into_iter().peekable();
        while questions.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |(_, question): &(Ticket, Question)| {
                bytes += question.bytes.len();
                bytes - question.bytes.len() < BYTES_PER_JOB
            };
            let (tickets, batch) = std::iter::from_fn(|| questions.next_if(&mut fits)).unzip();
            self.ask(Asker::Clients(tickets), batch, evidence, out);
        }
    }

    pub fn ask(
        &mut self,
        asker: Asker,
        mut questions: Vec<Question>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        questions.iter_mut().for_each(|it| it.is_left_out = evidence.is_left_out(&it.bytes));
        for weight in questions.iter().map(|it| weight(it.bytes.len(), 1)) {
            self.weights.push_back(weight as u32);
            self.weight += weight;
        }
        out.run(Task::Judge { asker, questions, at: evidence.horizon });
    }

    pub fn on_answered(&mut self, verdicts: &[Answer]) {
        self.weight -= self.weights.drain(..verdicts.len()).map(|it| it as usize).sum::<usize>();
    }
}
