//! An address's unspent entries, by the transfers that its feed has shown.
//!
//! The shell proves each of those, so a member can only leave some out. One that it leaves out
//! either made an entry that turns up with no origin, or spent one that then stays here.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::EntryId;

use crate::Coin;

/// As of its bookmark's cursor.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    /// Each with its amount, and the snapshot that made it.
    unspent: BTreeMap<EntryId, (u64, u64)>,
    /// A listing that had all [held](crate::Bookmark::held) entries, until the feed shows them spent.
    pub awaited: BTreeMap<EntryId, u64>,
    /// What is left of the entries that it had when it began to move to a new address.
    pub unmoved: BTreeSet<EntryId>,
    /// The cursor at which it began, or None for the head's start.
    pub start: Option<String>,
    /// How late the history reaches that was stepped over since the last audit.
    pub skipped_until_ms: Option<u64>,
    /// Every round is read, so nothing can be left out.
    pub is_whole: bool,
    /// Rounds up to here are counted already, and are read again for a spend that was left out.
    pub counted_through: u64,
    /// It has passed an audit as a former address.
    pub is_closed: bool,
    /// Its successor's feed has shown money that was moved from here.
    pub was_moved: bool,
}

impl Tally {
    pub fn add(&mut self, coin: Coin, snapshot: u64) {
        self.unspent.entry(coin.id).or_insert((0, snapshot)).0 += coin.amount;
    }

    /// Returns how much those that it knows were worth.
    pub fn spend(&mut self, inputs: &[EntryId]) -> u128 {
        let worth = |input| {
            self.unmoved.remove(input);
            let awaited = self.awaited.remove(input);
            self.unspent.remove(input).map(|(amount, _)| amount).or(awaited).map(u128::from)
        };
        inputs.iter().filter_map(worth).sum()
    }

    pub fn has(&self, entry: &EntryId) -> bool {
        self.unspent.contains_key(entry)
    }

    pub fn unspent(&self) -> impl Iterator<Item = &EntryId> {
        self.unspent.keys()
    }

    /// A former address gets no sweep, so its move stands for one.
    pub fn note_move(&mut self) {
        self.unmoved = self.unspent().copied().collect();
    }

    /// The snapshot of the oldest entry.
    pub fn oldest(&self) -> Option<u64> {
        self.unspent.values().map(|(_, snapshot)| *snapshot).min()
    }

    /// The same among those that were made after `snapshot`.
    pub fn oldest_after(&self, snapshot: u64) -> Option<u64> {
        self.unspent.values().map(|(_, made)| *made).filter(|it| *it > snapshot).min()
    }

    pub fn restart(&mut self, start: Option<String>) {
        self.unspent.clear();
        (self.start, self.counted_through) = (start, 0);
    }
}
