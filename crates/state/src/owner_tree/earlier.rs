//! The pages as they were a few rounds ago, for a head that settles below its state.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::limits::{MAX_OPEN_ROUNDS, PAGE_OWNERS};
use headwater_format::{Hash, OwnerTotal, Page, merkle};

use super::{OwnerTree, PAGE_LEVEL, owner_total};
use crate::records::{NO_SLOT, OwnerRecord};
use crate::shared::Slots;

/// What one round overwrote.
pub(super) struct Undo {
    round: u64,
    leaf_count: u32,
    /// Of a leaf that is listed twice, the first is from before the round.
    pub leaves: Vec<(u32, OwnerTotal)>,
}

/// The other owners' pages of an earlier round.
pub struct EarlierPages<'a> {
    tree: &'a OwnerTree,
    owners: &'a Slots<OwnerRecord>,
    leaf_count: u32,
    overwritten: BTreeMap<u32, OwnerTotal>,
    page_roots: Vec<Hash>,
}

impl OwnerTree {
    /// Call before each step of a round that moves leaves. `changes` has what the round has added to
    /// each owner's total so far.
    pub fn remember(&mut self, round: u64, changes: &[(u32, u64)], owners: &Slots<OwnerRecord>) {
        self.forget_below(round.saturating_sub(MAX_OPEN_ROUNDS));
        let changes = changes.iter().map(|&(slot, change)| (&owners[slot], change));
        let leaves =
            changes.filter(|(owner, _)| owner.leaf.get() != NO_SLOT).map(|(owner, change)| {
                let total = owner.total.get().wrapping_sub(change);
                (owner.leaf.get(), OwnerTotal { total, ..owner_total(owner) })
            });
        let begun = self.undos.pop_back_if(|undo| undo.round == round);
        let mut undo =
            begun.unwrap_or(Undo { round, leaf_count: self.leaves.len(), leaves: Vec::new() });
        undo.leaves.extend(leaves);
        self.undos.push_back(undo);
    }

    pub fn forget_below(&mut self, round: u64) {
        while self.undos.pop_front_if(|undo| undo.round <= round).is_some() {}
    }

    pub fn earlier_pages<'a>(
        &'a self,
        round: u64,
        owners: &'a Slots<OwnerRecord>,
    ) -> Option<EarlierPages<'a>> {
        let next = self.undos.iter().position(|undo| undo.round - 1 == round)?;
        let leaf_count = self.undos[next].leaf_count;
        let mut overwritten = BTreeMap::new();
        for &(leaf, owner) in self.undos.range(next..).flat_map(|undo| &undo.leaves) {
            overwritten.entry(leaf).or_insert(owner);
        }
        let changed: BTreeSet<_> = overwritten.keys().map(|leaf| leaf >> PAGE_LEVEL).collect();
        let mut pages =
            EarlierPages { tree: self, owners, leaf_count, overwritten, page_roots: Vec::new() };
        let root = |index: u32| {
            let is_full = index < leaf_count >> PAGE_LEVEL;
            if is_full && !changed.contains(&index) {
                return Hash(self.levels[PAGE_LEVEL][index]);
            }
            merkle::root(pages.owners(index).iter().map(OwnerTotal::leaf).collect())
        };
        pages.page_roots = (0..leaf_count.div_ceil(PAGE_OWNERS as u32)).map(root).collect();
        Some(pages)
    }
}

impl EarlierPages<'_> {
    pub fn page(&self, index: u64) -> Option<Page> {
        let at = usize::try_from(index).ok().filter(|&at| at < self.page_roots.len())?;
        let proof = merkle::proof(self.page_roots.clone(), at);
        Some(Page { index, owners: self.owners(at as u32), proof })
    }

    fn owners(&self, index: u32) -> Vec<OwnerTotal> {
        let owner = |leaf| {
            let present = || owner_total(&self.owners[self.tree.leaves[leaf]]);
            self.overwritten.get(&leaf).copied().unwrap_or_else(present)
        };
        (index << PAGE_LEVEL..self.leaf_count).take(PAGE_OWNERS).map(owner).collect()
    }
}
