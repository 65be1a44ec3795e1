//! Turns the API's calls into the core's tickets, and sends answers back to their callers.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use headwater_format::Answer;
use headwater_head::{Event, Reply, Ticket};
use headwater_http::Caller;
use headwater_server::{Call, Seats};
use tokio::sync::{mpsc, oneshot};

/// How far back to look for a caller's message. With more callers than this, each has few answers.
const CALLERS_MERGED: usize = 32;

/// The core bounds how many are open, by refusing the rest at once.
#[derive(Default)]
pub struct Tickets {
    next: Ticket,
    /// By first ticket. A submission's tickets are consecutive.
    submissions: BTreeMap<Ticket, Submission>,
    requests: HashMap<Ticket, oneshot::Sender<Reply>>,
    /// The requests that are operators' orders, while their callers wait.
    orders: Vec<(Ticket, Caller)>,
}

type Answers = Vec<(u64, Answer)>;

struct Submission {
    tags: Vec<u64>,
    /// The transfers that have had no answer but `Pending`, and the tickets of those that have had that.
    open: usize,
    pending: BTreeSet<Ticket>,
    /// One for each that has had none. A `pending` one may wait for long in a healthy head, and its
    /// resends with it, so they are no sign of overload.
    seats: Seats,
    answers: mpsc::UnboundedSender<Answers>,
}

impl Tickets {
    pub fn admit(&mut self, call: Call) -> Event {
        let first = self.next;
        match call {
            Call::Submit { mut transfers, answers, sender, seats } => {
                let numbered = transfers.iter_mut().zip(first..);
                let tags =
                    numbered.map(|((tag, _), ticket)| std::mem::replace(tag, ticket)).collect();
                self.next += transfers.len() as u64;
                if !transfers.is_empty() {
                    let (open, pending) = (transfers.len(), BTreeSet::new());
                    let submission = Submission { tags, open, pending, seats, answers };
                    self.submissions.insert(first, submission);
                }
                Event::Submit { transfers, sender }
            }
            Call::Request { request, reply } => {
                self.next += 1;
                self.requests.insert(first, reply);
                Event::Request { ticket: first, request }
            }
            Call::Order { mut order, caller, reply } => {
                if reply.is_closed() || caller.has_hung_up() {
                    order.until_us = 0;
                }
                self.next += 1;
                self.requests.insert(first, reply);
                self.orders.push((first, caller));
                Event::Order { ticket: first, order }
            }
        }
    }

    /// An order whose caller has left since.
    pub fn take_abandoned(&mut self) -> Option<Event> {
        self.orders.retain(|(ticket, _)| self.requests.contains_key(ticket));
        let place = (self.orders.iter()).position(|(ticket, caller)| {
            self.requests[ticket].is_closed() || caller.has_hung_up()
        })?;
        Some(Event::Abandoned { ticket: self.orders.swap_remove(place).0 })
    }

    /// Sends one message for each caller, as a rule. Callers that have left are no error.
    pub fn answer(&mut self, answers: Vec<(Ticket, Answer)>) {
        let mut messages: Vec<(mpsc::UnboundedSender<Answers>, Answers)> = Vec::new();
        let mut rest = &answers[..];
        while let [(ticket, _), ..] = rest {
            let found = self.submissions.range_mut(..=ticket).next_back();
            let found = found.filter(|(first, open)| *ticket < **first + open.tags.len() as u64);
            let Some((&first, Submission { tags, open, pending, seats, answers: caller })) = found
            else {
                tracing::error!(ticket, "an answer has no caller; please report this");
                rest = &rest[1..];
                continue;
            };
            let own;
            let tickets = first..first + tags.len() as u64;
            (own, rest) =
                rest.split_at(rest.iter().take_while(|it| tickets.contains(&it.0)).count());
            let tagged = own.iter().map(|&(ticket, it)| (tags[(ticket - first) as usize], it));
            let mut recent = messages.iter_mut().rev().take(CALLERS_MERGED);
            match recent.find(|(to, _)| to.same_channel(caller)) {
                Some((_, message)) => message.extend(tagged),
                None => messages.push((caller.clone(), tagged.collect())),
            }
            for (ticket, answer) in own {
                if *answer == Answer::Pending {
                    pending.insert(*ticket);
                } else {
                    pending.remove(ticket);
                    *open = open.saturating_sub(1);
                }
            }
            seats.free((seats.count() + pending.len()).saturating_sub(*open));
            if *open == 0 {
                self.submissions.remove(&first);
            }
        }
        messages.into_iter().for_each(|(caller, message)| _ = caller.send(message));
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
    use std::time::Instant;

    use headwater_server::{Admission, Saved};

    use super::*;

    #[test]
    fn transfers_that_are_pending_leave_their_seats_to_others() {
        let (mut tickets, now) = (Tickets::default(), Instant::now());
        let tuning = headwater_head::Tuning { max_open_transfers: 2, ..Default::default() };
        let admission = Admission::new(tuning, now);
        let (answers, mut received) = mpsc::unbounded_channel();
        for resend in 0..5 {
            let seats = admission.admit([0].into_iter(), false, Saved::default(), now);
            assert_eq!(seats.count(), 1, "resend {resend} is told `busy`");
            let (transfers, answers) = (vec![(resend, Default::default())], answers.clone());
            tickets.admit(Call::Submit { transfers, answers, sender: Default::default(), seats });
            tickets.answer(vec![(resend, Answer::Pending)]);
            assert_eq!(received.try_recv().unwrap(), [(resend, Answer::Pending)]);
        }
        tickets.answer((0..5).map(|ticket| (ticket, Answer::Saved { snapshot: 1 })).collect());
        assert!(received.try_recv().unwrap().len() == 5 && tickets.is_empty());
    }

    #[test]
    fn answers_reach_their_own_callers_in_order() {
        let mut tickets = Tickets::default();
        let admission = Admission::new(Default::default(), Instant::now());
        let mut submit = |tags: &[u64]| {
            let (answers, received) = mpsc::unbounded_channel();
            let transfers = tags.iter().map(|&tag| (tag, Default::default())).collect();
            let seats =
                admission.admit(tags.iter().map(|_| 0), false, Saved::default(), Instant::now());
            tickets.admit(Call::Submit { transfers, answers, sender: Default::default(), seats });
            received
        };
        let (mut first, _, mut second) = (submit(&[70, 71]), submit(&[]), submit(&[70]));
        let (pending, saved) = (Answer::Pending, Answer::Saved { snapshot: 1 });

        tickets.answer(vec![(2, pending), (1, saved), (0, pending), (2, saved)]);
        assert_eq!(first.try_recv().unwrap(), [(71, saved), (70, pending)]);
        assert_eq!(second.try_recv().unwrap(), [(70, pending), (70, saved)]);
        assert!(!tickets.is_empty());
        tickets.answer(vec![(0, saved)]);
        assert_eq!(first.try_recv().unwrap(), [(70, saved)]);
        assert!(tickets.is_empty());
    }
}
