//! Answers that a lack of history has left open, while a node with more looks in its own.
//!
//! A final answer is true wherever it comes from. Any other leaves the first one standing.

use std::collections::BTreeMap;

use headwater_format::{Answer, Refusal, Transfer};
use headwater_head::{Effect, Reply, Request, Ticket};

use crate::deadlines::Deadlines;
use crate::dispatch::Dispatch;
use crate::timing::RECALL_US;

struct Recall {
    request: Request,
    answer: Answer,
    is_for_transfer: bool,
}

#[derive(Default)]
pub(crate) struct Recalls {
    open: BTreeMap<Ticket, Recall>,
    unasked: Vec<Ticket>,
    deadlines: Deadlines,
}

impl Recalls {
    /// False if the answer to this transfer can be told as it is.
    pub fn keep_answer(&mut self, ticket: Ticket, bytes: &[u8], answer: Answer) -> bool {
        let decoded = lacks_history(answer).then(|| Transfer::decode_with_id(bytes).ok());
        let Some((id, _)) = decoded.flatten() else { return false };
        self.keep(ticket, Recall { request: Request::Lookup { id }, answer, is_for_transfer: true })
    }

    /// Likewise.
    pub fn keep_reply(&mut self, ticket: Ticket, request: &Request, reply: &Reply) -> bool {
        let (&Reply::Lookup(answer) | &Reply::Receipt(Err(answer))) = reply else { return false };
        let recall = || Recall { request: request.clone(), answer, is_for_transfer: false };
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

    pub fn take_unasked(&mut self, now_us: u64) -> Vec<(Ticket, Request)> {
        self.unasked.iter().for_each(|&ticket| self.deadlines.add(ticket, now_us + RECALL_US));
        self.unasked.drain(..).map(|ticket| (ticket, self.open[&ticket].request.clone())).collect()
    }

    pub fn end_overdue(&mut self, out: &mut Dispatch) {
        while let Some(ticket) = self.deadlines.pop(|it| self.open.get(&it).and(Some(0)), out) {
            self.end(ticket, None, out);
        }
    }

    pub fn end(&mut self, ticket: Ticket, found: Option<Reply>, out: &mut Dispatch) {
        let Some(Recall { request, answer, is_for_transfer }) = self.open.remove(&ticket) else {
            return;
        };
        let answer = match found {
            Some(reply @ Reply::Receipt(Ok(_))) => {
                return out.pass_on(Effect::Reply { ticket, reply });
            }
            Some(Reply::Lookup(found) | Reply::Receipt(Err(found))) if found.is_final() => found,
            _ => answer,
        };
        out.pass_on(match request {
            _ if is_for_transfer => Effect::Answers(vec![(ticket, answer)]),
            Request::Receipt { .. } => Effect::Reply { ticket, reply: Reply::Receipt(Err(answer)) },
            _ => Effect::Reply { ticket, reply: Reply::Lookup(answer) },
        });
    }
}

fn lacks_history(answer: Answer) -> bool {
    matches!(answer, Answer::Forgotten | Answer::Refused(Refusal::NotHereYet))
}
