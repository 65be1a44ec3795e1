//! Tells one run of a member's process from another.
//!
//! The member's head key signs it, so a peer that says "another process has your place" can prove it.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Claim, Domain, Hash, HeadId, PublicKey, SecretKey, Signature, hash_of};

/// The later start wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    pub started_ms: u64,
    /// Random. It also keys the member's hash tables.
    pub nonce: u64,
    /// A group's leader has one. Between two that do, the higher wins. A follower that only tries
    /// a path says 0, and gets no link.
    pub term: Option<u64>,
    signature: Signature,
}

impl Incarnation {
    pub fn new(head: HeadId, started_ms: u64, nonce: u64, key: &SecretKey) -> Self {
        Self { started_ms, nonce, term: None, signature: Signature::default() }.signed(head, key)
    }

    pub(crate) fn in_term(self, term: u64, head: HeadId, key: &SecretKey) -> Self {
        Self { term: Some(term), ..self }.signed(head, key)
    }

    pub(crate) fn is_signed_by(&self, head: HeadId, key: PublicKey) -> bool {
        let (hash, signature) = (self.digest(head), self.signature);
        Claim { domain: Domain::Link, hash, key, signature }.is_valid()
    }

    fn signed(self, head: HeadId, key: &SecretKey) -> Self {
        Self { signature: key.sign(Domain::Link, &self.digest(head)), ..self }
    }

    fn digest(&self, head: HeadId) -> Hash {
        hash_of("incarnation", &(head, self.started_ms, self.nonce, self.term))
    }
}
