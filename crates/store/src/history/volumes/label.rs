//! A volume's label: all that it takes to read the volume, and to tie it to the member's chain.

use std::{fmt, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Hash, HeadId, decode, encode};

use crate::Disk;
use crate::history::run::Summary;

pub const SUFFIX: &str = ".volume";
/// Each is padded to this, so that a reader can ask for all of it by its range.
pub const LABEL_BYTES: u64 = 8 << 10;
const KEY_BYTES: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VolumeName {
    pub(super) first: u64,
    pub(super) last: u64,
    /// Random.
    pub(super) id: u64,
}

impl VolumeName {
    pub fn parse(name: &str) -> Option<Self> {
        Self::parse_with(name, SUFFIX)
    }

    pub(super) fn parse_with(name: &str, suffix: &str) -> Option<Self> {
        let words: Vec<_> = name.strip_suffix(suffix)?.split('-').collect();
        let [first, last, id] = words[..] else { return None };
        let (first, last) = (first.parse().ok()?, last.parse().ok()?);
        let found = Self { first, last, id: u64::from_str_radix(id, 16).ok()? };
        let is_sound = 0 < first && first <= last && last < u64::MAX;
        (is_sound && found.with(suffix) == name).then_some(found)
    }

    pub(super) fn with(&self, suffix: &str) -> String {
        format!("{:012}-{:012}-{:016x}{suffix}", self.first, self.last, self.id)
    }

    pub(super) fn piece(&self, number: u64) -> String {
        format!("{:016x}/{number}", self.id)
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    /// The id of the volume whose label or piece has this name.
    pub fn id_of_object(name: &str) -> Option<u64> {
        let Some((id, number)) = name.split_once('/') else { return Some(Self::parse(name)?.id) };
        let any = Self { first: 1, last: 1, id: u64::from_str_radix(id, 16).ok()? };
        (any.piece(number.parse().ok()?) == name).then_some(any.id)
    }

    pub fn rounds(&self) -> Range<u64> {
        self.first..self.last + 1
    }
}

impl fmt::Display for VolumeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.with(SUFFIX))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub head: HeadId,
    pub name: VolumeName,
    pub header_before: Hash,
    pub last_header: Hash,
    /// By the head's clock.
    pub first_ms: u64,
    pub last_ms: u64,
    /// When this node last wrote one of its parts, by its own clock.
    pub written_ms: u64,
    pub part_bytes: u64,
    pub piece_pages: u64,
    pub summary: Summary,
}

pub struct Volume {
    /// Authenticates the label and each page. The disk keeps it, as the member's key may change.
    pub key: [u8; KEY_BYTES],
    pub label: Label,
}

pub fn key_of(name: VolumeName, members_key: &[u8; KEY_BYTES]) -> [u8; KEY_BYTES] {
    blake3::keyed_hash(members_key, &encode(&name)).into()
}

impl Volume {
    pub fn rounds(&self) -> Range<u64> {
        self.label.name.rounds()
    }

    /// The label, as the object store has it.
    pub fn sealed(&self) -> Vec<u8> {
        let mut bytes = encode(&self.label);
        assert!(bytes.len() + blake3::OUT_LEN <= LABEL_BYTES as usize, "a run's top is one page");
        bytes.resize(LABEL_BYTES as usize - blake3::OUT_LEN, 0);
        [&bytes[..], blake3::keyed_hash(&self.key, &bytes).as_bytes()].concat()
    }

    pub fn unseal(sealed: &[u8], key: [u8; 32], name: VolumeName, head: HeadId) -> Option<Self> {
        let (mut bytes, seal) = sealed.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let is_sound = blake3::keyed_hash(&key, bytes) == *seal;
        let label = is_sound.then(|| Label::deserialize(&mut bytes))?.ok()?;
        ((label.name, label.head) == (name, head)).then_some(Self { key, label })
    }

    pub fn file(&self) -> Vec<u8> {
        [&self.key[..], &self.sealed()].concat()
    }

    pub fn read(disk: &dyn Disk, name: VolumeName, head: HeadId) -> Option<Self> {
        let file = disk.open(&name.to_string()).ok()?;
        let bytes = file.read_vec(0, KEY_BYTES + LABEL_BYTES as usize).ok()?;
        Self::unseal(&bytes[KEY_BYTES..], decode(&bytes[..KEY_BYTES]).ok()?, name, head)
    }
}
