//! Telling the versions of headers, seals and holds apart.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AssetTotals, Changing, Hash, Salt, TimeFall};

/// A header's version, with the fields that only that version has.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[borsh(use_discriminant = true)]
#[serde(try_from = "VersionFields", into = "VersionFields")]
#[repr(u8)]
pub enum HeaderVersion {
    /// Hashed in one piece. Header 0 of every head, and all that earlier releases signed.
    V1 = 1,
    /// Hashed in parts, so that one can be shown without the others.
    V2 {
        /// The hash of the manifest whose members sign it.
        manifest: Hash,
        /// The round's [`crate::record_hash`].
        record: Hash,
        time_fall: Option<TimeFall>,
    } = 2,
    /// Its rounds know accounts' records and assets.
    V3 {
        manifest: Hash,
        record: Hash,
        time_fall: Option<TimeFall>,
        /// The root of the tree over all [`crate::Account`] records.
        accounts: Hash,
        /// For each asset other than the coin, rising.
        assets: Vec<AssetTotals>,
        /// That of `manifest`.
        edition: u32,
        /// Set from the agreement on an amendment until the old manifest has retired.
        changing: Option<Box<Changing>>,
        /// See [`crate::Header::landmarks`].
        landmarks: Vec<Hash>,
    } = 3,
}

#[derive(Default, Serialize, Deserialize)]
struct VersionFields {
    version: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    manifest: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    record: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time_fall: Option<TimeFall>,
    #[serde(skip_serializing_if = "Option::is_none")]
    accounts: Option<Hash>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    assets: Vec<AssetTotals>,
    #[serde(default, skip_serializing_if = "is_default")]
    edition: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    changing: Option<Box<Changing>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    landmarks: Vec<Hash>,
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl From<HeaderVersion> for VersionFields {
    fn from(version: HeaderVersion) -> Self {
        match version {
            HeaderVersion::V1 => Self { version: 1, ..Self::default() },
            HeaderVersion::V2 { manifest, record, time_fall } => {
                let (manifest, record) = (Some(manifest), Some(record));
                Self { version: 2, manifest, record, time_fall, ..Self::default() }
            }
            HeaderVersion::V3 {
                manifest,
                record,
                time_fall,
                accounts,
                assets,
                edition,
                changing,
                landmarks,
            } => {
                let [manifest, record, accounts] = [manifest, record, accounts].map(Some);
                Self {
                    version: 3,
                    manifest,
                    record,
                    time_fall,
                    accounts,
                    assets,
                    edition,
                    changing,
                    landmarks,
                }
            }
        }
    }
}

impl TryFrom<VersionFields> for HeaderVersion {
    type Error = &'static str;

    fn try_from(fields: VersionFields) -> Result<Self, Self::Error> {
        let VersionFields {
            version,
            manifest,
            record,
            time_fall,
            accounts,
            assets,
            edition,
            changing,
            landmarks,
        } = fields;
        let lacks_v3 =
            assets.is_empty() && edition == 0 && changing.is_none() && landmarks.is_empty();
        match (version, manifest, record, accounts) {
            (1, None, None, None) if time_fall.is_none() && lacks_v3 => Ok(Self::V1),
            (2, Some(manifest), Some(record), None) if lacks_v3 => {
                Ok(Self::V2 { manifest, record, time_fall })
            }
            (3, Some(manifest), Some(record), Some(accounts)) => Ok(Self::V3 {
                manifest,
                record,
                time_fall,
                accounts,
                assets,
                edition,
                changing,
                landmarks,
            }),
            _ => Err("a header has version 1, 2 or 3, and exactly the fields of that version"),
        }
    }
}

/// A seal's version. A salt keeps outsiders from guessing what the round's header hides.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SealVersion {
    V1,
    V2(Salt),
    V3(Salt),
}

impl SealVersion {
    pub fn number(self) -> u8 {
        match self {
            Self::V1 => 1,
            Self::V2(_) => 2,
            Self::V3(_) => 3,
        }
    }

    pub fn salt(self) -> Option<Salt> {
        match self {
            Self::V1 => None,
            Self::V2(salt) | Self::V3(salt) => Some(salt),
        }
    }
}

/// Version 1 seals and holds start with a round number, and have no version byte. That number is
/// never 0, so later versions start with a 0 in its place, and then a version byte.
const VERSION_FOLLOWS: u64 = 0;

/// Writes the start of a seal or a hold. `added` is a version after 1, and the field that it adds.
pub(crate) fn write_start<T: BorshSerialize>(
    number: u64,
    added: Option<(u8, T)>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    match added {
        None => BorshSerialize::serialize(&number, writer),
        Some((version, added)) => {
            BorshSerialize::serialize(&(VERSION_FOLLOWS, version, number, added), writer)
        }
    }
}

/// Takes the versions up to `newest`.
pub(crate) fn read_start<T: BorshDeserialize>(
    newest: u8,
    reader: &mut impl io::Read,
) -> io::Result<(u64, Option<(u8, T)>)> {
    let first = u64::deserialize_reader(reader)?;
    if first != VERSION_FOLLOWS {
        return Ok((first, None));
    }
    let (version, number, added) = BorshDeserialize::deserialize_reader(reader)?;
    if !(2..=newest).contains(&version) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "an unknown version"));
    }
    Ok((number, Some((version, added))))
}
