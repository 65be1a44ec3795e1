//! What a client is told about a transfer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Flaw, Invalid, TransferId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// Final.
    Saved { snapshot: u64 },
    /// Final, and proven.
    Rejected(Rejection),
    /// This submission had no effect. Another copy may still be saved.
    Refused(Refusal),
    /// On this member's disk. Another answer will follow.
    Pending,
    /// No record.
    Unknown,
    /// It may have been saved before this member's history starts.
    Forgotten,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rejection {
    #[error("{0}")]
    Malformed(Flaw),
    #[error("the inputs do not add up to the outputs")]
    Unbalanced,
    #[error("an input was spent by the saved transfer {by}")]
    Spent { by: TransferId },
    #[error("its validity interval ended before it was saved")]
    Expired,
    #[error("the head settled without it")]
    Settled,
    #[error("the transfer that would have made one of its inputs was rejected")]
    InputNeverMade,
    #[error("{}", Invalid::PayeeLeft)]
    PayeeLeft,
    #[error("{}", Invalid::OwnerLeft)]
    OwnerLeft,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the member has too many transfers waiting; send it again shortly")]
    Busy,
    #[error("the head is not saving; status says whom it waits for; send it again later")]
    Stalled,
    #[error("the member is catching up; send it again shortly")]
    CatchingUp,
    #[error("the head is ending; send it again once it has settled to learn its outcome")]
    Closing,
    /// Never one that [`Answer::for_invalid`] makes a rejection.
    #[error("{0}")]
    Invalid(Invalid),
    #[error("the history that would tell its outcome is not here yet; ask again, or ask another")]
    NotHereYet,
    #[error("the head takes links, Rekeys, sub-accounts and assets once every member has upgraded")]
    Upgrading,
    #[error("this member is joining, leaving or changing its key; send it to another, or later")]
    Amending,
}

impl Invalid {
    /// Anyone can make a copy with other witnesses, so these say nothing about the id.
    pub fn blames_witnesses(self) -> bool {
        matches!(self, Self::BadWitness | Self::TooLarge)
    }
}

impl Refusal {
    /// Whether sending the same bytes again can help.
    pub fn can_retry(self) -> bool {
        use Invalid::{OfferInterval, OfferNeedsLink, OldMemo, OtherTerms, WrongPrice};
        match self {
            Self::Invalid(OldMemo | OfferNeedsLink | OfferInterval | WrongPrice | OtherTerms) => {
                false
            }
            Self::Invalid(reason) => !reason.blames_witnesses(),
            _ => true,
        }
    }
}

impl Answer {
    pub fn is_final(self) -> bool {
        matches!(self, Self::Saved { .. } | Self::Rejected(_))
    }

    /// Whether history had nothing to say, so that other evidence may still decide.
    pub fn is_unsure(self) -> bool {
        matches!(self, Self::Unknown | Self::Forgotten | Self::Refused(Refusal::NotHereYet))
    }

    /// The answer for a transfer that failed its stateless checks, or that a saved snapshot
    /// skipped. The caller has made sure that no copy of it was saved.
    pub fn for_invalid(reason: Invalid) -> Self {
        match reason {
            Invalid::Malformed(flaw) => Self::Rejected(Rejection::Malformed(flaw)),
            Invalid::Unbalanced => Self::Rejected(Rejection::Unbalanced),
            Invalid::Expired => Self::Rejected(Rejection::Expired),
            Invalid::InputNeverMade => Self::Rejected(Rejection::InputNeverMade),
            Invalid::PayeeLeft => Self::Rejected(Rejection::PayeeLeft),
            Invalid::OwnerLeft => Self::Rejected(Rejection::OwnerLeft),
            other => Self::Refused(Refusal::Invalid(other)),
        }
    }
}
