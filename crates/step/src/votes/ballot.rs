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
        hold: Box<Hold>,
        link: u64,
    },
}

/// Ballots that are checked together. The votes of one beat share a claim, which is checked once.
#[derive(Default)]
pub(super) struct Batch {
    pub claims: Vec<Claim>,
    /// Each with the place of its claim.
    pub ballots: Vec<(Ballot, usize)>,
}

impl FromIterator<Ballot> for Batch {
    fn from_iter<T: IntoIterator<Item = Ballot>>(ballots: T) -> Self {
        let mut claims = Vec::new();
        let place = |ballot: Ballot| {
            let known = claims.iter().position(|claim| *claim == ballot.claim);
            claims.extend(known.is_none().then_some(ballot.claim));
            (ballot, known.unwrap_or(claims.len() - 1))
        };
        Self { ballots: ballots.into_iter().map(place).collect(), claims }
    }
}
