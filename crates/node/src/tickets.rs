//! Turns the API's calls into the core's tickets, and sends answers back to their callers.

use std::collections::{BTreeMap, HashMap};

use headwater_format::Answer;
use headwater_head::{Event, Reply, Ticket};
use headwater_server::Call;
use tokio::sync::{mpsc, oneshot};

/// The core bounds how many are open, by refusing the rest at once.
#[derive(Default)]
pub struct Tickets {
    next: Ticket,
    /// By first ticket. A submission's tickets are consecutive.
    submissions: BTreeMap<Ticket, Submission>,
    requests: HashMap<Ticket, oneshot::Sender<Reply>>,
}

struct Submission {
    tags: Vec<u64>,
    /// Transfers that have had no answer but `Pending`.
    open: usize,
    answers: mpsc::UnboundedSender<Vec<(u64, Answer)>>,
}

impl Tickets {
    pub fn admit(&mut self, call: Call) -> Event {
        let first = self.next;
        match call {
            Call::Submit { transfers, answers, is_within_share } => {
                let tags: Vec<_> = transfers.iter().map(|(tag, _)| *tag).collect();
                let open = tags.len();
                self.next += open as u64;
                if open > 0 {
                    self.submissions.insert(first, Submission { tags, open, answers });
                }
                let numbered = transfers.into_iter().zip(first..);
                let transfers = numbered.map(|((_, bytes), ticket)| (ticket, bytes)).collect();
                Event::Submit { transfers, is_within_share }
            }
            Call::Request { request, reply } => {
                self.next += 1;
                self.requests.insert(first, reply);
                Event::Request { ticket: first, request }
            }
        }
    }

    /// Sends one message for each submission. Callers that have left are no error.
    pub fn answer(&mut self, mut answers: Vec<(Ticket, Answer)>) {
        // Stable, so that a ticket's `Pending` stays ahead of its outcome.
        answers.sort_by_key(|(ticket, _)| *ticket);
        let mut rest = &answers[..];
        while let [(ticket, _), ..] = rest {
            let found = self.submissions.range_mut(..=ticket).next_back();
            let found = found.filter(|(first, open)| *ticket < **first + open.tags.len() as u64);
            let Some((&first, submission)) = found else {
                tracing::error!(ticket, "an answer has no caller; please report this");
                rest = &rest[1..];
                continue;
            };
            let end = first + submission.tags.len() as u64;
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|(ticket, _)| *ticket < end));
            let tag = |ticket: Ticket| submission.tags[(ticket - first) as usize];
            let _ = submission.answers.send(own.iter().map(|&(t, a)| (tag(t), a)).collect());
            let closed = own.iter().filter(|(_, answer)| *answer != Answer::Pending).count();
            submission.open = submission.open.saturating_sub(closed);
            if submission.open == 0 {
                self.submissions.remove(&first);
            }
        }
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        if let Some(caller) = self.requests.remove(&ticket) {
            let _ = caller.send(reply);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.submissions.is_empty() && self.requests.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_reach_their_own_callers_in_order() {
        let mut tickets = Tickets::default();
        let mut submit = |tags: &[u64]| {
            let (answers, received) = mpsc::unbounded_channel();
            let transfers = tags.iter().map(|&tag| (tag, Default::default())).collect();
            tickets.admit(Call::Submit { transfers, answers, is_within_share: false });
            received
        };
        let (mut first, _, mut second) = (submit(&[70, 71]), submit(&[]), submit(&[70]));
        let (pending, saved) = (Answer::Pending, Answer::Saved { snapshot: 1 });

        tickets.answer(vec![(2, pending), (1, saved), (0, pending), (2, saved)]);
        assert_eq!(first.try_recv().unwrap(), [(70, pending), (71, saved)]);
        assert_eq!(second.try_recv().unwrap(), [(70, pending), (70, saved)]);
        assert!(!tickets.is_empty());
        tickets.answer(vec![(0, saved)]);
        assert_eq!(first.try_recv().unwrap(), [(70, saved)]);
        assert!(tickets.is_empty());
    }
}
