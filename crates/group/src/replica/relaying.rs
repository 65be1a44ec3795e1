//! Hands Raft its messages, each once the entries that were [relayed](crate::relay) are back in it.

use super::Replica;
use crate::consensus::{RaftMessage, Seat};
use crate::interface::Body;
use crate::relay::{Absent, Relayed};

impl Replica {
    pub(super) fn on_relayed(&mut self, seat: Seat, relayed: Relayed) {
        match relayed {
            Relayed::PassOn(append) => {
                let (end, entries) = append.clone().take_entries();
                let passed_on = Body::Relayed(Relayed::Entries(end, entries));
                self.mates.send(seat.other(), passed_on, &mut self.out);
                self.on_raft(seat, append, None);
            }
            Relayed::Announced(append, lacks) => self.on_raft(seat, append, Some(lacks)),
            Relayed::Entries(end, entries) => {
                self.receiver.on_entries(end, entries);
                self.step_whole();
            }
            Relayed::Late => self.sender.on_late(seat, &self.mates, &mut self.out),
        }
    }

    pub(super) fn on_raft(&mut self, seat: Seat, message: RaftMessage, lacks: Option<Absent>) {
        match self.receiver.queue(seat, message, lacks, self.now.mono_us) {
            Some(message) => self.step(seat, message),
            None => self.step_whole(),
        }
    }

    fn step_whole(&mut self) {
        while let Some((seat, append)) = self.receiver.take_whole(self.now.mono_us) {
            self.step(seat, append);
        }
    }

    fn step(&mut self, seat: Seat, message: RaftMessage) {
        // If it leads in a later term, then the pair never formed, or has ended.
        if !message.is_from_leader() && self.shuts_out(seat) {
            return;
        }
        let Some(consensus) = &mut self.consensus else { return };
        let entries = consensus.step(seat, message, self.now.mono_us);
        self.note_deposed();
        entries.into_iter().for_each(|entry| self.on_entry(&entry));
    }
}
