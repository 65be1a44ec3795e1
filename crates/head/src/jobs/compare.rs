//! Compares offers of version 1 history. Its headers do not say who paid, so a member could put
//! its own key in a payer's place, and no check of one offer would show it.

use std::io;
use std::ops::Range;

use headwater_format::{AppliedRound, Manifest};
use headwater_mutants::mutant;
use headwater_store::{Database, Filled, Trust, check_rounds};

use super::fill::Taking;
use crate::notice::Notice;

/// What several sources have offered for the same rounds.
pub(crate) struct Offers {
    pub wanted: Range<u64>,
    /// The one to take, if the others agree.
    pub first: Vec<u8>,
    pub first_member: usize,
    pub me: usize,
    /// Each with its member.
    pub others: Vec<(usize, Vec<u8>)>,
}

pub(super) fn needs_comparing(rounds: &[AppliedRound]) -> bool {
    rounds.iter().any(|round| round.header.is_v1()) && !mutant("believe-one-source")
}

impl Offers {
    /// The first offer, cut down to the rounds that were compared. A majority proves nothing, as
    /// all members but one may collude, so it also says whether all peers have those rounds.
    pub(super) fn agreed(
        self,
        db: &Database,
        manifest: &Manifest,
    ) -> io::Result<Result<(Vec<AppliedRound>, Trust), Taking>> {
        let plausible = |part: &[u8]| {
            let checked = |rounds: Vec<_>| match check_rounds(manifest, None, &rounds) {
                Ok(_) => Ok(rounds),
                Err(why) => Err(Filled::False(why.to_string())),
            };
            db.decode_offer(manifest, part).map(|rounds| rounds.and_then(checked))
        };
        let mut first = match plausible(&self.first)? {
            Ok(first) => first,
            Err(filled) => return Ok(Err(Taking::Done(filled))),
        };
        let (mut compared, mut agreeing) = (first.len(), vec![(self.first_member, first.len())]);
        for (member, part) in &self.others {
            let other = match plausible(part)? {
                Ok(other) => other,
                Err(Filled::Later) => return Ok(Err(Taking::Done(Filled::Later))),
                Err(_) => continue,
            };
            let mut pairs = first.iter().rev().zip(other.iter().rev());
            if let Some((round, _)) = pairs.find(|(one, other)| !have_same_record(one, other)) {
                let (number, peers) = (round.header.number, [self.first_member, *member]);
                return Ok(Err(Taking::Disputed(Notice::HistoryDisputed { number, peers })));
            }
            agreeing.push((*member, other.len()));
            // An offer ends after one round only if its source has no more.
            if other.len() > 1 {
                compared = compared.min(other.len());
            }
        }
        let has_all = |member| agreeing.iter().any(|it| it.0 == member && it.1 >= compared);
        let is_backed =
            has_all(self.me) || (0..manifest.members.len()).all(|it| it == self.me || has_all(it));
        let trust = if is_backed { Trust::AllPeers } else { Trust::SomePeers };
        Ok(Ok((first.split_off(first.len() - compared), trust)))
    }
}

/// Members keep different certificates.
fn have_same_record(one: &AppliedRound, other: &AppliedRound) -> bool {
    (&one.events, &one.transfers) == (&other.events, &other.transfers)
}
