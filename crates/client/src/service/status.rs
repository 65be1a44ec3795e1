//! A wallet service's status. `docs/wallet-openapi.yaml` describes each field.

use std::collections::BTreeMap;

use headwater_api::Condition;
use headwater_format::{Address, HeadAddress, HeadId, PublicKey, Sum, TransferId};
use serde::Deserialize;
use serde_with::{DisplayFromStr, serde_as};

#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct WalletStatus {
    pub head: HeadId,
    pub role: String,
    pub instance: Option<String>,
    pub journal_id: Option<String>,
    pub term: Option<u64>,
    pub book: Option<String>,
    pub book_snapshot: Option<u64>,
    #[serde(default)]
    pub webhook_errors: BTreeMap<String, String>,
    #[serde(default)]
    pub webhook_places: BTreeMap<String, String>,
    pub ledger_height: Option<u64>,
    pub member: Option<String>,
    pub condition: Option<Condition>,
    pub pending: u64,
    pub saved: u64,
    pub cancelled: u64,
    pub failed: u64,
    pub waiting: Option<u64>,
    pub oldest_pending_ms: Option<u64>,
    pub waits: Option<Waits>,
    pub conflicts: u64,
    pub merges: u64,
    pub history_gone_until: Option<String>,
    #[serde(default)]
    pub unread_adoptions: Vec<TransferId>,
    pub journal_damage: Vec<String>,
    pub accounts: BTreeMap<String, AccountStatus>,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct AccountStatus {
    pub address: Address,
    /// The one to give to payers.
    pub head_address: HeadAddress,
    /// Of the coin. `assets` has the others. None if no member answers.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub available: Option<u128>,
    pub assets: Option<Vec<Sum>>,
    pub key: Option<PublicKey>,
    pub sub_accounts: Option<u64>,
    pub free_entries: Option<u64>,
    pub queued: u64,
    pub journal: String,
    pub webhook_cursor: Option<String>,
    pub feed_lag_ms: Option<u64>,
    pub webhook_lag_ms: Option<u64>,
    pub webhook_batch_size: Option<u64>,
    pub sub_accounts_cursor: Option<String>,
    #[serde(default)]
    pub former_cursors: BTreeMap<String, String>,
    #[serde(default)]
    pub unlisted_formers: Vec<Address>,
}

/// From an order's arrival to its ending.
#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct Waits {
    pub count: u64,
    pub sum_ms: u64,
    pub buckets: Vec<WaitBucket>,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct WaitBucket {
    pub up_to_ms: u64,
    pub count: u64,
}
