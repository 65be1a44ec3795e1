//! What history has shown of each id, over a store that is not trusted to keep it.
//!
//! A lost row would pay its id again, and no store's own checks cover all of its files. So one row
//! holds the sum of the hashes of all others, and a cache opens only if they add up to it. That sum
//! is also kept by bucket, so that whoever needs only a few ids reads only their buckets.

use std::collections::{BTreeMap, BTreeSet};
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
/// Rows with one bucket's part of the sum. They are not in it themselves.
const BUCKET: u8 = b'b';

/// A record's bucket is the first bits of its key.
const BUCKET_BITS: u32 = 10;
const PLACES_BUCKET: usize = 1 << BUCKET_BITS;
const MEMORY_BUCKET: usize = PLACES_BUCKET + 1;
const BUCKETS: usize = MEMORY_BUCKET + 1;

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
    /// By bucket.
    sums: Vec<u128>,
    /// The buckets whose rows lack their present sum. They are written only with a durable write.
    changed: BTreeSet<usize>,
}

impl<R: Rows> Cache<R> {
    /// Reads every row. It fails with `InvalidData` if one is lost, changed or out of date.
    pub fn open(rows: R) -> io::Result<Self> {
        let (mut cache, sum) = Self::unchecked(rows)?;
        cache.check_all(sum).map(|()| cache)
    }

    /// As [`Self::open`], but it may read only what the memory and the records of `keys` rest on.
    /// Nothing else in it must then be believed.
    pub fn open_for(rows: R, keys: &[IdHash]) -> io::Result<Self> {
        let (mut cache, sum) = Self::unchecked(rows)?;
        // The buckets' sums lag after a crash, and a cache of release 0.5.0 has none.
        if cache.sum() != sum {
            return cache.check_all(sum).map(|()| cache);
        }
        let buckets = keys.iter().map(|key| bucket_of(&encode(&(RECORD, key))));
        for bucket in BTreeSet::from_iter(buckets.chain([MEMORY_BUCKET])) {
            check(cache.add_up(bucket)? == cache.sums[bucket])?;
        }
        Ok(cache)
    }

    /// With the sum that its rows should have.
    fn unchecked(rows: R) -> io::Result<(Self, u128)> {
        let mut sums = vec![0; BUCKETS];
        rows.scan(&[BUCKET], |key, value| {
            let Ok((BUCKET, bucket)) = decode::<(u8, u16)>(key) else { return false };
            if let Some(sum) = sums.get_mut(usize::from(bucket)) {
                *sum = decode(value).unwrap_or(0);
            }
            true
        })?;
        let sum = rows.get(SUM_KEY)?.as_deref().map_or(Ok(0), parse)?;
        Ok((Self { rows, unwritten: BTreeMap::new(), sums, changed: BTreeSet::new() }, sum))
    }

    fn check_all(&mut self, sum: u128) -> io::Result<()> {
        let written = std::mem::replace(&mut self.sums, vec![0; BUCKETS]);
        self.rows.scan(&[], |key, value| {
            if key != SUM_KEY && !key.starts_with(&[BUCKET]) {
                let sum = &mut self.sums[bucket_of(key)];
                *sum = sum.wrapping_add(row_hash(key, value));
            }
            true
        })?;
        self.changed.extend((0..BUCKETS).filter(|it| written[*it] != self.sums[*it]));
        check(self.sum() == sum)
    }

    fn add_up(&self, bucket: usize) -> io::Result<u128> {
        let first = match bucket {
            MEMORY_BUCKET => LINEAGES_KEY.into(),
            _ => encode(&(RECORD, ((bucket as u16) << (u16::BITS - BUCKET_BITS)).to_be_bytes())),
        };
        let mut sum = 0u128;
        self.rows.scan(&first, |key, value| {
            let is_in_it = key != SUM_KEY && bucket_of(key) == bucket;
            sum = sum.wrapping_add(if is_in_it { row_hash(key, value) } else { 0 });
            is_in_it
        })?;
        Ok(sum)
    }

    pub fn record(&self, key: IdHash) -> io::Result<Option<Record>> {
        self.get(&encode(&(RECORD, key)))?.as_deref().map(parse).transpose()
    }

    /// Joins it with what is known of the id. Returns the result, and whether the id is new.
    pub fn add(&mut self, key: IdHash, record: Record) -> io::Result<(Record, bool)> {
        let row = encode(&(RECORD, key));
        let old = self.get(&row)?;
        // Only a bucket that was not checked can have a bad row.
        let known = old.as_deref().and_then(|old| parse::<Record>(old).ok());
        let record = known.clone().into_iter().fold(record, |new, old| old.joined_with(new));
        if known.as_ref() != Some(&record) {
            let place = Place::of(key, &record).row();
            if old.is_none() || self.get(&place)?.is_none() {
                self.replace(place, None, &());
            }
            self.replace(row, old, &record);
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
        self.sums.iter().fold(0, |sum, part| sum.wrapping_add(*part))
    }

    pub fn write(&mut self, is_durable: bool) -> io::Result<()> {
        if self.unwritten.is_empty() && !is_durable {
            return Ok(());
        }
        if is_durable {
            let row = |bucket| (encode(&(BUCKET, bucket as u16)), encode(&self.sums[bucket]));
            self.unwritten.extend(std::mem::take(&mut self.changed).into_iter().map(row));
        }
        self.unwritten.insert(SUM_KEY.into(), encode(&self.sum()));
        self.rows.write(std::mem::take(&mut self.unwritten), is_durable)
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.unwritten.get(key).map_or_else(|| self.rows.get(key), |it| Ok(Some(it.clone())))
    }

    fn put(&mut self, key: Vec<u8>, value: &impl BorshSerialize) -> io::Result<()> {
        let old = self.get(&key)?;
        self.replace(key, old, value);
        Ok(())
    }

    fn replace(&mut self, key: Vec<u8>, old: Option<Vec<u8>>, value: &impl BorshSerialize) {
        let (old, value) = (old.map_or(0, |old| row_hash(&key, &old)), encode(value));
        // Only the difference is added, so damage in a bucket that was not checked stays visible.
        let bucket = bucket_of(&key);
        let sum = &mut self.sums[bucket];
        *sum = sum.wrapping_sub(old).wrapping_add(row_hash(&key, &value));
        self.changed.insert(bucket);
        self.unwritten.insert(key, value);
    }
}

fn bucket_of(key: &[u8]) -> usize {
    match *key {
        [RECORD, high, low, ..] => {
            usize::from(u16::from_be_bytes([high, low]) >> (u16::BITS - BUCKET_BITS))
        }
        [PLACE, ..] => PLACES_BUCKET,
        _ => MEMORY_BUCKET,
    }
}

fn check(adds_up: bool) -> io::Result<()> {
    match adds_up || mutant("wallet-trusts-its-cache") {
        true => Ok(()),
        false => Err(damaged("its rows do not add up to their checksum")),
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

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use headwater_format::{HeadId, TransferId};

    use super::*;
    use crate::Ending;

    #[derive(Default)]
    struct Counted {
        rows: RefCell<BTreeMap<Vec<u8>, Vec<u8>>>,
        visits: Cell<usize>,
    }

    impl Rows for &Counted {
        fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
            Ok(self.rows.borrow().get(key).cloned())
        }

        fn scan(&self, from: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
            let rows = self.rows.borrow();
            let rows = rows.range(from.to_vec()..).inspect(|_| self.visits.update(|it| it + 1));
            { rows }.all(|(key, value)| visit(key, value));
            Ok(())
        }

        fn write(&mut self, rows: BTreeMap<Vec<u8>, Vec<u8>>, _: bool) -> io::Result<()> {
            self.rows.borrow_mut().extend(rows);
            Ok(())
        }
    }

    fn key(number: u64) -> IdHash {
        IdHash::of(&number.to_string())
    }

    fn pay(mut cache: Cache<&Counted>, numbers: std::ops::Range<u64>, is_durable: bool) {
        for number in numbers {
            let record = Record::new(Ending::Saved(TransferId([2; 32])), Some(number));
            cache.add(key(number), record).unwrap();
        }
        cache.set_memory(&Memory::new(HeadId([1; 32]))).unwrap();
        cache.write(is_durable).unwrap();
    }

    #[test]
    fn one_id_costs_its_bucket_and_a_crash_costs_one_whole_check() {
        let rows = Counted::default();
        pay(Cache::open(&rows).unwrap(), 0..20_000, false);
        pay(Cache::open_for(&rows, &[key(7)]).unwrap(), 0..0, true);
        assert!(rows.visits.take() > 40_000);
        assert!(Cache::open_for(&rows, &[key(7)]).unwrap().record(key(7)).unwrap().is_some());
        assert!(rows.visits.take() < BUCKETS + 100);
    }

    #[test]
    fn a_lost_row_is_found_by_the_first_that_needs_it_however_much_was_written_since() {
        for lost in [encode(&(RECORD, key(7))), MEMORY_KEY.into(), LINEAGES_KEY.into()] {
            let rows = Counted::default();
            pay(Cache::open(&rows).unwrap(), 0..100, true);
            let cache = Cache::open_for(&rows, &[]).unwrap();
            rows.rows.borrow_mut().remove(&lost).unwrap();
            pay(cache, 100..5_000, true);
            let error = Cache::open_for(&rows, &[key(7)]).err().unwrap();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
