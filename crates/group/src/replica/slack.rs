//! How the three nodes stand, and whether any one of them could go now.

use headwater_head::{GroupNode, GroupStatus, NodeRole, NodeTrouble};
use headwater_mutants::mutant;

use super::Replica;
use crate::consensus::Seat;
use crate::health::Health;
use crate::pair::{NodeId, Step};

impl Replica {
    pub(super) fn group_status(&self) -> GroupStatus {
        let own = self.health();
        let health_of = |name: &str| {
            let seat = Seat::BOTH.into_iter().find(|&seat| self.mates.name(seat) == Some(name));
            seat.map_or(Some(own), |seat| self.mates.health(seat))
        };
        let seated = self.mates.roster().seated().iter().filter(|_| !self.mates.is_retired());
        let mut healths: Vec<_> = seated.map(|name| (name, health_of(name))).collect();
        // Its last report is from before an election that it has missed.
        let term = healths.iter().filter_map(|(_, it)| it.as_ref()).map(|it| it.term).max();
        for health in healths.iter_mut().filter_map(|(_, it)| it.as_mut()) {
            if health.has_leader() && Some(health.term) < term && !mutant("show-two-leaders") {
                health.role = NodeRole::Joining;
            }
        }
        let heard: Vec<_> = healths.iter().filter_map(|(_, health)| *health).collect();
        let best = heard.iter().map(|health| health.certified).max().unwrap_or(0);
        let twins = heard.iter().fold(0, |all, health| all | health.twins);
        let node = |(place, (name, health)): (usize, &(&String, Option<Health>))| {
            let trouble = health.and_then(|it| it.trouble.or(self.reports.trailing(&it)));
            let twin = (twins & 1 << place != 0).then_some(NodeTrouble::Twin);
            GroupNode {
                name: (*name).clone(),
                role: health.map_or(NodeRole::Unreachable, |health| health.role),
                // Reports are too old to measure one that keeps up.
                lag_rounds: health.map(|it| match it.has_leader() && trouble.is_none() {
                    true => 0,
                    false => best - it.certified.min(it.synced),
                }),
                trouble: twin.or(trouble).or(health.and_then(|it| risk(&it, &heard))),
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
            is_tower_out: heard.iter().any(|it| it.is_tower_out) && !mutant("hide-a-dead-tower"),
            pair: nodes.iter().map(|it| it.name.clone()).filter(is_paired).collect(),
            nodes,
            retired: self.mates.roster().retired().iter().cloned().collect(),
        }
    }
}

/// What a node lacks that would matter if another went. With one away already, that is no news.
fn risk(node: &Health, all: &[Health]) -> Option<NodeTrouble> {
    if all.iter().filter(|it| it.has_leader()).count() < crate::GROUP_SIZE {
        return None;
    }
    let with_role = |role| all.iter().filter(move |it| it.role == role);
    let needed = with_role(NodeRole::Leader).fold(0, |all, it| all | it.paths);
    let has_heir = with_role(NodeRole::Follower).any(|it| it.paths & needed == needed);
    let oldest = all.iter().map(|it| it.history_from).min();
    let has_one_copy = all.iter().filter(|it| Some(it.history_from) == oldest).count() == 1;
    let lacks_copy = node.is_filling_in && Some(node.history_from) > oldest && has_one_copy;
    let lacks_copy = lacks_copy || (node.lacks_single_copy && !mutant("slack-below-a-gap"));
    let lacks_path = node.role == NodeRole::Follower && !has_heir;
    let risks = [
        (!node.has_both_mates && !mutant("slack-with-a-link-missing"), NodeTrouble::NoLink),
        (lacks_path && !mutant("slack-with-no-heir"), NodeTrouble::NoPeer),
        (lacks_copy && !mutant("slack-with-one-copy"), NodeTrouble::FillingIn),
    ];
    risks.into_iter().find_map(|(applies, trouble)| applies.then_some(trouble))
}
