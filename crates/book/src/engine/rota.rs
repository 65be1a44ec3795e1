//! The order in which withdrawals get the head's few places. Addresses take turns, so that one
//! customer's backlog holds up nobody else. This is fair queueing, with turns for its clock.

use std::collections::BTreeSet;

use headwater_format::Address;
use headwater_format::limits::MAX_LISTED;
use headwater_mutants::mutant;

use crate::Task;

/// A bulk withdrawal counts for 1, as so many of them share a place.
const ONE_PLACE: u64 = MAX_LISTED as u64;

#[derive(Default)]
pub struct Rota {
    /// The turn of each pending withdrawal.
    waiting: BTreeSet<(Address, u64)>,
    /// The turn that payments have reached.
    served: u64,
}

fn withdrawer(task: &Task) -> Option<Address> {
    task.order.as_ref().filter(|order| order.output.to_main_ledger).map(|order| order.from)
}

fn share(task: &Task) -> u64 {
    if task.is_bulk { 1 } else { ONE_PLACE }
}

impl Rota {
    /// A newcomer's is after the present one, so that a stream of them cannot starve a backlog.
    pub fn next_turn(&self, task: &Task) -> u64 {
        let from = withdrawer(task).filter(|_| !mutant("wallet-withdraws-by-arrival"));
        let Some(from) = from else { return 0 };
        let last = self.waiting.range((from, 0)..=(from, u64::MAX)).next_back();
        last.map_or(0, |last| last.1 + share(task)).max(self.served + ONE_PLACE)
    }

    pub fn count(&mut self, task: &Task, turn: u64, is_in: bool) {
        match withdrawer(task) {
            Some(from) if is_in => _ = self.waiting.insert((from, turn)),
            Some(from) => _ = self.waiting.remove(&(from, turn)),
            None => {}
        }
    }

    /// A list takes along orders whose turn is far off, so each counts for no more than its share.
    pub fn note_paid(&mut self, task: &Task, turn: u64) {
        let most = if mutant("wallet-skips-turns") { turn } else { self.served + share(task) };
        self.served = self.served.max(turn.min(most));
    }
}
