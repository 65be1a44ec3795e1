//! How much of history the cache covers. It is written at once, so it is never ahead of the records.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, EntryId, HeadId, Output, TransferId};
use headwater_mutants::mutant;

use crate::memo::Earmarks;
use crate::tally::Tally;
use crate::{IdHash, MAX_FORMERS, Payout, Record, read_through};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Memory {
    pub head: HeadId,
    /// Also of accounts that are no longer listed, in case they come back.
    pub bookmarks: BTreeMap<Address, Bookmark>,
    /// The cache lacks a part of history that is gone. No header of that part is later than this.
    pub(crate) gone_until_ms: Option<u64>,
    pub(crate) payouts: Payouts,
    /// For each bookmark. They have a row of their own, which a cache of release 0.5.0 lacks.
    #[borsh(skip)]
    pub lineages: BTreeMap<Address, Lineage>,
    /// Ids that release 0.4.0 called unpaid before history showed it. They share that row.
    #[borsh(skip)]
    pub told_early: BTreeSet<IdHash>,
    /// Until an older release's cache has been held against history. It shares that row too.
    #[borsh(skip)]
    pub(crate) rechecked: Option<KeptHistory>,
    /// They have a third row, which a cache of release 0.6.0 lacks.
    #[borsh(skip)]
    pub(crate) notes: Notes,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Notes {
    /// For each address, those that were swept to it before it first spent. Anyone can do that.
    pub swept_in: BTreeMap<Address, BTreeSet<Address>>,
    /// More were swept to these than `swept_in` has room for.
    pub crowded: BTreeMap<Address, Crowd>,
    /// The endings of these addresses are kept apart, until the user lists them.
    pub unlisted: BTreeSet<Address>,
    /// Those of them that were swept to an account that was in use already, with a journal that lacked
    /// nothing. Each has how late its history reaches that is gone, which counts only once it is listed.
    pub latecomers: BTreeMap<Address, Option<u64>>,
    /// For each account that a standby has followed while a service paid: from which snapshot on.
    pub followed: BTreeMap<Address, u64>,
    /// The accounts that were added to a journal in use, each with how far that had read.
    pub added: BTreeMap<Address, u64>,
    /// For an address that was replaced: each sweep back to it, by its snapshot and sender.
    pub reuses: BTreeMap<Address, BTreeMap<(u64, Address), Reuse>>,
    /// The accounts that the partner was seen to pay from, and that the wallet did not list then.
    pub partners: BTreeSet<Address>,
    pub skimmed: BTreeMap<Address, Skimmed>,
    /// History that is gone may have been stepped over, and a withdrawal's number with it.
    pub has_skipped: bool,
    /// Of the newest id that has ended after the settlement, in the list of ended ids.
    pub last_place: u64,
    /// For each address, the first snapshot in which it may have ended an id, or has swept back to one that can.
    pub first_endings: BTreeMap<Address, u64>,
}

/// The time from a sweep back to an address until the next sweep away.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reuse {
    pub sender: Address,
    pub end: Option<u64>,
    /// The last snapshot in which it may have spent before that sweep away.
    pub last_spend: u64,
    pub handover: Option<Handover>,
    /// Verdicts from that time are kept apart, until the sender is listed.
    pub has_doubted_verdicts: bool,
    /// A wallet service has left a memo in that time.
    pub is_served: bool,
}

/// What the transfers of that sweep have taken along.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Handover {
    pub to: Address,
    /// All that came in after the last spend, through this snapshot.
    pub through: u64,
    /// The address may have spent in another way since.
    pub is_over: bool,
}

/// When the addresses came that a wallet has no room to read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Crowd {
    /// They are all [latecomers](Notes::latecomers). Only their account stops, or strangers could halt
    /// a running wallet through one that is never used.
    Late,
    /// The key that this journal's wallet had before may be among them. Every account stops.
    Early,
}

/// The last snapshots that were read on a member's word, since an audit last covered them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Skimmed {
    pub through: u64,
    pub at_others_through: u64,
}

impl Notes {
    /// That release read on any member's word, and took the first sweep that it saw from a former
    /// address for the first.
    fn of_older_release(
        bookmarks: &BTreeMap<Address, Bookmark>,
        lineages: &BTreeMap<Address, Lineage>,
    ) -> Self {
        let swept_in = lineages.iter().map(|(to, it)| (*to, it.formers.clone())).collect();
        let skimmed = bookmarks.iter().filter_map(|(address, bookmark)| {
            let through = read_through(bookmark.cursor.as_deref()?)?;
            Some((*address, Skimmed { through, at_others_through: through }))
        });
        let full = lineages.keys().filter(|it| was_full(**it, lineages));
        let crowded = full.map(|it| (*it, Crowd::Early)).collect();
        let first_endings = bookmarks.keys().map(|it| (*it, 0)).collect();
        let skimmed = skimmed.collect();
        Self { swept_in, crowded, skimmed, has_skipped: true, first_endings, ..Self::default() }
    }
}

/// Whether release 0.6.0 had no room for another former address of this one. It kept no note of that.
fn was_full(address: Address, lineages: &BTreeMap<Address, Lineage>) -> bool {
    let (mut all, mut unread) = (BTreeSet::new(), vec![address]);
    while let Some(next) = unread.pop() {
        let formers = lineages.get(&next).into_iter().flat_map(|it| &it.formers);
        unread.extend(formers.filter(|it| all.insert(**it)));
    }
    all.len() >= MAX_FORMERS
}

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct KeptHistory {
    /// Its first snapshot, or 0 if none is gone.
    pub first: u64,
    pub gone_until_ms: u64,
}

impl Memory {
    pub fn new(head: HeadId) -> Self {
        let (bookmarks, payouts, lineages, told_early, rechecked, notes) = Default::default();
        let gone_until_ms = None;
        Self { head, bookmarks, gone_until_ms, payouts, lineages, told_early, rechecked, notes }
    }

    /// The accounts that the partner was seen to pay from, and that were not listed then.
    pub fn partners_accounts(&self) -> impl Iterator<Item = &Address> {
        self.notes.partners.iter()
    }

    /// Whether it is known as the former of another address, or was swept to one.
    pub fn is_linked(&self, address: &Address) -> bool {
        let formers = self.lineages.values().map(|it| &it.formers);
        formers.chain(self.notes.swept_in.values()).any(|all| all.contains(address))
    }

    /// Release 0.6.0 noted no sweep back to an address that was swept away. If its memory shows one,
    /// the feeds of all swept addresses are read again, as it has only the first sweep between any two.
    pub(crate) fn of_older_release(mut self) -> Self {
        let is_reused = |address: &Address, lineage: &Lineage| {
            let mut sweeps_in = self.lineages.values().filter_map(|it| it.moved_to.get(address));
            lineage.moved_to.values().min().is_some_and(|left| sweeps_in.any(|back| back >= left))
        };
        let shows_reuse = self.lineages.iter().any(|it| is_reused(it.0, it.1));
        for (address, lineage) in &mut self.lineages {
            if let Some(bookmark) = self.bookmarks.get_mut(address)
                && shows_reuse
                && !lineage.moved_to.is_empty()
            {
                let read = bookmark.cursor.take().as_deref().and_then(read_through);
                bookmark.known_through = bookmark.known_through.max(read.unwrap_or(0));
                (lineage.was_swept, lineage.lenders, lineage.tally) = Default::default();
            }
        }
        Self { notes: Notes::of_older_release(&self.bookmarks, &self.lineages), ..self }
    }

    /// Makes an older release's memory that of a new cache. Every feed is read again, and what the
    /// old cache had read stands only for history that is gone.
    pub fn for_recheck(mut self) -> Self {
        for bookmark in self.bookmarks.values_mut() {
            if let Some(cursor) = bookmark.cursor.take() {
                let read = read_through(&cursor).unwrap_or(0);
                bookmark.known_through = bookmark.known_through.max(read);
                bookmark.earmarks = Earmarks::default();
            }
        }
        let (payouts, notes) = Default::default();
        Self { payouts, notes, rechecked: Some(KeptHistory::default()), ..self }
    }

    pub fn awaits_old_cache(&self) -> bool {
        self.rechecked.is_some()
    }

    /// With its records goes its word on history that is gone.
    pub fn lose_old_cache(&mut self) {
        self.rechecked = None;
        self.rewind();
    }

    /// A command of release 0.5.0 vouches for no history that is gone. It looked for no service and
    /// no change of key, and stepped over what 0.4.0 had pruned without a note.
    pub fn rewind_for_lineages(&mut self) {
        for (address, bookmark) in &mut self.bookmarks {
            if !self.lineages.contains_key(address) && !mutant("wallet-believes-old-commands") {
                bookmark.rewind();
            }
        }
    }

    /// Has every feed read again.
    pub(crate) fn rewind(&mut self) {
        self.bookmarks.values_mut().for_each(Bookmark::rewind);
        self.notes.skimmed.clear();
        self.notes.followed.clear();
        for lineage in self.lineages.values_mut() {
            (lineage.was_swept, lineage.lenders, lineage.tally) = Default::default();
        }
    }

    /// A withdrawal's number comes from the feed, so it is not final without, unless that may be gone.
    pub(crate) fn payout(&self, record: &Record) -> Option<Payout> {
        let payout = self.payouts.of(record)?;
        let has_read = |it: &Bookmark| {
            it.cursor.as_deref().and_then(read_through) >= record.snapshot && self.notes.has_skipped
        };
        let is_read = payout.number.is_some()
            || self.bookmarks.get(&record.order.as_ref()?.from).is_none_or(has_read)
            || mutant("wallet-ends-withdrawals-unread");
        Some(Payout { is_final: payout.is_final && is_read, ..payout })
    }

    /// Has the wallet follow this record on the main ledger, if it is a withdrawal.
    pub fn follow(&mut self, record: &Record) {
        if record.is_withdrawn() {
            let awaited = &mut self.payouts.awaited_through;
            *awaited = record.snapshot.unwrap_or(1).max(*awaited);
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// Where the account's feed goes on. None for its start.
    pub(crate) cursor: Option<String>,
    pub(crate) earmarks: Earmarks,
    /// The cache is known to lack nothing through this snapshot, even if the cursor is before it.
    pub known_through: u64,
    /// All the entries that the wallet could spend, noted for all accounts at one quiet moment.
    /// While they are all unspent, no wallet has swept or paid since. That needs no history to see.
    /// An account that was empty has none.
    pub held: Option<Vec<EntryId>>,
}

impl Bookmark {
    fn rewind(&mut self) {
        (self.cursor, self.known_through, self.held) = (None, 0, None);
    }

    /// Says that spending `entry` into `output` alone pays `id`.
    pub fn earmark(&mut self, entry: EntryId, id: IdHash, output: &Output) {
        self.earmarks.insert(entry, id, output);
    }
}

/// What history shows of who else has paid, or may pay, an address's ids.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The addresses that the user says it replaces, and any that release 0.6.0 took from history.
    pub formers: BTreeSet<Address>,
    /// From then on, money that is moved here brings no ids with it.
    pub(crate) has_spent: bool,
    /// The addresses that replace this one, each from a snapshot on.
    pub(crate) moved_to: BTreeMap<Address, u64>,
    /// A wallet service has left a memo in it.
    pub(crate) is_served: bool,
    /// What has been read since the last gap has a sweep.
    pub(crate) was_swept: bool,
    /// A withdrawal's number follows its spend, maybe on the next page and after a restart.
    pub(crate) last_paid: Option<(TransferId, IdHash)>,
    /// One for each loan that it has not repaid, as of its bookmark's cursor.
    pub(crate) lenders: Vec<Address>,
    pub(crate) tally: Tally,
}

/// How far the main ledger has paid the head's withdrawals for good. It pays them in order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payouts {
    final_below: u64,
    /// The same by snapshot, for a withdrawal whose number history no longer shows.
    final_through: u64,
    /// The next step of `final_through`: a snapshot, and the number of withdrawals up to it.
    sample: Option<(u64, u64)>,
    /// The snapshot of the wallet's newest withdrawal.
    awaited_through: u64,
}

impl Payouts {
    pub fn are_awaited(&self) -> bool {
        self.awaited_through > self.final_through
    }

    pub fn advance(&mut self, snapshot: u64, count: u64, final_below: u64) {
        self.final_below = self.final_below.max(final_below);
        let samples = self.sample.take().into_iter().chain([(snapshot, count)]);
        for (snapshot, count) in samples {
            if count <= self.final_below {
                self.final_through = self.final_through.max(snapshot);
            } else {
                self.sample.get_or_insert((snapshot, count));
            }
        }
    }

    /// A record with no snapshot is older than every sample.
    fn of(&self, record: &Record) -> Option<Payout> {
        let is_final = record.withdrawal.is_some_and(|number| number < self.final_below)
            || record.snapshot.unwrap_or(1) <= self.final_through
            || mutant("wallet-calls-withdrawals-final");
        record.is_withdrawn().then_some(Payout { number: record.withdrawal, is_final })
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;

    use super::*;

    #[test]
    fn the_last_releases_feeds_are_read_again_only_after_a_sweep_back() {
        let [a, b] = [(); 2].map(|()| Address::owner_only(SecretKey::generate().public()));
        let mut memory = Memory::new(HeadId([1; 32]));
        for (from, to, snapshot) in [(a, b, 10), (b, a, 20)] {
            assert_eq!(memory.clone().of_older_release().bookmarks, memory.bookmarks);
            memory.bookmarks.entry(from).or_default().cursor = Some("31".into());
            memory.lineages.entry(from).or_default().moved_to.insert(to, snapshot);
        }
        for bookmark in memory.of_older_release().bookmarks.into_values() {
            assert_eq!((bookmark.cursor, bookmark.known_through), (None, 30));
        }
    }
}
