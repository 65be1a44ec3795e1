//! What a statement reads: the rounds that may concern a party, and the headers that prove them.

use std::ops::Range;

use headwater_format::{HeadEvent, encode};

use crate::history::Place;
use crate::scan::Sieve;
use crate::{Database, HistoryError, Horizon, MOST_UNCERTIFIED, Party};

/// A reply ends at the first certificate past this size.
const REPLY_BYTES: usize = 4 << 20;
/// More than all sources together can leave between two certificates, as history is filled in.
pub const MOST_LINKS: u64 = 24 * MOST_UNCERTIFIED;
const DOWNLOADS_AHEAD: usize = 16;

impl Database {
    /// About `limit` rounds, among which are all of the party's from the start of `rounds` up to the
    /// one that it also returns. It reads only the index.
    pub fn mentions(
        &self,
        party: Party,
        rounds: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<u64>, u64), HistoryError> {
        let (keys, mut found, mut next) = (party.keys(), Vec::new(), rounds.start);
        if next < self.payers_from() {
            return Err(self.lack_of(next));
        }
        while next < rounds.end && found.len() < limit {
            let from = Place::new(next, 0);
            let indexed = self.indexed_places(&keys, from).and_then(|indexed| {
                let unindexed = || self.keeps(next).then(|| (vec![from], Place::new(next + 1, 0)));
                indexed.or_else(unindexed).ok_or_else(|| self.lack_of(next))
            });
            let (places, until) = match indexed {
                Err(_) if next > rounds.start => break,
                indexed => indexed?,
            };
            found.extend(places.iter().map(|it| it.round()).filter(|it| *it < rounds.end));
            // It ends within a round only just after a place there.
            next = (until.round() + u64::from(until.slice() > 0)).min(rounds.end);
        }
        found.dedup();
        Ok((found, next))
    }

    /// A list of rounds in Borsh: the first few of the `wanted`, which must rise, and after each those
    /// that lead to a certificate. Those have only their headers. See [`crate::check_excerpts`].
    pub fn excerpts(&self, wanted: &[u64], at: Horizon) -> Result<Vec<u8>, HistoryError> {
        let (mut bytes, mut count, mut left) = (encode(&0u32), 0, wanted);
        while !left.is_empty() && bytes.len() < REPLY_BYTES {
            let before = bytes.len();
            match self.add_stretch(left, at, &mut bytes) {
                Ok(last) => {
                    count += (last + 1 - left[0]) as u32;
                    left = &left[left.partition_point(|it| *it <= last)..];
                }
                Err(error) => {
                    // The reader asks for these next, and an object store can send many at once.
                    for number in left.iter().take(DOWNLOADS_AHEAD) {
                        let _ = self.outline(*number);
                    }
                    if count == 0 {
                        return Err(error);
                    }
                    bytes.truncate(before);
                    break;
                }
            }
        }
        bytes[..size_of::<u32>()].copy_from_slice(&count.to_le_bytes());
        Ok(bytes)
    }

    /// From the first wanted round to a certificate, whose number it returns. It passes over one
    /// that the next wanted round follows closely, as signatures cost far more to check than headers.
    /// But only the first one after a withdrawal is sure to show its payee.
    fn add_stretch(
        &self,
        mut wanted: &[u64],
        at: Horizon,
        bytes: &mut Vec<u8>,
    ) -> Result<u64, HistoryError> {
        const NEAR_ROUNDS: u64 = 8;
        let (mut farthest, mut has_unpaid) = (wanted[0], false);
        for number in wanted[0]..=at.saved {
            let is_wanted = wanted.first() == Some(&number);
            wanted = &wanted[usize::from(is_wanted)..];
            self.require_proven(number)?;
            let (outline, certificate) = self.opening(number)?;
            let withdrawals = outline.header.withdrawals;
            has_unpaid |= is_wanted && withdrawals.first_unpaid < withdrawals.count;
            let goes_on = !has_unpaid
                && bytes.len() < REPLY_BYTES
                && wanted.first().is_some_and(|next| *next <= number + NEAR_ROUNDS);
            let certificate = certificate.filter(|_| !goes_on);
            if is_wanted {
                self.write_round(&outline, &certificate, bytes)?;
                farthest = number + MOST_LINKS;
            } else {
                bytes.extend(encode(&(
                    &outline.header,
                    &certificate,
                    Vec::<HeadEvent>::new(),
                    0u32,
                )));
            }
            if certificate.is_some() {
                return Ok(number);
            }
            if number >= farthest {
                break;
            }
        }
        Err(HistoryError::NotHereYet)
    }
}
