//! An operator's orders take effect in the order in which they were given, and soon or never.
//!
//! Any queue can hold one up: a socket, a frozen node, or the checks before an approval. So each
//! carries its times to the member that would carry it out, and that alone decides.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

use crate::request::{Failure, Request, Void};

/// Less than any client waits, so that no order begins after its caller has given up.
pub const ORDER_LIFE_US: u64 = 20_000_000;

/// Its times are by the monotonic clock of the node that has it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub request: Request,
    pub given_us: u64,
    /// It may begin only before this.
    pub until_us: u64,
}

impl Order {
    pub fn given_at(given_us: u64, request: Request) -> Self {
        Self { request, given_us, until_us: given_us + ORDER_LIFE_US }
    }
}

#[derive(Default)]
pub(crate) struct Orders {
    latest: Option<Order>,
}

impl Orders {
    pub fn admit(&mut self, order: &Order, now_us: u64) -> Result<(), Failure> {
        if now_us >= order.until_us && !mutant("obey-a-late-order") {
            return Err(Failure::Void(Void::Late));
        }
        match self.latest.as_ref().filter(|it| it.given_us > order.given_us) {
            // A client may send a close to several nodes at once.
            Some(later) if later.request == order.request => {}
            Some(_) if mutant("obey-an-overtaken-order") => {}
            Some(_) => return Err(Failure::Void(Void::Overtaken)),
            None => self.latest = Some(order.clone()),
        }
        Ok(())
    }
}
