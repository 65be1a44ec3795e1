//! Checks the transfers that peers have streamed.

use headwater_format::Hash;
use headwater_mutants::mutant;
use headwater_state::{Forgeries, check_shared};
use headwater_step::{CheckedChunk, ChunkId, Unchecked};

/// None for bytes that are not the announced ones. They cost no check of a signature.
pub(super) fn check_chunks(chunks: &[Unchecked]) -> Vec<(ChunkId, Option<CheckedChunk>)> {
    let hash_if_true = |it: &Unchecked| {
        let is_true = |hash: &Hash| it.announced.is_none_or(|announced| announced == *hash);
        Some(it.chunk.hash()).filter(|hash| is_true(hash) || mutant("trust-relayed-bytes"))
    };
    let hashed: Vec<_> = chunks.iter().map(|it| (it, hash_if_true(it))).collect();
    let true_ones = hashed.iter().filter(|(_, hash)| hash.is_some());
    // An honest member streams no forgery.
    let mut checked =
        check_shared(true_ones.flat_map(|it| it.0.chunk.shared_transfers()), Forgeries::Unlikely)
            .into_iter();
    let split = |(it, hash): (&Unchecked, Option<Hash>)| {
        let transfers = checked.by_ref().take(it.chunk.count());
        (it.id, hash.map(|hash| CheckedChunk { hash, transfers: transfers.collect() }))
    };
    hashed.into_iter().map(split).collect()
}
