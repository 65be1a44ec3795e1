//! One account's entries: which are free, which are reserved, and when to split or merge.
//!
//! Each transfer spends only saved entries of its own, so none depends on another or conflicts
//! with it. What the purse knows comes from the member. Only [`Held`] is journaled.

use std::collections::{BTreeSet, HashMap, HashSet};

use headwater_client::api::Unspent;
use headwater_client::wallet::{select_coins, total};
use headwater_format::EntryId;
use headwater_format::limits::MAX_INPUTS;

use super::held::Held;

/// Change is split while fewer free entries than this could each pay a like amount.
const SPARE_ENTRIES: usize = 32;
const MAX_PIECES: u64 = 16;
/// A piece is good for at least this many like payments.
const PAYMENTS_PER_PIECE: u64 = 4;
/// Bounds what a stall can split an account into.
const MAX_RETURNING: usize = 4096;
/// Past this many free entries, the smallest are merged.
const MAX_FREE: usize = 1024;

/// An account's entries, as a member listed them.
pub struct Listing {
    pub entries: Vec<Unspent>,
    /// False if there were too many, and these are the oldest.
    pub is_complete: bool,
}

#[derive(Default)]
pub struct Purse {
    pub held: Held,
    /// Money from outside, each with its amount and the last tag at the time. An older journal does
    /// not hold it, so it is spent only once a later merge has moved an entry that such a journal does.
    arrived: HashMap<EntryId, (u64, u64)>,
    arrived_total: u128,
    /// Until the account has caught up, `held` is evidence, and listings do not correct it.
    is_trusted: bool,
    /// By amount.
    free: BTreeSet<(u64, EntryId)>,
    free_total: u128,
    reserved: HashSet<EntryId>,
    /// The change of open transfers, each with the tag of its flight.
    returning: HashMap<EntryId, u64>,
    returning_total: u128,
    /// While a listing is under way: the entries whose news may be later than it.
    newer: Option<HashSet<EntryId>>,
    listings_begun: u64,
    /// The number of the last complete listing.
    listed: u64,
    /// Until that listing, money may have come back unseen.
    unsure_until: u64,
}

impl Purse {
    pub fn new(held: Held) -> Self {
        Self { held, ..Self::default() }
    }

    pub fn trust(&mut self, last_tag: u64) {
        (self.is_trusted, self.unsure_until) = (true, self.next_listing());
        // The change of a transfer that was saved long ago may be gone. The next listing shows.
        self.free.clear();
        self.free_total = 0;
        for (id, (_, since)) in &mut self.arrived {
            self.held.insert(*id);
            *since = last_tag;
        }
    }

    pub fn distrust(&mut self) {
        self.is_trusted = false;
    }

    /// What is left once all open transfers are saved.
    pub fn worth(&self) -> u128 {
        self.free_total + self.returning_total + self.arrived_total
    }

    pub fn free_entries(&self) -> usize {
        self.free.len()
    }

    /// Free entries that cover `amount` in one transfer. The largest go first, which evens them out.
    pub fn select(&self, amount: u64) -> Option<Vec<Unspent>> {
        if self.free_total < amount.into() {
            return None;
        }
        let count = if self.largest().next()?.amount > amount { 1 } else { MAX_INPUTS };
        select_coins(self.largest().take(count).collect(), amount.into())
    }

    /// How to split the change of paying `amount` with `coins`: all pieces but the last.
    pub fn pieces(&self, coins: &[Unspent], amount: u64) -> impl Iterator<Item = u64> + use<> {
        let change = u64::try_from(total(coins) - u128::from(amount)).unwrap_or(0);
        let has_spares = self.largest().nth(SPARE_ENTRIES).is_some_and(|coin| coin.amount > amount);
        let count = match has_spares || self.returning.len() >= MAX_RETURNING {
            true => 1,
            false => (change / amount / PAYMENTS_PER_PIECE).clamp(1, MAX_PIECES),
        };
        (1..count).map(move |_| change / count)
    }

    /// What to merge if the free entries cover `amount`, but too many of them are needed.
    pub fn merge_for(&self, amount: u64) -> Option<Vec<Unspent>> {
        (self.free_total >= amount.into()).then(|| self.largest().take(MAX_INPUTS).collect())
    }

    pub fn surplus(&self) -> Option<Vec<Unspent>> {
        (self.free.len() > MAX_FREE).then(|| self.largest().rev().take(MAX_INPUTS).collect())
    }

    pub fn smallest(&self) -> Option<Unspent> {
        self.largest().next_back()
    }

    pub fn has_arrivals(&self) -> bool {
        !self.arrived.is_empty()
    }

    /// The merge with this tag is saved.
    pub fn admit_arrivals_before(&mut self, tag: u64) {
        let due = self.arrived.extract_if(|_, (_, since)| self.is_trusted && *since < tag);
        let due: Vec<_> = due.map(|(id, (amount, _))| Unspent { id, amount }).collect();
        self.arrived_total -= total(&due);
        self.receive(&due);
    }

    pub fn take(&mut self, coins: &[Unspent]) {
        for coin in coins {
            if self.free.remove(&(coin.amount, coin.id)) {
                self.free_total -= u128::from(coin.amount);
            } else if self.arrived.remove(&coin.id).is_some() {
                self.arrived_total -= u128::from(coin.amount);
            }
        }
    }

    pub fn reserve(&mut self, inputs: &[EntryId]) {
        self.reserved.extend(inputs);
    }

    /// Only a later listing can make them free again.
    pub fn release(&mut self, inputs: &[EntryId], may_be_unspent: bool) {
        for input in inputs {
            self.reserved.remove(input);
        }
        if let Some(newer) = &mut self.newer {
            newer.extend(inputs);
        }
        if may_be_unspent {
            self.unsure_until = self.next_listing();
        }
    }

    pub fn expect(&mut self, change: &[Unspent], tag: u64) {
        self.returning.extend(change.iter().map(|coin| (coin.id, tag)));
        self.returning_total += total(change);
    }

    pub fn is_expected(&self, id: &EntryId) -> bool {
        self.returning.contains_key(id)
    }

    pub fn stop_expecting(&mut self, change: &[Unspent]) {
        for coin in change {
            self.returning.remove(&coin.id);
        }
        self.returning_total -= total(change);
    }

    /// A transfer of the wallet's is saved. Change of what was not held comes in as others' money does.
    pub fn exchange(&mut self, inputs: &[EntryId], change: &[Unspent]) {
        self.release(inputs, false);
        if self.held.remove(inputs) {
            change.iter().for_each(|coin| self.held.insert(coin.id));
            self.receive(change);
        } else {
            self.unsure_until = self.next_listing();
        }
    }

    fn receive(&mut self, change: &[Unspent]) {
        for coin in change {
            if self.free.insert((coin.amount, coin.id)) {
                self.free_total += u128::from(coin.amount);
            }
        }
        if let Some(newer) = &mut self.newer {
            newer.extend(change.iter().map(|coin| coin.id));
        }
    }

    /// The number of the first listing that will see all that is saved by now.
    pub fn next_listing(&self) -> u64 {
        self.listings_begun + 1
    }

    /// Whether [`Self::worth`] counts all that was saved before listing number `since` began.
    pub fn is_sure(&self, since: u64) -> bool {
        self.listed >= since.max(self.unsure_until)
    }

    /// False if one is under way.
    pub fn begin_listing(&mut self) -> bool {
        let may_begin = self.newer.is_none();
        self.listings_begun += u64::from(may_begin);
        self.newer.get_or_insert_default();
        may_begin
    }

    pub fn abandon_listing(&mut self) {
        self.newer = None;
    }

    /// Takes in new money, and forgets what another holder of a key spent. Returns the tags of the
    /// flights whose change is listed, which proves them saved.
    pub fn finish_listing(&mut self, listing: &Listing, last_tag: u64) -> Vec<u64> {
        let Some(newer) = self.newer.take() else { return Vec::new() };
        let listed: HashSet<_> = listing.entries.iter().map(|entry| entry.id).collect();
        self.held.pass_to_heirs(|id| {
            listed.contains(id) && !self.returning.contains_key(id) && !newer.contains(id)
        });
        let is_busy = |id: &EntryId| newer.contains(id) || self.reserved.contains(id);
        if listing.is_complete {
            self.free.retain(|(_, id)| newer.contains(id));
            self.arrived.retain(|id, _| listed.contains(id));
            self.held.retain(|id| !self.is_trusted || listed.contains(id) || is_busy(id));
            self.listed = self.listings_begun;
        }
        let (mut saved, mut has_own) = (Vec::new(), !self.free.is_empty());
        for &Unspent { id, amount } in &listing.entries {
            if self.arrived.contains_key(&id) {
                continue;
            }
            if let Some(tag) = self.returning.get(&id) {
                saved.push(*tag);
            } else if !is_busy(&id) && self.held.contains(&id) {
                self.free.insert((amount, id));
            } else if !is_busy(&id) {
                self.arrived.insert(id, (amount, last_tag));
                if self.is_trusted {
                    self.held.insert(id);
                }
                continue;
            }
            has_own = true;
        }
        self.free_total = self.free.iter().map(|(amount, _)| u128::from(*amount)).sum();
        self.arrived_total = self.arrived.values().map(|(amount, _)| u128::from(*amount)).sum();
        // With all its own entries gone, every older journal already looks out of date.
        if (listing.is_complete && !has_own) || self.held.count() == self.arrived.len() {
            self.admit_arrivals_before(u64::MAX);
        }
        saved
    }

    fn largest(&self) -> impl DoubleEndedIterator<Item = Unspent> {
        self.free.iter().rev().map(|&(amount, id)| Unspent { id, amount })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn coin(amount: u8) -> Unspent {
        Unspent { id: EntryId([amount; 32]), amount: amount.into() }
    }

    fn listing(amounts: &[u8]) -> Listing {
        Listing { entries: amounts.iter().copied().map(coin).collect(), is_complete: true }
    }

    fn holding(amounts: &[u8]) -> Purse {
        let mut purse = Purse::default();
        purse.trust(0);
        purse.begin_listing();
        purse.finish_listing(&listing(amounts), 0);
        purse
    }

    #[test]
    fn a_slow_listing_neither_revives_spent_entries_nor_drops_new_change() {
        let mut purse = holding(&[100, 50, 7]);
        assert!(purse.begin_listing());
        let coins = purse.select(10).unwrap();
        purse.take(&coins);
        purse.reserve(&[coins[0].id]);
        purse.exchange(&[coins[0].id], &[coin(90)]);
        // 7 was spent with the owner's key, and 1 came in.
        purse.finish_listing(&listing(&[100, 50, 1]), 0);
        assert_eq!((purse.free_entries(), purse.worth()), (2, 141));
        purse.admit_arrivals_before(1);
        assert_eq!(purse.largest().collect::<Vec<_>>(), [coin(90), coin(50), coin(1)]);
        assert_eq!(purse.worth(), 141);
    }

    #[test]
    fn inputs_of_a_dead_transfer_count_as_unseen_until_a_later_listing() {
        let mut purse = holding(&[100]);
        purse.take(&[coin(100)]);
        purse.reserve(&[coin(100).id]);
        purse.begin_listing();
        purse.release(&[coin(100).id], true);
        purse.finish_listing(&listing(&[100]), 0);
        assert_eq!((purse.worth(), purse.is_sure(1)), (0, false));
        purse.begin_listing();
        purse.finish_listing(&listing(&[100]), 0);
        assert_eq!((purse.worth(), purse.is_sure(1)), (100, true));
    }
}
