//! How far a reader has had each of an account's addresses. One place for all would not do: a new key,
//! a late sweep or an address that is listed late brings in payments from behind it.

use std::collections::BTreeMap;
use std::fmt::Write;

use headwater_client::api::ApiError;
use headwater_format::{Address, HeadId};
use headwater_store::Cursor;

use crate::cursors::{is_marked, read_incoming, tag, unreadable, write_incoming};

/// Each address in the feed, with its last snapshot there.
pub type Sources = [(Address, u64)];

/// A cursor keeps the places of this many addresses that are no longer listed.
const MAX_FORMERS: usize = 64;

/// In a cursor, before the tag of an address that is [`Place::is_stranger`].
const STRANGER: char = 'x';

#[derive(Clone)]
pub struct Places {
    /// Where the reader began, which is its place at an address that it has not met.
    start: Cursor,
    by_tag: BTreeMap<u32, Place>,
    /// It is known to be of this head.
    pub is_marked: bool,
}

#[derive(Clone, Copy)]
struct Place {
    at: Cursor,
    /// A former address that the reader has not kept up with. It may have been another account's, and
    /// its payments credited there.
    is_stranger: bool,
}

impl Places {
    pub fn new(start: Cursor, known: impl IntoIterator<Item = (Address, Cursor)>) -> Self {
        let place = |(address, at)| (tag(&address), Place { at, is_stranger: false });
        Self { start, by_tag: known.into_iter().map(place).collect(), is_marked: true }
    }

    /// A snapshot number, or a cursor of 0.6.0, is a reader that begins there.
    pub fn read(text: &str, head: HeadId) -> Result<Self, ApiError> {
        let mut parts = text.split('-');
        let first = parts.next().unwrap_or_default();
        let (least, is_marked) = (read_incoming(first, head)?, is_marked(first));
        let start = parts.next().map_or(Ok(least), |it| it.parse().map_err(|_| unreadable()))?;
        let read = |part: &str| {
            let plain = part.strip_prefix(STRANGER);
            let (is_stranger, part) = (plain.is_some(), plain.unwrap_or(part));
            let (tag, at) =
                part.split_once('.').map_or((part, Ok(least)), |it| (it.0, it.1.parse()));
            Some((u32::from_str_radix(tag, 16).ok()?, Place { at: at.ok()?, is_stranger }))
        };
        let by_tag = parts.map(read).collect::<Option<_>>().ok_or_else(unreadable)?;
        Ok(Self { start, by_tag, is_marked })
    }

    pub fn write(&self, sources: &Sources, head: HeadId) -> String {
        let short = |it: Cursor| match it.position {
            0 => it.snapshot.to_string(),
            _ => it.to_string(),
        };
        let least = self.least(sources);
        let mut text = format!("{}-{}", write_incoming(least, head), short(self.start));
        for (tag, Place { at, is_stranger }) in &self.by_tag {
            text.push('-');
            text.extend(is_stranger.then_some(STRANGER));
            let at = if *at == least { String::new() } else { format!(".{}", short(*at)) };
            write!(text, "{tag:x}{at}").expect("a string takes all");
        }
        text
    }

    /// Notes the account's addresses as they are now. Those that it no longer lists keep their places.
    pub fn meet(&mut self, present: Address, sources: &Sources, left_out: &[Address]) {
        let (mut had, at) = (std::mem::take(&mut self.by_tag), self.start);
        let has_moved_on = had.values().any(|it| it.at > at);
        let in_feed = sources.iter().map(|it| (it.0, has_moved_on && it.0 != present));
        for (address, is_stranger) in in_feed.chain(left_out.iter().map(|it| (*it, true))) {
            let place = had.remove(&tag(&address)).unwrap_or(Place { at, is_stranger });
            self.by_tag.entry(tag(&address)).or_insert(place);
        }
        self.by_tag.extend(had.into_iter().take(MAX_FORMERS));
    }

    pub fn of(&self, address: &Address) -> Cursor {
        self.by_tag.get(&tag(address)).map_or(self.start, |it| it.at)
    }

    /// The reader lacks nothing from before this.
    pub fn least(&self, sources: &Sources) -> Cursor {
        let places = sources.iter().map(|(address, last)| (self.of(address), *last));
        places.filter(|(at, last)| at.snapshot <= *last).map(|it| it.0).min().unwrap_or(self.start)
    }

    pub fn start(&self) -> Cursor {
        self.start
    }

    pub fn all_mut(&mut self) -> Vec<&mut Cursor> {
        self.by_tag.values_mut().map(|place| &mut place.at).chain([&mut self.start]).collect()
    }

    pub fn furthest(&self) -> Cursor {
        self.by_tag.values().map(|it| it.at).fold(self.start, Cursor::max)
    }

    /// No address goes past its last snapshot in the feed, which a later sweep may move.
    pub fn advance(&mut self, sources: &Sources, to: Cursor) {
        let furthest = self.furthest();
        for (address, last) in sources {
            let unmet = Place { at: self.start, is_stranger: false };
            let place = self.by_tag.entry(tag(address)).or_insert(unmet);
            place.at = place.at.max(to.min(Cursor::start_of(last.saturating_add(1))));
            place.is_stranger &= to < furthest;
        }
    }

    /// Whether the reader may have had this payment from another account's feed.
    pub fn may_have_had(&self, address: &Address, at: Cursor) -> bool {
        self.by_tag.get(&tag(address)).is_some_and(|it| it.is_stranger) && at < self.furthest()
    }

    /// For a reader that has been told so.
    pub fn accept_strangers(&mut self) {
        self.by_tag.values_mut().for_each(|it| it.is_stranger = false);
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;

    use super::*;

    const HEAD: HeadId = HeadId([1; 32]);
    const OPEN: u64 = u64::MAX;

    fn addresses() -> [Address; 3] {
        [(); 3].map(|()| Address::owner_only(SecretKey::generate().public()))
    }

    fn meet(cursor: &str, sources: &Sources, left_out: &[Address]) -> Places {
        let mut places = Places::read(cursor, HEAD).unwrap();
        places.meet(sources.last().unwrap().0, sources, left_out);
        places
    }

    /// Reads up to each snapshot. Gives the snapshot from which each of the last sources is then read.
    fn goes_on_from(start: u64, pages: &[(&Sources, u64)], last: &Sources) -> Vec<u64> {
        let mut cursor = start.to_string();
        for (sources, to) in pages {
            let mut places = meet(&cursor, sources, &[]);
            places.advance(sources, Cursor::start_of(*to));
            cursor = places.write(sources, HEAD);
        }
        let places = meet(&cursor, last, &[]);
        last.iter().map(|it| places.of(&it.0).snapshot).collect()
    }

    #[test]
    fn each_address_goes_on_from_what_the_reader_has_had_of_it() {
        let [a, b, c] = addresses();
        let (old, new, both) = (&[(a, OPEN)], &[(b, OPEN)], &[(a, 20), (b, OPEN)]);
        // A change of key, two of them unseen, and a former address that is dropped for a while.
        assert_eq!(goes_on_from(1, &[(old, 10)], both), [10, 1]);
        assert_eq!(goes_on_from(1, &[(old, 10)], &[(a, 20), (b, 25), (c, OPEN)]), [10, 1, 1]);
        assert_eq!(goes_on_from(1, &[(old, 10), (both, 40), (new, 50)], both), [21, 50]);
        // It is listed late.
        assert_eq!(goes_on_from(21, &[(new, 30)], both), [21, 30]);
        assert_eq!(goes_on_from(1, &[(old, 10), (new, 30)], both), [10, 30]);
        assert_eq!(goes_on_from(5, &[(new, 10)], both), [5, 10]);
        // Its end moves.
        let later = &[(a, 50), (b, OPEN)];
        assert_eq!(goes_on_from(25, &[(old, 30), (both, 40)], later), [30, 40]);
        assert_eq!(goes_on_from(1, &[(both, 30), (both, 60)], later), [21, 60]);
    }

    #[test]
    fn a_reader_that_catches_up_at_one_address_keeps_its_older_holes() {
        let [a, b, c] = addresses();
        let read = |cursor: &str, to, sources: &Sources, left_out: &[_]| {
            let mut places = meet(cursor, sources, left_out);
            let from = places.least(sources).snapshot;
            places.advance(sources, Cursor { snapshot: to, position: 3 });
            (from, places.write(sources, HEAD))
        };
        let (_, cursor) = read("1", 7, &[(a, OPEN)], &[]);
        let (_, cursor) = read(&cursor, 12, &[(b, OPEN)], &[a]);
        let (_, cursor) = read(&cursor, 20, &[(c, OPEN)], &[a, b]);
        let (from, cursor) = read(&cursor, 30, &[(b, 25), (c, OPEN)], &[a]);
        assert_eq!(from, 12);
        let all = &[(a, 35), (b, 25), (c, OPEN)];
        assert_eq!(meet(&cursor, all, &[]).least(all), Cursor { snapshot: 7, position: 3 });
    }

    #[test]
    fn only_what_a_former_address_had_behind_an_unwarned_reader_may_be_credited_already() {
        let [a, b, c] = addresses();
        let mut places = meet("1", &[(b, OPEN)], &[]);
        places.advance(&[(b, OPEN)], Cursor::start_of(10));
        let all = &[(a, 20), (b, 20), (c, OPEN)];
        let cursor = meet(&places.write(&[(b, OPEN)], HEAD), all, &[]).write(all, HEAD);
        let mut places = meet(&cursor, all, &[]);
        let doubts =
            |it: &Places, at| [a, b, c].map(|of| it.may_have_had(&of, Cursor::start_of(at)));
        assert_eq!(doubts(&places, 9), [true, false, false]);
        assert_eq!(doubts(&places, 10), [false; 3]);
        places.accept_strangers();
        assert_eq!(doubts(&places, 9), [false; 3]);
    }
}
