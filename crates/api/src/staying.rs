//! Going on after a close, with some or all of the members.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Hash, LifeId, Manifest, PublicKey, SecretKey, Signature, Stayers};
use serde::{Deserialize, Serialize};

/// Who is to go on, with the consent of this member's funds key. No node changes the list, or a liar
/// could talk an honest firm out of it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StayOrder {
    pub manifest: Hash,
    pub stayers: Stayers,
    pub consent: Signature,
}

impl StayOrder {
    pub fn new(manifest: &Manifest, stayers: Stayers, funds: &SecretKey) -> Self {
        Self { manifest: manifest.hash(), consent: stayers.consent(manifest, funds), stayers }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StayRequest {
    pub order: StayOrder,
    /// As in a [`crate::CloseOrder`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub least_snapshot: Option<u64>,
}

/// A stay that some member has ordered, or that the main ledger has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct StayStatus {
    /// Those that linked peers say their operators have ordered, after this member's own. Once
    /// `height` is set, only the ledger's.
    pub lists: Vec<StayList>,
    /// Those that have signed what this member has.
    pub signed_by: Vec<usize>,
    /// Why this member has not signed the stay that its operator has ordered.
    pub obstacle: Option<String>,
    /// The block that has the stay, final or not.
    pub height: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct StayList {
    pub stayers: Vec<usize>,
    pub ordered_by: Vec<usize>,
}

/// A life that a stay has begun.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct LifeStatus {
    /// How many the head has had.
    pub stays: u32,
    pub id: LifeId,
    pub first_snapshot: u64,
    /// The funds keys of the members that the last one paid out.
    pub paid_out: Vec<PublicKey>,
}
