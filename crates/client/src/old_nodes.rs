//! A node cannot reject what it cannot read.
//!
//! One before 0.8.0 calls format 3's bytes `undecodable`, though its head may save them later. No
//! certificate shows that a node has upgraded, as a group signs without its last node.

use headwater_format::{Answer, Flaw, Refusal, Rejection, Transfer, decode};

/// `is_too_new` says whether the bytes may be a transfer that the node's release does not know.
pub fn believed(answer: Answer, is_too_new: impl FnOnce() -> bool) -> Answer {
    match answer {
        Answer::Rejected(Rejection::Malformed(Flaw::Undecodable)) if is_too_new() => {
            Answer::Refused(Refusal::Upgrading)
        }
        _ => answer,
    }
}

pub fn needs_version_3(transfer: &[u8]) -> bool {
    decode::<Transfer>(transfer).is_ok_and(|it| it.body.needs_version_3())
}
