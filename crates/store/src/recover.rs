//! Opening a store, whatever state its last run left it in.

use std::{fmt::Display, io, sync::Arc};

use borsh::BorshDeserialize;
use headwater_format::{CheckpointRef, HeadId, decode};
use headwater_mutants::mutant;

use crate::checkpoint::Checkpoints;
use crate::files::{self, FORMAT_VERSION, PLAIN_VERSION, SegmentId};
use crate::frame::{Frame, Kind, Scan};
use crate::history::History;
use crate::skipped::Carried;
use crate::spans::{Opening, Span, Spans};
use crate::upkeep::Stock;
use crate::{
    Database, Disk, Log, ReadOnlyDisk, Record, StoreConfig, Summary, aside, if_sound, is_damage,
    next_life, rest, unsure,
};

/// A start reads so many of the segments that were set aside.
const NEWEST_ASIDE: usize = 4;

/// Reads only the newest segment, unless its opening is damaged. If that gives errors it changes
/// nothing and fails, as no other disk may have those records. Try again then.
///
/// A disk that cannot be written still opens, so that the guard gets its certificate.
/// [`Log::append`] fails until it can be. One that has yet to begin a [`crate::NextLife`] does not open.
pub fn open(
    disk: Arc<dyn Disk>,
    head: HeadId,
    config: StoreConfig,
) -> io::Result<(Log, Database, Summary)> {
    open_in(FORMAT_VERSION, disk, head, config)
}

/// The same, but leaves the folder in a format that the release before can read. That one guards the
/// money if a staged program fails.
pub fn open_as_staged(
    disk: Arc<dyn Disk>,
    head: HeadId,
    config: StoreConfig,
) -> io::Result<(Log, Database, Summary)> {
    open_in(PLAIN_VERSION, disk, head, config)
}

fn open_in(
    least_version: u32,
    disk: Arc<dyn Disk>,
    head: HeadId,
    config: StoreConfig,
) -> io::Result<(Log, Database, Summary)> {
    let (mut log, db, first) = open_unless(least_version, disk.clone(), head, config, Err)?;
    if !next_life::begin(&mut log, &db, &first)? {
        return Ok((log, db, first));
    }
    drop((log, db));
    let (log, db, facts) = open_unless(least_version, disk, head, config, Err)?;
    let repairs = first.repairs.into_iter().chain(facts.repairs).collect();
    Ok((log, db, Summary { repairs, is_damaged: first.is_damaged || facts.is_damaged, ..facts }))
}

/// For a disk that is only read. It does without whatever gives errors.
pub fn open_what_reads(disk: ReadOnlyDisk, head: HeadId) -> io::Result<(Database, Summary)> {
    let (_, db, facts) =
        open_unless(FORMAT_VERSION, Arc::new(disk), head, StoreConfig::default(), |_| Ok(()))?;
    Ok((db, facts))
}

fn open_unless(
    least_version: u32,
    disk: Arc<dyn Disk>,
    head: HeadId,
    config: StoreConfig,
    on_unread: fn(io::Error) -> io::Result<()>,
) -> io::Result<(Log, Database, Summary)> {
    let (version, names) = (files::check_identity(&*disk, head)?, disk.list()?);
    let (ids, mut recovery) = (segment_ids(&names), Recovery::default());
    // Tried on both sides of the log, to tell this file's own errors from those of the whole disk.
    let rested = rest::recall(&*disk);
    let tails = recovery.read_newest(&*disk, head, &ids)?;
    recovery.unread.take().map_or(Ok(()), on_unread)?;
    recovery.salvage_aside(&*disk, head, &names, &mut |_| {});
    recovery.compare_end(rested.or_else(|_| rest::recall(&*disk)));
    let written: Vec<_> = tails.iter().map(|tail| tail.id).collect();
    let written_version = version.unwrap_or(0).max(recovery.opening_version).max(least_version);
    let is_plain = written_version <= PLAIN_VERSION;
    let mut checkpoints = Checkpoints::load(&*disk, &names, &mut recovery.repairs);
    checkpoints.may_pack = !is_plain || mutant("pack-a-checkpoint-in-the-old-format");
    // The identity file may only have failed a read.
    let is_own = version.is_some() || recovery.opening_version > 0;
    let history = History::open(&*disk, head, is_own, &mut recovery.repairs)?;
    let logged = recovery.choose_run(&checkpoints.complete());
    let Recovery { facts, carried, mut repairs, is_damaged, has_cut_tail, dropped, .. } = recovery;
    let unsure_through = unsure::recall(&*disk, &names, &logged, has_cut_tail);
    if version.is_none() && !written.is_empty() {
        repairs.push("the identity file was missing or damaged, and is written anew".into());
    }

    let stock = Stock::new(&ids, written, aside::kept(&names).collect());
    let db = Database::new(disk, config, logged, facts.first.clone(), stock, checkpoints, history)?;
    db.catalog().unsure_through = unsure_through;
    db.keep_needed(&dropped, u64::MAX, db.checkpoints().last().map_or(0, |it| it.number));
    // No peer need have the open rounds either.
    for number in db.certified_rounds().end..db.rounds().end {
        if_sound(db.round(number)).map(drop).or_else(on_unread)?;
    }
    let new_version = Some(written_version).filter(|it| version != Some(*it));
    let groundwork = Groundwork { new_version, lost_carried: recovery.lost_carried, tails };
    let undone = match groundwork.lay(&db, head) {
        Ok(()) => None,
        Err(error) => {
            repairs.push(format!("the disk cannot be written: {error}"));
            Some(groundwork)
        }
    };
    if undone.is_none() {
        db.complete_sound_checkpoints(&names);
    }
    let log = Log::new(db.clone(), head, written_version, facts.clone(), carried, undone);
    Ok((log, db, Summary { repairs, is_damaged, is_plain, ..facts }))
}

/// The writes that make what a start has read durable. No append may come before them.
pub(crate) struct Groundwork {
    /// For the identity file.
    new_version: Option<u32>,
    lost_carried: Option<SegmentId>,
    tails: Vec<Tail>,
}

impl Groundwork {
    pub fn lay(&self, db: &Database, head: HeadId) -> io::Result<()> {
        let disk = &*db.shared.disk;
        if let Some(version) = self.new_version {
            files::write_identity(disk, head, version)?;
        }
        self.lost_carried.map_or(Ok(()), |id| Carried::set_aside(disk, id))?;
        self.tails.iter().try_for_each(|tail| tail.write_again(disk))?;
        db.shared.history.sync_names()?;
        db.shared.skipped.sync_names()?;
        disk.sync_directory()
    }
}

/// The facts of whatever can be read of the log, for the guard of a folder that does not open.
/// Changes nothing, and needs no other file.
pub fn read_log_alone(disk: &dyn Disk, head: HeadId) -> io::Result<Summary> {
    read_only(Recovery::default(), disk, head, &mut |_| {})
}

/// The same but for skipped transfers, which are in a file of their own. It `show`s the facts so far
/// before each other file, whose read may hang.
pub fn read_log_in_steps(
    disk: &dyn Disk,
    head: HeadId,
    show: &mut dyn FnMut(&Summary),
) -> io::Result<Summary> {
    read_only(Recovery { leaves_carried: true, ..Recovery::default() }, disk, head, show)
}

fn read_only(
    mut recovery: Recovery,
    disk: &dyn Disk,
    head: HeadId,
    show: &mut dyn FnMut(&Summary),
) -> io::Result<Summary> {
    let names = disk.list()?;
    recovery.read_newest(disk, head, &segment_ids(&names))?;
    recovery.salvage_aside(disk, head, &names, show);
    show(&recovery.facts);
    recovery.compare_end(rest::recall(disk));
    let Recovery { facts, mut repairs, is_damaged, unread, .. } = recovery;
    repairs.extend(unread.as_ref().map(ToString::to_string));
    Ok(Summary { repairs, is_damaged: is_damaged || unread.is_some(), ..facts })
}

/// Oldest first.
fn segment_ids(names: &[String]) -> Vec<SegmentId> {
    let mut ids: Vec<_> = names.iter().filter_map(|name| SegmentId::from_log_name(name)).collect();
    ids.sort();
    ids
}

#[derive(Default)]
struct Recovery {
    facts: Summary,
    carried: Option<Carried>,
    lost_carried: Option<SegmentId>,
    /// Stretches of the log with no round missing, oldest first.
    runs: Vec<Spans>,
    /// Those that damage has cut off from the log.
    dropped: Vec<Span>,
    /// The next frame follows the last run directly.
    in_run: bool,
    is_damaged: bool,
    /// Frames were dropped that nothing shows to have been synced.
    has_cut_tail: bool,
    /// Of a file with records, which may yet be read.
    unread: Option<io::Error>,
    leaves_carried: bool,
    /// Zero if no opening names this head.
    opening_version: u32,
    /// Of the newest whole frame.
    end: Option<rest::Place>,
    repairs: Vec<String>,
}

/// A segment's whole frames, each with its record unless it is a round, an opening or a filler.
struct Contents {
    id: SegmentId,
    frames: Vec<(Frame, Option<Record>)>,
    has_broken_tail: bool,
    tail: Tail,
    /// Why not all of it could be read.
    unreadable: Option<io::Error>,
}

/// The end of a segment, from where no frame shows that a sync succeeded.
struct Tail {
    id: SegmentId,
    offset: u32,
    bytes: Vec<u8>,
}

impl Tail {
    /// These bytes can be read, yet a power cut may take them. A sync alone is not enough: after
    /// one has failed, Linux keeps the pages and counts them as clean.
    fn write_again(&self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.open(&self.id.log_name())?;
        file.write_at(self.offset.into(), &self.bytes)?;
        file.sync()
    }
}

impl Recovery {
    /// Replays from the newest whole opening. Returns the tail of each segment that it drew on.
    fn read_newest(
        &mut self,
        disk: &dyn Disk,
        head: HeadId,
        ids: &[SegmentId],
    ) -> io::Result<Vec<Tail>> {
        use io::ErrorKind::{InvalidInput, Unsupported};
        let mut segments = Vec::new();
        for &id in ids.iter().rev() {
            let (opening, mut contents) = match read_segment(disk, head, id, &id.log_name()) {
                Err(error) if !matches!(error.kind(), InvalidInput | Unsupported) => {
                    self.note_unread(id, error);
                    continue;
                }
                other => other?,
            };
            contents.unreadable.take().into_iter().for_each(|it| self.note_unread(id, it));
            self.end = self.end.max(contents.frames.last().map(|(frame, _)| (id, frame.end)));
            segments.push(contents);
            if let Some(Opening { version, facts, logged, carried, .. }) = opening {
                (self.facts, self.runs, self.in_run) = (facts, vec![logged], true);
                self.opening_version = version;
                let carried = carried.filter(|_| !self.leaves_carried);
                match carried.map(|id| Carried::read(disk, id)).transpose() {
                    Err(error) if is_damage(&error) => {
                        self.repairs
                            .push(format!("the skipped transfers of {id} are lost: {error}"));
                        (self.is_damaged, self.lost_carried) = (true, carried);
                    }
                    Err(error) => self.note_unread(format!("the skipped transfers of {id}"), error),
                    Ok(read) => self.carried = read,
                }
                self.carried.iter().for_each(|it| self.facts.skipped = it.transfers.clone());
                break;
            }
        }
        segments.iter().rev().for_each(|contents| self.replay(contents));
        self.skip_missing_files(ids);
        let written = segments.into_iter().filter(|contents| !contents.frames.is_empty());
        Ok(written.map(|contents| contents.tail).collect())
    }

    fn note_unread(&mut self, what: impl Display, error: io::Error) {
        self.unread = Some(io::Error::other(format!("{what} cannot be read: {error}")));
    }

    /// Segments that were set aside may have the certificates that the log has lost.
    fn salvage_aside(
        &mut self,
        disk: &dyn Disk,
        head: HeadId,
        names: &[String],
        show: &mut dyn FnMut(&Summary),
    ) {
        for (id, name) in aside::segments(names).take(NEWEST_ASIDE) {
            show(&self.facts);
            let Ok((opening, contents)) = read_segment(disk, head, id, name) else { continue };
            let logged = contents.frames.into_iter().filter_map(|(_, record)| match record? {
                Record::Certified(certificate) | Record::Best(certificate) => Some(certificate),
                _ => None,
            });
            let opened = opening.into_iter().flat_map(|it| [it.facts.first, it.facts.best]);
            for certificate in opened.flatten().chain(logged).filter(|it| it.header.head == head) {
                self.facts.salvage(&Record::Best(certificate));
            }
        }
    }

    /// Only the place where the log `rested` can show that it has lost its last block.
    fn compare_end(&mut self, rested: io::Result<Option<rest::Place>>) {
        let loss = match rested {
            Ok(Some(place @ (id, _))) if Some(place) > self.end => {
                format!("{id} has lost its last records")
            }
            Ok(_) => return,
            Err(error) => format!("the log may have lost its end, as `rested-at` fails: {error}"),
        };
        self.repairs.push(loss);
        self.is_damaged = true;
    }

    fn replay(&mut self, Contents { id, frames, has_broken_tail, tail, .. }: &Contents) {
        // A hole below this was once synced, so it is damage. One above is a write cut short.
        let synced = tail.offset;
        let (mut expected, mut torn) = (0, false);
        for (index, (frame, record)) in frames.iter().enumerate() {
            if frame.offset != expected {
                if expected < synced {
                    self.repairs.push(format!("{id} is damaged at byte {expected}"));
                    self.is_damaged = true;
                }
                torn |= frame.offset > synced;
                // Only a segment's first record can rebase, or replace a round. A later hole that
                // hides a round shows in the numbers.
                self.in_run &= index >= 2;
            }
            expected = frame.end;
            if torn {
                record.iter().for_each(|record| self.facts.salvage(record));
            } else {
                record.iter().for_each(|record| self.facts.apply(record));
                // Rounds are not decoded here.
                self.facts
                    .chosen
                    .take_if(|_| matches!(frame.kind, Kind::Round | Kind::Rewind | Kind::Rebase));
                self.extend_run(*id, frame);
            }
        }
        if expected < synced {
            self.repairs.push(format!("{id} is damaged at byte {expected}, in its last records"));
            self.is_damaged = true;
        } else if torn || *has_broken_tail {
            self.repairs.push(format!(
                "cut a broken write off the end of {id}: a crash left it unfinished, or else its \
                 records are lost"
            ));
            self.has_cut_tail = true;
        }
    }

    fn extend_run(&mut self, id: SegmentId, frame: &Frame) {
        let next = self.runs.last().filter(|_| self.in_run).map(|run| run.rounds.end);
        let is_beyond = |limit: u64| next.is_none_or(|next| frame.number >= next + limit);
        match frame.kind {
            Kind::Certified if is_beyond(0) => return,
            Kind::Round if is_beyond(1) => self.runs.push(Spans::starting_at(frame.number)),
            Kind::Rebase if next.is_none() => self.runs.push(Spans::starting_at(frame.number)),
            _ if next.is_none() => return,
            _ => {}
        }
        self.in_run = true;
        if let Some(run) = self.runs.last_mut() {
            run.apply(id, frame);
        }
    }

    /// The opening may list segments that were pruned since, in any order.
    fn skip_missing_files(&mut self, ids: &[SegmentId]) {
        let Some(run) = self.runs.first_mut() else { return };
        let last = run.spans.iter().rposition(|span| ids.binary_search(&span.id).is_err());
        self.dropped.extend_from_slice(&run.spans[..last.unwrap_or(0)]);
        run.drop_spans(last.map_or(0, |last| last + 1));
    }

    /// The newest run that has saved rounds or that a state can be rebuilt from, or failing that
    /// the newest. A peer with an old disk may have the rounds before it, but not those.
    fn choose_run(&mut self, checkpoints: &[CheckpointRef]) -> Spans {
        let can_be_replayed = |run: &Spans| {
            let mut states = checkpoints.iter().map(|checkpoint| checkpoint.number).chain([0]);
            states.any(|state| (run.rounds.start..=run.rounds.end).contains(&(state + 1)))
        };
        let saved = self.facts.holds.iter().map(|hold| hold.number).min().unwrap_or(0);
        let has_saved = |run: &Spans| run.rounds.start <= saved.min(run.certified);
        let chosen = self.runs.iter().rfind(|run| has_saved(run) || can_be_replayed(run));
        let chosen = chosen.or(self.runs.last()).cloned().unwrap_or(Spans::starting_at(1));
        for run in self.runs.iter().filter(|run| **run != chosen && !run.rounds.is_empty()) {
            let (first, last) = (run.rounds.start, run.rounds.end - 1);
            self.repairs.push(format!("dropped rounds {first} to {last}, cut off by damage"));
            self.dropped.extend_from_slice(&run.spans);
        }
        chosen
    }
}

fn read_segment(
    disk: &dyn Disk,
    head: HeadId,
    id: SegmentId,
    name: &str,
) -> io::Result<(Option<Opening>, Contents)> {
    let mut scan = Scan::of(&*disk.open(name)?, id.tag)?;
    let (mut opening, mut frames) = (None, Vec::new());
    let offset = scan.frames.iter().map(|frame| frame.synced).max().unwrap_or(0);
    scan.frames.retain(|frame| frame.kind != Kind::Synced);
    let end = scan.frames.last().map_or(0, |frame| frame.end).max(offset);
    let tail = Tail { id, offset, bytes: scan.bytes[offset as usize..end as usize].to_vec() };
    for frame in scan.frames {
        let record = match frame.kind {
            Kind::Round | Kind::Filler => None,
            Kind::Opening => {
                let payload = frame.stored(&scan.bytes);
                let (version, owner) = <(u32, HeadId)>::deserialize(&mut &*payload)?;
                files::check_owner(version, owner, head)?;
                opening = Some(decode_whole(id, payload)?);
                None
            }
            _ => Some(decode_whole(id, &frame.payload(&scan.bytes))?),
        };
        frames.push((frame, record));
    }
    let unreadable = scan.unreadable;
    Ok((opening, Contents { id, frames, has_broken_tail: scan.has_broken_tail, tail, unreadable }))
}

/// The checksum has passed, so a failure is no damage, and nothing may be cut for it.
fn decode_whole<T: BorshDeserialize>(id: SegmentId, payload: &[u8]) -> io::Result<T> {
    decode(payload).map_err(|error| {
        let text = format!("{id} has a record from another release ({error}); run that release");
        io::Error::new(io::ErrorKind::Unsupported, text)
    })
}
