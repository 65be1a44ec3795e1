//! Proof that a snapshot was saved. Its certificate alone may be one that a liar has hidden.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::receipt::{prove_saved, require_saved};
use crate::{BadReceipt, Header, HeaderLink, HeaderProof, HeaderRef, Hold, Manifest, Snapshots};

/// Its fields are as in a [`crate::Receipt`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SnapshotReceipt {
    #[serde(flatten)]
    pub snapshot: HeaderProof,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later: Vec<HeaderLink>,
    pub holds: Vec<Hold>,
}

impl SnapshotReceipt {
    /// None if no saved certificate backs snapshot `number`.
    pub fn assemble(
        number: u64,
        holds: Vec<Hold>,
        snapshots: &impl Snapshots,
    ) -> io::Result<Option<Self>> {
        let saved = prove_saved(number, holds, snapshots)?;
        Ok(saved.map(|(snapshot, later, holds)| Self { snapshot, later, holds }))
    }

    /// Returns the snapshot that it shows saved. `settled` is as for [`crate::Receipt::verify`].
    pub fn verify(
        &self,
        manifest: &Manifest,
        settled: Option<&Header>,
    ) -> Result<HeaderRef, BadReceipt> {
        let ends = self.snapshot.ends_within(manifest, settled)?;
        let proven = ends.proven.into();
        require_saved(manifest, &self.snapshot, ends, &self.later, &self.holds, settled)?;
        Ok(proven)
    }
}
