//! Transfers that are on their way, in the order in which they depend on each other.
//!
//! Only the first is ever judged. A refusal of a later one may be a mere consequence.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use headwater_format::{Address, Answer, Body, SecretKey, TransferId, decode};
use headwater_mutants::mutant;
use smallvec::SmallVec;

use crate::window::{Mark, Window};
use crate::{IdHash, Note, Pocket, Unsigned};

/// A tag is a flight's number, above which it counts the times that all were sent again.
const NUMBER_BITS: u32 = 40;
/// Bodies are written one after another into buffers of this size, so that they are read back in order.
const BUFFER_BYTES: usize = 32 << 10;

/// Those that sign a transfer.
pub type Keys = Arc<[Option<Arc<SecretKey>>; 2]>;

pub enum Purpose {
    /// A link that ends the id.
    Ends(IdHash),
    /// A link that pays these ids, as a list of withdrawals.
    Lists(Vec<IdHash>),
    /// A link with a nonce. Once it is saved, a command knows that nothing signed before pays the id.
    Refuses { key: IdHash, has: u128 },
    /// It makes the exact amounts of these orders, or only merges.
    Splits(SmallVec<[IdHash; 1]>),
    /// A link with a nonce, which shows that the wallet has the whole book, and moves the head's clock.
    Probes,
    /// A link that adopts or binds.
    Chore,
}

/// What its body would show. That has left the processor's cache by the time that it is saved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    NoLink,
    /// A link with an empty note.
    Split,
    /// A link that pays one order in the head, and takes no offer.
    Payment,
    Withdrawal,
    Adoption,
    Other,
}

impl Shape {
    fn of(body: &Body, purpose: &Purpose) -> Self {
        let Some(link) = body.link() else { return Self::NoLink };
        match purpose {
            _ if body.outputs.iter().any(|it| it.to_main_ledger) => Self::Withdrawal,
            _ if link.note.is_empty() => Self::Split,
            Purpose::Ends(_) if body.outputs.len() == 1 && link.takes.is_none() => Self::Payment,
            _ => match Note::read(&link.note) {
                Some(Note::Book { .. } | Note::Memos { .. }) => Self::Adoption,
                _ => Self::Other,
            },
        }
    }

    /// Only the book shows a withdrawal's number, and an adoption's time.
    pub fn needs_reading(self) -> bool {
        matches!(self, Self::Withdrawal | Self::Adoption)
    }
}

pub struct Flight {
    pub id: TransferId,
    encoded: Bytes,
    pub shape: Shape,
    keys: Keys,
    pub from: Address,
    /// Whose money it spends, if any, and how many entries it spends or makes there.
    pub pocket: Option<(Pocket, usize)>,
    pub purpose: Purpose,
    pub answer: Option<Answer>,
    mark: Mark,
}

impl Flight {
    pub fn body(&self) -> Body {
        decode(&self.encoded).expect("it was encoded here")
    }
}

#[derive(Default)]
pub struct Flights {
    open: VecDeque<Flight>,
    /// The first one's number. It never falls, so a late answer finds nothing.
    first: u64,
    resends: u64,
    sent: usize,
    /// The tags of those that were dropped or sent again before the member had said a word of them.
    /// It reads them before anything new, so they take room in the window.
    stale: HashSet<u64>,
    pub window: Window,
    /// The numbers of those that have gone ahead of a backlog. They need no room in the window.
    ahead: VecDeque<u64>,
    /// The last link among them.
    tip: Option<TransferId>,
    withdrawals: usize,
    unjudged: u16,
    buffer: BytesMut,
    scratch: Vec<u8>,
}

impl Flights {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_probe(&self) -> bool {
        self.open.iter().any(|flight| matches!(flight.purpose, Purpose::Probes))
    }

    pub fn room(&self) -> usize {
        self.window.size().saturating_sub(self.open.len() + self.stale.len())
    }

    pub fn stale(&self) -> usize {
        self.stale.len()
    }

    pub fn forget_stale(&mut self) {
        self.stale = HashSet::new();
    }

    fn note_stale(&mut self) {
        if !mutant("wallet-forgets-what-it-drops") {
            let silent = (0..self.sent).filter(|at| self.open[*at].answer.is_none());
            self.stale.extend(Vec::from_iter(silent.map(|at| self.tag(at))));
        }
    }

    fn tag(&self, at: usize) -> u64 {
        self.resends << NUMBER_BITS | (self.first + at as u64)
    }

    /// Those that go ahead leave the backlog half of the window.
    pub fn has_room_ahead(&self) -> bool {
        2 * self.ahead.len() + self.stale.len() < self.window.size()
            || mutant("wallet-starves-a-backlog")
    }

    pub fn next_number(&self) -> u64 {
        self.first + self.open.len() as u64
    }

    /// All from this number on have gone ahead.
    pub fn note_ahead(&mut self, first: u64) {
        self.ahead.extend(first..self.next_number());
    }

    pub fn tip(&self) -> Option<TransferId> {
        self.tip
    }

    pub fn withdrawals(&self) -> usize {
        self.withdrawals
    }

    pub fn first(&self) -> Option<&Flight> {
        self.open.front()
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = &Flight> {
        self.open.iter()
    }

    /// The first ones, as far as they are.
    pub fn saved(&self) -> impl Iterator<Item = &Flight> {
        self.open.iter().take_while(|it| matches!(it.answer, Some(Answer::Saved { .. })))
    }

    /// How many there are up to the first link, if that is `id`.
    pub fn count_through(&self, id: TransferId) -> Option<usize> {
        let at = self.open.iter().position(|it| it.shape != Shape::NoLink)?;
        (self.open[at].id == id).then_some(at + 1)
    }

    /// One that spends nothing, and is yet to be launched.
    pub fn prepare(&mut self, body: &Body, keys: Keys, from: Address, purpose: Purpose) -> Flight {
        self.scratch.clear();
        borsh::to_writer(&mut self.scratch, body).expect("a list grows");
        if self.buffer.capacity() < self.scratch.len() {
            self.buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        self.buffer.extend_from_slice(&self.scratch);
        let (encoded, shape) = (self.buffer.split().freeze(), Shape::of(body, &purpose));
        let id = Body::id_of_encoded(&encoded);
        Flight {
            id,
            encoded,
            shape,
            keys,
            from,
            pocket: None,
            purpose,
            answer: None,
            mark: Mark::default(),
        }
    }

    pub fn launch(&mut self, mut flight: Flight, now_ms: u64) {
        flight.mark = Mark::new(now_ms, self.open.len());
        self.tip = if flight.shape == Shape::NoLink { self.tip } else { Some(flight.id) };
        self.withdrawals += usize::from(flight.shape == Shape::Withdrawal);
        self.open.push_back(flight);
    }

    /// Returns whether the member has got further with the stale ones.
    pub fn answer(&mut self, tag: u64, answer: Answer) -> bool {
        let was_stale = !self.stale.is_empty() && self.stale.remove(&tag);
        let is_saved = |answer| matches!(answer, Some(Answer::Saved { .. }));
        let at = (tag % (1 << NUMBER_BITS)).checked_sub(self.first);
        if let Some(flight) = at.and_then(|at| self.open.get_mut(at as usize))
            && !is_saved(flight.answer)
            && (is_saved(Some(answer)) || tag >> NUMBER_BITS == self.resends)
        {
            flight.answer = Some(answer);
            // The member has read past them.
            if tag >> NUMBER_BITS == self.resends && !self.stale.is_empty() {
                self.forget_stale();
            }
        }
        was_stale
    }

    /// The first one is saved.
    pub fn land(&mut self, now_ms: u64) -> Flight {
        let flight = self.open.pop_front().expect("only an open flight lands");
        self.ahead.pop_front_if(|it| *it == self.first);
        (self.first, self.sent) = (self.first + 1, self.sent.saturating_sub(1));
        self.window.note_saved(flight.mark, now_ms);
        self.withdrawals -= usize::from(flight.shape == Shape::Withdrawal);
        self.tip = self.tip.filter(|tip| *tip != flight.id);
        flight
    }

    pub fn slow_down(&mut self) {
        self.window.halve(self.open.len());
    }

    pub fn send_all_again(&mut self) {
        self.note_stale();
        (self.resends, self.sent) = ((self.resends + 1) % (1 << 12), 0);
        for flight in &mut self.open {
            flight.answer = flight.answer.filter(|it| matches!(it, Answer::Saved { .. }));
        }
    }

    pub fn take_due(&mut self) -> Vec<Unsigned> {
        let most = (self.window.size() + self.ahead.len()).saturating_sub(self.stale.len());
        let due = self.sent..self.sent.max(self.open.len().min(most));
        self.sent = due.end;
        let unsigned = |at: usize| {
            let Flight { id, encoded, keys, .. } = &self.open[at];
            Unsigned { tag: self.tag(at), id: *id, encoded: encoded.clone(), keys: keys.clone() }
        };
        due.map(unsigned).collect()
    }

    /// A transfer that is sent once, and that nothing depends on. No flight has its tag.
    pub fn unjudged(&mut self, body: Body, key: Arc<SecretKey>) -> Unsigned {
        self.unjudged = self.unjudged.wrapping_add(1);
        let tag = u64::MAX - u64::from(self.unjudged);
        Unsigned {
            tag,
            id: body.id(),
            encoded: headwater_format::encode(&body).into(),
            keys: [None, Some(key)].into(),
        }
    }

    pub fn drop_all(&mut self) -> VecDeque<Flight> {
        self.note_stale();
        self.first += self.open.len() as u64;
        (self.sent, self.tip, self.withdrawals, self.ahead) = Default::default();
        std::mem::take(&mut self.open)
    }
}
