//! A run: sorted keys in a file that never changes. It has a filter, and then a B-tree of blocks.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_store::Disk;

use crate::block::{self, Blocks, FULL_BYTES, Writer, row_at};
use crate::filter::{self, Filter, LINE_BYTES, Probe};
use crate::merged::Source;
use crate::values::Value;

pub const SUFFIX: &str = ".run";
/// The first byte of a row's value: the rest is the value itself, or its place. Above the leaves,
/// that is the offset of the block which starts with the row's key.
const HERE: u8 = 0;
const THERE: u8 = 1;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct About {
    pub id: u64,
    pub rows: u64,
    /// Of those, the ones in the filter.
    pub hashed_rows: u64,
    lines: u64,
    root: u64,
    /// Of the root, above the leaves.
    height: u8,
    pub end: u64,
}

impl About {
    pub fn filter_bytes(&self) -> u64 {
        self.lines * LINE_BYTES as u64
    }
}

pub fn name(id: u64) -> String {
    format!("{id:016x}{SUFFIX}")
}

pub struct Run {
    pub about: About,
    blocks: Blocks,
}

impl Run {
    pub fn open(folder: &dyn Disk, about: About) -> io::Result<Self> {
        Ok(Self { about, blocks: Blocks::open(folder, name(about.id), about.id, about.end)? })
    }

    /// Durable on return. `fill` adds rows in order, of which no more than `most_hashed` have a hashed key.
    pub fn write(
        folder: &dyn Disk,
        (hashed, most_hashed): (u8, u64),
        fill: impl FnOnce(&mut Draft) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (id, lines) = (rand::random(), filter::lines_for(most_hashed));
        let blocks = Blocks::open(folder, name(id), id, 0)?;
        let about = About { id, rows: 0, hashed_rows: 0, lines, root: 0, height: 0, end: 0 };
        let mut draft = Draft {
            about,
            hashed,
            filter: filter::Draft::new(&blocks, lines),
            writer: Writer::new(&blocks, about.filter_bytes()),
            levels: vec![Vec::new()],
        };
        let written = fill(&mut draft).and_then(|()| draft.finish());
        let about = written.inspect_err(|_| _ = folder.remove(&name(id)))?;
        blocks.file.sync()?;
        folder.sync_directory()?;
        Ok(Self { about, blocks })
    }

    pub fn read_filter(&self) -> io::Result<Filter> {
        Filter::read(&self.blocks, self.about.lines)
    }

    pub fn may_have(&self, probe: Probe, in_memory: Option<&Filter>) -> io::Result<bool> {
        match in_memory {
            Some(filter) => Ok(filter.may_have(probe)),
            None => filter::may_have(&self.blocks, self.about.lines, probe),
        }
    }

    /// Reads all of it, for as long as it `goes_on`.
    pub fn check(&self, goes_on: &mut impl FnMut() -> bool) -> io::Result<()> {
        filter::check(&self.blocks, self.about.lines, goes_on)?;
        self.blocks.check(self.about.filter_bytes(), self.about.end, goes_on)
    }

    pub fn rows_from(&self, first: &[u8]) -> io::Result<Cursor<'_>> {
        let mut cursor = Cursor { run: self, path: Vec::new() };
        cursor.descend(self.about.root, first)?;
        while cursor.row().is_some_and(|(key, _)| key < first) {
            cursor.advance()?;
        }
        Ok(cursor)
    }
}

fn value_in(bytes: &[u8]) -> Value<'_> {
    match bytes.split_first() {
        Some((&HERE, value)) => Value::Here(value),
        _ => Value::There(place_in(bytes)),
    }
}

fn place_in(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.last_chunk().expect("the block has passed its checksum"))
}

pub struct Cursor<'a> {
    run: &'a Run,
    /// The blocks from the root down, each with the offset of the present row. Empty at the end.
    path: Vec<(Vec<u8>, usize)>,
}

impl Cursor<'_> {
    /// To the last row that is not after `key`, or else the first.
    fn descend(&mut self, mut offset: u64, key: &[u8]) -> io::Result<()> {
        while self.path.len() <= self.run.about.height.into() {
            let (rows, mut at, mut next) = (self.run.blocks.rows(offset)?, 0, 0);
            while let Some((_, _, after)) = row_at(&rows, next).filter(|it| it.0 <= key) {
                (at, next) = (next, after);
            }
            if self.path.len() < self.run.about.height.into() {
                offset = place_in(row_at(&rows, at).expect("only a root can be empty").1);
            }
            self.path.push((rows, at));
        }
        Ok(())
    }
}

impl Source for Cursor<'_> {
    fn row(&self) -> Option<(&[u8], Value<'_>)> {
        let (rows, at) = self.path.last()?;
        row_at(rows, *at).map(|(key, value, _)| (key, value_in(value)))
    }

    fn advance(&mut self) -> io::Result<()> {
        let leaves = usize::from(self.run.about.height) + 1;
        while let depth @ 1.. = self.path.len() {
            let (rows, at) = &mut self.path[depth - 1];
            *at = row_at(rows, *at).map_or(*at, |it| it.2);
            match row_at(rows, *at).map(|it| it.1) {
                None => _ = self.path.pop(),
                Some(_) if depth == leaves => break,
                Some(child) => {
                    let offset = place_in(child);
                    return self.descend(offset, &[]);
                }
            }
        }
        Ok(())
    }
}

pub struct Draft<'a> {
    about: About,
    hashed: u8,
    filter: filter::Draft<'a>,
    writer: Writer<'a>,
    /// The block that is being filled at each height.
    levels: Vec<Vec<u8>>,
}

impl Draft<'_> {
    pub fn add(&mut self, key: &[u8], value: Value) -> io::Result<()> {
        self.about.rows += 1;
        if let Some(probe) = Probe::of(key, self.hashed) {
            self.about.hashed_rows += 1;
            self.filter.add(probe)?;
        }
        self.push(0, key, value)
    }

    fn push(&mut self, height: usize, key: &[u8], value: Value) -> io::Result<()> {
        if self.levels.len() == height {
            self.levels.push(Vec::new());
        }
        // With only one row in a block, a long key would make the tree grow for ever.
        let rows = &self.levels[height];
        if rows.len() >= FULL_BYTES && row_at(rows, 0).is_some_and(|it| it.2 < rows.len()) {
            self.end_block(height)?;
        }
        let rows = &mut self.levels[height];
        match value {
            Value::Here(bytes) => block::push_row(rows, key, &[&[HERE], bytes]),
            Value::There(place) => block::push_row(rows, key, &[&[THERE], &place.to_le_bytes()]),
        }
        Ok(())
    }

    fn end_block(&mut self, height: usize) -> io::Result<()> {
        let (mut rows, offset) = (std::mem::take(&mut self.levels[height]), self.writer.end());
        self.writer.add_block(&rows)?;
        let (first, ..) = row_at(&rows, 0).expect("only a root can be empty");
        self.push(height + 1, first, Value::There(offset))?;
        rows.clear();
        self.levels[height] = rows;
        Ok(())
    }

    fn finish(mut self) -> io::Result<About> {
        let mut height = 0;
        while height + 1 < self.levels.len() {
            self.end_block(height)?;
            height += 1;
        }
        let root = self.writer.end();
        self.writer.add_block(&self.levels[height])?;
        self.writer.write()?;
        self.filter.finish()?;
        Ok(About { root, height: height as u8, end: self.writer.end(), ..self.about })
    }
}
