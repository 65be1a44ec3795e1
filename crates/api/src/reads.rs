//! Reads. Each names the saved snapshot that it is true of.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, Certificate, Entry, EntryId, Offer, Offered, Page, PublicKey, Unit,
};
use serde::{Deserialize, Serialize};
use serde_with::formats::CommaSeparator;
use serde_with::{DisplayFromStr, StringWithSeparator, serde_as, skip_serializing_none};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barrier {
    pub snapshot: u64,
}

/// How far the saved snapshots are known to be all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Horizon {
    pub snapshot: u64,
    /// By every member's word, no later snapshot will have an earlier time. 0 if one has not said.
    pub complete_until_ms: u64,
    /// What proves that time: one for each member, or none.
    #[serde(default)]
    pub words: Vec<headwater_format::TimeWord>,
    /// There will be no later snapshot.
    pub is_settled: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HorizonQuery {
    /// The time that the members are asked to vouch for. They never seal with an earlier one again.
    pub until_ms: Option<u64>,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    pub snapshot: u64,
    pub address: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
    pub entries: u64,
    /// Its open offers that the settlement gave back. It was paid out these and `amount`.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub returned: Option<u64>,
}

/// All that an owner would be paid if the head ended now.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerBalance {
    pub snapshot: u64,
    pub owner: PublicKey,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
}

#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    /// The previous page's `next`.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub after: Option<u128>,
    pub limit: Option<usize>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BalanceQuery {
    /// Adds the account's sub-accounts' money to its own.
    #[serde(default)]
    pub sub_accounts: bool,
    /// Asks for a [`SavedBalance`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub last_saved: bool,
    /// Likewise, but for the earliest snapshot from this one on whose balances the member has kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<u64>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnerBalanceQuery {
    /// Asks for a [`SavedBalance`].
    #[serde(default)]
    pub last_saved: bool,
    /// Likewise, but for the earliest snapshot from this one on whose balances the member has kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<u64>,
}

/// A balance in the last snapshot that the member knows to be saved. It has asked no peer.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBalance {
    pub snapshot: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
    /// Always set: other members may have saved later snapshots.
    pub may_be_outdated: bool,
}

#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountsQuery {
    /// The previous page's `next`.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub after: Option<u128>,
    pub limit: Option<usize>,
    /// Lists sub-accounts too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sub_accounts: bool,
}

#[serde_as]
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unspent {
    pub id: EntryId,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries {
    pub snapshot: u64,
    /// Oldest first.
    pub entries: Vec<Unspent>,
    /// None on the last page.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub next: Option<u128>,
}

pub const MAX_NAMED_SUBS: usize = 250;
/// A sub-account with more entries than this has no list among [`SubEntries`].
pub const MAX_SUB_ENTRIES: usize = 16;

#[serde_as]
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubEntriesQuery {
    #[serde_as(as = "StringWithSeparator<CommaSeparator, u32>")]
    #[serde(default)]
    pub subs: Vec<u32>,
    /// Passes no barrier, and leaves out the entries that a round which is not saved yet spends.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub last_saved: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubEntries {
    pub snapshot: u64,
    /// One for each that was asked about.
    pub lists: Vec<Option<Vec<Unspent>>>,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accounts {
    pub snapshot: u64,
    /// The balance of each address that has money.
    pub accounts: Vec<Entry>,
    /// None on the last page.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub next: Option<u128>,
}

/// An offer that nobody has spent. It may have lapsed.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenOffer {
    pub entry: EntryId,
    pub maker: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
    pub offer: Offer,
}

impl OpenOffer {
    pub fn offered(&self) -> Offered {
        let Self { entry, maker, amount, offer, .. } = *self;
        let asset = self.unit.as_ref().map(|it| it.asset).unwrap_or_default();
        Offered { entry, maker, asset, amount, offer }
    }
}

#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OffersQuery {
    /// The previous page's `next`.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub after: Option<u128>,
    pub limit: Option<usize>,
    /// Lists its sub-accounts' too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sub_accounts: bool,
    /// Lists only these, in one page.
    #[serde_as(as = "Option<StringWithSeparator<CommaSeparator, EntryId>>")]
    pub entries: Option<Vec<EntryId>>,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenOffers {
    pub snapshot: u64,
    /// Oldest first.
    pub offers: Vec<OpenOffer>,
    /// In their place once the head has settled: those that the settlement gave back to their makers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub returned: Vec<OpenOffer>,
    /// When it did, if the main ledger says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returned_ms: Option<u64>,
    /// None on the last page.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub next: Option<u128>,
}

/// What an owner who is not a member needs to be paid after the head settles.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FanoutPage {
    pub snapshot: u64,
    /// None for a member's funds key, or an owner with nothing in the head.
    pub page: Option<Page>,
}

#[skip_serializing_none]
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SnapshotsQuery {
    /// Without it, the list starts at the newest saved snapshot.
    pub after: Option<u64>,
    pub limit: Option<usize>,
    /// How long to wait if there is none yet.
    pub wait_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshots {
    /// Saved, and strictly rising.
    pub certificates: Vec<Certificate>,
    /// The next request's `after`.
    pub next: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AncestorsQuery {
    /// The number of the earlier header.
    #[serde(default)]
    pub to: u64,
}
