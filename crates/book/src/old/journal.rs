//! Carrying an older release's journal over into a new cache.
//!
//! Its endings stand where history is gone. Releases before 0.6.0 took a member's word, so theirs are
//! kept apart as hearsay, until the engine has held them against history.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::BorshDeserialize;
use headwater_format::{Address, EntryId, HeadId, Output, Rejection, TransferId, decode};
use headwater_mutants::mutant;

use super::memos::{Earmark, Fate, output_hash};
use crate::cache::{check_rows, for_each_record, parse};
use crate::memory::{Memory, Progress, Sources};
use crate::payouts::Marks;
use crate::*;

const MEMORY_KEY: &[u8] = b"m";
/// From 0.6.0 on.
const LINEAGES_KEY: &[u8] = b"l";
/// From 0.7.0 on.
const NOTES_KEY: &[u8] = b"mn";

#[derive(BorshDeserialize)]
struct OldMemory {
    head: HeadId,
    bookmarks: BTreeMap<Address, Bookmark>,
    gone_until_ms: Option<u64>,
    payouts: Marks,
}

#[derive(BorshDeserialize)]
struct Bookmark {
    cursor: Option<String>,
    earmarks: BTreeMap<EntryId, (IdHash, [u8; 10])>,
    known_through: u64,
    held: Option<Vec<EntryId>>,
}

#[derive(Default, BorshDeserialize)]
struct Lineages {
    all: BTreeMap<Address, Lineage>,
    told_early: BTreeSet<IdHash>,
    /// It was yet to take over a cache of 0.5.0.
    rechecked: Option<[u64; 2]>,
}

#[derive(BorshDeserialize)]
struct Lineage {
    formers: BTreeSet<Address>,
    has_spent: bool,
    moved_to: BTreeMap<Address, u64>,
    is_served: bool,
    _rest: (bool, Option<(TransferId, IdHash)>, Vec<Address>),
    _tally: Tally,
}

#[derive(BorshDeserialize)]
struct Tally {
    _unspent: BTreeMap<EntryId, [u64; 2]>,
    _entries: (BTreeMap<EntryId, u64>, BTreeSet<EntryId>),
    _rest: (Option<String>, Option<u64>, bool, u64, bool, bool),
}

#[derive(BorshDeserialize)]
struct Notes {
    swept_in: BTreeMap<Address, BTreeSet<Address>>,
    _crowded: BTreeMap<Address, u8>,
    /// Anyone could have the wallet read these.
    unlisted: BTreeSet<Address>,
    _latecomers: BTreeMap<Address, Option<u64>>,
    _dates: [BTreeMap<Address, u64>; 2],
    /// Each sweep back to an address, by its snapshot and sender.
    reuses: BTreeMap<Address, BTreeMap<(u64, Address), Reuse>>,
    _partners: BTreeSet<Address>,
    /// The second is how far an address was read on another firm's word, with no audit since.
    skimmed: BTreeMap<Address, [u64; 2]>,
    _has_skipped: bool,
    last_place: u64,
    first_endings: BTreeMap<Address, u64>,
}

#[derive(BorshDeserialize)]
struct Reuse {
    _sender: Address,
    end: Option<u64>,
    _last_spend: u64,
    /// Where the address was swept to, and through which snapshot that took along all its money.
    handover: Option<(Address, u64, bool)>,
    _has_doubted_verdicts: bool,
    is_served: bool,
}

#[derive(BorshDeserialize)]
pub struct OldOrder {
    pub from: Address,
    output: Output,
}

impl From<OldOrder> for Order {
    fn from(OldOrder { from, output }: OldOrder) -> Self {
        Self::new(from, output)
    }
}

#[derive(BorshDeserialize)]
struct OldRecord {
    id: Option<String>,
    order: Option<OldOrder>,
    ending: OldEnding,
    snapshot: Option<u64>,
    withdrawal: Option<u64>,
}

#[derive(BorshDeserialize)]
enum OldEnding {
    Saved(TransferId),
    Unpaid(Unpaid),
    Rejected(Rejection),
}

impl From<OldRecord> for Record {
    fn from(OldRecord { id, order, ending, snapshot, withdrawal }: OldRecord) -> Self {
        let ending = match ending {
            OldEnding::Saved(transfer) => Ending::Saved(transfer),
            OldEnding::Unpaid(why) => Ending::Unpaid(why),
            OldEnding::Rejected(why) => Ending::Unpaid(unpaid(why)),
        };
        let is_settled = ending == Ending::Unpaid(Unpaid::Settled);
        let origin = if is_settled { Origin::Settlement } else { Origin::Journal };
        Self { id, order: order.map(Into::into), withdrawal, ..Self::new(ending, snapshot, origin) }
    }
}

/// How an id now reads that an older release ended with this rejection.
pub fn unpaid(why: Rejection) -> Unpaid {
    match why {
        Rejection::Settled => Unpaid::Settled,
        Rejection::Expired => Unpaid::Expired,
        _ => Unpaid::Cancelled,
    }
}

/// A commit of the order log's version 1.
pub(crate) fn read_commit(body: &[u8]) -> Option<(HeadId, u64, Vec<Task>)> {
    let (head, number, tasks): (_, _, Vec<_>) = decode(body).ok()?;
    let task = |(key, id, order, created_at_ms, verdict)| Task {
        key,
        id,
        order: Option::<OldOrder>::map(order, Into::into),
        created_at_ms,
        verdict,
        valid_until: None,
        is_funded: false,
        batch: None,
        is_begun: false,
        is_bulk: false,
        token: None,
        senders: Vec::new(),
        arrived_ms: None,
    };
    Some((head, number, tasks.into_iter().map(task).collect()))
}

fn row<T: BorshDeserialize>(rows: &impl Rows, key: &[u8]) -> io::Result<Option<T>> {
    rows.get(key)?.as_deref().map(parse).transpose()
}

/// None if the old cache is empty.
pub fn head_of(rows: &impl Rows) -> io::Result<Option<HeadId>> {
    Ok(row::<OldMemory>(rows, MEMORY_KEY)?.map(|it| it.head))
}

/// The addresses that an old cache has read, and the ids that it takes for paid.
pub fn paid_in(rows: &impl Rows) -> io::Result<(Vec<Scope>, BTreeSet<IdHash>)> {
    check_rows(rows, |_, _| {})?;
    let (old, mut paid) = (row::<OldMemory>(rows, MEMORY_KEY)?, BTreeSet::new());
    for_each_record(rows, &[], |page: Vec<(IdHash, OldRecord)>| {
        let saved = page.into_iter().filter(|it| matches!(it.1.ending, OldEnding::Saved(_)));
        paid.extend(saved.map(|it| it.0));
        Ok(())
    })?;
    let scopes = |OldMemory { head, bookmarks, .. }| {
        bookmarks.into_keys().map(move |account| Scope { head, account })
    };
    Ok((old.into_iter().flat_map(scopes).collect(), paid))
}

/// Fills an empty cache. Until [`Self::finish`], that has no head.
pub struct Import<R> {
    cache: Cache<R>,
    memory: Memory,
    sources: Sources,
    /// A cache has come that no older one can add to.
    is_whole: bool,
}

impl<R: Rows> Import<R> {
    pub fn new(cache: Cache<R>, head: HeadId) -> Self {
        Self { cache, memory: Memory::new(head), sources: Sources::default(), is_whole: false }
    }

    /// A cache of 0.5.0 to 0.7.0. If there are two, the newer must come first. It fails with
    /// `InvalidData` if the cache is damaged, and then has taken nothing.
    pub fn cache(&mut self, rows: &impl Rows) -> io::Result<()> {
        if self.is_whole {
            return Ok(());
        }
        check_rows(rows, |_, _| {})?;
        let Some(old) = row::<OldMemory>(rows, MEMORY_KEY)? else { return Ok(()) };
        if old.head != self.memory.head {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "it is another head's"));
        }
        let (lineages, notes) =
            (row::<Lineages>(rows, LINEAGES_KEY)?, row::<Notes>(rows, NOTES_KEY)?);
        let is_checked = lineages.is_some();
        let lineages = lineages.unwrap_or_default();
        for_each_record(rows, &[], |page: Vec<(IdHash, OldRecord)>| {
            for (key, record) in page {
                self.add(key, record.into(), is_checked)?;
            }
            self.cache.write(false)
        })?;
        self.cache.copy_dates(rows)?;
        self.is_whole = is_checked && lineages.rechecked.is_none();
        self.memory.told_early.extend(&lineages.told_early);
        if self.is_whole {
            self.memory.payouts.marks = old.payouts;
            self.memory.last_place = notes.as_ref().map_or(0, |it| it.last_place);
        }
        let is_listed =
            |address: &Address| notes.as_ref().is_none_or(|it| !it.unlisted.contains(address));
        // What a newer cache knows of an address rests on the older one, which may be lost.
        let is_known = self.is_whole || !is_checked;
        for (address, bookmark) in old.bookmarks.into_iter().filter(|it| is_listed(&it.0)) {
            let cursor =
                bookmark.cursor.as_deref().and_then(|it| it.split('.').next()?.parse().ok());
            let read = cursor.unwrap_or(0u64).saturating_sub(1);
            // A sweep from an address that the user has yet to list must be read again. If its history
            // is gone, the ids from before it are in doubt.
            let has_all_ids = notes.as_ref().is_none_or(|notes| {
                notes.swept_in.get(&address).is_none_or(|it| it.is_disjoint(&notes.unlisted))
            });
            let is_sound =
                |it: &&Notes| has_all_ids && it.skimmed.get(&address).is_none_or(|it| it[1] == 0);
            let sound = notes.as_ref().filter(is_sound).filter(|_| self.is_whole && read > 0);
            let progress = self.progress(address);
            let memos = &mut progress.memos;
            let fate = if sound.is_some() { Fate::Unspent } else { Fate::Unknown };
            let earmark = |(entry, (id, output))| (entry, Earmark { id, output, fate });
            memos.earmarks.extend(bookmark.earmarks.into_iter().map(earmark));
            if is_known && has_all_ids {
                memos.known_through = bookmark.known_through.max(read);
                memos.lacked_until_ms = old.gone_until_ms;
                memos.held = bookmark.held.map(BTreeSet::from_iter);
            }
            progress.first_ending = Some(0);
            // Only 0.7.0 read every round, so only there can the reading go on.
            if let Some((notes, lineage)) = sound.zip(lineages.all.get(&address)) {
                (progress.through, progress.gone_until_ms) = (read, old.gone_until_ms);
                progress.first_ending = notes.first_endings.get(&address).copied();
                memos.go_on_from(lineage.moved_to.clone(), lineage.is_served);
                memos.has_spent = lineage.has_spent;
            }
        }
        for (heir, lineage) in lineages.all.iter().filter(|it| is_listed(it.0)) {
            for former in lineage.formers.iter().filter(|it| is_listed(it)) {
                // Release 0.6.0 took whoever swept to an address for a former one.
                match notes.is_some() || mutant("wallet-lists-an-old-journals-formers") {
                    true => self.progress(*former).listed_heir = Some(*heir),
                    false => self.progress(*former).heir = Some(*heir),
                }
            }
        }
        for (address, reuses) in notes.iter().flat_map(|it| &it.reuses).filter(|it| is_listed(it.0))
        {
            for ((snapshot, sender), reuse) in reuses {
                let Progress { memos, listed_heir, .. } = self.progress(*address);
                memos.is_served |= reuse.is_served;
                memos.swept_through.extend(reuse.handover.map(|(to, through, _)| (to, through)));
                memos
                    .swept_out
                    .extend(reuse.end.zip(reuse.handover.map(|it| it.0).or(*listed_heir)));
                if is_listed(sender) {
                    self.progress(*sender).memos.swept_out.insert((*snapshot, *address));
                }
            }
        }
        Ok(())
    }

    /// A command of 0.5.0 vouches for no history that is gone. It looked for no service and no change
    /// of key, and stepped over what 0.4.0 had pruned without a note.
    pub fn cache_of_command(&mut self, rows: &impl Rows) -> io::Result<()> {
        self.cache(rows)?;
        for address in if self.is_whole { Vec::new() } else { self.addresses() } {
            let memos = &mut self.progress(address).memos;
            (memos.known_through, memos.held) = (0, None);
        }
        Ok(())
    }

    /// An ending of release 0.4.0.
    pub fn record(
        &mut self,
        key: IdHash,
        id: Option<String>,
        order: Option<Order>,
        ending: Ending,
        snapshot: Option<u64>,
    ) -> io::Result<()> {
        let record = Record { id, order, ..Record::new(ending, snapshot, Origin::Journal) };
        self.add(key, record, false)?;
        self.cache.write(false)
    }

    fn add(&mut self, key: IdHash, record: Record, is_checked: bool) -> io::Result<()> {
        self.memory.has_hearsay |= !is_checked;
        match is_checked {
            true => self.cache.add(key, record).map(drop),
            false => self.cache.add_hearsay(key, &record),
        }
    }

    /// The journal has every ending of this address through that snapshot.
    pub fn address(&mut self, address: Address, known_through: u64) {
        self.progress(address).memos.known_through = known_through;
    }

    /// All the entries that the wallet could spend at this address.
    pub fn held(&mut self, address: Address, entries: impl IntoIterator<Item = EntryId>) {
        self.progress(address).memos.held = Some(entries.into_iter().collect());
    }

    /// Says that spending `entry` into `output` alone pays `id`.
    pub fn earmark(&mut self, address: Address, entry: EntryId, id: IdHash, output: &Output) {
        let earmark = Earmark { id, output: output_hash(output), fate: Fate::Unknown };
        self.progress(address).memos.earmarks.insert(entry, earmark);
    }

    /// The id is among the tasks, and callers were told its verdict already.
    pub fn told_early(&mut self, key: IdHash) {
        self.memory.told_early.insert(key);
    }

    /// Those that the new order log is to have. A caller who was told a false ending may have paid
    /// another way, so no order is taken up that has hearsay.
    pub fn open_tasks(&self, tasks: Vec<Task>) -> io::Result<Vec<Task>> {
        let mut open = Vec::new();
        for task in tasks {
            if self.cache.hearsay(task.key)?.is_none() {
                open.push(task);
            }
        }
        Ok(open)
    }

    /// All that the old journal has read so far.
    pub fn addresses(&self) -> Vec<Address> {
        self.sources.iter().filter_map(|it| Some(it.0.scope()?.account)).collect()
    }

    fn progress(&mut self, account: Address) -> &mut Progress {
        let progress = self.sources.edit(Source::Memos(Scope { head: self.memory.head, account }));
        progress.is_listed = true;
        progress
    }

    pub fn finish(mut self) -> io::Result<Cache<R>> {
        for (source, progress) in self.sources.take_changed() {
            self.cache.set_progress(source, progress)?;
        }
        self.cache.set_memory(&self.memory)?;
        self.cache.write(true)?;
        Ok(self.cache)
    }
}
