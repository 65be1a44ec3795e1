//! The ledger's limits, and the traffic that competes with the heads.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::BY_HAND_BLOCK_MS;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::ControlError;

const MAX_TX_PER_BLOCK: u32 = 100_000;
const MAX_QUEUE_TX: u32 = 1_000_000;

#[serde_as]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Only passed on to subscribers: the caller decides when to mine.
    pub block_ms: u64,
    pub tx_per_block: u32,
    /// Room in each block that outsiders take, whatever others bid.
    pub background_tx: u32,
    /// The format's own limit holds as well.
    pub max_tx_bytes: u32,
    #[serde_as(as = "DisplayFromStr")]
    pub min_fee: u64,
    /// The most transfers that wait for a block, besides one dispute for each head.
    pub queue_tx: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            block_ms: 20_000,
            tx_per_block: 300,
            background_tx: 0,
            max_tx_bytes: MAX_TRANSFER_BYTES as u32,
            min_fee: 1,
            queue_tx: 8_192,
        }
    }
}

impl Config {
    pub fn check(&self) -> Result<(), ControlError> {
        for (name, value, least, most) in [
            ("block_ms", self.block_ms, 1, BY_HAND_BLOCK_MS),
            ("tx_per_block", self.tx_per_block.into(), 1, MAX_TX_PER_BLOCK.into()),
            ("background_tx", self.background_tx.into(), 0, self.tx_per_block.into()),
            ("max_tx_bytes", self.max_tx_bytes.into(), 1, u32::MAX.into()),
            ("min_fee", self.min_fee, 1, u32::MAX.into()),
            ("queue_tx", self.queue_tx.into(), 1, MAX_QUEUE_TX.into()),
        ] {
            if !(least..=most).contains(&value) {
                return Err(ControlError::Setting { name, least, most });
            }
        }
        Ok(())
    }
}

/// Outsiders bid `fee` for more than all the room in each of the next `blocks` blocks. They were
/// there first, so only a higher fee gets in.
#[serde_as]
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    #[serde_as(as = "DisplayFromStr")]
    pub fee: u64,
    pub blocks: u64,
}
