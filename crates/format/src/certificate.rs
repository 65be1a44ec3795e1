//! What all members signed: certificates and holds.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::beat::FIRST_VERSION_IN_BEATS;
use crate::header_proof::header_claims;
use crate::limits::MAX_UNPAID;
use crate::version::{read_start, write_start};
use crate::{
    AssetTotals, Beat, Claim, Entry, Hash, HeadId, Header, HeaderRef, HeaderSignature, Manifest,
    PartSignature, PublicKey, SecretKey, all_valid, hash_of, unpaid_hash,
};

/// A header with every member's signature, and the withdrawals that it leaves unpaid.
///
/// A member may sign one header in several beats, so compare certificates by their headers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub header: Header,
    /// In the manifest's order.
    pub signatures: Vec<HeaderSignature>,
    pub unpaid: Vec<Entry>,
}

impl BorshSerialize for Certificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.header, writer)?;
        HeaderSignature::write_list(&self.signatures, self.header.version_number(), writer)?;
        BorshSerialize::serialize(&self.unpaid, writer)
    }
}

impl BorshDeserialize for Certificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = Header::deserialize_reader(reader)?;
        let signatures = HeaderSignature::read_list(header.version_number(), reader)?;
        Ok(Self { header, signatures, unpaid: <_>::deserialize_reader(reader)? })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum BadCertificate {
    #[error("the certificate is for another head or manifest")]
    OtherHead,
    #[error("the certificate needs exactly one total and one signature for each member")]
    MemberCount,
    #[error("the unpaid withdrawals are not those that the header names")]
    Unpaid,
    #[error("the header's totals do not add up to its deposits, in the manifest's assets")]
    Unbalanced,
    #[error("a member's signature is wrong")]
    Signature,
    #[error(
        "it is from before a firm joined or replaced its keys, and the former keys could have made \
         it up since: get it again from a member, or check it with the manifest of its time if you \
         trust those keys"
    )]
    FormerMembers,
    #[error(
        "the head was settled on an earlier snapshot and went on from there, so this one is undone"
    )]
    Undone,
}

impl Certificate {
    pub fn number(&self) -> u64 {
        self.header.number
    }

    /// That every member of `manifest` has signed it.
    pub fn verify(&self, manifest: &Manifest) -> Result<(), BadCertificate> {
        self.verify_in_its_edition(manifest)?;
        let is_by_all = manifest.at(self.header.edition()).speaks_for(manifest);
        if is_by_all { Ok(()) } else { Err(BadCertificate::FormerMembers) }
    }

    /// Under `manifest`, or an earlier one. Former members can still sign under theirs, so the caller
    /// must go by [`Self::rank`], or have a later header that descends from this one.
    pub fn verify_in_its_edition(&self, manifest: &Manifest) -> Result<(), BadCertificate> {
        let claims = self.claims(manifest.head_id(), manifest)?;
        if all_valid(&claims) { Ok(()) } else { Err(BadCertificate::Signature) }
    }

    /// Likewise, but leaves the signatures for a batch. `head` is the manifest's id.
    pub fn claims(&self, head: HeadId, manifest: &Manifest) -> Result<Vec<Claim>, BadCertificate> {
        if manifest.has_undone(self.header.edition(), || self.header.reference()) {
            return Err(BadCertificate::Undone);
        }
        let manifest = manifest.at(self.header.edition());
        let (header, members) = (&self.header, manifest.members.len());
        // A head's id is the hash of its first manifest, which spares hashing that one again.
        let hash = manifest.amends.as_ref().map_or(Hash(head.0), |_| manifest.hash());
        let is_its_manifest =
            (header.manifest_hash(), header.edition()) == (hash, manifest.edition());
        if header.head != head || !is_its_manifest {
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
        let is_named = |it: &AssetTotals| manifest.min_deposit(it.asset).is_some();
        if !header.conserves_value() || !header.assets().iter().all(is_named) {
            return Err(BadCertificate::Unbalanced);
        }
        header_claims((head, header.hash()), header.version_number(), &self.signatures, manifest)
    }
}

/// A member's word that it can enforce a snapshot, and so every one that leads to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub number: u64,
    /// The hash of the snapshot's header. None in version 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub header: Option<Hash>,
    pub signature: PartSignature,
}

impl Hold {
    /// In a beat that has nothing else.
    pub fn new(head: HeadId, number: u64, hash: Hash, key: &SecretKey) -> Self {
        let beat = Beat { hold: Some(HeaderRef { number, hash }), ..Beat::default() };
        beat.signed_by(head, key).parts(head).hold.expect("the beat has a hold")
    }

    pub fn claim(&self, head: HeadId, key: PublicKey) -> Claim {
        self.signature.claim_on_hold(head, hold_digest(head, self.number, self.header), key)
    }

    fn version(&self) -> u8 {
        match (self.header, self.signature.beside) {
            (None, _) => 1,
            (Some(_), None) => 2,
            (Some(_), Some(_)) => FIRST_VERSION_IN_BEATS,
        }
    }
}

pub(crate) fn hold_digest(head: HeadId, number: u64, header: Option<Hash>) -> Hash {
    match header {
        None => hash_of("hold", &(head, number)),
        Some(header) => hash_of("hold", &(head, number, header)),
    }
}

impl BorshSerialize for Hold {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_start(self.number, self.header.map(|header| (self.version(), header)), writer)?;
        self.signature.write(self.version(), writer)
    }
}

impl BorshDeserialize for Hold {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (number, added) = read_start(FIRST_VERSION_IN_BEATS, reader)?;
        let (version, header) = added.unzip();
        Ok(Self { number, header, signature: PartSignature::read(version.unwrap_or(1), reader)? })
    }
}
