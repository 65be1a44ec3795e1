//! What all members signed: certificates and holds.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_UNPAID;
use crate::{
    Claim, Domain, Entry, Hash, HeadId, Header, Manifest, PublicKey, SecretKey, Signature, VERSION,
    all_true, hash_of, unpaid_hash,
};

/// A header with every member's signature, and the withdrawals that it leaves unpaid.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certificate {
    pub header: Header,
    /// In the manifest's order.
    pub signatures: Vec<Signature>,
    pub unpaid: Vec<Entry>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum BadCertificate {
    #[error("the certificate is for another head or version")]
    OtherHead,
    #[error("the certificate needs exactly one total and one signature for each member")]
    MemberCount,
    #[error("the unpaid withdrawals are not those that the header names")]
    Unpaid,
    #[error("the header's totals do not add up to its deposits")]
    Unbalanced,
    #[error("a member's signature is wrong")]
    Signature,
}

impl Certificate {
    pub fn number(&self) -> u64 {
        self.header.number
    }

    pub fn verify(&self, manifest: &Manifest) -> Result<(), BadCertificate> {
        let claims = self.claims(manifest.head_id(), manifest)?;
        if all_true(&claims) { Ok(()) } else { Err(BadCertificate::Signature) }
    }

    /// Checks all but the signatures, and returns those for a batch. `head` is the manifest's id.
    pub fn claims(&self, head: HeadId, manifest: &Manifest) -> Result<Vec<Claim>, BadCertificate> {
        let (header, members) = (&self.header, manifest.members.len());
        if header.version != VERSION || header.head != head {
            return Err(BadCertificate::OtherHead);
        }
        if self.signatures.len() != members || header.member_totals.len() != members {
            return Err(BadCertificate::MemberCount);
        }
        let withdrawals = &header.withdrawals;
        let listed = withdrawals.count.checked_sub(withdrawals.first_unpaid);
        if self.unpaid.len() > MAX_UNPAID
            || listed != Some(self.unpaid.len() as u64)
            || unpaid_hash(&self.unpaid) != withdrawals.unpaid
        {
            return Err(BadCertificate::Unpaid);
        }
        if !header.conserves_value() {
            return Err(BadCertificate::Unbalanced);
        }
        let (domain, hash) = (Domain::Header, header.hash());
        let signers = manifest.members.iter().map(|card| card.keys.head).zip(&self.signatures);
        Ok(signers.map(|(key, &signature)| Claim { domain, hash, key, signature }).collect())
    }
}

/// A member's word that it can enforce snapshot `number`, and so every earlier one.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Hold {
    pub number: u64,
    pub signature: Signature,
}

impl Hold {
    pub fn new(head: HeadId, number: u64, key: &SecretKey) -> Self {
        Self { number, signature: key.sign(Domain::Hold, &Self::digest(head, number)) }
    }

    pub fn claim(&self, head: HeadId, key: PublicKey) -> Claim {
        let hash = Self::digest(head, self.number);
        Claim { domain: Domain::Hold, hash, key, signature: self.signature }
    }

    fn digest(head: HeadId, number: u64) -> Hash {
        hash_of("hold", &(head, number))
    }
}
