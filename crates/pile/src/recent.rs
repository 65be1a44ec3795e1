//! One log's rows, in memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::RwLock;
use smallvec::SmallVec;

use crate::Settings;
use crate::block::{self, row_at};
use crate::filter::Probe;
use crate::log::Log;
use crate::merged::Source;
use crate::values::Value;

/// A lock is held for no more rows than this, so that readers and the writer hardly wait.
const ROWS_AT_ONCE: usize = 32;
const BYTES_FOR_EACH_WORD: usize = 512;

pub struct Recent {
    pub log: Log,
    hashed: u8,
    /// A Bloom filter, by which the look-up of a new key takes no lock.
    words: Box<[AtomicU64]>,
    rows: RwLock<Rows>,
}

#[derive(Default)]
struct Rows {
    writes: Vec<Vec<u8>>,
    bytes: usize,
    /// Each key's newest write, and its row's offset there.
    places: BTreeMap<Key, (u32, u32)>,
}

/// Ordered as its bytes are. The numbers are the first of those, and decide most comparisons.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Key(u64, u64, SmallVec<[u8; 32]>);

impl Key {
    fn of(key: &[u8]) -> Self {
        let (mut start, count) = ([0; 16], key.len().min(16));
        start[..count].copy_from_slice(&key[..count]);
        let start = u128::from_be_bytes(start);
        Self((start >> 64) as u64, start as u64, SmallVec::from_slice(key))
    }
}

impl Rows {
    fn at(&self, (write, at): (u32, u32)) -> (&[u8], &[u8], usize) {
        row_at(&self.writes[write as usize], at as usize).expect("a row was there")
    }
}

impl Recent {
    pub fn new(log: Log, settings: &Settings) -> Self {
        let words = (0..=settings.log_bytes / BYTES_FOR_EACH_WORD).map(|_| 0.into()).collect();
        Self { log, hashed: settings.hashed, words, rows: RwLock::default() }
    }

    pub fn bytes(&self) -> usize {
        self.rows.read().bytes
    }

    pub fn count_hashed(&self) -> u64 {
        let range = Key::of(&[self.hashed])..;
        self.rows.read().places.range(range).take_while(|it| it.0.2[0] == self.hashed).count()
            as u64
    }

    pub fn add(&self, write: Vec<u8>) {
        let (mut keys, mut at) = (Vec::new(), 0);
        while let Some((key, _, next)) = row_at(&write, at) {
            if let Some(probe) = Probe::of(key, self.hashed) {
                let (word, bits) = probe.in_one_word(self.words.len());
                self.words[word].fetch_or(bits, Relaxed);
            }
            keys.push((Key::of(key), u32::try_from(at).expect("a write is short")));
            at = next;
        }
        let mut rows = self.rows.write();
        let number = rows.writes.len() as u32;
        rows.bytes += write.len();
        rows.writes.push(write);
        for (count, (key, at)) in (1..).zip(keys) {
            rows.places.insert(key, (number, at));
            if count % ROWS_AT_ONCE == 0 {
                parking_lot::RwLockWriteGuard::bump(&mut rows);
            }
        }
    }

    pub fn warm(&self, probe: Probe) {
        prefetch_index::prefetch_index(&self.words, probe.in_one_word(self.words.len()).0);
    }

    pub fn get(&self, key: &[u8], probe: Option<Probe>) -> Option<Vec<u8>> {
        let word = probe.map(|it| it.in_one_word(self.words.len()));
        if word.is_some_and(|(word, bits)| self.words[word].load(Relaxed) & bits != bits) {
            return None;
        }
        let rows = self.rows.read();
        rows.places.get(&Key::of(key)).map(|place| rows.at(*place).1.into())
    }

    pub fn rows_from(&self, first: &[u8]) -> Cursor<'_> {
        Cursor { recent: self, page: self.page(Bound::Included(first)), at: 0 }
    }

    fn page(&self, first: Bound<&[u8]>) -> Vec<u8> {
        let (rows, mut page) = (self.rows.read(), Vec::new());
        let places = rows.places.range((first.map(Key::of), Bound::Unbounded)).take(ROWS_AT_ONCE);
        for (key, value, _) in places.map(|it| rows.at(*it.1)) {
            block::push_row(&mut page, key, &[value]);
        }
        page
    }
}

pub struct Cursor<'a> {
    recent: &'a Recent,
    page: Vec<u8>,
    at: usize,
}

impl Source for Cursor<'_> {
    fn row(&self) -> Option<(&[u8], Value<'_>)> {
        row_at(&self.page, self.at).map(|(key, value, _)| (key, Value::Here(value)))
    }

    fn advance(&mut self) -> io::Result<()> {
        match row_at(&self.page, self.at) {
            Some((last, _, next)) if next == self.page.len() => {
                (self.page, self.at) = (self.recent.page(Bound::Excluded(last)), 0)
            }
            Some((_, _, next)) => self.at = next,
            None => {}
        }
        Ok(())
    }
}
