//! Memory that a disk can read by itself, with no copy in the system's cache.

use crate::frame::BLOCK_BYTES;

/// Whole blocks, which start at a multiple of a block in memory too.
pub struct Aligned {
    memory: Vec<u8>,
    start: usize,
}

impl Aligned {
    /// Zeros fill the last block.
    pub fn padded(bytes: &[u8]) -> Self {
        Self::starting_with(bytes, bytes.len())
    }

    /// The fewest that hold so many bytes.
    pub fn zeros(length: usize) -> Self {
        Self::starting_with(&[], length)
    }

    fn starting_with(bytes: &[u8], length: usize) -> Self {
        let length = length.next_multiple_of(BLOCK_BYTES);
        let mut memory = Vec::<u8>::with_capacity(length + BLOCK_BYTES);
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        memory.resize(start, 0);
        memory.extend_from_slice(bytes);
        memory.resize(start + length, 0);
        Self { memory, start }
    }
}

impl AsMut<[u8]> for Aligned {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

impl AsRef<[u8]> for Aligned {
    fn as_ref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}
