//! What a wallet service takes and gives. `docs/wallet-openapi.yaml` describes each field.
//!
//! Times are in RFC 3339, such as `2027-01-31T16:00:00Z`.

use std::fmt;

use headwater_api::ApiError;
use headwater_format::{Address, EntryId, HeadAddress, HeadId, Sum, TransferId, Unit};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, SerializeDisplay, hex::Hex, serde_as, skip_serializing_none};

use super::{Offer, Price};

#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Clone, Default, Serialize)]
pub struct Order {
    pub id: String,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// Its code. With none, the coin.
    pub asset: Option<String>,
    /// A withdrawal may have none, and then goes to the account's owner.
    pub to: Option<HeadAddress>,
    pub reference: Option<String>,
    /// By name. It may be left out if the token can use only one.
    pub account: Option<String>,
    /// Pays from that sub-account.
    pub sub: Option<u32>,
    /// Keep it with the order, as every resend must have the same.
    pub created_at: Option<String>,
    /// A height of the main ledger. If it passes first, the order fails with `expired`.
    pub valid_until: Option<u64>,
    /// Only for an offer.
    pub price: Option<Price>,
    /// For an offer or a reservation: the last height at which `to` can take it.
    pub until: Option<u64>,
    /// For a withdrawal: it may share a list with others.
    pub bulk: Option<bool>,
    /// In a batch, unless it is a payment. For example, `withdrawal`.
    pub kind: Option<String>,
}

impl Order {
    pub fn new(id: impl Into<String>, amount: u64, to: impl Into<HeadAddress>) -> Self {
        Self { id: id.into(), amount, to: Some(to.into()), ..Self::default() }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderStatus {
    Pending,
    Saved,
    Cancelled,
    Failed,
    Stopped,
    /// No wallet says this: a call for many orders has had no report of this one.
    #[default]
    Unknown,
}

/// Until it is final, send the same order again, and never pay another way.
#[serde_as]
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
pub struct Report {
    /// The only head that it speaks for.
    pub head: Option<HeadId>,
    /// None in a list, for an id that this wallet was never told.
    pub id: Option<String>,
    pub status: OrderStatus,
    #[serde(rename = "final")]
    pub is_final: bool,
    pub code: Option<String>,
    pub message: String,
    pub from: Option<Address>,
    pub sub: Option<u32>,
    pub to: Option<Address>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub amount: Option<u64>,
    pub reference: Option<String>,
    pub kind: Option<String>,
    pub withdrawal: Option<bool>,
    /// None for the coin.
    pub unit: Option<Unit>,
    /// The one that it ends, or has made.
    pub offer: Option<Offer>,
    /// If it ended in a head before this one, whose `transfer`, `snapshot` and `payout` these are.
    pub earlier_head: Option<HeadId>,
    pub transfer: Option<TransferId>,
    pub snapshot: Option<u64>,
    pub payout: Option<Payout>,
    /// Transfers by which another holder of the keys has paid under this id.
    #[serde(default)]
    pub other_payments: Vec<TransferId>,
}

/// A saved withdrawal on the main ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Payout {
    #[serde(rename = "final")]
    pub is_final: bool,
    pub number: Option<u64>,
    /// In its list, if it is in one.
    pub place: Option<u8>,
    pub entry: Option<EntryId>,
}

/// What became of one order of a batch.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(untagged)]
pub enum BatchItem {
    Report(Box<Report>),
    /// The error that it would have had alone.
    Refused {
        id: String,
        error: ApiError,
    },
}

impl BatchItem {
    pub fn id(&self) -> Option<&str> {
        match self {
            Self::Report(report) => report.id.as_deref(),
            Self::Refused { id, .. } => Some(id),
        }
    }
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Page<T> {
    /// Oldest first. A page can be empty before the end.
    #[serde(rename = "payments", alias = "lines")]
    pub items: Vec<T>,
    /// The next request's `from`.
    pub next: String,
    pub caught_up: bool,
    /// For new money: former addresses that are not in the feed.
    #[serde(default)]
    pub left_out: Vec<Address>,
    /// For a statement that begins at the head's start: the balance after this page.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub balance: Option<i128>,
    /// For a statement. None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
}

/// The sub-accounts that a feed is of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, SerializeDisplay)]
pub enum Subs {
    One(u32),
    /// The account together with all of them.
    All,
}

impl fmt::Display for Subs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::One(number) => number.fmt(f),
            Self::All => f.write_str("all"),
        }
    }
}

#[skip_serializing_none]
#[derive(Debug, Clone, Default, Serialize)]
pub struct IncomingQuery {
    pub account: Option<String>,
    pub sub: Option<Subs>,
    /// A cursor, a snapshot number, or `now`. Without it, the head's start.
    pub from: Option<String>,
    pub wait_ms: Option<u64>,
    /// Without these, the feed has only the coin, and no offers.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub all_assets: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub offers: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IncomingKind {
    Received,
    Deposit,
    /// The account's own money, from a former address.
    Sweep,
    /// These two are no money, and have an amount of 0.
    Offered,
    OfferEnded,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Accepted,
    Declined,
    Captured,
    Released,
    Retracted,
    Lapsed,
}

/// Credit each `entry` once, unless it is a sweep.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Incoming {
    pub entry: EntryId,
    pub account: String,
    pub sub: Option<u32>,
    pub kind: IncomingKind,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
    pub offer: Option<Offer>,
    /// For an offer that has ended: how, and what of it went back to its maker.
    pub outcome: Option<Outcome>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub returned: Option<u64>,
    pub from: Vec<Address>,
    /// None if it is empty or is not text.
    pub reference: Option<String>,
    #[serde_as(as = "Hex")]
    pub reference_hex: Vec<u8>,
    pub transfer: TransferId,
    pub snapshot: u64,
    pub time: String,
    pub cursor: String,
}

#[skip_serializing_none]
#[derive(Debug, Clone, Default, Serialize)]
pub struct StatementQuery {
    pub account: Option<String>,
    pub sub: Option<u32>,
    /// Its code. With none, the coin.
    pub asset: Option<String>,
    /// An earlier page's `next`, or a snapshot number. Without it, the head's start.
    pub from: Option<String>,
    /// Without it, as many lines as a page can have.
    #[serde(skip)]
    pub limit: Option<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LineKind {
    Deposit,
    Received,
    /// The balance from an earlier head.
    Moved,
    Paid,
    Withdrawn,
    /// Set aside as an offer or a reservation, and what came back from one.
    Offered,
    Returned,
    /// A stay has paid the address out, as its owner was no member.
    PaidOut,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct StatementLine {
    pub kind: LineKind,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// None in a statement that does not begin at the head's start.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub balance: Option<i128>,
    pub id: Option<String>,
    pub parties: Vec<Address>,
    pub reference: Option<String>,
    pub transfer: TransferId,
    pub snapshot: u64,
    pub time: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Read,
    Pay,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct SubAccount {
    pub account: String,
    pub sub: u32,
    /// To hand to those who are to pay this customer.
    pub address: HeadAddress,
    /// Of the coin. Only where it is looked up or listed, and a member has answered.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub available: Option<u64>,
    /// The same for each other asset.
    pub assets: Option<Vec<Sum>>,
    pub token_scope: Option<Scope>,
    pub id_prefix: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct SubAccounts {
    pub sub_accounts: Vec<SubAccount>,
    /// The next request's `from`. None on the last page.
    pub next: Option<u32>,
}

/// The wallet shows `token` only once. Its holder's ids must start with `id_prefix`.
#[derive(Clone, PartialEq, Deserialize)]
pub struct SubAccountToken {
    pub account: String,
    pub sub: u32,
    pub token: String,
    pub scope: Scope,
    pub id_prefix: String,
}
