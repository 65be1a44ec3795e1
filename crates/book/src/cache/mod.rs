//! What the book has shown of each id, over a store that is not trusted to keep it.
//!
//! A lost row would pay its id again, and no store's own checks cover all of its files. So one row
//! holds the sum of the hashes of all others, and a cache opens only if they add up to it. A command's
//! cache also keeps that sum by bucket, so that a run reads only the buckets that it needs.

mod filter;
mod inherit;
mod sums;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{HeadId, Output, TransferId, decode, encode};
use headwater_mutants::mutant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::memory::{Memory, Progress, Sources};
use crate::{Ending, IdHash, Order, Record, SeriesId, Source, short_hash};
use filter::Filter;
use sums::{Bucket, Sums};

const MEMORY_KEY: &[u8] = b"m";
/// After that key, and then a source.
const SOURCE: &[u8] = b"ms";
const SUM_KEY: &[u8] = b"s";
const RECORD: u8 = b'r';
/// After a record's key, and so in its bucket: when an id that was refused as too old was created.
const CREATED: u8 = b'c';
/// The same: an ending that an older release took on a member's word.
const HEARSAY: u8 = b'h';
/// The same: the order, if any, of an id that is known to have failed as the head before settled.
const FAILED: u8 = b'f';
/// The same: the name of the whole batch with which it has failed.
const BATCH: u8 = b'w';
/// Rows with no value, which keep the records in the order of history.
const PLACE: u8 = b'p';
/// Only a command's cache has this row, and the rows below.
const COMMAND_KEY: &[u8] = b"n";
/// Rows that find a payment's transfer by its output, or the id of a transfer that is hearsay.
const OUTPUT: u8 = b'o';
/// Rows with the buckets' parts of the sum. They are not in it themselves.
const SUMS: u8 = b'b';

const ROWS_AT_ONCE: usize = 10_000;

/// A sorted store of bytes.
pub trait Rows {
    /// Of the filter in front of it, which works well with up to ten ids for each.
    const FILTER_WORDS: usize = 8;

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
        [&[PLACE][..], &self.snapshot.to_be_bytes(), &self.key.0].concat()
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
    /// Of the rows that start with [`RECORD`], if all rows have been read.
    filter: Option<Filter>,
}

impl<R: Rows> Cache<R> {
    /// Reads every row. It fails with `InvalidData` if one is lost, changed or out of date.
    pub fn open(rows: R) -> io::Result<Self> {
        let filter = Some(Filter::new(R::FILTER_WORDS)?);
        let mut cache = Self { filter, ..Self::unchecked(rows)? };
        cache.check_all().map(|()| cache)
    }

    /// For a command. As [`Self::open`], but it may read only what the memory, the records of `keys`
    /// and the payments of `outputs` rest on. Nothing else in it must then be believed.
    pub fn open_for(rows: R, keys: &[IdHash], outputs: &[&Output]) -> io::Result<Self> {
        let mut cache = Self::unchecked(rows)?;
        // The buckets' sums lag after a crash, and a new cache has none.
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
        let cache = Self { rows, unwritten: BTreeMap::new(), sum, sums, filter: None };
        // No engine could start on such rows, so they must show as damage now.
        cache.sources().map(|_| cache)
    }

    fn check_all(&mut self) -> io::Result<()> {
        self.sums.iter_mut().for_each(Sums::clear);
        check_rows(&self.rows, |key, hash| {
            self.sums.iter_mut().for_each(|sums| sums.add(Bucket::of(key), hash));
            self.filter.iter_mut().filter(|_| is_of_id(key)).for_each(|it| it.add(key));
        })
    }

    /// Adds the rows that only a command needs, unless they are there.
    fn fit_for_commands(&mut self) -> io::Result<()> {
        if self.sums.is_some() {
            return Ok(());
        }
        let mut next = Some(Place::FIRST);
        while let Some(first) = next {
            let page = self.list(first, u64::MAX, ROWS_AT_ONCE)?;
            page.iter().try_for_each(|(place, record)| self.index(place.key, record))?;
            self.write(false)?;
            next = page.last().map(|(place, _)| place.next());
        }
        self.put(COMMAND_KEY.into(), &())?;
        self.write(false)?;
        self.sums = Some(Sums::read(&self.rows)?);
        self.check_all()
    }

    /// Takes over the dates of refused ids, which caches of earlier releases keep in the same rows.
    pub(crate) fn copy_dates(&mut self, from: &impl Rows) -> io::Result<()> {
        for_each_record(from, &[CREATED], |page| {
            page.into_iter().try_for_each(|(key, time_ms)| self.set_created_at_ms(key, time_ms))?;
            self.write(false)
        })
    }

    fn index(&mut self, key: IdHash, record: &Record) -> io::Result<()> {
        let (Some(order), Ending::Saved(transfer), None) =
            (&record.order, record.ending, record.head)
        else {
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
        self.get(&record_row(key))?.as_deref().map(parse).transpose()
    }

    /// The last written id of the same series that has ended in this head.
    pub(crate) fn newest_in_series(&self, id: SeriesId) -> io::Result<Option<Place>> {
        let (prefix, mut newest, mut outcome) = (encode(&(RECORD, id.key_prefix())), None, Ok(()));
        self.rows.scan(&prefix, |row, value| {
            let is_in_it = row.starts_with(&prefix);
            if is_in_it && let Ok((RECORD, key)) = decode(row) {
                outcome = parse(value).map(|it: Record| {
                    newest = newest.max(it.head.is_none().then(|| Place::of(key, &it)));
                });
            }
            is_in_it && outcome.is_ok()
        })?;
        outcome.map(|()| newest)
    }

    pub(crate) fn created_at_ms(&self, key: IdHash) -> io::Result<Option<u64>> {
        self.get(&encode(&(RECORD, key, CREATED)))?.as_deref().map(parse).transpose()
    }

    pub(crate) fn set_created_at_ms(&mut self, key: IdHash, time_ms: u64) -> io::Result<()> {
        self.put(encode(&(RECORD, key, CREATED)), &time_ms)
    }

    /// Some if the id is known to have failed in the head before, with its order if that is known too.
    pub(crate) fn failure(&self, key: IdHash) -> io::Result<Option<Option<Order>>> {
        self.get(&encode(&(RECORD, key, FAILED)))?.as_deref().map(parse).transpose()
    }

    /// The first order stays.
    pub(crate) fn set_failure(&mut self, key: IdHash, order: &Option<Order>) -> io::Result<()> {
        let first = self.failure(key)?.flatten();
        self.put(encode(&(RECORD, key, FAILED)), &first.as_ref().or(order.as_ref()))
    }

    pub(crate) fn failed_batch(&self, key: IdHash) -> io::Result<Option<u64>> {
        self.get(&encode(&(RECORD, key, BATCH)))?.as_deref().map(parse).transpose()
    }

    pub(crate) fn set_failed_batch(&mut self, key: IdHash, name: u64) -> io::Result<()> {
        self.put(encode(&(RECORD, key, BATCH)), &name)
    }

    pub(crate) fn hearsay(&self, key: IdHash) -> io::Result<Option<Record>> {
        self.get(&encode(&(RECORD, key, HEARSAY)))?.as_deref().map(parse).transpose()
    }

    /// The id that this transfer is said to have paid.
    pub(crate) fn hearsay_of(&self, transfer: TransferId) -> io::Result<Option<IdHash>> {
        self.get(&encode(&(OUTPUT, transfer)))?.as_deref().map(parse).transpose()
    }

    pub(crate) fn add_hearsay(&mut self, key: IdHash, record: &Record) -> io::Result<()> {
        if let Ending::Saved(transfer) = record.ending {
            self.put(encode(&(OUTPUT, transfer)), &key)?;
        }
        self.put(encode(&(RECORD, key, HEARSAY)), record)
    }

    /// The written hearsay of the next few ids after `last`.
    pub(crate) fn hearsay_after(&self, last: Option<IdHash>) -> io::Result<Vec<(IdHash, Record)>> {
        records_after(&self.rows, last, &[HEARSAY])
    }

    /// What [`Self::add`] would keep.
    pub(crate) fn joined(&self, key: IdHash, record: Record) -> io::Result<Record> {
        Ok(self.known(key)?.into_iter().fold(record, |new, known| known.joined_with(new)))
    }

    /// As [`Self::record`], for any id. Only a bucket that was not checked can have a bad row.
    pub(crate) fn known(&self, key: IdHash) -> io::Result<Option<Record>> {
        Ok(self.get(&record_row(key))?.and_then(|old| parse(&old).ok()))
    }

    /// Joins it with what is known of the id, and returns the result.
    pub(crate) fn add(&mut self, key: IdHash, record: Record) -> io::Result<Record> {
        let record = self.joined(key, record)?;
        self.set(key, &record).map(|()| record)
    }

    pub(crate) fn set(&mut self, key: IdHash, record: &Record) -> io::Result<()> {
        let row = record_row(key);
        let old = self.get(&row)?;
        if old.as_ref().is_none_or(|old| *old != encode(record)) {
            let place = Place::of(key, record).row();
            if record.head.is_none() && (old.is_none() || self.get(&place)?.is_none()) {
                self.replace(place, None, &());
            }
            if self.sums.is_some() {
                self.index(key, record)?;
            }
            self.replace(row.into(), old, record);
        }
        Ok(())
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
                let is_here = |it: &Record| it.head.is_none() && Place::of(place.key, it) == place;
                let record = record.filter(is_here);
                found.extend(record.map(|record| (place, record)));
            });
            outcome.is_ok() && found.len() < limit
        })?;
        outcome.map(|()| found)
    }

    /// None if the cache is empty.
    pub fn head(&self) -> io::Result<Option<HeadId>> {
        Ok(self.memory()?.map(|it| it.head))
    }

    /// Makes an empty cache this head's, durably.
    pub fn begin(&mut self, head: HeadId) -> io::Result<()> {
        self.set_memory(&Memory::new(head))?;
        self.write(true)
    }

    /// Has the book adopt these ids before the wallet pays. A source in another head must have settled.
    pub fn list_source(&mut self, source: Source) -> io::Result<()> {
        self.write(false)?;
        let known = self.sources()?.edit(source).clone();
        self.set_progress(source, &Progress { is_listed: true, ..known })?;
        self.write(true)
    }

    pub(crate) fn memory(&self) -> io::Result<Option<Memory>> {
        self.get(MEMORY_KEY)?.as_deref().map(parse).transpose()
    }

    pub(crate) fn set_memory(&mut self, memory: &Memory) -> io::Result<()> {
        self.put(MEMORY_KEY.into(), memory)
    }

    /// Those that are written.
    pub(crate) fn sources(&self) -> io::Result<Sources> {
        let mut found = Vec::new();
        self.rows.scan(SOURCE, |row, value| {
            let Some(source) = row.strip_prefix(SOURCE) else { return false };
            found.push(parse(source).and_then(|source| Ok((source, parse(value)?))));
            true
        })?;
        found.into_iter().collect::<Result<_, _>>().map(Sources::new)
    }

    pub(crate) fn set_progress(&mut self, source: Source, progress: &Progress) -> io::Result<()> {
        self.put([SOURCE, &encode(&source)].concat(), progress)
    }

    pub fn rows(&self) -> &R {
        &self.rows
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
        if is_of_id(key) && self.filter.as_ref().is_some_and(|it| !it.may_have(key)) {
            return Ok(None);
        }
        self.unwritten.get(key).map_or_else(|| self.rows.get(key), |it| Ok(Some(it.clone())))
    }

    fn put(&mut self, key: Vec<u8>, value: &impl BorshSerialize) -> io::Result<()> {
        let old = self.get(&key)?;
        self.replace(key, old, value);
        Ok(())
    }

    fn replace(&mut self, key: Vec<u8>, old: Option<Vec<u8>>, value: &impl BorshSerialize) {
        // An encoding has room for a kilobyte, and a batch may have very many.
        let value = encode(value).as_slice().to_vec();
        if old.as_ref() == Some(&value) && !mutant("wallet-rewrites-its-rows") {
            return;
        }
        let old = old.map_or(0, |old| row_hash(&key, &old));
        // Only the difference is added, so damage in a bucket that was not checked stays visible.
        let difference = row_hash(&key, &value).wrapping_sub(old);
        self.sum = self.sum.wrapping_add(difference);
        self.sums.iter_mut().for_each(|sums| sums.add(Bucket::of(&key), difference));
        self.filter.iter_mut().filter(|_| is_of_id(&key)).for_each(|it| it.add(&key));
        self.unwritten.insert(key, value);
    }
}

/// Gives `visit` each row's key and hash. Caches of earlier releases have the same sum.
pub(crate) fn check_rows(rows: &impl Rows, mut visit: impl FnMut(&[u8], u128)) -> io::Result<()> {
    let mut sum = 0u128;
    rows.scan(&[], |key, value| {
        if key != SUM_KEY && !key.starts_with(&[SUMS]) {
            let hash = row_hash(key, value);
            sum = sum.wrapping_add(hash);
            visit(key, hash);
        }
        true
    })?;
    check(sum == rows.get(SUM_KEY)?.as_deref().map_or(Ok(0), parse)?)
}

/// The rows of the next few ids after `last` whose keys end in `suffix`. None are left if it is empty.
pub(crate) fn records_after<T: BorshDeserialize>(
    rows: &impl Rows,
    last: Option<IdHash>,
    suffix: &[u8],
) -> io::Result<Vec<(IdHash, T)>> {
    let first = last.map_or(vec![RECORD], |last| encode(&(RECORD, last, u8::MAX)));
    let mut found = Vec::new();
    rows.scan(&first, |row, value| {
        if let Some(Ok((RECORD, key))) = row.strip_suffix(suffix).map(decode::<(u8, IdHash)>) {
            found.push(parse(value).map(|value| (key, value)));
        }
        row.starts_with(&[RECORD]) && found.len() < ROWS_AT_ONCE
    })?;
    found.into_iter().collect()
}

/// Visits all such rows. It scans them in parts, so `visit` can write.
pub(crate) fn for_each_record<T: BorshDeserialize>(
    rows: &impl Rows,
    suffix: &[u8],
    mut visit: impl FnMut(Vec<(IdHash, T)>) -> io::Result<()>,
) -> io::Result<()> {
    let mut page = records_after(rows, None, suffix)?;
    while let Some(last) = page.last().map(|it| it.0) {
        visit(page)?;
        page = records_after(rows, Some(last), suffix)?;
    }
    Ok(())
}

fn record_row(IdHash(hash): IdHash) -> [u8; 17] {
    std::array::from_fn(|at| at.checked_sub(1).map_or(RECORD, |at| hash[at]))
}

fn is_of_id(key: &[u8]) -> bool {
    key.starts_with(&[RECORD])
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

pub(crate) fn parse<T: BorshDeserialize>(value: &[u8]) -> io::Result<T> {
    decode(value).map_err(|_| damaged("a row cannot be decoded"))
}

fn damaged(how: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, how)
}
