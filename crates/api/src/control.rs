//! What only an admin may ask.

use headwater_format::HeadId;
use serde::{Deserialize, Serialize};

/// An order with this header counts as given at that reading of the node's [`Clock`].
pub const GIVEN_HEADER: &str = "headwater-given";
/// The [`Clock::node`] of that reading. Any other node takes the order as undated.
pub const CLOCK_HEADER: &str = "headwater-clock";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clock {
    /// Unix time at the node.
    pub now_ms: u64,
    /// Its name in its group. Empty for a lone node.
    pub node: String,
}

/// Naming the head shows that the caller means to end this one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Confirmation {
    pub confirm: Option<HeadId>,
}

/// An operator's order to close the head.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CloseOrder {
    /// As in a [`Confirmation`].
    pub confirm: Option<HeadId>,
    /// The lowest snapshot to close on. A node that may lack the newest needs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub least_snapshot: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Postponement {
    pub blocks: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// What happens next, for people.
    pub message: String,
}
