//! A round with seals of both versions has version 1 if release 0.5 ran it, and version 2 since.
//!
//! Only peers' signatures can show which. So a member that has all of them tries version 1 first.
//! It does so once, or a lone peer could keep a head in that version.

use headwater_format::{Header, SealVersion};

use crate::config::Identity;
use crate::jobs::state::FullRound;
use crate::votes::Votes;

#[derive(Default, PartialEq, Eq)]
pub(super) enum Trial {
    #[default]
    Unused,
    Running,
    /// The state has run a round that nobody signed.
    Failed,
    Over,
}

impl Trial {
    pub fn begin_if_due(
        &mut self,
        round: &mut FullRound,
        previous: &Header,
        identity: &Identity,
        votes: &Votes,
    ) {
        if *self != Self::Unused || !previous.is_v1() {
            return;
        }
        let old =
            round.parcels.iter().filter(|parcel| parcel.seal.version == SealVersion::V1).count();
        let has_signed = |peer| votes.signing().has_signature(previous.number + 1, peer);
        if (1..round.parcels.len()).contains(&old) && identity.peers().all(has_signed) {
            (*self, round.keeps_version_1) = (Self::Running, true);
        }
    }

    /// Whether the round that has just run may be logged.
    pub fn accepts(&mut self, header: &Header, votes: &Votes) -> bool {
        if *self == Self::Running {
            *self =
                if votes.signing().have_peers_signed(header) { Self::Over } else { Self::Failed };
        }
        *self != Self::Failed
    }

    /// Whether the state must be loaded again.
    pub fn take_failure(&mut self) -> bool {
        let has_failed = *self == Self::Failed;
        if has_failed {
            *self = Self::Over;
        }
        has_failed
    }
}
