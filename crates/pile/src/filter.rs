//! A run's Bloom filter, which shows that it lacks a key.
//!
//! A key has all its bits in one line of the processor's cache, and each line has its own checksum. So
//! one that is left in its file costs one small read. The lines are in the order of their keys, so a
//! merge writes them as it goes.

use std::io;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::block::{Blocks, Writer};

pub const LINE_BYTES: usize = 64;
/// A key has one bit in each. The eighth word is the checksum.
const WORDS: usize = 7;
/// That lets about one in 400 absent keys pass.
const KEYS_FOR_EACH_LINE: u64 = 32;
const LINES_AT_ONCE: u64 = 64;

#[derive(Clone, Copy)]
pub struct Probe {
    /// The key's own hash, which grows with the key.
    place: u64,
    bits: u64,
}

impl Probe {
    /// None unless the key is of the kind that filters have.
    pub fn of(key: &[u8], hashed: u8) -> Option<Self> {
        let place = u64::from_be_bytes(*key.strip_prefix(&[hashed])?.first_chunk()?);
        Some(Self { place, bits: xxh3_64(key) })
    }

    fn line(self, lines: u64) -> u64 {
        ((u128::from(self.place) * u128::from(lines)) >> 64) as u64
    }

    fn bit(self, word: usize) -> u64 {
        1 << (self.bits >> (6 * word) & 63)
    }

    /// For a smaller filter, of so many words.
    pub fn in_one_word(self, words: usize) -> (usize, u64) {
        ((self.bits >> 32) as usize % words, (0..4).fold(0, |bits, at| bits | self.bit(at)))
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; WORDS]);

impl Line {
    fn may_have(&self, probe: Probe) -> bool {
        (0..WORDS).fold(0, |lacks, word| lacks | (probe.bit(word) & !self.0[word])) == 0
    }

    fn bytes(&self, seed: u64) -> [u8; LINE_BYTES] {
        let mut words = [[0; 8]; WORDS + 1];
        words[..WORDS].copy_from_slice(&self.0.map(u64::to_le_bytes));
        words[WORDS] = xxh3_64_with_seed(words[..WORDS].as_flattened(), seed).to_le_bytes();
        words.as_flattened().try_into().expect("that is a line")
    }

    fn read(run: &Blocks, offset: u64, bytes: &[u8; LINE_BYTES]) -> io::Result<Self> {
        let line = Self(std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at])));
        let is_sound = line.bytes(run.seed(offset)) == *bytes;
        is_sound.then_some(line).ok_or_else(|| run.damage_at(offset))
    }
}

pub fn lines_for(keys: u64) -> u64 {
    keys.div_ceil(KEYS_FOR_EACH_LINE).max(1)
}

/// For a filter that is left in its file.
pub fn may_have(run: &Blocks, lines: u64, probe: Probe) -> io::Result<bool> {
    let (offset, mut bytes) = (probe.line(lines) * LINE_BYTES as u64, [0; LINE_BYTES]);
    run.read_exact(&mut bytes, offset)?;
    Ok(Line::read(run, offset, &bytes)?.may_have(probe))
}

/// For as long as it `goes_on`.
pub fn check(run: &Blocks, lines: u64, goes_on: &mut impl FnMut() -> bool) -> io::Result<()> {
    let firsts = (0..lines).step_by(LINES_AT_ONCE as usize);
    firsts.take_while(|_| goes_on()).try_for_each(|first| read_some(run, lines, first, drop))
}

fn read_some(run: &Blocks, lines: u64, first: u64, mut take: impl FnMut(Line)) -> io::Result<()> {
    let mut some = vec![[0; LINE_BYTES]; LINES_AT_ONCE.min(lines - first) as usize];
    run.read_exact(some.as_flattened_mut(), first * LINE_BYTES as u64)?;
    for (number, bytes) in (first..).zip(&some) {
        take(Line::read(run, number * LINE_BYTES as u64, bytes)?);
    }
    Ok(())
}

/// One that is in memory.
pub struct Filter(Vec<Line>);

impl Filter {
    pub fn read(run: &Blocks, lines: u64) -> io::Result<Self> {
        let mut all = Vec::with_capacity(lines as usize);
        for first in (0..lines).step_by(LINES_AT_ONCE as usize) {
            read_some(run, lines, first, |line| all.push(line))?;
        }
        Ok(Self(all))
    }

    pub fn warm(&self, probe: Probe) {
        prefetch_index::prefetch_index(&self.0, probe.line(self.0.len() as u64) as usize);
    }

    pub fn may_have(&self, probe: Probe) -> bool {
        self.0[probe.line(self.0.len() as u64) as usize].may_have(probe)
    }
}

/// Writes it at the start of a run's file.
pub struct Draft<'a> {
    run: &'a Blocks,
    writer: Writer<'a>,
    lines: u64,
    line: Line,
}

impl<'a> Draft<'a> {
    pub fn new(run: &'a Blocks, lines: u64) -> Self {
        Self { run, writer: Writer::new(run, 0), lines, line: Line::default() }
    }

    /// In the order of the keys.
    pub fn add(&mut self, probe: Probe) -> io::Result<()> {
        self.go_to(probe.line(self.lines))?;
        (0..WORDS).for_each(|word| self.line.0[word] |= probe.bit(word));
        Ok(())
    }

    fn go_to(&mut self, number: u64) -> io::Result<()> {
        let offset = number * LINE_BYTES as u64;
        assert!(self.writer.end() <= offset, "keys come in order");
        while self.writer.end() < offset {
            let bytes = std::mem::take(&mut self.line).bytes(self.run.seed(self.writer.end()));
            self.writer.add_bytes(&bytes)?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.go_to(self.lines).and_then(|()| self.writer.write())
    }
}
