//! A wallet's journal, and what can happen to it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use headwater_book::{Durable, Ending, Rows, Task, Written, order_log};

use super::gaps::Gaps;
use crate::dice::Dice;

pub type Table = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Default)]
pub struct Disk {
    rows: Table,
    /// The rows as of the last durable write, and each write since.
    synced: Table,
    unsynced: Vec<Table>,
    pub orders: Vec<u8>,
    /// When the head before settled. It has a file of its own, which outlasts damage to the rows.
    pub earlier_settled_ms: Option<u64>,
    /// What the checks remember of this journal: the ids that it has taken, and those it has called final.
    pub taken: BTreeSet<String>,
    pub ended: BTreeSet<String>,
    /// When each id became pending.
    pub taken_ms: BTreeMap<String, u64>,
    /// What its rows still have of those endings, and of the orders of the head before.
    pub told: BTreeMap<String, Ending>,
    pub inherited: BTreeSet<String>,
    /// What its rows lack, and what they could after a power cut.
    pub gaps: Gaps,
    pub unsynced_gaps: Gaps,
    /// A wallet has used it that does not list all accounts.
    pub is_narrow: bool,
    /// The sum of a cache that lacks nothing, once a wallet has run. No restart of the machine keeps it.
    pub seal: Option<Option<u128>>,
    pub writes: u64,
    /// After so many more writes one fails, and whether its rows are written all the same.
    pub failure: Option<(usize, bool)>,
}

impl Disk {
    pub fn with_seal(seal: Option<Option<u128>>) -> Self {
        Self { seal, ..Self::default() }
    }

    pub fn lose_power(&mut self, dice: &mut Dice) {
        let kept = dice.index(self.unsynced.len() + 1);
        if kept < self.unsynced.len() {
            self.told.clear();
            self.gaps = self.unsynced_gaps.clone();
        }
        self.synced.extend(self.unsynced.drain(..).take(kept).flatten());
        self.rows = self.synced.clone();
        self.seal = self.seal.map(|_| None);
    }

    pub fn forget_rows(&mut self) {
        (self.rows, self.synced, self.unsynced) = Default::default();
        (self.told, self.inherited, self.gaps, self.unsynced_gaps) = Default::default();
        self.seal = Some(None);
    }

    /// Loses a row, flips a bit of one, or does either to the orders.
    pub fn rot(&mut self, dice: &mut Dice) {
        let flip = |bytes: &mut Vec<u8>, dice: &mut Dice| {
            dice.pick(bytes).into_iter().for_each(|byte| *byte ^= 1 << dice.index(8));
        };
        let Some(key) = dice.pick(self.rows.keys()).cloned() else { return };
        match dice.index(6) {
            0 => flip(&mut self.orders, dice),
            1 => self.orders.truncate(dice.index(self.orders.len() + 1)),
            2 => flip(self.rows.get_mut(&key).expect("it was picked"), dice),
            _ => _ = self.rows.remove(&key),
        }
        (self.synced, self.unsynced) = (self.rows.clone(), Vec::new());
        self.taken.clear();
        let left = order_log::read::<Task>(&self.orders).tasks;
        self.taken_ms.retain(|id, _| left.iter().any(|task| task.id == *id));
    }
}

/// The engine has one handle, and the world another.
#[derive(Clone, Default)]
pub struct SharedDisk(pub Rc<RefCell<Disk>>);

impl SharedDisk {
    pub fn new(disk: Disk) -> Self {
        Self(Rc::new(disk.into()))
    }

    pub fn store(&self, rows: Table, is_durable: bool) -> io::Result<()> {
        let disk = &mut *self.0.borrow_mut();
        let failure = disk.failure.take_if(|it| it.0 == 0);
        disk.failure.iter_mut().for_each(|it| it.0 -= 1);
        disk.writes += 1;
        if failure.is_none_or(|it| it.1) {
            disk.rows.extend(rows.clone());
            disk.unsynced.push(rows);
        }
        if failure.is_some() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if is_durable {
            disk.unsynced_gaps = disk.gaps.clone();
            disk.synced.extend(disk.unsynced.drain(..).flatten());
        }
        Ok(())
    }

    pub fn copy(&self) -> Disk {
        self.0.borrow().clone()
    }
}

impl Rows for SharedDisk {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.borrow().rows.get(key).cloned())
    }

    fn scan(&self, first: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.0.borrow().rows.range(first.to_vec()..).all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write(&mut self, rows: Written, durable: Durable) -> io::Result<()> {
        let rows = Table::from_iter(rows.into_iter().map(|(key, value)| (key.to_vec(), value)));
        // Every other one that is to be durable soon still is not when the power goes.
        let is_in_time = durable == Durable::Soon && self.0.borrow().writes.is_multiple_of(2);
        let is_durable = durable == Durable::Now || is_in_time;
        self.store(rows, is_durable)
    }
}
