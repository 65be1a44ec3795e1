//! The rule for a node that starts. It cannot tell an old or empty disk from a current one, and so
//! may have voted, or acknowledged entries, in ways that it does not remember.
//!
//! Whatever it did, it did together with one of the two others. So it asks both.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

use crate::consensus::Position;

/// How far a node has got. It tells another on each new link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub term: u64,
    pub position: Position,
}

/// The best of the three logs. A node votes for none that is behind it, not even its own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Floor(Position);

impl Floor {
    pub fn admits(self, log: Position) -> bool {
        log >= self.0 || mutant("vote-for-a-shorter-log")
    }
}

/// The last term in which this node must not vote, and its floor. None until all have answered.
///
/// Each answer must come from a link made since this node started. A newer one replaces it, or the
/// floor could name an entry that was never synced, and that no node has any more.
pub fn terms_of_entry(own: Standing, others: &[Option<Standing>]) -> Option<(u64, Floor)> {
    let heard = others.iter().flatten();
    let needed = if mutant("start-on-one-answer") { 1 } else { others.len() };
    let all = heard.clone().chain([&own]);
    let term = all.clone().map(|standing| standing.term).max()?;
    let floor = all.map(|standing| standing.position).max()?;
    let term = if mutant("start-in-own-term") { own.term } else { term };
    (heard.count() >= needed).then_some((term, Floor(floor)))
}
