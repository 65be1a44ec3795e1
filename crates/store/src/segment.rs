//! Reading one segment, through its index file if it has one and from memory if not.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, ops::Range, sync::Arc};

use headwater_format::limits::MAX_CHUNK_BYTES;
use headwater_format::{Round, decode};
use parking_lot::Mutex;

use crate::files::{self, SCRATCH, SegmentId};
use crate::frame::{self, Frame, Kind, Scan};
use crate::index::{Filter, IndexFile, Key, LENGTH_BYTES, Slot, Slots, transfer_check};
use crate::spans::Span;
use crate::{Database, Disk, DiskFile, Record, damaged, is_damage};

/// Enough for the indexes of the default history. Only look-ups open them.
const OPEN_INDEXES: usize = 72;
const OPEN_LOGS: usize = 8;

/// What is known of one segment beyond its [`Span`]. All of it can be had again from the disk.
#[derive(Default)]
pub struct Segment {
    /// Its rounds and certificates, until it has an index file. The log adds to this, so it is
    /// never locked for long.
    frames: Mutex<Option<Frames>>,
    file: Mutex<Option<IndexFile>>,
    /// Of an index file that this process wrote.
    filter: Mutex<Option<Filter>>,
    building: Mutex<Building>,
    trimmed: AtomicBool,
}

#[derive(Default)]
struct Frames {
    rounds: Vec<Frame>,
    certificates: Vec<Frame>,
}

#[derive(Default)]
struct Building {
    slots: Slots,
    /// How many of the segment's rounds `slots` has been through.
    rounds: usize,
    /// The rounds that it has in full: none before the last damaged one.
    whole: Range<u64>,
    has_frames: bool,
}

impl Frames {
    fn push(&mut self, frame: Frame) {
        match frame.kind {
            Kind::Round => self.rounds.push(frame),
            Kind::Certified => self.certificates.push(frame),
            _ => {}
        }
    }

    fn offset_of(&self, kind: Kind, number: u64) -> Option<u32> {
        let frames = if kind == Kind::Round { &self.rounds } else { &self.certificates };
        let index = frames.binary_search_by_key(&number, |frame| frame.number).ok()?;
        Some(frames[index].offset)
    }
}

impl Segment {
    pub fn note(&self, frame: Frame) {
        self.frames.lock().get_or_insert_default().push(frame);
    }

    /// True once in a run.
    pub fn is_untrimmed(&self) -> bool {
        !self.trimmed.swap(true, Ordering::Relaxed)
    }

    pub fn index_bytes(&self) -> Option<u64> {
        self.file.lock().map(IndexFile::bytes)
    }
}

/// A few files kept open. The oldest segment's goes first, as readers favour the newest.
#[derive(Default)]
pub struct OpenFiles(Mutex<BTreeMap<SegmentId, Arc<dyn DiskFile>>>);

impl OpenFiles {
    fn get(
        &self,
        id: SegmentId,
        most: usize,
        open: impl FnOnce() -> io::Result<Arc<dyn DiskFile>>,
    ) -> io::Result<Arc<dyn DiskFile>> {
        let mut files = self.0.lock();
        if let Some(file) = files.get(&id) {
            return Ok(file.clone());
        }
        let file = open()?;
        if files.len() >= most {
            files.pop_first();
        }
        files.insert(id, file.clone());
        Ok(file)
    }

    pub fn keep(&self, wanted: impl Fn(SegmentId) -> bool) {
        self.0.lock().retain(|id, _| wanted(*id));
    }
}

/// One segment, as it was when the reader looked at the log.
pub struct Reader<'a> {
    pub db: &'a Database,
    pub span: Span,
    pub segment: Arc<Segment>,
}

impl Reader<'_> {
    fn disk(&self) -> &dyn Disk {
        &*self.db.shared.disk
    }

    fn log_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        let id = self.span.id;
        self.db.shared.open_logs.get(id, OPEN_LOGS, || self.disk().open(&id.log_name()))
    }

    /// Passes `result` on. If it shows damage, the log first starts after round `number`.
    fn guard<T>(&self, number: u64, result: io::Result<T>) -> io::Result<T> {
        result.map_err(|error| {
            if !is_damage(&error) {
                self.db.note_unread(&self.span);
                return error;
            }
            self.db.forget_through(self.span.id, number);
            damaged(format!("{} is damaged at round {number}: {error}", self.span.id))
        })
    }

    /// A round or a certificate.
    pub fn record(&self, kind: Kind, number: u64) -> io::Result<Option<Record>> {
        let key = Key::Frame(kind, number);
        let offset = loop {
            if let Some(frames) = &*self.segment.frames.lock() {
                break frames.offset_of(kind, number);
            }
            if let Some(slots) = self.find_in_file(key)? {
                break slots.iter().find(|slot| key.matches(slot)).map(|slot| slot.offset);
            }
            let _building = self.segment.building.lock();
            self.load_frames()?;
        };
        match offset {
            Some(offset) => self.read_record(number, offset).map(Some),
            None if kind == Kind::Round => self.guard(number, Err(damaged("it is missing"))),
            None => Ok(None),
        }
    }

    fn read_record(&self, number: u64, offset: u32) -> io::Result<Record> {
        let read = self.log_file().and_then(|file| frame::read(&*file, self.span.id.tag, offset));
        decode(&self.guard(number, read)?.1).map_err(io::Error::other)
    }

    /// Every slot that may be for `key`, among the rounds that still count.
    pub fn find(&self, key: Key) -> io::Result<Vec<Slot>> {
        let mut slots = loop {
            if let Some(slots) = self.find_in_file(key)? {
                break slots;
            }
            let mut building = self.segment.building.lock();
            if self.catch_up(&mut building)? {
                break building.slots.find(key.hash(self.span.id.tag));
            }
        };
        slots.retain(|slot| key.matches(slot) && self.span.rounds.contains(&slot.number));
        Ok(slots)
    }

    /// The bytes of the transfer that `slot` has for `key`. After a collision, another's or none.
    pub fn transfer(&self, slot: &Slot, key: Key) -> io::Result<Vec<u8>> {
        if slot.is_in_packed_round() {
            let cached = self.db.cached_round(self.span.id, slot.number);
            let round = cached.map_or_else(|| self.read_and_keep(slot.number), Ok)?;
            return Ok(key.find_in(&round, slot.skip_reason()?).unwrap_or_default().to_vec());
        }
        let read = || {
            let (file, mut prefix) = (self.log_file()?, [0; LENGTH_BYTES]);
            file.read_at(slot.offset.into(), &mut prefix)?;
            let length = (u32::from_le_bytes(prefix) as usize).min(MAX_CHUNK_BYTES);
            let bytes = file.read_vec(u64::from(slot.offset) + LENGTH_BYTES as u64, length)?;
            let is_whole = transfer_check(self.span.id.tag, &bytes) == slot.check;
            if is_whole { Ok(bytes) } else { Err(damaged("a transfer fails its checksum")) }
        };
        self.guard(slot.number, read())
    }

    /// Resends come in their first order, so the next look-up likely needs this round too.
    fn read_and_keep(&self, number: u64) -> io::Result<Arc<Round>> {
        let Some(Record::Round(round)) = self.record(Kind::Round, number)? else {
            return Err(damaged("it is no round"));
        };
        self.db.keep_last_read(self.span.id, &round);
        Ok(round)
    }

    fn index_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        let id = self.span.id;
        self.db.shared.open_indexes.get(id, OPEN_INDEXES, || self.disk().open(&id.index_name()))
    }

    /// None if there is no usable index file. One that fails a read is left for upkeep to replace.
    fn find_in_file(&self, key: Key) -> io::Result<Option<Vec<Slot>>> {
        let Some(index) = *self.segment.file.lock() else { return Ok(None) };
        let hash = key.hash(self.span.id.tag);
        if self.segment.filter.lock().as_ref().is_some_and(|filter| filter.lacks(hash)) {
            return Ok(Some(Vec::new()));
        }
        match self.index_file().and_then(|file| index.find(&*file, hash)) {
            Err(_) => {
                let _building = self.segment.building.lock();
                self.scan()?;
                *self.segment.file.lock() = None;
                self.db.ask_for_upkeep();
                Ok(None)
            }
            Ok(slots) => Ok(Some(slots)),
        }
    }

    /// The span as it is now, which may have fewer rounds, or more.
    fn current_span(&self) -> io::Result<Span> {
        let pruned = || damaged(format!("{} was pruned during a read", self.span.id));
        self.db.span(self.span.id).ok_or_else(pruned)
    }

    /// Cuts the log so that it needs none of this segment's rounds outside `whole`. An index
    /// with a hole would pass for proof that a transfer was never saved.
    fn require(&self, whole: &Range<u64>) -> io::Result<()> {
        let needed = self.current_span()?.rounds;
        if !needed.is_empty() && (whole.start > needed.start || whole.end < needed.end) {
            let first = if whole.end < needed.end { needed.end } else { whole.start };
            self.db.forget_through(self.span.id, first.min(needed.end) - 1);
        }
        Ok(())
    }

    /// Makes sure of an index file or a list of frames. The caller has locked `building`.
    fn load_frames(&self) -> io::Result<()> {
        if self.segment.frames.lock().is_some() || self.segment.file.lock().is_some() {
            return Ok(());
        }
        let opened = self.disk().open(&self.span.id.index_name());
        match opened.and_then(|file| IndexFile::open(&*file, &self.span)) {
            Ok((index, whole)) => {
                self.require(&whole)?;
                *self.segment.file.lock() = Some(index);
                Ok(())
            }
            Err(_) => self.scan(),
        }
    }

    /// Lists the frames of a segment that the log has left.
    fn scan(&self) -> io::Result<()> {
        let span = self.current_span()?;
        let scanned =
            self.log_file().and_then(|file| Scan::of_start(&*file, span.id.tag, span.bytes.end));
        let found = match scanned.and_then(|it| it.unreadable.map_or(Ok(it.frames), Err)) {
            Err(error) if is_damage(&error) => Vec::new(),
            other => other.inspect_err(|_| self.db.note_unread(&span))?,
        };
        let (mut frames, mut whole) = (Frames::default(), 0..0);
        for frame in found.into_iter().filter(|frame| span.bytes.contains(&frame.offset)) {
            frames.push(frame);
            if frame.kind == Kind::Round && span.rounds.contains(&frame.number) {
                extend(&mut whole, frame.number);
            }
        }
        self.require(&whole)?;
        *self.segment.frames.lock() = Some(frames);
        Ok(())
    }

    /// Indexes, in memory, the rounds logged since last time. False if an index file has them all.
    fn catch_up(&self, building: &mut Building) -> io::Result<bool> {
        self.load_frames()?;
        let fresh = match &*self.segment.frames.lock() {
            Some(frames) => frames.rounds.get(building.rounds..).unwrap_or_default().to_vec(),
            None => return Ok(false),
        };
        for frame in fresh {
            let record = match self.db.cached_round(self.span.id, frame.number) {
                Some(round) => Ok(Record::Round(round)),
                None => self.read_record(frame.number, frame.offset),
            };
            match record {
                Ok(Record::Round(round)) => {
                    building.slots.add_transfers(self.span.id.tag, &frame, &round);
                    extend(&mut building.whole, frame.number);
                }
                // The log now starts after this round, unless the whole segment has left it.
                Err(error) if is_damage(&error) => _ = self.current_span()?,
                other => drop(other?),
            }
            building.rounds += 1;
        }
        Ok(true)
    }

    pub fn index_in_memory(&self) -> io::Result<()> {
        self.catch_up(&mut self.segment.building.lock()).map(drop)
    }

    /// Writes the index file of a segment that the log has left, and frees the one in memory.
    pub fn write_index(&self) -> io::Result<()> {
        let mut building = self.segment.building.lock();
        if !self.catch_up(&mut building)? {
            return Ok(());
        }
        if let Some(frames) = self.segment.frames.lock().as_ref().filter(|_| !building.has_frames) {
            let all = frames.rounds.iter().chain(&frames.certificates);
            all.for_each(|frame| building.slots.add_frame(self.span.id.tag, frame));
        }
        building.has_frames = true;
        let whole = building.whole.clone();
        let (bytes, filter) = (building.slots.encode(&self.span, whole), building.slots.filter());
        drop(building);

        let mut scratch = self.db.scratch_for_index()?;
        scratch.append(&bytes)?;
        scratch.sync()?;
        if scratch.file.size()? > 2 * bytes.len() as u64 {
            files::shrink_in_steps(&*scratch.file, bytes.len() as u64)?;
        }
        self.disk().rename(SCRATCH, &self.span.id.index_name())?;
        let (index, _) = IndexFile::open(&*scratch.file, &self.span)?;

        let mut building = self.segment.building.lock();
        self.db.shared.open_indexes.keep(|id| id != self.span.id);
        *self.segment.filter.lock() = Some(filter);
        *self.segment.file.lock() = Some(index);
        *self.segment.frames.lock() = None;
        *building = Building::default();
        Ok(())
    }
}

/// Adds `number` to a run of consecutive numbers, or starts a new run with it.
fn extend(run: &mut Range<u64>, number: u64) {
    *run = if run.end == number { run.start } else { number }..number + 1;
}
