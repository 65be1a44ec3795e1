//! What each node tells the others about itself.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::Rank;
use headwater_head::{CloseHold, CloseReason, NodeRole, NodeTrouble, Tip};

use crate::leaderless::Waited;
use crate::pair::NodeId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Health {
    pub role: NodeRole,
    pub term: u64,
    /// Why it would make a poor leader.
    pub trouble: Option<NodeTrouble>,
    /// By bit. A leader's: the peers that it may have no path to. A follower's: those of them
    /// that it has reached since.
    pub peers: u16,
    /// By bit: all peers that have answered it lately.
    pub paths: u16,
    /// The newest certified round that its state has run, and the newest on its disk.
    pub certified: u64,
    pub synced: u64,
    /// Of the certificate that it would contest with, which may be ahead of its log.
    pub best: Option<Rank>,
    /// It has for a while been able to take no entries, and with them no certificates.
    pub is_adrift: bool,
    /// It has all history from this round on, and whether it may yet get more.
    pub history_from: u64,
    pub is_filling_in: bool,
    /// It lacks history that only one of the others has, which may lie below a gap.
    pub lacks_single_copy: bool,
    /// Its disk has long synced nothing, so it cannot greet a node that starts.
    pub is_disk_hung: bool,
    /// Whether it has links to both others, and both have started.
    pub has_both_mates: bool,
    pub is_tower_out: bool,
    /// A release before 0.11.0 has started it, so its log takes no record about a stay.
    pub predates_stays: bool,
    /// By bit, in the order of the roster: the names under which it has met two nodes.
    pub twins: u8,
    /// What it has counted, while transfers want a leader and it has none.
    pub waited: Option<Waited>,
    /// The newest block, if it could send a close to the ledger.
    pub tip: Option<Tip>,
    pub close_hold: Option<CloseHold>,
    /// Its decision stands, though no leader may have it.
    pub closes_because: Option<CloseReason>,
    /// Since it started, by itself or through its mates.
    pub has_heard_peers: bool,
    /// The edition whose members it takes for the peers.
    pub seating: u32,
    /// The mates that may inherit that from this node alone.
    pub vouches_for: [Option<NodeId>; 2],
}

impl Health {
    /// Whether it differs in more than the numbers that move all the time.
    pub fn is_news_after(&self, earlier: &Self) -> bool {
        let Self { certified, synced, best, history_from, tip, .. } = *self;
        let waited = earlier.waited.map(|it| self.waited.unwrap_or(it));
        *self != Self { certified, synced, best, history_from, waited, tip, ..*earlier }
    }

    /// Whether it leads, or gets its leader's entries.
    pub fn has_leader(&self) -> bool {
        matches!(self.role, NodeRole::Leader | NodeRole::Follower)
    }

    /// Whether it can acknowledge entries, or is getting what it needs for that.
    pub fn may_acknowledge(&self) -> bool {
        let can_write = self.trouble != Some(NodeTrouble::Halted) && !self.is_disk_hung;
        self.has_leader() || (self.role == NodeRole::Joining && can_write)
    }

    /// The term in which it takes clients' calls. One that has halted is about to hand over.
    pub fn leads(&self) -> Option<u64> {
        let has_halted = self.trouble == Some(NodeTrouble::Halted);
        (self.role == NodeRole::Leader && !has_halted).then_some(self.term)
    }
}
