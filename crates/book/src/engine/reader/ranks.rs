//! The one order of an id's endings. Each has a rank that no other ending bears on, so they cannot
//! come before each other in a circle.
//!
//! Anyone can end any id at an address of their own, at any time. So an ending ranks from the moment
//! at which a source of the firm's had it, as its own or by an adoption.

use std::collections::BTreeMap;

use headwater_mutants::mutant;

use super::Reader;
use crate::memory::{Progress, Spot};
use crate::*;

/// Stands for the snapshot in which a book's adoptions will be complete, if they never were.
const NEVER: u64 = u64::MAX;

/// When something came to count in one source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    is_in_this_head: bool,
    snapshot: u64,
    part: Part,
    spot: Spot,
}

/// No wallet ends an id before its book's first adoptions are complete. So all that comes earlier
/// counts from then, in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Memos,
    FirstAdoptions,
    EarlyLinks,
    Rest,
}

impl<R: Rows> Reader<R> {
    pub(super) fn comes_before(&self, ending: &Record, other: &Record) -> bool {
        if mutant("wallet-dates-strangers-endings") {
            return ending.is_older_than(other);
        }
        self.rank(ending) < self.rank(other)
    }

    /// Its moment in a source of the firm's, and then those in the adopted ones that lead to it. One
    /// that no such source has comes after the rest of its head's.
    fn rank(&self, record: &Record) -> Vec<Moment> {
        let unplaced = Moment {
            is_in_this_head: record.head.is_none() || !self.is_inherited(record),
            snapshot: NEVER,
            part: Part::Rest,
            spot: record.spot,
        };
        let Some(source) = self.source_of(record) else { return vec![unplaced] };
        let is_memo = matches!(source, Source::Memos(_));
        let own = vec![self.moment(source, record.spot, Part::EarlyLinks)];
        let (mut ways, mut unseen) = (BTreeMap::from([(source, own)]), vec![source]);
        while let Some(next) = unseen.pop() {
            let way = ways[&next].clone();
            let intakes = self.sources[next].all_intakes();
            for (by, intake) in intakes.filter(|it| way[0].spot.snapshot <= it.1.through) {
                let book = Source::Book(by);
                if ways.get(&book).is_none_or(|known| intake.spot < known[0].spot) {
                    let is_early = is_memo || mutant("wallet-believes-an-early-adoption");
                    let part = if is_early { Part::Memos } else { Part::FirstAdoptions };
                    let moment = self.moment(book, intake.spot, part);
                    ways.insert(book, [&[moment], &way[..]].concat());
                    unseen.push(book);
                }
            }
        }
        let firms = ways.into_iter().filter(|it| self.is_firms(it.0));
        firms.map(|it| it.1).min().unwrap_or(vec![unplaced])
    }

    /// `early` is its part if it comes before its book's first adoptions are complete.
    fn moment(&self, source: Source, spot: Spot, early: Part) -> Moment {
        let completion = self.completion_after(source, spot);
        Moment {
            is_in_this_head: source.scope().is_some_and(|it| it.head == self.head()),
            // Memos are older than any link, so they wait for none.
            snapshot: completion.filter(|_| early != Part::Memos).unwrap_or(spot.snapshot),
            part: completion.map_or(Part::Rest, |_| early),
            spot,
        }
    }

    /// The snapshot in which the book's adoptions were complete, if that was after this link. Its own
    /// memos, or a book that has them, go last, and
    /// no wallet pays or cancels before that, so such a link counts only from then.
    pub(super) fn completion_after(&self, source: Source, link: Spot) -> Option<u64> {
        let Source::Book(book) = source else { return None };
        let Progress { whole, gone_until_ms, .. } = &self.sources[source];
        // A book with a gap may have adopted them there.
        let may_have_memos = |(it, progress): &(Source, &Progress)| match it {
            Source::Book(other) => other.head == book.head && progress.gone_until_ms.is_some(),
            _ => *it == Source::Memos(book),
        };
        let ends = Vec::from_iter(self.sources.iter().filter(may_have_memos).map(|it| it.0));
        let is_it = |adopted: Source| {
            adopted != source
                && (self.is_firms(adopted) || !mutant("wallet-misses-a-completion"))
                && ends
                    .iter()
                    .any(|end| self.sources.is_reached(*end, |it, _| it == adopted, |_| true))
        };
        let intakes = self
            .sources
            .iter()
            .filter(|it| it.1.intakes.contains_key(&book) && is_it(it.0))
            .flat_map(|(_, it)| it.all_intakes().filter(|it| it.0 == book).map(|it| it.1));
        let is_before_gaps = whole.is_none_or(|(last, _)| link.snapshot <= last.snapshot);
        match intakes.map(|it| it.spot).min() {
            Some(spot) => (is_before_gaps && link < spot).then_some(spot.snapshot),
            None if mutant("wallet-believes-an-unfinished-book") => None,
            None => gone_until_ms.is_none().then_some(NEVER),
        }
    }
}
