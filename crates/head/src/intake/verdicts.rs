//! Puts questions about submitted transfers to history, a bounded number at a time.

use headwater_format::Answer;

use crate::evidence::Evidence;
use crate::jobs::Task;
use crate::jobs::verdicts::{Asker, Question};
use crate::outbox::Outbox;
use crate::request::Ticket;

/// Past this many, a refusal is given without a look into history.
const MAX_OPEN_QUESTIONS: usize = 16_384;
const QUESTIONS_PER_JOB: usize = 512;

#[derive(Default)]
pub(super) struct Verdicts {
    open_questions: usize,
}

impl Verdicts {
    pub fn has_room(&self, besides: usize) -> bool {
        self.open_questions + besides < MAX_OPEN_QUESTIONS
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
            let (tickets, batch) = questions.by_ref().take(QUESTIONS_PER_JOB).unzip();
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
        self.open_questions += questions.len();
        out.run(Task::Judge { asker, questions, at: evidence.horizon });
    }

    pub fn on_answered(&mut self, verdicts: &[Answer]) {
        self.open_questions -= verdicts.len();
    }
}
