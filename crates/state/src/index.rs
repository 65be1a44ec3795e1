//! From a key's hash to its slot. Never part of an image, so its layout may differ between members.
//!
//! Shards grow one at a time, so growth is never a long pause. Removal closes the gap instead of
//! leaving a tombstone, so steady churn never causes a rehash.

use prefetch_index::prefetch_index;

use crate::records::NO_SLOT;

const SHARDS: usize = 256;
/// A shard grows by half once more than this share of its cells is in use.
const MAX_LOAD_PERCENT: usize = 66;

pub struct Index {
    shards: Vec<Shard>,
}

/// Linear probing. At least one cell is always empty, unless there are none.
#[derive(Default, Clone)]
struct Shard {
    cells: Box<[Cell]>,
    used: usize,
}

#[derive(Clone, Copy)]
struct Cell {
    /// The high half of the hash, which is enough to move the cell without reading its key.
    tag: u32,
    slot: u32,
}

const EMPTY: Cell = Cell { tag: 0, slot: NO_SLOT };

fn split(hash: u64) -> (usize, u32) {
    (hash as usize % SHARDS, (hash >> 32) as u32)
}

impl Index {
    pub fn with_capacity(keys: usize) -> Self {
        let mut shards = vec![Shard::default(); SHARDS];
        if keys >= SHARDS {
            for (number, shard) in shards.iter_mut().enumerate() {
                shard.resize(staggered(keys / SHARDS * 110 / MAX_LOAD_PERCENT + 2, number));
            }
        }
        Self { shards }
    }

    pub fn prefetch(&self, hash: u64) {
        let (number, tag) = split(hash);
        let shard = &self.shards[number];
        // A probe often runs on into the next cache line.
        prefetch_index(&shard.cells, shard.home(tag));
        prefetch_index(&shard.cells, shard.home(tag) + 4);
    }

    pub fn find(&self, hash: u64, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let (number, tag) = split(hash);
        let shard = &self.shards[number];
        let mut at = shard.home(tag);
        loop {
            let cell = shard.cells.get(at).filter(|cell| cell.slot != NO_SLOT)?;
            if cell.tag == tag && is_match(cell.slot) {
                return Some(cell.slot);
            }
            at = shard.after(at);
        }
    }

    pub fn insert(&mut self, hash: u64, slot: u32) {
        let (number, tag) = split(hash);
        let shard = &mut self.shards[number];
        shard.used += 1;
        match shard.cells.len() {
            cells if shard.used * 100 <= cells * MAX_LOAD_PERCENT => {}
            0 => shard.resize(staggered(8, number)),
            cells => shard.resize(cells + cells.div_ceil(2)),
        }
        shard.place(Cell { tag, slot });
    }

    /// The slot must have been inserted with this hash.
    pub fn remove(&mut self, hash: u64, slot: u32) {
        let (number, tag) = split(hash);
        let shard = &mut self.shards[number];
        let mut gap = shard.home(tag);
        while shard.cells[gap].slot != slot {
            assert_ne!(shard.cells[gap].slot, NO_SLOT, "the index has lost a slot");
            gap = shard.after(gap);
        }
        let mut at = shard.after(gap);
        while shard.cells[at].slot != NO_SLOT {
            let cell = shard.cells[at];
            // Differences that wrap keep their order, whatever the number of cells.
            if at.wrapping_sub(shard.home(cell.tag)) >= at.wrapping_sub(gap) {
                shard.cells[gap] = cell;
                gap = at;
            }
            at = shard.after(at);
        }
        shard.cells[gap] = EMPTY;
        shard.used -= 1;
    }
}

/// Shards fill evenly. Sizes spread over one growth step keep them from all growing at once.
fn staggered(cells: usize, shard: usize) -> usize {
    cells + cells * shard / (2 * SHARDS)
}

impl Shard {
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.cells.len() as u64) >> 32) as usize
    }

    fn after(&self, at: usize) -> usize {
        if at + 1 == self.cells.len() { 0 } else { at + 1 }
    }

    fn place(&mut self, cell: Cell) {
        let mut at = self.home(cell.tag);
        while self.cells[at].slot != NO_SLOT {
            at = self.after(at);
        }
        self.cells[at] = cell;
    }

    fn resize(&mut self, cells: usize) {
        let old = std::mem::replace(&mut self.cells, vec![EMPTY; cells].into());
        old.iter().filter(|cell| cell.slot != NO_SLOT).for_each(|cell| self.place(*cell));
    }
}
