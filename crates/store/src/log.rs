//! Appending: one write and one sync for each group of records.

use std::collections::VecDeque;
use std::{fs::File, io, sync::Arc};

use headwater_format::{HeadId, encoded_len};
use headwater_mutants::mutant;

use crate::files::PLAIN_VERSION;
use crate::frame::{HEADER_BYTES, Kind};
use crate::recover::Groundwork;
use crate::skipped::Carried;
use crate::spans::{Opening, Spans};
use crate::upkeep::NewSegment;
use crate::writer::{DIRECT_BYTES, Writer};
use crate::{Aligned, Database, DiskFile, Record, Skipped, Summary, Vouched, misuse, rest};

/// Under heavy traffic, the full segments that the system is left to cache.
const SEGMENTS_IN_MEMORY: usize = 2;
/// Copies of the skipped transfers take at most one part in so many of the log.
const CARRIED_SHARE: u64 = 16;
/// An append of up to one part in so many of a segment is kept whole, though its round then cannot borrow.
const UNSPLIT_SHARE: u64 = 8;

pub struct Log {
    db: Database,
    head: HeadId,
    /// Of the storage format that it writes.
    version: u32,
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

impl Log {
    pub(crate) fn new(
        db: Database,
        head: HeadId,
        version: u32,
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
            version,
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
        self.make_room(records);
        self.stage_all(records)?;
        self.flush().inspect_err(|_| self.keep_unwritten([].iter()))
    }

    /// Goes on to the next segment if these do not fit, and that one is ready. Split between the two,
    /// they would take two syncs. It never waits for the disk, and their append must follow.
    pub fn make_room(&mut self, records: &[Record]) {
        let Some(old) = self.writer.as_ref().filter(|it| it.staged.is_empty()) else { return };
        let room = old.capacity.saturating_sub(old.end());
        let most_bytes = (old.capacity / UNSPLIT_SHARE).min(DIRECT_BYTES as u64);
        if room < most_bytes
            && (room + 1..=most_bytes).contains(&records.iter().map(frame_bytes).sum())
            && !self.must_carry_anew()
            && let Some((new, logged)) = self.db.take_ready_segment(&old.file, old.traffic())
        {
            self.writer = self.open_segment(new, logged).ok();
        }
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
            | Record::NextLife(_)
            | Record::Skipped { .. }
            | Record::Vouched(_) => false,
            _ => true,
        };
        let bytes = records.iter().map(frame_bytes).sum::<u64>();
        let staged_bytes = writer.end() - u64::from(writer.synced);
        (1..DIRECT_BYTES as u64).contains(&(staged_bytes + bytes))
            && writer.end() + bytes <= writer.capacity
            && records.iter().all(is_plain)
            && writer.file.durable_handle().is_some()
    }

    /// For records that are [one write](Self::is_one_write), which the caller is to make, and then to
    /// call [`Self::end_append`]. If this gives none, the log keeps them for [`Self::append`].
    pub fn begin_append(&mut self, records: &[Record]) -> Option<DurableWrite> {
        self.stage_all(records).ok()?;
        let writer = self.writer.as_mut()?;
        writer.fill_last_block();
        let (offset, blocks) = writer.blocks();
        Some(DurableWrite { file: writer.file.durable_handle()?, offset, blocks })
    }

    /// Takes the result of that write, and passes it on. It means what [`Self::append`]'s does.
    pub fn end_append(&mut self, written: io::Result<()>) -> io::Result<()> {
        written.map(|()| self.on_synced()).inspect_err(|_| self.keep_unwritten([].iter()))
    }

    fn stage_all(&mut self, records: &[Record]) -> io::Result<()> {
        self.admit(records).inspect_err(|_| self.unwritten.extend_from_slice(records))?;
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

    fn admit(&self, records: &[Record]) -> io::Result<()> {
        if self.shuts_out_installed_release(records) {
            return Err(io::Error::other(
                "a release before 0.11.0 has started this node, and could not guard from a log that has a \
                 stay: install the new release here, and restart the node",
            ));
        }
        // The node would start again, and a start waits for room. Only this process can still close.
        let ends_the_process = |it: &Record| matches!(it, Record::NextLife(_));
        if self.unwritten.iter().chain(records).any(ends_the_process)
            && !mutant("start-again-on-a-full-disk")
        {
            self.db.shared.config.require_room(&*self.db.shared.disk)?;
        }
        Ok(())
    }

    /// That release guards if a staged program fails, and opens no log with a record that it does not
    /// know. A member that is left out has been paid, and needs no guard.
    fn shuts_out_installed_release(&self, records: &[Record]) -> bool {
        let is_of_a_stay = |it: &Record| matches!(it, Record::Staying(_) | Record::NextLife(_));
        self.version <= PLAIN_VERSION
            && self.unwritten.iter().chain(records).any(is_of_a_stay)
            && !mutant("log-a-stay-in-the-old-format")
    }

    fn keep_unwritten<'a>(&mut self, unstaged: impl Iterator<Item = &'a Record>) {
        let staged = self.writer.take().into_iter().flat_map(|writer| writer.staged);
        self.unwritten = staged.filter_map(|it| it.record).chain(unstaged.cloned()).collect();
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
        if let Record::Settled(last) | Record::LeftOut(last) = record {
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
            let fits = writer.end() + bytes <= writer.capacity || writer.lends_to(record);
            !writer.has_records || (!goes_back && fits)
        };
        let writer = match self.writer.take_if(|writer| stays(writer)) {
            Some(writer) => writer,
            None => self.next_segment()?,
        };
        let writer = self.writer.insert(writer);
        let staged = writer.put_record(kind, number, record)?;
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
        writer.staged.push(staged);
        writer.has_records = true;
        match kind {
            Kind::Round => self.next_round = number + 1,
            Kind::Rewind => {
                (self.next_round, self.certified) = (number + 1, self.certified.min(number))
            }
            Kind::Certified => self.certified = number,
            Kind::Rebase => (self.next_round, self.certified) = (number + 1, 0),
            Kind::Opening | Kind::Fact | Kind::Synced | Kind::Filler => {}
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
        let traffic = self.writer.as_ref().map(Writer::traffic).unwrap_or_default();
        let segment = self.db.take_segment(traffic)?;
        self.uncache_old_segment();
        // Opens it now, on a thread that may wait.
        segment.1.durable_handle();
        let logged = self.db.catalog().logged.clone();
        self.db.mark_kept()?;
        if self.must_carry_anew() {
            let new = Carried { id: segment.0, transfers: self.facts.skipped.clone() };
            new.write(&*self.db.shared.disk, self.carried.as_ref().map(|old| old.id))?;
            self.carried = Some(new);
        }
        self.open_segment(segment, logged)
    }

    /// Stages its opening.
    fn open_segment(&self, (id, file, capacity): NewSegment, logged: Spans) -> io::Result<Writer> {
        let mut writer = Writer::new(id, file, capacity, self.version <= PLAIN_VERSION);
        let carried = self.carried.as_ref().filter(|_| self.carries_in_file()).map(|it| it.id);
        let mut facts = self.facts.clone();
        if carried.is_some() {
            facts.skipped = Skipped::default();
        }
        let opening = Opening { version: self.version, head: self.head, facts, logged, carried };
        writer.stage_opening(&opening)?;
        // Many pending transfers must not make every append open a segment and copy them again.
        writer.capacity = capacity.max(2 * writer.end());
        Ok(writer)
    }

    /// Whether an opening has no room for the skipped transfers itself.
    fn carries_in_file(&self) -> bool {
        let room = self.db.shared.config.largest_segment_bytes() / CARRIED_SHARE;
        encoded_len(&self.facts.skipped) as u64 > room
    }

    fn must_carry_anew(&self) -> bool {
        let is_outdated = |old: &Carried| old.transfers != self.facts.skipped;
        self.carries_in_file() && self.carried.as_ref().is_none_or(is_outdated)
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
        writer.fill_last_block();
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
        for record in writer.staged.iter().filter_map(|it| it.record.as_ref()) {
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
