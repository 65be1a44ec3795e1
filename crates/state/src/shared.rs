//! Memory that one thread changes while a checkpoint's reads it.
//!
//! These are plain loads and stores, which order nothing. The state's lock orders all other readers,
//! and [`crate::table`] says what a checkpoint may rely on.

use std::ops::Index;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use bytemuck::Zeroable;
use prefetch_index::prefetch_index;

macro_rules! number {
    ($name:ident, $atomic:ty, $plain:ty) => {
        #[derive(Zeroable)]
        pub struct $name($atomic);

        impl $name {
            #[inline]
            pub fn get(&self) -> $plain {
                self.0.load(Relaxed)
            }

            #[inline]
            pub fn set(&self, value: $plain) {
                self.0.store(value, Relaxed);
            }

            /// Wraps. As only one thread writes, this need not be one step.
            #[inline]
            pub fn add(&self, value: $plain) {
                self.set(self.get().wrapping_add(value));
            }
        }
    };
}

number!(U32, AtomicU32, u32);
number!(U64, AtomicU64, u64);

#[derive(Zeroable)]
pub struct Key([U64; 4]);

#[inline]
fn words(key: &[u8; 32]) -> [u64; 4] {
    bytemuck::cast(*key)
}

impl Key {
    #[inline]
    pub fn get(&self) -> [u8; 32] {
        let [a, b, c, d] = &self.0;
        bytemuck::cast([a.get(), b.get(), c.get(), d.get()])
    }

    #[inline]
    pub fn set(&self, key: &[u8; 32]) {
        self.0.iter().zip(words(key)).for_each(|(own, word)| own.set(word));
    }

    #[inline]
    pub fn is(&self, key: &[u8; 32]) -> bool {
        self.0.iter().zip(words(key)).fold(0, |unlike, (own, word)| unlike | (own.get() ^ word))
            == 0
    }
}

/// Starts loading the cache line in which a value begins.
#[inline]
pub fn prefetch<T>(value: &T) {
    prefetch_index(std::slice::from_ref(value), 0);
}

/// The same for all the lines of a value that takes two or three.
#[inline]
pub fn prefetch_all<T>(value: &T) {
    let anywhere: &[u8] = &[];
    let start = std::ptr::from_ref(value).addr().wrapping_sub(anywhere.as_ptr().addr());
    for step in [0, size_of::<T>() / 2, size_of::<T>() - 1] {
        prefetch_index(anywhere, start.wrapping_add(step));
    }
}

/// Each further bin is twice as large as the one before.
const FIRST_BIN: u64 = 32;
const BINS: usize = (u32::BITS + 1 - FIRST_BIN.ilog2()) as usize;
/// Moving so many values takes a few milliseconds.
const MOST_MOVED: u32 = 1 << 17;
/// The last move so gives room for eight million.
const GROWTH_BY_MOVING: usize = 64;

/// An array that grows with no long pause. A clone shares the values that there were by then, and
/// must not grow.
pub struct Slots<T> {
    values: Arc<Values<T>>,
    len: u32,
}

/// The system gives a large array its memory only as that is first written, on any thread.
struct Values<T> {
    /// Rounds run a tenth to a fifth faster on these than on the rest.
    first: Box<[T]>,
    bins: [OnceLock<Box<[T]>>; BINS],
}

/// The bin of a value that comes so many after the first, and its place there.
#[inline(always)]
fn locate(slot: u32) -> (usize, usize) {
    let shifted = u64::from(slot) + FIRST_BIN;
    ((shifted.ilog2() - FIRST_BIN.ilog2()) as usize, (shifted ^ (1 << shifted.ilog2())) as usize)
}

impl<T> Clone for Slots<T> {
    fn clone(&self) -> Self {
        Self { values: self.values.clone(), len: self.len }
    }
}

impl<T> Slots<T> {
    pub fn len(&self) -> u32 {
        self.len
    }

    #[inline(always)]
    pub fn get(&self, slot: u32) -> Option<&T> {
        (slot < self.len).then(|| &self[slot])
    }
}

impl<T: Zeroable> Slots<T> {
    /// Empty. Room that is not used takes no memory.
    pub fn expecting(count: usize) -> Self {
        let first = bytemuck::try_zeroed_slice_box(count).unwrap_or_default();
        Self { values: Arc::new(Values { first, bins: [const { OnceLock::new() }; BINS] }), len: 0 }
    }

    /// Adds so many values of zeros, and returns the slot of the first.
    pub fn grow(&mut self, count: u32) -> u32 {
        if self.len as usize >= self.values.first.len() && self.len <= MOST_MOVED {
            self.move_to_a_longer_array();
        }
        let (Values { first, bins }, old_len) = (&*self.values, self.len);
        self.len += count;
        if let Some(end) = self.len.checked_sub(first.len() as u32) {
            let needed = locate(end.saturating_sub(count)).0..=locate(end).0;
            for (bin, values) in needed.clone().zip(&bins[needed]) {
                values.get_or_init(|| bytemuck::zeroed_slice_box((FIRST_BIN as usize) << bin));
            }
        }
        old_len
    }

    /// Does nothing while it has a clone, or if the system has no such room.
    #[cold]
    fn move_to_a_longer_array(&mut self) {
        let Some(Values { first, bins }) = Arc::get_mut(&mut self.values) else { return };
        let length = (self.len as usize * GROWTH_BY_MOVING).max(FIRST_BIN as usize);
        let Ok(longer) = bytemuck::try_zeroed_slice_box(length) else { return };
        let (old_first, old_bins) = (std::mem::replace(first, longer), std::mem::take(bins));
        let binned = old_bins.into_iter().filter_map(OnceLock::into_inner).flatten();
        let values = old_first.into_iter().chain(binned).take(self.len as usize);
        first.iter_mut().zip(values).for_each(|(place, value)| *place = value);
    }
}

impl<T> Index<u32> for Slots<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: u32) -> &T {
        #[cfg(test)]
        crate::read_costs::count_visit();
        let Values { first, bins } = &*self.values;
        first.get(slot as usize).unwrap_or_else(|| {
            let (bin, place) = locate(slot.wrapping_sub(first.len() as u32));
            &bins[bin].get().expect("a slot is in use only once it has been added")[place]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_to(slots: &mut Slots<U32>, len: u32) {
        while slots.len() < len {
            let slot = slots.grow(1);
            assert_eq!(slots[slot].get(), 0);
            slots[slot].set(!slot);
        }
        assert!((0..len).all(|slot| slots[slot].get() == !slot));
    }

    fn is_flat(slots: &Slots<U32>) -> bool {
        slots.len() as usize <= slots.values.first.len()
    }

    #[test]
    fn values_that_were_not_expected_end_up_in_one_array() {
        for expected in [0, 1, 1_000] {
            let mut slots = Slots::expecting(expected);
            fill_to(&mut slots, 2 * MOST_MOVED);
            assert!(is_flat(&slots));
        }
    }

    #[test]
    fn none_moves_while_a_clone_shares_it_or_once_there_are_many() {
        for (len, moves_later) in [(5_000, true), (MOST_MOVED + 1, false)] {
            let mut slots = Slots::expecting(100);
            fill_to(&mut slots, 50);
            let clone = slots.clone();
            fill_to(&mut slots, len);
            assert!(std::ptr::eq(&clone[49], &slots[49]) && !is_flat(&slots));
            drop(clone);
            fill_to(&mut slots, len + 1);
            assert_eq!(is_flat(&slots), moves_later);
        }
    }
}
