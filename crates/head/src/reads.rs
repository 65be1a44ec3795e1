//! Requests, and the read barrier.
//!
//! A read is evaluated on the newest executed round, which is at or past all that this member has
//! signed. Its reply is then kept back until that round is saved.

use std::collections::VecDeque;
use std::io;

use headwater_format::{Answer, Receipt, Rejection, TransferId};
use headwater_state::State;
use headwater_store::Record;

use crate::job::Task;
use crate::{Effect, Failure, Member, Message, ReadValue, Reply, Request, Ticket};

const MAX_WAITING_READS: usize = 8_192;
const MAX_PAGE_ITEMS: usize = 1_000;
/// If the peer asked first has not answered by now, all are asked.
const ASK_ALL_AFTER_US: u64 = 100_000;

pub(crate) struct Read {
    ticket: Ticket,
    request: Request,
    arrived_us: u64,
    /// The round on which it was evaluated, and what it found.
    value: Option<(u64, ReadValue)>,
    has_passed_barrier: bool,
}

#[derive(Default)]
pub(crate) struct Reads {
    waiting: VecDeque<Read>,
    lookups_running: usize,
    /// An earlier process sealed this round, and so may have signed it.
    floor: u64,
    /// When a ping was sent that a peer has answered, and one that none has.
    confirmed_us: Option<u64>,
    pinged_us: Option<u64>,
    /// Replies that wait for a record to be durable.
    acceptances: Vec<(Ticket, u64)>,
    pub announced: Option<u64>,
}

impl Reads {
    pub fn raise_floor(&mut self, round: u64) {
        self.floor = self.floor.max(round);
    }

    pub fn forget_values(&mut self) {
        self.waiting.iter_mut().for_each(|read| read.value = None);
    }

    pub fn on_pong(&mut self, sent_us: u64) {
        self.confirmed_us = self.confirmed_us.max(Some(sent_us));
        self.pinged_us.take_if(|pinged_us| *pinged_us <= sent_us);
    }
}

impl Member {
    pub(crate) fn on_request(&mut self, ticket: Ticket, request: Request) {
        let reply = match request {
            Request::Status => Reply::Status(Box::new(self.status())),
            Request::Certificate => {
                Reply::Certificate(self.votes.best.as_deref().cloned().map(Box::new))
            }
            Request::Postpone { blocks } => {
                self.ledger.postpone(blocks);
                Reply::Accepted
            }
            _ if self.reads.waiting.len() + self.reads.lookups_running >= MAX_WAITING_READS => {
                Reply::Failed(Failure::Busy)
            }
            Request::Close => {
                let logged_at = self.begin_close("its operator asked for it");
                return self.reads.acceptances.push((ticket, logged_at));
            }
            Request::End => {
                self.sealing.wants_end = true;
                let logged_at = self.append(Record::Ending);
                return self.reads.acceptances.push((ticket, logged_at));
            }
            request => {
                let (arrived_us, value) = (self.now.mono_us, None);
                let read = Read { ticket, request, arrived_us, value, has_passed_barrier: false };
                // A final answer needs no barrier, so history is asked first.
                return match read.transfer() {
                    Some(id) => self.look_up(read, id),
                    None => self.reads.waiting.push_back(read),
                };
            }
        };
        self.reply(ticket, reply);
    }

    pub(crate) fn answer_reads(&mut self) {
        let (durable, has_failed) = (self.durable, self.log_failed);
        let done = self.reads.acceptances.extract_if(.., |(_, at)| *at <= durable || has_failed);
        for (ticket, _) in done.collect::<Vec<_>>() {
            self.reply(ticket, Reply::Accepted);
        }
        if self.reads.waiting.is_empty() {
            return;
        }
        let horizon = self.horizon();
        let is_current = self.recovery.is_done && self.executed() >= self.reads.floor;
        if let Some(state) = self.state.as_ref().filter(|_| is_current || horizon.settled) {
            for read in self.reads.waiting.iter_mut().rev().take_while(|it| it.value.is_none()) {
                read.value = Some((state.header().number, evaluate(state, &read.request)));
            }
        }
        // Without a word from a peer, this process could have been fenced off unawares, and the
        // head could have moved on under another with the same key.
        let confirmed_us = if horizon.settled { Some(u64::MAX) } else { self.reads.confirmed_us };
        let is_ready = |read: &mut Read| {
            read.value.as_ref().is_some_and(|(round, _)| *round <= horizon.saved)
                && Some(read.arrived_us) <= confirmed_us
        };
        while let Some(mut read) = self.reads.waiting.pop_front_if(is_ready) {
            read.has_passed_barrier = true;
            match (read.transfer(), read.value.take()) {
                (None, Some((snapshot, value))) => {
                    self.reply(read.ticket, Reply::Read { snapshot, value });
                }
                (id, _) => self.look_up(read, id.unwrap_or_default()),
            }
        }
        self.fail_overdue_reads();
        if self.reads.waiting.iter().any(|read| Some(read.arrived_us) > confirmed_us) {
            self.confirm_link();
        }
    }

    fn fail_overdue_reads(&mut self) {
        let timeout_us = self.tuning.read_timeout_ms.saturating_mul(1000);
        while let Some(arrived_us) = self.reads.waiting.front().map(|read| read.arrived_us)
            && self.is_due(arrived_us.saturating_add(timeout_us))
            && let Some(read) = self.reads.waiting.pop_front()
        {
            let mut waiting_for = self.waiting_for();
            if waiting_for.is_empty() {
                waiting_for.extend(self.other_members());
            }
            self.reply(read.ticket, Reply::Failed(Failure::Stalled { waiting_for }));
        }
    }

    /// Any one peer will do: a successor must replace every link before it signs.
    fn confirm_link(&mut self) {
        let now_us = self.now.mono_us;
        let heard_us = |peer: &usize| self.peers[*peer].link.as_ref().map(|link| link.heard_us);
        let liveliest = self.other_members().max_by_key(heard_us);
        match (self.reads.pinged_us, liveliest) {
            (None, Some(peer)) => self.send(peer, Message::Ping(now_us)),
            (Some(at_us), _) if self.is_due(at_us + ASK_ALL_AFTER_US) => {
                self.broadcast(Message::Ping(now_us));
            }
            _ => return,
        }
        self.reads.pinged_us = Some(now_us);
        self.is_due(now_us + ASK_ALL_AFTER_US);
    }

    fn look_up(&mut self, read: Read, id: TransferId) {
        self.reads.lookups_running += 1;
        let holds =
            matches!(read.request, Request::Receipt { .. }).then(|| self.votes.holds.clone());
        let (bytes, at) = (self.outcomes.promised(&id), self.horizon());
        self.run(Task::Lookup { read: Box::new(read), id, bytes, at, holds });
    }

    pub(crate) fn on_lookup(
        &mut self,
        read: Read,
        found: io::Result<Result<Box<Receipt>, Answer>>,
    ) {
        self.reads.lookups_running -= 1;
        let answer = match found {
            Err(error) => {
                return self.reply(read.ticket, Reply::Failed(Failure::Disk(error.to_string())));
            }
            Ok(Ok(receipt)) => return self.reply(read.ticket, Reply::Receipt(Ok(receipt))),
            Ok(Err(answer)) => answer,
        };
        let promised = read.transfer().and_then(|id| self.outcomes.promised(&id));
        let answer = match answer {
            _ if answer.is_final() => answer,
            _ if promised.is_some() && !self.horizon().settled => Answer::Pending,
            _ if answer.is_unsure() && promised.is_some_and(|bytes| self.is_left_out(&bytes)) => {
                Answer::Rejected(Rejection::Settled)
            }
            _ if read.has_passed_barrier => answer,
            _ => return self.reads.waiting.push_back(read),
        };
        let reply = match read.request {
            Request::Receipt { .. } => Reply::Receipt(Err(answer)),
            _ => Reply::Lookup(answer),
        };
        self.reply(read.ticket, reply);
    }

    fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.effects.push(Effect::Reply { ticket, reply });
    }
}

impl Read {
    /// The transfer that it asks history about, if it does.
    fn transfer(&self) -> Option<TransferId> {
        match self.request {
            Request::Lookup { id } | Request::Receipt { id } => Some(id),
            _ => None,
        }
    }
}

fn evaluate(state: &State, request: &Request) -> ReadValue {
    match *request {
        Request::Balance { address } => {
            let (amount, entries) = state.balance(&address);
            ReadValue::Balance { amount, entries }
        }
        Request::OwnerTotal { owner } => ReadValue::OwnerTotal(state.owner_total(&owner)),
        Request::Accounts { owner, after, limit } => {
            let (accounts, next) = state.accounts(&owner, after, limit.clamp(1, MAX_PAGE_ITEMS));
            ReadValue::Accounts { accounts, next }
        }
        Request::Entries { address, after, limit } => {
            let (entries, next) = state.entries(&address, after, limit.clamp(1, MAX_PAGE_ITEMS));
            ReadValue::Entries { entries, next }
        }
        Request::Page { owner } => ReadValue::Page(state.page_of(&owner)),
        _ => ReadValue::Barrier,
    }
}
