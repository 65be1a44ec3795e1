//! Tells one run of a member's process from another.
//!
//! A peer that says "another process has your place" must prove it. An incarnation is no such proof,
//! as its process may have died long ago, with its clock ahead. A [`Succession`] is.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Claim, Domain, Hash, HeadId, PublicKey, SecretKey, Signature, hash_of};

/// The later start wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

    /// None unless this process has the better right.
    pub(crate) fn supersede(
        &self,
        other: &Self,
        head: HeadId,
        key: &SecretKey,
    ) -> Option<Succession> {
        (self.process() > other.process()).then(|| Succession::new(other, head, key))
    }

    fn process(&self) -> (u64, u64) {
        (self.started_ms, self.nonce)
    }

    fn signed(self, head: HeadId, key: &SecretKey) -> Self {
        Self { signature: key.sign(Domain::Link, &self.digest(head)), ..self }
    }

    fn digest(&self, head: HeadId) -> Hash {
        hash_of("incarnation", &(head, self.started_ms, self.nonce, self.term))
    }
}

/// The word of a later process, that it has taken this one's place. Nobody can know a process's nonce
/// before it starts, so the two were alive at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    process: (u64, u64),
    signature: Signature,
}

impl Succession {
    pub fn new(ended: &Incarnation, head: HeadId, key: &SecretKey) -> Self {
        let process = ended.process();
        Self { process, signature: key.sign(Domain::Link, &Self::digest(process, head)) }
    }

    pub(crate) fn ends(&self, incarnation: &Incarnation) -> bool {
        self.process == incarnation.process()
    }

    pub(crate) fn is_signed_by(&self, head: HeadId, key: PublicKey) -> bool {
        let (hash, signature) = (Self::digest(self.process, head), self.signature);
        Claim { domain: Domain::Link, hash, key, signature }.is_valid()
    }

    fn digest(process: (u64, u64), head: HeadId) -> Hash {
        hash_of("succession", &(head, process))
    }
}
