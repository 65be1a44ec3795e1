//! Where the log last came to rest, in a file of its own.
//!
//! A closing frame shares its block with the records before it, so one lost block can take both.

use std::io;

use headwater_format::{decode, encode};

use crate::files::{SegmentId, create_keeping_old, open_to_overwrite, write_in_steps};
use crate::frame::checksum;
use crate::{Disk, if_sound};

const NAME: &str = "rested-at";

/// A segment, and how much of it was synced.
pub type Place = (SegmentId, u32);

pub fn note(disk: &dyn Disk, place: Place) -> io::Result<()> {
    let bytes = encode(&(place, checksum(0, 0, &encode(&place))));
    let file = match recall(disk) {
        Ok(None) => create_keeping_old(disk, NAME)?,
        _ => open_to_overwrite(disk, NAME).or_else(|_| create_keeping_old(disk, NAME))?,
    };
    let is_new = file.size()? == 0;
    write_in_steps(&*file, 0, &bytes)?;
    if is_new { disk.sync_directory() } else { Ok(()) }
}

/// None if the file is missing or torn, which proves nothing.
pub fn recall(disk: &dyn Disk) -> io::Result<Option<Place>> {
    let read = disk.open(NAME).and_then(|file| file.read_vec(0, file.size()?.min(64) as usize));
    let noted: Option<(Place, u64)> = if_sound(read)?.and_then(|bytes| decode(&bytes).ok());
    Ok(noted.filter(|(place, check)| checksum(0, 0, &encode(place)) == *check).map(|it| it.0))
}
