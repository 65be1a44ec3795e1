//! The term of a group's leader, signed, so that a peer can prove which one it remembers.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Claim, Domain, Hash, HeadId, PublicKey, SecretKey, Signature, hash_of};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// A follower that only tries a path says 0, and gets no link.
    pub number: u64,
    signature: Signature,
}

impl Term {
    pub fn new(head: HeadId, number: u64, key: &SecretKey) -> Self {
        Self { number, signature: key.sign(Domain::Link, &digest(head, number)) }
    }

    pub(crate) fn is_signed_by(&self, head: HeadId, key: PublicKey) -> bool {
        let hash = digest(head, self.number);
        Claim { domain: Domain::Link, hash, key, signature: self.signature }.is_valid()
    }
}

fn digest(head: HeadId, number: u64) -> Hash {
    hash_of("term", &(head, number))
}
