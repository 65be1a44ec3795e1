//! Reads the log and checkpoints in long stretches, which any number of threads can share.
//!
//! Both were written past the system's cache, and filling that would cost more than the reads. Nothing
//! here takes note of a failure. Whatever a stretch lacks is read the usual way, which does.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use borsh::BorshDeserialize;
use headwater_format::{Header, RoundInputs};
use headwater_mutants::mutant;
use parking_lot::Mutex;

use crate::files::SegmentId;
use crate::frame::{self, BLOCK_BYTES, HEADER_BYTES, Kind};
use crate::index::{IndexFile, Key};
use crate::spans::Span;
use crate::{Aligned, Database, DiskFile, lean_round, misuse};

/// A start works some dozens of them ahead, which must be several of the heaviest rounds.
const STRETCH_BYTES: u32 = 1 << 20;
/// Records reach over the ends of their stretch, and build on earlier ones.
const MARGIN_BYTES: u64 = 16 << 10;
const BLOCK: u64 = BLOCK_BYTES as u64;

/// A file that is read in long runs of blocks, each of them once.
pub(crate) struct Window {
    file: Arc<dyn DiskFile>,
    size: u64,
    runs: Mutex<Vec<Run>>,
}

/// With its offset.
type Run = (u64, Arc<Aligned>);

fn holds((start, run): &Run, bytes: &Range<u64>) -> bool {
    *start <= bytes.start && bytes.end <= start + Aligned::as_ref(run).len() as u64
}

impl Window {
    /// Reads the `bytes` at once, and any others when they are asked for.
    pub fn on(file: Arc<dyn DiskFile>, bytes: Range<u64>) -> io::Result<Self> {
        let window = Self { size: file.size()?, file, runs: Mutex::default() };
        window.run_with(bytes.start.min(window.size)..bytes.end.min(window.size))?;
        Ok(window)
    }

    fn has(&self, bytes: Range<u64>) -> bool {
        self.runs.lock().iter().any(|run| holds(run, &bytes))
    }

    fn copy(&self, bytes: Range<u64>, onto: &mut Vec<u8>) -> io::Result<()> {
        let (run, place) = self.run_with(bytes)?;
        onto.extend_from_slice(&Aligned::as_ref(&run)[place]);
        Ok(())
    }

    /// Blocks that hold the `bytes`, and where among them those are.
    fn run_with(&self, bytes: Range<u64>) -> io::Result<(Arc<Aligned>, Range<usize>)> {
        if bytes.end > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut runs = self.runs.lock();
        let holds = |run: &Run| holds(run, &bytes);
        if !runs.iter().any(holds) {
            let start = bytes.start.saturating_sub(MARGIN_BYTES) / BLOCK * BLOCK;
            let end = self.size.min((bytes.end + MARGIN_BYTES).next_multiple_of(BLOCK));
            runs.push((start, self.file.read_blocks(start, (end - start) as usize)?.into()));
        }
        let (start, run) = runs.iter().find(|it| holds(it)).expect("one has just been read");
        Ok((run.clone(), (bytes.start - start) as usize..(bytes.end - start) as usize))
    }
}

impl DiskFile for Window {
    fn size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (run, place) = self.run_with(offset..offset + buffer.len() as u64)?;
        buffer.copy_from_slice(&Aligned::as_ref(&run)[place]);
        Ok(())
    }

    fn read_vec(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (run, place) = self.run_with(offset..offset + length as u64)?;
        Ok(Aligned::as_ref(&run)[place].to_vec())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        self.sync()
    }

    fn resize(&self, _: u64) -> io::Result<()> {
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
        Err(misuse("a window is only read"))
    }
}

type Replayable = (Header, RoundInputs, Vec<u32>);

/// The rounds whose records begin among some bytes of one segment.
///
/// A heavy round's record covers several stretches, and may borrow from one that covers those before.
/// Each keeps its bytes for the others until it is dropped.
pub struct Stretch {
    id: SegmentId,
    rounds: Range<u64>,
    own: Arc<Part>,
    /// Those of its span, in order.
    all: Arc<[Weak<Part>]>,
    /// Of the first of them.
    start: u32,
}

/// A stretch's bytes, which the first thread that needs them reads.
struct Part {
    bytes: Range<u32>,
    window: OnceLock<Option<Window>>,
}

impl Stretch {
    pub fn bytes(&self) -> usize {
        self.own.bytes.len()
    }

    fn all_of(id: SegmentId, rounds: Range<u64>, Range { start, end }: Range<u32>) -> Vec<Self> {
        let part = |start: u32| {
            Arc::new(Part { bytes: start..end.min(start + STRETCH_BYTES), window: OnceLock::new() })
        };
        let parts = Vec::from_iter((start..end).step_by(STRETCH_BYTES as usize).map(part));
        let all: Arc<[_]> = parts.iter().map(Arc::downgrade).collect();
        let stretch = |own| Self { id, rounds: rounds.clone(), own, start, all: all.clone() };
        parts.into_iter().map(stretch).collect()
    }

    fn part_with(&self, offset: u64) -> Option<Arc<Part>> {
        let place = offset.checked_sub(self.start.into())? / u64::from(STRETCH_BYTES);
        let part = self.all.get(place as usize)?.upgrade();
        part.filter(|it| offset < it.bytes.end.into() && !mutant("read-heavy-rounds-twice"))
    }
}

impl Part {
    fn window(&self, file: &Arc<dyn DiskFile>) -> io::Result<&Window> {
        let read = || Window::on(file.clone(), self.bytes.start.into()..self.bytes.end.into()).ok();
        self.window.get_or_init(read).as_ref().ok_or_else(|| io::ErrorKind::Other.into())
    }
}

impl Database {
    /// In order, those that have the log's rounds among these `numbers`.
    pub fn stretches(&self, numbers: Range<u64>) -> Vec<Stretch> {
        let logged = self.catalog().logged.clone();
        let mut stretches = Vec::new();
        for span in logged.spans {
            let first = span.rounds.start.max(numbers.start).max(logged.rounds.start);
            let rounds = first..span.rounds.end.min(numbers.end);
            if rounds.is_empty() {
                continue;
            }
            let start = self.indexed_offset(&span, first).unwrap_or(span.bytes.start);
            let end = self.indexed_offset(&span, rounds.end).unwrap_or(span.bytes.end);
            stretches.extend(Stretch::all_of(span.id, rounds, start..end));
        }
        stretches
    }

    /// Of a round that is not the span's first, if an index file says.
    fn indexed_offset(&self, span: &Span, number: u64) -> Option<u32> {
        (span.rounds.start + 1..span.rounds.end).contains(&number).then_some(())?;
        let file = self.shared.disk.open(&span.id.index_name()).ok()?;
        let key = Key::Frame(Kind::Round, number);
        let slots = IndexFile::open(&*file, span).ok()?.0.find(&*file, key.hash(span.id.tag));
        slots.ok()?.iter().find(|slot| key.matches(slot)).map(|slot| slot.offset)
    }

    /// Rising, each with the positions that it skipped. It leaves out any that cannot be read.
    pub fn rounds_in(&self, stretch: &Stretch) -> Vec<Replayable> {
        self.read_stretch(stretch).unwrap_or_default()
    }

    fn read_stretch(&self, stretch: &Stretch) -> io::Result<Vec<Replayable>> {
        let (Stretch { id, rounds, own, .. }, bytes) = (stretch, &stretch.own.bytes);
        let file = self.shared.disk.open(&id.log_name())?;
        // The last frame may begin in the last byte.
        let end = file.size()?.min(u64::from(bytes.end) + HEADER_BYTES as u64 - 1);
        let with_headers = end.min(bytes.start.into())..end;
        let window = own.window(&file)?;
        let (run, place) = window.run_with(with_headers)?;
        let frames = frame::headers_in(&Aligned::as_ref(&run)[place], id.tag, bytes.start);
        let counts = |number| rounds.contains(&number) || mutant("read-replaced-rounds");
        let wanted = frames.filter(|it| it.kind == Kind::Round && counts(it.number));
        let read = |offset, length: usize| {
            let (mut read, end) = (Vec::with_capacity(length), offset + length as u64);
            if window.has(offset..end) {
                window.copy(offset..end, &mut read)?;
            }
            while read.len() < length {
                let start = offset + read.len() as u64;
                match stretch.part_with(start) {
                    Some(it) => {
                        it.window(&file)?.copy(start..end.min(it.bytes.end.into()), &mut read)?
                    }
                    None => window.copy(start..end, &mut read)?,
                }
            }
            Ok(read)
        };
        let payloads = wanted.filter_map(|it| frame::read_with(&read, id.tag, it.offset).ok());
        Ok(payloads.filter_map(|(_, payload)| without_results(&payload)).collect())
    }
}

/// A replay works the other results out again, and decoding them would hash each transfer once more.
fn without_results(mut record: &[u8]) -> Option<Replayable> {
    let (_kind, header, inputs) = <(u8, _, _)>::deserialize(&mut record).ok()?;
    let skipped = lean_round::read_skipped(&mut record).unwrap_or_default();
    Some((header, inputs, skipped.into_iter().map(|(position, _)| position).collect()))
}
