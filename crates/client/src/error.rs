//! Why a call failed.

use headwater_api::{ApiError, ErrorCode};

/// None of these means that a submitted transfer failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Setup(String),
    #[error("no answer from {url} ({cause}): check the URL, and that the node is running")]
    Unreachable { url: String, cause: String },
    /// For a whole batch. Do not pay its orders another way until their ids have ended.
    #[error(
        "the account does not cover the batch now, but {url} may have taken an earlier try: deposit \
         and send it again, or cancel its ids"
    )]
    MayBeTaken { url: String },
    /// What the member says may be true all the same.
    #[error("{0}")]
    Unproven(String),
    #[error(
        "this call did not send the transfer, as {height} is no height that the main ledger will \
         soon reach: give its final height, {present}, plus the number of blocks to wait"
    )]
    FarHeight { height: u64, present: u64 },
    /// For a call that opens sub-accounts.
    #[error("the first {done} are open, and then: {cause}")]
    CutShort { done: usize, cause: Box<Error> },
    #[error("the stream broke ({0}): connect again, and resend what has no final answer")]
    StreamBroken(String),
    #[error("the reply is not from a Headwater node of this version ({0}): check the URL")]
    BadReply(String),
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl Error {
    /// The server's code, if the server sent this error.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            Self::CutShort { cause, .. } => cause.code(),
            _ => None,
        }
    }

    /// Whether the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::MayBeTaken { .. } | Self::StreamBroken(_))
            || matches!(self, Self::CutShort { cause, .. } if cause.is_transient())
            || self.code().is_some_and(ErrorCode::is_transient)
    }
}
