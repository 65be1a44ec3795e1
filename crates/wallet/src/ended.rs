//! A reader of the list of ended ids. Its cursor names the addresses whose ids it has had, as one that
//! is listed later brings its ids in at their own snapshots.

use std::collections::BTreeSet;

use headwater_book::{IdHash, Place};
use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::{Address, HeadId};

use crate::cursors::{read_ended, tag, unreadable, write_ended};
use crate::failures::{Failures, Mark, NO_FAILURES};

const MAX_MARKS: usize = 8;

#[derive(Clone)]
pub struct Reader {
    pub place: Place,
    /// The snapshot at which it began, or 0 if that is not known.
    pub start: u64,
    /// Empty until it has had a page.
    tags: BTreeSet<u32>,
    /// What it has had of each journal's [`Failures`], the latest first.
    marks: Vec<Mark>,
}

impl Reader {
    pub fn read(text: &str, head: HeadId) -> Result<Self, ApiError> {
        let mut pieces = text.split("-x");
        let text = pieces.next().unwrap_or_default();
        let marks: Result<_, _> = pieces.map(|it| Mark::from_str_radix(it, 16)).collect();
        let mut parts = text.split('-');
        let place = read_ended(parts.next().unwrap_or_default(), head)?;
        let start = parts.next().map_or(Ok(text.parse().unwrap_or(0)), str::parse);
        let tags: Result<_, _> = parts.map(|it| u32::from_str_radix(it, 16)).collect();
        let (Ok(start), Ok(tags), Ok(marks)) = (start, tags, marks) else {
            return Err(unreadable());
        };
        Ok(Self { place, start, tags, marks })
    }

    pub fn write(&self, head: HeadId) -> String {
        let tags: String = self.tags.iter().map(|tag| format!("-{tag:x}")).collect();
        let marks: String = self.marks.iter().map(|mark| format!("-x{mark:x}")).collect();
        format!("{}-{}{tags}{marks}", write_ended(self.place, head), self.start)
    }

    /// Finds its place among this journal's failures. Fails the first time that it comes from another's,
    /// as it may get ids twice from then on.
    pub fn find_place(&mut self, failures: &Failures, head: HeadId) -> Result<(), ApiError> {
        let Some(start) = failures.start().filter(|_| !self.marks.is_empty()) else {
            return Ok(());
        };
        let known = self.marks.iter().filter_map(|mark| failures.place_after(*mark)).max();
        self.place = known.unwrap_or(start);
        if known.is_some() {
            return Ok(());
        }
        self.marks.insert(0, NO_FAILURES);
        let again = self.write(head);
        let message = format!(
            "that cursor is from a wallet that has failed other ids since the settlement: go on \
             with from={again}, and take each id only once"
        );
        Err(ApiError::new(ErrorCode::Conflict, message).resuming_from(again))
    }

    /// It has had all before `next`.
    pub fn advance(&mut self, next: Place, failures: &Failures) {
        if let Some(mark) = failures.mark_before(next) {
            self.marks.retain(|it| Some(*it) != failures.mark_before(self.place));
            self.marks.insert(0, mark);
            self.marks.truncate(MAX_MARKS);
        }
        self.place = next;
    }

    /// Takes on the wallet's addresses, each with the first snapshot in which it ended an id. Fails if
    /// the reader has gone past ids of one that it has not met.
    pub fn meet(self, sources: &[(Address, Option<u64>)], head: HeadId) -> Result<Self, ApiError> {
        let is_unmet = |address| !self.tags.is_empty() && !self.tags.contains(&tag(address));
        let first = sources.iter().filter(|it| is_unmet(&it.0)).filter_map(|it| it.1).min();
        let first = first.map(|it| Place { snapshot: it.max(self.start), key: IdHash([0; 16]) });
        if let Some(place) = first.filter(|it| *it < self.place) {
            let again = Self { place, marks: Vec::new(), ..self }.write(head);
            let message = format!(
                "that cursor went past ids of an address that the wallet did not list then: read \
                 again with from={again}, and take each id only once"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message).resuming_from(again));
        }
        Ok(Self { tags: sources.iter().map(|it| tag(&it.0)).collect(), ..self })
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;

    use super::*;

    #[test]
    fn a_reader_is_sent_back_no_further_than_it_began_and_keeps_what_it_lacks() {
        let head = HeadId([1; 32]);
        let [a, b, c] = [(); 3].map(|()| Address::owner_only(SecretKey::generate().public()));
        // Reads on to snapshot 50.
        let read = |from: &str, sources: &[_]| match Reader::read(from, head)?.meet(sources, head) {
            Ok(it) => Ok(Reader { place: Place { snapshot: 50, ..it.place }, ..it }.write(head)),
            Err(error) => Err(error),
        };
        let sent_back = |from: &str, sources: &[_]| {
            let message = read(from, sources).unwrap_err().message;
            message.split(['=', ',']).nth(1).unwrap().to_owned()
        };
        let cursor = read("20", &[(a, Some(5))]).unwrap();
        // A new key, and then a former address that is dropped.
        assert!(read(&cursor, &[(a, Some(5)), (b, Some(51)), (c, None)]).is_ok());
        assert!(read(&cursor, &[(b, Some(51))]).is_ok());

        let again = sent_back(&cursor, &[(a, Some(5)), (b, Some(30))]);
        assert!(again.starts_with("30."));
        assert!(read(&again, &[(a, Some(5)), (b, Some(30))]).is_ok());
        assert!(sent_back(&again, &[(b, Some(30)), (c, Some(10))]).starts_with("20."));

        // As release 0.6.0 wrote it.
        let cursor = read("40.ab", &[(a, Some(5))]).unwrap();
        assert!(sent_back(&cursor, &[(c, Some(10))]).starts_with("10."));
    }
}
