//! When each open call must be answered, whatever the leader does.

use std::collections::VecDeque;

use headwater_head::Ticket;

use crate::outbox::Outbox;

/// All calls get the same time, so the oldest is due first.
#[derive(Default)]
pub(crate) struct Deadlines(VecDeque<(u64, Ticket)>);

impl Deadlines {
    pub fn add(&mut self, ticket: Ticket, due_us: u64) {
        self.0.push_back((due_us, ticket));
    }

    /// The next call that is overdue. One that no longer `waits` is dropped, and wakes nobody.
    pub fn pop(&mut self, waits: impl Fn(Ticket) -> bool, out: &mut Outbox) -> Option<Ticket> {
        while self.0.pop_front_if(|(_, ticket)| !waits(*ticket)).is_some() {}
        self.0.pop_front_if(|(due_us, _)| out.is_due(*due_us)).map(|(_, ticket)| ticket)
    }
}
