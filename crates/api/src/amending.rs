//! Amending a head, as its operators see it.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Amounts, Hash, Manifest};
use serde::{Deserialize, Serialize};

/// An operator's word that its member is to propose a manifest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub manifest: Manifest,
    /// The most that this member may still own when all agree, if it leaves.
    #[serde(default)]
    pub most_owned: Amounts,
    /// What would otherwise have a leaver's approval refused.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub despite: Vec<LeaversRisk>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum LeaversRisk {
    /// It has answered `pending` to transfers that nobody will offer once it has left.
    Pending,
    /// More deposits wait on the ledger than a view lists, and any of the rest may pay it.
    UnseenDeposits,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AmendmentStep {
    /// Some member proposes it. An approval can still be taken back.
    Approving,
    Agreed,
    Announcing,
    Turning,
    Retiring,
}

impl AmendmentStep {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Approving => "step 1 of 5: every member must approve it",
            Self::Agreed => "step 2 of 5: all have agreed, and it cannot be called off",
            Self::Announcing => {
                "step 3 of 5: its announcement on the main ledger must become final"
            }
            Self::Turning => "step 4 of 5: the members are going over to it",
            Self::Retiring => {
                "step 5 of 5: it is in force, and a snapshot under it must become final"
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct AmendmentStatus {
    /// The new manifest's hash.
    pub manifest: Hash,
    pub step: AmendmentStep,
    /// The members whose newest seals do not propose it. Empty once all have agreed.
    pub waiting_for: Vec<usize>,
    /// Why this member's own approval does not count yet.
    pub obstacle: Option<String>,
    /// This member takes no transfer for now, so clients must use another.
    #[serde(default)]
    pub refuses_transfers: bool,
}

impl crate::NodeStatus {
    /// The amendment's step, and whom it waits for.
    pub fn amendment_in_words(&self) -> Option<String> {
        let AmendmentStatus { manifest, step, waiting_for, obstacle, .. } =
            self.member.amendment.as_ref()?;
        let mut text =
            format!("The manifest {} is at {}.", manifest.fingerprint(), step.describe());
        text += &self.waits_for(waiting_for);
        text.extend(
            obstacle.as_ref().map(|why| format!(" This approval does not count yet: {why}.")),
        );
        Some(text)
    }
}
