//! An operator's order on its way from the node that took it to the leader.
//!
//! The leader judges an order by its own clock. So a follower first asks what that reads, and sends
//! the order only on the reply. A link that is cut therefore holds a question, and seldom an order.

use headwater_head::Order;
use headwater_mutants::mutant;

use crate::timing::USUAL_TRIP_US;

pub(crate) struct Waiting {
    order: Order,
    /// How many leaders may have had it.
    pub sends: u32,
    clock: Clock,
}

/// The present leader's.
#[derive(Clone, Copy)]
enum Clock {
    Unknown,
    Asked { at_us: u64 },
    Read { leaders_us: u64, heard_us: u64, trip_us: u64 },
}

impl Waiting {
    pub fn new(order: Order) -> Self {
        Self { order, sends: 0, clock: Clock::Unknown }
    }

    pub fn order(&self) -> &Order {
        &self.order
    }

    pub fn forget_clock(&mut self) {
        self.clock = Clock::Unknown;
    }

    /// False if it had not asked.
    pub fn on_clock(&mut self, leaders_us: u64, heard_us: u64) -> bool {
        let Clock::Asked { at_us } = self.clock else { return false };
        self.clock = Clock::Read { leaders_us, heard_us, trip_us: heard_us - at_us };
        true
    }

    /// The copy for this node, which leads.
    pub fn send_here(&mut self) -> Order {
        self.sends += 1;
        self.order.clone()
    }

    /// The same for another node, in that one's time. None if its clock must be asked first.
    /// Nothing can call this copy back, so it must begin by `soon_us`.
    pub fn send_to_mate(&mut self, now_us: u64, soon_us: u64) -> Option<Order> {
        let Clock::Read { leaders_us, heard_us, trip_us } = self.clock else {
            self.clock = Clock::Asked { at_us: now_us };
            return None;
        };
        // The clock was read at some moment of the trip, so this is the earliest that it can be.
        let earliest = |own_us: u64| (leaders_us + own_us).saturating_sub(heard_us);
        let Order { request, given_us, until_us } = self.send_here();
        // With the earliest date, one that follows another's answer at once could seem overtaken.
        let given_us = match mutant("date-an-order-on-arrival") {
            false => earliest(given_us + trip_us.min(USUAL_TRIP_US)),
            true => leaders_us,
        };
        Some(Order { request, given_us, until_us: earliest(until_us.min(soon_us)) })
    }
}
