//! An array that grows without moving, and can be read as it was while it goes on changing.

use std::ops::{Index, IndexMut};

use bytemuck::Pod;
use prefetch_index::prefetch_index;

/// One chunk is one piece of a checkpoint, so this is part of the image format.
pub const CHUNK_SLOTS: usize = 2048;

pub struct Slab<T> {
    /// All but the last are full.
    chunks: Vec<Vec<T>>,
    len: u32,
    /// The length when the slab was frozen.
    frozen_len: u32,
    /// One for each chunk of the frozen image that is still to be read.
    undo: Vec<Undo<T>>,
    next_frozen_chunk: usize,
}

/// The frozen values of one chunk's slots that have changed since.
struct Undo<T> {
    kept: [u64; CHUNK_SLOTS / 64],
    /// Apart from the values, whose alignment would double the size of a pair.
    offsets: Vec<u16>,
    values: Vec<T>,
}

impl<T> Default for Undo<T> {
    fn default() -> Self {
        Self { kept: [0; _], offsets: Vec::new(), values: Vec::new() }
    }
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { chunks: Vec::new(), len: 0, frozen_len: 0, undo: Vec::new(), next_frozen_chunk: 0 }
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

impl<T: Pod> Slab<T> {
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

    /// Grows with zeros, or shrinks. Not for a slab that is ever frozen.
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

    /// Remembers the present contents, at a cost only for the slots that change before they are read.
    pub fn freeze(&mut self) {
        self.thaw();
        self.frozen_len = self.len;
        self.undo.resize_with((self.len as usize).div_ceil(CHUNK_SLOTS), Undo::default);
    }

    pub fn thaw(&mut self) {
        (self.frozen_len, self.undo, self.next_frozen_chunk) = (0, Vec::new(), 0);
    }

    /// The bytes of the next chunk, as they were when the slab was frozen.
    pub fn next_frozen_chunk(&mut self) -> Option<Vec<u8>> {
        let chunk = self.next_frozen_chunk;
        let undo = std::mem::take(self.undo.get_mut(chunk)?);
        self.next_frozen_chunk += 1;
        let slots = CHUNK_SLOTS.min(self.frozen_len as usize - chunk * CHUNK_SLOTS);
        let mut bytes: Vec<u8> = bytemuck::cast_slice(&self.chunks[chunk][..slots]).to_vec();
        for (offset, value) in undo.offsets.iter().zip(&undo.values) {
            let start = usize::from(*offset) * size_of::<T>();
            bytes[start..start + size_of::<T>()].copy_from_slice(bytemuck::bytes_of(value));
        }
        Some(bytes)
    }

    /// Appends a chunk of an image whose slab has `full_len` slots. None if its size is wrong.
    pub fn push_chunk(&mut self, bytes: &[u8], full_len: u32) -> Option<&[T]> {
        let slots = CHUNK_SLOTS.min((full_len - self.len) as usize);
        if bytes.len() != slots * size_of::<T>() {
            return None;
        }
        let values = bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned::<T>);
        self.chunks.push(values.collect());
        self.len += slots as u32;
        self.chunks.last().map(Vec::as_slice)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flatten()
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    fn index(&self, slot: u32) -> &T {
        let (chunk, offset) = locate(slot);
        &self.chunks[chunk][offset]
    }
}

impl<T: Copy> IndexMut<u32> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut T {
        let (chunk, offset) = locate(slot);
        let value = &mut self.chunks[chunk][offset];
        if slot < self.frozen_len && chunk >= self.next_frozen_chunk {
            self.undo[chunk].keep(offset, value);
        }
        value
    }
}

impl<T: Copy> Undo<T> {
    fn keep(&mut self, offset: usize, value: &T) {
        let (word, bit) = (&mut self.kept[offset / 64], 1 << (offset % 64));
        if *word & bit == 0 {
            *word |= bit;
            self.offsets.push(offset as u16);
            self.values.push(*value);
        }
    }
}
