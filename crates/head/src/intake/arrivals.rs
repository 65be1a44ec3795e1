//! When the restored chunks became `pending`, which tells whether rounds that this member never saw
//! can have run them.
//!
//! No round is certified without this member. So if the newest is older than a chunk, no copy of this
//! log has offered that chunk, whatever the folder looks like.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::Hash;
use headwater_store::{Moment, Summary};

pub(super) struct Arrivals {
    /// Those that no lost disk can have answered, unless this log is an unnoticed copy.
    since_doubt: Option<BTreeSet<Hash>>,
    moments: BTreeMap<Hash, Moment>,
}

impl Arrivals {
    pub fn of(facts: &Summary) -> Self {
        Self {
            since_doubt: facts.pending_since_doubt.clone().map(BTreeSet::from_iter),
            moments: facts.pending_at.iter().copied().collect(),
        }
    }

    /// Whether the log had it before it was found to be damaged, or perhaps a copy.
    pub fn is_doubted(&self, chunk: &Hash) -> bool {
        self.since_doubt.as_ref().is_some_and(|since| !since.contains(chunk))
    }

    /// Whether the chunk came after that moment. Either the height or the time can be wrong, so they
    /// count only if they agree.
    pub fn is_after(&self, chunk: &Hash, moment: Moment) -> bool {
        let order = self.moments.get(chunk).and_then(|at| {
            let by_height = at.final_height.cmp(&moment.final_height);
            (by_height.is_ne() && by_height == at.clock_ms.cmp(&moment.clock_ms))
                .then_some(by_height)
        });
        let is_since_doubt = self.since_doubt.as_ref().is_some_and(|since| since.contains(chunk));
        order.map_or(is_since_doubt, |order| order.is_gt())
    }
}
