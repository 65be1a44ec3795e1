//! Compares offers of version 1 history. Its headers do not say who paid, so a member could put
//! its own key in a payer's place, and no check of one offer would show it.

use std::io;
use std::ops::Range;

use headwater_format::{AppliedRound, Manifest};
use headwater_mutants::mutant;
use headwater_store::{check_rounds, decode_part, encode_part};

use crate::notice::Notice;

/// What several sources have offered for the same rounds.
pub(crate) struct Offers {
    pub wanted: Range<u64>,
    /// The one to take, if the others agree.
    pub first: Vec<u8>,
    pub first_member: usize,
    /// Each with its member.
    pub others: Vec<(usize, Vec<u8>)>,
}

pub(super) fn needs_comparing(part: &[u8]) -> bool {
    decode_part(part).is_ok_and(|(_, rounds)| rounds.iter().any(|round| round.header.is_v1()))
        && !mutant("believe-one-source")
}

impl Offers {
    /// The first offer, cut down to the rounds that were compared. It is still to be tied to this
    /// member's chain. A majority proves nothing, as all members but one may collude.
    pub(super) fn agreed(self, manifest: &Manifest) -> io::Result<Result<Vec<u8>, Notice>> {
        let plausible = |part: &[u8]| {
            let (_, mut rounds) = decode_part(part).ok()?;
            rounds.retain(|round| self.wanted.contains(&round.header.number));
            let is_newest = rounds.last()?.header.number + 1 == self.wanted.end;
            (is_newest && check_rounds(manifest, None, &rounds).is_ok()).then_some(rounds)
        };
        // An empty part is refused as false.
        let Some(first) = plausible(&self.first) else { return Ok(Ok(Vec::new())) };
        let mut compared = first.len();
        for (member, part) in &self.others {
            let is_same_chain = |other: &Vec<AppliedRound>| {
                other.last().map(|it| &it.header) == first.last().map(|it| &it.header)
            };
            let Some(other) = plausible(part).filter(is_same_chain) else { continue };
            let mut pairs = first.iter().rev().zip(other.iter().rev());
            if let Some((round, _)) = pairs.find(|(one, other)| !have_same_record(one, other)) {
                let (number, peers) = (round.header.number, [self.first_member, *member]);
                return Ok(Err(Notice::HistoryDisputed { number, peers }));
            }
            // An offer ends after one round only if its source has no more.
            if other.len() > 1 {
                compared = compared.min(other.len());
            }
        }
        encode_part(&first[first.len() - compared..]).map(|(_, part)| Ok(part))
    }
}

/// Members keep different certificates.
fn have_same_record(one: &AppliedRound, other: &AppliedRound) -> bool {
    (&one.events, &one.transfers) == (&other.events, &other.transfers)
}
