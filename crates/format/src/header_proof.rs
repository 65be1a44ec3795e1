//! Proof that every member signed a header, which shows as little of it as its version allows.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};

use crate::{
    Asset, BadCertificate, BadReceipt, Certificate, Claim, Descent, Hash, HeadId, Header,
    HeaderRef, HeaderSignature, HeaderSummary, Manifest, TotalProof, all_valid, chained_hash,
};

/// A header after version 1, with no amounts in it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PublicHeader {
    pub head: HeadId,
    pub number: u64,
    pub previous: Hash,
    #[serde(flatten)]
    pub summary: HeaderSummary,
}

/// As much of a header as a proof shows.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(untagged, expecting = "a header, a public header or a summary's digest")]
pub enum HeaderLink {
    Whole(Box<Header>),
    Public(Box<PublicHeader>),
    /// Its [`HeaderSummary::digest`]. The link before gives the rest.
    Digest(Hash),
}

/// A header's place in its head's chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place {
    pub head: HeadId,
    pub number: u64,
    pub hash: Hash,
    /// For a digest, the lowest that it can have.
    version: u8,
}

impl Place {
    pub fn of(header: &Header) -> Self {
        let Header { head, number, .. } = *header;
        Self { head, number, hash: header.hash(), version: header.version_number() }
    }
}

impl From<Place> for HeaderRef {
    fn from(Place { number, hash, .. }: Place) -> Self {
        Self { number, hash }
    }
}

impl HeaderLink {
    pub(crate) fn public(header: &Header) -> Self {
        let Header { head, number, previous, .. } = *header;
        match header.summary() {
            Some(summary) => {
                Self::Public(Box::new(PublicHeader { head, number, previous, summary }))
            }
            None => Self::Whole(Box::new(header.clone())),
        }
    }

    pub(crate) fn digest(header: &Header) -> Self {
        header.summary().map_or_else(|| Self::public(header), |it| Self::Digest(it.digest()))
    }

    /// None for a digest.
    pub fn reference(&self) -> Option<HeaderRef> {
        self.place(None).map(Into::into)
    }

    pub fn time_ms(&self) -> Option<u64> {
        match self {
            Self::Whole(header) => Some(header.time_ms),
            Self::Public(header) => Some(header.summary.time_ms),
            Self::Digest(_) => None,
        }
    }

    pub fn version_number(&self) -> Option<u8> {
        match self {
            Self::Whole(header) => Some(header.version_number()),
            Self::Public(header) => Some(2 + u8::from(header.summary.accounts.is_some())),
            Self::Digest(_) => None,
        }
    }

    /// None for a digest, which does not show it.
    pub fn is_changing(&self) -> Option<bool> {
        match self {
            Self::Whole(header) => Some(header.changing().is_some()),
            Self::Public(header) => Some(header.summary.changing),
            Self::Digest(_) => None,
        }
    }

    pub(crate) fn is_v1(&self) -> bool {
        matches!(self, Self::Whole(header) if header.is_v1())
    }

    /// None unless it follows `before`.
    pub(crate) fn place(&self, before: Option<Place>) -> Option<Place> {
        let chained = |head, number, previous, summary, version| {
            let hash = chained_hash(head, number, previous, summary);
            (previous, Place { head, number, hash, version })
        };
        let (previous, place) = match self {
            Self::Whole(header) => (header.previous, Place::of(header)),
            Self::Public(it) => chained(
                it.head,
                it.number,
                it.previous,
                it.summary.digest(),
                self.version_number()?,
            ),
            Self::Digest(digest) => {
                let Place { head, number, hash, version } = before?;
                chained(head, number.checked_add(1)?, hash, *digest, version.max(2))
            }
        };
        let rises = |it: Place| it.version <= place.version || mutant("versions-may-fall");
        before.is_none_or(|it| it.hash == previous && rises(it)).then_some(place)
    }

    /// Its own manifest, if that is `newest` or an earlier one.
    pub fn manifest_among<'a>(&self, newest: &'a Manifest) -> Option<&'a Manifest> {
        newest.with_hash(self.manifest_hash()?)
    }

    pub fn manifest_hash(&self) -> Option<Hash> {
        match self {
            Self::Whole(header) => Some(header.manifest_hash()),
            Self::Public(header) => Some(header.summary.manifest),
            Self::Digest(_) => None,
        }
    }
}

/// A certificate without its amounts and withdrawals.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedLink {
    pub header: HeaderLink,
    pub signatures: Vec<HeaderSignature>,
}

impl From<&Certificate> for SignedLink {
    fn from(Certificate { header, signatures, .. }: &Certificate) -> Self {
        Self { header: HeaderLink::public(header), signatures: signatures.clone() }
    }
}

impl SignedLink {
    /// Gives its header's place, and the manifest whose members signed: this or an earlier one.
    pub(crate) fn verify<'a>(
        &self,
        manifest: &'a Manifest,
    ) -> Result<(Place, &'a Manifest), BadReceipt> {
        let Self { header, signatures } = self;
        let (certified, head) = (header.place(None).ok_or(BadReceipt::Links)?, manifest.head_id());
        let signers = header.manifest_among(manifest).filter(|_| certified.head == head);
        let unknown = match certified.head == head && header.version_number() > Some(2) {
            true => BadReceipt::LaterManifest,
            false => BadCertificate::OtherHead.into(),
        };
        let signers = signers.ok_or(unknown)?;
        if manifest.has_undone(signers.edition(), || certified.into()) {
            return Err(BadCertificate::Undone.into());
        }
        if signatures.len() != signers.members.len() {
            return Err(BadCertificate::MemberCount.into());
        }
        let version = header.version_number().ok_or(BadReceipt::Links)?;
        if !all_valid(&header_claims((head, certified.hash), version, signatures, signers)?) {
            return Err(BadCertificate::Signature.into());
        }
        Ok((certified, signers))
    }
}

impl BorshSerialize for SignedLink {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.header, writer)?;
        let version = self.header.version_number().unwrap_or_default();
        HeaderSignature::write_list(&self.signatures, version, writer)
    }
}

impl BorshDeserialize for SignedLink {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = HeaderLink::deserialize_reader(reader)?;
        let version = header.version_number().unwrap_or_default();
        Ok(Self { header, signatures: HeaderSignature::read_list(version, reader)? })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HeaderProof {
    /// From the proven header up to just before the certified one. Empty if they are the same.
    pub links: Vec<HeaderLink>,
    pub certificate: SignedLink,
    /// For a certificate that not every present member has signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub descent: Option<Box<Descent>>,
}

/// What a [`HeaderProof`] has shown.
pub(crate) struct Ends {
    pub proven: Place,
    pub certified: Place,
    /// All present members have signed the certified header, or one that descends from it.
    is_vouched: bool,
    /// In place of a certified header, it has the one on which a life has ended.
    pub is_before_end: bool,
}

impl Ends {
    /// Of the proven header.
    pub fn number(&self) -> Result<u64, BadReceipt> {
        self.is_vouched.then_some(self.proven.number).ok_or(BadCertificate::FormerMembers.into())
    }
}

impl HeaderProof {
    /// For one who trusts the edition `known`, and has just learnt of `newest`. It goes by its
    /// signers' manifest, or else by the next, whose members may hold the last snapshots before it.
    pub fn verify_by_later<T>(
        &self,
        (known, newest): (u32, &Manifest),
        verify: impl Fn(&Manifest) -> Result<T, BadReceipt>,
    ) -> Result<T, BadReceipt> {
        let signers = self.certificate.header.manifest_among(newest).unwrap_or(newest).edition();
        match verify(&newest.through(signers.max(known))) {
            Err(BadReceipt::LaterManifest) if signers.max(known) < newest.edition() => {
                verify(&newest.through(signers.max(known) + 1))
            }
            verdict => verdict,
        }
    }

    /// `headers` run from the one to prove up to just before the certificate's.
    pub fn new(headers: &[Header], certificate: &Certificate) -> Self {
        let first = headers.iter().take(1).map(HeaderLink::public);
        let links = first.chain(headers.iter().skip(1).map(HeaderLink::digest)).collect();
        Self { links, certificate: certificate.into(), descent: None }
    }

    /// The header that it proves.
    pub fn header(&self) -> &HeaderLink {
        self.links.first().unwrap_or(&self.certificate.header)
    }

    /// Returns the number of that header.
    pub fn verify(&self, manifest: &Manifest) -> Result<u64, BadReceipt> {
        self.ends(manifest)?.number()
    }

    /// Whether that header gives this total for `member`. Version 1 needs no `opening`.
    pub fn proves_total(
        &self,
        manifest: &Manifest,
        member: usize,
        (asset, total): (Asset, u64),
        opening: Option<&TotalProof>,
    ) -> bool {
        let manifest = self.header().manifest_among(manifest).unwrap_or(manifest);
        match (self.header(), opening) {
            (HeaderLink::Whole(header), _) => {
                header.totals(asset).member_totals.get(member) == Some(&total)
            }
            (HeaderLink::Public(header), Some(opening)) => {
                opening.root((member, manifest.members.len()), (asset, total))
                    == Some(header.summary.totals_root)
            }
            _ => false,
        }
    }

    /// For a verifier whose life has ended on `last`. Links that lead through that need no
    /// certificate, which after a stay is of a manifest that the verifier may lack.
    pub(crate) fn ends_within(
        &self,
        manifest: &Manifest,
        last: Option<&Header>,
    ) -> Result<Ends, BadReceipt> {
        let before_end = |last: &Header| {
            let mut places = self.links.iter().scan(None, |before, link| {
                *before = link.place(*before);
                *before
            });
            let (proven, last) = (places.clone().next()?, last.reference());
            let certified =
                places.find(|&it| last == it.into() && it.head == manifest.head_id())?;
            Some(Ends { proven, certified, is_vouched: true, is_before_end: true })
        };
        last.and_then(before_end).map_or_else(|| self.ends(manifest), Ok)
    }

    pub(crate) fn ends(&self, manifest: &Manifest) -> Result<Ends, BadReceipt> {
        let (certified, signers) = self.certificate.verify(manifest)?;
        let mut chain = self.links.iter().chain([&self.certificate.header]);
        chain
            .try_fold(None, |before, link| link.place(before).map(Some))
            .ok_or(BadReceipt::Links)?;
        let proven = self.header().place(None).ok_or(BadReceipt::Links)?;
        let descends = |it: &Descent| it.verify(manifest, certified.into());
        let is_vouched =
            signers.speaks_for(manifest) || self.descent.as_deref().map_or(Ok(false), descends)?;
        Ok(Ends { proven, certified, is_vouched, is_before_end: false })
    }
}

/// The header's `version` decides how it must be signed.
pub(crate) fn header_claims(
    (head, hash): (HeadId, Hash),
    version: u8,
    signatures: &[HeaderSignature],
    manifest: &Manifest,
) -> Result<Vec<Claim>, BadCertificate> {
    if !signatures.iter().all(|signature| signature.fits(version)) {
        return Err(BadCertificate::Signature);
    }
    let signers = manifest.members.iter().map(|card| card.keys.head).zip(signatures);
    Ok(signers.map(|(key, signature)| signature.claim(head, hash, key)).collect())
}
