//! Proof that a header is an ancestor of a later one. See `journal/bugs/former-members.md`.
//!
//! Former members can go on signing under their manifest. So what not every present member has
//! signed counts only as an ancestor of something that they all have.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BadReceipt, Certificate, Hash, HeadId, Header, HeaderRef, HeaderVersion, Manifest, SignedLink,
    chained_hash, hash_of,
};

/// Landmarks of one level are 16 times as far apart as those of the level below.
const LEVEL_BITS: u32 = 4;
pub const MAX_LANDMARKS: usize = (u64::BITS / LEVEL_BITS - 1) as usize;
/// In one reply or proof. Landmarks need at most 15 for each level, but versions 1 and 2 have none.
pub const MAX_ANCESTORS: usize = 512;

impl Header {
    /// The hashes of the last earlier headers whose numbers are multiples of 16, of 256, and so on.
    pub fn landmarks(&self) -> &[Hash] {
        match &self.version {
            HeaderVersion::V3 { landmarks, .. } => landmarks,
            _ => &[],
        }
    }

    /// For a header that has its own `number` and `previous`, and the landmarks of the one before.
    pub(crate) fn pass_landmarks(&mut self) {
        let (HeaderVersion::V3 { landmarks, .. }, 2..) = (&mut self.version, self.number) else {
            return;
        };
        let levels = ((self.number - 1).trailing_zeros() / LEVEL_BITS) as usize;
        landmarks.resize(landmarks.len().max(levels), self.previous);
        landmarks[..levels].fill(self.previous);
    }

    pub fn reference(&self) -> HeaderRef {
        HeaderRef { number: self.number, hash: self.hash() }
    }
}

pub(crate) fn landmarks_hash(landmarks: &[Hash]) -> Option<Hash> {
    (!landmarks.is_empty()).then(|| hash_of("landmarks", landmarks))
}

pub(crate) fn with_landmarks(rest: Hash, landmarks: Option<Hash>) -> Hash {
    landmarks.map_or(rest, |landmarks| hash_of("landmarked", &(rest, landmarks)))
}

/// As much of a header as names earlier ones.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(untagged, expecting = "a header's links to earlier ones")]
pub enum Ancestor {
    Links {
        previous: Hash,
        landmarks: Vec<Hash>,
        /// The digest of its summary without the landmarks.
        rest: Hash,
    },
    /// Version 1.
    Whole(Box<Header>),
}

impl Ancestor {
    fn of(header: Header) -> Self {
        let Some(summary) = header.summary() else { return Self::Whole(Box::new(header)) };
        let (landmarks, rest) = (header.landmarks().to_vec(), summary.digest_without_landmarks());
        Self::Links { previous: header.previous, landmarks, rest }
    }

    /// The way from header `from` down to just above `to`, or its first [`MAX_ANCESTORS`] steps.
    pub fn path<E>(
        (from, to): (u64, u64),
        mut header: impl FnMut(u64) -> Result<Header, E>,
    ) -> impl Iterator<Item = Result<Self, E>> {
        let mut next = Some(from);
        let step = move || {
            let number = next.take().filter(|number| *number > to)?;
            let ancestor = header(number).map(Self::of);
            Some(ancestor.inspect(|it| next = Some(it.lowest_named(number, to).number)))
        };
        std::iter::from_fn(step).take(MAX_ANCESTORS)
    }

    /// The next header on the way down to number `to`. None unless this is header `at`, above that.
    pub fn step(&self, head: HeadId, at: HeaderRef, to: u64) -> Option<HeaderRef> {
        let hash = match self {
            Self::Whole(header) => header.hash(),
            Self::Links { previous, landmarks, rest } => {
                let summary = with_landmarks(*rest, landmarks_hash(landmarks));
                chained_hash(head, at.number, *previous, summary)
            }
        };
        (hash == at.hash && at.number > to).then(|| self.lowest_named(at.number, to))
    }

    fn lowest_named(&self, number: u64, least: u64) -> HeaderRef {
        let (previous, landmarks) = match self {
            Self::Whole(header) => (header.previous, header.landmarks()),
            Self::Links { previous, landmarks, .. } => (*previous, &landmarks[..]),
        };
        let before = HeaderRef { number: number - 1, hash: previous };
        let levels = landmarks.iter().take(MAX_LANDMARKS).zip(1..);
        let named = levels.map(|(&hash, level)| HeaderRef {
            number: before.number & (u64::MAX << (level * LEVEL_BITS)),
            hash,
        });
        named.take_while(|it| it.number >= least).last().unwrap_or(before)
    }
}

/// A later certificate, and the way down from its header.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Descent {
    pub certificate: SignedLink,
    pub ancestors: Vec<Ancestor>,
}

impl Descent {
    /// None if the way stops short of `to`, or would show the amounts in a version 1 header.
    pub fn new(certificate: &Certificate, ancestors: Vec<Ancestor>, to: u64) -> Option<Self> {
        let this = Self { certificate: certificate.into(), ancestors };
        let is_discreet = this.ancestors.iter().all(|it| matches!(it, Ancestor::Links { .. }));
        (is_discreet && this.end(to)?.number == to).then_some(this)
    }

    fn end(&self, to: u64) -> Option<HeaderRef> {
        let start = self.certificate.header.place(None)?;
        self.ancestors.iter().try_fold(start.into(), |at, it| it.step(start.head, at, to))
    }

    /// Fails unless it leads to `header`. Returns whether all of `manifest`'s members signed it.
    pub(crate) fn verify(
        &self,
        manifest: &Manifest,
        header: HeaderRef,
    ) -> Result<bool, BadReceipt> {
        let (_, signers) = self.certificate.verify(manifest)?;
        let leads_there = self.end(header.number) == Some(header);
        leads_there.then(|| signers.speaks_for(manifest)).ok_or(BadReceipt::Links)
    }
}
