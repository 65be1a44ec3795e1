//! An operator's orders take effect in the order in which they were given, and soon or never.
//!
//! Any queue can hold one up: a socket, a frozen node, or the checks before an approval. So each
//! carries its times to the member that would carry it out, and that alone decides.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::encode;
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

    /// By its bytes, as a manifest that a mate has passed on comes without its earlier ones.
    fn is_same_as(&self, other: &Self) -> bool {
        match mutant("tell-a-mates-copy-apart") {
            false => encode(&self.request) == encode(&other.request),
            true => self.request == other.request,
        }
    }
}

pub(crate) struct Orders {
    /// It knows of none that was answered before this.
    started_us: u64,
    latest: Option<Order>,
    /// Not those about a group's machines, which an operator may give just to get a close through.
    latest_on_head: Option<Order>,
}

impl Orders {
    pub fn new(started_us: u64) -> Self {
        Self { started_us, latest: None, latest_on_head: None }
    }

    pub fn admit(&mut self, order: &Order, now_us: u64) -> Result<(), Failure> {
        if now_us >= order.until_us && !mutant("obey-a-late-order") {
            return Err(Failure::Void(Void::Late));
        }
        // An exit must not wait for a node that stays up.
        let may_be_overtaken = order.given_us < self.started_us && !order.request.is_close();
        if may_be_overtaken && !mutant("obey-an-order-from-before-the-start") {
            return Err(Failure::Void(Void::Restarted));
        }
        let is_close = order.request.is_close() && !mutant("void-a-close-for-a-retirement");
        let rival = if is_close { &self.latest_on_head } else { &self.latest };
        // A client may send an order to several nodes at once.
        let overtakes = |it: &Order| it.given_us > order.given_us && !it.is_same_as(order);
        if rival.as_ref().is_some_and(overtakes) && !mutant("obey-an-overtaken-order") {
            return Err(Failure::Void(Void::Overtaken));
        }
        note(&mut self.latest, order);
        if !matches!(order.request, Request::HandOver | Request::Retire { .. }) {
            note(&mut self.latest_on_head, order);
        }
        Ok(())
    }
}

fn note(latest: &mut Option<Order>, order: &Order) {
    if latest.as_ref().is_none_or(|it| it.given_us <= order.given_us) {
        *latest = Some(order.clone());
    }
}
