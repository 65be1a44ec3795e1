//! Blocks, with all that an auditor needs to follow the money.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Asset, BlockRef, DepositId, Entry, EntryId, Hash, HeadId, LedgerId, Transfer, TransferId,
    hash_of,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

#[serde_as]
#[derive(
    Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Block {
    pub height: u64,
    pub hash: Hash,
    pub parent: Hash,
    /// When it was made, in Unix time. No earlier block has a later one. Releases before 0.8.0 left
    /// it at 0.
    #[serde(default)]
    pub time_ms: u64,
    /// Rollbacks before this block was made. It keeps a replacement's hash from the erased one's.
    pub forks: u64,
    /// Erased deposits whose inputs this block spends elsewhere, before its transactions.
    pub diverted: Vec<Diversion>,
    pub transactions: Vec<Included>,
    /// Outsiders' transactions, which take room and touch no entry of ours.
    pub outside_tx: u32,
    /// The highest valid bid left out, refused or evicted for lack of room since the block
    /// before, or 0. It only guides bidders.
    #[serde_as(as = "DisplayFromStr")]
    pub crowded_out_fee: u64,
    /// The least that any of the room for sale was paid: 0 if some stayed empty, and `u64::MAX` if
    /// there was none. The block counts toward the windows of heads with a higher dispute fee.
    #[serde_as(as = "DisplayFromStr")]
    pub clearing_fee: u64,
}

impl Block {
    pub(crate) fn genesis(ledger: LedgerId) -> Self {
        Self { hash: Hash(ledger.0), ..Self::default() }
    }

    pub fn reference(&self) -> BlockRef {
        BlockRef { height: self.height, hash: self.hash }
    }

    /// The room taken, to compare with `tx_per_block`.
    pub fn tx_count(&self) -> u32 {
        (self.diverted.len() + self.transactions.len()) as u32 + self.outside_tx
    }

    pub(crate) fn fees(&self) -> u128 {
        self.transactions.iter().map(|included| u128::from(included.transfer.body.fee)).sum()
    }

    pub(crate) fn digest(&self) -> Hash {
        let ids: Vec<_> = self.transactions.iter().map(|included| included.id).collect();
        let diverted: Vec<_> = self.diverted.iter().map(|diversion| diversion.deposit).collect();
        let place = (self.parent, self.height, self.forks);
        hash_of("block", &(place, diverted, ids, self.outside_tx, self.crowded_out_fee))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Included {
    pub id: TransferId,
    pub transfer: Arc<Transfer>,
    /// The entries that its operation made, besides the transfer's own outputs.
    pub payouts: Vec<Payout>,
    /// It paid for its room in a full queue, though others had left its operation nothing to do.
    #[serde(default)]
    pub is_void: bool,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Payout {
    pub id: EntryId,
    pub entry: Entry,
    /// For a withdrawal. For any other payout it is the life, as each has payouts of its own.
    pub head: HeadId,
    pub reason: PayoutReason,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PayoutReason {
    Withdrawal { number: u64 },
    Member { member: usize },
    Owner { leaf: u64 },
    Refund { deposit: DepositId },
    Listed { number: u64, place: u8 },
}

impl PayoutReason {
    pub(crate) fn is_withdrawal(self) -> bool {
        matches!(self, Self::Withdrawal { .. } | Self::Listed { .. })
    }

    pub(crate) fn entry_id(self, head: HeadId, asset: Asset) -> EntryId {
        match self {
            Self::Withdrawal { number } => EntryId::of_withdrawal(head, number),
            Self::Listed { number, place } => EntryId::of_listed(head, number, place),
            Self::Member { member } => EntryId::of_member_payout(head, member, asset),
            Self::Owner { leaf } => EntryId::of_owner_payout(head, leaf),
            Self::Refund { deposit } => EntryId::of_refund(deposit),
        }
    }
}

/// Stands for a depositor who, on a fork, paid the deposit's inputs to itself instead.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Diversion {
    pub deposit: DepositId,
    /// Each input that was on the fork, and the like entry that took its place.
    pub moved: Vec<(EntryId, LedgerEntry)>,
}

/// An unspent entry.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct LedgerEntry {
    pub id: EntryId,
    pub entry: Entry,
    /// The block that made it. The faucet's entries have 0, and are final at once.
    pub height: u64,
}
