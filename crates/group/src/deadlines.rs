//! When each open call must be answered, whatever the leader does.

use std::collections::VecDeque;

use headwater_head::Ticket;

use crate::dispatch::Dispatch;
use crate::timing::LONGEST_HOLD_US;

/// All calls get the same time, so the oldest is due first.
#[derive(Default)]
pub(crate) struct Deadlines(VecDeque<(u64, Ticket)>);

impl Deadlines {
    pub fn add(&mut self, ticket: Ticket, due_us: u64) {
        self.0.push_back((due_us, ticket));
    }

    /// The next call that is overdue, and no longer `held_until_us`, which counts up to a limit. One
    /// for which that is None has ended: it is dropped, and wakes nobody.
    pub fn pop(
        &mut self,
        held_until_us: impl Fn(Ticket) -> Option<u64>,
        out: &mut Dispatch,
    ) -> Option<Ticket> {
        while self.0.pop_front_if(|(_, ticket)| held_until_us(*ticket).is_none()).is_some() {}
        let is_overdue = |&mut (due_us, ticket): &mut _| {
            let latest_us = u64::saturating_add(due_us, LONGEST_HOLD_US);
            out.is_due(held_until_us(ticket).unwrap_or(0).clamp(due_us, latest_us))
        };
        self.0.pop_front_if(is_overdue).map(|(_, ticket)| ticket)
    }
}
