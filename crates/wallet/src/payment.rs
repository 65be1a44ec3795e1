//! A payment as the journal keeps it, and as callers see it.

use std::{fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_client::api::{ApiError, ErrorCode, answer_code, explain};
use headwater_format::{Address, Answer, Output, Rejection, Transfer, TransferId};
use serde::Serialize;
use serde_with::{
    DeserializeFromStr, DisplayFromStr, SerializeDisplay, serde_as, skip_serializing_none,
};

const MAX_ID_CHARS: usize = 128;

/// The caller's name for a payment. It needs no escaping in a URL.
#[derive(Debug, Clone, PartialEq, Eq, Hash, SerializeDisplay, DeserializeFromStr)]
pub struct PaymentId(Arc<str>);

impl PaymentId {
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl FromStr for PaymentId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_allowed = |it: char| it.is_ascii_alphanumeric() || "._:-".contains(it);
        let starts_well = text.starts_with(|it: char| it.is_ascii_alphanumeric());
        if starts_well && text.len() <= MAX_ID_CHARS && text.chars().all(is_allowed) {
            return Ok(Self(text.into()));
        }
        Err(format!(
            "a payment id is 1 to {MAX_ID_CHARS} letters, digits and ._:- \
             and starts with a letter or digit"
        ))
    }
}

impl fmt::Display for PaymentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// What was asked for. A retry must match all of it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub from: Address,
    pub output: Output,
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (from, Output { amount, address, reference, to_main_ledger }) =
            (self.from, &self.output);
        let kind = if *to_main_ledger { "withdrawal" } else { "payment" };
        let reference = String::from_utf8_lossy(reference);
        write!(f, "a {kind} of {amount} from {from} to {address} with reference {reference:?}")
    }
}

impl Order {
    /// `first` is the order that the id belongs to, if any.
    pub fn check_retry(&self, id: &PaymentId, first: Option<&Self>) -> Result<(), ApiError> {
        first.filter(|first| *first != self).map_or(Ok(()), |first| {
            let message =
                format!("the id {id} belongs to {first}: give another payment another id");
            Err(ApiError::new(ErrorCode::Conflict, message))
        })
    }
}

/// A payment with no outcome yet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenRecord {
    pub order: Order,
    /// Keeps the queue in order across a restart.
    pub arrival: u64,
    /// May have been sent. Its inputs are reserved, and only a proof of its death replaces it.
    pub transfer: Option<Transfer>,
    /// Spends the same inputs, so at most one of the two is saved.
    pub cancellation: Option<Transfer>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndedRecord {
    /// None if the id was cancelled before any order arrived, or history does not show the order.
    pub order: Option<Order>,
    pub ending: Ending,
}

impl EndedRecord {
    pub fn is_paid(&self) -> bool {
        matches!(self.ending, Ending::Saved { .. })
    }
}

/// Journals store these by position, so new ones go last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Saved { transfer: TransferId, snapshot: Option<u64> },
    Cancelled,
    TooLittle,
    Rejected(Rejection),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Pending,
    Saved,
    Cancelled,
    Failed,
}

/// What a caller is told.
#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    pub id: PaymentId,
    pub status: Stage,
    #[serde(rename = "final")]
    pub is_final: bool,
    pub from: Option<Address>,
    pub to: Option<Address>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub amount: Option<u64>,
    pub reference: Option<String>,
    pub withdrawal: Option<bool>,
    pub transfer: Option<TransferId>,
    pub snapshot: Option<u64>,
    /// Why it failed, or the head's latest refusal while it is pending.
    pub code: Option<&'static str>,
    pub message: String,
    #[serde(skip)]
    pub order: Option<Order>,
}

impl Report {
    /// `delay` is the latest answer that was not final.
    pub fn pending(id: &PaymentId, record: &OpenRecord, delay: Option<Answer>) -> Self {
        let waits_for = match (&record.transfer, &record.cancellation, delay) {
            (None, ..) => {
                "it waits for free entries, for a member, or for the wallet to catch up".into()
            }
            (.., Some(answer)) => explain(answer),
            (_, Some(_), _) => "it is being cancelled, and may yet be saved".into(),
            _ => "it waits for the head".into(),
        };
        let message =
            format!("the wallet goes on by itself, so do not pay another way ({waits_for})");
        let code = delay.and_then(answer_code);
        Self { code, ..Self::new(id, Some(&record.order), Stage::Pending, message) }
    }

    pub fn ended(id: &PaymentId, record: &EndedRecord) -> Self {
        let new =
            |status, message: &str| Self::new(id, record.order.as_ref(), status, message.into());
        let failed = |code, why: &str| Self {
            code,
            ..new(Stage::Failed, &format!("nothing was paid, and a new try needs a new id: {why}"))
        };
        match record.ending {
            Ending::Saved { transfer, snapshot } => {
                Self { transfer: Some(transfer), snapshot, ..new(Stage::Saved, "paid") }
            }
            Ending::Cancelled => {
                new(Stage::Cancelled, "nothing was paid, and this id never will be")
            }
            Ending::TooLittle => failed(Some("insufficient_funds"), "the account has too little"),
            Ending::Rejected(why) => failed(answer_code(Answer::Rejected(why)), &why.to_string()),
        }
    }

    fn new(id: &PaymentId, order: Option<&Order>, status: Stage, message: String) -> Self {
        let output = order.map(|order| &order.output);
        Self {
            id: id.clone(),
            status,
            is_final: status != Stage::Pending,
            from: order.map(|order| order.from),
            to: output.map(|output| output.address),
            amount: output.map(|output| output.amount),
            reference: output.map(|output| String::from_utf8_lossy(&output.reference).into()),
            withdrawal: output.map(|output| output.to_main_ledger),
            transfer: None,
            snapshot: None,
            code: None,
            message,
            order: order.cloned(),
        }
    }
}
