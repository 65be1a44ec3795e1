//! A sorted set that takes no allocation while it has one or two items, as most purses' sets do.

use std::collections::BTreeSet;

use smallvec::SmallVec;

const FEW: usize = 2;

/// At least one of the two is empty.
#[derive(Debug, Clone)]
pub struct SmallSet<T> {
    few: SmallVec<[T; FEW]>,
    many: BTreeSet<T>,
}

impl<T> Default for SmallSet<T> {
    fn default() -> Self {
        Self { few: SmallVec::new(), many: BTreeSet::new() }
    }
}

impl<T: Ord + Copy> SmallSet<T> {
    pub fn len(&self) -> usize {
        self.few.len() + self.many.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = T> {
        self.few.iter().chain(&self.many).copied()
    }

    pub fn contains(&self, item: &T) -> bool {
        self.few.contains(item) || self.many.contains(item)
    }

    pub fn first_from(&self, least: T) -> Option<T> {
        self.few
            .iter()
            .find(|it| **it >= least)
            .or_else(|| self.many.range(least..).next())
            .copied()
    }

    /// Whether it is new.
    pub fn insert(&mut self, item: T) -> bool {
        if self.many.is_empty() && self.few.len() < FEW {
            return self.few.binary_search(&item).map_err(|at| self.few.insert(at, item)).is_err();
        }
        self.many.extend(self.few.drain(..));
        self.many.insert(item)
    }

    /// Whether it was there.
    pub fn remove(&mut self, item: &T) -> bool {
        self.few.binary_search(item).map(|at| self.few.remove(at)).is_ok() || self.many.remove(item)
    }
}

impl<T: Ord + Copy> FromIterator<T> for SmallSet<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut few = SmallVec::<[T; FEW]>::from_iter(items);
        if few.spilled() {
            return Self { many: few.into_iter().collect(), ..Self::default() };
        }
        few.sort_unstable();
        few.dedup();
        Self { few, ..Self::default() }
    }
}

#[test]
fn it_acts_as_any_sorted_set_while_it_grows_and_shrinks() {
    for steps in 0..8u32.pow(6) {
        let steps = || (0..6).map(move |at| steps >> (3 * at) & 7);
        let first = || steps().take(steps().sum::<u32>() as usize % 4).map(|it| it / 2);
        let (mut small, mut plain) = (SmallSet::from_iter(first()), BTreeSet::from_iter(first()));
        for (item, inserts) in steps().map(|it| (it / 2, it % 2 == 0)) {
            assert!(small.iter().eq(plain.iter().copied()) && small.len() == plain.len());
            assert_eq!(small.contains(&item), plain.contains(&item));
            assert_eq!(small.first_from(item), plain.range(item..).next().copied());
            match inserts {
                true => assert_eq!(small.insert(item), plain.insert(item)),
                false => assert_eq!(small.remove(&item), plain.remove(&item)),
            }
        }
    }
}
