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
    /// The latest turn that has been paid.
    served: u64,
}

fn withdrawer(task: &Task) -> Option<Address> {
    task.order.as_ref().filter(|order| order.output.to_main_ledger).map(|order| order.from)
}

impl Rota {
    /// A newcomer's is after the present one, so that a stream of them cannot starve a backlog.
    pub fn next_turn(&self, task: &Task) -> u64 {
        let from = withdrawer(task).filter(|_| !mutant("wallet-withdraws-by-arrival"));
        let Some(from) = from else { return 0 };
        let last = self.waiting.range((from, 0)..=(from, u64::MAX)).next_back();
        let share = if task.is_bulk { 1 } else { ONE_PLACE };
        last.map_or(0, |last| last.1 + share).max(self.served + ONE_PLACE)
    }

    pub fn count(&mut self, task: &Task, turn: u64, is_in: bool) {
        match withdrawer(task) {
            Some(from) if is_in => _ = self.waiting.insert((from, turn)),
            Some(from) => _ = self.waiting.remove(&(from, turn)),
            None => {}
        }
    }

    pub fn note_paid(&mut self, turn: u64) {
        self.served = self.served.max(turn);
    }
}
