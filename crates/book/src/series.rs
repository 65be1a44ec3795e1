//! A series of ids, of which only the newest in the book counts. So a wallet can replace something,
//! such as a customer's token, without having seen what another wallet last made of it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{IdHash, short_hash};

/// Its hash is these two numbers, so a cache has all of one series side by side.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeriesId {
    series: u64,
    /// Its time, and then [`Self::RANDOM_BITS`]. Of two in one snapshot, the higher is the newer.
    pub number: u64,
}

impl SeriesId {
    pub const PREFIX: &str = "headwater.series.";

    pub const RANDOM_BITS: u32 = 20;

    pub fn new(name: &impl BorshSerialize, number: u64) -> Self {
        Self { series: u64::from_be_bytes(short_hash("wallet series", name)), number }
    }

    pub fn read(id: &str) -> Option<Self> {
        let (series, number) = id.strip_prefix(Self::PREFIX)?.split_once('.')?;
        let read = |hex| u64::from_str_radix(hex, 16).ok();
        Some(Self { series: read(series)?, number: read(number)? }).filter(|it| it.text() == id)
    }

    pub fn time_ms(self) -> u64 {
        self.number >> Self::RANDOM_BITS
    }

    pub fn text(self) -> String {
        format!("{}{:016x}.{:016x}", Self::PREFIX, self.series, self.number)
    }

    pub fn key(self) -> IdHash {
        IdHash((u128::from(self.series) << 64 | u128::from(self.number)).to_be_bytes())
    }

    /// What the hashes of all its ids start with.
    pub(crate) fn key_prefix(self) -> [u8; 8] {
        self.series.to_be_bytes()
    }
}
