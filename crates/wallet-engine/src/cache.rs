//! What history has shown of each id, over a store that is not trusted to keep it.
//!
//! A lost row would pay its id again, and no store's own checks cover all of its files. So one row
//! holds the sum of the hashes of all others, and a cache opens only if they add up to it.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{decode, encode};
use headwater_mutants::mutant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::{IdHash, Memory, Record};

const MEMORY_KEY: &[u8] = b"m";
const LINEAGES_KEY: &[u8] = b"l";
const SUM_KEY: &[u8] = b"s";
const RECORD: u8 = b'r';
/// Rows with no value, which keep the records in the order of history.
const PLACE: u8 = b'p';

/// A sorted store of bytes.
pub trait Rows {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// Visits the rows from `first` on, until `visit` returns false.
    fn scan(&self, first: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()>;
    /// A crash may undo the newest writes, but none from a durable one back.
    fn write(&mut self, rows: BTreeMap<Vec<u8>, Vec<u8>>, is_durable: bool) -> io::Result<()>;
}

/// Where a record stands in the list of them. It is the same in every wallet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// 0 if it is not known.
    pub snapshot: u64,
    pub key: IdHash,
}

impl Place {
    pub const FIRST: Self = Self { snapshot: 0, key: IdHash([0; 16]) };

    /// Where a list goes on after this one.
    pub fn next(self) -> Self {
        let key = u128::from_be_bytes(self.key.0).saturating_add(1);
        Self { key: IdHash(key.to_be_bytes()), ..self }
    }

    fn of(key: IdHash, record: &Record) -> Self {
        Self { snapshot: record.snapshot.unwrap_or(0), key }
    }

    fn row(self) -> Vec<u8> {
        encode(&(PLACE, self.snapshot.to_be_bytes(), self.key))
    }

    fn in_row(row: &[u8]) -> Option<Self> {
        let (kind, snapshot, key): (u8, _, _) = decode(row).ok()?;
        (kind == PLACE).then(|| Self { snapshot: u64::from_be_bytes(snapshot), key })
    }
}

pub struct Cache<R> {
    rows: R,
    unwritten: BTreeMap<Vec<u8>, Vec<u8>>,
    sum: u128,
}

impl<R: Rows> Cache<R> {
    /// Reads every row. It fails with `InvalidData` if one is lost, changed or out of date.
    pub fn open(rows: R) -> io::Result<Self> {
        let (mut sum, mut written) = (0u128, Ok(0));
        rows.scan(&[], |key, value| {
            match key {
                SUM_KEY => written = parse(value),
                _ => sum = sum.wrapping_add(row_hash(key, value)),
            }
            true
        })?;
        if written? != sum && !mutant("wallet-trusts-its-cache") {
            return Err(damaged("its rows do not add up to their checksum"));
        }
        Ok(Self { rows, unwritten: BTreeMap::new(), sum })
    }

    pub fn record(&self, key: IdHash) -> io::Result<Option<Record>> {
        self.get(&encode(&(RECORD, key)))?.as_deref().map(parse).transpose()
    }

    /// Joins it with what is known of the id. Returns the result, and whether the id is new.
    pub fn add(&mut self, key: IdHash, record: Record) -> io::Result<(Record, bool)> {
        let known = self.record(key)?;
        let record = known.clone().into_iter().fold(record, |new, old| old.joined_with(new));
        if known.as_ref() != Some(&record) {
            self.put(encode(&(RECORD, key)), &record)?;
            self.put(Place::of(key, &record).row(), &())?;
        }
        Ok((record, known.is_none()))
    }

    /// Up to `limit` written records from `first` on, through the snapshot `last`.
    pub fn list(&self, first: Place, last: u64, limit: usize) -> io::Result<Vec<(Place, Record)>> {
        let (mut found, mut outcome) = (Vec::new(), Ok(()));
        self.rows.scan(&first.row(), |row, _| {
            let Some(place) = Place::in_row(row).filter(|it| it.snapshot <= last) else {
                return false;
            };
            outcome = self.record(place.key).map(|record| {
                // A record that has moved leaves its old place behind.
                let record = record.filter(|record| Place::of(place.key, record) == place);
                found.extend(record.map(|record| (place, record)));
            });
            outcome.is_ok() && found.len() < limit
        })?;
        outcome.map(|()| found)
    }

    pub fn memory(&self) -> io::Result<Option<Memory>> {
        let memory = self.get(MEMORY_KEY)?.as_deref().map(parse).transpose()?;
        let lineages = self.get(LINEAGES_KEY)?.as_deref().map(parse).transpose()?;
        Ok(memory.map(|memory| Memory { lineages: lineages.unwrap_or_default(), ..memory }))
    }

    pub fn set_memory(&mut self, memory: &Memory) -> io::Result<()> {
        self.put(LINEAGES_KEY.into(), &memory.lineages)?;
        self.put(MEMORY_KEY.into(), memory)
    }

    /// Tells this content from any other, such as what is left when the newest writes are lost.
    pub fn sum(&self) -> u128 {
        self.sum
    }

    pub fn write(&mut self, is_durable: bool) -> io::Result<()> {
        if self.unwritten.is_empty() && !is_durable {
            return Ok(());
        }
        self.unwritten.insert(SUM_KEY.into(), encode(&self.sum));
        self.rows.write(std::mem::take(&mut self.unwritten), is_durable)
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.unwritten.get(key).map_or_else(|| self.rows.get(key), |it| Ok(Some(it.clone())))
    }

    fn put(&mut self, key: Vec<u8>, value: &impl BorshSerialize) -> io::Result<()> {
        let (old, value) = (self.get(&key)?.map_or(0, |old| row_hash(&key, &old)), encode(value));
        self.sum = self.sum.wrapping_sub(old).wrapping_add(row_hash(&key, &value));
        self.unwritten.insert(key, value);
        Ok(())
    }
}

fn row_hash(key: &[u8], value: &[u8]) -> u128 {
    xxh3_128_with_seed(value, xxh3_64(key))
}

fn parse<T: BorshDeserialize>(value: &[u8]) -> io::Result<T> {
    decode(value).map_err(|_| damaged("a row cannot be decoded"))
}

fn damaged(how: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, how)
}
