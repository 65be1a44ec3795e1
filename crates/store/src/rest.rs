//! Where the log last came to rest, in a file of its own.
//!
//! A closing frame shares its block with the records before it, so one lost block can take both.

use std::io;

use headwater_format::{decode, encode};

use crate::Disk;
use crate::files::{SegmentId, open_to_overwrite, write_in_steps};
use crate::frame::checksum;

const NAME: &str = "rested-at";

/// A segment, and how much of it was synced.
pub type Place = (SegmentId, u32);

pub fn note(disk: &dyn Disk, place: Place) -> io::Result<()> {
    let bytes = encode(&(place, checksum(0, 0, &encode(&place))));
    let file = open_to_overwrite(disk, NAME).or_else(|_| disk.create(NAME))?;
    let is_new = file.size()? == 0;
    write_in_steps(&*file, 0, &bytes)?;
    if is_new { disk.sync_directory() } else { Ok(()) }
}

/// None if the file is missing or torn, which proves nothing.
pub fn recall(disk: &dyn Disk) -> Option<Place> {
    let bytes = disk.open(NAME).and_then(|file| file.read_vec(0, file.size()?.min(64) as usize));
    let (place, check): (Place, u64) = decode(&bytes.ok()?).ok()?;
    (checksum(0, 0, &encode(&place)) == check).then_some(place)
}
