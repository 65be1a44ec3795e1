//! Saved snapshots with the transfers that they applied, for audits.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Certificate, Header, TransferId};
use serde::{Deserialize, Serialize};

/// The content type of raw transfers, and of [`History`] in Borsh.
pub const BINARY: &str = "application/octet-stream";

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SavedRound {
    pub header: Header,
    /// If None, the member has a later certificate, whose header leads back to this one.
    pub certificate: Option<Certificate>,
    /// In the order applied.
    pub transfers: Vec<TransferId>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct History {
    /// With no gaps.
    pub rounds: Vec<SavedRound>,
    /// The next request's `after`.
    pub next: u64,
}
