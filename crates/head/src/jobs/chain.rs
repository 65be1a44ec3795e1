//! Finds out which header of some number is on this member's certified chain.

use headwater_format::Hash;
use headwater_store::Database;

/// Not every round's certificate is kept, but one is within this many rounds.
const LONGEST_GAP: u64 = 512;

/// None if the disk cannot prove it. A logged round alone may be a version that was given up.
pub(super) fn certified_hash(db: &Database, number: u64) -> Option<Hash> {
    let mut later = number..=db.certified()?.min(number + LONGEST_GAP);
    let certificate = later.find_map(|later| db.certificate(later).ok()?)?;
    let mut header = certificate.header.clone();
    while header.number > number + 1 {
        let before = db.header(header.number - 1).ok()??;
        header = (before.hash() == header.previous).then_some(before)?;
    }
    Some(if header.number == number { header.hash() } else { header.previous })
}
