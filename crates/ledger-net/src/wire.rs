//! What the client and the server exchange. Views and offers are Borsh, and the rest is JSON.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Asset, BlockRef, EntryId, Hash, LedgerId, TransferId, ViewQuery};
use headwater_ledger::{Block, Config, Erased, Flood};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

/// The longest that the server holds a request for a new tip.
pub(crate) const MAX_WAIT_MS: u64 = 25_000;
/// The most entries in one request or answer.
pub(crate) const MAX_ENTRIES: usize = 10_000;
/// Several times the longest view, or page of entries or blocks.
pub(crate) const MAX_REPLY_BYTES: usize = 32 << 20;
pub(crate) const VIEW_VERSION: u8 = 2;
pub(crate) const MAX_MINED_BLOCKS: u64 = 10_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    pub ledger: LedgerId,
    /// The tip's.
    pub height: u64,
    pub hash: Hash,
    pub final_height: u64,
    pub config: Config,
    pub flood: Flood,
    /// Transfers waiting for a block.
    pub queued: usize,
    /// The longest that a block took from being due to being durable, since the process started.
    pub slowest_block_ms: u64,
    /// Where the journal's first damaged record begins, if its last check found one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub journal_damaged_at: Option<u64>,
}

impl Info {
    pub fn tip(&self) -> BlockRef {
        BlockRef { height: self.height, hash: self.hash }
    }
}

/// The settings to change. The others stay as they are.
#[serde_as]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigChange {
    pub block_ms: Option<u64>,
    pub tx_per_block: Option<u32>,
    pub background_tx: Option<u32>,
    pub max_tx_bytes: Option<u32>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub min_fee: Option<u64>,
    pub queue_tx: Option<u32>,
}

impl ConfigChange {
    pub(crate) fn between(old: Config, new: Config) -> Self {
        fn changed<T: PartialEq>(old: T, new: T) -> Option<T> {
            (old != new).then_some(new)
        }
        Self {
            block_ms: changed(old.block_ms, new.block_ms),
            tx_per_block: changed(old.tx_per_block, new.tx_per_block),
            background_tx: changed(old.background_tx, new.background_tx),
            max_tx_bytes: changed(old.max_tx_bytes, new.max_tx_bytes),
            min_fee: changed(old.min_fee, new.min_fee),
            queue_tx: changed(old.queue_tx, new.queue_tx),
        }
    }

    pub fn applied_to(self, old: Config) -> Config {
        Config {
            block_ms: self.block_ms.unwrap_or(old.block_ms),
            tx_per_block: self.tx_per_block.unwrap_or(old.tx_per_block),
            background_tx: self.background_tx.unwrap_or(old.background_tx),
            max_tx_bytes: self.max_tx_bytes.unwrap_or(old.max_tx_bytes),
            min_fee: self.min_fee.unwrap_or(old.min_fee),
            queue_tx: self.queue_tx.unwrap_or(old.queue_tx),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolledBack {
    /// The highest block that stayed.
    pub kept_height: u64,
    /// The new tip's.
    pub height: u64,
    /// The transfers of the erased blocks, in order.
    pub erased: Vec<TransferId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ViewRequest {
    pub query: ViewQuery,
    pub wait_past: Option<Hash>,
    pub wait_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ViewParameters {
    /// Borsh does not describe itself, so a subscriber names the layout that it can read.
    pub version: Option<u8>,
    /// Asks for a [`TipAge`] after the view.
    pub nonce: Option<u64>,
    /// Asks for the ledger's time after that.
    pub time: Option<u8>,
    /// Asks for the view's `own_traces` after that.
    pub traces: Option<u8>,
    /// Asks for its `lives` after that.
    pub lives: Option<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct TipAge {
    /// The request's. An answer that was kept and is served again has another.
    pub nonce: u64,
    pub ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InfoQuery {
    pub wait_past: Option<Hash>,
    pub wait_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyQuery {
    /// Leaves out the heads that only a rollback could make the key serve again.
    #[serde(default)]
    pub at_tip: bool,
}

/// Each costs a scan of the queue.
pub(crate) const MAX_FORMER_TAGS: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OfferQuery {
    /// JSON: pairs of an address and a tag.
    pub former_tags: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BlocksQuery {
    #[serde(default)]
    pub from: u64,
    /// Leaves out so many of the first block's transactions, and lets the page end inside a block.
    pub skip: Option<usize>,
    /// Without it, operations that only a reader of stays can parse are left out.
    pub lives: Option<u8>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BlockPart {
    #[serde(flatten)]
    pub block: Block,
    /// How many the page had no room for.
    #[serde(default)]
    pub transactions_left: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AssetQuery {
    #[serde(default)]
    pub asset: Asset,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct IssueRequest {
    pub code: String,
    pub decimals: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EntriesQuery {
    #[serde(default)]
    pub asset: Asset,
    pub after_amount: Option<u64>,
    pub after_id: Option<EntryId>,
    pub limit: Option<usize>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MineRequest {
    pub blocks: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RollbackRequest {
    pub depth: u64,
    pub erased: Erased,
    /// Defaults to `depth` blocks of outsiders' transactions.
    pub fork: Option<Vec<Vec<headwater_format::Transfer>>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ErrorBody {
    pub error: String,
}

/// A long poll ends a little after the next block was due.
pub(crate) fn longest_poll_ms(block_ms: u64) -> u64 {
    headwater_format::pace_ms(block_ms).saturating_mul(5) / 4
}
