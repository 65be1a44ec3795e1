//! What manifests, seals and headers say about replacing a head's manifest.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::version::is_default;
use crate::{Asset, Certificate, Hash, HeadId, Header, HeaderVersion, Life, PublicKey};

/// Where an amended manifest stands. Anyone can write this, so only the ledger, or the
/// manifest's own hash from a trusted source, shows that the head has such a manifest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amends {
    pub head: HeadId,
    /// The hash of the manifest that it replaces.
    pub previous: Hash,
    /// One more than that one's. A head's first manifest has edition 0.
    pub edition: u32,
    /// The funds keys of that first manifest, in its order.
    pub founders: Vec<PublicKey>,
    /// In a manifest's bytes it comes last, and only after the first life.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_default")]
    pub life: Life,
}

/// A seal's word that its member is ready for a new manifest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AmendProposal {
    pub manifest: Hash,
    /// A leaver's limits: the proposal counts only in a round after which it owns no more.
    pub most_owned: Vec<(Asset, u64)>,
}

/// How far an amendment has come. A `round` is the number of the header that leaves the step.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case", tag = "step", deny_unknown_fields)]
pub enum Changing {
    /// All seals of one round proposed it. The ledger may not learn it yet.
    Agreed { manifest: Hash, round: u64 },
    /// Anyone may announce `next` on the ledger.
    Announcing { next: Hash },
    /// The announcement is final. `round` is the first under the new manifest.
    Turning { next: Hash, round: u64 },
    /// The new manifest's members sign, but no final block has a header of theirs yet.
    Retiring,
}

/// The order of a head's certificates. Old keys can still sign old manifests' headers, with any
/// number, so the edition comes first.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Rank {
    pub edition: u32,
    pub number: u64,
}

impl Header {
    /// That of the manifest whose members sign it.
    pub fn edition(&self) -> u32 {
        match self.version {
            HeaderVersion::V3 { edition, .. } => edition,
            _ => 0,
        }
    }

    pub fn changing(&self) -> Option<Changing> {
        match &self.version {
            HeaderVersion::V3 { changing, .. } => changing.as_deref().copied(),
            _ => None,
        }
    }

    /// The hash of the manifest that an `Amend` may announce.
    pub fn next(&self) -> Option<Hash> {
        match self.changing()? {
            Changing::Announcing { next } | Changing::Turning { next, .. } => Some(next),
            Changing::Agreed { .. } | Changing::Retiring => None,
        }
    }

    pub fn rank(&self) -> Rank {
        Rank { edition: self.edition(), number: self.number }
    }
}

impl Certificate {
    pub fn rank(&self) -> Rank {
        self.header.rank()
    }

    /// Whether this is the one to keep, and to close with. Never compare their numbers for that.
    pub fn outranks(&self, other: Option<&Self>) -> bool {
        Some(self.rank()) > other.map(Self::rank)
    }
}
