//! Every member's word on its clock, from which a statement learns that a period is over.
//!
//! A snapshot's time comes from its seals. So once each member has said what time it is, and has
//! sealed nothing unsaved, no snapshot with an earlier time can follow. Asking starts no round, and
//! nobody owes an answer.

use crate::links::Links;
use crate::message::{Clock, Message};
use crate::outbox::Outbox;
use crate::timing::PING_AGAIN_US;

pub(crate) struct Clocks {
    /// By member. A word outlasts its link. It is true unless that member's clock goes back.
    words: Vec<Option<Clock>>,
    next_ask_us: u64,
}

impl Clocks {
    pub fn new(members: usize) -> Self {
        Self { words: vec![None; members], next_ask_us: 0 }
    }

    pub fn on_word(&mut self, member: usize, word: Clock) {
        self.words[member] = Some(word);
    }

    pub fn ask(&mut self, links: &Links, out: &mut Outbox) {
        if self.next_ask_us <= out.now_us() {
            self.next_ask_us = out.now_us() + PING_AGAIN_US;
            links.broadcast(Message::AskClock, out);
        }
    }

    /// No snapshot above `saved` will have an earlier time. 0 if that is not known.
    pub fn complete_until_ms(&self, saved: u64) -> u64 {
        let until_ms =
            |word: &Option<Clock>| word.filter(|it| it.sealed <= saved).map(|it| it.time_ms);
        self.words.iter().map(until_ms).min().flatten().unwrap_or(0)
    }
}
