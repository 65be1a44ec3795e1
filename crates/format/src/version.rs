//! Telling the two versions of headers, seals and holds apart.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, TimeFall};

/// A header's version, with the fields that only that version has.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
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
}

#[derive(Serialize, Deserialize)]
struct VersionFields {
    version: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    manifest: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    record: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time_fall: Option<TimeFall>,
}

impl From<HeaderVersion> for VersionFields {
    fn from(version: HeaderVersion) -> Self {
        match version {
            HeaderVersion::V1 => Self { version: 1, manifest: None, record: None, time_fall: None },
            HeaderVersion::V2 { manifest, record, time_fall } => {
                Self { version: 2, manifest: Some(manifest), record: Some(record), time_fall }
            }
        }
    }
}

impl TryFrom<VersionFields> for HeaderVersion {
    type Error = &'static str;

    fn try_from(fields: VersionFields) -> Result<Self, Self::Error> {
        match (fields.version, fields.manifest, fields.record, fields.time_fall) {
            (1, None, None, None) => Ok(Self::V1),
            (2, Some(manifest), Some(record), time_fall) => {
                Ok(Self::V2 { manifest, record, time_fall })
            }
            _ => Err("a header is of version 1, or of version 2 with `manifest` and `record`"),
        }
    }
}

/// Version 1 seals and holds start with a round number, and have no version byte. That number is
/// never 0, so version 2 starts with a 0 in its place, and then a version byte.
const V2_TAG: (u64, u8) = (0, 2);

/// Writes the start of a seal or a hold. `added` is the field that only version 2 has.
pub(crate) fn write_start<T: BorshSerialize>(
    number: u64,
    added: Option<&T>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    match added {
        None => BorshSerialize::serialize(&number, writer),
        Some(added) => BorshSerialize::serialize(&(V2_TAG, number, added), writer),
    }
}

pub(crate) fn read_start<T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<(u64, Option<T>)> {
    let first = u64::deserialize_reader(reader)?;
    if first != V2_TAG.0 {
        return Ok((first, None));
    }
    if u8::deserialize_reader(reader)? != V2_TAG.1 {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "an unknown version"));
    }
    let (number, added) = BorshDeserialize::deserialize_reader(reader)?;
    Ok((number, Some(added)))
}
