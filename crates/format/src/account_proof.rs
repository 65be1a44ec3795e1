//! The Merkle tree over a head's account records, and proofs of what it has and lacks.
//!
//! Each fork has a salt, which sends every account to one of its sides. So one path shows an
//! account's record, or that it has none, and nobody can follow a guess off that path.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Account, Address, Hash, Header, HeaderLink, Witness, hash_bytes, hash_of, merkle};

/// A leaf is a Merkle root over so many marks, and then its record. A mark is a salt, and the side
/// to which that sends the leaf's account. To open one tells it from another, and shows one bit.
const MARKS: u32 = 64;

/// The side to which a salt sends this address's account.
pub fn goes_right(salt: &Hash, address: &Address) -> bool {
    hash_of("account side", &(salt, address.account())).0[0] >= 0x80
}

pub fn fork_hash(salt: &Hash, [left, right]: [Hash; 2]) -> Hash {
    hash_bytes("account fork", &[&salt.0, &left.0, &right.0])
}

fn mark(salt: &Hash, is_right: bool) -> Hash {
    hash_bytes("account mark", &[&salt.0, &[is_right.into()]])
}

fn record_digest(salt: &Hash, address: &Address, record: &Account) -> Hash {
    hash_of("account record", &(salt, address.account(), record))
}

/// What never changes in a record's leaf.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RecordLeaf {
    pub account: Address,
    /// The source of its salts.
    secret: Hash,
    marks_root: Hash,
}

impl RecordLeaf {
    /// For a record that a transfer with these `witnesses` makes, in a round with these `inputs`.
    /// Only a reader of the head's history knows both.
    pub fn new(account: Address, inputs: Hash, witnesses: &[Witness]) -> Self {
        let secret = hash_of("account secret", &(inputs, witnesses, account));
        let leaf = Self { account, secret, marks_root: Hash::default() };
        Self { marks_root: merkle::root(leaf.marks()), ..leaf }
    }

    pub fn hash(&self, record: &Account) -> Hash {
        merkle::parent(&self.marks_root, &record_digest(&self.salt(MARKS), &self.account, record))
    }

    /// Of a fork below which this is the oldest record.
    pub fn fork_salt(&self, depth: usize) -> Hash {
        self.salt(MARKS + 1 + depth as u32)
    }

    /// Shows that the leaf is that of this address's account, or that it is not.
    pub fn open(&self, record: &Account, address: &Address) -> Opening {
        let differs = |salt: Hash| goes_right(&salt, address) != goes_right(&salt, &self.account);
        let index = match address.account() == self.account {
            true => MARKS,
            // No mark differs once in 2^64 times. That proof is refused, and shows no more.
            false => (0..MARKS).find(|&index| differs(self.salt(index))).unwrap_or(0),
        };
        let mut parts = self.marks();
        parts.push(record_digest(&self.salt(MARKS), &self.account, record));
        Opening { index, salt: self.salt(index), proof: merkle::proof(parts, index as usize) }
    }

    fn salt(&self, index: u32) -> Hash {
        hash_bytes("account salt", &[&self.secret.0, &index.to_le_bytes()])
    }

    fn marks(&self) -> Vec<Hash> {
        let salts = (0..MARKS).map(|index| self.salt(index));
        salts.map(|salt| mark(&salt, goes_right(&salt, &self.account))).collect()
    }
}

/// One part of a leaf: its record, or one of its marks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Opening {
    pub index: u32,
    pub salt: Hash,
    pub proof: Vec<Hash>,
}

/// A fork on an account's path.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AccountFork {
    pub salt: Hash,
    /// The side that the path does not take.
    pub sibling: Hash,
}

pub(crate) fn salted_accounts(salt: Hash, root: Hash) -> Hash {
    hash_bytes("accounts", &[&salt.0, &root.0])
}

/// An account's record under one header, or that it has none.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AccountProof {
    pub record: Option<Account>,
    /// Of the leaf at which the path ends, unless it ends at none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leaf: Option<Opening>,
    /// From the bottom up.
    pub forks: Vec<AccountFork>,
    /// The header's [`Header::accounts_salt`].
    pub salt: Hash,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the account's record is not the one that the snapshot has")]
pub struct BadAccountProof;

impl AccountProof {
    /// The caller must have a reason to trust `header`, such as a verified [`crate::HeaderProof`].
    pub fn verify(
        &self,
        header: &HeaderLink,
        account: &Address,
    ) -> Result<Option<Account>, BadAccountProof> {
        match header {
            HeaderLink::Whole(header) => self.verify_under(header, account),
            HeaderLink::Public(header) => self.check(header.summary.accounts, account),
            HeaderLink::Digest(_) => Err(BadAccountProof),
        }
    }

    pub fn verify_under(
        &self,
        header: &Header,
        account: &Address,
    ) -> Result<Option<Account>, BadAccountProof> {
        self.check(header.summary().and_then(|summary| summary.accounts), account)
    }

    fn check(
        &self,
        salted_root: Option<Hash>,
        account: &Address,
    ) -> Result<Option<Account>, BadAccountProof> {
        let is_proven = match salted_root {
            // Before version 3 there are no records.
            None => self.record.is_none(),
            Some(salted) => {
                self.root(account).is_some_and(|root| salted_accounts(self.salt, root) == salted)
            }
        };
        if is_proven { Ok(self.record) } else { Err(BadAccountProof) }
    }

    fn root(&self, account: &Address) -> Option<Hash> {
        let end = match (&self.leaf, &self.record) {
            (Some(Opening { index, salt, proof }), record) => {
                let part = match record {
                    Some(record) => record_digest(salt, account, record),
                    None => mark(salt, !goes_right(salt, account)),
                };
                merkle::root_from_proof(part, (*index).into(), (MARKS + 1).into(), proof)?
            }
            (None, None) => Hash::default(),
            (None, Some(_)) => return None,
        };
        Some(self.forks.iter().fold(end, |node, &AccountFork { salt, sibling }| {
            fork_hash(
                &salt,
                if goes_right(&salt, account) { [sibling, node] } else { [node, sibling] },
            )
        }))
    }
}
