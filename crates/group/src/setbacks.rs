//! How far each of the two other nodes has had its log on disk, and whether it has come back with less.
//!
//! A volume that was put back to a snapshot passes for the node's own. Only a mate can tell.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_head::CloseHold;

use crate::health::Health;
use crate::pair::NodeId;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Mark {
    node: NodeId,
    synced: u64,
    /// Until it has had a leader. It may fetch up to the mark before that, and still lack later rounds.
    is_set_back: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Setbacks([Mark; 2]);

impl Setbacks {
    /// `other` has the second seat, and keeps its mark if `node` is new.
    pub fn on_health(&mut self, node: NodeId, other: Option<NodeId>, health: &Health) {
        let known = self.0.iter().position(|it| it.node == node);
        let mark = &mut self.0[known.unwrap_or(usize::from(Some(self.0[0].node) == other))];
        // One that doubts its own data says when that ends, which this node may be away for.
        if known.is_none() || health.close_hold == Some(CloseHold::Unvouched) {
            *mark = Mark { node, ..Mark::default() };
        }
        mark.is_set_back =
            health.synced < mark.synced || (mark.is_set_back && !health.has_leader());
        mark.synced = mark.synced.max(health.synced);
    }

    pub fn nodes(&self) -> [Option<NodeId>; 2] {
        self.0.map(|it| it.is_set_back.then_some(it.node))
    }
}
