//! The snapshot header: all that the main ledger needs to pay a head out.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{
    AssetTotals, DepositId, Entry, Hash, HeadId, HeaderVersion, Manifest, RoundInputs, hash_of,
    merkle,
};

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Header {
    #[serde(flatten)]
    pub version: HeaderVersion,
    pub head: HeadId,
    pub number: u64,
    pub previous: Hash,
    /// The digest of the round's inputs, so that a log from any source can be checked before use.
    pub inputs: Hash,
    /// How many transfers this snapshot applied.
    pub transfer_count: u32,
    /// The Merkle root over their [`Self::transfer_leaves`], in the order applied.
    pub transfers_root: Hash,
    /// The final main-ledger height whose events this snapshot has taken in.
    pub ledger_height: u64,
    /// The latest of the seals' times. Before version 3 it could fall; see [`Self::time_fall`].
    pub time_ms: u64,
    #[serde_as(as = "Vec<DisplayFromStr>")]
    pub member_totals: Vec<u64>,
    pub other_owners: OtherOwners,
    pub deposits: Deposits,
    pub withdrawals: Withdrawals,
    /// The newest checkpoint that all members hashed alike. Number 0 means none.
    pub checkpoint: CheckpointRef,
    /// All members agreed to end the head here.
    pub last: bool,
}

/// Everyone who owns entries and is not a member's funds key.
#[serde_as]
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct OtherOwners {
    /// Of the coin.
    #[serde_as(as = "DisplayFromStr")]
    pub total: u64,
    /// Of leaves: an owner has one for each asset that it holds.
    pub count: u64,
    /// The Merkle root over [`crate::OwnerTotal::leaf`]s.
    pub root: Hash,
}

#[serde_as]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Deposits {
    /// Deposits numbered below this are credited. Numbers start at 0.
    pub count: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub total: u128,
    /// [`approved_hash`] of the deposits that a `Sync` may absorb.
    pub approved: Hash,
}

#[serde_as]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Withdrawals {
    /// All ever made. Numbers start at 0.
    pub count: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub total: u128,
    /// The number of the first on the unpaid list, which runs up to `count`.
    pub first_unpaid: u64,
    /// [`unpaid_hash`] of that list.
    pub unpaid: Hash,
}

#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct CheckpointRef {
    /// The round whose resulting state it holds.
    pub number: u64,
    pub digest: Hash,
}

pub fn approved_hash(approved: &[DepositId]) -> Hash {
    hash_of("approved", approved)
}

pub fn unpaid_hash(unpaid: &[Entry]) -> Hash {
    hash_of("unpaid", unpaid)
}

impl Header {
    /// Header 0: the empty head.
    pub fn first(manifest: &Manifest) -> Self {
        let unpaid = unpaid_hash(&[]);
        Self {
            version: HeaderVersion::V1,
            head: manifest.head_id(),
            number: 0,
            previous: Hash::default(),
            inputs: Hash::default(),
            transfer_count: 0,
            transfers_root: Hash::default(),
            ledger_height: 0,
            time_ms: 0,
            member_totals: vec![0; manifest.first().members.len()],
            other_owners: OtherOwners::default(),
            deposits: Deposits { count: 0, total: 0, approved: approved_hash(&[]) },
            withdrawals: Withdrawals { count: 0, total: 0, first_unpaid: 0, unpaid },
            checkpoint: CheckpointRef::default(),
            last: false,
        }
    }

    pub fn is_v1(&self) -> bool {
        self.version == HeaderVersion::V1
    }

    pub fn version_number(&self) -> u8 {
        match self.version {
            HeaderVersion::V1 => 1,
            HeaderVersion::V2 { .. } => 2,
            HeaderVersion::V3 { .. } => 3,
        }
    }

    /// The root over the accounts' records. None before version 3, which has no records.
    pub fn accounts_root(&self) -> Option<Hash> {
        match self.version {
            HeaderVersion::V3 { accounts, .. } => Some(accounts),
            _ => None,
        }
    }

    /// The sums in each asset other than the coin, whose own are the header's other fields.
    pub fn assets(&self) -> &[AssetTotals] {
        match &self.version {
            HeaderVersion::V3 { assets, .. } => assets,
            _ => &[],
        }
    }

    /// The hash of the manifest whose members sign it. A head's id is that of its first manifest.
    pub fn manifest_hash(&self) -> Hash {
        match self.version {
            HeaderVersion::V1 => Hash(self.head.0),
            HeaderVersion::V2 { manifest, .. } | HeaderVersion::V3 { manifest, .. } => manifest,
        }
    }

    /// None for version 1.
    pub fn record(&self) -> Option<Hash> {
        match self.version {
            HeaderVersion::V1 => None,
            HeaderVersion::V2 { record, .. } | HeaderVersion::V3 { record, .. } => Some(record),
        }
    }

    /// Its `transfers_root`, if its round applied the transfers with these ids.
    pub fn root_over(&self, ids: Vec<Hash>) -> Hash {
        merkle::root(self.transfer_leaves(ids))
    }

    /// Version 1 has no `record`.
    pub fn set_roots(&mut self, transfers_root: Hash, record: Hash) {
        self.transfers_root = transfers_root;
        if let HeaderVersion::V2 { record: field, .. } | HeaderVersion::V3 { record: field, .. } =
            &mut self.version
        {
            *field = record;
        }
    }

    /// Copies the hashes over what its round applied, over the other owners, and over the records.
    pub fn take_roots_of(&mut self, other: &Self) {
        self.set_roots(other.transfers_root, other.record().unwrap_or_default());
        self.other_owners.root = other.other_owners.root;
        if let HeaderVersion::V3 { accounts, .. } = &mut self.version {
            *accounts = other.accounts_root().unwrap_or_default();
        }
    }

    /// Turns this header into the start of the next: its version, number, links and time.
    ///
    /// It rises to `version`, and never goes back to an earlier one.
    pub fn begin_round(&mut self, inputs: &RoundInputs, version: u8) {
        self.begin_round_after(self.hash(), (inputs, inputs.digest()), version);
    }

    /// The same, for a caller that has this header's hash and the digest of the inputs.
    pub fn begin_round_after(
        &mut self,
        hash: Hash,
        (inputs, digest): (&RoundInputs, Hash),
        version: u8,
    ) {
        let was_ledgers = self.version_number() >= 3;
        (self.previous, self.number, self.inputs) = (hash, inputs.number, digest);
        if version > self.version_number() {
            let (manifest, time_fall) = (self.manifest_hash(), self.time_fall());
            let (record, accounts, assets, edition, changing, landmarks) = Default::default();
            self.version = match version {
                2 => HeaderVersion::V2 { manifest, record, time_fall },
                _ => HeaderVersion::V3 {
                    manifest,
                    record,
                    time_fall,
                    accounts,
                    assets,
                    edition,
                    changing,
                    landmarks,
                },
            };
        }
        self.pass_landmarks();
        self.take_time(&inputs.parcels, was_ledgers);
    }

    /// The value of all entries of the coin in the head.
    pub fn held(&self) -> u128 {
        self.member_totals.iter().chain([&self.other_owners.total]).map(|&t| u128::from(t)).sum()
    }

    /// In each asset by itself.
    pub fn conserves_value(&self) -> bool {
        let adds_up = |it: &AssetTotals| {
            !it.asset.is_coin()
                && it.member_totals.len() == self.member_totals.len()
                && it.conserves_value()
        };
        self.held().checked_add(self.withdrawals.total) == Some(self.deposits.total)
            && self.assets().is_sorted_by(|a, b| a.asset < b.asset)
            && self.assets().iter().all(adds_up)
    }
}
