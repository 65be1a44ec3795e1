//! The Merkle tree over the records, as `docs/format.md` defines it. Leaves change, and never go.

use headwater_format::{Hash, Neighbour, goes_right, merkle};

use crate::slab::Slab;

#[derive(Default)]
pub struct Tree {
    top: Subtree,
    forks: Slab<[Subtree; 2]>,
    leaves: Slab<Neighbour>,
}

#[derive(Clone, Copy, Default)]
struct Subtree {
    hash: Hash,
    shape: Shape,
}

#[derive(Clone, Copy, Default)]
enum Shape {
    #[default]
    Empty,
    Leaf(u32),
    Fork(u32),
}

impl Tree {
    pub fn root(&self) -> Hash {
        self.top.hash
    }

    /// No two of them have the same path.
    pub fn update(&mut self, mut leaves: Vec<Neighbour>) {
        leaves.sort_unstable_by_key(|leaf| leaf.path);
        self.top = self.put(self.top, 0, &leaves);
    }

    /// The `leaves` are sorted, and all belong in this subtree.
    fn put(&mut self, subtree: Subtree, depth: usize, leaves: &[Neighbour]) -> Subtree {
        let fork = match (subtree.shape, leaves) {
            (_, []) => return subtree,
            (Shape::Empty, &[only]) => {
                return Subtree { hash: only.leaf(), shape: Shape::Leaf(self.leaves.push(only)) };
            }
            (Shape::Leaf(slot), &[only]) if self.leaves[slot].path == only.path => {
                self.leaves[slot] = only;
                return Subtree { hash: only.leaf(), ..subtree };
            }
            (Shape::Fork(fork), _) => fork,
            (Shape::Empty, _) => self.forks.push(Default::default()),
            (Shape::Leaf(slot), _) => {
                let mut sides = <[Subtree; 2]>::default();
                sides[usize::from(goes_right(&self.leaves[slot].path, depth))] = subtree;
                self.forks.push(sides)
            }
        };
        let parts = leaves.split_at(leaves.partition_point(|it| !goes_right(&it.path, depth)));
        let [left, right] = self.forks[fork];
        let sides = [self.put(left, depth + 1, parts.0), self.put(right, depth + 1, parts.1)];
        self.forks[fork] = sides;
        Subtree { hash: merkle::parent(&sides[0].hash, &sides[1].hash), shape: Shape::Fork(fork) }
    }

    /// The leaf at which this path ends, if any, and the siblings from there up.
    pub fn follow(&self, path: &Hash) -> (Option<Neighbour>, Vec<Hash>) {
        let (mut shape, mut siblings) = (self.top.shape, Vec::new());
        while let Shape::Fork(fork) = shape {
            let side = usize::from(goes_right(path, siblings.len()));
            shape = self.forks[fork][side].shape;
            siblings.push(self.forks[fork][1 - side].hash);
        }
        siblings.reverse();
        (if let Shape::Leaf(slot) = shape { Some(self.leaves[slot]) } else { None }, siblings)
    }
}
