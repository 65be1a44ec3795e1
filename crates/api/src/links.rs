//! A book's links, in order.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Body, TransferId};
use serde::{Deserialize, Serialize};
use serde_with::skip_serializing_none;

/// The most links in a page, and the default.
pub const MAX_LINKS: usize = 10_000;

/// With neither `after` nor `from`, the page starts at the book's first link.
#[skip_serializing_none]
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinksQuery {
    /// The id of the last link that the reader has.
    pub after: Option<TransferId>,
    /// Starts at the first link in or after this snapshot, for when earlier history is gone.
    pub from: Option<u64>,
    pub limit: Option<usize>,
    /// How long to wait if there is none yet.
    pub wait_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Links {
    /// Oldest first, with no gaps.
    pub links: Vec<SavedLink>,
    /// No link that was saved before the request is left to read.
    pub caught_up: bool,
}

/// The next link's first input proves `body`. The rest is the member's word.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SavedLink {
    pub snapshot: u64,
    pub time_ms: u64,
    /// The number of its first withdrawal, if it has any.
    pub first_withdrawal: Option<u64>,
    pub body: Body,
}
