//! What history has shown of each id, over a store that is not trusted to keep it.
//!
//! A lost row would pay its id again, and no store's own checks cover all of its files. So one row
//! holds the sum of the hashes of all others, and a cache opens only if they add up to it. A command's
//! cache also keeps that sum by bucket, so that a run reads only the buckets that it needs.

mod sums;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Output, TransferId, decode, encode};
use headwater_mutants::mutant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::{Ending, IdHash, Memory, Record, short_hash};
use sums::{Bucket, Sums};

const MEMORY_KEY: &[u8] = b"m";
const LINEAGES_KEY: &[u8] = b"l";
const NOTES_KEY: &[u8] = b"mn";
const SUM_KEY: &[u8] = b"s";
const RECORD: u8 = b'r';
/// After a record's key, and so in its bucket: when an id that was refused as too old was created.
const CREATED: u8 = b'c';
/// The same, and then an address: how that one, which is not listed, has ended the id.
const UNLISTED: u8 = b'u';
/// Rows with no value, which keep the records in the order of history.
const PLACE: u8 = b'p';
/// Only a command's cache has this row, and the rows below.
const COMMAND_KEY: &[u8] = b"n";
/// Rows that find a payment's transfer by its output.
const OUTPUT: u8 = b'o';
/// Rows with the buckets' parts of the sum. They are not in it themselves.
const SUMS: u8 = b'b';

const INDEXED_AT_ONCE: usize = 10_000;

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
    /// Only for a command.
    sums: Option<Sums>,
}

impl<R: Rows> Cache<R> {
    /// Reads every row. It fails with `InvalidData` if one is lost, changed or out of date.
    pub fn open(rows: R) -> io::Result<Self> {
        let mut cache = Self::unchecked(rows)?;
        cache.check_all().map(|()| cache)
    }

    /// For a command. As [`Self::open`], but it may read only what the memory, the records of `keys`
    /// and the payments of `outputs` rest on. Nothing else in it must then be believed.
    pub fn open_for(rows: R, keys: &[IdHash], outputs: &[&Output]) -> io::Result<Self> {
        let mut cache = Self::unchecked(rows)?;
        // The buckets' sums lag after a crash, and a cache of release 0.5.0 has none.
        let Some(sums) = cache.sums.as_ref().filter(|sums| sums.total() == cache.sum) else {
            cache.check_all()?;
            return cache.fit_for_commands().map(|()| cache);
        };
        let records = keys.iter().map(|key| encode(&(RECORD, key)));
        let rows = records.chain(outputs.iter().map(|output| output_prefix(output)));
        for bucket in BTreeSet::from_iter(rows.map(|row| Bucket::of(&row)).chain([Bucket::MEMORY]))
        {
            let mut sum = 0u128;
            cache.rows.scan(&bucket.first_row(), |key, value| {
                let is_in_it = key != SUM_KEY && Bucket::of(key) == bucket;
                sum = sum.wrapping_add(if is_in_it { row_hash(key, value) } else { 0 });
                is_in_it
            })?;
            check(sum == sums.get(bucket))?;
        }
        Ok(cache)
    }

    fn unchecked(rows: R) -> io::Result<Self> {
        let sum = rows.get(SUM_KEY)?.as_deref().map_or(Ok(0), parse)?;
        let sums = rows.get(COMMAND_KEY)?.map(|_| Sums::read(&rows)).transpose()?;
        Ok(Self { rows, unwritten: BTreeMap::new(), sum, sums })
    }

    fn check_all(&mut self) -> io::Result<()> {
        let mut sum = 0u128;
        self.sums.iter_mut().for_each(Sums::clear);
        self.rows.scan(&[], |key, value| {
            if key != SUM_KEY && !key.starts_with(&[SUMS]) {
                let hash = row_hash(key, value);
                sum = sum.wrapping_add(hash);
                self.sums.iter_mut().for_each(|sums| sums.add(Bucket::of(key), hash));
            }
            true
        })?;
        check(sum == self.sum)
    }

    /// Adds the rows that only a command needs, unless they are there.
    fn fit_for_commands(&mut self) -> io::Result<()> {
        if self.sums.is_some() {
            return Ok(());
        }
        let mut next = Some(Place::FIRST);
        while let Some(first) = next {
            let page = self.list(first, u64::MAX, INDEXED_AT_ONCE)?;
            page.iter().try_for_each(|(place, record)| self.index(place.key, record))?;
            self.write(false)?;
            next = page.last().map(|(place, _)| place.next());
        }
        self.put(COMMAND_KEY.into(), &())?;
        self.write(false)?;
        self.sums = Some(Sums::read(&self.rows)?);
        self.check_all()
    }

    fn index(&mut self, key: IdHash, record: &Record) -> io::Result<()> {
        let (Some(order), Ending::Saved(transfer)) = (&record.order, record.ending) else {
            return Ok(());
        };
        self.put([output_prefix(&order.output), encode(&key)].concat(), &transfer)
    }

    /// For a command: up to `limit` written payments of exactly `output`, whose id `counts`.
    pub fn payments_of(
        &self,
        output: &Output,
        counts: impl Fn(&IdHash) -> bool,
        limit: usize,
    ) -> io::Result<Vec<TransferId>> {
        let (prefix, mut found) = (output_prefix(output), Vec::new());
        self.rows.scan(&prefix, |row, value| {
            let Some(key) = row.strip_prefix(&prefix[..]) else { return false };
            if parse(key).is_ok_and(|key| counts(&key)) {
                found.push(parse(value));
            }
            found.len() < limit
        })?;
        found.into_iter().collect()
    }

    pub fn record(&self, key: IdHash) -> io::Result<Option<Record>> {
        self.get(&encode(&(RECORD, key)))?.as_deref().map(parse).transpose()
    }

    pub fn created_at_ms(&self, key: IdHash) -> io::Result<Option<u64>> {
        self.get(&encode(&(RECORD, key, CREATED)))?.as_deref().map(parse).transpose()
    }

    pub fn set_created_at_ms(&mut self, key: IdHash, time_ms: u64) -> io::Result<()> {
        self.put(encode(&(RECORD, key, CREATED)), &time_ms)
    }

    pub(crate) fn unlisted_record(&self, key: IdHash, by: Address) -> io::Result<Option<Record>> {
        self.get(&encode(&(RECORD, key, UNLISTED, by)))?.as_deref().map(parse).transpose()
    }

    pub(crate) fn add_unlisted(
        &mut self,
        key: IdHash,
        by: Address,
        record: Record,
    ) -> io::Result<()> {
        // Only a bucket that was not checked can have a bad row.
        let known = self.unlisted_record(key, by).ok().flatten();
        let record = known.into_iter().fold(record, |new, known| known.joined_with(new));
        self.put(encode(&(RECORD, key, UNLISTED, by)), &record)
    }

    /// All that are written.
    pub(crate) fn unlisted_records(&self, by: Address) -> io::Result<Vec<(IdHash, Record)>> {
        let mut found = Vec::new();
        self.rows.scan(&[RECORD], |row, value| {
            if let Ok((RECORD, key, UNLISTED, address)) = decode::<(u8, _, u8, Address)>(row) {
                found.extend(parse(value).ok().filter(|_| address == by).map(|it| (key, it)));
            }
            row.starts_with(&[RECORD])
        })?;
        Ok(found)
    }

    /// Joins it with what is known of the id. Returns the result, and whether the id is new.
    pub fn add(&mut self, key: IdHash, record: Record) -> io::Result<(Record, bool)> {
        self.join(key, record, |new, known| known.joined_with(new))
    }

    /// For an ending that came before any that is known.
    pub(crate) fn add_earlier(&mut self, key: IdHash, record: Record) -> io::Result<Record> {
        Ok(self.join(key, record, Record::joined_with)?.0)
    }

    fn join(
        &mut self,
        key: IdHash,
        record: Record,
        joined: impl Fn(Record, Record) -> Record,
    ) -> io::Result<(Record, bool)> {
        let row = encode(&(RECORD, key));
        let old = self.get(&row)?;
        // Only a bucket that was not checked can have a bad row.
        let known = old.as_deref().and_then(|old| parse::<Record>(old).ok());
        let record = known.clone().into_iter().fold(record, joined);
        if known.as_ref() != Some(&record) {
            let place = Place::of(key, &record).row();
            if old.is_none() || self.get(&place)?.is_none() {
                self.replace(place, None, &());
            }
            if self.sums.is_some() {
                self.index(key, &record)?;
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
        let memory: Option<Memory> = self.get(MEMORY_KEY)?.as_deref().map(parse).transpose()?;
        let Some(memory) = memory else { return Ok(None) };
        let notes = self.get(NOTES_KEY)?.as_deref().map(parse).transpose()?;
        let newer = self.get(LINEAGES_KEY)?.as_deref().map(parse).transpose()?;
        let (lineages, told_early, rechecked) = newer.unwrap_or_default();
        let memory = Memory { lineages, told_early, rechecked, ..memory };
        Ok(Some(match notes {
            Some(notes) => Memory { notes, ..memory },
            None => memory.of_older_release(),
        }))
    }

    /// Whether no release after 0.6.0 has written it.
    pub fn lacks_notes(&self) -> io::Result<bool> {
        Ok(self.get(NOTES_KEY)?.is_none())
    }

    /// Whether release 0.5.0 wrote it.
    pub fn is_old(&self) -> io::Result<bool> {
        Ok(self.get(MEMORY_KEY)?.is_some() && self.get(LINEAGES_KEY)?.is_none())
    }

    pub fn set_memory(&mut self, memory: &Memory) -> io::Result<()> {
        self.put(LINEAGES_KEY.into(), &(&memory.lineages, &memory.told_early, memory.rechecked))?;
        self.put(NOTES_KEY.into(), &memory.notes)?;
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
        if let Some(sums) = self.sums.as_mut().filter(|_| is_durable) {
            self.unwritten.extend(sums.take_changed_rows());
        }
        self.unwritten.insert(SUM_KEY.into(), encode(&self.sum));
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
        let difference = row_hash(&key, &value).wrapping_sub(old);
        self.sum = self.sum.wrapping_add(difference);
        self.sums.iter_mut().for_each(|sums| sums.add(Bucket::of(&key), difference));
        self.unwritten.insert(key, value);
    }
}

fn output_prefix(output: &Output) -> Vec<u8> {
    encode(&(OUTPUT, short_hash::<12>("paid output", output)))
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
