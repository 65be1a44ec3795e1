//! From a key's hash to its slot, in shards of hashbrown tables.

use hashbrown::HashTable;

const SHARDS: usize = 256;

pub struct Index {
    shards: Vec<HashTable<(u32, u32)>>,
}

fn split(hash: u64) -> (usize, u32) {
    (hash as usize % SHARDS, (hash >> 32) as u32)
}

fn widen(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

impl Index {
    pub fn with_capacity(keys: usize) -> Self {
        Self {
            shards: (0..SHARDS)
                .map(|_| HashTable::with_capacity(keys / SHARDS * 11 / 10))
                .collect(),
        }
    }

    /// hashbrown has no way to prefetch.
    pub fn prefetch(&self, _hash: u64) {}

    pub fn find(&self, hash: u64, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let (number, tag) = split(hash);
        self.shards[number]
            .find(widen(tag), |cell| cell.0 == tag && is_match(cell.1))
            .map(|cell| cell.1)
    }

    pub fn insert(&mut self, hash: u64, slot: u32) {
        let (number, tag) = split(hash);
        self.shards[number].insert_unique(widen(tag), (tag, slot), |cell| widen(cell.0));
    }

    pub fn remove(&mut self, hash: u64, slot: u32) {
        let (number, tag) = split(hash);
        self.shards[number]
            .find_entry(widen(tag), |cell| cell.1 == slot)
            .expect("it was inserted")
            .remove();
    }
}
