//! Following a list through its pages, from a server that need not be honest.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, RandomState};
use std::time::{Duration, Instant};

const MOST_PAGES: usize = 20_000;
/// A reader that keeps them all then needs a few hundred megabytes.
const MOST_ITEMS: usize = 2_000_000;
const LONGEST: Duration = Duration::from_secs(3600);

/// Each page is bounded by itself, and this bounds the whole.
pub struct Pages {
    /// Only hashes, as a cursor can be long.
    cursors: HashSet<u64>,
    hasher: RandomState,
    items: usize,
    began: Instant,
    times: u32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Endless {
    #[error("its list never ends, as it leads back to an earlier page")]
    Circle,
    #[error("its list has no end after {0} pages")]
    TooLong(usize),
}

impl Pages {
    pub fn begin() -> Self {
        Self::longer(1)
    }

    /// For a list that can honestly be so many times as long.
    pub fn longer(times: u32) -> Self {
        Self {
            cursors: HashSet::new(),
            hasher: RandomState::new(),
            items: 0,
            began: Instant::now(),
            times,
        }
    }

    /// Takes a page's number of items and the cursor that follows it. Gives that back if it may be used.
    pub fn turn<C: Hash>(&mut self, items: usize, next: Option<C>) -> Result<Option<C>, Endless> {
        let Some(next) = next else { return Ok(None) };
        self.items += items;
        if !self.cursors.insert(self.hasher.hash_one(&next)) {
            return Err(Endless::Circle);
        }
        let (pages, times) = (self.cursors.len(), self.times as usize);
        let is_too_long = pages >= MOST_PAGES * times
            || self.items >= MOST_ITEMS * times
            || self.began.elapsed() > LONGEST * self.times;
        if is_too_long { Err(Endless::TooLong(pages)) } else { Ok(Some(next)) }
    }
}

#[test]
fn no_list_goes_on_for_ever() {
    let end = |items, cursor: fn(usize) -> usize| {
        let mut pages = Pages::begin();
        (1..).find_map(|page| Some((page, pages.turn(items, Some(cursor(page))).err()?))).unwrap()
    };
    assert_eq!(end(1, |page| page % 3), (4, Endless::Circle));
    assert_eq!(end(0, |page| page), (MOST_PAGES, Endless::TooLong(MOST_PAGES)));
    assert_eq!(end(1000, |page| page), (2000, Endless::TooLong(2000)));
}
