//! A Bloom filter of fixed size, which shows that a new id has no row without asking the store.
//!
//! A key has all its bits in one word, so a look costs one miss of the processor's cache. Once it is
//! full, the store is asked as if there were none.

use std::io;

use memmap2::{Advice, MmapMut};
use xxhash_rust::xxh3::xxh3_64;

pub struct Filter(MmapMut);

impl Filter {
    pub fn new(words: usize) -> io::Result<Self> {
        let memory = MmapMut::map_anon(words * size_of::<u64>())?;
        // With small pages, finding the page takes several times as long as reading the word.
        let _ = memory.advise(Advice::HugePage);
        Ok(Self(memory))
    }

    fn words(&self) -> &[u64] {
        bytemuck::cast_slice(&self.0)
    }

    pub fn add(&mut self, key: &[u8]) {
        let (word, bits) = self.place(key);
        bytemuck::cast_slice_mut::<_, u64>(&mut self.0)[word] |= bits;
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place(key);
        self.words()[word] & bits == bits
    }

    fn place(&self, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64(key);
        let bits = (0..4).fold(0, |bits, at| bits | 1 << (hash >> (6 * at) & 63));
        ((hash >> 24) as usize % self.words().len(), bits)
    }
}
