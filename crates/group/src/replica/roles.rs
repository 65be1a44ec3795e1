//! From starting to following to leading, and back.

use headwater_head::{GroupLog, GroupNews, NodeTrouble};
use headwater_mutants::mutant;
use headwater_store::Record;

use super::Replica;
use super::rules::Rules;
use crate::bounds::Bounded;
use crate::consensus::{Consensus, Seat, Stance, Will};
use crate::gate::Gate;
use crate::handover::{OwedTurn, Turn, best, last_turn_of};
use crate::pair::NodeId;
use crate::start::terms_of_entry;
use crate::{Effect, Notice};

/// What the member is doing. A node that has won a term follows until it is ready to lead.
pub(super) enum Stage {
    Following,
    Leading {
        term: u64,
        since_us: u64,
        gate: Box<Gate>,
        rules: Rules,
        /// A term that a peer remembers, and the confirmation that shows it to be no rival's.
        outranked: Option<(u64, u64)>,
        /// When it proposed a close, and the confirmation that it asked for then.
        proposed_close: Option<(u64, u64)>,
    },
}

impl Stage {
    pub fn term(&self) -> Option<u64> {
        match self {
            Self::Following => None,
            Self::Leading { term, .. } => Some(*term),
        }
    }

    pub fn is_leading(&self) -> bool {
        self.term().is_some()
    }
}

impl Replica {
    /// Whether stopping now would cost the group an election.
    pub fn is_needed(&self) -> bool {
        let has_followers = Seat::BOTH.into_iter().any(|seat| self.mates.link(seat).is_some());
        has_followers && self.consensus.is_some() && self.mates.leader().is_none()
    }

    /// The term and index that its log has reached, if it has forgotten nothing. A program that takes
    /// over this very process, once all is synced, then knows that its disk is no old one.
    pub fn legacy(&self) -> Option<(u64, u64)> {
        let is_sure = self.consensus.as_ref().is_some_and(|it| it.floor().is_none());
        let position = self.standing().position;
        (is_sure && self.voucher.is_none() && !self.has_log_failed)
            .then_some((position.term, position.index))
    }

    pub(crate) fn member(&mut self) -> &mut headwater_head::Member {
        &mut self.member
    }

    pub fn inheriting(self, inherited: Option<(u64, u64)>) -> Self {
        Self { inherited, ..self }
    }

    pub(super) fn start_if_heard(&mut self) {
        let is_leader = self.consensus.as_ref().is_some_and(Consensus::is_leader);
        if self.mates.is_retired() || (self.has_log_failed && !is_leader) {
            self.consensus = None;
            return;
        }
        self.doubt_retired_voucher();
        let (own, mut others) = (self.standing(), self.mates.standings());
        let is_current =
            self.inherited.is_some_and(|it| it <= (own.position.term, own.position.index));
        if is_current && others.iter().any(|it| it.1.is_some()) {
            others.retain(|it| it.1.is_some());
        }
        let Some((term, floor)) = terms_of_entry((self.mates.my_id(), own), &others) else {
            return;
        };
        match &mut self.consensus {
            Some(consensus) => consensus.set_floor(floor),
            None => {
                let is_on_one_word = others.iter().any(|(_, standing)| standing.is_none());
                let heard = others.iter().find(|(_, standing)| standing.is_some());
                self.voucher = heard.map(|(node, _)| *node).filter(|_| is_on_one_word);
                self.inherited = None;
                self.out.notify(Notice::Started { term });
                self.consensus = Some(Consensus::new(term, own.position, floor, self.now.mono_us));
            }
        }
    }

    /// A partner that was retired in its absence may have vouched for a pair that had long ended.
    pub(super) fn doubt_retired_voucher(&mut self) {
        let has_leaders_log = self.consensus.as_ref().is_some_and(|it| it.floor().is_none());
        self.voucher.take_if(|_| has_leaders_log && self.log.standing().pair.is_none());
        let mut retired = self.mates.roster().retired().iter();
        if self.voucher.take_if(|node| retired.any(|name| NodeId::of(name) == *node)).is_some() {
            self.start_again();
        }
    }

    /// Its log may now lack what it has acknowledged, as after a restart on an old disk.
    pub(super) fn on_log_lost(&mut self) {
        self.out.notify(Notice::LogLost);
        self.log.disown();
        self.start_again();
    }

    /// What it heard from its mates before it left the consensus is out of date.
    pub(super) fn on_log_mended(&mut self) {
        self.has_log_failed = false;
        if self.consensus.is_none() {
            self.start_again();
        }
    }

    /// As a restart would.
    pub(super) fn start_again(&mut self) {
        self.consensus = None;
        self.log.forget_writes();
        self.mates.start_again(&mut self.out);
        self.note_deposed();
    }

    pub(super) fn note_lost_links(&mut self) {
        for seat in self.mates.take_lost() {
            self.leader_status.take_if(|(from, _)| *from == seat);
            self.copying.on_link_lost(seat);
            self.receiver.forget(seat);
            self.out.wake_by(0);
            if let Some(consensus) = &mut self.consensus {
                consensus.on_link_lost(seat, self.now.mono_us);
            }
        }
    }

    pub(super) fn note_deposed(&mut self) {
        let Some(term) = self.stage.term().filter(|_| !mutant("vote-when-deposed")) else { return };
        if self.consensus.as_ref().is_some_and(|it| it.is_leader() && it.term() == term) {
            return;
        }
        let why = self.consensus.as_ref().map_or("it has left the elections", |it| it.why_deposed);
        self.out.notify(Notice::Deposed { term, why });
        if let Stage::Leading { gate, .. } = std::mem::replace(&mut self.stage, Stage::Following) {
            for own in gate.held_requests() {
                if let Some((None, ticket)) = self.callers.take(own) {
                    self.calls.on_undelivered(ticket);
                }
            }
        }
        self.log.on_deposed();
        self.copying.on_deposed();
        self.callers.forget_all();
        self.calls.on_role_changed();
        // With a failed log, a close is accepted though it can never be committed.
        let is_accepted = self.has_log_failed && self.log.proposes_close();
        self.member.follow(self.now, self.log.content().facts().closing || is_accepted);
        self.tell_holds();
        self.out.push(Effect::FallSilent);
        self.out.wake_by(0);
    }

    /// Once an entry of its own term is committed, so is all that its log holds.
    pub(super) fn promote_if_ready(&mut self) {
        let established = self.consensus.as_ref().filter(|it| it.committed().is_some());
        let Some(term) = established.map(Consensus::term).filter(|_| !self.stage.is_leading())
        else {
            return;
        };
        if self.log.proposes_close() {
            self.log.share(Record::Closing, &mut self.out);
        }
        let Some(incarnation) = self.member.lead(self.now, term, self.log.content()) else {
            return;
        };
        self.out.notify(Notice::Leads { term });
        self.out.push(Effect::Speak(incarnation));
        let rules = Rules::new(self.log.content().last_chosen());
        let (gate, outranked, proposed_close) = Default::default();
        let since_us = self.now.mono_us;
        self.stage = Stage::Leading { term, since_us, gate, rules, outranked, proposed_close };
        self.callers.forget_all();
        self.calls.on_role_changed();
        self.copying.on_leading();
        self.handover.reset(self.now.mono_us);
    }

    pub(super) fn hand_over_if_better(&mut self) {
        if self.member.have_reads_hung() && !mutant("lead-with-hung-reads") {
            self.handover.on_hung_reads(self.now.mono_us);
        }
        let (trouble, paths, now_us) = (self.trouble(), self.paths(), self.now.mono_us);
        let trouble = trouble.filter(|&it| !self.stays_despite(it));
        let leader = self.mates.leader().map(|(_, seat)| seat);
        self.handover.owed_turn.take_if(|it| Some(it.seat) == leader);
        let Some(consensus) = self.consensus.as_mut().filter(|it| it.is_leader()) else { return };
        if let Stage::Leading { outranked, .. } = &mut self.stage {
            let outlook = self.member.outlook();
            // A mate signed that term, but it comes by way of a peer.
            let higher = outlook.outranked_by.filter(Bounded::is_in_bounds);
            let higher = higher.filter(|_| !mutant("stay-outranked"));
            if let Some(term) = higher.filter(|&it| Some(it) > outranked.unzip().0) {
                *outranked = Some((term, consensus.confirm()));
            }
            let is_confirmed = |it| it <= consensus.confirmed() || mutant("outrank-unconfirmed");
            if let Some((term, _)) = outranked.take_if(|(_, it)| is_confirmed(*it)) {
                self.out.notify(Notice::Outranked { term });
                return consensus.step_down(term, now_us);
            }
            self.handover.watch_paths(
                &outlook,
                &self.mates,
                self.log.content().certified(),
                now_us,
            );
        }
        self.handover.watch_disk(consensus, &self.mates, &mut self.out);
        if consensus.is_handing_over() {
            return;
        }
        let has_failed = consensus.rests_until_us().is_some();
        let is_resting = consensus.rests_until_us().is_some_and(|at_us| !self.out.is_due(at_us));
        let can_go_on = trouble.is_none_or(NodeTrouble::is_slowness);
        match self.handover.choose((trouble, paths), consensus, &self.mates, &mut self.out) {
            Some(_) if has_failed && !can_go_on && !mutant("lead-blind-with-hung-followers") => {
                consensus.resign("it cannot go on, and no follower has taken over", now_us);
            }
            _ if is_resting && can_go_on => {}
            Some((seat, why)) => self.hand_over(seat, &why),
            // The two others may be able to elect one of themselves.
            None if self.has_log_failed => consensus.step_down(0, now_us),
            None if self.stage.is_leading() => self.give_turn(),
            None => {}
        }
    }

    fn stays_despite(&self, trouble: NodeTrouble) -> bool {
        // A pair's heir needs this very disk for its election. The third node will soon spare it that.
        let is_back = |seat| {
            self.shuts_out(seat) && self.mates.health(seat).is_some_and(|it| !it.is_disk_hung)
        };
        if trouble == NodeTrouble::SlowDisk && Seat::BOTH.into_iter().any(is_back) {
            return !mutant("hand-over-within-a-pair");
        }
        // Once nodes take turns in a stall, the quicker one may be just the one that could not save.
        trouble.is_slowness()
            && !self.member.outlook().turns.is_empty()
            && !self.health().is_disk_hung
    }

    /// Lets a mate try whether the head does better with it.
    fn give_turn(&mut self) {
        let Some(consensus) = &self.consensus else { return };
        let outlook = self.member.outlook();
        let turn = self.handover.next_turn(&outlook, consensus, &self.mates, &mut self.out);
        let owed = self.handover.owed_turn.filter(|it| outlook.turns.contains(&it.name));
        let is_owed = |seat, trouble: Option<NodeTrouble>| {
            owed.is_some_and(|it| it.seat == seat)
                && trouble.is_none_or(NodeTrouble::is_slowness)
                && self.mates.health(seat).is_some_and(|it| !it.is_disk_hung)
        };
        let owed = best(consensus, &self.mates, is_owed).filter(|_| !outlook.is_closing);
        self.tell(GroupNews::MateHasTurn(matches!(turn, Turn::Soon | Turn::ForPath(_))));
        let (seat, why, name): (_, _, fn(NodeId) -> u64) = match turn {
            Turn::None if let Some(seat) = owed => {
                return self.hand_over(seat, "that one's turn has yet to begin");
            }
            Turn::None | Turn::Soon => return,
            Turn::ForPath(seat) => (seat, "it has no path to a peer", |node| node.0),
            Turn::BeforeClose(seat) => {
                self.tell(GroupNews::TurnTaken(last_turn_of(self.mates.my_id())));
                (seat, "the head is about to close", last_turn_of)
            }
        };
        self.mates.id(seat).into_iter().for_each(|it| self.tell(GroupNews::TurnTaken(name(it))));
        self.handover.owed_turn =
            self.mates.id(seat).map(|it| OwedTurn { seat, name: name(it), terms: 0 });
        self.hand_over(seat, why);
        // The heir must get the record of its turn, and no entry follows the word to take over.
        self.poll_member();
    }

    pub(super) fn hand_over(&mut self, seat: Seat, why: &str) {
        let to = self.mates.name(seat).unwrap_or_default().to_owned();
        self.out.notify(Notice::HandsOver { to, why: why.to_owned() });
        self.consensus.iter_mut().for_each(|it| it.hand_over(seat));
    }

    pub(super) fn is_handing_over(&self) -> bool {
        self.consensus.as_ref().is_some_and(Consensus::is_handing_over)
    }

    pub(super) fn trouble(&self) -> Option<NodeTrouble> {
        let outlook = self.member.outlook();
        let is_behind = outlook.certified.is_some_and(|reached| {
            !outlook.is_over && self.log.content().rounds(reached + 1..=reached).is_none()
        });
        (self.is_stopping.then_some(NodeTrouble::Stopping))
            .or(outlook.trouble)
            .or(self.handover.slowness(self.now.mono_us))
            .or(is_behind.then_some(NodeTrouble::CatchingUp))
    }

    pub(super) fn stance(&self) -> Stance {
        let will = match self.trouble() {
            None => Will::Eager,
            _ if self.is_stopping || self.has_log_failed => Will::Never,
            Some(_) => Will::Reluctant,
        };
        let gives_way = |seat| self.mates.name(seat).is_some_and(|name| name < self.mates.me());
        Stance { will, gives_way_to: Seat::BOTH.map(gives_way) }
    }
}
