//! Runs: sorted files of postings that never change, each for some ranges of rounds.
//!
//! A run is a B-tree of checksummed pages, written from the bottom up, and then a summary. Leaves
//! hold only the differences between postings. Memory has the summary and the top page.
//!
//! A [filter](super::filter)'s pages lie among the others, and its sections are listed between the
//! last page and the summary. Releases up to 0.10.0 wrote neither, and pass over both.

use std::sync::atomic::{AtomicU64, Ordering};
use std::{hint::select_unpredictable, io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{decode, encode};
use rangemap::RangeSet;

use super::block::{Place, SLICE_BITS};
use super::filter::{FilterWriter, Probe, Section};
use super::keys::Posting;
use super::varint;
use crate::files::SteppedFile;
use crate::frame::checksum;
use crate::{Disk, DiskFile, damaged};

pub const PAGE_BYTES: usize = 4096;
/// A checksum, the page's height above the leaves, and how many items it has.
const PAGE_HEADER_BYTES: usize = 8 + 1 + 2;
pub const ITEM_BYTES: usize = PAGE_BYTES - PAGE_HEADER_BYTES;
/// Stands for the height of a filter's page.
const FILTER: usize = u8::MAX as usize;
const MAX_POSTING_BYTES: usize = 2 * varint::MAX_BYTES;
/// Pages are written about this many bytes at a time.
const WRITE_BYTES: usize = 64 << 10;
const LEAF_FULL_BYTES: usize = ITEM_BYTES - MAX_POSTING_BYTES;
const CHILD_BYTES: usize = 24;
const PAGE_CHILDREN: usize = ITEM_BYTES / CHILD_BYTES;
/// The summary's offset and checksum.
const FOOTER_BYTES: u64 = 16;
const MAX_SUMMARY_BYTES: u64 = 16 << 20;
const SUFFIX: &str = ".index";

/// A page, and the first posting under it.
type Child = (Posting, u64);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub secret: u64,
    rounds: Vec<Range<u64>>,
    postings: u64,
    pub pages: u64,
    /// Of the pages that `top` lists.
    height: u8,
    top: Vec<Child>,
}

impl Summary {
    pub fn empty(secret: u64, rounds: Vec<Range<u64>>) -> Self {
        Self { secret, rounds, postings: 0, pages: 0, height: 0, top: Vec::new() }
    }
}

/// Where a run's pages are read from.
pub trait Pages: Send + Sync + 'static {
    fn read(&self, number: u64, page: &mut [u8; PAGE_BYTES]) -> io::Result<()>;
}

impl Pages for Arc<dyn DiskFile> {
    fn read(&self, number: u64, page: &mut [u8; PAGE_BYTES]) -> io::Result<()> {
        self.read_at(number * PAGE_BYTES as u64, page)
    }
}

/// Where they are written to.
pub trait Sink {
    fn append(&mut self, pages: &[u8]) -> io::Result<()>;
}

/// A file, with the name that it has until it is whole.
pub struct Draft(SteppedFile, String);

impl Sink for Draft {
    fn append(&mut self, pages: &[u8]) -> io::Result<()> {
        self.0.append(pages)
    }
}

pub struct Run {
    /// Random. It names the file, and seeds its checksums.
    id: u64,
    pages: Box<dyn Pages>,
    summary: Summary,
    /// Empty if it has no filter.
    sections: Vec<Section>,
    /// The last one that gave an error.
    failed_page: AtomicU64,
}

pub fn run_id(name: &str) -> Option<u64> {
    let id = u64::from_str_radix(name.strip_suffix(SUFFIX)?, 16).ok()?;
    (file_name(id) == name).then_some(id)
}

pub fn file_name(id: u64) -> String {
    format!("{id:016x}{SUFFIX}")
}

/// Places are written from this one on.
fn base(rounds: &[Range<u64>]) -> Place {
    Place::new(rounds.first().map_or(0, |first| first.start), 0)
}

impl Run {
    pub fn open(disk: &dyn Disk, id: u64) -> io::Result<Self> {
        let (file, bad) = (disk.open(&file_name(id))?, || damaged("an index fails its checksum"));
        let end = file.size()?.checked_sub(FOOTER_BYTES).ok_or_else(bad)?;
        let footer = file.read_vec(end, FOOTER_BYTES as usize)?;
        let (start, check): (u64, u64) = decode(&footer).map_err(|_| bad())?;
        let length = end.checked_sub(start).filter(|length| *length <= MAX_SUMMARY_BYTES);
        let bytes = file.read_vec(start, length.ok_or_else(bad)? as usize)?;
        let summary = decode(&bytes).ok().filter(|_| checksum(id, start, &bytes) == check);
        let summary: Summary = summary.ok_or_else(bad)?;
        let pages_end = summary.pages * PAGE_BYTES as u64;
        let listed = file.read_vec(pages_end, (start - pages_end) as usize)?;
        let sections = match listed.split_first_chunk() {
            None => Vec::new(),
            Some((check, list)) if *check == checksum(id, pages_end, list).to_le_bytes() => {
                decode(list).map_err(|_| bad())?
            }
            Some(_) => return Err(bad()),
        };
        Ok(Self { sections, ..Self::new(id, summary, file) })
    }

    pub fn new(id: u64, summary: Summary, pages: impl Pages) -> Self {
        Self { id, pages: Box::new(pages), summary, sections: Vec::new(), failed_page: 0.into() }
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn failed_page(&self) -> u64 {
        self.failed_page.load(Ordering::Relaxed)
    }

    pub fn try_page(&self, number: u64) -> io::Result<()> {
        self.read_page(number, &mut [0; PAGE_BYTES]).map(drop)
    }

    pub fn name(&self) -> String {
        file_name(self.id)
    }

    pub fn secret(&self) -> u64 {
        self.summary.secret
    }

    /// It has every posting of these.
    pub fn rounds(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.summary.rounds.iter().cloned()
    }

    pub fn postings(&self) -> u64 {
        self.summary.postings
    }

    pub fn bytes(&self) -> u64 {
        self.summary.pages * PAGE_BYTES as u64
    }

    /// False for nearly every hash that it lacks, if it has a filter.
    pub fn may_have(&self, hash: u64) -> io::Result<bool> {
        let Some(probe) = Probe::new(&self.sections, hash) else {
            return Ok(self.sections.is_empty());
        };
        let mut page = [0; PAGE_BYTES];
        self.read_page(probe.page, &mut page).map(|_| probe.is_in(&page[PAGE_HEADER_BYTES..]))
    }

    /// The postings from `first` on.
    pub fn seek(self: &Arc<Self>, first: Posting) -> io::Result<Postings> {
        let top = &self.summary.top;
        let child = top.partition_point(|(lowest, _)| *lowest <= first).saturating_sub(1);
        let mut number = top.get(child).map_or(self.summary.pages, |(_, number)| *number);
        let mut page = [0; PAGE_BYTES];
        for _ in 0..self.summary.height {
            let (_, count) = self.read_page(number, &mut page)?;
            let children = &page[PAGE_HEADER_BYTES..].as_chunks::<CHILD_BYTES>().0[..count];
            let parse =
                |bytes: &[u8; CHILD_BYTES]| Child::try_from_slice(bytes).unwrap_or_default();
            let child = children.partition_point(|bytes| parse(bytes).0 <= first).saturating_sub(1);
            number = parse(&children[child]).1;
        }
        let mut postings =
            Postings { run: self.clone(), next_page: number, leaf: Vec::new(), at: 0 };
        postings.turn_page()?;
        loop {
            postings.at = postings.leaf.partition_point(|posting| *posting < first);
            if postings.current().is_some() || !postings.turn_page()? {
                return Ok(postings);
            }
        }
    }

    /// Returns its height, and how many items it has.
    fn read_page(&self, number: u64, page: &mut [u8; PAGE_BYTES]) -> io::Result<(u8, usize)> {
        let read = self.pages.read(number, page);
        read.inspect_err(|_| self.failed_page.store(number, Ordering::Relaxed))?;
        let (check, height, count) = <(u64, u8, u16)>::deserialize(&mut &page[..])?;
        if check != checksum(self.id, number, &page[size_of_val(&check)..]) {
            return Err(damaged("a page of an index fails its checksum"));
        }
        Ok((height, count.into()))
    }
}

/// A place in a run.
pub struct Postings {
    run: Arc<Run>,
    next_page: u64,
    /// Empty at the end.
    leaf: Vec<Posting>,
    at: usize,
}

impl Postings {
    pub fn run(&self) -> &Arc<Run> {
        &self.run
    }

    /// None at the end.
    pub fn current(&self) -> Option<Posting> {
        self.leaf.get(self.at).copied()
    }

    #[inline]
    pub fn advance(&mut self) -> io::Result<()> {
        self.at += 1;
        if self.at < self.leaf.len() { Ok(()) } else { self.turn_page().map(drop) }
    }

    /// Goes on to the next leaf. False at the end.
    fn turn_page(&mut self) -> io::Result<bool> {
        let (mut page, base) = ([0; PAGE_BYTES], base(&self.run.summary.rounds));
        self.leaf.clear();
        self.at = 0;
        while self.leaf.is_empty() && self.next_page < self.run.summary.pages {
            let (height, count) = self.run.read_page(self.next_page, &mut page)?;
            self.next_page += 1;
            if height == 0 {
                let read = read_leaf(&page[PAGE_HEADER_BYTES..], count, base, &mut self.leaf);
                read.ok_or_else(|| damaged("a page of an index is cut short"))?;
            }
        }
        Ok(!self.leaf.is_empty())
    }
}

fn read_leaf(mut bytes: &[u8], count: usize, base: Place, leaf: &mut Vec<Posting>) -> Option<()> {
    let mut before = leaf_origin(base);
    leaf.resize(count, before);
    for posting in leaf {
        let (gap, length) = varint::read(bytes)?;
        let (step, more) = varint::read(&bytes[length..])?;
        bytes = &bytes[length + more..];
        let step = select_unpredictable(step % 2 == 0, step >> 1 << SLICE_BITS, step >> 1);
        let hash = before.hash + gap;
        before = Posting { hash, place: Place(origin(before, hash, base) + step) };
        *posting = before;
    }
    Some(())
}

/// What a leaf's first posting is counted from.
fn leaf_origin(base: Place) -> Posting {
    Posting { hash: 0, place: base }
}

/// The place that a posting's is counted from.
fn origin(before: Posting, hash: u64, base: Place) -> u64 {
    select_unpredictable(before.hash == hash, before.place.0, base.0)
}

/// After an error, start again.
pub struct RunWriter<S = Draft> {
    id: u64,
    summary: Summary,
    sink: S,
    leaf: Box<[u8; PAGE_BYTES]>,
    leaf_bytes: usize,
    leaf_postings: usize,
    leaf_first: Posting,
    last: Option<Posting>,
    /// By height, the pages that have no parent yet.
    orphans: Vec<Vec<Child>>,
    unwritten: Vec<u8>,
    filter: Option<FilterWriter>,
}

impl RunWriter {
    /// `file` is empty, and named `draft`. `id` is random.
    pub fn new(
        file: SteppedFile,
        draft: String,
        id: u64,
        secret: u64,
        rounds: &RangeSet<u64>,
    ) -> Self {
        Self::onto(Draft(file, draft), id, Summary::empty(secret, rounds.iter().cloned().collect()))
    }

    pub fn with_filter(self) -> Self {
        Self { filter: Some(FilterWriter::default()), ..self }
    }

    /// Durable on return.
    pub fn finish(mut self, disk: &dyn Disk) -> io::Result<Run> {
        self.end_leaf();
        self.put_filter(true)?;
        let (id, sections) = (self.id, self.filter.take().unwrap_or_default().sections);
        let (Draft(mut file, draft), summary) = self.end()?;
        let (pages_end, mut tail) = (summary.pages * PAGE_BYTES as u64, Vec::new());
        if !sections.is_empty() {
            let list = encode(&sections);
            tail = [&checksum(id, pages_end, &list).to_le_bytes(), &list[..]].concat();
        }
        let (start, bytes) = (pages_end + tail.len() as u64, encode(&summary));
        tail.extend(&bytes);
        tail.extend(encode(&(start, checksum(id, start, &bytes))));
        file.append(&tail)?;
        file.sync()?;
        disk.rename(&draft, &file_name(id))?;
        disk.sync_directory().map(|()| Run { sections, ..Run::new(id, summary, file.file.clone()) })
    }
}

impl<S: Sink> RunWriter<S> {
    /// `summary` is empty.
    pub fn onto(sink: S, id: u64, summary: Summary) -> Self {
        let leaf = Box::new([0; PAGE_BYTES]);
        let (leaf_bytes, leaf_postings, leaf_first, last, orphans, unwritten) = Default::default();
        Self {
            id,
            summary,
            sink,
            leaf,
            leaf_bytes,
            leaf_postings,
            leaf_first,
            last,
            orphans,
            unwritten,
            filter: None,
        }
    }

    /// In order, and only of the run's rounds. Repeats are left out.
    pub fn extend(&mut self, mut postings: &[Posting]) -> io::Result<()> {
        let base = base(&self.summary.rounds);
        self.filter.iter_mut().for_each(|filter| filter.extend(postings.iter().map(|it| it.hash)));
        self.put_filter(false)?;
        while let Some(first) = postings.first() {
            if self.leaf_bytes > LEAF_FULL_BYTES {
                self.end_leaf();
                self.write_if_due()?;
            }
            if self.leaf_postings == 0 {
                if self.last == Some(*first) {
                    postings = &postings[1..];
                    continue;
                }
                assert!(self.last < Some(*first), "postings come in order");
                self.leaf_first = *first;
            }
            // In locals, which stay in registers.
            let (mut length, mut count) = (self.leaf_bytes, self.leaf_postings);
            let mut before = self.last.filter(|_| count > 0).unwrap_or(leaf_origin(base));
            while length <= LEAF_FULL_BYTES
                && let Some(&posting) = postings.split_off_first()
            {
                if posting.rank() <= before.rank() && count > 0 {
                    assert_eq!(posting, before, "postings come in order");
                    continue;
                }
                let step = posting.place.0 - origin(before, posting.hash, base);
                // Most rounds have one slice.
                let is_whole_rounds = step.trailing_zeros() >= SLICE_BITS;
                let step =
                    select_unpredictable(is_whole_rounds, step >> SLICE_BITS << 1, step << 1 | 1);
                length += varint::write(posting.hash - before.hash, &mut self.leaf[length..]);
                length += varint::write(step, &mut self.leaf[length..]);
                (before, count) = (posting, count + 1);
            }
            (self.leaf_bytes, self.leaf_postings, self.last) = (length, count, Some(before));
        }
        Ok(())
    }

    /// The sink then has every page.
    pub fn end(mut self) -> io::Result<(S, Summary)> {
        self.end_leaf();
        let mut height = 0;
        while height + 1 < self.orphans.len() {
            self.adopt(height);
            height += 1;
        }
        let summary = &mut self.summary;
        (summary.height, summary.top) = (height as u8, self.orphans.pop().unwrap_or_default());
        self.write().map(|()| (self.sink, self.summary))
    }

    fn end_leaf(&mut self) {
        if self.leaf_postings == 0 {
            return;
        }
        let (leaf, length) = (*self.leaf, std::mem::take(&mut self.leaf_bytes));
        let count = std::mem::take(&mut self.leaf_postings);
        self.summary.postings += count as u64;
        self.put_page(0, self.leaf_first, count, &leaf[..length]);
    }

    /// Gives the orphans of that height a parent.
    fn adopt(&mut self, height: usize) {
        let children = std::mem::take(&mut self.orphans[height]);
        if let Some((first, _)) = children.first() {
            let bytes: Vec<u8> = children.iter().flat_map(encode).collect();
            self.put_page(height + 1, *first, children.len(), &bytes);
        }
    }

    fn put_filter(&mut self, is_last: bool) -> io::Result<()> {
        while let Some(filter) = &mut self.filter
            && let pages @ [_, ..] = &filter.take_section(self.summary.pages, is_last)[..]
        {
            for items in pages {
                self.add_page(FILTER, 0, items);
                self.write_if_due()?;
            }
        }
        Ok(())
    }

    /// Returns its number.
    fn add_page(&mut self, height: usize, count: usize, items: &[u8]) -> u64 {
        let (start, number) = (self.unwritten.len(), self.summary.pages);
        self.unwritten.extend(encode(&(0u64, height as u8, count as u16)));
        self.unwritten.extend_from_slice(items);
        self.unwritten.resize(start + PAGE_BYTES, 0);
        let (check, rest) = self.unwritten[start..].split_at_mut(size_of::<u64>());
        check.copy_from_slice(&checksum(self.id, number, rest).to_le_bytes());
        self.summary.pages += 1;
        number
    }

    fn put_page(&mut self, height: usize, first: Posting, count: usize, items: &[u8]) {
        let number = self.add_page(height, count, items);
        self.orphans.resize(self.orphans.len().max(height + 1), Vec::new());
        if self.orphans[height].len() == PAGE_CHILDREN {
            self.adopt(height);
        }
        self.orphans[height].push((first, number));
    }

    fn write_if_due(&mut self) -> io::Result<()> {
        if self.unwritten.len() >= WRITE_BYTES { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> io::Result<()> {
        self.sink.append(&self.unwritten)?;
        self.unwritten.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    use super::*;
    use crate::FakeDisk;

    const ID: u64 = 8;

    fn written(all: &[Posting], kind: fn(RunWriter) -> RunWriter) -> FakeDisk {
        let (disk, rounds) = (FakeDisk::new(1), RangeSet::from_iter(Some(5..1 << 30)));
        let file = SteppedFile::new(disk.create("draft").unwrap(), 1 << 20);
        let mut writer = kind(RunWriter::new(file, "draft".into(), ID, 9, &rounds));
        let repeated: Vec<_> = all.iter().flat_map(|posting| [*posting; 2]).collect();
        repeated.chunks(999).for_each(|postings| writer.extend(postings).unwrap());
        writer.finish(&disk).unwrap();
        disk
    }

    /// With even hashes.
    fn sorted_postings(count: usize) -> Vec<Posting> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
        let draw = |_| Posting { hash: rng.random::<u64>() >> 17 << 1, place: Place::new(5, 0) };
        let mut all: Vec<_> = (0..count).map(draw).collect();
        all.sort();
        all
    }

    #[test]
    fn a_filter_has_every_hash_of_its_run_and_few_others() {
        for (count, sections) in [(1, 1), (5_000, 1), (600_000, 3)] {
            let all = sorted_postings(count);
            let run = Run::open(&written(&all, RunWriter::with_filter), ID).unwrap();
            assert_eq!(run.sections.len(), sections);
            assert!(all.iter().all(|it| run.may_have(it.hash).unwrap()));
            let others = all.iter().map(|it| it.hash + 1).chain([0, u64::MAX]);
            assert!(others.filter(|&it| run.may_have(it).unwrap()).count() <= count / 22);
        }
    }

    #[test]
    fn a_run_of_an_earlier_release_may_have_any_hash() {
        let run = Run::open(&written(&sorted_postings(5_000), |it| it), ID).unwrap();
        assert!([0, 1, u64::MAX].iter().all(|&it| run.may_have(it).unwrap()));
    }

    #[test]
    fn no_damage_makes_a_filter_deny_a_hash() {
        let all = sorted_postings(3);
        let disk = written(&all, RunWriter::with_filter);
        let file = disk.open(&file_name(ID)).unwrap();
        for at in 0..file.size().unwrap() {
            let byte = file.read_vec(at, 1).unwrap()[0];
            file.write_at(at, &[!byte]).unwrap();
            let denies = |run: Run| all.iter().any(|it| run.may_have(it.hash).is_ok_and(|is| !is));
            assert!(!Run::open(&disk, ID).is_ok_and(denies), "{at}");
            file.write_at(at, &[byte]).unwrap();
        }
    }

    #[test]
    fn a_run_of_any_height_gives_every_posting_from_any_start() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for (count, height) in [(0, 0), (1, 0), (5_000, 0), (400_000, 1)] {
            let mut draw = || {
                let hash = if rng.random_bool(0.3) { 7 << 40 } else { rng.random::<u64>() >> 16 };
                let place = Place::new(rng.random_range(5..1 << 30), rng.random_range(0..3));
                Posting { hash, place }
            };
            let mut all: Vec<_> = (0..count).map(|_| draw()).collect();
            all.sort();
            all.dedup();
            let run = Arc::new(Run::open(&written(&all, RunWriter::with_filter), ID).unwrap());
            assert_eq!(run.summary.height, height);

            let mut postings = run.seek(Posting::default()).unwrap();
            for posting in &all {
                assert_eq!(postings.current(), Some(*posting));
                postings.advance().unwrap();
            }
            assert_eq!(postings.current(), None);
            for first in (0..2000).map(|_| draw()).chain(all.iter().step_by(97).copied()) {
                let expected = all.get(all.partition_point(|posting| *posting < first));
                assert_eq!(run.seek(first).unwrap().current().as_ref(), expected);
            }
        }
    }
}
