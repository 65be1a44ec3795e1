//! Who owes what in a stall, as a member sees it and as its peers tell it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Owed {
    /// A link, and what it must send on a new one.
    Greeting,
    Seal,
    /// It has given members different seals for one round. That cannot be mended.
    OneSeal,
    Signature,
    Hold,
    /// A seal that admits a final event on the main ledger, and names no block that is not final.
    FinalHeight,
    /// The seal for transfers that it has streamed.
    TailSeal,
    DepositProposal,
    CheckpointProposal,
    /// Its answer to the ping that a read waits for.
    Pong,
    /// A seal whose time the main ledger has reached.
    SealTime,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Debt {
    pub member: usize,
    pub what: Owed,
}

impl Owed {
    pub fn in_words(self) -> &'static str {
        match self {
            Self::Greeting => "a link",
            Self::Seal => "a seal",
            Self::OneSeal => "everyone the same seal",
            Self::Signature => "a signature",
            Self::Hold => "a hold",
            Self::FinalHeight => "its word on a final block",
            Self::TailSeal => "the seal for its transfers",
            Self::DepositProposal => "its approval of a deposit",
            Self::CheckpointProposal => "its checkpoint",
            Self::Pong => "its word for a read",
            Self::SealTime => "a seal that is not dated ahead",
        }
    }
}

/// Logged by position, so new reasons go last.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    thiserror::Error,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum CloseReason {
    #[error("its operator asked for it")]
    Operator,
    #[error("the main ledger shows a close")]
    OnLedger,
    #[error("its group has decided to")]
    Group,
    #[error("a stall lasted longer than the manifest allows")]
    Stalled,
    #[error("the main ledger erased a final block")]
    FinalityBroken,
    #[error("a rival snapshot could undo saved transfers")]
    Rival,
    #[error("all members agreed to end it")]
    Agreed,
}

/// Why a member starts no close by itself. It still contests, settles and obeys its operator.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    thiserror::Error,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum CloseHold {
    #[error("a newer process has taken its place")]
    Replaced,
    #[error(
        "it has not heard from every peer, and its watchtower, since it started, so it may lack \
         the newest snapshot"
    )]
    Unvouched,
    #[error("it has yet to read its own log")]
    Loading,
    #[error("its operator has postponed that")]
    Postponed,
}

/// A member that decided by itself to close the head. The main ledger does not record that.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Closer {
    pub member: usize,
    pub why: CloseReason,
}

/// What a member tells its peers about itself. They cannot check it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// Nothing at its own end keeps it from signing and holding.
    pub can_vote: bool,
    /// The links that it lacks, and what it has waited for, for over a second.
    pub owed: Vec<Debt>,
    /// Until it closes the head, unless the stall ends.
    pub closes_in_blocks: Option<u64>,
    /// Why it has decided to close. None if it only follows another's close.
    #[serde(skip)]
    pub closed_because: Option<CloseReason>,
}

impl Standing {
    pub fn is_well(&self) -> bool {
        self.can_vote && self.owed.is_empty() && self.closes_in_blocks.is_none()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct PeerReport {
    pub member: usize,
    #[serde(flatten)]
    pub standing: Standing,
}
