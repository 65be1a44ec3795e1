//! Hashing a header in parts, so that a proof shows one part and hides the others.
//!
//! Every hidden value is hashed with a salt that comes from the header's `inputs`. That digest
//! covers each member's secret salt for the round and is itself hidden, so guesses cannot be tested.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::account_proof::salted_accounts;
use crate::descent::{landmarks_hash, with_landmarks};
use crate::version::is_default;
use crate::{Asset, AssetTotals, Hash, HeadId, Header, hash_bytes, hash_of, merkle};

/// What a header after version 1 says, with all amounts hidden behind hashes.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct HeaderSummary {
    pub manifest: Hash,
    pub time_ms: u64,
    pub transfer_count: u32,
    pub transfers_root: Hash,
    /// Covers each member's salted total in each asset.
    pub totals_root: Hash,
    /// The hash of all other fields.
    pub hidden: Hash,
    /// The salted root over the accounts' records. None in version 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accounts: Option<Hash>,
    /// An amendment is under way, so the header is only as good as a member that stays.
    #[serde(default, skip_serializing_if = "is_default")]
    pub changing: bool,
    /// The hash of its [`Header::landmarks`], if it has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub landmarks: Option<Hash>,
}

impl HeaderSummary {
    /// All that [`chained_hash`] needs of a header to pass over it.
    pub fn digest(&self) -> Hash {
        with_landmarks(self.digest_without_landmarks(), self.landmarks)
    }

    pub(crate) fn digest_without_landmarks(&self) -> Hash {
        let Self { manifest, time_ms, transfer_count, transfers_root, totals_root, hidden, .. } =
            self;
        let common = (manifest, time_ms, transfer_count, transfers_root, totals_root, hidden);
        match self.accounts {
            accounts if self.changing => hash_of("changing summary", &(common, accounts)),
            None => hash_of("summary", &common),
            Some(accounts) => hash_of("summary", &(common, accounts)),
        }
    }
}

/// The hash of a header after version 1, from the [`HeaderSummary::digest`] of its summary.
pub fn chained_hash(head: HeadId, number: u64, previous: Hash, summary: Hash) -> Hash {
    hash_bytes("header", &[&[2], &head.0, &number.to_le_bytes(), &previous.0, &summary.0])
}

/// Opens one member's total of one asset in a [`HeaderSummary`], and no other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalProof {
    /// For an asset that the header lacks, this and `proof` are the member's leaf of the coin and
    /// its path. They show that no more than `roots` lies under the summary.
    pub salt: Hash,
    pub proof: Vec<Hash>,
    /// Each asset with the Merkle root over its totals. Empty if the header has only the coin.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roots: Vec<(Asset, Hash)>,
}

impl TotalProof {
    /// The summary's `totals_root`, if this is the total of the member at that place among `members`.
    pub(crate) fn root(
        &self,
        (member, members): (usize, usize),
        (asset, total): (Asset, u64),
    ) -> Option<Hash> {
        let (tree, leaf) = match asset.is_coin() || self.roots.iter().any(|it| it.0 == asset) {
            true => (asset, total_leaf(self.salt, total)),
            false => (total == 0).then_some((Asset::COIN, self.salt))?,
        };
        let root = merkle::root_from_proof(leaf, member as u64, members as u64, &self.proof)?;
        match self.roots.len() {
            0 => Some(root),
            1 => None,
            _ => self.roots.contains(&(tree, root)).then(|| totals_root(&self.roots)),
        }
    }
}

fn total_leaf(salt: Hash, total: u64) -> Hash {
    hash_bytes("total", &[&salt.0, &total.to_le_bytes()])
}

fn totals_root(roots: &[(Asset, Hash)]) -> Hash {
    if let [(_, coins)] = roots { *coins } else { hash_of("totals", roots) }
}

impl Header {
    pub fn hash(&self) -> Hash {
        match self.summary() {
            None => hash_of("header", self),
            Some(summary) => chained_hash(self.head, self.number, self.previous, summary.digest()),
        }
    }

    /// None for version 1, which can only be shown whole.
    pub fn summary(&self) -> Option<HeaderSummary> {
        let (record, time_fall, accounts) =
            (self.record()?, self.time_fall(), self.accounts_root());
        let Self { inputs, ledger_height, other_owners, deposits, withdrawals, .. } = self;
        let funds = (other_owners, deposits, withdrawals);
        let hidden = (inputs, record, time_fall, ledger_height, funds, self.checkpoint, self.last);
        let amended = (self.edition(), self.changing());
        Some(HeaderSummary {
            manifest: self.manifest_hash(),
            time_ms: self.time_ms,
            transfer_count: self.transfer_count,
            transfers_root: self.transfers_root,
            totals_root: totals_root(&self.asset_roots()),
            hidden: match accounts {
                None => hash_of("hidden", &hidden),
                Some(_) if is_default(&amended) => hash_of("hidden", &(hidden, self.assets())),
                Some(_) => hash_of("hidden", &(hidden, self.assets(), amended)),
            },
            accounts: accounts.map(|root| salted_accounts(self.accounts_salt(), root)),
            changing: self.changing().is_some(),
            landmarks: landmarks_hash(self.landmarks()),
        })
    }

    /// Keeps a receipt from showing whether, or how, any record has changed.
    pub fn accounts_salt(&self) -> Hash {
        hash_bytes("accounts salt", &[&self.inputs.0])
    }

    /// The leaves of `transfers_root`, from the ids of the transfers that this snapshot applied.
    /// They depend on the header's version and `inputs`.
    pub fn transfer_leaves(&self, ids: Vec<Hash>) -> Vec<Hash> {
        self.transfer_leaves_from(0, ids)
    }

    /// The same for a run of them, of which the first has that `index`.
    pub fn transfer_leaves_from(&self, index: usize, ids: Vec<Hash>) -> Vec<Hash> {
        if self.is_v1() {
            return ids;
        }
        merkle::parents(self.transfer_salts(index, ids.len()).into_iter().zip(ids).map(Into::into))
    }

    /// None for version 1.
    pub fn total_proof(&self, member: usize, asset: Asset) -> Option<TotalProof> {
        let row = self.all_totals().find(|it| it.asset == asset);
        let leaves = self.total_leaves(row.as_ref().unwrap_or(&self.totals(Asset::COIN)));
        let salt =
            if row.is_some() { self.total_salt(member, asset) } else { *leaves.get(member)? };
        let roots = if self.assets().is_empty() { Vec::new() } else { self.asset_roots() };
        (!self.is_v1()).then(|| TotalProof { salt, proof: merkle::proof(leaves, member), roots })
    }

    pub(crate) fn transfer_salt(&self, index: usize) -> Option<Hash> {
        self.transfer_salts(index, 1).pop().filter(|_| !self.is_v1())
    }

    /// Showing one salt tells nothing about the others. A BLAKE3 stream costs far less than a hash each.
    fn transfer_salts(&self, first: usize, count: usize) -> Vec<Hash> {
        let mut salts = vec![[0; 32]; count];
        let mut stream = blake3::Hasher::new_keyed(&self.inputs.0).finalize_xof();
        stream.set_position((first * size_of::<Hash>()) as u64);
        stream.fill(salts.as_flattened_mut());
        salts.into_iter().map(Hash).collect()
    }

    fn total_salt(&self, member: usize, asset: Asset) -> Hash {
        let number = asset.0.to_le_bytes();
        let asset = if asset.is_coin() { &[][..] } else { &number };
        hash_bytes("total salt", &[&self.inputs.0, &(member as u32).to_le_bytes(), asset])
    }

    fn total_leaves(&self, row: &AssetTotals) -> Vec<Hash> {
        let totals = row.member_totals.iter().enumerate();
        totals
            .map(|(member, &total)| total_leaf(self.total_salt(member, row.asset), total))
            .collect()
    }

    fn asset_roots(&self) -> Vec<(Asset, Hash)> {
        self.all_totals().map(|row| (row.asset, merkle::root(self.total_leaves(&row)))).collect()
    }
}
