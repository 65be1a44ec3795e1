//! From a key's hash to its slot. Never part of an image, so its layout may differ between members.
//!
//! Nearly every operation reads one cache line, and takes no branch that is hard to foresee. Shards
//! grow one at a time, so growth is never a long pause. Removal leaves no tombstone, so steady churn
//! never causes a rehash.

use wide::u32x8;

use crate::in_order::map_all;
use crate::shared::prefetch;

const SHARDS: usize = 512;
const BUCKET_CELLS: usize = 7;
/// A shard grows by half once it has more keys than this for each bucket.
const MAX_LOAD: usize = 4;
/// The tag of an empty cell.
const EMPTY: u32 = 0;
/// A thread builds so many shards of a restored index in a row.
const BUILT_TOGETHER: usize = 16;
/// A batch's changes are made in so many groups.
pub const GROUPS: usize = 8;
const GROUP_SHARDS: usize = SHARDS / GROUPS;

pub struct Index {
    shards: Box<[Shard; SHARDS]>,
}

/// A key lies in the first bucket, from its home on, that had room when it came.
#[derive(Default)]
struct Shard {
    buckets: Box<[Bucket]>,
    used: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// The high half of each hash, which is enough to move its cell without reading the key. The
    /// last only fills the vector.
    tags: [u32; BUCKET_CELLS + 1],
    slots: [u32; BUCKET_CELLS],
    /// How many keys found it full, and lie further on.
    passed: u32,
}

#[inline]
fn split(hash: u64) -> (usize, u32) {
    (hash as usize % SHARDS, (hash >> 32) as u32 | 1)
}

/// Each shard's tags and slots. Built from these one at a time, a shard stays in the cache.
pub struct Unplaced(Vec<Vec<(u32, u32)>>);

impl Unplaced {
    /// With room for about so many, though some shards get more than their share.
    pub fn expecting(keys: usize) -> Self {
        let share = keys / SHARDS;
        Self((0..SHARDS).map(|_| Vec::with_capacity(share + 2 * share.isqrt())).collect())
    }

    #[inline]
    pub fn push(&mut self, hash: u64, slot: u32) {
        let (number, tag) = split(hash);
        self.0[number].push((tag, slot));
    }
}

/// Some shards, which one thread can change while others change the rest.
pub struct Group<'a>(&'a mut [Shard]);

impl Default for Index {
    fn default() -> Self {
        Self { shards: Box::new(std::array::from_fn(|_| Shard::default())) }
    }
}

impl Index {
    pub fn of(threads: usize, keys: &[Unplaced]) -> Self {
        let shard = |number| Shard::of(number, keys.iter().map(move |it| &it.0[number][..]));
        let build = |first| Vec::from_iter((first..first + BUILT_TOGETHER).map(shard));
        let built = map_all(threads, (0..SHARDS).step_by(BUILT_TOGETHER), build);
        let mut index = Self::default();
        index.shards.iter_mut().zip(built.into_iter().flatten()).for_each(|(it, new)| *it = new);
        index
    }

    /// Starts loading the buckets of all these hashes.
    pub fn prefetch(&self, hashes: &[u64]) {
        for (number, tag) in hashes.iter().copied().map(split) {
            let shard = &self.shards[number];
            shard.buckets.get(shard.home(tag)).inspect(|it| prefetch(*it));
        }
    }

    /// For new keys whose buckets have arrived: starts loading the next after each that is full.
    pub fn prefetch_overflows(&self, hashes: &[u64]) {
        for (number, tag) in hashes.iter().copied().map(split) {
            let (shard, home) = (&self.shards[number], self.shards[number].home(tag));
            let is_full =
                shard.buckets.get(home).is_some_and(|it| it.cells(EMPTY).next().is_none());
            shard.buckets.get(home + usize::from(is_full)).inspect(|it| prefetch(*it));
        }
    }

    #[inline(always)]
    pub fn find(&self, hash: u64, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let (number, tag) = split(hash);
        let shard = &self.shards[number];
        let mut at = shard.home(tag);
        for _ in 0..shard.buckets.len() {
            let bucket = &shard.buckets[at];
            for cell in bucket.cells(tag) {
                if is_match(bucket.slots[cell]) {
                    return Some(bucket.slots[cell]);
                }
            }
            if bucket.passed == 0 {
                return None;
            }
            at = shard.after(at);
        }
        None
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, slot: u32) {
        let (number, tag) = split(hash);
        self.shards[number].insert(number, tag, slot);
    }

    /// The slot must have been inserted with this hash.
    #[inline]
    pub fn remove(&mut self, hash: u64, slot: u32) {
        let (number, tag) = split(hash);
        self.shards[number].remove(tag, slot);
    }

    pub fn groups(&mut self) -> impl Iterator<Item = Group<'_>> {
        self.shards.chunks_mut(GROUP_SHARDS).map(Group)
    }
}

impl Group<'_> {
    /// The place of the one that has this hash.
    #[inline]
    pub fn of(hash: u64) -> usize {
        split(hash).0 / GROUP_SHARDS
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        let (number, tag) = split(hash);
        let shard = &self.0[number % GROUP_SHARDS];
        shard.buckets.get(shard.home(tag)).inspect(|it| prefetch(*it));
    }

    /// Inserts the slot if it `is_new`, and else removes it.
    #[inline]
    pub fn change(&mut self, hash: u64, slot: u32, is_new: bool) {
        let (number, tag) = split(hash);
        let shard = &mut self.0[number % GROUP_SHARDS];
        if is_new { shard.insert(number, tag, slot) } else { shard.remove(tag, slot) }
    }
}

/// Shards fill evenly. Sizes spread over one growth step keep them from all growing at once.
fn staggered(buckets: usize, shard: usize) -> usize {
    buckets + buckets * shard / (2 * SHARDS)
}

impl Bucket {
    #[inline]
    fn cells(&self, tag: u32) -> impl Iterator<Item = usize> + use<> {
        let alike = u32x8::from_array(self.tags).simd_eq(u32x8::splat(tag)).to_bitmask();
        let mut left = alike & ((1 << BUCKET_CELLS) - 1);
        std::iter::from_fn(move || {
            let cell = (left != 0).then(|| left.trailing_zeros() as usize)?;
            left &= left - 1;
            Some(cell)
        })
    }
}

impl Shard {
    fn of<'a>(number: usize, cells: impl Iterator<Item = &'a [(u32, u32)]> + Clone) -> Self {
        let mut shard = Self { used: cells.clone().map(<[_]>::len).sum(), ..Self::default() };
        if shard.used > 0 {
            shard.resize(staggered(shard.used * 21 / 20 / MAX_LOAD + 1, number));
        }
        cells.flatten().for_each(|&(tag, slot)| shard.place(tag, slot));
        shard
    }

    #[inline]
    fn home(&self, tag: u32) -> usize {
        (u64::from(tag).wrapping_mul(self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }

    /// `number` is the shard's own.
    #[inline]
    fn insert(&mut self, number: usize, tag: u32, slot: u32) {
        self.used += 1;
        match self.buckets.len() {
            buckets if self.used <= buckets * MAX_LOAD => {}
            0 => self.resize(1),
            8 => self.resize(staggered(16, number)),
            buckets => self.resize(buckets + buckets.div_ceil(2)),
        }
        self.place(tag, slot);
    }

    #[inline]
    fn remove(&mut self, tag: u32, slot: u32) {
        self.used -= 1;
        let mut at = self.home(tag);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(cell) = bucket.cells(tag).find(|&it| bucket.slots[it] == slot) {
                bucket.tags[cell] = EMPTY;
                return;
            }
            bucket.passed = bucket.passed.checked_sub(1).expect("the index has lost a slot");
            at = self.after(at);
        }
    }

    #[inline]
    fn place(&mut self, tag: u32, slot: u32) {
        let mut at = self.home(tag);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(cell) = bucket.cells(EMPTY).next() {
                (bucket.tags[cell], bucket.slots[cell]) = (tag, slot);
                return;
            }
            bucket.passed += 1;
            at = self.after(at);
        }
    }

    #[cold]
    fn resize(&mut self, buckets: usize) {
        let old = std::mem::replace(&mut self.buckets, vec![Bucket::default(); buckets].into());
        let cells = old.iter().flat_map(|it| it.tags.into_iter().zip(it.slots));
        cells.filter(|cell| cell.0 != EMPTY).for_each(|(tag, slot)| self.place(tag, slot));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seeded hashes hardly ever fill a bucket twice over, wrap round, or share a tag.
    #[test]
    fn keys_that_all_want_the_last_bucket_are_found_until_they_are_removed() {
        let hash = |slot: u32| u64::from(u32::MAX - slot % 5) << 32;
        let (mut index, mut present) = (Index::default(), [false; 101]);
        for slot in (0..1_000u32).map(|step| (step * step / 7) % 101) {
            match std::mem::replace(&mut present[slot as usize], false) {
                true => index.remove(hash(slot), slot),
                false => {
                    index.insert(hash(slot), slot);
                    present[slot as usize] = true;
                }
            }
            for (slot, is_there) in (0..).zip(present) {
                assert_eq!(index.find(hash(slot), |it| it == slot).is_some(), is_there);
            }
        }
    }
}
