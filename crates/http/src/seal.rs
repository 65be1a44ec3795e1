//! Seals a limited token's cursors.
//!
//! A plain cursor counts other people's entries or transfers too. A sealed one is a tag of that count,
//! and the count under a pad drawn from the tag. So it can be neither read nor guessed at.

use headwater_format::{Address, hash_of};

pub struct Seal<'a> {
    pub key: &'a [u8; 32],
    pub address: Address,
}

impl Seal<'_> {
    pub fn close(&self, cursor: u64) -> u128 {
        let tag = self.draw("cursor-tag", cursor);
        u128::from(tag) << 64 | u128::from(cursor ^ self.draw("cursor-pad", tag))
    }

    /// None unless [`Self::close`] made it.
    pub fn open(&self, sealed: u128) -> Option<u64> {
        let cursor = sealed as u64 ^ self.draw("cursor-pad", (sealed >> 64) as u64);
        (self.close(cursor) == sealed).then_some(cursor)
    }

    fn draw(&self, domain: &str, value: u64) -> u64 {
        let hash = hash_of(domain, &(self.key, self.address, value));
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))
    }
}
