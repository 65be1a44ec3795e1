//! Proof that a transfer was saved, which verifies offline.

use serde::{Deserialize, Serialize};

use crate::{
    BadCertificate, Certificate, Hash, Header, Hold, Manifest, TransferId, all_true, merkle,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub id: TransferId,
    /// Its place among the transfers that its snapshot applied.
    pub index: u32,
    pub proof: Vec<Hash>,
    /// The headers from the transfer's snapshot up to just before the certified one. Empty unless
    /// the head settled on a certificate that a member had hidden.
    pub links: Vec<Header>,
    pub certificate: Certificate,
    /// One from each member. Empty if the main ledger's final `Settle` stands in for them.
    pub holds: Vec<Hold>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
    #[error("the headers do not lead to the certificate")]
    Links,
    #[error("the transfer is not in that snapshot")]
    Proof,
    #[error("not every member has a valid hold for that snapshot")]
    Holds,
    #[error("the receipt has no holds, so it needs the head's final settlement on the main ledger")]
    NeedsSettlement,
}

impl Receipt {
    /// Returns the number of the snapshot that saved the transfer. `settled` is the number that the
    /// head finally settled on, if the caller has seen that on the main ledger.
    pub fn verify(&self, manifest: &Manifest, settled: Option<u64>) -> Result<u64, BadReceipt> {
        self.certificate.verify(manifest)?;
        let mut header = &self.certificate.header;
        for link in self.links.iter().rev() {
            if link.hash() != header.previous {
                return Err(BadReceipt::Links);
            }
            header = link;
        }
        let (index, count) = (self.index.into(), header.transfer_count.into());
        let root = merkle::root_from_proof(Hash(self.id.0), index, count, &self.proof);
        if root != Some(header.transfers_root) {
            return Err(BadReceipt::Proof);
        }
        if settled.is_some_and(|last| last >= self.certificate.number()) {
            return Ok(header.number);
        }
        if self.holds.is_empty() {
            return Err(BadReceipt::NeedsSettlement);
        }
        // A certificate alone may be one that a liar hid from the other members.
        let holders = self.holds.iter().zip(&manifest.members);
        let claims: Vec<_> =
            holders.map(|(hold, card)| hold.claim(header.head, card.keys.head)).collect();
        let all_cover = self.holds.len() == manifest.members.len()
            && self.holds.iter().all(|hold| hold.number >= self.certificate.number());
        if all_cover && all_true(&claims) { Ok(header.number) } else { Err(BadReceipt::Holds) }
    }
}
