//! Why a request failed. An error says nothing about a transfer's outcome.

use std::num::NonZeroU32;

use headwater_format::{HeadId, Unit};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as, skip_serializing_none};

use crate::TransferAnswer;

/// Clients match on these names, so they never change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    BadRequest,
    ConfirmationNeeded,
    Unauthorized,
    Forbidden,
    NotFound,
    /// The transfer or snapshot is not saved, or not yet.
    NotSaved,
    MethodNotAllowed,
    RequestTimeout,
    /// The request contradicts an earlier one.
    Conflict,
    /// The account cannot cover a batch that must be paid whole.
    InsufficientFunds,
    Pruned,
    TooLarge,
    RateLimited,
    DiskFailure,
    LedgerUnreachable,
    Busy,
    Stalled,
    NotReady,
    /// That part of history is being filled in or fetched.
    NotHereYet,
    Stopping,
    /// The request may have been carried out, but there was no room for its reply.
    ReplyLost,
    /// From a newer server.
    #[serde(other)]
    Other,
}

impl ErrorCode {
    pub fn http_status(self) -> u16 {
        match self {
            Self::BadRequest | Self::ConfirmationNeeded => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound | Self::NotSaved => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::Conflict | Self::InsufficientFunds => 409,
            Self::Pruned => 410,
            Self::TooLarge => 413,
            Self::RateLimited => 429,
            Self::DiskFailure | Self::Other => 500,
            Self::LedgerUnreachable => 502,
            Self::Busy
            | Self::Stalled
            | Self::NotReady
            | Self::NotHereYet
            | Self::Stopping
            | Self::ReplyLost => 503,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self.http_status(), 408 | 429 | 500..)
    }
}

/// Rare fields are boxed, as every result has room for one of these.
#[skip_serializing_none]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// What went wrong and what to do, for people.
    pub message: String,
    /// With `stalled`: the members that the head waits for.
    pub waiting_for: Option<Vec<usize>>,
    /// With `pruned`: the oldest snapshot that this member still has.
    pub history_from: Option<u64>,
    /// With `pruned`: no snapshot that is gone has a later time than this.
    pub history_from_ms: Option<u64>,
    /// With `not_saved`, for a receipt: what a look-up says.
    pub answer: Option<Box<TransferAnswer>>,
    /// With `conflict`: the server's own head, if the request named another.
    pub head: Option<Box<HeadId>>,
    /// For a feed that cannot go on from the cursor given: a `from` that it can go on from.
    pub resume_from: Option<Box<String>>,
    /// From a wallet that refuses a batch because of one of its orders.
    #[serde(flatten)]
    pub in_batch: Option<Box<InBatch>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InBatch {
    /// That order's place in the request, from 0.
    pub index: usize,
    /// With `insufficient_funds`: all that have too little for their parts of the batch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub short: Vec<Short>,
}

/// An account or a sub-account that has too little of one asset.
#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Short {
    pub account: String,
    pub sub: Option<NonZeroU32>,
    /// None for the coin.
    pub unit: Option<Unit>,
    /// What pending orders leave.
    #[serde_as(as = "DisplayFromStr")]
    pub has: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub needs: u128,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let message = message.into();
        let (history_from, history_from_ms) = (None, None);
        let (waiting_for, answer, head, resume_from) = (None, None, None, None);
        Self {
            code,
            message,
            waiting_for,
            history_from,
            history_from_ms,
            answer,
            head,
            resume_from,
            in_batch: None,
        }
    }

    /// Names the order of a batch that it is about.
    pub fn about(self, index: usize) -> Self {
        Self { in_batch: Some(InBatch { index, short: Vec::new() }.into()), ..self }
    }

    /// For a request that names a head other than `own`.
    pub fn elsewhere(own: HeadId, message: String) -> Self {
        Self { head: Some(own.into()), ..Self::new(ErrorCode::Conflict, message) }
    }

    pub fn resuming_from(self, cursor: impl ToString) -> Self {
        Self { resume_from: Some(cursor.to_string().into()), ..self }
    }

    pub fn pruned(history_from: u64, time_ms: u64) -> Self {
        let message = format!(
            "this member's history starts at snapshot {history_from}: \
             ask a member that keeps more, or read an archive"
        );
        let (history_from, history_from_ms) = (Some(history_from), Some(time_ms));
        Self { history_from, history_from_ms, ..Self::new(ErrorCode::Pruned, message) }
    }
}

/// The body of every response that is not a success.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: ApiError,
}
