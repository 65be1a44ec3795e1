//! One account's entries since its sweep: which may be spent, and when to split or merge.
//!
//! Only saved entries are free. So a payment depends on the split that makes its entry, and on no other.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::EntryId;
use headwater_format::limits::MAX_INPUTS;

use crate::Coin;

/// Change is split while fewer free entries than this could each pay a like amount.
const SPARE_ENTRIES: usize = 32;
pub const MAX_PIECES: u64 = 16;
/// A piece is good for at least this many like payments.
const PAYMENTS_PER_PIECE: u64 = 4;
/// Bounds what a stall can split an account into.
const MAX_RETURNING: usize = 4096;
/// Past this many free entries, the smallest are merged.
const MAX_FREE: usize = 1024;

/// How an amount can be paid just now.
pub enum Plan {
    /// They leave change, unless it is all that the account has.
    Ready(Vec<Coin>),
    /// The free entries cover it, but one transfer cannot hold enough of them.
    MergeFirst(Vec<Coin>),
    /// Change or new money will cover it.
    Wait,
    TooLittle,
}

#[derive(Default)]
pub struct Purse {
    /// The sweep's unspent descendants, free or in an open transfer. Another wallet's sweep must
    /// spend them all.
    own: BTreeSet<EntryId>,
    /// By amount.
    free: BTreeSet<(u64, EntryId)>,
    free_total: u128,
    /// Money from outside. A wallet that has been replaced can see it too, so it is spent only
    /// together with an entry of `own`.
    arrived: BTreeMap<EntryId, u64>,
    arrived_total: u128,
    /// The change of open transfers.
    returning: usize,
    returning_total: u128,
}

pub fn total(coins: &[Coin]) -> u128 {
    coins.iter().map(|coin| u128::from(coin.amount)).sum()
}

impl Purse {
    /// What is left once all open transfers are saved.
    pub fn worth(&self) -> u128 {
        self.free_total + self.returning_total + self.arrived_total
    }

    pub fn free_entries(&self) -> usize {
        self.free.len()
    }

    pub fn own(&self) -> &BTreeSet<EntryId> {
        &self.own
    }

    pub fn has_arrivals(&self) -> bool {
        !self.arrived.is_empty()
    }

    /// The largest entries go first, which evens them out.
    pub fn plan(&self, amount: u64) -> Plan {
        let amount = u128::from(amount);
        if self.worth() < amount {
            return Plan::TooLittle;
        }
        if self.free_total < amount || (self.free_total == amount && self.worth() > amount) {
            return Plan::Wait;
        }
        let mut covered = 0;
        let is_needed = |coin: &Coin| {
            let before = covered;
            covered += u128::from(coin.amount);
            before <= amount
        };
        let coins: Vec<_> = self.largest().take(MAX_INPUTS).take_while(is_needed).collect();
        if total(&coins) > amount || coins.len() == self.free.len() {
            Plan::Ready(coins)
        } else {
            Plan::MergeFirst(coins)
        }
    }

    /// How many entries to make of the change from paying `amount`.
    pub fn pieces(&self, change: u64, amount: u64) -> u64 {
        let has_spares = self.largest().nth(SPARE_ENTRIES).is_some_and(|coin| coin.amount > amount);
        match has_spares || self.returning >= MAX_RETURNING {
            true => 1,
            false => (change / amount / PAYMENTS_PER_PIECE).clamp(1, MAX_PIECES),
        }
    }

    /// Whether the change of open transfers will do for `amount`, with no new money.
    pub fn needs_only_change(&self, amount: u64) -> bool {
        self.free_total + self.returning_total > u128::from(amount)
    }

    /// How many entries to make of a merge of new money. Each can take in more of what is waiting.
    pub fn pieces_of_merge(&self, amount: u64) -> usize {
        let merges = self.arrived.len() / (MAX_INPUTS - 1);
        let lacking = merges.min(MAX_FREE).saturating_sub(self.free.len() + self.returning);
        (1 + lacking as u64).min(MAX_PIECES).min(amount) as usize
    }

    pub fn surplus(&self) -> Option<Vec<Coin>> {
        (self.free.len() > MAX_FREE).then(|| self.largest().rev().take(MAX_INPUTS).collect())
    }

    pub fn largest(&self) -> impl DoubleEndedIterator<Item = Coin> {
        self.free.iter().rev().map(|&(amount, id)| Coin { id, amount })
    }

    pub fn arrivals(&self) -> impl Iterator<Item = Coin> {
        self.arrived.iter().map(|(&id, &amount)| Coin { id, amount })
    }

    /// A feed shows an entry in two parts if it is partly change.
    pub fn receive(&mut self, coin: Coin) {
        *self.arrived.entry(coin.id).or_default() += coin.amount;
        self.arrived_total += u128::from(coin.amount);
    }

    pub fn forget_arrival(&mut self, id: &EntryId) {
        self.arrived_total -= u128::from(self.arrived.remove(id).unwrap_or(0));
    }

    /// A transfer is signed.
    pub fn reserve(&mut self, inputs: &[Coin], change: &[Coin]) {
        for coin in inputs {
            if self.free.remove(&(coin.amount, coin.id)) {
                self.free_total -= u128::from(coin.amount);
            }
            self.forget_arrival(&coin.id);
            self.own.insert(coin.id);
        }
        self.returning += change.len();
        self.returning_total += total(change);
    }

    /// A transfer that was to give `expected` is saved, or else its cancellation is.
    pub fn exchange(&mut self, inputs: &[EntryId], expected: &[Coin], change: &[Coin]) {
        inputs
            .iter()
            .for_each(|input| assert!(self.own.remove(input), "an input was not reserved"));
        self.returning -= expected.len();
        self.returning_total -= total(expected);
        self.own.extend(change.iter().map(|coin| coin.id));
        self.free.extend(change.iter().map(|coin| (coin.amount, coin.id)));
        self.free_total += total(change);
    }
}
