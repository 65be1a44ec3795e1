//! Memory that one thread changes while a checkpoint's reads it.
//!
//! These are plain loads and stores, which order nothing. The state's lock orders all other readers,
//! and [`crate::table`] says what a checkpoint may rely on.

use std::ops::Index;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use append_only_vec::AppendOnlyVec;
use prefetch_index::prefetch_index;

macro_rules! number {
    ($name:ident, $atomic:ty, $plain:ty) => {
        #[derive(Default)]
        pub struct $name($atomic);

        impl $name {
            pub fn get(&self) -> $plain {
                self.0.load(Relaxed)
            }

            pub fn set(&self, value: $plain) {
                self.0.store(value, Relaxed);
            }

            /// Wraps. As only one thread writes, this need not be one step.
            pub fn add(&self, value: $plain) {
                self.set(self.get().wrapping_add(value));
            }
        }
    };
}

number!(U32, AtomicU32, u32);
number!(U64, AtomicU64, u64);

#[derive(Default)]
pub struct Key([U64; 4]);

fn words(key: &[u8; 32]) -> [u64; 4] {
    bytemuck::cast(*key)
}

impl Key {
    pub fn get(&self) -> [u8; 32] {
        bytemuck::cast(self.0.each_ref().map(U64::get))
    }

    pub fn set(&self, key: &[u8; 32]) {
        self.0.iter().zip(words(key)).for_each(|(own, word)| own.set(word));
    }

    pub fn is(&self, key: &[u8; 32]) -> bool {
        self.0.iter().zip(words(key)).fold(0, |unlike, (own, word)| unlike | (own.get() ^ word))
            == 0
    }
}

/// Starts loading the cache line in which a value begins.
pub fn prefetch<T>(value: &T) {
    prefetch_index(std::slice::from_ref(value), 0);
}

/// Blank values are made so many at a time, as each single one would cost two locked instructions.
const BLANKS: usize = 32;

/// An array that grows without moving. A clone shares the values that there were by then, and must
/// not grow.
pub struct Slots<T> {
    values: Arc<AppendOnlyVec<T>>,
    len: u32,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { values: Arc::default(), len: 0 }
    }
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

    pub fn get(&self, slot: u32) -> Option<&T> {
        (slot < self.len).then(|| &self[slot])
    }
}

impl<T: Default> Slots<T> {
    /// Adds a blank value, and returns its slot.
    pub fn grow(&mut self) -> u32 {
        if self.len as usize == self.values.len() {
            match Arc::get_mut(&mut self.values) {
                Some(values) => (0..BLANKS).for_each(|_| _ = values.push_mut(T::default())),
                None => _ = self.values.push(T::default()),
            }
        }
        self.len += 1;
        self.len - 1
    }
}

impl<T> Index<u32> for Slots<T> {
    type Output = T;

    fn index(&self, slot: u32) -> &T {
        #[cfg(test)]
        crate::read_costs::count_visit();
        &self.values[slot as usize]
    }
}
