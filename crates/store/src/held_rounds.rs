//! Proofs of what has just been saved, made from memory alone.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use headwater_format::{HeldRounds, Hold, RoundIds, TransferId};

use crate::Database;

/// An answer leaves within a few rounds of its holds.
const MOST_SETS: usize = 32;

/// The newest full sets of holds that are durable, each with the snapshot that it shows saved.
#[derive(Default)]
pub(crate) struct HoldSets(VecDeque<(u64, Arc<[Hold]>)>);

impl HoldSets {
    pub fn push(&mut self, holds: Vec<Hold>) {
        let saved = holds.iter().map(|hold| hold.number).min().unwrap_or(0);
        self.0.retain(|(earlier, _)| *earlier < saved);
        if self.0.len() == MOST_SETS {
            self.0.pop_front();
        }
        self.0.push_back((saved, holds.into()));
    }

    /// The oldest, as the member may not have told anyone of a later one.
    fn covering(&self, snapshot: u64) -> Option<Arc<[Hold]>> {
        self.0.iter().find(|(saved, _)| *saved >= snapshot).map(|(_, holds)| holds.clone())
    }
}

impl Database {
    /// For snapshots that the member has called saved. It never waits for the disk, so it may lack
    /// the first few, or be None.
    pub fn held_rounds(&self, snapshots: RangeInclusive<u64>) -> Option<HeldRounds> {
        let last = *snapshots.end();
        let holds = self.catalog().hold_sets.covering(last)?;
        let highest = holds.iter().map(|hold| hold.number).max()?;
        let later = (last + 1..=highest).map(|number| self.recent_round(number));
        let later = later.collect::<Option<Vec<_>>>()?;
        let at_hand = snapshots.rev().map_while(|number| self.recent_round(number));
        let mut rounds = Vec::from_iter(at_hand.map(|round| RoundIds {
            header: round.header.clone(),
            ids: round.results.applied_ids().iter().map(|id| TransferId(id.0)).collect(),
        }));
        rounds.reverse();
        let later = Vec::from_iter(later.iter().map(|round| &round.header));
        (!rounds.is_empty()).then(|| HeldRounds::new(rounds, &later, holds.to_vec()))
    }
}
