//! Changes of phase and of links, which touch several parts at once.

use super::Member;
use crate::intake::Mail;
use crate::interface::Effect;
use crate::message::{Message, Offence};
use crate::notice::{CloseReason, Halt, Notice};
use crate::votes::Outranked;

impl Member {
    /// Forgets all that is not on disk, as a restart would, but keeps the clients' transfers.
    pub(super) fn start_afresh(&mut self) {
        self.disconnect_all("this member is recovering again");
        self.links.forget_synced();
        self.lanes.clear();
        self.intake.post(Mail::LaneCleared);
        self.reads.forget_values();
        self.out.poll_again();
    }

    /// Builds the state anew from the disk, leaving out the rounds above `through`.
    pub(super) fn reload(&mut self, through: u64) {
        if self.life.is_caught_up() || self.votes.signing().oldest().is_some() {
            self.start_afresh();
        }
        self.out.notify(Notice::Reloading);
        self.life.begin_loading();
        self.executor.unload(through);
        self.votes.on_unloaded();
        self.out.poll_again();
    }

    pub(super) fn give_way(&mut self, Outranked { number }: Outranked) {
        self.out.notify(Notice::Outranked { number });
        self.votes.on_data_lost(&self.life, &mut self.out);
        self.reload(self.votes.certificates().certified());
    }

    pub(super) fn on_diverged(&mut self, round: u64) {
        self.halt(Halt::Diverged { round });
        self.reload(self.votes.certificates().certified());
    }

    /// Fetches the rounds since the checkpoint again, while peers have them. That starts the log
    /// afresh, so it waits for a moment when every round that this member signed is certified.
    pub(super) fn repair_log(&mut self) {
        if self.upkeep.is_fresh(&self.out)
            && self.links.unreachable().next().is_none()
            && self.life.may_vote()
            && self.votes.signing().oldest().is_none()
        {
            self.out.notify(Notice::LogCutOff);
            self.reload(u64::MAX);
        }
    }

    /// From here on this member signs and holds nothing.
    pub(super) fn close(&mut self, why: CloseReason) {
        if self.life.is_closing() {
            return;
        }
        self.life.begin_closing();
        self.votes.on_close();
        self.out.notify(Notice::Closing(why));
        self.duties.decide_to_close(&self.ledger, &mut self.out);
        // Each peer with a higher one replies with it.
        let best = self.votes.certificates().best().cloned();
        self.links.broadcast(Message::Certificates(best.into_iter().collect()), &mut self.out);
    }

    pub(super) fn halt(&mut self, why: Halt) {
        self.life.halt(why, &mut self.out);
    }

    pub(super) fn blame(&mut self, peer: usize, offence: Offence) {
        self.out.notify(Notice::ProtocolBroken { peer, offence });
        self.disconnect(peer, offence);
    }

    pub(super) fn disconnect(&mut self, peer: usize, why: &str) {
        self.links.disconnect(peer, why, &mut self.out);
        self.lanes.on_link_lost(peer);
    }

    pub(super) fn disconnect_all(&mut self, why: &str) {
        // A follower's one link is its group's, and not this member's to close.
        if !self.life.is_follower() {
            self.identity.peers().for_each(|peer| self.disconnect(peer, why));
        }
    }

    pub(super) fn drop_taken_events(&mut self) {
        if let Some(best) = self.votes.certificates().best() {
            self.ledger.on_best(&best.header);
        }
    }

    pub(super) fn follow_ledger(&mut self) {
        self.drop_taken_events();
        self.out.push(Effect::Follow(self.ledger.query(&self.identity)));
    }
}
