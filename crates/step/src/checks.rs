//! A chunk on its way to the check of its transfers, and back.

use headwater_format::{Chunk, Hash};
use headwater_state::{Checked, Forgeries};

/// Names a chunk within this process.
pub type ChunkId = u64;

pub struct Unchecked {
    pub id: ChunkId,
    pub chunk: Chunk,
    /// The hash that it must have, if its bytes came apart from their announcement.
    pub announced: Option<Hash>,
    /// Likely once its author has streamed one, which no honest member does.
    pub forgeries: Forgeries,
}

pub struct CheckedChunk {
    pub hash: Hash,
    pub transfers: Vec<Checked>,
}
