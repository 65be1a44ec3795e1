//! Who a member is, and how it is tuned.

use std::sync::Arc;

use headwater_format::{HeadId, KnownManifest, Manifest, PublicKey, SecretKey};
pub use headwater_lookout::Now;
use headwater_mutants::mutant;
pub use headwater_step::LinkId;
use headwater_step::{MAX_OPEN_WEIGHT, Seat, weight};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::incarnation::Incarnation;

pub struct Config {
    /// The newest that the head is known to have, or that this member is to join under.
    pub manifest: Manifest,
    /// Must be a head key of that manifest, or of an earlier one.
    pub head_key: SecretKey,
    pub fuel_key: SecretKey,
    pub incarnation: Incarnation,
    pub has_tower: bool,
    pub tuning: Tuning,
}

/// Settings that affect speed and memory, never safety.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The time between rounds under load.
    pub tick_us: u64,
    /// This member's clients' transfers that may wait at once. More are refused.
    pub max_open_transfers: usize,
    /// How long the head must have stood still before waiting transfers are answered `pending`.
    pub pending_after_ms: u64,
    /// How long a read, or a question to history, may take.
    pub read_timeout_ms: u64,
    /// Peers pass this member's lane on once sending it to them all would take more upload than
    /// this. With 0 they pass on all of it, however light.
    pub relay_above_bytes_per_s: u64,
    /// Work on fewer transfers than this is done on the thread that votes. A wide one counts as
    /// several. See `journal/decisions/stages.md`.
    pub inline_transfers: usize,
}

impl Tuning {
    /// Whether memory allows one more of its clients' transfers beside so many that wait.
    pub fn has_room(&self, transfers: usize, bytes: usize) -> bool {
        transfers < self.max_open_transfers && weight(bytes, transfers) < MAX_OPEN_WEIGHT
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            tick_us: 2_000,
            max_open_transfers: 1 << 16,
            pending_after_ms: 500,
            read_timeout_ms: 5_000,
            relay_above_bytes_per_s: 100_000_000,
            inline_transfers: 256,
        }
    }
}

impl Tuning {
    pub fn read_timeout_us(&self) -> u64 {
        self.read_timeout_ms.saturating_mul(1000)
    }

    /// The longest that a transfer waits for something other than its round, with no word to its client.
    pub fn longest_silence_us(&self) -> u64 {
        self.pending_after_ms.saturating_mul(5 * 1000)
    }
}

/// A member's secret keys under some manifest.
#[derive(Clone)]
pub struct NodeKeys {
    pub head: SecretKey,
    pub fuel: SecretKey,
}

impl NodeKeys {
    pub fn public(&self) -> [PublicKey; 2] {
        [self.head.public(), self.fuel.public()]
    }
}

/// What the member knows of its head's manifests. Clones share it.
#[derive(Clone)]
pub(crate) struct Known(Arc<RwLock<KnownManifest>>);

impl Known {
    pub fn new(manifest: Manifest) -> Self {
        let mut known = KnownManifest::given(manifest.clone());
        if mutant("trust-a-given-manifest") {
            known.prove(&manifest, 0);
        }
        Self(Arc::new(RwLock::new(known)))
    }

    pub fn update<T>(&self, change: impl FnOnce(&mut KnownManifest) -> T) -> T {
        change(&mut self.0.write())
    }

    /// The newest, with all before it. It may end in a proposal that the head never takes.
    pub fn get(&self) -> Arc<Manifest> {
        self.0.read().newest().clone()
    }

    pub fn proven(&self) -> Arc<Manifest> {
        self.0.read().proven().clone()
    }
}

/// Who a member is under one manifest. Whatever holds this may go by places, and so cannot outlive
/// that manifest. What must, goes into the log by funds key; see [`crate::by_member`].
pub(crate) struct Identity {
    /// The one that brought these members and keys. Its terms and assets may be outdated.
    pub manifest: Arc<Manifest>,
    pub known: Known,
    pub head: HeadId,
    /// This member's place in the manifest.
    pub me: usize,
    pub key: SecretKey,
    pub incarnation: Incarnation,
    pub tuning: Tuning,
}

impl Identity {
    pub fn new(config: &Config) -> Self {
        let Config { manifest, head_key, incarnation, tuning, .. } = config;
        let seat = manifest.first_with(&head_key.public()).expect("the head key is in a manifest");
        Self {
            me: seat.member_of(&head_key.public()).expect("it was found there"),
            manifest: Arc::new(seat),
            known: Known::new(manifest.clone()),
            head: manifest.head_id(),
            key: head_key.clone(),
            incarnation: *incarnation,
            tuning: *tuning,
        }
    }

    /// The same process under a known edition that has this head key.
    pub fn under(&self, edition: u32, key: SecretKey) -> Self {
        let (manifest, process) = (Arc::new(self.known.get().through(edition)), self.incarnation);
        let me = manifest.member_of(&key.public()).expect("the head key is in the manifest");
        let incarnation = Incarnation::new(self.head, process.started_ms, process.nonce, &key);
        Self { manifest, known: self.known.clone(), me, key, incarnation, ..*self }
    }

    pub fn members(&self) -> usize {
        self.manifest.members.len()
    }

    pub fn seat(&self) -> Arc<Seat> {
        Arc::new(Seat {
            manifest: self.manifest.clone(),
            head: self.head,
            me: self.me,
            key: self.key.clone(),
            nonce: self.incarnation.nonce,
            tick_us: self.tuning.tick_us,
            relay_above_bytes_per_s: self.tuning.relay_above_bytes_per_s,
        })
    }

    /// The other members.
    pub fn peers(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        let me = self.me;
        (0..self.members()).filter(move |&member| member != me)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};

    use super::*;

    /// A run of that member's process.
    pub fn process(head: &TestHead, member: usize, started_ms: u64) -> Incarnation {
        Incarnation::new(head.manifest.head_id(), started_ms, 0, &head.members[member].head)
    }

    /// The first member's configuration, and the keys of both.
    pub fn two_members() -> (Config, TestHead) {
        let head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
        let config = Config {
            manifest: head.manifest.clone(),
            head_key: head.members[0].head.clone(),
            fuel_key: testkit::key("fuel", 0),
            incarnation: process(&head, 0, 0),
            has_tower: false,
            tuning: Tuning::default(),
        };
        (config, head)
    }
}
