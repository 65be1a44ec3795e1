//! A map whose items leave in the order in which they came.
//!
//! Items with the same low bits of their hash form a chain, from the newest back. A chain ends at the
//! first item that has left, so leaving costs no look-up, and coming touches one word at random.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;

/// At least so many chains for each item, so that most look-ups of an absent key read no item.
const CHAINS_PER_ITEM: usize = 4;
const LEAST_CHAINS: usize = 256;

pub struct FifoMap<K, V> {
    items: VecDeque<Item<K, V>>,
    /// The number of the oldest item. No item has 0.
    first: u32,
    /// The number of each chain's newest item.
    chains: Vec<u32>,
    hasher: RandomState,
}

struct Item<K, V> {
    key: K,
    value: V,
    /// The number of the item before it in its chain.
    earlier: u32,
}

impl<K, V> Default for FifoMap<K, V> {
    fn default() -> Self {
        let (items, hasher) = Default::default();
        Self { items, first: 1, chains: vec![0; LEAST_CHAINS], hasher }
    }
}

impl<K: Hash + Eq, V> FifoMap<K, V> {
    /// The newest value of this key.
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        let mut number = self.chains[self.chain_of(key)];
        loop {
            let item = &self.items[number.checked_sub(self.first)? as usize];
            if item.key == *key {
                return Some(&item.value);
            }
            number = item.earlier;
        }
    }

    /// Asks for the memory that a look-up or a push of this key will touch.
    #[inline]
    pub fn prefetch(&self, key: &K) {
        prefetch_index::prefetch_index(&self.chains, self.chain_of(key));
    }

    #[inline]
    pub fn push(&mut self, key: K, value: V) {
        let count = self.items.len();
        if count * CHAINS_PER_ITEM >= self.chains.len() || self.first > u32::MAX / 2 {
            self.relink();
        }
        let chain = self.chain_of(&key);
        let earlier = std::mem::replace(&mut self.chains[chain], self.first + count as u32);
        self.items.push_back(Item { key, value, earlier });
    }

    /// Takes the oldest.
    #[inline]
    pub fn pop(&mut self) -> Option<(K, V)> {
        let Item { key, value, .. } = self.items.pop_front()?;
        self.first += 1;
        // A burst's memory goes back, though not at every dip of heavy traffic.
        if self.items.is_empty() && self.first as usize > self.chains.len().max(1 << 16) {
            *self = Self::default();
        }
        Some((key, value))
    }

    #[inline]
    fn chain_of(&self, key: &K) -> usize {
        self.hasher.hash_one(key) as usize & (self.chains.len() - 1)
    }

    #[cold]
    fn relink(&mut self) {
        let chains = ((self.items.len() + 1) * CHAINS_PER_ITEM).next_power_of_two();
        (self.chains, self.first) = (vec![0; chains.max(LEAST_CHAINS)], 1);
        for index in 0..self.items.len() {
            let chain = self.chain_of(&self.items[index].key);
            self.items[index].earlier =
                std::mem::replace(&mut self.chains[chain], index as u32 + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_what_a_search_of_the_queue_does(
            first in prop_oneof![Just(1), Just(1 << 16), Just(u32::MAX / 2 - 50)],
            turns in vec((vec(any::<u8>(), 0..100), 0..100), 1..20),
        ) {
            let (mut map, mut queue) = (FifoMap { first, ..FifoMap::default() }, VecDeque::new());
            let mut values = 0..;
            for (keys, pops) in turns {
                for (key, value) in keys.into_iter().zip(&mut values) {
                    map.push(key, value);
                    queue.push_back((key, value));
                }
                for _ in 0..pops {
                    prop_assert_eq!(map.pop(), queue.pop_front());
                }
                for key in 0..=u8::MAX {
                    let newest = queue.iter().rfind(|it| it.0 == key);
                    prop_assert_eq!(map.get(&key), newest.map(|it| &it.1));
                }
            }
        }
    }
}
