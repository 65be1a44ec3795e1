//! A run's Bloom filter, which says from one page that the run lacks a hash.
//!
//! Memory must not grow with history, so the filter is in the run's file. It is written in sections
//! as the hashes come, each for a range of them. Its bits are a stored format, which no library's
//! next version may change: a hash that it wrongly lacked would make a saved transfer unknown.

use borsh::{BorshDeserialize, BorshSerialize};

use super::run::ITEM_BYTES;
use crate::frame::checksum;

const PAGE_WORDS: usize = ITEM_BYTES / size_of::<u64>();
/// With four bits for each, about one miss in thirty reads a leaf in vain.
const WORD_HASHES: usize = 8;
/// A section is built in a processor's cache, and a merge of any size holds only one.
const SECTION_HASHES: usize = 64 * PAGE_WORDS * WORD_HASHES;

/// It has the run's hashes from `lowest` up to the next section's.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Section {
    lowest: u64,
    first_page: u64,
    pages: u32,
}

/// The bits of one hash, which all lie in one word.
pub struct Probe {
    pub page: u64,
    word: usize,
    bits: u64,
}

impl Probe {
    /// None if the hash is below all sections.
    pub fn new(sections: &[Section], hash: u64) -> Option<Self> {
        let section = sections[..sections.partition_point(|it| it.lowest <= hash)].last()?;
        let (word, bits) = spot(hash, section.pages as usize * PAGE_WORDS);
        Some(Self { page: section.first_page + (word / PAGE_WORDS) as u64, word, bits })
    }

    pub fn is_in(&self, items: &[u8]) -> bool {
        u64::from_le_bytes(items.as_chunks().0[self.word % PAGE_WORDS]) & self.bits == self.bits
    }
}

/// A section's hashes share their top bits, so they are hashed again.
#[inline]
fn spot(hash: u64, words: usize) -> (usize, u64) {
    let mixed = checksum(0, 0, &hash.to_le_bytes());
    let bits = (0..4).fold(0, |bits, nth| bits | 1 << (mixed >> (6 * nth) & 63));
    ((((mixed >> 32) * words as u64) >> 32) as usize, bits)
}

#[derive(Default)]
pub struct FilterWriter {
    pub sections: Vec<Section>,
    /// Those that no section has yet.
    hashes: Vec<u64>,
    last: Option<u64>,
}

impl FilterWriter {
    /// In order. A repeat of a section's last hash must not begin the next.
    pub fn extend(&mut self, hashes: impl Iterator<Item = u64>) {
        self.hashes.extend(hashes.filter(|&hash| self.last.replace(hash) != Some(hash)));
    }

    /// The items of the next section's pages, which will be numbered from `first_page`. It has
    /// none unless it is full, or `is_last`.
    pub fn take_section(&mut self, first_page: u64, is_last: bool) -> Vec<[u8; ITEM_BYTES]> {
        let count = self.hashes.len().min(SECTION_HASHES);
        if count == 0 || (count < SECTION_HASHES && !is_last) {
            return Vec::new();
        }
        let pages = count.div_ceil(PAGE_WORDS * WORD_HASHES);
        self.sections.push(Section { lowest: self.hashes[0], first_page, pages: pages as u32 });
        let mut words = vec![0; pages * PAGE_WORDS];
        for hash in self.hashes.drain(..count) {
            let (word, bits) = spot(hash, words.len());
            words[word] |= bits;
        }
        let page = |words: &[u64]| {
            let mut items = [0; ITEM_BYTES];
            let places = items.as_chunks_mut().0.iter_mut();
            places.zip(words).for_each(|(place, word)| *place = word.to_le_bytes());
            items
        };
        words.chunks(PAGE_WORDS).map(page).collect()
    }
}

#[test]
fn the_bits_of_a_hash_never_change() {
    assert_eq!(
        [spot(0, 510), spot(0x1234_5678_9abc, 32_640)],
        [(397, 290482184588886016), (23883, 8933531975682)]
    );
}
