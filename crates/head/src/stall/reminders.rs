//! Passes certificates on to a peer whose hold is overdue. A liar may have kept its signature from
//! that peer alone, to have it blamed.

use headwater_format::limits::MAX_MEMBERS;
use headwater_mutants::mutant;

use crate::config::Identity;
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::timing::PATIENCE_US;
use crate::votes::Votes;

#[derive(Default)]
pub(crate) struct Reminders {
    /// By member, the newest certificate passed on. A new link gets them all with its greeting.
    passed_on: [u64; MAX_MEMBERS],
}

impl Reminders {
    pub fn remind(
        &mut self,
        identity: &Identity,
        votes: &Votes,
        delay_us: u64,
        links: &Links,
        out: &mut Outbox,
    ) {
        let (holds, certified) = (votes.holds(), votes.certificates().certified());
        let Some(since_us) = holds.oldest_unsaved_us().filter(|_| certified > holds.saved()) else {
            return;
        };
        let due_us = since_us.max(holds.saved_us()) + delay_us + PATIENCE_US;
        if out.reached_or_wake(due_us) && !mutant("no-passing-on") {
            let mut is_owed = |peer: usize| {
                votes.tally.is_hold_owed_by(peer)
                    && std::mem::replace(&mut self.passed_on[peer], certified) < certified
            };
            for peer in identity.peers().filter(|&it| !links.awaits_greeting(it) && is_owed(it)) {
                links.send(peer, Message::Certificates(votes.certificates().recent()), out);
            }
        }
    }
}
