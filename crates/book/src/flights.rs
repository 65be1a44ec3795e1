//! Transfers that are on their way, in the order in which they depend on each other.
//!
//! Only the first is ever judged. A refusal of a later one may be a mere consequence.

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::{Address, Answer, Body, SecretKey, TransferId};

use crate::{IdHash, Pocket, Unsigned};

/// How many are signed ahead. A surprise halves that, as it wastes them all.
const LEAST_WINDOW: usize = 16;
const FIRST_WINDOW: usize = 1024;
const MOST_WINDOW: usize = 16_384;
/// A tag is a flight's number, above which it counts the times that all were sent again.
const NUMBER_BITS: u32 = 40;

pub enum Purpose {
    /// A link that ends the id.
    Ends(IdHash),
    /// A link that pays these ids, as a list of withdrawals.
    Lists(Vec<IdHash>),
    /// A link with a nonce. Once it is saved, a command knows that nothing signed before pays the id.
    Refuses { key: IdHash, has: u128 },
    /// It makes the exact amounts of these orders, or only merges.
    Splits(Vec<IdHash>),
    /// A link with a nonce, which shows that the wallet has the whole book, and moves the head's clock.
    Probes,
    /// A link that adopts or binds.
    Chore,
}

pub struct Flight {
    pub id: TransferId,
    pub body: Arc<Body>,
    pub keys: [Option<Arc<SecretKey>>; 2],
    pub from: Address,
    /// Whose money it spends, if any, and how many entries it spends or makes there.
    pub pocket: Option<(Pocket, usize)>,
    pub purpose: Purpose,
    pub answer: Option<Answer>,
}

impl Flight {
    pub fn is_withdrawal(&self) -> bool {
        self.body.outputs.iter().any(|it| it.to_main_ledger)
    }
}

pub struct Flights {
    open: VecDeque<Flight>,
    /// The first one's number. It never falls, so a late answer finds nothing.
    first: u64,
    resends: u64,
    sent: usize,
    window: usize,
    /// The last link among them.
    tip: Option<TransferId>,
    withdrawals: usize,
}

impl Default for Flights {
    fn default() -> Self {
        let (open, first, resends, sent, tip, withdrawals) = Default::default();
        Self { open, first, resends, sent, window: FIRST_WINDOW, tip, withdrawals }
    }
}

impl Flights {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_probe(&self) -> bool {
        self.open.iter().any(|flight| matches!(flight.purpose, Purpose::Probes))
    }

    pub fn room(&self) -> usize {
        self.window.saturating_sub(self.open.len())
    }

    pub fn tip(&self) -> Option<TransferId> {
        self.tip
    }

    pub fn has_chore(&self) -> bool {
        self.open.iter().any(|it| matches!(it.purpose, Purpose::Chore))
    }

    pub fn withdrawals(&self) -> usize {
        self.withdrawals
    }

    pub fn first(&self) -> Option<&Flight> {
        self.open.front()
    }

    /// How many there are up to the first link, if that is `id`.
    pub fn count_through(&self, id: TransferId) -> Option<usize> {
        let at = self.open.iter().position(|it| it.body.link().is_some())?;
        (self.open[at].id == id).then_some(at + 1)
    }

    pub fn launch(&mut self, flight: Flight) {
        self.tip = flight.body.link().map(|_| flight.id).or(self.tip);
        self.withdrawals += usize::from(flight.is_withdrawal());
        self.open.push_back(flight);
    }

    pub fn answer(&mut self, tag: u64, answer: Answer) {
        let is_saved = |answer| matches!(answer, Some(Answer::Saved { .. }));
        let at = (tag % (1 << NUMBER_BITS)).checked_sub(self.first);
        if let Some(flight) = at.and_then(|at| self.open.get_mut(at as usize))
            && !is_saved(flight.answer)
            && (is_saved(Some(answer)) || tag >> NUMBER_BITS == self.resends)
        {
            flight.answer = Some(answer);
        }
    }

    /// The first one is saved.
    pub fn land(&mut self) -> Flight {
        let flight = self.open.pop_front().expect("only an open flight lands");
        (self.first, self.sent) = (self.first + 1, self.sent.saturating_sub(1));
        self.window = MOST_WINDOW.min(self.window + 1);
        self.withdrawals -= usize::from(flight.is_withdrawal());
        self.tip = self.tip.filter(|tip| *tip != flight.id);
        flight
    }

    pub fn slow_down(&mut self) {
        self.window = LEAST_WINDOW.max(self.window.min(self.open.len()) / 2);
    }

    pub fn send_all_again(&mut self) {
        (self.resends, self.sent) = ((self.resends + 1) % (1 << 12), 0);
        for flight in &mut self.open {
            flight.answer = flight.answer.filter(|it| matches!(it, Answer::Saved { .. }));
        }
    }

    pub fn take_due(&mut self) -> Vec<Unsigned> {
        let due = self.sent..self.sent.max(self.open.len().min(self.window));
        self.sent = due.end;
        let unsigned = |at: usize| {
            let Flight { id, body, keys, .. } = &self.open[at];
            let tag = self.resends << NUMBER_BITS | (self.first + at as u64);
            Unsigned { tag, id: *id, body: body.clone(), keys: keys.clone() }
        };
        due.map(unsigned).collect()
    }

    pub fn drop_all(&mut self) -> VecDeque<Flight> {
        self.first += self.open.len() as u64;
        (self.sent, self.tip, self.withdrawals) = Default::default();
        std::mem::take(&mut self.open)
    }
}
