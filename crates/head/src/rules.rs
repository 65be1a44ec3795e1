//! Asserts the safety rules on all that leaves a member, in release builds too.
//!
//! It goes by the effects alone, and shares no code with the modules that keep the rules. A member
//! that is about to break one stops, before the effect has left.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_mutants::assert_rule;
use headwater_step::LogPosition;
use headwater_store::{Chosen, Record};

use crate::interface::Effect;
use crate::message::Message;
use crate::notice::Notice;
use crate::request::{Reply, Ticket};

#[derive(Default)]
pub(crate) struct Rules {
    /// The numbers of those on their way to the disk, in the log's order.
    unsynced_rounds: VecDeque<(LogPosition, u64)>,
    unsynced_certificates: VecDeque<(LogPosition, u64)>,
    chosen: Option<(LogPosition, Arc<Chosen>)>,
    /// The highest certificate on disk.
    enforceable: u64,
    durable: LogPosition,
    is_closing: bool,
    signed: u64,
    saved: Option<u64>,
    /// What had been signed when each open read arrived.
    reads: BTreeMap<Ticket, u64>,
}

impl Rules {
    /// The disk has a certificate with this number.
    pub fn on_found(&mut self, number: u64) {
        self.enforceable = self.enforceable.max(number);
    }

    pub fn on_found_chosen(&mut self, chosen: Arc<Chosen>) {
        self.chosen = Some((LogPosition::default(), chosen));
    }

    /// At a start, and at each change of role.
    pub fn on_role(&mut self, is_closing: bool) {
        self.is_closing = is_closing;
        self.reads.clear();
    }

    pub fn on_read(&mut self, ticket: Ticket) {
        self.reads.insert(ticket, self.signed);
    }

    pub fn on_append(&mut self, at: LogPosition, record: &Record) {
        match record {
            Record::Chosen(chosen) => self.chosen = Some((at, chosen.clone())),
            Record::Round(round) => {
                let chosen = self.chosen.take().filter(|(_, chosen)| chosen.leads_to(round));
                let at = chosen.map_or(at, |(chosen_at, _)| chosen_at);
                self.unsynced_rounds
                    .extend((at > self.durable).then_some((at, round.header.number)));
            }
            Record::Certified(certificate) | Record::Best(certificate) => {
                self.unsynced_certificates.push_back((at, certificate.number()));
            }
            Record::Closing => self.is_closing = true,
            _ => {}
        }
    }

    pub fn on_durable(&mut self, durable: LogPosition) {
        self.durable = durable;
        while self.unsynced_rounds.pop_front_if(|it| it.0 <= durable).is_some() {}
        while let Some((_, number)) = self.unsynced_certificates.pop_front_if(|it| it.0 <= durable)
        {
            self.on_found(number);
        }
    }

    /// A beat comes here as it is signed, even if no link is there to take it.
    pub fn check_votes(&mut self, message: &Message) {
        if let Some(header) = message.signed_header() {
            let is_synced = self.unsynced_rounds.iter().all(|it| it.1 != header.number);
            assert_rule(is_synced, "a round is signed only once it is on disk");
            self.signed = self.signed.max(header.number);
        }
        let Message::Beat(beat) = message else { return };
        let only_signs = beat.seal.is_none() && beat.hold.is_none();
        assert_rule(only_signs || !self.is_closing, "a closing member neither seals nor holds");
        let is_enforceable = beat.hold.is_none_or(|hold| hold.number <= self.enforceable);
        assert_rule(is_enforceable, "a hold has its certificate on disk");
    }

    pub fn check(&mut self, effect: &Effect) {
        match effect {
            Effect::Send { message, .. } => self.check_votes(message),
            Effect::Saved(saved) => {
                assert_rule(self.saved.replace(*saved) < Some(*saved), "saved snapshots rise");
            }
            Effect::Reply { ticket, reply } => {
                let signed = self.reads.remove(ticket);
                if let Reply::Read { snapshot, .. } = *reply {
                    assert_rule(Some(snapshot) <= self.saved, "a read shows a saved snapshot");
                    assert_rule(Some(snapshot) >= signed, "a read is not behind what was signed");
                }
            }
            // What it signed has been outranked, or the head has settled below it.
            Effect::Notice(Notice::Reloading | Notice::Settled { .. }) => {
                self.signed = 0;
                self.reads.clear();
            }
            _ => {}
        }
    }
}
