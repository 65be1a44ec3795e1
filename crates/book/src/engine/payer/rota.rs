//! The order in which withdrawals get the head's few places. Addresses take turns, so that one
//! customer's backlog holds up nobody else. This is fair queueing, with turns for its clock.

use std::collections::BTreeMap;

use headwater_format::Address;
use headwater_format::limits::MAX_LISTED;
use headwater_mutants::mutant;

use crate::{IdHash, Task};

/// A bulk withdrawal counts for 1, as so many of them share a place.
const ONE_PLACE: u64 = MAX_LISTED as u64;

#[derive(Default)]
pub struct Rota {
    /// Each pending withdrawal by its turn, with its share.
    waiting: BTreeMap<(Address, u64), (IdHash, u64)>,
    /// The turn that payments have reached.
    served: u64,
    /// The height at which gaps were last looked for.
    checked_at: u64,
}

fn withdrawer(task: &Task) -> Option<Address> {
    task.order.as_ref().filter(|order| order.output.to_main_ledger).map(|order| order.from)
}

fn share(task: &Task) -> u64 {
    if task.is_bulk { 1 } else { ONE_PLACE }
}

impl Rota {
    pub fn next_turn(&self, task: &Task) -> u64 {
        let from = withdrawer(task).filter(|_| !mutant("wallet-withdraws-by-arrival"));
        let Some(from) = from else { return 0 };
        let last = self.waiting.range((from, 0)..=(from, u64::MAX)).next_back();
        self.turn_after(last.map(|(&(_, turn), _)| turn), share(task))
    }

    /// A newcomer's is after the present one, so that a stream of them cannot starve a backlog.
    fn turn_after(&self, last: Option<u64>, share: u64) -> u64 {
        last.map_or(0, |last| last + share).max(self.served + ONE_PLACE)
    }

    /// An order that ends unpaid leaves a gap, in which its address would get no place. These are the
    /// earlier turns that close all gaps, to be given in this order. It looks once a block.
    pub fn moves_up(&mut self, height: u64) -> Vec<(IdHash, u64)> {
        let is_due = std::mem::replace(&mut self.checked_at, height) != height;
        if !is_due || mutant("wallet-keeps-gaps-between-turns") {
            return Vec::new();
        }
        let (mut moves, mut last) = (Vec::new(), None);
        for (&(from, old), &(key, share)) in &self.waiting {
            let before = last.and_then(|(address, turn)| (address == from).then_some(turn));
            let turn = self.turn_after(before, share).min(old);
            moves.extend((turn < old).then_some((key, turn)));
            last = Some((from, turn));
        }
        moves
    }

    pub fn count(&mut self, task: &Task, turn: u64, is_in: bool) {
        match withdrawer(task) {
            Some(from) if is_in => _ = self.waiting.insert((from, turn), (task.key, share(task))),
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
