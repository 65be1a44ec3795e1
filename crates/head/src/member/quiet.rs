//! The messages that need no poll of their own. Nothing here affects safety.
//!
//! A round brings three votes from every peer, and only the last of each kind lets a member act.

use headwater_format::Seal;

use super::Member;
use crate::message::Message;

/// They are still acted on after this long, so that a missing vote hides nothing else.
pub(super) const QUIET_US: u64 = 20_000;

impl Member {
    /// Whether `message` from `peer` leaves this member waiting for another peer's.
    pub(super) fn is_quiet(&self, peer: usize, message: &Message) -> bool {
        let (lanes, votes) = (&self.lanes, &self.votes);
        let mut others = self.identity.peers().filter(|&other| other != peer);
        // An idle member has the time, and checks each vote as it comes.
        let is_busy = self.life.may_vote() && !lanes.round_size().is_tiny();
        is_busy
            && headwater_format::knob!("quiet", 1) == 1
            && match message {
                Message::Chunk(chunk) => lanes.can_wait_for_batch(chunk.count()),
                Message::Seal { seal: Seal { round, .. }, .. } => {
                    lanes.parts().has_part(*round, self.identity.me)
                        && !lanes.pacer().looks_ahead()
                        && others.any(|other| !lanes.parts().has_part(*round, other))
                }
                Message::Signature { number, .. } => {
                    others.any(|other| !votes.signing().has_signature(*number, other))
                }
                Message::Hold(_) => others.any(|other| !votes.holds().has_unsaved_hold(other)),
                _ => false,
            }
    }
}
