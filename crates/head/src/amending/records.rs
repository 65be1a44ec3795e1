//! How the log keeps what a member knows of amendments.
//!
//! The installed release guards if a staged one keeps failing. 0.9.0 opens no log with a new kind of record,
//! and drops an `Amending` record that has more than its [`Facts`]. So the [`Notes`] go in the
//! `Closers` record, which has no other use until the head closes, when they are needed no more.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_api::LeaversRisk;
use headwater_format::{Amounts, Hash, Manifest, decode, encode};
use headwater_store::Summary;

use super::departure::OwnDeposits;
use super::traces::Traces;

/// An empty list of closers, so nothing else can follow it.
const NOTES_MARK: [u8; 4] = [0; 4];

/// The head's manifests, the approved one with a leaver's limits, and whether that approval stands.
pub(crate) type Facts = (Vec<Manifest>, Option<(Manifest, Amounts)>, bool);

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Notes {
    /// With the manifest whose approval named those risks.
    pub(super) despite: Option<(Hash, Vec<LeaversRisk>)>,
    pub(super) deposits: OwnDeposits,
    pub(super) traces: Traces,
}

impl Notes {
    pub fn of(facts: &Summary) -> Self {
        facts.closers.as_deref().and_then(Self::from_record).unwrap_or_default()
    }

    pub fn from_record(bytes: &[u8]) -> Option<Self> {
        decode(bytes.strip_prefix(&NOTES_MARK)?).ok()
    }

    pub fn to_record(&self) -> Vec<u8> {
        encode(&(NOTES_MARK, self))
    }
}
