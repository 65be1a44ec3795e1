//! An array that grows without moving.

use std::ops::{Index, IndexMut};

use bytemuck::Pod;
use prefetch_index::prefetch_index;

const CHUNK_SLOTS: usize = 2048;

pub struct Slab<T> {
    /// All but the last are full.
    chunks: Vec<Vec<T>>,
    len: u32,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { chunks: Vec::new(), len: 0 }
    }
}

fn locate(slot: u32) -> (usize, usize) {
    (slot as usize / CHUNK_SLOTS, slot as usize % CHUNK_SLOTS)
}

/// Like `collect`, but with room enough for a group of transfers from the start.
pub fn gather<T>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::with_capacity(256);
    items.for_each(|item| all.push(item));
    all
}

impl<T> Slab<T> {
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn push(&mut self, value: T) -> u32 {
        let (chunk, _) = locate(self.len);
        if chunk == self.chunks.len() {
            // The first chunk grows by doubling, so that a small head stays small.
            self.chunks.push(Vec::with_capacity(if chunk == 0 { 0 } else { CHUNK_SLOTS }));
        }
        self.chunks[chunk].push(value);
        self.len += 1;
        self.len - 1
    }
}

impl<T: Pod> Slab<T> {
    /// Grows with zeros, or shrinks.
    pub fn resize(&mut self, len: u32) {
        while self.len < len {
            self.push(T::zeroed());
        }
        if len < self.len {
            let (chunk, offset) = locate(len);
            self.chunks.truncate(chunk + 1);
            self.chunks[chunk].truncate(offset);
            self.len = len;
        }
    }

    /// Starts loading slots into the cache. Those past the end are ignored.
    pub fn prefetch(&self, slots: impl Iterator<Item = u32>) {
        let values = gather(slots.filter(|&slot| slot < self.len).map(|slot| &self[slot]));
        for bytes in values.into_iter().map(bytemuck::bytes_of) {
            prefetch_index(bytes, 0);
            // Such a value may lie across two cache lines.
            if size_of::<T>() > align_of::<T>() {
                prefetch_index(bytes, bytes.len() - 1);
            }
        }
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    fn index(&self, slot: u32) -> &T {
        #[cfg(test)]
        crate::read_costs::count_visit();
        let (chunk, offset) = locate(slot);
        &self.chunks[chunk][offset]
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    fn index_mut(&mut self, slot: u32) -> &mut T {
        let (chunk, offset) = locate(slot);
        &mut self.chunks[chunk][offset]
    }
}
