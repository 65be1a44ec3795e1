//! The end of the list of ended ids: those that have failed since the settlement. No book has them, so
//! each journal has its own, in its own order, and a place there means nothing to another.

use std::collections::{BTreeMap, HashMap};
use std::io;

use headwater_book::Place;
use headwater_format::hash_of;

use crate::core::Wallet;

/// Stands for all such ids of a journal up to some place.
pub type Mark = u64;
/// Stands for none of them, so every wallet knows it.
pub const NO_FAILURES: Mark = 0;

#[derive(Default)]
pub struct Failures {
    /// Each with the place that follows its ids.
    places: HashMap<Mark, Place>,
    marks: BTreeMap<Place, Mark>,
}

impl Failures {
    pub fn catch_up(&mut self, wallet: &Wallet) -> io::Result<()> {
        let Some(start) = wallet.first_place_after_settlement() else { return Ok(()) };
        self.note(start, NO_FAILURES);
        let (&next, &(mut mark)) = self.marks.last_key_value().expect("it has the start");
        for (place, ..) in wallet.list(next, usize::MAX)? {
            let hash = hash_of("failed ids", &(mark, place.key));
            mark = Mark::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer"));
            self.note(place.next(), mark);
        }
        Ok(())
    }

    fn note(&mut self, next: Place, mark: Mark) {
        self.places.insert(mark, next);
        self.marks.insert(next, mark);
    }

    /// None until the wallet has read its book to the settlement.
    pub fn start(&self) -> Option<Place> {
        self.place_after(NO_FAILURES)
    }

    pub fn place_after(&self, mark: Mark) -> Option<Place> {
        self.places.get(&mark).copied()
    }

    pub fn mark_before(&self, next: Place) -> Option<Mark> {
        self.marks.get(&next).copied().filter(|mark| *mark != NO_FAILURES)
    }
}
