//! The feed of payments in and out.

use headwater_format::{Address, EntryId, HeadId, Offer, Output, TransferId, Unit};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, hex::Hex, serde_as, skip_serializing_none};

/// A `from` that skips all that is saved already.
pub const FROM_NOW: &str = "now";

/// What a cursor's position carries of its head's id. In another head a cursor would skip payments.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeadMark(u64);

impl HeadMark {
    /// Release 0.6.0 then cannot read the number, and refuses it. Any that it could read would be a
    /// late position to it, and it would skip the rest of the snapshot.
    const SHIFT: u32 = u64::BITS;
    const MARKS: u64 = (1 << 21) - 1;

    pub fn of(head: HeadId) -> Self {
        let drawn = u64::from_le_bytes(*head.0.first_chunk().expect("an id is longer"));
        Self(1 + drawn % Self::MARKS)
    }

    pub fn put_on(self, position: u64) -> u128 {
        u128::from(self.0) << Self::SHIFT | u128::from(position)
    }

    /// The mark, and the plain position. Cursors that release 0.6.0 gave have none.
    pub fn take_off(marked: u128) -> (Option<Self>, u64) {
        let mark = (marked >> Self::SHIFT) as u64;
        ((mark > 0).then_some(Self(mark)), marked as u64)
    }

    /// A cursor's mark, and its text without. What is no `snapshot.position` stays as it is.
    pub fn take_off_cursor(cursor: &str) -> (Option<Self>, String) {
        let parts = cursor.split_once('.').and_then(|(at, rest)| Some((at, rest.parse().ok()?)));
        parts.map_or((None, cursor.into()), |(snapshot, marked)| {
            let (mark, position) = Self::take_off(marked);
            (mark, format!("{snapshot}.{position}"))
        })
    }
}

#[skip_serializing_none]
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentsQuery {
    /// A cursor from any member, a snapshot number, or [`FROM_NOW`]. Without it, the head's start.
    pub from: Option<String>,
    pub limit: Option<usize>,
    /// How long to wait if there is none yet.
    pub wait_ms: Option<u64>,
    /// Also lists what moved at sub-accounts, and names other parties' exactly.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sub_accounts: bool,
    /// Lists every asset, and not only the one that the request names.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all_assets: bool,
    /// Also lists offers. Without it, what returns from one shows as change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub offers: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payments {
    pub payments: Vec<Payment>,
    /// The next request's `from`. It moves on even if nothing was found.
    pub next: String,
    /// Nothing that was saved before the request is left to read.
    pub caught_up: bool,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// Unique to this item, and the `from` that goes on just after it.
    pub cursor: String,
    pub snapshot: u64,
    pub time_ms: u64,
    /// The transfer, or the deposit.
    pub id: TransferId,
    pub address: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
    #[serde(flatten)]
    pub kind: PaymentKind,
}

impl Payment {
    /// What this adds to the address's balance in the head.
    pub fn change(&self) -> i128 {
        match self.kind {
            PaymentKind::Spent { .. } => -i128::from(self.amount),
            PaymentKind::Withdrawal { .. }
            | PaymentKind::Offered { .. }
            | PaymentKind::OfferEnded { .. } => 0,
            _ => self.amount.into(),
        }
    }
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum PaymentKind {
    /// In, from the main ledger.
    Deposit { number: u64, entry: EntryId },
    /// In: new money, beyond whatever this address itself paid into the transfer.
    Received {
        entry: EntryId,
        #[serde_as(as = "Hex")]
        reference: Vec<u8>,
        from: Vec<Address>,
    },
    /// In: what this address itself paid into the transfer. Not new money.
    Change {
        entry: EntryId,
        #[serde_as(as = "Hex")]
        reference: Vec<u8>,
    },
    /// Out: all that the transfer took from the address. The lists are the whole transfer's.
    Spent { inputs: Vec<EntryId>, outputs: Vec<Output> },
    /// The main ledger pays `address`, or its owner alone if the head had replaced its key.
    /// It changes no balance: the payers' `Spent` covers it.
    Withdrawal {
        number: u64,
        /// In its list, if it is in one. All of a list share its number.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        place: Option<u8>,
        #[serde_as(as = "Hex")]
        reference: Vec<u8>,
        from: Vec<Address>,
    },
    /// In: what this address had set aside as the entry `offer`. Not new money.
    Returned {
        entry: EntryId,
        #[serde_as(as = "Hex")]
        reference: Vec<u8>,
        #[serde(rename = "offer_entry")]
        offer: EntryId,
    },
    /// Its maker and its taker each have this item. It changes no balance: the maker's `Spent` covers it.
    Offered {
        entry: EntryId,
        #[serde_as(as = "Hex")]
        reference: Vec<u8>,
        maker: Address,
        offer: Box<Offer>,
    },
    /// Likewise for an offer that a link from `by` has spent, of which the maker got `returned` back.
    OfferEnded {
        entry: EntryId,
        maker: Address,
        offer: Box<Offer>,
        by: Address,
        #[serde_as(as = "DisplayFromStr")]
        returned: u64,
    },
}
