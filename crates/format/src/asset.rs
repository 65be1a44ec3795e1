//! What an amount is an amount of.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Asset(pub u32);

impl Asset {
    /// The main ledger's own, in which fees are paid.
    pub const COIN: Self = Self(0);

    pub fn is_coin(&self) -> bool {
        *self == Self::COIN
    }
}

/// A header's sums in one asset other than the coin.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AssetTotals {
    pub asset: Asset,
    #[serde_as(as = "Vec<DisplayFromStr>")]
    pub member_totals: Vec<u64>,
    #[serde_as(as = "DisplayFromStr")]
    pub other_total: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub deposited: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub withdrawn: u128,
}

impl AssetTotals {
    pub fn conserves_value(&self) -> bool {
        let held = self.member_totals.iter().chain([&self.other_total]).map(|&it| u128::from(it));
        held.sum::<u128>().checked_add(self.withdrawn) == Some(self.deposited)
    }
}
