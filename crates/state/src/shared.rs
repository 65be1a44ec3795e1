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

/// An array that grows without moving. A clone is the same array.
pub struct Slots<T>(Arc<AppendOnlyVec<T>>);

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for Slots<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Slots<T> {
    pub fn len(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn get(&self, slot: u32) -> Option<&T> {
        (slot < self.len()).then(|| &self[slot])
    }

    pub fn push(&mut self, value: T) -> u32 {
        self.0.push(value) as u32
    }
}

impl<T> Index<u32> for Slots<T> {
    type Output = T;

    fn index(&self, slot: u32) -> &T {
        &self.0[slot as usize]
    }
}
