//! Merkle trees. Each level pairs its nodes from the left, and an odd last node moves up as it is.
//!
//! A proof is checked against a signed leaf count, which fixes the tree's shape, so an inner node
//! cannot pass for a leaf.

use crate::{Hash, hash_bytes};

pub fn parent(left: &Hash, right: &Hash) -> Hash {
    hash_bytes("node", &[&left.0, &right.0])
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
    let parents = level.len().div_ceil(2);
    for index in 0..parents {
        let left = level[2 * index];
        level[index] = level.get(2 * index + 1).map_or(left, |right| parent(&left, right));
    }
    level.truncate(parents);
}
