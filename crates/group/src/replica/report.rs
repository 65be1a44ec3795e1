//! What a node tells the two others, its watchtower and its operator about itself.

use std::collections::VecDeque;

use headwater_head::{
    self as head, Condition, GroupLog, GroupNode, GroupStatus, LedgerStatus, NodeRole, NodeTrouble,
    Status,
};
use headwater_mutants::mutant;

use super::Replica;
use crate::consensus::Seat;
use crate::health::Health;
use crate::interface::Body;
use crate::pair::{NodeId, Step};
use crate::timing::{HUNG_DISK_US, STATUS_US, TOWER_SILENCE_US, TRAILING_US};

#[derive(Default)]
pub(super) struct Reports {
    /// The leader's last status: its condition, the links that it went on, and when the next is due.
    told: Option<(Condition, [Option<head::LinkId>; 2])>,
    tell_at_us: u64,
    at_tower: Option<u64>,
    /// When the watchtower last said that it is ready. None if there is none.
    tower_ready_us: Option<u64>,
    /// When it looked, and the best certified round of any node then.
    looks: VecDeque<(u64, u64)>,
    /// The round that every node should have by now.
    due: u64,
}

impl Reports {
    pub fn new(has_tower: bool, now_us: u64) -> Self {
        Self { tower_ready_us: has_tower.then_some(now_us), ..Self::default() }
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
    fn trailing(&self, health: &Health) -> Option<NodeTrouble> {
        let takes_part = matches!(health.role, NodeRole::Leader | NodeRole::Follower);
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

    pub(super) fn health(&self) -> Health {
        let is_leading = self.stage.is_leading();
        Health {
            role: self.role(),
            term: self.standing().term,
            trouble: self.trouble(),
            peers: if is_leading {
                self.handover.silent_peers()
            } else {
                self.probes.reached(self.now.mono_us)
            },
            certified: self.member.outlook().certified.unwrap_or(0),
            synced: self.log.synced(),
            is_disk_hung: self.out.disk_wait_us() >= HUNG_DISK_US && !self.has_log_failed,
            has_both_mates: Seat::BOTH.into_iter().all(|seat| self.mates.is_present(seat)),
            is_tower_out: (self.reports.tower_ready_us)
                .is_some_and(|at_us| at_us + TOWER_SILENCE_US <= self.now.mono_us),
            twins: self.mates.twins(self.now.mono_us),
        }
    }

    pub(super) fn report(&mut self) {
        self.tell_status();
        let (standing, health) = (self.standing(), self.health());
        let others = Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        self.reports
            .look(others.map(|it| it.certified).fold(health.certified, u64::max), self.now.mono_us);
        self.mates.report(standing, health, !self.has_log_failed, &mut self.out);
        let best = self.log.content().facts().best.as_ref().filter(|_| self.stage.is_leading());
        if let Some(best) = best.filter(|best| Some(best.number()) > self.reports.at_tower) {
            self.reports.at_tower = Some(best.number());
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
            for seat in Seat::BOTH {
                self.mates.send(seat, Body::Status(Box::new(self.member.status())), &mut self.out);
            }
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
            let obstacle =
                Some(self.why_leaderless()).filter(|_| !self.member.outlook().is_settled);
            let (waiting_for, owed, unreachable) = Default::default();
            return Status { obstacle, waiting_for, owed, unreachable, ..own };
        };
        let is_current =
            self.role() == NodeRole::Follower && self.trouble() != Some(NodeTrouble::CatchingUp);
        let is_own = own.condition != Condition::Recovering || !is_current;
        let closes_in_blocks = said.ledger.as_ref().and_then(|ledger| ledger.closes_in_blocks);
        Status {
            condition: match said.condition {
                Condition::Settled if !is_own => Condition::Closing,
                _ if is_own => own.condition,
                condition => condition,
            },
            obstacle: said.obstacle.clone(),
            waiting_for: said.waiting_for.clone(),
            unreachable: said.unreachable.clone(),
            owed: said.owed.clone(),
            peer_reports: said.peer_reports.clone(),
            closed_by: said.closed_by.clone(),
            stall_ms: said.stall_ms,
            signed: said.signed.max(own.signed),
            ledger: own.ledger.clone().map(|ledger| LedgerStatus { closes_in_blocks, ..ledger }),
            ..own
        }
    }

    fn why_leaderless(&self) -> String {
        match self.role() {
            NodeRole::Retired => "this node is retired from its group",
            NodeRole::Starting => {
                "it must hear from both other nodes of its group, which must list the same three; \
                 if one is gone for good, run `headwater group retire`"
            }
            _ if self.pair().is_some() => {
                "it went on with one other node while the third was out, and now needs that one; \
                 if that is gone for good, run `headwater group retire`"
            }
            _ => "its group has no leader",
        }
        .to_owned()
    }

    fn group_status(&self) -> GroupStatus {
        let own = self.health();
        let health_of = |name: &str| {
            let seat = Seat::BOTH.into_iter().find(|&seat| self.mates.name(seat) == Some(name));
            seat.map_or(Some(own), |seat| self.mates.health(seat))
        };
        let seated = self.mates.roster().seated().iter().filter(|_| !self.mates.is_retired());
        let healths: Vec<_> = seated.map(|name| (name, health_of(name))).collect();
        let heard = || healths.iter().filter_map(|(_, health)| *health);
        let best = heard().map(|health| health.certified).max().unwrap_or(0);
        let twins = heard().fold(0, |all, health| all | health.twins);
        let node = |(place, (name, health)): (usize, &(&String, Option<Health>))| {
            let trouble = health.and_then(|it| it.trouble.or(self.reports.trailing(&it)));
            // With one node away, the two others' lack of a link to it is no news.
            let lacks_link = own.has_both_mates
                && health.is_some_and(|it| !it.has_both_mates)
                && !mutant("slack-with-a-link-missing");
            let risks = [(lacks_link, NodeTrouble::NoLink)];
            let risk = risks.into_iter().find_map(|(applies, it)| applies.then_some(it));
            GroupNode {
                name: (*name).clone(),
                role: health.map_or(NodeRole::Unreachable, |health| health.role),
                lag_rounds: health.map(|health| match health.role {
                    // Reports are too old to measure one that keeps up.
                    NodeRole::Leader | NodeRole::Follower if trouble.is_none() => 0,
                    _ => best - health.certified.min(health.synced),
                }),
                trouble: (twins & 1 << place != 0)
                    .then_some(NodeTrouble::Twin)
                    .or(trouble)
                    .or(risk),
            }
        };
        let nodes: Vec<_> = healths.iter().enumerate().map(node).collect();
        let is_sound = |node: &&GroupNode| {
            matches!(node.role, NodeRole::Leader | NodeRole::Follower) && node.trouble.is_none()
        };
        let pair = self.pair().filter(|pair| pair.step == Step::Formed);
        let is_paired = |name: &String| pair.is_some_and(|it| it.nodes.contains(&NodeId::of(name)));
        GroupStatus {
            node: self.mates.me().to_owned(),
            role: own.role,
            term: own.term,
            has_slack: nodes.iter().filter(is_sound).count() == crate::GROUP_SIZE,
            is_tower_out: heard().any(|it| it.is_tower_out) && !mutant("hide-a-dead-tower"),
            pair: nodes.iter().map(|it| it.name.clone()).filter(is_paired).collect(),
            nodes,
            retired: self.mates.roster().retired().iter().cloned().collect(),
        }
    }
}
