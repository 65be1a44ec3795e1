//! Merkle trees. Each level pairs its nodes from the left, and an odd last node moves up as it is.
//!
//! A proof is checked against a signed leaf count, which fixes the tree's shape, so an inner node
//! cannot pass for a leaf.

use crate::{Hash, hash_bytes, hash_many};

const NODE_DOMAIN: &str = "node";

pub fn parent(left: &Hash, right: &Hash) -> Hash {
    hash_bytes(NODE_DOMAIN, &[&left.0, &right.0])
}

/// The [`parent`] of each pair, hashed many at once.
pub fn parents(pairs: impl Iterator<Item = [Hash; 2]>) -> Vec<Hash> {
    hash_many(NODE_DOMAIN, &pairs.map(bytemuck::cast).collect::<Vec<[u8; 64]>>())
}

/// The root of no leaves is all zeros.
pub fn root(mut level: Vec<Hash>) -> Hash {
    while level.len() > 1 {
        climb(&mut level);
    }
    level.pop().unwrap_or_default()
}

/// The siblings of leaf `index`, from the bottom up.
pub fn proof(mut level: Vec<Hash>, mut index: usize) -> Vec<Hash> {
    let mut siblings = Vec::new();
    while level.len() > 1 {
        siblings.extend(level.get(index ^ 1));
        climb(&mut level);
        index /= 2;
    }
    siblings
}

/// The root that `proof` gives for `leaf` at `index` of `count`, if it has the right length.
pub fn root_from_proof(leaf: Hash, mut index: u64, mut count: u64, proof: &[Hash]) -> Option<Hash> {
    if index >= count {
        return None;
    }
    let (mut node, mut siblings) = (leaf, proof.iter());
    while count > 1 {
        if index % 2 == 1 {
            node = parent(siblings.next()?, &node);
        } else if index + 1 < count {
            node = parent(&node, siblings.next()?);
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }
    siblings.next().is_none().then_some(node)
}

fn climb(level: &mut Vec<Hash>) {
    let (pairs, odd) = level.as_chunks();
    let mut above = parents(pairs.iter().copied());
    above.extend(odd);
    *level = above;
}
