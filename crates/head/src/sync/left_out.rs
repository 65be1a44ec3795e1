//! Calls from a firm that a stay has paid out. It may have lost the rounds that lead to its payout.
//!
//! Invariant: it is given nothing of the life that it has no part in.

use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Hash, Manifest};

/// In a `LinkUp`, each such firm has a number from here up, which also tells its stay.
const FIRST_LEFT_OUT: usize = 2 * MAX_MEMBERS;

/// If one of `seat`'s stays has paid out the member that links at `place` under the manifest with
/// this hash: that manifest, and what to add to its place.
pub fn left_out_caller(seat: &Manifest, hash: Hash, place: usize) -> Option<(Manifest, usize)> {
    seat.stays().find_map(|(next, _)| {
        let old = seat.through(seat.seating(next.edition() - 1));
        let is_left_out = old.hash() == hash && !next.members.contains(old.members.get(place)?);
        is_left_out.then(|| (old, FIRST_LEFT_OUT + next.edition() as usize * MAX_MEMBERS))
    })
}

/// The last snapshot that `peer` may fetch.
pub(crate) fn last_for(seat: &Manifest, peer: usize) -> u64 {
    let Some(past) = peer.checked_sub(FIRST_LEFT_OUT) else { return u64::MAX };
    seat.at((past / MAX_MEMBERS) as u32).beginning().map_or(0, |it| it.after.number)
}
