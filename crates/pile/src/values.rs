//! The file of values. Runs point into it, so that merges move only keys.

use std::borrow::Cow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_store::Disk;

use crate::block::{self, Blocks, FULL_BYTES, Writer, row_at};

pub const FILE: &str = "values";
/// No longer one is kept in a run itself.
const SHORT_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Here(&'a [u8]),
    /// A block's offset, and below that 16 bits for the row's in the block.
    There(u64),
}

/// How much of the file counts.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct About {
    id: u64,
    pub end: u64,
    /// The offset and checksum of the last block, which is random. A copy that has gone on otherwise
    /// has other values at the same places.
    mark: Option<(u64, u64)>,
}

impl About {
    pub fn empty() -> Self {
        Self { id: rand::random(), end: 0, mark: None }
    }
}

pub struct Values(pub Blocks);

impl Values {
    pub fn open(folder: &dyn Disk, about: &About) -> io::Result<Self> {
        let blocks = Blocks::open(folder, FILE.into(), about.id, about.end)?;
        match about.mark {
            Some((offset, mark)) if blocks.with_block(offset, |it| it.checksum)? != mark => {
                Err(blocks.damage_at(offset))
            }
            _ => Ok(Self(blocks)),
        }
    }

    pub fn read<'a>(&self, value: Value<'a>) -> io::Result<Cow<'a, [u8]>> {
        match value {
            Value::Here(bytes) => Ok(bytes.into()),
            Value::There(place) => {
                let rows = self.0.rows(place >> 16)?;
                let row = row_at(&rows, usize::from(place as u16));
                Ok(row.ok_or_else(|| self.0.damage_at(place >> 16))?.1.to_vec().into())
            }
        }
    }

    /// It writes over whatever a crash has left behind the end.
    pub fn draft(&self, about: About) -> Draft<'_> {
        Draft { blocks: &self.0, writer: Writer::new(&self.0, about.end), rows: Vec::new() }
    }
}

pub struct Draft<'a> {
    blocks: &'a Blocks,
    writer: Writer<'a>,
    rows: Vec<u8>,
}

impl Draft<'_> {
    /// Returns what a run is to keep.
    pub fn add<'a>(&mut self, value: Value<'a>) -> io::Result<Value<'a>> {
        let bytes = match value {
            Value::Here(bytes) if bytes.len() > SHORT_BYTES => bytes,
            _ => return Ok(value),
        };
        if self.rows.len() >= FULL_BYTES {
            self.writer.add_block(&self.rows)?;
            self.rows.clear();
        }
        let place = self.writer.end() << 16 | self.rows.len() as u64;
        block::push_row(&mut self.rows, &[], &[bytes]);
        Ok(Value::There(place))
    }

    /// Durable on return.
    pub fn finish(mut self) -> io::Result<About> {
        self.writer.add_block(&self.rows)?;
        let mark = (self.writer.end(), self.writer.add_block(&rand::random::<[u8; 8]>())?);
        self.writer.write()?;
        self.blocks.file.sync()?;
        Ok(About { id: self.blocks.id, end: self.writer.end(), mark: Some(mark) })
    }
}
