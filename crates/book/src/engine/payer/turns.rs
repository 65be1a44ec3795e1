//! Leaving the book's other writers a turn.
//!
//! A wallet that signs ahead has always spent the tip before another can read it, and no round shows
//! that one is trying. So a writer that keeps losing rings the book's bell, and a busy one that hears
//! it pauses each second. See `journal/decisions/the-books-bell.md`.

use headwater_format::{Address, Link, TransferId};
use headwater_mutants::mutant;

use crate::engine::{Engine, Recurring};
use crate::{Proven, Question, Rows};

/// A bell can fail, as its member may hide it or lack room for it. So a wallet that has heard none
/// still pauses, for this small a part of its time.
const LONE_TURN_PAUSES: u64 = 1000;
const SHARED_TURN_MS: u64 = 1000;
/// Another writer counts as still there for this long.
const SHARED_MS: u64 = 15_000;
/// Another writer must hear that it has lost, read the book, list its entries and send.
const PAUSE_ROUNDS: u64 = 8;
const SHORTEST_PAUSE_MS: u64 = 100;
const LONGEST_PAUSE_MS: u64 = 1000;
/// Two writers that are mostly idle seldom collide so often in a row.
const LOSSES_BEFORE_RINGING: u32 = 3;
const BELL_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub struct Turn {
    /// When the first and the last transfer were saved, of those that have followed with no pause.
    began_ms: u64,
    saved_ms: u64,
    /// The longest that one has lately waited.
    round_ms: u64,
    shared_until_ms: u64,
    /// How often its transfers were dropped, since one was saved or it has rung.
    losses: u32,
    must_ring: bool,
    listening: Recurring,
    /// The bell whose record is being asked for, and the last link that one had.
    asked: Option<Address>,
    heard: Option<TransferId>,
}

impl Turn {
    /// A transfer is saved that has been the first on its way since `since_ms`.
    pub fn note_saved(&mut self, since_ms: u64, now_ms: u64) {
        if since_ms >= self.saved_ms + self.pause_ms() {
            (self.began_ms, self.round_ms) = (now_ms, 0);
        }
        if now_ms > self.saved_ms {
            self.round_ms = (now_ms - since_ms).max(self.round_ms * 15 / 16);
        }
        (self.saved_ms, self.losses, self.must_ring) = (now_ms, 0, false);
    }

    pub fn note_loss(&mut self) {
        self.losses = self.losses.saturating_add(1);
    }

    /// The book has a link that this wallet did not sign.
    pub fn note_other_link(&mut self) {
        self.must_ring |= self.losses >= LOSSES_BEFORE_RINGING && !mutant("wallet-never-rings");
    }

    pub fn note_other_writer(&mut self, now_ms: u64) {
        self.shared_until_ms = now_ms + SHARED_MS;
    }

    /// While this holds, the wallet signs nothing new.
    pub fn is_given_up(&self, now_ms: u64) -> bool {
        let turn_ms = match now_ms < self.shared_until_ms {
            true => SHARED_TURN_MS,
            false if mutant("wallet-pauses-only-for-a-bell") => return false,
            false => LONE_TURN_PAUSES * self.pause_ms(),
        };
        self.has_lasted(turn_ms, now_ms) && !mutant("wallet-keeps-its-turn")
    }

    pub fn awaits_record_of(&self, account: Address) -> bool {
        self.asked == Some(account)
    }

    fn has_lasted(&self, turn_ms: u64, now_ms: u64) -> bool {
        self.saved_ms >= self.began_ms + turn_ms && now_ms < self.saved_ms + self.pause_ms()
    }

    fn pause_ms(&self) -> u64 {
        (PAUSE_ROUNDS * self.round_ms).clamp(SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS)
    }
}

impl<R: Rows> Engine<R> {
    /// An account with no money, whose links say that a writer is waiting. It has the book's two
    /// keys the other way round, so it takes the signature of any writer, and of nobody else.
    fn bell(&self) -> Option<Address> {
        let book = self.reader.memory.book?;
        let bell =
            Address::new(self.reader.record(book)?.key.unwrap_or(book.owner), Some(book.owner));
        (!self.reader.owns(bell)).then_some(bell)
    }

    pub(crate) fn ask_bell(&mut self) {
        let turn = &self.payer.setbacks.turn;
        if (turn.must_ring || turn.has_lasted(SHARED_TURN_MS, self.payer.now_ms))
            && let Some(bell) = self.bell()
            && self.payer.setbacks.turn.listening.begin(self.payer.now_ms)
        {
            self.payer.setbacks.turn.asked = Some(bell);
            self.payer.effects.questions.push(Question::Record(bell));
        }
    }

    pub(crate) fn on_bell(&mut self, bell: Address, Proven { record, .. }: Proven) {
        let (head, turn) = (self.reader.head(), &mut self.payer.setbacks.turn);
        turn.asked = None;
        turn.listening.rest_until(self.payer.now_ms + BELL_INTERVAL_MS);
        // The first link that it sees may be old. A writer that still waits rings again.
        if turn.heard.replace(record.last).is_some_and(|last| last != record.last) {
            turn.note_other_writer(self.payer.now_ms);
        }
        if std::mem::take(&mut turn.must_ring)
            && let Some(signer) =
                self.reader.memory.book.and_then(|it| self.reader.accounts.signer(it))
        {
            turn.losses = 0;
            let link = Link::new(bell, bell, Vec::new());
            let body = link.into_body(head, record.last, Vec::new(), Vec::new());
            self.payer
                .effects
                .transfers
                .push(self.payer.flights.unjudged(body, signer.key.clone()));
        }
    }
}
