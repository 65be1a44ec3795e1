//! A member's status, with what only its server knows.

use serde::{Deserialize, Serialize};

use crate::Status;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub member: Status,
    pub version: String,
    pub recent: Recent,
    /// None if the system would not say.
    pub disk: Option<DiskSpace>,
}

/// This member's own clients' transfers, over the last few seconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Recent {
    pub saved_per_s: f64,
    /// From arrival at the server to `saved`. None if nothing was saved.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// Of the file system that holds the member's data.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}
