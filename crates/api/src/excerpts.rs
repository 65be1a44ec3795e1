//! The rounds that concern one party.

use headwater_format::{HeadAddress, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::formats::CommaSeparator;
use serde_with::{StringWithSeparator, serde_as, skip_serializing_none};

/// It has one of `address` and `owner`.
#[skip_serializing_none]
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MentionsQuery {
    pub address: Option<HeadAddress>,
    pub owner: Option<PublicKey>,
    #[serde(default)]
    pub sub_accounts: bool,
    pub after: u64,
    pub last: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mentions {
    /// Rising. They include each one up to `next` in which the party's money moved.
    pub snapshots: Vec<u64>,
    /// The next request's `after`.
    pub next: u64,
}

#[serde_as]
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExcerptsQuery {
    #[serde_as(as = "StringWithSeparator<CommaSeparator, u64>")]
    pub snapshots: Vec<u64>,
}
