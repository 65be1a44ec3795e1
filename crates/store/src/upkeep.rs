//! Background work: the next segment, index files, and pruning.

mod spares;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, atomic::Ordering};

use headwater_mutants::mutant;

pub(crate) use self::spares::NewSegment;
use self::spares::Unfinished;
use crate::database::Catalog;
use crate::files::{self, SCRATCH, STEP_BYTES, SegmentId, SteppedFile};
use crate::spans::Span;
use crate::traffic::Traffic;
use crate::{Database, Disk, DiskFile, is_damage};

/// Pruned segments are kept for reuse, as far as the limit has room, and at least this many.
const LEAST_KEPT_FREE: u64 = 2;
/// A busy log has one step of its trash freed whenever it has grown by one part in so many of a segment.
const FREEING_SHARE: u64 = 32;
/// The most that background work leaves unsynced, under the heaviest traffic.
const LARGEST_STEP_BYTES: usize = 1 << 20;

/// The size of the log and its indexes. Above the limit, nothing more could be pruned.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    pub bytes: u64,
    pub limit_bytes: u64,
}

/// The segment files, whatever they hold.
pub(crate) struct Stock {
    /// Each one that the log may have written to, and that upkeep has not yet taken.
    used: BTreeSet<SegmentId>,
    /// The sticky facts would be rebuilt from these, so they stay.
    pinned: Vec<SegmentId>,
    /// Never reused or cut, but set aside.
    pub kept: BTreeSet<SegmentId>,
    /// Those of them that no file says so of yet.
    pub unmarked: Vec<SegmentId>,
    /// The one that the log has taken last, in this run.
    active: Option<SegmentId>,
    spare: Option<NewSegment>,
    /// As of the last upkeep.
    has_room: bool,
    /// One that the log has left. Closing it could wait for the disk.
    left: Option<Arc<dyn DiskFile>>,
    unfinished: Option<Unfinished>,
    /// How much the active segment is meant to hold.
    active_bytes: u64,
    next_sequence: u64,
    /// Of the segment before the active one.
    traffic: Traffic,
    /// The last checkpoint that freed segments, and how many. The log needs about as many until the next.
    last_cut: (u64, u64),
    /// By checkpoint, how much of the log led up to it from the one before. The newest three.
    stretches: BTreeMap<u64, u64>,
    /// As the last upkeep found them, unless it failed: the checkpoint and the log's first round, and
    /// how much had been appended.
    last_upkeep: Option<((u64, u64), u64)>,
    /// While there may be trash: how much must have been appended before more of it is freed.
    frees_at: Option<u64>,
}

impl Stock {
    /// `pinned` is newest first.
    pub fn new(ids: &[SegmentId], pinned: Vec<SegmentId>, kept: BTreeSet<SegmentId>) -> Self {
        Self {
            used: ids.iter().copied().collect(),
            pinned,
            kept,
            unmarked: Vec::new(),
            active: None,
            spare: None,
            has_room: false,
            left: None,
            unfinished: None,
            active_bytes: 0,
            next_sequence: ids.last().map_or(1, |last| last.sequence + 1),
            traffic: Traffic::default(),
            last_cut: (0, 0),
            stretches: BTreeMap::new(),
            last_upkeep: None,
            frees_at: None,
        }
    }

    /// The one before stays too, in case this opening rots.
    pub fn opened(&mut self, id: SegmentId) {
        self.pinned.truncate(1);
        self.pinned.insert(0, id);
    }

    /// The usual length of the log between two checkpoints, which one burst does not move.
    fn usual_stretch(&mut self, checkpoint: u64, bytes: u64) -> Option<u64> {
        if bytes > 0 {
            self.stretches.entry(checkpoint).or_insert(bytes);
        }
        if self.stretches.len() > 3 {
            self.stretches.pop_first();
        }
        let mut lengths: Vec<_> = self.stretches.values().copied().collect();
        lengths.sort_unstable();
        lengths.get(lengths.len().checked_sub(1)? / 2).copied()
    }

    fn is_pinned(&self, id: SegmentId) -> bool {
        self.pinned.contains(&id) || self.active == Some(id)
    }
}

impl Catalog {
    fn span_bytes(&self, span: &Span) -> u64 {
        let index = self.segments.get(&span.id).and_then(|segment| segment.index_bytes());
        u64::from(span.bytes.end) + index.unwrap_or(0)
    }

    fn log_bytes(&self) -> u64 {
        self.logged.spans.iter().map(|span| self.span_bytes(span)).sum()
    }

    /// As if the rounds of one segment were all of a size.
    fn bytes_of(&self, rounds: Range<u64>) -> u64 {
        let share = |span: &Span| {
            let Range { start, end } = span.rounds;
            let shared = end.min(rounds.end).saturating_sub(start.max(rounds.start));
            self.span_bytes(span) * shared / end.saturating_sub(start).max(1)
        };
        self.logged.spans.iter().map(share).sum()
    }

    fn free_segments(&self) -> Vec<SegmentId> {
        let unkept = self.stock.used.difference(&self.stock.kept);
        unkept.copied().filter(|id| !self.refers_to(*id)).collect()
    }

    fn refers_to(&self, id: SegmentId) -> bool {
        let spans = &self.logged.spans;
        self.stock.is_pinned(id) || spans.binary_search_by_key(&id, |span| span.id).is_ok()
    }
}

impl Database {
    /// Whether the store has changed in a way that calls for [`Database::upkeep`]. Call that also
    /// when the certified checkpoint moves, which the store cannot know.
    pub fn needs_upkeep(&self) -> bool {
        self.shared.upkeep_due.load(Ordering::Relaxed)
    }

    pub(crate) fn ask_for_upkeep(&self) {
        self.shared.upkeep_due.store(true, Ordering::Relaxed);
    }

    /// Never cuts rounds that history lacks, nor any above `checkpoint`, the certified one, nor that
    /// checkpoint. The log works without this, only slower and without bound. Run it off the log's
    /// thread.
    pub fn upkeep(&self, checkpoint: u64) -> io::Result<Usage> {
        let _alone = self.shared.upkeeping.lock();
        let was_due = self.shared.upkeep_due.swap(false, Ordering::Relaxed);
        // One that a settlement has undone is no way to the final state.
        let checkpoint = self.final_base().map_or(checkpoint, |base| base.min(checkpoint));
        self.prune(checkpoint);
        let (ends, appended) = ((checkpoint, self.rounds().start), self.appended_bytes());
        let last = self.catalog().stock.last_upkeep.take();
        // Looking for waste lists the folder, which a log that has only grown is spared.
        let is_busy = last.is_some_and(|last| last.1 < appended);
        let sweeps = was_due || !is_busy || last.is_some_and(|last| last.0 != ends);
        // Each step runs even if one before it failed: on a full disk, the later ones make room.
        let steps = [
            self.prepare_spare(),
            if sweeps { self.prune_checkpoints(checkpoint) } else { Ok(()) },
            self.shared.stand_ins.prune(&*self.shared.disk, checkpoint),
            if sweeps { self.remove_unused() } else { Ok(()) },
            self.free_trash(is_busy),
            self.index_segments(),
            self.set_kept_aside(),
            self.index_skipped(),
        ];
        steps.into_iter().collect::<io::Result<()>>()?;
        self.catalog().stock.last_upkeep = Some((ends, appended));
        self.prune(checkpoint);
        Ok(Usage { bytes: self.log_bytes(), limit_bytes: self.shared.config.history_bytes })
    }

    /// With its indexes, and without spare segments.
    pub fn log_bytes(&self) -> u64 {
        self.catalog().log_bytes()
    }

    pub(crate) fn is_traffic_heavy(&self) -> bool {
        self.catalog().stock.traffic.is_heavy()
    }

    /// A file for background work.
    pub(crate) fn create_stepped(&self, disk: &dyn Disk, name: &str) -> io::Result<SteppedFile> {
        Ok(SteppedFile::new(disk.create(name)?, self.step_bytes()))
    }

    /// The index of a segment that was cut, to be overwritten, or else a new file. Members cut at the
    /// same checkpoint, and freeing all those indexes then would hold up their logs.
    pub(crate) fn scratch_for_index(&self) -> io::Result<SteppedFile> {
        let disk = &*self.shared.disk;
        let file = match self.stale_indexes()?.first() {
            Some(old) if disk.rename(old, SCRATCH).is_ok() => {
                files::open_to_overwrite(disk, SCRATCH)
            }
            _ => disk.create(SCRATCH),
        };
        Ok(SteppedFile::new(file?, self.step_bytes()))
    }

    /// Oldest first.
    fn stale_indexes(&self) -> io::Result<Vec<String>> {
        let live =
            BTreeSet::from_iter(self.catalog().logged.spans.iter().map(|it| it.id.index_name()));
        let stale = |name: &String| files::is_numbered(name, "index-") && !live.contains(name);
        Ok(self.shared.disk.list()?.into_iter().filter(stale).collect())
    }

    /// Background writes are in proportion to the log's own, which may wait behind them.
    pub(crate) fn step_bytes(&self) -> usize {
        let write_bytes = self.catalog().stock.traffic.write_bytes() as usize;
        (2 * write_bytes).next_power_of_two().clamp(STEP_BYTES / 2, LARGEST_STEP_BYTES)
    }

    /// What the limit leaves for parts that the object store has too.
    pub(crate) fn room_for_parts(&self) -> u64 {
        let index_bytes = self.history().index_bytes().min(self.room_for_index().unwrap_or(0));
        let (config, catalog) = (&self.shared.config, self.catalog());
        let spare_bytes =
            (catalog.free_segments().len() as u64 + 2) * config.largest_segment_bytes();
        config.history_bytes.saturating_sub(catalog.log_bytes() + spare_bytes + index_bytes)
    }

    fn prune(&self, checkpoint: u64) {
        let segment_bytes = self.shared.config.largest_segment_bytes();
        // Leaves room for what the log writes before the next upkeep.
        let limit = self.shared.config.history_bytes.saturating_sub(2 * segment_bytes);
        // The way back if the certified checkpoint rots. Skipped transfers are found that long, too.
        let older = self.checkpoints().into_iter().map(|older| older.number);
        let fallback = older.filter(|number| *number < checkpoint).max().unwrap_or(0);
        let logged = self.catalog().logged.clone();
        let first = logged.rounds.start;
        // Damage has cut off the rounds below that.
        let cut_off = logged.spans.iter().take_while(|span| span.rounds.start < first).count();
        self.keep_needed(&logged.spans[..cut_off], first, checkpoint);
        let covered_end = self.history_covers_until(first);
        let mut catalog = self.catalog();
        if catalog.logged.rounds.start != first {
            return;
        }
        // A burst takes the room of that way back, and does not come on top of it.
        let stretch = catalog.bytes_of(fallback + 1..checkpoint.saturating_add(1));
        let usual = catalog.stock.usual_stretch(checkpoint, stretch);
        let usual = usual.filter(|_| !mutant("keep-the-way-back-in-a-burst"));
        let target = usual.map_or(limit, |it| limit.min(2 * it.max(segment_bytes) + segment_bytes));
        let (mut bytes, mut count) = (catalog.log_bytes(), 0);
        // The newest may still grow.
        for span in catalog.logged.spans.split_last().map_or(&[][..], |(_, older)| older) {
            let end = span.rounds.end.max(span.certificates.end);
            let is_forgotten = end <= catalog.logged.rounds.start;
            let last_to_go = if bytes > target { checkpoint } else { fallback };
            let may_go = end <= covered_end.min(last_to_go.saturating_add(1));
            if !is_forgotten && !may_go {
                break;
            }
            bytes -= catalog.span_bytes(span).min(bytes);
            count += 1;
        }
        catalog.logged.drop_spans(count);
        if count > 0 {
            let (by, freed) = catalog.stock.last_cut;
            let earlier = if by == checkpoint { freed } else { 0 };
            catalog.stock.last_cut = (checkpoint, earlier + count as u64);
        }
    }

    fn index_segments(&self) -> io::Result<()> {
        let mut catalog = self.catalog();
        let (active, spans) = (catalog.stock.active, catalog.logged.spans.clone());
        // The newest may still grow: also when the log has taken the next, but not yet opened it.
        let left = &spans[..spans.len().saturating_sub(active.is_some().into())];
        let readers: Vec<_> =
            left.iter().map(|span| self.reader(&mut catalog, span.clone())).collect();
        let growing = spans.last().filter(|span| Some(span.id) == active);
        let growing = growing.map(|span| self.reader(&mut catalog, span.clone()));
        drop(catalog);
        let unindexed = readers.iter().filter(|reader| reader.segment.index_bytes().is_none());
        // The growing one's rounds are still in memory now.
        let work = unindexed.map(|it| (it, false)).chain(growing.iter().map(|it| (it, true)));
        for (reader, is_growing) in work.filter(|(it, _)| !self.is_unread(it.span.id)) {
            match if is_growing { reader.index_in_memory() } else { reader.write_index() } {
                // The log is shorter now, and the next upkeep goes on from there.
                Err(error) if is_damage(&error) => self.ask_for_upkeep(),
                Err(_) if self.is_unread(reader.span.id) => {}
                other => other?,
            }
        }
        for reader in readers.iter().filter(|it| !self.is_unread(it.span.id)) {
            let stays = |stock: &Stock, id| stock.is_pinned(id) || stock.kept.contains(&id);
            if !stays(&self.catalog().stock, reader.span.id) && reader.segment.is_untrimmed() {
                files::ignore_missing(self.trim(&reader.span))?;
            }
        }
        Ok(())
    }

    /// A restart leaves a segment mostly empty.
    fn trim(&self, span: &Span) -> io::Result<()> {
        let (disk, name) = (&self.shared.disk, span.id.log_name());
        let (file, end) = (disk.open(&name)?, span.bytes.end.into());
        let is_worth_it = file.size()? > 2 * end && !disk.is_linked(&name)?;
        if is_worth_it { files::shrink_in_steps(&*file, end) } else { Ok(()) }
    }

    fn index_skipped(&self) -> io::Result<()> {
        if self.shared.skipped.tidy()? {
            self.ask_for_upkeep();
        }
        Ok(())
    }

    fn set_kept_aside(&self) -> io::Result<()> {
        let kept = self.catalog().stock.kept.clone();
        for id in kept.into_iter().filter(|id| !self.catalog().refers_to(*id)) {
            self.set_segment_aside(id)?;
            let stock = &mut self.catalog().stock;
            stock.used.remove(&id);
            stock.kept.remove(&id);
            stock.unmarked.retain(|it| *it != id);
        }
        Ok(())
    }

    fn remove_unused(&self) -> io::Result<()> {
        let (disk, config) = (&*self.shared.disk, &self.shared.config);
        // One append can make a segment any size, and reuse would keep it so.
        let mut swollen = self.catalog().free_segments();
        let bytes_of = |id: &SegmentId| disk.open(&id.log_name()).and_then(|file| file.size());
        swollen.retain(|id| bytes_of(id).is_ok_and(|it| it > 2 * config.largest_segment_bytes()));
        let mut catalog = self.catalog();
        let live: BTreeSet<_> = catalog.logged.spans.iter().map(|span| span.id).collect();
        let dropped: Vec<_> = catalog.segments.extract_if(.., |id, _| !live.contains(id)).collect();
        let last_read = catalog.last_read.take();
        let mut free = catalog.free_segments();
        let room = config.history_bytes.saturating_sub(catalog.log_bytes());
        let kept = catalog
            .stock
            .last_cut
            .1
            .min(room / config.largest_segment_bytes())
            .max(LEAST_KEPT_FREE);
        let swollen: Vec<_> = free.extract_if(.., |id| swollen.contains(id)).collect();
        free.truncate(free.len().saturating_sub(kept as usize));
        free.extend(swollen);
        free.iter().for_each(|id| _ = catalog.stock.used.remove(id));
        drop(catalog);
        drop((dropped, last_read));

        self.shared.open_logs.keep(|id| live.contains(&id));
        self.shared.open_indexes.keep(|id| live.contains(&id));
        let mut names = self.stale_indexes()?;
        names.truncate(names.len().saturating_sub(kept as usize));
        for name in free.into_iter().map(SegmentId::log_name).chain(names) {
            files::trash(disk, &name)?;
        }
        self.catalog().stock.frees_at.get_or_insert(0);
        Ok(())
    }

    /// Members cut at the same checkpoint, and a disk that frees all that at once holds up their logs.
    /// So beside light traffic this takes a step now and then, unless the room is needed.
    fn free_trash(&self, is_busy: bool) -> io::Result<()> {
        let (disk, appended) = (&*self.shared.disk, self.appended_bytes());
        let Stock { frees_at: Some(due), has_room, traffic, .. } = self.catalog().stock else {
            return Ok(());
        };
        let is_paced = is_busy && has_room && !traffic.is_heavy() && !mutant("free-all-at-once");
        if is_paced && appended < due {
            return Ok(());
        }
        let frees_at = if !is_paced {
            files::empty_trash(disk).map(|()| None)?
        } else if let Some(name) = disk.list()?.iter().find(|name| files::is_trash(name)) {
            files::shrink_or_remove(disk, name)?;
            Some(appended + self.shared.config.largest_segment_bytes() / FREEING_SHARE)
        } else {
            None
        };
        self.catalog().stock.frees_at = frees_at;
        Ok(())
    }
}
