//! The part of a workload that goes through wallet services.

use serde::Deserialize;

/// They are all in head 0.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wallets {
    pub members: Vec<usize>,
    pub weights: Vec<f64>,
    #[serde(default)]
    pub sub_accounts: u32,
    pub webhook: Option<Webhook>,
    #[serde(default)]
    pub rebuild: bool,
    #[serde(default)]
    pub old_ids: u64,
    #[serde(default)]
    pub rss_mib: f64,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    pub takes_ms: f64,
    pub batches: bool,
}

/// Of one phase.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Orders {
    pub rate: f64,
    #[serde(default = "super::one")]
    pub batch: usize,
    #[serde(default)]
    pub backlog: usize,
    #[serde(default)]
    pub sub_accounts: u32,
    #[serde(default)]
    pub skew: f64,
    #[serde(default)]
    pub swap_share: f64,
    #[serde(default)]
    pub reservation_share: f64,
    #[serde(default)]
    pub look_up_share: f64,
    #[serde(default)]
    pub statement_readers: u32,
    #[serde(default)]
    pub catch_up_s: f64,
    #[serde(default)]
    pub p99_ms: f64,
    #[serde(default)]
    pub p9999_ms: f64,
}
