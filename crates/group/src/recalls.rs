//! Answers that a lack of history has left open, while a node with more looks in its own.
//!
//! A final answer is true wherever it comes from. Any other can only show that history is not gone.

use std::collections::BTreeMap;

use bytes::Bytes;
use headwater_format::{Answer, Refusal, Transfer};
use headwater_head::{Effect, Failure, Reply, Request, Ticket};
use headwater_mutants::mutant;

use crate::deadlines::Deadlines;
use crate::dispatch::Dispatch;
use crate::timing::RECALL_US;

struct Recall {
    request: Request,
    answer: Answer,
    /// None for a read. With them, history can show who has spent an input.
    bytes: Option<Bytes>,
    /// A leader may have taken the transfer, so it must be neither refused nor given up on.
    is_owed: bool,
}

#[derive(Default)]
pub(crate) struct Recalls {
    open: BTreeMap<Ticket, Recall>,
    unasked: Vec<Ticket>,
    deadlines: Deadlines,
}

impl Recalls {
    /// False if the answer to this transfer can be told as it is.
    pub fn keep_answer(
        &mut self,
        ticket: Ticket,
        bytes: &Bytes,
        is_owed: bool,
        answer: Answer,
    ) -> bool {
        let decoded = lacks_history(answer).then(|| Transfer::decode_with_id(bytes).ok());
        let Some((id, _)) = decoded.flatten() else { return false };
        self.keep(
            ticket,
            Recall { request: Request::Lookup { id }, answer, bytes: Some(bytes.clone()), is_owed },
        )
    }

    /// Likewise.
    pub fn keep_reply(&mut self, ticket: Ticket, request: &Request, reply: &Reply) -> bool {
        let (&Reply::Lookup(answer) | &Reply::Receipt(Err(answer))) = reply else { return false };
        let recall = || Recall { request: request.clone(), answer, bytes: None, is_owed: false };
        lacks_history(answer) && self.keep(ticket, recall())
    }

    fn keep(&mut self, ticket: Ticket, recall: Recall) -> bool {
        self.open.insert(ticket, recall);
        self.unasked.push(ticket);
        true
    }

    pub fn has_unasked(&self) -> bool {
        !self.unasked.is_empty()
    }

    /// Each comes with whether the answerer said that the history is gone.
    pub fn take_unasked(&mut self, now_us: u64) -> Vec<(Ticket, Request, Option<Bytes>, bool)> {
        self.unasked.iter().for_each(|&ticket| self.deadlines.add(ticket, now_us + RECALL_US));
        let asked = self.unasked.drain(..).map(|ticket| (ticket, &self.open[&ticket]));
        let is_gone = |it: &Recall| it.answer == Answer::Forgotten;
        asked
            .map(|(ticket, it)| (ticket, it.request.clone(), it.bytes.clone(), is_gone(it)))
            .collect()
    }

    pub fn end_overdue(&mut self, out: &mut Dispatch) {
        while let Some(ticket) = self.deadlines.pop(|it| self.open.get(&it).and(Some(0)), out) {
            self.end(ticket, Some(Reply::Failed(Failure::Behind)), out);
        }
    }

    /// With None if no node has more history.
    pub fn end(&mut self, ticket: Ticket, found: Option<Reply>, out: &mut Dispatch) {
        let Some(Recall { request, answer, bytes, is_owed }) = self.open.remove(&ticket) else {
            return;
        };
        let answer = match found {
            Some(reply @ Reply::Receipt(Ok(_))) => {
                return out.pass_on(Effect::Reply { ticket, reply });
            }
            Some(Reply::Lookup(found) | Reply::Receipt(Err(found))) if found.is_final() => found,
            _ if answer != Answer::Forgotten || is_owed || mutant("heed-only-final-recalls") => {
                answer
            }
            Some(Reply::Lookup(found) | Reply::Receipt(Err(found))) if found.is_unsure() => found,
            Some(_) => Answer::Refused(Refusal::NotHereYet),
            None => answer,
        };
        out.pass_on(match request {
            _ if bytes.is_some() => Effect::Answers(vec![(ticket, answer)]),
            Request::Receipt { .. } => Effect::Reply { ticket, reply: Reply::Receipt(Err(answer)) },
            _ => Effect::Reply { ticket, reply: Reply::Lookup(answer) },
        });
    }
}

fn lacks_history(answer: Answer) -> bool {
    matches!(answer, Answer::Forgotten | Answer::Refused(Refusal::NotHereYet))
}
