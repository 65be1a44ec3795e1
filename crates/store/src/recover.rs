//! Opening a store, whatever state its last run left it in.

use std::{io, sync::Arc};

use borsh::BorshDeserialize;
use headwater_format::{CheckpointRef, HeadId, decode};

use crate::checkpoint::Checkpoints;
use crate::files::{self, FORMAT_VERSION, SegmentId};
use crate::frame::{Frame, Kind, Scan};
use crate::history::History;
use crate::skipped::Carried;
use crate::spans::{Opening, Span, Spans};
use crate::upkeep::Stock;
use crate::{Database, Disk, Log, Record, StoreConfig, Summary, aside, is_damage, rest, unsure};

/// A start reads so many of the segments that were set aside.
const NEWEST_ASIDE: usize = 4;

/// Reads only the newest segment, unless its opening is damaged.
///
/// A disk that cannot be written still opens, so that the guard gets its certificate: the first
/// [`Log::append`] then fails.
pub fn open(
    disk: Arc<dyn Disk>,
    head: HeadId,
    config: StoreConfig,
) -> io::Result<(Log, Database, Summary)> {
    open_patiently(disk, head, config, |_| false)
}

/// Like [`open`], but tells `reads_again` after each reading of the log, before any write, whether a
/// segment gave errors. They may pass, and a segment that is set aside takes its certificates out
/// of the log.
pub fn open_patiently(
    disk: Arc<dyn Disk>,
    head: HeadId,
    config: StoreConfig,
    mut reads_again: impl FnMut(bool) -> bool,
) -> io::Result<(Log, Database, Summary)> {
    let (version, names, ids, mut recovery, tails) = loop {
        let (version, names) = (files::check_identity(&*disk, head)?, disk.list()?);
        let (ids, mut recovery) = (segment_ids(&names), Recovery::default());
        let tails = recovery.read_newest(&*disk, head, &ids, is_damage)?;
        if !reads_again(!recovery.unreadable.is_empty()) {
            break (version, names, ids, recovery, tails);
        }
    };
    recovery.look_beyond(&*disk, head, &names, &mut |_| {});
    let unreadable = std::mem::take(&mut recovery.unreadable);
    let written = tails.iter().map(|tail| tail.id).chain(unreadable.iter().map(|(id, _)| *id));
    let written: Vec<_> = written.collect();
    let checkpoints = Checkpoints::load(&*disk, &names, &mut recovery.repairs)?;
    let history = History::open(&*disk, head, version.is_some(), &mut recovery.repairs)?;
    let logged = recovery.choose_run(&checkpoints.complete());
    let Recovery { facts, carried, mut repairs, is_damaged, has_cut_tail, dropped, .. } = recovery;
    let unsure_through = unsure::recall(&*disk, &names, &logged, has_cut_tail);
    if version.is_none() && !written.is_empty() {
        repairs.push("the identity file was missing or damaged, and is written anew".into());
    }

    let failure = (if version == Some(FORMAT_VERSION) {
        Ok(())
    } else {
        files::write_identity(&*disk, head)
    })
    .and_then(|()| {
        unreadable.iter().try_for_each(|(id, read)| aside::replace_segment(&*disk, *id, read))
    })
    .and_then(|()| recovery.lost_carried.map_or(Ok(()), |id| Carried::set_aside(&*disk, id)))
    .and_then(|()| tails.iter().try_for_each(|tail| tail.write_again(&*disk)))
    .and_then(|()| disk.sync_directory())
    .err();
    repairs.extend(failure.as_ref().map(|error| format!("the disk cannot be written: {error}")));

    let stock = Stock::new(&ids, written, aside::kept(&names).collect());
    let db = Database::new(disk, config, logged, facts.first.clone(), stock, checkpoints, history)?;
    db.catalog().unsure_through = unsure_through;
    db.keep_uncopied(&dropped, u64::MAX);
    if failure.is_none() {
        db.complete_sound_checkpoints(&names);
    }
    let log = Log::new(db.clone(), head, facts.clone(), carried, failure);
    Ok((log, db, Summary { repairs, is_damaged, ..facts }))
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
    use io::ErrorKind::{InvalidInput, Unsupported};
    let is_unreadable = |error: &io::Error| !matches!(error.kind(), InvalidInput | Unsupported);
    let names = disk.list()?;
    recovery.read_newest(disk, head, &segment_ids(&names), is_unreadable)?;
    recovery.look_beyond(disk, head, &names, show);
    let Recovery { facts, repairs, is_damaged, is_unread, .. } = recovery;
    Ok(Summary { repairs, is_damaged, is_unread, ..facts })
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
    /// Segments that gave errors, each with what could be read of it.
    unreadable: Vec<(SegmentId, Vec<u8>)>,
    /// One of those may yet be read.
    is_unread: bool,
    leaves_carried: bool,
    /// Of the newest whole frame.
    end: Option<rest::Place>,
    repairs: Vec<String>,
}

/// A segment's whole frames, each with its record unless it is a round or an opening.
struct Contents {
    id: SegmentId,
    frames: Vec<(Frame, Option<Record>)>,
    has_broken_tail: bool,
    tail: Tail,
    /// Why not all of it could be read, and what could.
    unreadable: Option<(io::Error, Vec<u8>)>,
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
        is_lost: impl Fn(&io::Error) -> bool,
    ) -> io::Result<Vec<Tail>> {
        let mut segments = Vec::new();
        for &id in ids.iter().rev() {
            let (opening, mut contents) = match read_segment(disk, head, id, &id.log_name()) {
                Err(error) if is_lost(&error) => {
                    self.note_unreadable(id, (error, Vec::new()));
                    continue;
                }
                other => other?,
            };
            contents.unreadable.take().into_iter().for_each(|it| self.note_unreadable(id, it));
            self.end = self.end.max(contents.frames.last().map(|(frame, _)| (id, frame.end)));
            segments.push(contents);
            if let Some(Opening { facts, logged, carried, .. }) = opening {
                (self.facts, self.runs, self.in_run) = (facts, vec![logged], true);
                let carried = carried.filter(|_| !self.leaves_carried);
                match carried.map(|id| Carried::read(disk, id)).transpose() {
                    Err(error) if is_lost(&error) => {
                        self.repairs
                            .push(format!("the skipped transfers of {id} are lost: {error}"));
                        (self.is_damaged, self.lost_carried) = (true, carried);
                    }
                    read => self.carried = read?,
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

    fn note_unreadable(&mut self, id: SegmentId, (error, readable): (io::Error, Vec<u8>)) {
        self.repairs.push(format!("{id} cannot be read, and is set aside: {error}"));
        self.unreadable.push((id, readable));
        // A folder in a segment's place has no records to wait for.
        self.is_unread |= error.kind() != io::ErrorKind::IsADirectory;
        self.is_damaged = true;
    }

    /// Other files can show that the log has lost its end, or have the certificates that it lost.
    fn look_beyond(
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
        show(&self.facts);
        if let Some((id, _)) = rest::recall(disk).filter(|rested| Some(*rested) > self.end) {
            self.repairs.push(format!("{id} has lost its last records"));
            self.is_damaged = true;
        }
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

    /// The newest run that a state can be rebuilt from, or failing that the newest.
    fn choose_run(&mut self, checkpoints: &[CheckpointRef]) -> Spans {
        let can_be_replayed = |run: &Spans| {
            let mut states = checkpoints.iter().map(|checkpoint| checkpoint.number).chain([0]);
            states.any(|state| (run.rounds.start..=run.rounds.end).contains(&(state + 1)))
        };
        let chosen = self.runs.iter().rfind(|run| can_be_replayed(run)).or(self.runs.last());
        let chosen = chosen.cloned().unwrap_or(Spans::starting_at(1));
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
        let payload = frame.payload(&scan.bytes);
        let record = match frame.kind {
            Kind::Round => None,
            Kind::Opening => {
                let (version, owner) = <(u32, HeadId)>::deserialize(&mut &*payload)?;
                files::check_owner(version, owner, head)?;
                opening = Some(decode_whole(id, payload)?);
                None
            }
            _ => Some(decode_whole(id, payload)?),
        };
        frames.push((frame, record));
    }
    let unreadable = scan.unreadable.map(|error| (error, scan.bytes));
    Ok((opening, Contents { id, frames, has_broken_tail: scan.has_broken_tail, tail, unreadable }))
}

/// The checksum has passed, so a failure is no damage, and nothing may be cut for it.
fn decode_whole<T: BorshDeserialize>(id: SegmentId, payload: &[u8]) -> io::Result<T> {
    decode(payload).map_err(|error| {
        let text = format!("{id} has a record from another release ({error}); run that release");
        io::Error::new(io::ErrorKind::Unsupported, text)
    })
}
