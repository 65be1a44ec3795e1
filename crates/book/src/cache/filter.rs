//! A Bloom filter of fixed size, which shows that a new id has no row without asking the store.
//!
//! A key has all its bits in one word, so a look costs one miss of the processor's cache. Once it is
//! full, the store is asked as if there were none.

use xxhash_rust::xxh3::xxh3_64;

pub struct Filter(Vec<u64>);

impl Filter {
    pub fn new(words: usize) -> Self {
        Self(vec![0; words])
    }

    pub fn add(&mut self, key: &[u8]) {
        let (word, bits) = self.place(key);
        self.0[word] |= bits;
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place(key);
        self.0[word] & bits == bits
    }

    fn place(&self, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64(key);
        let bits = (0..4).fold(0, |bits, at| bits | 1 << (hash >> (6 * at) & 63));
        ((hash >> 24) as usize % self.0.len(), bits)
    }
}
