//! Every start is a recovery, because a member cannot tell an old disk from a current one.
//!
//! It votes again only once it has loaded its state, heard from every peer on a fresh link, and
//! reached the highest certificate that anyone showed it.

use std::sync::Arc;

use headwater_format::{Certificate, Header, Part};
use headwater_store::Record;

use crate::job::Task;
use crate::load::Loaded;
use crate::voting::{MAX_LISTED_CERTIFICATES, Tower};
use crate::{Incarnation, Member, Message};

pub(crate) struct Recovery {
    pub is_done: bool,
    pub is_fenced: bool,
    /// The state is to be loaded, up to this round, once the log has caught up.
    load_through: Option<u64>,
    is_loading: bool,
    /// The log cannot rebuild the snapshot that the head settled on.
    pub is_final_state_lost: bool,
}

impl Default for Recovery {
    fn default() -> Self {
        Self {
            is_done: false,
            is_fenced: false,
            load_through: Some(u64::MAX),
            is_loading: false,
            is_final_state_lost: false,
        }
    }
}

impl Member {
    pub(crate) fn recover(&mut self) {
        let is_log_quiet = self.durable == self.appended || self.log_failed;
        if is_log_quiet
            && !self.recovery.is_loading
            && let Some(through) = self.recovery.load_through.take()
        {
            self.recovery.is_loading = true;
            let (manifest, hash_seed) = (self.manifest.clone(), self.incarnation.nonce);
            // In a close, this member's own state matters more than helping a peer.
            let best = self.votes.best.as_ref().filter(|_| self.ledger.closing.is_none());
            let checkpoint = best.map_or(u64::MAX, |best| best.header.checkpoint.number);
            self.run(Task::Load { manifest, hash_seed, through, checkpoint });
        }
        if self.state.is_none() {
            return;
        }
        let is_behind = self.votes.best_number() > self.executed();
        if self.recovery.is_done && is_behind && self.ledger.final_certificate.is_none() {
            self.warn("a certificate has appeared for a round that this member lacks".to_owned());
            self.recover_again();
        }
        if self.recovery.is_done || is_behind || !self.has_heard_everyone() {
            return;
        }
        self.certify();
        if self.state.is_some() && self.votes.is_certified(self.votes.best_number())
            || self.votes.best.is_none()
        {
            self.recovery.is_done = true;
            self.note(format!("recovered at round {}", self.executed()));
            // Only one peer may have had each part that was taken back.
            for part in self.lanes.parts_of(self.me).collect::<Vec<_>>() {
                self.broadcast(Message::Part { member: self.me as u8, part });
            }
        }
    }

    pub(crate) fn has_heard_everyone(&self) -> bool {
        !matches!(self.votes.tower, Tower::Unheard)
            && self.other_members().all(|peer| self.peers[peer].is_heard)
    }

    /// Forgets all that is not on disk, as a restart would, but keeps the clients' transfers.
    fn recover_again(&mut self) {
        self.recovery.is_done = false;
        for peer in self.other_members() {
            self.disconnect(peer, "this member is recovering again");
            self.peers[peer].is_heard = false;
        }
        self.lanes.drop_rounds_through(u64::MAX);
        self.lanes.drop_tail(self.me);
        self.sealing = crate::sealing::Sealing::new(self.sealing.wants_end);
        self.offer_open_again();
        self.reads.forget_values();
        self.poll_again();
    }

    /// Builds the state anew from the disk, leaving out the rounds above `through`.
    pub(crate) fn reload(&mut self, through: u64) {
        if self.recovery.is_done || !self.votes.executed.is_empty() {
            self.recover_again();
        }
        self.state = None;
        self.votes.executed.clear();
        self.recovery.load_through = Some(through);
        self.poll_again();
    }

    pub(crate) fn on_loaded(&mut self, loaded: Loaded) {
        self.recovery.is_loading = false;
        if self.recovery.load_through.is_some() {
            return;
        }
        let Loaded { state, certified, certificates, approved, uncertified, .. } = loaded;
        loaded.troubles.into_iter().for_each(|trouble| self.warn(trouble));
        let number = state.header().number;
        if loaded.needs_rebase {
            if self.ledger.final_certificate.is_some() && number < self.votes.certified {
                // Rebasing would erase history that nobody will ever write again.
                self.recovery.is_final_state_lost = true;
                return self.halt("its log cannot rebuild the final snapshot".to_owned());
            }
            self.append(Record::Rebase(number));
        }
        self.checkpoints.on_loaded(loaded.checkpoints, loaded.history_from);
        let now_us = self.now.mono_us;
        let votes = &mut self.votes;
        votes.certified = certified;
        votes.ahead.retain(|&known, _| known > certified);
        // Whatever was learned while loading may be all that shows this member to be behind.
        votes.ahead.extend(
            votes
                .best
                .iter()
                .filter(|it| it.number() > certified)
                .map(|it| (it.number(), it.clone())),
        );
        votes.approved = certificates.last().cloned().zip(approved);
        votes.unsaved = certificates.into_iter().map(|certificate| (certificate, 0)).collect();
        votes.unsaved_since_us = [(certified, now_us)].into();
        if votes.best.is_none() && number == 0 {
            votes.add_first_header(Header::first(&self.manifest));
        }
        for (round, unpaid, approved) in uncertified {
            votes.add_executed(round, unpaid, approved, 0, now_us);
        }
        let held = votes.holds.iter().map(|hold| hold.number).min().unwrap_or(0);
        votes.saved = 0;
        self.state = Some(state);
        self.mark_saved(held.min(certified));
        self.ledger.is_guard_due = true;
    }

    /// Sends all that a peer may have lost with its last link, or with its disk.
    pub(crate) fn greet(&mut self, peer: usize) {
        let unsaved = self.votes.unsaved.iter().map(|(certificate, _)| certificate);
        let below_best = unsaved.filter(|it| it.number() < self.votes.best_number());
        let mut certificates: Vec<_> = below_best.chain(&self.votes.best).cloned().collect();
        certificates.drain(..certificates.len().saturating_sub(MAX_LISTED_CERTIFICATES));
        let mut messages = vec![Message::Certificates(certificates)];
        for member in [self.me, peer] {
            let rounds = self.votes.executed.iter().filter_map(|it| it.round.as_ref());
            let executed = rounds.map(|round| round.inputs.parts[member].clone());
            let parts = executed.chain(self.lanes.parts_of(member));
            messages.extend(parts.map(|part: Part| Message::Part { member: member as u8, part }));
        }
        messages.extend(self.lanes.tail(self.me).cloned().map(Message::Chunk));
        messages.extend(self.votes.executed.iter().filter_map(|executed| {
            let number = executed.header.number;
            Some(Message::Signature { number, signature: executed.signature? })
        }));
        messages.push(Message::Synced);
        messages.into_iter().for_each(|message| self.send(peer, message));
        if let Some(link) = &mut self.peers[peer].link {
            link.is_greeted = true;
        }
    }

    pub(crate) fn on_certificates(
        &mut self,
        peer: usize,
        certificates: Vec<Arc<Certificate>>,
    ) -> Result<(), &'static str> {
        if certificates.len() > MAX_LISTED_CERTIFICATES {
            return Err("it sent too many certificates");
        }
        let peer_best = certificates.last().map(|certificate| certificate.number());
        for certificate in certificates {
            if !self.learn(certificate) {
                return Err("it sent a false certificate");
            }
        }
        // The peer may be about to close, and should do so with the highest that anyone has.
        let better = self.votes.best.clone().filter(|best| Some(best.number()) > peer_best);
        better.into_iter().for_each(|best| self.send(peer, Message::Certificates(vec![best])));
        Ok(())
    }

    pub(crate) fn on_tower(&mut self, certificate: Option<Arc<Certificate>>) {
        let number = certificate.as_ref().map(|certificate| certificate.number());
        if certificate.is_some_and(|certificate| !self.learn(certificate)) {
            return self.warn("the watchtower gave a false certificate".to_owned());
        }
        match &mut self.votes.tower {
            Tower::None => {}
            Tower::Unheard => self.votes.tower = Tower::Has { stored: number, sent: None },
            Tower::Has { stored, .. } => *stored = number.max(*stored),
        }
    }

    /// Takes in a certificate from outside. Returns false if it is news, and false.
    pub(crate) fn learn(&mut self, certificate: Arc<Certificate>) -> bool {
        let number = certificate.number();
        // Damage may have taken the newest certificate, and left a checkpoint of its round.
        let is_known = self.votes.is_certified(number) && number <= self.votes.best_number();
        if is_known || self.votes.ahead.contains_key(&number) {
            return true;
        }
        if certificate.verify(&self.manifest).is_err() {
            return false;
        }
        if number == 0 {
            if self.votes.certified == 0 {
                self.adopt(certificate);
            }
            return true;
        }
        if self.raise_best(&certificate) {
            self.votes.learned_at = self.append(Record::Best(certificate.clone()));
            self.broadcast(Message::Certificates(vec![certificate.clone()]));
        }
        self.votes.executed.pop_front_if(|executed| executed.round.is_none());
        self.votes.ahead.insert(number, certificate);
        if self.votes.ahead.len() > MAX_LISTED_CERTIFICATES {
            self.votes.ahead.pop_first();
        }
        true
    }

    /// Returns whether `certificate` is the new best.
    pub(crate) fn raise_best(&mut self, certificate: &Arc<Certificate>) -> bool {
        let is_better =
            self.votes.best.as_ref().is_none_or(|it| it.number() < certificate.number());
        if is_better {
            self.votes.best = Some(certificate.clone());
            self.ledger.on_best(&certificate.header);
        }
        is_better
    }

    /// A liar can send this too, but it could stop the head anyway, and the guard keeps running.
    pub(crate) fn on_superseded(&mut self, peer: usize, by: Incarnation) {
        if by <= self.incarnation {
            return;
        }
        self.halt(format!("member {peer} reports a newer process with this member's head key"));
        self.recovery.is_fenced = true;
        self.other_members().for_each(|peer| self.disconnect(peer, "this process is fenced off"));
    }
}
