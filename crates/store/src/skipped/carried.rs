//! The skipped transfers that the log carries along, where its segments are too small to repeat them.
//!
//! They then have a file, which is written only when they have changed, and the openings name it.

use std::io;

use headwater_format::{decode, encode};

use super::Skipped;
use crate::files::{SegmentId, is_numbered, write_in_steps};
use crate::frame::checksum;
use crate::{Disk, aside, damaged};

const PREFIX: &str = "carried-";

#[derive(Clone)]
pub struct Carried {
    /// The first segment that named the file.
    pub id: SegmentId,
    pub transfers: Skipped,
}

fn name_of(id: SegmentId) -> String {
    format!("{PREFIX}{:012}", id.sequence)
}

impl Carried {
    pub fn read(disk: &dyn Disk, id: SegmentId) -> io::Result<Self> {
        let file = disk.open(&name_of(id))?;
        let bytes = file.read_vec(0, file.size()? as usize)?;
        let whole = bytes
            .split_first_chunk()
            .filter(|(check, body)| u64::from_le_bytes(**check) == checksum(id.tag, 0, body));
        let transfers = whole.and_then(|(_, body)| decode(body).ok());
        Ok(Self { id, transfers: transfers.ok_or_else(|| damaged("it fails its checksum"))? })
    }

    /// For one that cannot be read, as the next to be written would remove it.
    pub fn set_aside(disk: &dyn Disk, id: SegmentId) -> io::Result<()> {
        aside::set_first_aside(disk, &name_of(id))
    }

    /// Durable on return. Of the other files, only the one that the log names now stays.
    pub fn write(&self, disk: &dyn Disk, named: Option<SegmentId>) -> io::Result<()> {
        let kept = named.map(name_of);
        for name in disk.list()?.into_iter().filter(|name| is_numbered(name, PREFIX)) {
            if Some(&name) != kept.as_ref() {
                disk.remove(&name)?;
            }
        }
        let body = encode(&self.transfers);
        let bytes = [&checksum(self.id.tag, 0, &body).to_le_bytes()[..], &body].concat();
        write_in_steps(&*disk.create(&name_of(self.id))?, 0, &bytes)?;
        disk.sync_directory()
    }
}
