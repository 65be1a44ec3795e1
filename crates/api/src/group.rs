//! A member that is a group of three nodes, as one of them sees it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct GroupStatus {
    /// The name of the node that answers, and its role.
    pub node: String,
    pub role: NodeRole,
    /// Rises with each election.
    pub term: u64,
    /// Whether the group would go on saving if any one node failed now.
    pub has_slack: bool,
    /// Whether a node has had no sound reply from the member's watchtower for some seconds.
    #[serde(default)]
    pub is_tower_out: bool,
    /// The two nodes that have gone on without the third, so that either can restart. Else empty.
    #[serde(default)]
    pub pair: Vec<String>,
    /// By name, with the one that answers.
    pub nodes: Vec<GroupNode>,
    pub retired: Vec<String>,
}

impl GroupStatus {
    pub fn is_leaderless(&self) -> bool {
        self.nodes.iter().all(|node| node.role != NodeRole::Leader)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct GroupNode {
    pub name: String,
    pub role: NodeRole,
    /// How many certified rounds it is behind the best node. None if it is unreachable.
    pub lag_rounds: Option<u64>,
    pub trouble: Option<NodeTrouble>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// Has yet to hear from both other nodes since it started, or from its partner in a pair.
    Starting,
    /// Has no leader, or has yet to catch up with it.
    Joining,
    Follower,
    Leader,
    Retired,
    /// The node that answers has no link to it.
    Unreachable,
}

impl NodeRole {
    pub const ALL: [Self; 6] = [
        Self::Starting,
        Self::Joining,
        Self::Follower,
        Self::Leader,
        Self::Retired,
        Self::Unreachable,
    ];

    /// As in JSON.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// Why a node would make a poor leader, or the group could not rely on it.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    thiserror::Error,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NodeTrouble {
    #[error("it is stopping")]
    Stopping,
    #[error("it has stopped signing")]
    Halted,
    #[error("its disk is slow")]
    SlowDisk,
    #[error("its state is not yet current")]
    CatchingUp,
    #[error("the main ledger is not answering it")]
    NoLedger,
    #[error("two nodes run under this name")]
    Twin,
    #[error("it has no link to one of the two others")]
    NoLink,
    #[error("it has no path to a peer that only its leader reaches")]
    NoPeer,
    #[error("it is filling in history that only one other node has")]
    FillingIn,
    #[error("its link or its processor is slow")]
    Slow,
}

impl NodeTrouble {
    pub fn is_slowness(self) -> bool {
        matches!(self, Self::SlowDisk | Self::Slow)
    }

    /// Whether it would do as the leader for want of a better one.
    pub fn can_lead(self) -> bool {
        !matches!(self, Self::Stopping | Self::Halted)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    pub node: String,
}
