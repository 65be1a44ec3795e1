//! The rule for two nodes that go on without the third, so that either can restart without it.
//!
//! A node that starts must hear from whomever it may have acted with. While two nodes are a pair,
//! each acts only with the other. Every log says whether they are, so the later log has the last word.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::hash_of;
use headwater_mutants::mutant;

/// Stands for a node's name.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    pub fn of(name: &str) -> Self {
        let hash = hash_of("node name", &name);
        Self(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")))
    }
}

/// Each step is an entry of the log. The third node does not count at any of them, so each is
/// committed only once both have synced it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// The other of the two may not know yet, and may still act with the third.
    Forming,
    Formed,
    /// The other of the two may already act with the third again.
    Ending,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Pair {
    pub nodes: [NodeId; 2],
    pub step: Step,
}

impl Pair {
    /// What a leader's log should say next, if `now` is what it says. A pair forms of `two`.
    pub fn next(
        now: Option<Self>,
        is_committed: bool,
        is_third_away: bool,
        two: Option<[NodeId; 2]>,
    ) -> Option<Self> {
        let Some(pair) = now else {
            return two.filter(|_| is_third_away).map(|nodes| Self { nodes, step: Step::Forming });
        };
        let step = match pair.step {
            Step::Forming if is_committed || mutant("pair-on-one-sync") => Step::Formed,
            Step::Formed if !is_third_away => Step::Ending,
            Step::Ending if is_committed || mutant("end-pair-on-one-sync") => return None,
            step => step,
        };
        Some(Self { step, ..pair })
    }

    /// Whether `me` must neither count what `other` says nor vote for it.
    pub fn shuts_out(self, me: NodeId, other: NodeId) -> bool {
        self.nodes.contains(&me) && !self.nodes.contains(&other) && !mutant("count-the-third")
    }

    /// Whether `other` knows of all that `me` can have done.
    pub(crate) fn vouches(self, me: NodeId, other: NodeId) -> bool {
        let is_formed = self.step == Step::Formed || mutant("start-in-an-unformed-pair");
        is_formed && self.nodes.contains(&me) && self.nodes.contains(&other)
    }
}
