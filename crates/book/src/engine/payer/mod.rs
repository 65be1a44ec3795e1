//! The payer: the pending ids, the purses, and the transfers that are on their way.
//!
//! What needs only those is a method of [`Payer`]. What also asks the reader is one of the engine's.

pub(super) mod adopting;
pub(super) mod answers;
pub(super) mod batches;
pub(super) mod callers;
mod invariants;
pub(super) mod lines;
pub(super) mod lists;
pub(super) mod offers;
pub(super) mod plain;
pub(super) mod reports;
pub(super) mod rota;
pub(super) mod settlements;
pub(super) mod signing;
pub(super) mod splits;
pub(super) mod suspicions;
pub(super) mod tasks;
pub(super) mod tokens;
pub(super) mod turns;
pub(super) mod warming;
pub(super) mod wholes;

use foldhash::HashMap;
use headwater_format::Address;

use self::lines::Open;
use crate::flights::{Flights, Keys};
use crate::*;

pub struct Payer {
    nonce: u64,
    pub(super) now_ms: u64,
    pub(super) open: HashMap<IdHash, Box<Open>>,
    lines: lines::Lines,
    offers: offers::Checks,
    pub(super) tokens: tokens::Tokens,
    pub(super) callers: callers::Callers,
    batches: Vec<batches::Batch>,
    pub(super) wholes: wholes::Wholes,
    pub(super) clock: signing::HeadClock,
    pub(super) flights: Flights,
    pub(super) last_keys: Option<((Address, Option<Address>), Keys)>,
    pub(super) setbacks: answers::Setbacks,
    pub(super) counts: Counts,
    pub(super) effects: Effects,
}

impl Payer {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            nonce: seed,
            now_ms: 0,
            open: HashMap::default(),
            lines: Default::default(),
            offers: Default::default(),
            tokens: Default::default(),
            callers: <_>::default(),
            batches: Vec::new(),
            wholes: Default::default(),
            clock: Default::default(),
            flights: Flights::default(),
            last_keys: None,
            setbacks: Default::default(),
            counts: Counts::default(),
            effects: Effects::default(),
        }
    }
}
