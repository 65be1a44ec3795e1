//! What must be true of a group whenever one of its nodes speaks for it.

use headwater_format::Hash;
use headwater_group::{Core, Notice, Replica};
use headwater_head::{LinkId, NodeRole, Status};

use crate::Verdict;
use crate::node::Node;
use crate::world::World;

/// A disk that was slow counts as such for half of this.
const LEVELLING_US: u64 = 60_000_000;
/// A group's node follows up on `pending` for this long with no leader.
const LONGEST_ALONE_US: u64 = 30_000_000;

impl World {
    /// Whether the member that `node` belongs to neither lies nor has lost data.
    pub(crate) fn is_member_intact(&self, node: usize) -> bool {
        self.group_of(node).map_or(self.nodes[node].is_intact(), |group| !group.has_lost_data)
    }

    /// Whether the member has this: a lone one on its disk, and a group on a majority. A node that
    /// has lost data counts, as it may have had it.
    pub(crate) fn is_kept(&self, node: usize, has_it: impl Fn(&Node) -> bool) -> bool {
        let Some(group) = self.group_of(node) else { return has_it(&self.nodes[node]) };
        let counts =
            |node: &&usize| self.nodes[**node].has_lost_data || has_it(&self.nodes[**node]);
        group.has_lost_data || group.nodes.iter().filter(counts).count() >= 2
    }

    /// The highest header that the member is known to have signed.
    pub(crate) fn signed_by(&self, node: usize) -> u64 {
        let signed = self.group_of(node).map_or(&self.nodes[node].signed, |group| &group.signed);
        signed.last_key_value().map_or(0, |(number, _)| *number)
    }

    pub(crate) fn check_group_signature(
        &mut self,
        node: usize,
        number: u64,
        hash: Hash,
    ) -> Verdict {
        let Some(group) = self.group_mut(node).filter(|it| !it.has_lost_data) else {
            return Ok(());
        };
        let is_only = group.signed.insert(number, hash).is_none_or(|it| it == hash);
        require!(P1, is_only, "the group of node {node} signed two headers numbered {number}");
        let has_it = |it: &Node| {
            it.logged.get(&number) == Some(&hash)
                || it.durable_best >= number
                || self.has_chosen(it, hash)
        };
        require!(P1, self.is_kept(node, has_it), "node {node} signed {number} with no majority");
        Ok(())
    }

    /// A leader has greeted a peer, so no later one can have begun before that link was made.
    pub(crate) fn check_greeting(&self, node: usize, link: LinkId) -> Verdict {
        let Some(group) = self.group_of(node) else { return Ok(()) };
        let term = self.nodes[node].incarnation().and_then(|it| it.term);
        let next = term.and_then(|term| group.led_since_us.range(term + 1..).next());
        if let Some(((later, since_us), made_us)) = next.zip(self.network.made_us(link)) {
            require!(P1, made_us <= *since_us, "node {node} greeted a peer in term {later}");
        }
        Ok(())
    }

    pub(super) fn on_group_notice(&mut self, node: usize, notice: &Notice) -> Verdict {
        let now_us = self.now_us();
        if let (&Notice::Leads { term }, Some(group)) = (notice, self.group_mut(node)) {
            let is_first = group.led_since_us.insert(term, now_us).is_none();
            require!(P1, is_first, "term {term} has had two leaders");
        }
        Ok(())
    }

    /// Called in each block.
    pub(super) fn note_leader(&mut self, node: usize) {
        let serves = |&leader: &usize| {
            let is_linked = leader == node
                || (self.nodes[node].link_to(leader).is_some()
                    && self.nodes[leader].link_to(node).is_some());
            let takes_calls = self.replica(leader).is_some_and(Replica::takes_calls);
            is_linked && takes_calls && self.has_path(node, leader) && !self.nodes[node].paused
        };
        let (is_served, now_us) = (self.machines(node).iter().any(serves), self.now_us());
        if let Some(group) = self.group_mut(node).filter(|_| is_served) {
            let times = group.served_us.entry(node).or_default();
            // One block alone may have found a link that had yet to carry anything.
            *times = [if times[1] + 1_500_000 > now_us { times[1] } else { times[0] }, now_us];
        }
    }

    /// Whether this node of a group has nobody left to ask how a transfer has ended. It had a
    /// leader after `sent_us`, even if no block shows that.
    pub(crate) fn is_left_alone(&self, node: usize, sent_us: u64) -> bool {
        let Some(group) = self.group_of(node) else { return false };
        let served_us = group.served_us.get(&node).map_or(0, |times| times[0]);
        self.replica(node).is_some_and(|it| it.role() == NodeRole::Retired)
            || served_us.max(sent_us) + LONGEST_ALONE_US <= self.now_us()
    }

    fn replica(&self, node: usize) -> Option<&Replica> {
        let Core::Grouped(replica) = &self.nodes[node].process.as_ref()?.core else { return None };
        Some(replica)
    }

    /// Once all is healed, each node of a group keeps up, though the head saves without one.
    pub fn require_level_groups(&mut self, head: usize) -> Verdict {
        let (saved, limit_us) = (self.heads[head].model.saved, self.now_us() + LEVELLING_US);
        let nodes: Vec<_> = self.heads[head].groups.values().flat_map(|it| it.nodes).collect();
        for node in nodes {
            while !self.heads[head].may_close {
                let status = self.status(node)?;
                let has_slack = |it: &Status| it.group.as_ref().is_some_and(|it| it.has_slack);
                if status.as_ref().is_some_and(|it| it.saved >= saved && has_slack(it)) {
                    break;
                }
                require!(Progress, self.now_us() < limit_us, "node {node} lags: {status:?}");
                self.run_blocks(1)?;
            }
        }
        Ok(())
    }
}
