//! The items that went or changed while the book was frozen, given back in the image's order.
//!
//! A round only appends. Sorting waits until a piece is made, and is done for many items at once.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::item::{Item, Place};

#[derive(Default)]
pub struct Kept {
    unsorted: Vec<(Place, Item)>,
    /// Each falls, so that it is taken from its end.
    runs: Vec<Vec<(Place, Item)>>,
    /// The lowest place of each run that has any left, and that run's number.
    fronts: BinaryHeap<Reverse<(Place, usize)>>,
}

impl Kept {
    pub fn push(&mut self, item: (Place, Item)) {
        self.unsorted.push(item);
    }

    /// Call before taking any, if some have been pushed since the last call.
    pub fn sort(&mut self) {
        let mut run = std::mem::take(&mut self.unsorted);
        run.sort_by_key(|(place, _)| *place);
        run.reverse();
        if let Some((front, _)) = run.last() {
            self.fronts.push(Reverse((*front, self.runs.len())));
            self.runs.push(run);
        }
    }

    pub fn first_place(&self) -> Option<Place> {
        self.fronts.peek().map(|Reverse((place, _))| *place)
    }

    /// Of several with one place, the one that was pushed first comes first.
    pub fn pop_first(&mut self) -> Option<(Place, Item)> {
        let Reverse((_, number)) = self.fronts.pop()?;
        let run = &mut self.runs[number];
        let first = run.pop();
        self.fronts.extend(run.last().map(|(place, _)| Reverse((*place, number))));
        if run.len() < run.capacity() / 2 {
            run.shrink_to_fit();
        }
        first
    }
}
