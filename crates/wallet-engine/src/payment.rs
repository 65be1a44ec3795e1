//! A payment id's order, and how it ended.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Output, Rejection, TransferId};

use crate::IdHash;

/// What was asked for. A resend must match all of it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub from: Address,
    pub output: Output,
}

impl Order {
    /// Whether it withdraws to an owner that the account, which is now at `present`, has replaced.
    pub fn pays_replaced_owner(&self, present: Address) -> bool {
        self.output.to_main_ledger
            && self.output.address == Address::owner_only(self.from.owner)
            && present.owner != self.from.owner
    }
}

/// Why an id is never to be paid from now on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unpaid {
    Cancelled,
    TooLittle,
    /// It was cancelled, but history that is gone may have paid it before.
    Stopped,
}

/// An id that the wallet has taken, and history does not show yet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Task {
    pub key: IdHash,
    pub id: String,
    /// None if a cancellation came first.
    pub order: Option<Order>,
    pub created_at_ms: Option<u64>,
    /// What to write into history, unless it has been paid.
    pub verdict: Option<Unpaid>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Saved(TransferId),
    Unpaid(Unpaid),
    Rejected(Rejection),
}

/// What history shows of one id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// History has only its hash, so this is None until a caller has named it.
    pub id: Option<String>,
    /// History has it only if it was paid.
    pub order: Option<Order>,
    pub ending: Ending,
    pub snapshot: Option<u64>,
    /// A withdrawal's number.
    pub withdrawal: Option<u64>,
}

impl Record {
    pub fn new(ending: Ending, snapshot: Option<u64>) -> Self {
        Self { id: None, order: None, ending, snapshot, withdrawal: None }
    }

    pub fn is_paid(&self) -> bool {
        matches!(self.ending, Ending::Saved(_))
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.is_paid() && self.order.as_ref().is_some_and(|order| order.output.to_main_ledger)
    }

    /// The first ending stays, unless money moved after all.
    pub(crate) fn joined_with(self, later: Self) -> Self {
        let (kept, other) =
            if later.is_paid() && !self.is_paid() { (later, self) } else { (self, later) };
        let id = kept.id.or(other.id);
        if kept.ending != other.ending {
            return Self { id, ..kept };
        }
        Self {
            id,
            order: kept.order.or(other.order),
            ending: kept.ending,
            snapshot: kept.snapshot.or(other.snapshot),
            withdrawal: kept.withdrawal.or(other.withdrawal),
        }
    }
}
