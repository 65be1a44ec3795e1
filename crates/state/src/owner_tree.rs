//! The Merkle tree over the owners who are not members, kept dense and updated once a round.
//! An owner has a leaf for each of its assets.

mod earlier;

use std::collections::VecDeque;

use headwater_format::limits::PAGE_OWNERS;
use headwater_format::{Asset, Hash, OwnerTotal, Page, PublicKey, merkle};

pub use self::earlier::EarlierPages;
use self::earlier::Undo;
use crate::records::OwnerRecord;
use crate::shared::Slots;
use crate::slab::Slab;

const PAGE_LEVEL: usize = PAGE_OWNERS.ilog2() as usize;

#[derive(Default)]
pub struct OwnerTree {
    /// Each leaf's slot among the owner records.
    leaves: Slab<u32>,
    /// From the leaves' hashes up to the root, as of the last `rehash`.
    levels: Vec<Slab<[u8; 32]>>,
    changed: Vec<u32>,
    /// For the newest rounds, rising.
    undos: VecDeque<Undo>,
}

fn owner_total(owner: &OwnerRecord) -> OwnerTotal {
    OwnerTotal {
        owner: PublicKey(owner.key.get()),
        total: owner.total.get(),
        asset: Asset(owner.asset.get()),
    }
}

/// The hashes of some rising `nodes` of the level above `children`.
fn parents(children: &Slab<[u8; 32]>, nodes: &[u32]) -> Vec<Hash> {
    let child = |index| Hash(children[index]);
    let (paired, odd) = nodes.split_at(nodes.partition_point(|node| 2 * node + 1 < children.len()));
    let pairs = paired.iter().map(|node| [child(2 * node), child(2 * node + 1)]);
    let mut hashes = merkle::parents(pairs);
    hashes.extend(odd.iter().map(|node| child(2 * node)));
    hashes
}

impl OwnerTree {
    /// Returns the new leaf.
    pub fn push(&mut self, owner_slot: u32) -> u32 {
        self.changed.push(self.leaves.len());
        self.leaves.push(owner_slot)
    }

    pub fn mark_changed(&mut self, leaf: u32) {
        self.changed.push(leaf);
    }

    /// Moves the last leaf into the gap, and returns the slot of the owner that it belongs to.
    pub fn swap_remove(&mut self, leaf: u32, owners: &Slots<OwnerRecord>) -> u32 {
        let last = self.leaves.len() - 1;
        let moved = self.leaves[last];
        if let Some(undo) = self.undos.back_mut() {
            undo.leaves.extend([leaf, last].map(|it| (it, owner_total(&owners[self.leaves[it]]))));
        }
        self.leaves[leaf] = moved;
        self.leaves.resize(last);
        // The nodes above the new last leaf have lost a child.
        self.changed.extend([leaf, last.saturating_sub(1)]);
        moved
    }

    /// Hashes each node above a changed leaf once.
    pub fn rehash(&mut self, owners: &Slots<OwnerRecord>) {
        let (changed, mut width) = (&mut self.changed, self.leaves.len());
        if changed.is_empty() {
            return;
        }
        changed.retain(|&leaf| leaf < width);
        changed.sort_unstable();
        changed.dedup();
        self.leaves.prefetch(changed.iter().copied());
        let height = if width == 0 { 0 } else { width.next_power_of_two().ilog2() as usize + 1 };
        self.levels.resize_with(height, Slab::default);
        for level in 0..height {
            self.levels[level].resize(width);
            // The nodes and their siblings arrive while the hashes are worked out.
            self.levels[level].prefetch(changed.iter().flat_map(|&node| [node, node ^ 1]));
            let hashes = match self.levels[..level].last() {
                None => {
                    let owners = changed.iter().map(|&leaf| &owners[self.leaves[leaf]]);
                    OwnerTotal::leaves(owners.map(owner_total))
                }
                Some(children) => parents(children, changed),
            };
            for (&node, hash) in changed.iter().zip(hashes) {
                self.levels[level][node] = hash.0;
            }
            changed.iter_mut().for_each(|node| *node /= 2);
            changed.dedup();
            width = width.div_ceil(2);
        }
        *changed = Vec::new();
    }

    pub fn count(&self) -> u64 {
        self.leaves.len().into()
    }

    pub fn root(&self) -> Hash {
        self.levels.last().map_or_else(Hash::default, |top| Hash(top[0]))
    }

    pub fn page(&self, index: u64, owners: &Slots<OwnerRecord>) -> Option<Page> {
        let first = u32::try_from(index).ok()?.checked_mul(PAGE_OWNERS as u32)?;
        let leaves = (first..self.leaves.len()).take(PAGE_OWNERS);
        let owners: Vec<_> = leaves.map(|leaf| owner_total(&owners[self.leaves[leaf]])).collect();
        let proof = self.levels.iter().enumerate().skip(PAGE_LEVEL).filter_map(|(level, nodes)| {
            let sibling = (first >> level) ^ 1;
            (sibling < nodes.len()).then(|| Hash(nodes[sibling]))
        });
        (!owners.is_empty()).then(|| Page { index, owners, proof: proof.collect() })
    }

    /// None unless the owners' leaves are exactly `0..count`.
    pub fn restore(owners: &Slots<OwnerRecord>, other_slots: &[u32]) -> Option<Self> {
        let mut by_leaf = vec![None; other_slots.len()];
        for &slot in other_slots {
            *by_leaf.get_mut(owners[slot].leaf.get() as usize)? = Some(slot);
        }
        let mut tree = Self::default();
        for slot in by_leaf {
            tree.push(slot?);
        }
        tree.rehash(owners);
        Some(tree)
    }
}
