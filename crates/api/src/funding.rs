//! Money on its way into or out of a head.

use headwater_format::{DepositId, EntryId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DepositStage {
    /// No block has it: it is queued, erased, or was never offered.
    NotOnLedger,
    Locked,
    /// The head's on the ledger, and not yet spendable in it.
    Absorbed,
    /// Spendable in the head.
    Credited,
    Refunded,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositProgress {
    pub id: DepositId,
    pub stage: DepositStage,
    /// The stage can never change.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// The last height at which it can be absorbed. None if it is not on the ledger.
    pub deadline: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalProgress {
    pub number: u64,
    /// The main-ledger entry that pays it.
    pub entry: EntryId,
    /// At the ledger's tip. A rollback can undo that, and then it is paid again.
    pub paid: bool,
    /// Paid in a final block.
    #[serde(rename = "final")]
    pub is_final: bool,
}
