//! Why the ledger says no.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::{MAX_DEPOSIT_ENTRIES, MAX_OUTPUTS};
use headwater_format::{BadCertificate, BadStay, BadUnit, DepositId, Invalid};

/// Why a transfer was not queued.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum OfferError {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error(transparent)]
    Contract(#[from] Violation),
    #[error("the transfer is over this ledger's limit of {limit_bytes} bytes")]
    TooLarge { limit_bytes: u32 },
    #[error("the fee must be at least {least}")]
    FeeTooLow { least: u64 },
    #[error("a queued transfer has the same input; wait, or bid at least {least_fee}")]
    Outbid { least_fee: u64 },
    #[error("a dispute with snapshot {number} at fee {fee} is already queued for this head")]
    DisputeQueued { number: u64, fee: u64 },
    #[error("an input pays for a queued dispute; use another, or wait for the next block")]
    InputInDispute,
    #[error("the queue is full; wait, or bid at least {least_fee}")]
    QueueFull { least_fee: u64 },
    #[error("its id has been used since, by the transfer {by}")]
    TagUsed { by: DepositId },
}

impl OfferError {
    /// The transfer lost to others in the queue, so the same bytes may get in later.
    pub fn is_competition(&self) -> bool {
        matches!(
            self,
            Self::Outbid { .. }
                | Self::DisputeQueued { .. }
                | Self::InputInDispute
                | Self::QueueFull { .. }
        )
    }
}

/// A rule of the head contract that an operation breaks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Violation {
    #[error("{0}")]
    Manifest(String),
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
    #[error("it is for another main ledger")]
    OtherLedger,
    #[error("a head opens with its certificate 0")]
    NotFirstHeader,
    #[error("the head has been opened before")]
    AlreadyOpened,
    #[error("no head with this id has been opened")]
    UnknownHead,
    #[error("the head is closed")]
    NotOpen,
    #[error("the head is not closed")]
    NotClosed,
    #[error("the head has settled")]
    AlreadySettled,
    #[error("the head has not settled")]
    NotSettled,
    #[error("the contest window is over")]
    WindowOver,
    #[error("the contest window has {blocks_left} blocks left")]
    WindowRunning { blocks_left: u64 },
    #[error("the ledger already has snapshot {number}")]
    NotHigher { number: u64 },
    #[error("the certificate is not marked as the last")]
    NotLast,
    #[error("a close must be signed by a member's head or funds key")]
    NotMember,
    #[error("a dispute of this head pays a fee of at least {least}")]
    BelowDisputeFee { least: u64 },
    #[error("the header's credited deposits are not those that the ledger absorbed")]
    CreditMismatch,
    #[error("the header's withdrawals do not follow on from those that the ledger paid")]
    WithdrawalMismatch,
    #[error("the payout is more than the ledger holds for the head")]
    Overdrawn,
    #[error("outputs and payouts together could be more than {MAX_OUTPUTS}")]
    TooManyOutputs,
    #[error(
        "a deposit needs 1 to {MAX_DEPOSIT_ENTRIES} entries of one asset, each above zero, and no \
         key that anyone could sign for"
    )]
    MalformedDeposit,
    #[error("a deposit to absorb is repeated, or not on the certificate's approved list")]
    NotApproved,
    #[error("deposit {0} is unknown, spent, or for another head")]
    DepositUnavailable(DepositId),
    #[error("deposit {0} is past its deadline, and can only be recovered")]
    DepositExpired(DepositId),
    #[error("the deposit can be recovered after height {deadline}, or once its head closes")]
    DeadlineNotPassed { deadline: u64 },
    #[error("too many absorbed deposits would wait to be credited")]
    TooManyUncredited,
    #[error("the page is not one of the final header's")]
    ForgedPage,
    #[error("the page has been paid")]
    PagePaid,
    #[error("the ledger does not list the asset {0} with the manifest's number and decimals")]
    UnknownAsset(String),
    #[error("deposit {0} is of an asset that the head's manifest does not name")]
    OtherAsset(DepositId),
    #[error("the ledger's header of this head does not name that manifest as its next")]
    NotNext,
    #[error("the manifest has been announced")]
    AlreadyAnnounced,
    #[error("the certificate is under a manifest that has been replaced, or not yet announced")]
    OtherManifest,
    #[error("no list waits under that withdrawal number")]
    NoSuchList,
    #[error("the list is not the one that the header names")]
    ForgedList,
    #[error(transparent)]
    Stay(#[from] BadStay),
}

impl From<BadCertificate> for OfferError {
    fn from(bad: BadCertificate) -> Self {
        Violation::from(bad).into()
    }
}

/// Why an operator's command was refused. The ledger is unchanged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    #[error("{name} must be from {least} to {most}")]
    Setting { name: &'static str, least: u64, most: u64 },
    #[error(
        "a grant needs an amount above zero of an issued asset, no sub-account, and no key that \
         anyone could sign for"
    )]
    MalformedGrant,
    #[error(transparent)]
    Unit(#[from] BadUnit),
    #[error("all grants of one asset together must fit in 64 bits")]
    SupplyExhausted,
    #[error("only the last {most} blocks can be rolled back: the others are final")]
    PastFinal { most: u64 },
    #[error("this fork must add {least} to {most} blocks")]
    ForkLength { least: u64, most: u64 },
}

pub(crate) fn require<E>(holds: bool, otherwise: E) -> Result<(), E> {
    if holds { Ok(()) } else { Err(otherwise) }
}
