//! A member as one node of a group. `headwater-group` decides which role it has, and when.
//!
//! A follower is a member that never hears from a peer, and so never votes. It runs the certified
//! rounds of its node's log, fetches from another node what that lacks, and guards.

use std::sync::Arc;

use headwater_api::{Condition, NodeTrouble, Status};
use headwater_format::{Certificate, CheckpointRef, Chunk};
use headwater_store::Summary;

use super::Member;
use crate::config::{Config, LinkId, Now};
use crate::incarnation::Incarnation;
use crate::intake::IntakeStage;
use crate::lanes::Lanes;
use crate::links::Links;
use crate::message::{Fetch, Found};
use crate::notice::CloseReason;
use crate::phase::Role;
use crate::reads::Reads;
use crate::stall::Silence;
use crate::sync::Target;

impl Member {
    /// As [`Self::new`]. A group's watchtower is off the path of its votes.
    pub fn follower(config: Config, summary: Summary, now: Now) -> Self {
        let summary = Summary { pending: Vec::new(), ..summary };
        let mut member = Self::new(Config { has_tower: false, ..config }, summary, now);
        member.life.set_role(Role::Follower);
        member
    }

    /// Recovers as after any start, but on a state that has run the whole log. Returns who it is
    /// to its peers. Calls that it has not answered are dropped.
    pub fn lead(&mut self, now: Now, term: u64, facts: &Summary) -> Incarnation {
        self.out.set_now(now);
        assert!(!self.is_busy(), "a leader has run its whole log");
        if self.executor.unlogged().is_some() {
            // Its peers may have had another version of that round from a leader in between.
            self.load_again(now);
        }
        self.votes.save_as_logged(&mut self.out);
        self.change_role(now, Role::Leader { term, outranked_by: None });
        self.proposes_end = facts.ending;
        self.votes.on_leading(facts);
        self.countdown.restart();
        self.reads.trust_group();
        self.renew_intake(facts.pending.clone(), now);
        self.incarnation_in(term)
    }

    /// Drops its links, and the calls that it has not answered. A decision to close stands only if
    /// it `is_binding`, or the ledger shows a close.
    pub fn follow(&mut self, now: Now, is_binding: bool) {
        self.change_role(now, Role::Follower);
        let is_closed = self.ledger.view().is_some_and(|view| view.shows_close());
        if self.life.is_closing() && !is_closed && !is_binding {
            self.life.take_back_close(self.executor.is_loaded());
            self.duties.take_back_close();
        }
    }

    fn change_role(&mut self, now: Now, role: Role) {
        self.out.set_now(now);
        self.out.outdate_jobs();
        self.catch_up.set_nearer_target(None);
        self.out.poll_again();
        self.disconnect_all("this node no longer leads its group");
        self.life.set_role(role);
        if self.life.is_caught_up() && !self.life.is_settled() {
            self.life.begin_catching_up();
        }
        self.identity.peers().for_each(|peer| self.votes.on_new_link(peer));
        self.links = Links::new(self.identity.clone());
        self.stalls.silence = Silence::new(self.identity.members());
        self.filling.set_mates(Vec::new());
        self.lanes = Lanes::new(self.identity.clone());
        self.renew_intake(Vec::new(), now);
        self.reads = Reads::new(self.identity.clone());
    }

    fn renew_intake(&mut self, pending: Vec<Chunk>, now: Now) {
        let skipped = self.intake.promised().skipped();
        self.intake = IntakeStage::new(self.identity.clone(), pending, now);
        self.intake.promised().set_skipped(skipped);
    }

    /// While it is, it neither seals nor starts a round.
    pub fn set_winding_down(&mut self, is_winding_down: bool) {
        self.is_winding_down = is_winding_down;
    }

    /// Takes in what else its node's log says.
    pub fn take_facts(&mut self, now: Now, facts: &Summary) {
        if let Some(first) =
            facts.first.clone().filter(|_| self.votes.certificates().first().is_none())
        {
            self.learn(now, first);
        }
        self.take_best(now, facts);
        self.votes.copy_from_leader(facts);
        self.intake.promised().set_skipped(facts.skipped.clone());
        self.proposes_end = facts.ending;
        if facts.closing {
            self.close(CloseReason::Group);
        }
    }

    /// Checking a certificate that a job is about to reach would be wasted, unless a close needs it.
    pub fn take_best(&mut self, now: Now, facts: &Summary) {
        let is_near = self.executor.stuck_at_us().is_some_and(|at_us| now.mono_us < at_us);
        let best =
            facts.best.as_ref().filter(|_| !is_near || facts.closing || self.life.is_closing());
        if let Some(best) = best.filter(|it| it.number() > self.votes.certificates().best_number())
        {
            self.learn(now, best.clone());
        }
    }

    /// Takes in a certificate that another node of the group has.
    pub fn learn(&mut self, now: Now, certificate: Arc<Certificate>) {
        self.out.set_now(now);
        self.votes.learn(certificate, &self.life, &self.links, &mut self.out);
    }

    /// Has a follower fetch up to its leader's newest certified round.
    pub fn catch_up_with(&mut self, target: Target) {
        self.catch_up.set_nearer_target(Some(target));
    }

    /// Those on this node's disk. Each is of a certified round.
    pub fn checkpoints(&self) -> &[CheckpointRef] {
        self.executor.checkpoints()
    }

    /// The log has dropped its rounds above `last`, which this member may have run as the leader.
    pub fn on_rewound(&mut self, now: Now, last: u64) {
        if self.executor.last_logged() > last {
            self.load_again(now);
        }
    }

    pub fn load_again(&mut self, now: Now) {
        self.out.set_now(now);
        if !self.life.is_settled() {
            self.reload(self.ledger.last_snapshot());
        }
    }

    /// The link to the node from which a follower fetches what its log lacks.
    pub fn set_source(&mut self, now: Now, link: Option<LinkId>) {
        self.links.set_source(link, now.mono_us);
    }

    /// A leader's link to each other node of its group. They may have history that it lacks.
    pub fn set_mates(&mut self, mates: Vec<Option<LinkId>>) {
        self.filling.set_mates(mates);
    }

    /// A mate's reply to its leader.
    pub fn take_from_mate(&mut self, now: Now, link: LinkId, asked: Fetch, found: Found) {
        self.out.set_now(now);
        self.filling.on_fetched(link, asked, found, &mut self.out);
    }

    pub fn serve_mate(&mut self, now: Now, link: LinkId, asked: Fetch) {
        self.out.set_now(now);
        // One that asks for too much at once gets no reply, and asks again.
        let _ = self.serving.on_fetch(self.identity.me, link, asked, &mut self.out);
    }

    pub fn postpone(&mut self, blocks: u64) {
        self.countdown.postpone(blocks, &self.ledger);
    }

    /// The newest certified round that the state has run. None while it is being loaded.
    pub fn certified(&self) -> Option<u64> {
        self.executor.is_loaded().then(|| self.votes.certificates().certified())
    }

    pub fn best(&self) -> Option<&Arc<Certificate>> {
        self.votes.certificates().best()
    }

    /// Whether the state has run every round that the head will ever count.
    pub fn is_over(&self) -> bool {
        self.certified().is_some_and(|certified| certified >= self.ledger.last_snapshot())
    }

    pub fn is_settled(&self) -> bool {
        self.life.is_settled()
    }

    /// The head has settled, and this member waits no longer for what it lacks.
    pub fn has_given_up(&self) -> bool {
        self.report().has_given_up()
    }

    /// When the round that is running will have taken too long.
    pub fn stuck_at_us(&self) -> Option<u64> {
        self.executor.stuck_at_us()
    }

    pub fn trouble(&self) -> Option<NodeTrouble> {
        let is_stuck = self.stuck_at_us().is_some_and(|at_us| at_us <= self.out.now_us());
        let troubles = [
            (self.life.halted().is_some(), NodeTrouble::Halted),
            (!self.executor.is_loaded() || is_stuck, NodeTrouble::CatchingUp),
            (!self.ledger.is_leased(&self.out), NodeTrouble::NoLedger),
        ];
        troubles.into_iter().find_map(|(applies, trouble)| applies.then_some(trouble))
    }

    pub fn condition(&self) -> Condition {
        self.report().condition()
    }

    pub fn status(&self) -> Status {
        self.report().status()
    }

    /// By bit: the peers to which this leader's path may be cut.
    pub fn silent_peers(&self) -> u16 {
        self.stalls.silence.silent()
    }

    /// Some peer may be waiting for this leader in vain.
    pub fn doubt_paths(&mut self, now: Now) {
        self.out.set_now(now);
        self.identity
            .peers()
            .for_each(|it| self.stalls.silence.ask(it, &self.links, &mut self.out));
    }

    /// A term of this member's, at or above its own, for which a peer has refused it.
    pub fn take_outranking_term(&mut self) -> Option<u64> {
        self.life.take_outranking_term()
    }

    pub fn probing_incarnation(&self) -> Incarnation {
        self.incarnation_in(0)
    }

    fn incarnation_in(&self, term: u64) -> Incarnation {
        self.identity.incarnation.in_term(term, self.identity.head, &self.identity.key)
    }
}
