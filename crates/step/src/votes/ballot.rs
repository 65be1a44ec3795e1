//! Peers' votes whose signatures have yet to be checked.

use headwater_format::{Claim, Hold};

/// A peer's vote, and the signature that must be valid for it to count.
pub(super) struct Ballot {
    pub peer: usize,
    pub vote: Vote,
    pub claim: Claim,
}

pub(super) enum Vote {
    Header {
        number: u64,
    },
    /// `link` counts the peer's links up to the one that brought it.
    Hold {
        hold: Hold,
        link: u64,
    },
}

/// The peers' unchecked votes on one thing.
pub(super) struct Ballots {
    pub unchecked: Vec<Ballot>,
    pub is_complete: bool,
}

/// None stands for a vote that has not come.
impl FromIterator<Option<Ballot>> for Ballots {
    fn from_iter<T: IntoIterator<Item = Option<Ballot>>>(ballots: T) -> Self {
        let mut is_complete = true;
        let all = ballots.into_iter().inspect(|it| is_complete &= it.is_some());
        Self { unchecked: all.flatten().collect(), is_complete }
    }
}
