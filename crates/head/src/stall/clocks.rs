//! Every member's word on the ledger's time, from which a statement learns that a period is over.
//!
//! A snapshot's time comes from its seals. So once each member has said that a time has passed, and
//! has sealed nothing unsaved, no snapshot with an earlier time can follow. Asking starts no round,
//! and nobody owes an answer.
//!
//! Invariant: a word is in the log before it is given, and binds every later process and leader.

use headwater_format::TimeWord;
use headwater_step::LogPosition;
use headwater_store::{Record, Summary};

use crate::config::Identity;
use crate::ledger::LedgerClock;
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::timing::PING_AGAIN_US;

pub(crate) struct Clocks {
    /// By member. A word outlasts its link.
    words: Vec<Option<TimeWord>>,
    /// The latest time that a client, and then that any member, has asked about and not been told of.
    to_ask_ms: Option<u64>,
    asked_ms: u64,
    /// By bit.
    askers: u16,
    next_ask_us: u64,
}

impl Clocks {
    pub fn new(members: usize) -> Self {
        Self { words: vec![None; members], to_ask_ms: None, asked_ms: 0, askers: 0, next_ask_us: 0 }
    }

    pub fn on_word(&mut self, member: usize, word: TimeWord) {
        self.words[member] = Some(word);
    }

    pub fn on_asked(&mut self, member: usize, until_ms: u64) {
        (self.asked_ms, self.askers) = (self.asked_ms.max(until_ms), self.askers | 1 << member);
    }

    pub fn ask(&mut self, me: usize, until_ms: u64) {
        self.on_asked(me, until_ms);
        self.to_ask_ms = self.to_ask_ms.max(Some(until_ms));
    }

    /// For a member that votes, and has `sealed` every round up to that one.
    pub fn advance(
        &mut self,
        (identity, sealed): (&Identity, u64),
        (own, clock): (&mut OwnWord, LedgerClock),
        links: &Links,
        out: &mut Outbox,
    ) {
        if let Some(until_ms) = self.to_ask_ms.take_if(|_| out.reached_or_wake(self.next_ask_us)) {
            self.next_ask_us = out.now_us() + PING_AGAIN_US;
            links.broadcast(Message::AskClock { until_ms }, out);
        }
        if self.askers == 0 || !own.raise(self.asked_ms, clock, out) {
            return;
        }
        self.asked_ms = 0;
        if let Some(time_ms) = own.durable_ms(clock, out) {
            // Anyone may ask without end, so a word is signed only once.
            let last =
                self.words[identity.me].filter(|it| (it.time_ms, it.sealed) == (time_ms, sealed));
            let word = last
                .unwrap_or_else(|| TimeWord::new(identity.head, time_ms, sealed, &identity.key));
            let askers = std::mem::take(&mut self.askers);
            links.broadcast_where(Message::Clock(word), |peer| askers >> peer & 1 == 1, out);
            self.on_word(identity.me, word);
        }
    }

    /// Empty unless every member has given one.
    pub fn words(&self) -> Vec<TimeWord> {
        self.words.iter().copied().collect::<Option<_>>().unwrap_or_default()
    }
}

/// The time before which this member seals nothing.
#[derive(Default)]
pub(crate) struct OwnWord {
    time_ms: u64,
    logged_at: LogPosition,
    next_log_us: u64,
}

impl OwnWord {
    pub fn of(facts: &Summary) -> Self {
        Self { time_ms: facts.word_ms, ..Self::default() }
    }

    /// The time for a seal.
    pub fn clock_ms(&self, clock: LedgerClock, out: &Outbox) -> u64 {
        self.binding_ms(clock, out).max(clock.least_ms(out.now()))
    }

    /// Only an earlier release, going by a wrong clock, can have logged a time that is yet to come.
    fn binding_ms(&self, clock: LedgerClock, out: &Outbox) -> u64 {
        if self.time_ms > clock.most_ms(out.now()) { 0 } else { self.time_ms }
    }

    fn durable_ms(&self, clock: LedgerClock, out: &Outbox) -> Option<u64> {
        out.is_durable(self.logged_at).then(|| self.binding_ms(clock, out))
    }

    /// Returns false if that must wait, or askers could keep the disk busy.
    fn raise(&mut self, asked_ms: u64, clock: LedgerClock, out: &mut Outbox) -> bool {
        let time_ms = asked_ms.min(clock.least_ms(out.now()));
        if time_ms <= self.binding_ms(clock, out) {
            return true;
        }
        let may_log = out.is_durable(self.logged_at) && out.reached_or_wake(self.next_log_us);
        if may_log {
            let logged_at = out.append(Record::Word(time_ms));
            *self = Self { time_ms, logged_at, next_log_us: out.now_us() + PING_AGAIN_US };
        }
        may_log
    }
}
