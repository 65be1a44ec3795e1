//! History's side of an object store. The caller does all talking to it, so a slow or dead one
//! holds up nothing here, and all that comes back from it is checked.

use std::collections::BTreeSet;
use std::{io, num::NonZero, ops::Range, sync::Arc};

use headwater_format::AppliedRound;
use lru::LruCache;
use parking_lot::Condvar;

use super::foreign::name_owner;
use super::holdings::covers;
use super::part::{PartName, STORED_SUFFIX, Table};
use super::volumes::Errands;
use super::{History, HistoryError};
use crate::Database;

/// Fetched together: about a quarter of a mebibyte.
const GROUP_BLOCKS: usize = 4;
/// Fetched at once for a reader that goes through a part in order.
const GROUPS_IN_A_ROW: usize = 4;
const CACHED_GROUPS: NonZero<usize> = NonZero::new(192).unwrap();
const MAX_WANTED_GROUPS: usize = 128;

/// Some blocks of a stored part, which a reader waits for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Download {
    pub part: PartName,
    pub bytes: Range<u64>,
    group: usize,
}

pub struct Remote {
    /// Says that there is something to download. None if there is no object store.
    wake: Option<Box<dyn Fn() + Send>>,
    wanted: Vec<Download>,
    pub errands: Errands,
    ended: u64,
    on_ended: Arc<Condvar>,
    /// Wanted, or being downloaded.
    awaited: BTreeSet<(PartName, usize)>,
    groups: LruCache<(PartName, usize), Arc<Vec<u8>>>,
    /// Rounds that the store could not give for filling in, and whether it said that it lacks them.
    cannot_give: (Range<u64>, bool),
    /// Every other source has said that it lacks the round before this one.
    pub others_lack_before: u64,
}

impl Default for Remote {
    fn default() -> Self {
        let (wake, wanted, ended, awaited, cannot_give, others_lack_before) = Default::default();
        let groups = LruCache::new(CACHED_GROUPS);
        Self {
            wake,
            wanted,
            errands: Errands::default(),
            ended,
            on_ended: Arc::default(),
            awaited,
            groups,
            cannot_give,
            others_lack_before,
        }
    }
}

impl Remote {
    pub fn has_store(&self) -> bool {
        self.wake.is_some()
    }

    pub fn wake(&self) {
        self.wake.iter().for_each(|wake| wake());
    }

    pub fn note_ended(&mut self) {
        self.ended += 1;
        self.on_ended.notify_all();
    }

    fn is_busy(&self) -> bool {
        !self.awaited.is_empty() || self.errands.are_awaited()
    }

    /// Its parts need no new upload, and cost the head nothing.
    pub fn is_asked_first(&self, round: u64) -> bool {
        self.has_store() && !self.cannot_give.0.contains(&round)
    }

    pub fn may_have(&self, round: u64) -> bool {
        self.is_asked_first(round) || (self.has_store() && !self.cannot_give.1)
    }
}

fn blocks_of(group: usize, table: &Table) -> Range<usize> {
    group * GROUP_BLOCKS..table.blocks().min((group + 1) * GROUP_BLOCKS)
}

fn rounds_of(group: usize, table: &Table, part: PartName) -> Range<u64> {
    let blocks = blocks_of(group, table);
    table.rounds_of(blocks.start, part).start..table.rounds_of(blocks.end - 1, part).end
}

/// One block, out of the bytes of its group.
fn block_in<'a>(group: &'a [u8], table: &Table, block: usize) -> Option<&'a [u8]> {
    let first = table.bytes_of(block / GROUP_BLOCKS * GROUP_BLOCKS).start;
    let Range { start, end } = table.bytes_of(block);
    group.get((start - first) as usize..(end - first) as usize)
}

impl History {
    /// None if it has yet to be downloaded.
    pub(super) fn stored_block(
        &self,
        part: PartName,
        table: &Table,
        block: usize,
    ) -> Option<Vec<u8>> {
        let (group, mut remote) = (block / GROUP_BLOCKS, self.remote.lock());
        if let Some(bytes) = remote.groups.get(&(part, group)) {
            return block_in(bytes, table, block).map(Vec::from);
        }
        if !remote.has_store() {
            drop(remote);
            self.holdings.lock().note_fetch(rounds_of(group, table, part), false);
            return None;
        }
        let has =
            |group: Option<usize>| group.is_some_and(|it| remote.groups.contains(&(part, it)));
        let row = match (has(group.checked_sub(1)), has(Some(group + 1))) {
            (true, _) => group..table.blocks().div_ceil(GROUP_BLOCKS).min(group + GROUPS_IN_A_ROW),
            (_, true) => (group + 1).saturating_sub(GROUPS_IN_A_ROW)..group + 1,
            _ => group..group,
        };
        for group in [group].into_iter().chain(row) {
            let is_wanted =
                remote.awaited.len() < MAX_WANTED_GROUPS && !remote.groups.contains(&(part, group));
            if is_wanted && remote.awaited.insert((part, group)) {
                let blocks = blocks_of(group, table);
                let bytes = table.bytes_of(blocks.start).start..table.bytes_of(blocks.end - 1).end;
                remote.wanted.push(Download { part, bytes, group });
                remote.wake();
            }
        }
        None
    }
}

impl Database {
    /// `wake` is called when there is something for [`Database::take_downloads`] or
    /// [`Database::take_errands`], and must not block.
    pub fn use_object_store(&self, wake: impl Fn() + Send + 'static) {
        self.history().remote.lock().wake = Some(Box::new(wake));
    }

    /// Each must be answered with [`Database::on_downloaded`].
    pub fn take_downloads(&self) -> Vec<Download> {
        std::mem::take(&mut self.history().remote.lock().wanted)
    }

    /// Whether a read that is not here yet may well succeed in a moment.
    pub fn is_downloading(&self) -> bool {
        self.history().remote.lock().is_busy()
    }

    /// If this has moved during such a read, its download may be over by now, whoever began it.
    pub fn downloads_ended(&self) -> u64 {
        self.history().remote.lock().ended
    }

    /// As [`Self::applied_round`], but blocks while the object store is being asked for it.
    pub fn await_applied_round(&self, number: u64) -> Result<AppliedRound, HistoryError> {
        let failures = self.history().remote.lock().errands.failures;
        loop {
            let before = self.downloads_ended();
            let read = self.applied_round(number);
            // A download that fails leaves a hole.
            let is_held = || self.history().holdings.lock().at_hand().contains(&number);
            if !matches!(read, Err(HistoryError::NotHereYet)) || !is_held() {
                return read;
            }
            let mut remote = self.history().remote.lock();
            let on_ended = remote.on_ended.clone();
            on_ended.wait_while(&mut remote, |it| it.ended == before && it.is_busy());
            if remote.ended == before || remote.errands.failures > failures {
                return read;
            }
        }
    }

    /// False if there are no bytes, or wrong ones. Peers are then asked for those rounds.
    pub fn on_downloaded(
        &self,
        Download { part, group, .. }: Download,
        bytes: Option<Vec<u8>>,
    ) -> bool {
        let history = self.history();
        let mut whole = None;
        if let Ok(Some(opened)) = history.open_part(part) {
            let table = &opened.table;
            let is_whole = |bytes: &[u8], block| {
                block_in(bytes, table, block).is_some_and(|it| table.check(block, it).is_ok())
            };
            whole = bytes.filter(|bytes| blocks_of(group, table).all(|it| is_whole(bytes, it)));
            history.holdings.lock().note_fetch(rounds_of(group, table, part), whole.is_some());
        }
        let mut remote = history.remote.lock();
        remote.awaited.remove(&(part, group));
        remote.note_ended();
        whole.map(|bytes| remote.groups.put((part, group), Arc::new(bytes))).is_some()
    }

    /// The part to read back from the object store next, after putting it there if need be: a new
    /// one, or the oldest if it should leave the disk. Never one with a round that is not saved, or is unproven.
    pub fn next_to_store(&self) -> Option<PartName> {
        self.next_to_store_past(None)
    }

    /// The same, but the parts up to `put_off` stay as they are for now.
    pub fn next_to_store_past(&self, put_off: Option<PartName>) -> Option<PartName> {
        let (room, saved) = (self.room_for_parts(), self.saved().saved);
        let (unproven, holdings) = (self.history().unproven(), self.history().holdings.lock());
        let is_over = holdings.local().bytes() > room;
        let is_fit = |it: &PartName| {
            it.rounds().end - 1 <= saved
                && !holdings.damaged().contains(it)
                && !unproven.overlaps(&it.rounds())
        };
        let mut fit = holdings.local().from(PartName::before(0)).filter(is_fit);
        fit.find(|it| Some(*it) > put_off && (is_over || !holdings.stored().has(*it)))
    }

    /// None if it is damaged, or no longer on the disk.
    pub fn local_part(&self, part: PartName) -> io::Result<Option<Vec<u8>>> {
        let history = self.history();
        let Some(opened) = history.open_part(part)?.filter(|it| it.file.is_some()) else {
            return Ok(None);
        };
        let blocks =
            (0..opened.table.blocks()).map(|index| history.read_block(part, &opened, index));
        let blocks: Option<Vec<_>> = blocks.collect::<io::Result<_>>()?;
        Ok(blocks.map(|blocks| opened.table.assemble(&blocks)))
    }

    /// Takes what the object store gave back for `part`. False unless that is the very part. Only
    /// here does a part leave the disk.
    pub fn on_read_back(&self, part: PartName, bytes: &[u8]) -> io::Result<bool> {
        let Some(table) = part.table_in(bytes) else { return Ok(false) };
        let (history, room, draft) =
            (self.history(), self.room_for_parts(), "headwater-draft-stored");
        let name = part.with(STORED_SUFFIX);
        // The file's age will be the part's.
        if history.disk.open(&name).and_then(|file| Table::read(&*file, part)).is_err() {
            history.write_whole(draft, &name, &table.encode())?;
        }
        name_owner(&*history.disk, history.head)?;
        history.disk.sync_directory()?;
        // The index could only be made from the store, which may be away by then.
        let is_indexed = covers(&history.indexed(), &part.rounds());
        let mut holdings = history.holdings.lock();
        let stays = holdings.local().bytes() <= room || !is_indexed;
        if holdings.note_stored(part, stays) && !stays {
            drop(holdings);
            history.close_part(part);
            history.discard(&part.to_string());
        }
        Ok(true)
    }

    /// Whether only the object store is left to give the newest rounds of that hole.
    pub fn do_others_lack(&self, hole: &Range<u64>) -> bool {
        self.history().remote.lock().others_lack_before == hole.end
    }

    /// The object store has failed to give these for filling in. With `lacks_them`, it answered.
    pub fn object_store_cannot_give(&self, rounds: Range<u64>, lacks_them: bool) {
        self.history().remote.lock().cannot_give = (rounds, lacks_them);
    }
}
