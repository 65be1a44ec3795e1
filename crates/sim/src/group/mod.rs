//! Members that are groups of three machines, each of which runs the real replica.

mod beats;
mod calls;
mod faults;
mod rules;
mod uplinks;

use std::collections::BTreeMap;

use headwater_format::{Hash, encode};
use headwater_group::{Config, Effect, Event, Notice};
use headwater_head::{self as head, Incarnation};

pub(crate) use self::beats::Beats;
pub(crate) use self::calls::Calls;
pub use self::faults::GroupFault;
use crate::Verdict;
use crate::node::{Node, Task};
use crate::world::World;

#[derive(Default)]
pub struct Group {
    /// The nodes that its operator lists.
    pub nodes: [usize; 3],
    /// The node that is being replaced, and the one in its place.
    replacing: Option<(usize, usize)>,
    /// More than one of its nodes has lost data at once. Until two are whole again, the promises
    /// do not cover it.
    has_lost_data: bool,
    /// What any of its nodes has signed.
    signed: BTreeMap<u64, Hash>,
    /// When each term's leader began to speak, since the group was last rebuilt.
    pub led_since_us: BTreeMap<u64, u64>,
    /// By node: the last two blocks in which it could reach a leader that takes calls.
    served_us: BTreeMap<usize, [u64; 2]>,
    /// How many bytes a second each node can send its mates, if a script limits that.
    pub bandwidth: Option<u64>,
    /// By node: when all that it has sent them will have left.
    sending_until_us: BTreeMap<usize, u64>,
}

impl World {
    /// Gives the member at node `first` two more machines.
    pub(crate) fn add_group(&mut self, first: usize) {
        let Node { head, member, .. } = self.nodes[first];
        let nodes = [first, self.nodes.len(), self.nodes.len() + 1];
        for _ in 1..nodes.len() {
            self.nodes.push(Node::new(head, member, false, &mut self.dice));
        }
        nodes.into_iter().for_each(|node| self.nodes[node].listed = Some(nodes));
        self.heads[head].groups.insert(member, Group { nodes, ..Group::default() });
    }

    pub fn group_of(&self, node: usize) -> Option<&Group> {
        self.heads[self.nodes[node].head].groups.get(&self.nodes[node].member)
    }

    pub fn group_mut(&mut self, node: usize) -> Option<&mut Group> {
        self.heads[self.nodes[node].head].groups.get_mut(&self.nodes[node].member)
    }

    /// All the machines of the member that `node` belongs to.
    pub fn machines(&self, node: usize) -> Vec<usize> {
        self.group_of(node).map_or(vec![node], |group| group.nodes.to_vec())
    }

    pub(crate) fn all_machines(&self, head: usize) -> Vec<usize> {
        self.heads[head].seats.iter().flat_map(|&seat| self.machines(seat)).collect()
    }

    /// The machine that speaks for the member in the highest term, if one does.
    pub fn leader_of(&self, node: usize) -> Option<usize> {
        let speaks = |node: usize| Some((self.nodes[node].incarnation()?.term, node));
        self.machines(node).into_iter().filter_map(speaks).max().map(|(_, node)| node)
    }

    /// The leader is chosen more often than its followers.
    pub(crate) fn any_machine(&mut self, node: usize) -> usize {
        let Some(nodes) = self.group_of(node).map(|group| group.nodes) else { return node };
        let leader = self.leader_of(node).filter(|_| self.dice.percent(40));
        leader.unwrap_or_else(|| self.dice.one_of(&nodes))
    }

    pub(crate) fn carry_out_any(&mut self, node: usize, effect: Effect) -> Verdict {
        if !self.nodes[node].is_up() {
            return Ok(());
        }
        match effect {
            Effect::Member(head::Effect::Send { links, message }) if calls::is_call(links[0]) => {
                self.answer_call(node, links[0], message);
            }
            Effect::Member(effect) => return self.carry_out(node, effect),
            Effect::Send { link, message } => {
                if self.survives_step(node) {
                    let to = self.network.peer_on(link);
                    trace!(self, "node {node}: to mate {to:?}: {:.160}", format!("{message:?}"));
                    let (bytes, longest) =
                        (encode(&message), &mut self.nodes[node].longest_to_mate);
                    *longest = bytes.len().max(*longest);
                    self.send_to_mate(node, link, bytes);
                }
            }
            Effect::Disconnect { link, why } => {
                return self.carry_out(node, head::Effect::Disconnect { link, why });
            }
            Effect::Speak(incarnation) => self.set_voice(node, Some(incarnation)),
            Effect::FallSilent => self.set_voice(node, None),
            Effect::Beat(lead) => self.set_lead(node, lead),
            Effect::Call { peer, incarnation, message } => {
                self.call(node, peer, incarnation, message)
            }
            Effect::Measure => {
                self.schedule(node, 0, Task::Group(Event::Used(self.nodes[node].usage)));
            }
            Effect::Work { within_us, .. } => {
                self.schedule(node, within_us, Task::Group(Event::Worked));
            }
            Effect::Notice(notice) => {
                trace!(self, "node {node}: says: {notice}");
                path_of(&notice).into_iter().for_each(|path| self.paths.reach(path));
                return self.on_group_notice(node, &notice);
            }
        }
        Ok(())
    }

    fn set_voice(&mut self, node: usize, incarnation: Option<Incarnation>) {
        let member = self.nodes[node].member;
        let Some(process) = &mut self.nodes[node].process else { return };
        process.incarnation = incarnation;
        let to_peers = process.links.iter().filter(|(_, (far_member, _))| *far_member != member);
        let to_peers: Vec<_> = to_peers.map(|(link, _)| *link).collect();
        to_peers.into_iter().for_each(|link| self.close_link(link, true));
        self.schedule(node, 0, Task::Dial);
    }

    pub(crate) fn knock(&mut self, node: usize, peer: usize) {
        for far in self.machines(self.heads[self.nodes[node].head].seats[peer]) {
            if self.has_path(node, far) && self.nodes[far].incarnation().is_none() {
                self.schedule(far, 3 * self.setup.delay_us, Task::Group(Event::Knocked));
            }
        }
    }
}

pub fn name_of(node: usize) -> String {
    format!("n{node:03}")
}

pub(crate) fn config_of(node: usize, listed: [usize; 3]) -> Config {
    Config { name: name_of(node), nodes: listed.map(name_of).into() }
}

fn path_of(notice: &Notice) -> Option<&'static str> {
    Some(match notice {
        Notice::Deposed { .. } => "group: a leader was deposed",
        Notice::HandsOver { why, .. } if why.contains("slow") => "group: a slow leader handed over",
        Notice::HandsOver { why, .. } if why.contains("peer") => "group: handed over for a peer",
        Notice::HandsOver { why, .. } if why.contains("ledger") => {
            "group: handed over for the ledger"
        }
        Notice::HandsOver { .. } => "group: a leader handed over",
        Notice::Outranked { .. } => "group: stood above a term that a peer remembered",
        Notice::Lags(_) => "group: a follower auditioned",
        Notice::LogLost => "group: a running node found its log damaged",
        Notice::Out(_) => "group: two nodes went on as a pair",
        Notice::In(_) => "group: a pair took the third node back",
        Notice::Retired(_) => "group: a node was retired",
        _ => return None,
    })
}
