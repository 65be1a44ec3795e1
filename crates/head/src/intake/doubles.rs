//! Counts the restored transfers that are in the lane beside a resend of them.

use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Doubles {
    /// The weight of each, by its chunk's number and its offset there.
    weights: BTreeMap<(u64, usize), usize>,
    weight: usize,
}

impl Doubles {
    pub fn transfers(&self) -> usize {
        self.weights.len()
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn add(&mut self, chunk: u64, offset: usize, weight: usize) {
        if self.weights.insert((chunk, offset), weight).is_none() {
            self.weight += weight;
        }
    }

    pub fn remove_chunk(&mut self, chunk: u64) {
        let removed = self.weights.extract_if((chunk, 0)..(chunk + 1, 0), |_, _| true);
        self.weight -= removed.map(|(_, weight)| weight).sum::<usize>();
    }
}
