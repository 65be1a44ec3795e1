//! What a node tells the two others, its watchtower and its operator about itself.

use std::collections::VecDeque;

use headwater_head::{
    self as head, AmendmentStatus, AmendmentStep, Condition, Held, LedgerStatus, NodeRole,
    NodeTrouble, Status,
};
use headwater_mutants::mutant;

use super::Replica;
use crate::consensus::Seat;
use crate::health::Health;
use crate::interface::Body;
use crate::timing::{ADRIFT_US, HUNG_DISK_US, STATUS_US, TOWER_SILENCE_US, TRAILING_US};

#[derive(Default)]
pub(super) struct Reports {
    /// The leader's last status: its condition, the links that it went on, and when the next is due.
    told: Option<(Condition, [Option<head::LinkId>; 2])>,
    tell_at_us: u64,
    at_tower: Option<headwater_format::Rank>,
    /// When the watchtower last said that it is ready. None if there is none.
    tower_ready_us: Option<u64>,
    /// When it looked, and the best certified round of any node then.
    looks: VecDeque<(u64, u64)>,
    /// The round that every node should have by now.
    due: u64,
    /// When its log last began above round 1 and had no certified round on disk.
    bare_us: u64,
    /// When it last led, or heard a leader and could have joined it.
    led_us: u64,
}

impl Reports {
    pub fn new(has_tower: bool, now_us: u64) -> Self {
        Self { tower_ready_us: has_tower.then_some(now_us), led_us: now_us, ..Self::default() }
    }

    pub fn on_tower_ready(&mut self, now_us: u64) {
        self.tower_ready_us = self.tower_ready_us.and(Some(now_us));
    }

    fn look(&mut self, best: u64, now_us: u64) {
        if self.looks.back().is_none_or(|(at_us, _)| at_us + STATUS_US / 2 <= now_us) {
            self.looks.push_back((now_us, best));
        }
        while let Some((_, best)) = self.looks.pop_front_if(|it| it.0 + TRAILING_US <= now_us) {
            self.due = best;
        }
    }

    /// Why the head would wait, if it came to depend on a node that finds nothing wrong with itself.
    pub fn trailing(&self, health: &Health) -> Option<NodeTrouble> {
        let takes_part = health.has_leader();
        let troubles =
            [(health.certified, NodeTrouble::CatchingUp), (health.synced, NodeTrouble::SlowDisk)];
        let trails = troubles.into_iter().find(|(has, _)| takes_part && *has < self.due);
        health.is_disk_hung.then_some(NodeTrouble::SlowDisk).or(trails.map(|(_, it)| it))
    }
}

impl Replica {
    pub fn role(&self) -> NodeRole {
        match &self.consensus {
            _ if self.mates.is_retired() => NodeRole::Retired,
            _ if self.stage.is_leading() => NodeRole::Leader,
            Some(it) if it.is_joined() && it.leader().is_some() => NodeRole::Follower,
            None if !self.has_log_failed => NodeRole::Starting,
            _ => NodeRole::Joining,
        }
    }

    pub fn takes_calls(&self) -> bool {
        self.health().leads().is_some()
    }

    pub(super) fn health(&self) -> Health {
        let (is_leading, outlook) = (self.stage.is_leading(), self.member.outlook());
        let Held { from: history_from, is_filling_in, lacks_single_copy, .. } = self.history();
        Health {
            role: self.role(),
            term: self.standing().term,
            trouble: self.trouble(),
            peers: if is_leading {
                self.handover.silent_peers()
            } else {
                self.probes.reached(self.now.mono_us)
            },
            paths: self.paths(),
            certified: outlook.certified.unwrap_or(0),
            best: self.best_rank(&outlook),
            is_adrift: self.reports.led_us + ADRIFT_US <= self.now.mono_us,
            history_from,
            is_filling_in,
            lacks_single_copy,
            waited: self.leaderless.waited(),
            tip: outlook.tip.filter(|_| outlook.gets_through),
            close_hold: outlook.close_hold,
            closes_because: outlook.close_reason.filter(|_| !is_leading),
            has_heard_peers: outlook.has_heard_peers,
            seating: outlook.seating,
            vouches_for: Seat::BOTH.map(|seat| self.vouches_for(seat, outlook.all_heard_us)),
            synced: self.log.synced(),
            is_disk_hung: self.out.disk_wait_us() >= HUNG_DISK_US && !self.has_log_failed,
            has_both_mates: Seat::BOTH.into_iter().all(|seat| self.mates.is_present(seat)),
            is_tower_out: (self.reports.tower_ready_us)
                .is_some_and(|at_us| at_us + TOWER_SILENCE_US <= self.now.mono_us),
            predates_stays: outlook.predates_stays,
            twins: self.mates.twins(self.now.mono_us),
        }
    }

    pub(super) fn paths(&self) -> u16 {
        match self.stage.is_leading() {
            true => self.member.outlook().linked_peers & !self.handover.silent_peers(),
            false => self.probes.paths(self.now.mono_us),
        }
    }

    /// A log that has started afresh shows its hole only to a look after it has a certified round.
    fn history(&self) -> Held {
        let known = self.member.outlook().history.filter(|it| it.seen_us > self.reports.bare_us);
        let from = self.log.content().starts_after() + 1;
        known.unwrap_or(Held { from, is_filling_in: true, lacks_single_copy: false, seen_us: 0 })
    }

    pub(super) fn report(&mut self) {
        if (1..=self.log.content().starts_after()).contains(&self.log.synced().max(1)) {
            self.reports.bare_us = self.now.mono_us;
        }
        let hears_leader = self.consensus.as_ref().is_some_and(|it| it.leader().is_some());
        if self.stage.is_leading() || (hears_leader && self.out.disk_wait_us() < ADRIFT_US) {
            self.reports.led_us = self.now.mono_us;
        }
        self.tell_status();
        let (standing, health) = (self.standing(), self.health());
        let others = Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        self.reports
            .look(others.map(|it| it.certified).fold(health.certified, u64::max), self.now.mono_us);
        self.mates.report(standing, health, !self.has_log_failed, &mut self.out);
        // One that peers first show after a close may be of a rival chain, and a tower keeps only one.
        let outlook = self.member.outlook();
        let best =
            if mutant("give-the-tower-any-certificate") { outlook.best } else { outlook.for_tower };
        let best = best.filter(|_| self.stage.is_leading());
        if let Some(best) = best.filter(|best| Some(best.rank()) > self.reports.at_tower) {
            self.reports.at_tower = Some(best.rank());
            self.out.pass_on(head::Effect::ToTower(head::Contact::of(best.clone()).into()));
        }
    }

    fn tell_status(&mut self) {
        if !self.stage.is_leading() {
            self.reports.told = None;
            return;
        }
        let news = Some((self.member.condition(), Seat::BOTH.map(|seat| self.mates.link(seat))));
        if self.reports.told != news || self.out.is_due(self.reports.tell_at_us) {
            (self.reports.told, self.reports.tell_at_us) = (news, self.now.mono_us + STATUS_US);
            self.send_status();
        }
    }

    pub(super) fn send_status(&mut self) {
        for seat in Seat::BOTH {
            self.mates.send(seat, Body::Status(Box::new(self.member.status())), &mut self.out);
        }
    }

    /// How the head is doing is the leader's to say. The rest is this node's own.
    pub(super) fn status(&self) -> Status {
        let own = self.member.status();
        let group = Some(self.group_status());
        if self.stage.is_leading() {
            return Status { group, ..own };
        }
        let own = Status { group, open_transfers: self.calls.open_transfers(), ..own };
        let leader = self.mates.leader().map(|(_, seat)| seat);
        let said = self.leader_status.as_ref().filter(|(seat, _)| Some(*seat) == leader);
        let Some((_, said)) = said else {
            let needs_leader =
                !self.member.outlook().is_settled && own.membership != head::Membership::Left;
            let obstacle = needs_leader.then(|| self.why_leaderless());
            let (waiting_for, owed, unreachable) = Default::default();
            let hold = self.member.outlook().close_hold.or(self.mates_close_hold());
            let waited = self.leaderless.waited().filter(|_| !self.member.outlook().is_closing);
            let close_held_by = own.close_held_by.or(waited.and(hold));
            let closes_in_blocks =
                waited.and(self.blocks_until_leaderless_close()).filter(|_| hold.is_none());
            let ledger = own.ledger.clone().map(|it| LedgerStatus { closes_in_blocks, ..it });
            let amendment = (own.amendment.clone())
                .map(|it| AmendmentStatus { obstacle: it.obstacle.and(obstacle.clone()), ..it });
            return Status {
                amendment,
                obstacle,
                waiting_for,
                owed,
                unreachable,
                ledger,
                close_held_by,
                ..own
            };
        };
        let is_current =
            self.role() == NodeRole::Follower && self.trouble() != Some(NodeTrouble::CatchingUp);
        let is_own = own.condition != Condition::Recovering || !is_current;
        let closes_in_blocks = said.ledger.as_ref().and_then(|ledger| ledger.closes_in_blocks);
        Status {
            condition: match said.condition {
                it if it.has_ended() && !is_own => Condition::Closing,
                _ if is_own => own.condition,
                condition => condition,
            },
            obstacle: said.obstacle.clone(),
            amendment: with_leaders_approvals(own.amendment.clone(), said.amendment.clone()),
            stay: own.stay.clone().filter(|it| it.height.is_some()).or_else(|| said.stay.clone()),
            peers_proposing_end: said.peers_proposing_end.clone(),
            waiting_for: said.waiting_for.clone(),
            unreachable: said.unreachable.clone(),
            owed: said.owed.clone(),
            peer_reports: said.peer_reports.clone(),
            closed_by: said.closed_by.clone(),
            close_held_by: said.close_held_by,
            close_waits_for_ledger: said.close_waits_for_ledger,
            unheard: said.unheard.clone(),
            has_no_snapshot: own.has_no_snapshot && (said.unheard.is_some() || said.saved > 0),
            is_tower_out: said.is_tower_out,
            lateness: said.lateness.clone(),
            slowness: said.slowness.clone(),
            round_us: said.round_us,
            stall_ms: said.stall_ms,
            signed: said.signed.max(own.signed),
            ledger: own.ledger.clone().map(|ledger| LedgerStatus { closes_in_blocks, ..ledger }),
            ..own
        }
    }

    fn why_leaderless(&self) -> String {
        let mut mates = Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        let has_halted_as_leader = |it: Health| it.role == NodeRole::Leader && it.leads().is_none();
        match self.role() {
            NodeRole::Retired => "this node is retired from its group",
            NodeRole::Starting => {
                "it must hear from both other nodes of its group, which must list the same three; \
                 if one is gone for good, run `headwater group retire`"
            }
            _ if mates.any(has_halted_as_leader) => "its group's leader has stopped signing",
            _ if self.pair().is_some() => {
                "it went on with one other node while the third was out, and now needs that one; \
                 if that is gone for good, run `headwater group retire`"
            }
            _ => "its group has no leader",
        }
        .to_owned()
    }
}

/// Only the node that seals knows what holds an approval up, or that it was taken back too late.
/// A follower that has restarted does not know who has approved until the next round.
fn with_leaders_approvals(
    own: Option<AmendmentStatus>,
    said: Option<AmendmentStatus>,
) -> Option<AmendmentStatus> {
    let is_approving = |it: &AmendmentStatus| it.step == AmendmentStep::Approving;
    match (own, said) {
        (own, _) if mutant("show-a-followers-own-approvals") => own,
        (None, said) => said.filter(is_approving),
        (Some(own), Some(said)) if own.manifest == said.manifest => {
            Some(match is_approving(&own) {
                true => AmendmentStatus { refuses_transfers: own.refuses_transfers, ..said },
                false => AmendmentStatus { obstacle: said.obstacle, ..own },
            })
        }
        (Some(own), _) => Some(AmendmentStatus { obstacle: None, ..own }),
    }
}
