//! How much of the book, and of what it adopts, the cache covers. It is written with the records, so
//! it is never ahead of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, HeadId, TransferId};
use headwater_mutants::mutant;

use crate::old::Memos;
use crate::payouts::{Break, Payouts, Slots};
use crate::{Fact, IdHash, Scope, Source, Vouches, short_hash};

/// Bounds what a thief could have a wallet keep. A wallet that then misses its own vouches again.
const MAX_VOUCHES: usize = 64;
/// Past this many, a thief's ending may count from a later adoption than its first.
const MAX_INTAKES: usize = 1024;
/// Bounds what a thief could have a wallet keep.
pub(crate) const MAX_FACTS: usize = 2048;

/// Reads a list that rows of release 0.8.0 end without.
pub(crate) fn empty_at_the_end<T: BorshDeserialize + Default>(
    reader: &mut impl io::Read,
) -> io::Result<T> {
    let mut first = [0];
    match reader.read(&mut first)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut io::Read::chain(&first[..], reader)),
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Memory {
    pub head: HeadId,
    pub book: Option<Address>,

    pub payouts: Payouts,
    /// Of the newest id that has ended after the settlement, in the list of ended ids.
    pub last_place: u64,
    /// Ids that release 0.4.0 called unpaid before history showed it.
    pub told_early: BTreeSet<IdHash>,
    /// The cache has endings that a release before 0.6.0 took on a member's word, and that have yet
    /// to be held against history.
    pub has_hearsay: bool,
    /// The head has settled, and all that it has of the wallet's has been read.
    pub has_ended: bool,
    /// The head before, if its journal was not that far. Any account may then have had a book there.
    pub unread_head: Option<HeadId>,
    /// When the head before settled, or 0. An id that was created before then may have failed there.
    pub earlier_settled_ms: u64,
    /// At most one: the book's last link when the wallet last had all history.
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub whole_through: Vec<Spot>,
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub gaps: Vec<Gap>,
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub breaks: Vec<Break>,
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub slots: Slots,
    /// Release 0.9.0 kept the facts about readers here.
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub _readers: BTreeSet<Fact>,
    /// The facts about former addresses in this head's books, each with the book that has it.
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub earlier_formers: BTreeSet<(Fact, Address)>,
    /// It [had ended](Self::has_ended), and then more history turned up.
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub had_ended: bool,
    /// The latest [`crate::PayoutNews::not_final_ms`].
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub not_final_ms: u64,
}

/// Links of a book in this head are gone, between these two snapshots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub book: Address,
    pub after: u64,
    pub first_kept: u64,
}

impl Memory {
    pub fn new(head: HeadId) -> Self {
        Self { head, ..Self::default() }
    }

    /// There is more to read, in a head that stays settled if it was.
    pub fn reopen(&mut self) {
        self.had_ended |= std::mem::take(&mut self.has_ended);
    }

    /// Callers may then have been told of failures that no link shows.
    pub fn knows_settlement(&self) -> bool {
        self.has_ended || (self.had_ended && !mutant("wallet-forgets-the-settlement-as-it-rereads"))
    }
}

/// A link of a book.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub last: TransferId,
    pub snapshot: u64,
}

/// Where a link or a memo is. Those of one source are in order.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Spot {
    /// A hash, as every record has one.
    pub source: [u8; 12],
    pub snapshot: u64,
    /// Among its book's links in that snapshot.
    index: u32,
}

impl Spot {
    /// That of the source's next link, which is in `snapshot`.
    pub fn next(self, snapshot: u64) -> Self {
        Self { snapshot, index: if snapshot == self.snapshot { self.index + 1 } else { 0 }, ..self }
    }

    /// Before all of its source.
    pub fn start(self) -> Self {
        Self { source: self.source, ..Self::default() }
    }
}

/// A link that adopts a source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Intake {
    pub spot: Spot,
    /// It takes in nothing after this snapshot, or after that link.
    pub through: u64,
    pub last: Option<TransferId>,
}

/// What is known of one [`Source`].
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// The wallet's file or journal has named it, so the book must adopt it.
    pub is_listed: bool,
    /// The books that adopt it, each with its first and last link that does.
    pub adopted_by: BTreeMap<Scope, [TransferId; 2]>,
    /// For each of those books, the first link that takes in all of it, if any does.
    pub intakes: BTreeMap<Scope, Intake>,
    /// The time of its first adoption, by when all its ids had ended.
    pub adopted_ms: Option<u64>,
    /// No adoption takes in anything that was saved after this snapshot.
    pub adopted_through: u64,
    /// An adoption takes in all of it that has been read.
    pub is_covered: bool,
    /// What the adoptions that release 0.8.0 has read vouch for. It did not note which said what.
    pub unnamed_vouches: Vouches,
    /// The account whose former address it is: by the file or journal, and by an adoption.
    pub listed_heir: Option<Address>,
    pub heir: Option<Address>,
    /// The snapshot in which a book of its own head named that heir, and whether one had adopted it
    /// as an account before that.
    pub replaced_in: Option<u64>,
    pub was_account: bool,
    /// Where its endings stand among all. For a book of the wallet's own, that is the snapshot of its
    /// last link that ended an id. Any other source has the turn that its adopter had.
    pub turn: u64,
    /// The last snapshot that has been read whole.
    pub through: u64,
    /// It has been read to an end that stays.
    pub is_read: bool,
    /// More of it is to be read, although the link that adopts it may have been passed.
    pub is_unfinished: bool,
    pub first_ending: Option<u64>,
    /// No header with an ending of its that the cache lacks is later than this.
    pub gone_until_ms: Option<u64>,
    /// No header with an ending of its that the cache has is later than this.
    pub time_ms: u64,
    /// Only for a book: the last link that has been read.
    pub position: Position,
    /// That link's, or else the source's start.
    pub spot: Spot,
    /// Only for a book: the position and turn before the first links that are gone.
    pub whole: Option<(Position, u64)>,
    /// Only for memos: this journal has spent all that the address had under an older wallet.
    pub is_swept: bool,
    pub memos: Memos,
    /// Its newest adoptions, each with what it vouches for.
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub vouches: Vec<(TransferId, Vouches)>,
    /// The intakes that later ones have replaced, as it had grown.
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub earlier_intakes: Vec<(Scope, Intake)>,
    /// With `whole`: the first snapshot from which its links were read again.
    #[borsh(deserialize_with = "empty_at_the_end")]
    pub first_kept: Option<u64>,
}

impl Progress {
    pub fn new(source: Source) -> Self {
        let spot = Spot { source: short_hash("wallet source", &source), ..Spot::default() };
        Self { spot, ..Self::default() }
    }

    pub fn move_to(&mut self, position: Position) {
        (self.position, self.is_covered) = (position, false);
        self.through = self.through.max(position.snapshot.saturating_sub(1));
    }

    /// For the book's next link.
    pub fn pass(&mut self, position: Position) -> Spot {
        self.move_to(position);
        self.spot = self.spot.next(position.snapshot);
        self.spot
    }

    pub fn note_vouches(&mut self, link: TransferId, vouches: Vouches) {
        if !self.vouches.contains(&(link, vouches)) {
            self.vouches.push((link, vouches));
            self.vouches.drain(..self.vouches.len().saturating_sub(MAX_VOUCHES));
        }
    }

    pub fn note_intake(&mut self, by: Scope, new: Intake) {
        let known = self.intakes.get(&by).filter(|it| self.is_all_in(it));
        let other = match known {
            Some(known) if *known == new => None,
            // History that is gone may have more of it, or the adoption may be from when it was shorter.
            Some(known) if known.spot <= new.spot || !self.is_all_in(&new) => {
                let may_count = self.whole.is_some() || new.spot < known.spot;
                may_count.then_some(new)
            }
            _ => self.intakes.insert(by, new).filter(|it| *it != new),
        };
        let all = &mut self.earlier_intakes;
        all.extend(
            other.map(|it| (by, it)).filter(|it| all.len() < MAX_INTAKES && !all.contains(it)),
        );
    }

    /// Each with the book that has made it.
    pub fn all_intakes(&self) -> impl Iterator<Item = (Scope, Intake)> {
        self.intakes.iter().map(|(by, it)| (*by, *it)).chain(self.earlier_intakes.iter().copied())
    }

    pub fn is_all_in(&self, intake: &Intake) -> bool {
        self.spot.snapshot <= intake.through
            && intake.last.is_none_or(|it| it == self.position.last)
    }
}

/// Each has a row of its own, as a wallet may have very many.
#[derive(Default)]
pub(crate) struct Sources {
    all: BTreeMap<Source, Progress>,
    changed: BTreeSet<Source>,
}

impl Sources {
    pub fn new(all: BTreeMap<Source, Progress>) -> Self {
        Self { all, changed: BTreeSet::new() }
    }

    pub fn get(&self, source: Source) -> Option<&Progress> {
        self.all.get(&source)
    }

    pub fn edit(&mut self, source: Source) -> &mut Progress {
        if self.changed.last() != Some(&source) {
            self.changed.insert(source);
        }
        self.all.entry(source).or_insert_with(|| Progress::new(source))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Source, &Progress)> {
        self.all.iter().map(|(source, progress)| (*source, progress))
    }

    pub fn take_changed(&mut self) -> impl Iterator<Item = (Source, &Progress)> {
        std::mem::take(&mut self.changed).into_iter().map(|source| (source, &self.all[&source]))
    }

    pub fn at(&self, spot: Spot) -> Option<(Source, &Progress)> {
        self.iter().find(|it| it.1.spot.source == spot.source)
    }

    /// Whether the book of the link at `link` had the ending at `ending` before it: in an earlier link,
    /// or through an earlier adoption. Books that were joined later did not.
    pub fn is_before(&self, ending: Spot, link: Spot) -> bool {
        let Some((source, _)) = self.at(ending) else { return false };
        if ending.source == link.source {
            return matches!(source, Source::Book(_)) && ending < link;
        }
        let (mut seen, mut unseen) = (BTreeSet::from([source]), vec![(source, ending)]);
        while let Some((progress, spot)) = unseen.pop().map(|(it, spot)| (&self[it], spot)) {
            // The source may have grown since the adoption that took this in.
            let has_it = |it: &Intake| {
                let has_part = it.last.is_none() && spot.snapshot <= it.through;
                progress.is_all_in(it)
                    || (has_part && !mutant("wallet-counts-only-whole-adoptions"))
            };
            for (by, intake) in progress.all_intakes().filter(|it| has_it(&it.1)) {
                if intake.spot.source != link.source {
                    let book = Source::Book(by);
                    unseen.extend(seen.insert(book).then_some((book, intake.spot)));
                } else if intake.spot < link {
                    return true;
                }
            }
        }
        false
    }

    /// Whether a chain of adoptions that all `count` leads to `source` from one that `is_root`.
    pub fn is_reached(
        &self,
        source: Source,
        is_root: impl Fn(Source, &Progress) -> bool,
        counts: impl Fn(TransferId) -> bool,
    ) -> bool {
        let (mut seen, mut unseen) = (BTreeSet::from([source]), vec![source]);
        while let Some(next) = unseen.pop() {
            let Some(progress) = self.get(next) else { continue };
            if is_root(next, progress) {
                return true;
            }
            let books = progress.adopted_by.iter();
            let books = books.filter(|(_, links)| links.iter().any(|it| counts(*it)));
            unseen.extend(books.map(|it| Source::Book(*it.0)).filter(|it| seen.insert(*it)));
        }
        false
    }
}

impl std::ops::Index<Source> for Sources {
    type Output = Progress;

    fn index(&self, source: Source) -> &Progress {
        &self.all[&source]
    }
}

impl Source {
    pub fn scope(self) -> Option<Scope> {
        match self {
            Self::Book(scope) | Self::Memos(scope) => Some(scope),
            Self::Unknown(_) => None,
        }
    }
}

#[test]
fn a_sources_row_is_read_without_the_fields_that_release_0_8_0_lacked() {
    let progress = Progress { through: 7, unnamed_vouches: Vouches::ALL, ..Progress::default() };
    let row = headwater_format::encode(&progress);
    assert_eq!(headwater_format::decode(&row[..row.len() - 3 * 4 - 1]).ok(), Some(progress));
}
