//! The Merkle tree over a head's account records, and proofs of what it has and lacks.
//!
//! A record's place follows from its account alone, so the tree needs no order, and one path shows
//! that an account has no record. A subtree with no record is zeros, and with one is that leaf.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Account, Address, Hash, HeadId, Header, HeaderLink, hash_bytes, hash_of, merkle};

const PATH_BITS: usize = 256;

/// A record as the tree has it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Neighbour {
    pub path: Hash,
    /// The record's [`Account::digest`].
    pub record: Hash,
}

impl Neighbour {
    pub fn leaf(&self) -> Hash {
        hash_bytes("account leaf", &[&self.path.0, &self.record.0])
    }
}

impl Account {
    pub fn digest(&self) -> Hash {
        hash_of("account record", self)
    }
}

/// Leads from the root to the record of this address's account.
pub fn account_path(head: HeadId, address: &Address) -> Hash {
    hash_of("account", &(head, address.account()))
}

/// Which way a path goes from its node at `depth`.
pub fn goes_right(path: &Hash, depth: usize) -> bool {
    path.0[depth / 8] << (depth % 8) & 0x80 != 0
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
    /// If there is no record: the other leaf at which the path ends, unless it ends at none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub neighbour: Option<Neighbour>,
    /// From the bottom up.
    pub siblings: Vec<Hash>,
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
            HeaderLink::Public(header) => self.check(header.head, header.summary.accounts, account),
            HeaderLink::Digest(_) => Err(BadAccountProof),
        }
    }

    pub fn verify_under(
        &self,
        header: &Header,
        account: &Address,
    ) -> Result<Option<Account>, BadAccountProof> {
        self.check(header.head, header.summary().and_then(|summary| summary.accounts), account)
    }

    fn check(
        &self,
        head: HeadId,
        salted_root: Option<Hash>,
        account: &Address,
    ) -> Result<Option<Account>, BadAccountProof> {
        let is_proven = match salted_root {
            // Before version 3 there are no records.
            None => self.record.is_none(),
            Some(salted) => (self.root(account_path(head, account)))
                .is_some_and(|root| salted_accounts(self.salt, root) == salted),
        };
        if is_proven { Ok(self.record) } else { Err(BadAccountProof) }
    }

    fn root(&self, path: Hash) -> Option<Hash> {
        let depth = Some(self.siblings.len()).filter(|&depth| depth <= PATH_BITS)?;
        let is_on_the_way = |other: &Hash| {
            *other != path && (0..depth).all(|at| goes_right(other, at) == goes_right(&path, at))
        };
        let end = match (self.record, self.neighbour) {
            (Some(record), None) => Neighbour { path, record: record.digest() }.leaf(),
            (None, Some(other)) if is_on_the_way(&other.path) => other.leaf(),
            (None, None) => Hash::default(),
            _ => return None,
        };
        Some((0..depth).rev().zip(&self.siblings).fold(
            end,
            |node, (at, sibling)| match goes_right(&path, at) {
                true => merkle::parent(sibling, &node),
                false => merkle::parent(&node, sibling),
            },
        ))
    }
}
