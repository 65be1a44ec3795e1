//! One signature for all that a member says in a step: a seal, a header and a hold.
//!
//! Each part can be shown without the others, which then appear only as digests.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::certificate::hold_digest;
use crate::{
    Claim, Domain, Hash, HeadId, Header, Hold, NotHex, PublicKey, Seal, SecretKey, Signature,
    hash_bytes,
};

/// Headers, seals and holds of earlier versions each have a signature of their own.
pub(crate) const FIRST_VERSION_IN_BEATS: u8 = 3;

/// Names a header.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct HeaderRef {
    pub number: u64,
    pub hash: Hash,
}

/// A member's statements of one step. Any of them may be absent.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Beat {
    pub seal: Option<Seal>,
    pub header: Option<HeaderRef>,
    pub hold: Option<HeaderRef>,
    pub signature: Signature,
}

/// A beat taken apart, so that each part can be kept and shown by itself.
#[derive(Debug, Clone, Copy)]
pub struct BeatParts {
    /// What the one signature is on.
    pub digest: Hash,
    pub of_seal: PartSignature,
    pub of_header: HeaderSignature,
    pub hold: Option<Hold>,
}

impl Beat {
    /// Replaces its signature.
    pub fn signed_by(self, head: HeadId, key: &SecretKey) -> Self {
        Self { signature: key.sign(Domain::Beat, &self.parts(head).digest), ..self }
    }

    pub fn parts(&self, head: HeadId) -> BeatParts {
        let seal = self.seal.as_ref().map(|it| it.digest(head)).unwrap_or_default();
        let header = self.header.map(|it| it.hash).unwrap_or_default();
        let hold = self.hold.map(|it| hold_digest(head, it.number, Some(it.hash)));
        let (hold, signature) = (hold.unwrap_or_default(), self.signature);
        let beside = |other| PartSignature { signature, beside: Some([header, other]) };
        let rest = rest_digest(seal, hold);
        // No beat can sign such a seal, and a parcel would have no room for the digests.
        let is_old = self.seal.as_ref().is_some_and(|it| !it.is_signed_in_beats());
        BeatParts {
            digest: beat_digest(head, header, rest),
            of_seal: if is_old { signature.into() } else { beside(hold) },
            of_header: HeaderSignature { signature, beside: Some([rest]) },
            hold: self.hold.map(|HeaderRef { number, hash }| Hold {
                number,
                header: Some(hash),
                signature: beside(seal),
            }),
        }
    }
}

fn rest_digest(seal: Hash, hold: Hash) -> Hash {
    hash_bytes("beat-rest", &[&seal.0, &hold.0])
}

fn beat_digest(head: HeadId, header: Hash, rest: Hash) -> Hash {
    hash_bytes("beat", &[&head.0, &header.0, &rest.0])
}

/// A signature on one part of a beat. Its text is the hex of the signature and then the digests.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
pub struct BeatSignature<const DIGESTS: usize> {
    pub signature: Signature,
    /// What stands for the beat's other parts. None before version 3.
    pub beside: Option<[Hash; DIGESTS]>,
}

/// Beside it is one digest of the seal and the hold.
pub type HeaderSignature = BeatSignature<1>;
/// Of a seal or a hold. Beside it are the header's hash, and the digest of the other of the two.
pub type PartSignature = BeatSignature<2>;

impl HeaderSignature {
    /// It counts only if it [fits](Self::fits) the version of the header with that hash.
    pub fn claim(&self, head: HeadId, header: Hash, key: PublicKey) -> Claim {
        self.claim_on((Domain::Header, header), |[rest]| beat_digest(head, header, rest), key)
    }
}

impl PartSignature {
    pub(crate) fn claim_on_hold(&self, head: HeadId, hold: Hash, key: PublicKey) -> Claim {
        let in_beat =
            |[header, seal]: [Hash; 2]| beat_digest(head, header, rest_digest(seal, hold));
        self.claim_on((Domain::Hold, hold), in_beat, key)
    }
}

impl<const DIGESTS: usize> BeatSignature<DIGESTS> {
    /// Whether it is of the kind that a part of this version needs.
    pub fn fits(&self, version: u8) -> bool {
        self.beside.is_some() == (version >= FIRST_VERSION_IN_BEATS)
    }

    fn claim_on(
        &self,
        alone: (Domain, Hash),
        in_beat: impl FnOnce([Hash; DIGESTS]) -> Hash,
        key: PublicKey,
    ) -> Claim {
        let (domain, hash) = self.beside.map_or(alone, |beside| (Domain::Beat, in_beat(beside)));
        Claim { domain, hash, key, signature: self.signature }
    }

    /// Next to its part it has no tag, because that part's `version` says whether digests follow.
    pub(crate) fn write(&self, version: u8, writer: &mut impl io::Write) -> io::Result<()> {
        BorshSerialize::serialize(&self.signature, writer)?;
        if version < FIRST_VERSION_IN_BEATS {
            return Ok(());
        }
        BorshSerialize::serialize(&self.beside.unwrap_or([Hash::default(); DIGESTS]), writer)
    }

    pub(crate) fn read(version: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let signature = Signature::deserialize_reader(reader)?;
        let beside = (version >= FIRST_VERSION_IN_BEATS).then(|| <_>::deserialize_reader(reader));
        Ok(Self { signature, beside: beside.transpose()? })
    }

    pub(crate) fn write_list(
        all: &[Self],
        version: u8,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        BorshSerialize::serialize(&(all.len() as u32), writer)?;
        all.iter().try_for_each(|it| it.write(version, writer))
    }

    pub(crate) fn read_list(version: u8, reader: &mut impl io::Read) -> io::Result<Vec<Self>> {
        (0..u32::deserialize_reader(reader)?).map(|_| Self::read(version, reader)).collect()
    }
}

impl<const DIGESTS: usize> From<Signature> for BeatSignature<DIGESTS> {
    fn from(signature: Signature) -> Self {
        Self { signature, beside: None }
    }
}

impl<const DIGESTS: usize> fmt::Display for BeatSignature<DIGESTS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.signature.fmt(f)?;
        self.beside.iter().flatten().try_for_each(|digest| digest.fmt(f))
    }
}

impl<const DIGESTS: usize> std::str::FromStr for BeatSignature<DIGESTS> {
    type Err = NotHex;

    fn from_str(text: &str) -> Result<Self, NotHex> {
        let in_beat = || {
            let (signature, beside) = crate::decode(&hex::decode(text.trim()).ok()?).ok()?;
            Some(Self { signature, beside: Some(beside) })
        };
        let alone = text.parse::<Signature>().ok().map(Self::from);
        let error = NotHex { what: "a signature with its digests", digits: 128 + 64 * DIGESTS };
        alone.or_else(in_beat).ok_or(error)
    }
}

impl Header {
    pub fn is_signed_in_beats(&self) -> bool {
        self.version_number() >= FIRST_VERSION_IN_BEATS
    }

    /// A signature on nothing else.
    pub fn signed_by(&self, key: &SecretKey) -> HeaderSignature {
        let Self { head, number, .. } = *self;
        if !self.is_signed_in_beats() {
            return key.sign(Domain::Header, &self.hash()).into();
        }
        let header = Some(HeaderRef { number, hash: self.hash() });
        Beat { header, ..Beat::default() }.signed_by(head, key).parts(head).of_header
    }
}

impl Seal {
    fn is_signed_in_beats(&self) -> bool {
        self.version.number() >= FIRST_VERSION_IN_BEATS
    }

    /// A signature on nothing else.
    pub fn signed_by(&self, head: HeadId, key: &SecretKey) -> PartSignature {
        if !self.is_signed_in_beats() {
            return key.sign(Domain::Seal, &self.digest(head)).into();
        }
        let beat = Beat { seal: Some(self.clone()), ..Beat::default() };
        beat.signed_by(head, key).parts(head).of_seal
    }

    pub fn is_signed(&self, head: HeadId, key: PublicKey, signature: &PartSignature) -> bool {
        let seal = self.digest(head);
        let in_beat =
            |[header, hold]: [Hash; 2]| beat_digest(head, header, rest_digest(seal, hold));
        signature.fits(self.version.number())
            && signature.claim_on((Domain::Seal, seal), in_beat, key).is_valid()
    }
}
