//! The feed of payments. The index leads to a party's slices, so others' traffic costs it nothing.

use headwater_format::{AppliedTransfer, PublicKey};

use crate::history::Key;
use crate::movement::Walk;
use crate::scan::{Bounds, Sieve};
use crate::{Cursor, Database, HistoryError, Horizon, Movement, Party};

const MAX_MOVEMENTS: usize = 10_000;
const WORK_TRANSFERS: usize = 50_000;
/// So few, that readers who are behind together take turns at the front, and share what it reads.
const OLD_READS: u64 = 6;
/// A movement weighs one, and one more for each item that it lists.
const MAX_WEIGHT: usize = 100_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payments {
    pub movements: Vec<Movement>,
    /// Where the next call starts. It moves on even if nothing was found.
    pub next: Cursor,
    /// Nothing is left to read until another snapshot is saved.
    pub caught_up: bool,
}

impl Database {
    /// At most `limit` of the party's movements at or after `from`, up to snapshot `at.saved`. A
    /// page ends before any hole in history, and one that would start in a hole is an error.
    pub fn payments(
        &self,
        party: Party,
        from: Cursor,
        limit: usize,
        at: Horizon,
    ) -> Result<Payments, HistoryError> {
        self.payments_within(u64::MAX, party, from, limit, at)
    }

    /// Likewise, but it ends soon if it has to read the disk.
    pub fn turn_of_payments(
        &self,
        party: Party,
        from: Cursor,
        limit: usize,
        at: Horizon,
    ) -> Result<Payments, HistoryError> {
        self.payments_within(OLD_READS, party, from, limit, at)
    }

    fn payments_within(
        &self,
        old_reads: u64,
        party: Party,
        from: Cursor,
        limit: usize,
        at: Horizon,
    ) -> Result<Payments, HistoryError> {
        let items = limit.clamp(1, MAX_MOVEMENTS);
        let bounds = Bounds { items, weight: MAX_WEIGHT, work: WORK_TRANSFERS, old_reads };
        let (movements, next) = self.scan(party, from, bounds, at)?;
        Ok(Payments { movements, next, caught_up: next.snapshot > at.saved })
    }
}

impl Sieve for Party {
    type Item = Movement;

    fn keys(&self) -> Vec<Key> {
        match *self {
            Self::Address(address) => vec![Key::Address(address)],
            Self::Account(account) => vec![Key::Address(account), Key::SubAccounts(account)],
            Self::Owner(owner) => vec![Key::Owner(owner)],
            Self::Everyone => Vec::new(),
        }
    }

    fn telltale(&self) -> Option<PublicKey> {
        match *self {
            Self::Address(it) | Self::Account(it) => Some(it.account.unwrap_or(it.owner)),
            Self::Owner(owner) => Some(owner),
            Self::Everyone => None,
        }
    }

    fn sift(
        &mut self,
        mut walk: Walk,
        is_first_slice: bool,
        transfers: Vec<AppliedTransfer>,
    ) -> Vec<(Cursor, Movement)> {
        let mut movements = if is_first_slice { walk.deposits(*self) } else { Vec::new() };
        movements.extend(transfers.iter().flat_map(|applied| walk.transfer(*self, applied)));
        movements.into_iter().map(|movement| (movement.cursor, movement)).collect()
    }

    fn weight(movement: &Movement) -> usize {
        1 + movement.kind.listed()
    }
}
