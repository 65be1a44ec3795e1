//! What befalls groups in particular, and how their operators answer it.

use std::mem::take;

use headwater_group::{Event, LOOK_US};
use headwater_head::{JobKind, NodeRole, Request, Status};

use super::name_of;
use crate::node::{Node, Task};
use crate::world::World;
use crate::{Damage, Fault, Lie, Verdict};

/// By then two nodes have given up their links to a silent third, and have formed a pair.
const PAIRING_US: u64 = 5_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GroupFault {
    /// As SIGTERM does. Healed by a restart.
    Stop { node: usize },
    /// The machine freezes. When this is healed, another has taken its seat, and it wakes.
    Replace { node: usize },
    /// All of the process stands still, except for its heartbeats.
    Stuck { node: usize },
    /// No round that it hands to its executor's thread runs.
    StuckExecution { node: usize },
}

impl GroupFault {
    pub(crate) fn node(self) -> usize {
        let (Self::Stop { node }
        | Self::Replace { node }
        | Self::Stuck { node }
        | Self::StuckExecution { node }) = self;
        node
    }
}

impl World {
    pub(crate) fn inject_in_group(&mut self, fault: GroupFault) {
        match fault {
            GroupFault::Stop { node } => self.schedule(node, 0, Task::Group(Event::Stopping)),
            GroupFault::Replace { node } | GroupFault::Stuck { node } => {
                self.nodes[node].paused = self.nodes[node].is_up();
            }
            GroupFault::StuckExecution { .. } => {}
        }
    }

    pub(crate) fn heal_in_group(&mut self, fault: GroupFault) -> Verdict {
        match fault {
            GroupFault::Stop { node } => self.restart(node),
            GroupFault::Replace { node } => self.replace(node),
            GroupFault::Stuck { node } => self.resume(node),
            GroupFault::StuckExecution { .. } => Ok(()),
        }
    }

    /// Deals with a task that a stuck thread changes. Returns any other.
    pub(crate) fn stick(&mut self, node: usize, task: Task) -> Option<Task> {
        let has = |fault| self.faults.contains(&Fault::Group(fault));
        match &task {
            Task::Beat if has(GroupFault::Stuck { node }) => {
                self.nodes[node].usage.voting_thread_us += 2 * LOOK_US;
                self.beat(node);
            }
            Task::Run(job)
                if job.kind() == JobKind::Execute && has(GroupFault::StuckExecution { node }) =>
            {
                self.schedule(node, LOOK_US, task);
            }
            _ => return Some(task),
        }
        None
    }

    fn replace(&mut self, old: usize) -> Verdict {
        let (Node { head, member, is_spared, .. }, new) = (&self.nodes[old], self.nodes.len());
        let (head, member, is_spared) = (*head, *member, *is_spared);
        self.nodes.push(Node::new(head, member, false, &mut self.dice));
        (self.nodes[new].has_lost_data, self.nodes[new].is_spared) = (true, is_spared);
        let group = self.group_mut(old).expect("only a group's node is replaced");
        group.nodes = group.nodes.map(|node| if node == old { new } else { node });
        group.replacing = Some((old, new));
        let nodes = group.nodes;
        self.heads[head].seats[member] = nodes[0];
        for node in nodes {
            self.nodes[node].listed = Some(nodes);
            self.schedule(node, 0, Task::Group(Event::Listed(nodes.map(name_of).into())));
            self.dial_later(node);
        }
        self.start(new)
    }

    /// It takes another node's place, and has yet to join. So it has heard nobody.
    pub(crate) fn is_unseated(&self, node: usize) -> bool {
        self.group_of(node).and_then(|it| it.replacing).is_some_and(|(_, new)| new == node)
    }

    /// In each block, the operator tells a node of the one that is being replaced.
    pub(crate) fn tend_replacement(&mut self, node: usize) {
        self.note_leader(node);
        if let Some((old, _)) = self.group_of(node).and_then(|group| group.replacing)
            && node != old
        {
            self.ask(node, Request::Retire { node: name_of(old) });
            self.ask(node, Request::Status);
        }
    }

    pub(crate) fn on_group_status(&mut self, node: usize, status: &Status) -> Verdict {
        let Some(((old, new), seen)) =
            self.group_of(node).and_then(|group| group.replacing).zip(status.group.as_ref())
        else {
            return Ok(());
        };
        // One that froze before it ever had a seat cannot be retired, and so is never woken.
        let is_retired = seen.retired.contains(&name_of(old));
        let has_joined =
            seen.role == NodeRole::Follower || (seen.role == NodeRole::Leader && !is_retired);
        if !self.nodes[new].has_lost_data || (node == new && has_joined) {
            self.paths.reach("group: a node was replaced");
            self.group_mut(node).into_iter().for_each(|group| group.replacing = None);
            self.vanish(old);
        } else if is_retired {
            return self.resume(old);
        } else if !self.nodes[old].paused && node != new && node != old {
            // Some other fault's end has woken it, and a node that runs cannot be retired.
            self.inject_in_group(GroupFault::Replace { node: old });
        }
        Ok(())
    }

    /// A group is covered while one of its nodes at a time lacks data.
    pub(crate) fn may_group_lose_data(&self, node: usize) -> Option<bool> {
        let group = self.group_of(node)?;
        let is_whole = |&other: &usize| other == node || !self.nodes[other].has_lost_data;
        let is_replacing = |it: &Fault| matches!(it, Fault::Group(GroupFault::Replace { node }) if group.nodes.contains(node));
        let is_settled = group.replacing.is_none() && !self.faults.iter().any(is_replacing);
        Some(is_settled && group.nodes.contains(&node) && group.nodes.iter().all(is_whole))
    }

    /// Whether this node's disk has a leader's log again.
    pub(crate) fn has_rejoined(&self, node: usize, status: &Status) -> Option<bool> {
        let seen = status.group.as_ref()?;
        let is_sound = seen.nodes.iter().all(|it| it.name != seen.node || it.trouble.is_none());
        let is_synced = self.nodes[node].process.as_ref().is_some_and(|it| it.unwritten.is_empty());
        Some(matches!(seen.role, NodeRole::Follower | NodeRole::Leader) && is_sound && is_synced)
    }

    /// This node has all of its member's data again. With one more such node, so has its group.
    pub(crate) fn note_whole_node(&mut self, node: usize) {
        let lacking = self.machines(node).into_iter().filter(|&it| self.nodes[it].has_lost_data);
        if lacking.count() <= 1
            && self.group_mut(node).is_some_and(|group| take(&mut group.has_lost_data))
        {
            self.paths.reach("group: recovered after losing its data");
        }
    }

    /// All three machines go down, and two or three of them lose data.
    pub fn rebuild_group(&mut self, node: usize, damages: &[Damage]) -> Verdict {
        let (nodes, head) = (self.machines(node), self.nodes[node].head);
        trace!(self, "FAULT: the group of node {node} is rebuilt: {damages:?}");
        self.paths.reach("group: rebuilt after losing its data");
        self.excuse_stall();
        // A node that is left can hold a seal that its peers were never given.
        self.heads[head].data_losses += 2;
        if let Some(group) = self.group_mut(node) {
            group.has_lost_data = true;
            group.signed.clear();
            group.led_since_us.clear();
        }
        for &node in &nodes {
            self.crash(node, true);
            self.nodes[node].signed.clear();
            self.nodes[node].postponed_to = 0;
            self.heads[head].history.forget(node);
        }
        for (&node, &damage) in nodes.iter().zip(damages) {
            self.nodes[node].has_lost_data = true;
            self.damage(node, damage);
        }
        nodes.into_iter().try_for_each(|node| self.start(node))
    }

    pub(crate) fn trouble_a_group(&mut self, head: usize, lasts_us: u64) -> Verdict {
        let groups: Vec<_> = self.heads[head].groups.values().map(|group| group.nodes).collect();
        let nodes = self.dice.one_of(&groups);
        let node = self.leader_of(nodes[0]).unwrap_or(nodes[0]);
        let (any, mates) = (self.any_machine(node), nodes.into_iter().filter(|&it| it != node));
        let strangers = (0..self.nodes.len()).filter(|it| !nodes.contains(it));
        let both_ways =
            |far| [Fault::Cut { from: node, to: far }, Fault::Cut { from: far, to: node }];
        let faults: Vec<Fault> = match self.dice.index(14) {
            // A deposed leader that keeps talking, perhaps to a peer that has forgotten the next.
            0 | 1 => {
                let peer = self.any_seat(head);
                let blink = Fault::Crash { node: peer, loses_power: false };
                let after_us = self.dice.within(200_000..=900_000);
                if !nodes.contains(&peer) {
                    self.inject_for(blink, after_us)?;
                }
                mates.flat_map(both_ways).collect()
            }
            2 => mates.map(|mate| both_ways(mate)[self.dice.index(2)]).collect(),
            3 => mates.chain(strangers).flat_map(both_ways).collect(),
            4 => self.dice.pick(strangers).into_iter().flat_map(both_ways).collect(),
            5 => nodes.map(|node| Fault::Crash { node, loses_power: true }).into(),
            6 => {
                self.paths.reach_if(groups.len() > 1, "group: several leaders failed at once");
                let leaders = groups.iter().filter_map(|nodes| self.leader_of(nodes[0]));
                leaders.map(|node| Fault::Crash { node, loses_power: true }).collect()
            }
            7 => vec![Fault::Group(GroupFault::Stop { node: any })],
            8 => vec![Fault::Group(GroupFault::Replace { node: any })],
            9 if self.setup.liars > 0 => {
                self.inject_for(
                    Fault::Lie { head, lie: Lie::TwoLeaders, victims: u16::MAX },
                    lasts_us,
                )?;
                vec![Fault::CrashAtEffect { node, after: self.dice.up_to(30), loses_power: true }]
            }
            10 if self.may_rebuild(any) && self.dice.percent(30) => {
                let damages = [(); 3].map(|()| self.dice.one_of(&[Damage::Wipe, Damage::OldCopy]));
                let count = self.dice.one_of(&[2, 3]);
                return self.rebuild_group(node, &damages[..count]);
            }
            11 => vec![Fault::Group(GroupFault::Stuck { node: any })],
            12 => vec![Fault::Group(GroupFault::StuckExecution { node: any })],
            13 if any == nodes[2] => vec![Fault::LedgerCut { node }],
            _ => {
                self.ask(any, Request::HandOver);
                Vec::new()
            }
        };
        faults.into_iter().try_for_each(|fault| self.inject_for(fault, lasts_us))
    }

    fn may_rebuild(&self, node: usize) -> bool {
        let (this, machines) = (&self.nodes[node], self.machines(node));
        let is_untroubled = |it: &Fault| it.node().is_none_or(|node| !machines.contains(&node));
        self.may_lose_data(node)
            && self.faults.iter().all(is_untroubled)
            && self.intact(this.head).any(|other| self.nodes[other].member != this.member)
    }

    /// Until a new node has its seat, it keeps a transfer to itself and then refuses it.
    pub(crate) fn await_replacement(&mut self, node: usize) -> Verdict {
        let is_done = |world: &Self| world.group_of(node).is_none_or(|it| it.replacing.is_none());
        self.run_until(PAIRING_US / self.setup.block_us() + 3, is_done).map(drop)
    }

    /// One of the two that a group has left restarts, before or after they have formed a pair.
    pub(crate) fn go_on_with_two(&mut self, node: usize) -> Verdict {
        let mut left = self.machines(node);
        left.retain(|&it| !self.nodes[it].is_gone);
        if left.len() != 2 {
            return Ok(());
        }
        self.paths.reach("group: a node restarted while another was gone");
        let (is_paired, restarted) = (self.dice.percent(50), self.dice.one_of(&left));
        self.run_us(if is_paired { PAIRING_US } else { 0 })?;
        self.restart(restarted)
    }

    /// The machines that stay when all other members have gone: a group may have lost one.
    pub(crate) fn survivors_of(&mut self, node: usize) -> Vec<usize> {
        let mut machines = self.machines(node);
        if machines.len() > 1 {
            let lost = self.any_machine(node);
            if lost != node && self.may_lose_data(lost) && self.dice.percent(50) {
                self.paths.reach("ending: a group exits on two nodes");
                machines.retain(|&machine| machine != lost);
            }
        }
        machines
    }
}
