//! What each node tells the others about itself.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_head::{NodeRole, NodeTrouble};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Health {
    pub role: NodeRole,
    pub term: u64,
    /// Why it would make a poor leader.
    pub trouble: Option<NodeTrouble>,
    /// By bit. A leader's: the peers that it may have no path to. A follower's: those of them
    /// that it has reached.
    pub peers: u16,
    /// The newest certified round that its state has run, and the newest on its disk.
    pub certified: u64,
    pub synced: u64,
    /// Its disk has long synced nothing, so it cannot greet a node that starts.
    pub is_disk_hung: bool,
    /// Whether it has links to both others, and both have started.
    pub has_both_mates: bool,
    pub is_tower_out: bool,
    /// By bit, in the order of the roster: the names under which it has met two nodes.
    pub twins: u8,
}

impl Health {
    /// Whether it differs in more than the numbers that move with every round.
    pub fn is_news_after(&self, earlier: &Self) -> bool {
        *self != Self { certified: self.certified, synced: self.synced, ..*earlier }
    }

    /// The term in which it takes clients' calls. One that has halted is about to hand over.
    pub fn leads(&self) -> Option<u64> {
        let has_halted = self.trouble == Some(NodeTrouble::Halted);
        (self.role == NodeRole::Leader && !has_halted).then_some(self.term)
    }
}
