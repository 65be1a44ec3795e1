//! What made an address's entries. An entry's id is a hash of that, so it proves whose the entry is.

use headwater_format::EntryId;
use serde::{Deserialize, Serialize};
use serde_with::{StringWithSeparator, formats::CommaSeparator, hex::Hex, serde_as};

pub const MAX_NAMED_ORIGINS: usize = 64;

#[serde_as]
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OriginsQuery {
    #[serde_as(as = "StringWithSeparator<CommaSeparator, EntryId>")]
    pub entries: Vec<EntryId>,
    /// The previous page's.
    pub before: Option<u64>,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origins {
    /// The encoded bodies of transfers and deposits.
    #[serde_as(as = "Vec<Hex>")]
    pub bodies: Vec<Vec<u8>>,
    /// The snapshots before this one have not been searched yet.
    pub before: Option<u64>,
}
