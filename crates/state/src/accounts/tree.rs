//! The Merkle tree over the records, as `docs/format.md` defines it. Leaves change, and never go.

use std::sync::Arc;

use append_only_vec::AppendOnlyVec;
use headwater_format::{Account, AccountFork, Address, Hash, RecordLeaf, fork_hash, goes_right};

use crate::slab::Slab;

const ROOT: u32 = 0;

/// A checkpoint reads them while more are added.
pub type Leaves = Arc<AppendOnlyVec<RecordLeaf>>;

pub struct Tree {
    /// A node comes after its parent, and right after its left sibling.
    nodes: Slab<Node>,
    /// Oldest first.
    pub leaves: Leaves,
    /// Each leaf's node.
    places: Slab<u32>,
}

#[derive(Clone, Copy, Default)]
struct Node {
    hash: Hash,
    is_stale: bool,
    parent: u32,
    shape: Shape,
}

#[derive(Clone, Copy, Default)]
enum Shape {
    #[default]
    Empty,
    Leaf(u32),
    Fork {
        salt: Hash,
        left: u32,
    },
}

impl Default for Tree {
    fn default() -> Self {
        let mut nodes = Slab::default();
        nodes.push(Node::default());
        Self { nodes, leaves: Leaves::default(), places: Slab::default() }
    }
}

impl Tree {
    pub fn len(&self) -> u32 {
        self.places.len()
    }

    pub fn leaf(&self, number: u32) -> &RecordLeaf {
        &self.leaves[number as usize]
    }

    /// Its account must have no leaf yet. Returns its number.
    pub fn insert(&mut self, leaf: RecordLeaf) -> u32 {
        let (mut depth, mut at) = self.path(&leaf.account).enumerate().last().unwrap_or_default();
        while let Shape::Leaf(older) = self.nodes[at].shape {
            let salt = self.leaf(older).fork_salt(depth);
            let [left, _] =
                [(); 2].map(|()| self.nodes.push(Node { parent: at, ..Node::default() }));
            self.nodes[at].shape = Shape::Fork { salt, left };
            self.place(older, left + u32::from(goes_right(&salt, &self.leaf(older).account)));
            (depth, at) = (depth + 1, left + u32::from(goes_right(&salt, &leaf.account)));
        }
        self.leaves.push(leaf);
        let number = self.places.push(at);
        self.place(number, at);
        number
    }

    fn place(&mut self, number: u32, at: u32) {
        (self.nodes[at].shape, self.places[number]) = (Shape::Leaf(number), at);
        self.mark_changed(number);
    }

    pub fn mark_changed(&mut self, number: u32) {
        let mut at = self.places[number];
        while !std::mem::replace(&mut self.nodes[at].is_stale, true) {
            at = self.nodes[at].parent;
        }
    }

    /// Hashes each changed record, and each node above one, once.
    pub fn root(&mut self, record: &impl Fn(&Address) -> Account) -> Hash {
        self.rehash(ROOT, record)
    }

    fn rehash(&mut self, at: u32, record: &impl Fn(&Address) -> Account) -> Hash {
        if std::mem::take(&mut self.nodes[at].is_stale) {
            self.nodes[at].hash = match self.nodes[at].shape {
                Shape::Empty => Hash::default(),
                Shape::Leaf(number) => self.leaf(number).hash(&record(&self.leaf(number).account)),
                Shape::Fork { salt, left } => {
                    fork_hash(&salt, [left, left + 1].map(|side| self.rehash(side, record)))
                }
            };
        }
        self.nodes[at].hash
    }

    /// The leaf at which this account's path ends, if any, and the forks from there up.
    pub fn follow(&self, account: &Address) -> (Option<&RecordLeaf>, Vec<AccountFork>) {
        let (mut end, mut forks, mut below) = (None, Vec::new(), ROOT);
        for at in self.path(account).collect::<Vec<_>>().into_iter().rev() {
            match self.nodes[at].shape {
                Shape::Empty => {}
                Shape::Leaf(number) => end = Some(self.leaf(number)),
                Shape::Fork { salt, left } => {
                    let sibling = self.nodes[left + u32::from(below == left)].hash;
                    forks.push(AccountFork { salt, sibling });
                }
            }
            below = at;
        }
        (end, forks)
    }

    /// Its nodes, from the root down.
    fn path(&self, account: &Address) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(ROOT), |&at| match self.nodes[at].shape {
            Shape::Fork { salt, left } => Some(left + u32::from(goes_right(&salt, account))),
            _ => None,
        })
    }
}
