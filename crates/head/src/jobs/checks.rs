//! Checks the transfers that peers have streamed.

use headwater_format::{Chunk, Hash};
use headwater_state::{Checked, check_transfers};

/// Names a chunk within this process.
pub(crate) type ChunkId = u64;

pub(crate) struct CheckedChunk {
    pub hash: Hash,
    pub transfers: Vec<Checked>,
}

pub(super) fn check_chunks(chunks: &[(ChunkId, Chunk)]) -> Vec<(ChunkId, CheckedChunk)> {
    let mut checked = check_transfers(chunks.iter().flat_map(|(_, it)| it.transfers())).into_iter();
    let split = |(id, chunk): &(ChunkId, Chunk)| {
        let transfers = checked.by_ref().take(chunk.count()).collect();
        (*id, CheckedChunk { hash: chunk.hash(), transfers })
    };
    chunks.iter().map(split).collect()
}
