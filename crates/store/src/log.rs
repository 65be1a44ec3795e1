//! The writer: one write and one sync for each group of records.

use std::collections::VecDeque;
use std::{fs::File, io, sync::Arc};

use borsh::BorshSerialize;
use headwater_format::{HeadId, encode, encoded_len};
use headwater_mutants::mutant;

use crate::files::{FORMAT_VERSION, SegmentId};
use crate::frame::{BLOCK_BYTES, Borrowing, Frame, HEADER_BYTES, Kind};
use crate::recover::Groundwork;
use crate::skipped::Carried;
use crate::spans::Opening;
use crate::{Aligned, Chosen, Database, DiskFile, Record, Skipped, Summary, Vouched, misuse, rest};

/// A buffer that grew past this is freed once appends are small again.
const KEPT_BUFFER_BYTES: usize = 1 << 20;

/// Smaller writes pass the system's cache. Larger ones stay in it, as readers then fall behind what the
/// store keeps in memory.
const DIRECT_BYTES: usize = 256 << 10;
/// Under heavy traffic, the full segments that the system is left to cache.
const SEGMENTS_IN_MEMORY: usize = 2;
/// Copies of the skipped transfers take at most one part in so many of the log.
const CARRIED_SHARE: u64 = 16;

pub struct Log {
    db: Database,
    head: HeadId,
    /// As of the durable records.
    facts: Summary,
    /// As of the staged ones, like the next two.
    skipped: Skipped,
    carried: Option<Carried>,
    next_round: u64,
    certified: u64,
    /// None at first and after an error: nothing is written after a tail where torn frames may lie.
    writer: Option<Writer>,
    /// The newest full segments, while traffic is heavy.
    cached: VecDeque<Arc<dyn DiskFile>>,
    /// What the start could not write.
    groundwork: Option<Groundwork>,
    /// The records of appends that have failed.
    unwritten: Vec<Record>,
}

/// All that is left of an append. See [`Log::begin_append`].
pub struct DurableWrite {
    pub file: Arc<File>,
    pub offset: u64,
    pub blocks: Aligned,
}

struct Writer {
    id: SegmentId,
    file: Arc<dyn DiskFile>,
    capacity: u64,
    /// The segment's newest such record, and its frame's offset.
    chosen: Option<(Arc<Chosen>, u32)>,
    has_records: bool,
    syncs: u32,
    synced: u32,
    /// The segment's bytes from the start of the block that `synced` is in.
    buffer: Vec<u8>,
    staged: Vec<(Frame, Option<Record>)>,
}

impl Log {
    pub(crate) fn new(
        db: Database,
        head: HeadId,
        facts: Summary,
        carried: Option<Carried>,
        groundwork: Option<Groundwork>,
    ) -> Self {
        let (writer, cached, unwritten, skipped) = Default::default();
        facts.settled.iter().for_each(|last| _ = db.shared.last.set(last.clone()));
        let (next_round, certified) = (0, 0);
        let mut log = Self {
            db,
            head,
            facts,
            skipped,
            carried,
            next_round,
            certified,
            writer,
            cached,
            groundwork,
            unwritten,
        };
        log.go_back_to_durable();
        log
    }

    /// On success the records are durable, and visible in the [`Database`]. A crash keeps a prefix
    /// of them. After an error the log keeps them, and the next call writes them before its own.
    ///
    /// They then go to a fresh segment, as nobody knows what a failed write or sync has left.
    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        self.stage_all(records)?;
        self.flush().inspect_err(|_| self.keep_unwritten([].iter()))
    }

    /// Whether appending these takes one small write, and nothing else that could wait for the disk.
    pub fn is_one_write(&self, records: &[Record]) -> bool {
        let Some(writer) = &self.writer else { return false };
        let mut next_round = self.next_round;
        let is_plain = |record: &Record| match record {
            Record::Round(round) => {
                next_round += 1;
                round.header.number == next_round - 1
            }
            Record::Rebase(_)
            | Record::Rewind(_)
            | Record::Undo(_)
            | Record::Skipped { .. }
            | Record::Vouched(_) => false,
            _ => true,
        };
        let bytes = records.iter().map(frame_bytes).sum::<u64>();
        (1..DIRECT_BYTES as u64).contains(&bytes)
            && writer.end() + bytes <= writer.capacity
            && records.iter().all(is_plain)
            && writer.file.durable_handle().is_some()
    }

    /// For records that are [one write](Self::is_one_write), which the caller is to make, and then to
    /// call [`Self::end_append`]. If this gives none, the log keeps them for [`Self::append`].
    pub fn begin_append(&mut self, records: &[Record]) -> Option<DurableWrite> {
        self.stage_all(records).ok()?;
        let writer = self.writer.as_ref()?;
        let (offset, blocks) = (writer.buffer_offset(), Aligned::padded(&writer.buffer));
        Some(DurableWrite { file: writer.file.durable_handle()?, offset, blocks })
    }

    /// Takes the result of that write, and passes it on. It means what [`Self::append`]'s does.
    pub fn end_append(&mut self, written: io::Result<()>) -> io::Result<()> {
        written.map(|()| self.on_synced()).inspect_err(|_| self.keep_unwritten([].iter()))
    }

    fn stage_all(&mut self, records: &[Record]) -> io::Result<()> {
        let earlier = std::mem::take(&mut self.unwritten);
        let mut unstaged = earlier.iter().chain(records).peekable();
        let mut stage = || {
            if let Some(groundwork) = &self.groundwork {
                groundwork.lay(&self.db, self.head)?;
                self.groundwork = None;
            }
            while let Some(record) = unstaged.peek() {
                self.stage(record)?;
                unstaged.next();
            }
            Ok(())
        };
        stage().inspect_err(|_| self.keep_unwritten(unstaged))
    }

    fn keep_unwritten<'a>(&mut self, unstaged: impl Iterator<Item = &'a Record>) {
        let staged = self.writer.take().into_iter().flat_map(|writer| writer.staged);
        self.unwritten = staged.filter_map(|it| it.1).chain(unstaged.cloned()).collect();
        self.go_back_to_durable();
    }

    fn go_back_to_durable(&mut self) {
        let logged = &self.db.catalog().logged;
        (self.next_round, self.certified) = (logged.rounds.end, logged.certified);
        self.skipped = self.facts.skipped.clone();
    }

    /// Writes a closing frame, without which damage in the last append would pass for a crash. Call
    /// it when no append has followed. An error costs no record.
    pub fn write_closing_frame(&mut self) -> io::Result<()> {
        let written = self.writer.as_mut().map_or(Ok(()), Writer::write_closing_frame);
        written.inspect_err(|_| self.writer = None)
    }

    /// Says the same durably, and in another file. Call it when no append is expected soon.
    pub fn note_rest(&mut self) -> io::Result<()> {
        let place = self.writer.as_ref().map(|writer| (writer.id, writer.synced));
        place.map_or(Ok(()), |place| rest::note(&*self.db.shared.disk, place))
    }

    /// After an error the record is not among the staged ones.
    fn stage(&mut self, record: &Record) -> io::Result<()> {
        let (kind, number) = self.classify(record)?;
        if let Record::Settled(last) = record {
            let _ = self.db.shared.last.set(last.clone());
        }
        let goes_back = matches!(kind, Kind::Rebase | Kind::Rewind)
            || (kind == Kind::Round && number < self.next_round);
        if kind == Kind::Rebase {
            // This may be the last copy of the rounds that it drops.
            self.flush()?;
            self.db.revive_final_rounds();
            self.db.flush_history()?;
            let spans = self.db.catalog().logged.spans.clone();
            self.db.keep_needed(&spans, self.db.rounds_to_copy().end, number);
        }
        let bytes = frame_bytes(record);
        let stays = |writer: &Writer| {
            // A round that borrows adds little here, and would be written whole in the next segment.
            let fits =
                writer.end() + bytes <= writer.capacity || writer.lender_for(record).is_some();
            !writer.has_records || (!goes_back && fits)
        };
        let writer = match self.writer.take_if(|writer| stays(writer)) {
            Some(writer) => writer,
            None => self.next_segment()?,
        };
        let writer = self.writer.insert(writer);
        let frame = writer.put_record(kind, number, record)?;
        if let Record::Skipped { replaces, transfers } = record {
            let carried = self.skipped.clone();
            if *replaces {
                self.skipped = transfers.clone()
            } else {
                self.skipped.add(transfers)
            }
            if self.db.shared.skipped.keep(&carried, transfers, &self.skipped)? {
                self.db.ask_for_upkeep();
            }
        }
        writer.staged.push((frame, Some(record.clone())));
        writer.has_records = true;
        match kind {
            Kind::Round => self.next_round = number + 1,
            Kind::Rewind => {
                (self.next_round, self.certified) = (number + 1, self.certified.min(number))
            }
            Kind::Certified => self.certified = number,
            Kind::Rebase => (self.next_round, self.certified) = (number + 1, 0),
            Kind::Opening | Kind::Fact | Kind::Synced => {}
        }
        Ok(())
    }

    fn classify(&self, record: &Record) -> io::Result<(Kind, u64)> {
        let (certified, next) = (self.certified, self.next_round);
        match record {
            Record::Round(round) => match round.header.number {
                number if number > certified && number <= next => Ok((Kind::Round, number)),
                number => Err(misuse(format!(
                    "cannot log round {number}: {certified} is certified, and {next} is next"
                ))),
            },
            Record::Certified(certificate) => match certificate.number() {
                number if number <= certified => Ok((Kind::Fact, 0)),
                number if number < next => Ok((Kind::Certified, number)),
                number => Err(misuse(format!("cannot log certificate {number} before its round"))),
            },
            Record::Rebase(base) if *base < u64::MAX / 2 => Ok((Kind::Rebase, *base)),
            Record::Rebase(base) => Err(misuse(format!("no head reaches round {base}"))),
            Record::Rewind(last) if (certified..next).contains(last) => Ok((Kind::Rewind, *last)),
            Record::Undo(last) if *last < next => Ok((Kind::Rewind, *last)),
            Record::Rewind(last) | Record::Undo(last) => Err(misuse(format!(
                "cannot go back to round {last}: {certified} is certified, and {next} is next"
            ))),
            _ => Ok((Kind::Fact, 0)),
        }
    }

    fn next_segment(&mut self) -> io::Result<Writer> {
        self.flush()?;
        let (filled, writes) = self.writer.as_ref().map_or((0, 0), |old| (old.synced, old.syncs));
        let (id, file, capacity) = self.db.take_segment(filled, writes)?;
        self.uncache_old_segment();
        // Opens it now, on a thread that may wait.
        file.durable_handle();
        let (buffer, staged) = (Vec::new(), Vec::new());
        let mut writer = Writer {
            id,
            file,
            capacity,
            chosen: None,
            has_records: false,
            syncs: 0,
            synced: 0,
            buffer,
            staged,
        };
        let logged = self.db.catalog().logged.clone();
        self.db.mark_kept()?;
        let (mut facts, carried) = (self.facts.clone(), self.carry_in_file(id)?);
        if carried.is_some() {
            facts.skipped = Skipped::default();
        }
        let opening = Opening { version: FORMAT_VERSION, head: self.head, facts, logged, carried };
        let frame = writer.put(Kind::Opening, 0, &opening)?;
        writer.staged.push((frame, None));
        // Many pending transfers must not make every append open a segment and copy them again.
        writer.capacity = capacity.max(2 * writer.end());
        Ok(writer)
    }

    /// The file that segment `id` is to name. None if it has room for the skipped transfers itself.
    fn carry_in_file(&mut self, id: SegmentId) -> io::Result<Option<SegmentId>> {
        let (shared, transfers) = (&self.db.shared, self.facts.skipped.clone());
        if encoded_len(&transfers) as u64 <= shared.config.largest_segment_bytes() / CARRIED_SHARE {
            return Ok(None);
        }
        if self.carried.as_ref().is_none_or(|old| old.transfers != transfers) {
            let new = Carried { id, transfers };
            new.write(&*shared.disk, self.carried.as_ref().map(|old| old.id))?;
            self.carried = Some(new);
        }
        Ok(self.carried.as_ref().map(|carried| carried.id))
    }

    /// The new segment then goes into an old one's memory, which costs far less than fresh memory.
    fn uncache_old_segment(&mut self) {
        if !self.db.is_traffic_heavy() {
            return self.cached.clear();
        }
        self.cached.extend(self.writer.as_ref().map(|full| full.file.clone()));
        if self.cached.len() > SEGMENTS_IN_MEMORY {
            self.cached.pop_front().inspect(|old| old.uncache());
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(writer) = self.writer.as_mut().filter(|writer| !writer.staged.is_empty()) else {
            return Ok(());
        };
        writer.write()?;
        if !mutant("no-log-sync") {
            writer.file.sync()?;
        }
        self.on_synced();
        Ok(())
    }

    fn on_synced(&mut self) {
        let writer = self.writer.as_mut().expect("it has just been written");
        writer.on_synced();
        for record in writer.staged.iter().filter_map(|(_, record)| record.as_ref()) {
            self.facts.apply(record);
            if *record == Record::Vouched(Vouched::Through(0))
                && self.facts.best.as_ref().is_none_or(|best| best.number() == 0)
            {
                // If this fails, the status asks the operator for the marker.
                let _ = self.db.mark_as_first();
            }
        }
        self.db.publish(writer.id, writer.staged.drain(..), &self.facts.first);
    }
}

fn frame_bytes(record: &Record) -> u64 {
    (HEADER_BYTES + encoded_len(record)) as u64
}

impl Writer {
    fn buffer_offset(&self) -> u64 {
        (self.synced as usize / BLOCK_BYTES * BLOCK_BYTES) as u64
    }

    fn end(&self) -> u64 {
        self.buffer_offset() + self.buffer.len() as u64
    }

    fn lender_for(&self, record: &Record) -> Option<u32> {
        let (Record::Round(round), (chosen, offset)) = (record, self.chosen.as_ref()?) else {
            return None;
        };
        chosen.leads_to(round).then_some(*offset)
    }

    fn put_record(&mut self, kind: Kind, number: u64, record: &Record) -> io::Result<Frame> {
        if let Record::Round(round) = record
            && let Some(lender) = self.lender_for(record)
        {
            let (whole, parcels) = (encode(record), Chosen::parcels_in(round));
            let frame = self.put(kind, number, &Borrowing { whole, parcels, lender })?;
            return Ok(Frame { lender: Some(lender), ..frame });
        }
        let frame = self.put(kind, number, record)?;
        if let Record::Chosen(chosen) = record {
            self.chosen = Some((chosen.clone(), frame.offset));
        }
        Ok(frame)
    }

    fn put(&mut self, kind: Kind, number: u64, payload: &impl BorshSerialize) -> io::Result<Frame> {
        let (start, offset) = (self.buffer.len(), self.end() as u32);
        self.buffer.resize(start + HEADER_BYTES, 0);
        payload.serialize(&mut self.buffer)?;
        let end = self.end().try_into().map_err(|_| misuse("a record is too large to log"))?;
        let frame = Frame { kind, number, offset, end, synced: self.synced, lender: None };
        frame.seal(self.id.tag, &mut self.buffer[start..])?;
        Ok(frame)
    }

    fn write_closing_frame(&mut self) -> io::Result<()> {
        let length = self.buffer.len();
        self.put(Kind::Synced, 0, &())?;
        self.write()?;
        self.buffer.truncate(length);
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        let (offset, length) = (self.buffer_offset(), self.buffer.len());
        if length < DIRECT_BYTES {
            return self.file.write_blocks(offset, &Aligned::padded(&self.buffer));
        }
        self.buffer.resize(length.next_multiple_of(BLOCK_BYTES), 0);
        let written = self.file.write_at(offset, &self.buffer);
        self.buffer.truncate(length);
        written
    }

    fn on_synced(&mut self) {
        let length = self.buffer.len();
        (self.synced, self.syncs) = (self.end() as u32, self.syncs + 1);
        self.buffer.drain(..length / BLOCK_BYTES * BLOCK_BYTES);
        if self.buffer.capacity() > KEPT_BUFFER_BYTES.max(1024 * length) {
            self.buffer.shrink_to_fit();
        }
    }
}
