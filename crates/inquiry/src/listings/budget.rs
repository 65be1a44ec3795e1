//! How many entries all of a wallet's listings may keep. Each node has its own room, or a liar could
//! crowd out an honest second opinion.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Result, anyhow};
use headwater_mutants::mutant;

const MAX_LISTED: usize = 20_000_000;

pub struct Budget {
    for_each_node: usize,
    left: Mutex<BTreeMap<usize, Arc<AtomicUsize>>>,
}

impl Default for Budget {
    fn default() -> Self {
        Self::of(MAX_LISTED)
    }
}

impl Budget {
    pub fn of(for_each_node: usize) -> Self {
        Self { for_each_node, left: Mutex::default() }
    }

    pub(super) fn share(&self, node: usize) -> Share {
        let mut all = self.left.lock().unwrap_or_else(PoisonError::into_inner);
        if mutant("wallet-has-a-budget-for-each-listing") {
            all.clear();
        }
        let left = all.entry(node).or_insert_with(|| Arc::new(self.for_each_node.into()));
        Share { left: left.clone(), taken: 0 }
    }
}

/// What one listing has of its node's room, until it is dropped.
pub struct Share {
    left: Arc<AtomicUsize>,
    taken: usize,
}

impl Share {
    pub fn take(&mut self, entries: usize) -> Result<()> {
        let had = self.left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(entries));
        had.map_err(|_| anyhow!("it lists more entries than the wallet can keep"))?;
        self.taken += entries;
        Ok(())
    }

    pub fn emptied(&self) -> Self {
        Self { left: self.left.clone(), taken: 0 }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.left.fetch_add(self.taken, Relaxed);
    }
}

#[test]
#[should_panic(expected = "known issue: a node's invented entries can take much memory")]
fn one_nodes_entries_take_under_half_a_gibibyte() {
    let taken = Budget::default().share(0).take((512 << 20) / size_of::<headwater_book::Coin>());
    assert!(taken.is_err(), "known issue: a node's invented entries can take much memory");
}
