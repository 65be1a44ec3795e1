//! What the book has shown of each id.
//!
//! A lost row would pay its id again. So one row holds the sum of the hashes of all others. Unless its
//! store checks every read, a cache opens only if they add up to that.

mod inherit;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{HeadId, Output, TransferId, decode, encode};
use headwater_mutants::mutant;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::memory::{Memory, Progress, Sources};
use crate::{Ending, IdHash, Order, Origin, Record, SeriesId, Source, short_hash};

const MEMORY_KEY: &[u8] = b"m";
/// After that key, and then a source.
const SOURCE: &[u8] = b"ms";
const SUM_KEY: &[u8] = b"s";
const RECORD: u8 = b'r';
/// After a record's key: when an id that was refused as too old was created.
const CREATED: u8 = b'c';
/// The same: an ending that an older release took on a member's word.
const HEARSAY: u8 = b'h';
/// The same: the order, if any, of an id that is known to have failed as the head before settled.
const FAILED: u8 = b'f';
/// The same: the name of the whole batch with which it has failed.
const BATCH: u8 = b'w';
/// After an output's hash in place of an id's: it has rows of [`OUTPUT`]. A store finds quickly that
/// this one is missing, where a scan for those would read a little of all its files.
const IS_PAID: u8 = b'p';
/// Rows with no value, which keep the records in the order of history.
const PLACE: u8 = b'p';
/// Only a command's cache has this row, those of [`IS_PAID`], and the rows below. Before 0.11.0 it was `n`.
const COMMAND_KEY: &[u8] = b"n2";
/// Rows that find a payment's transfer by its output, or the id of a transfer that is hearsay.
const OUTPUT: u8 = b'o';
/// Rows in which commands before 0.11.0 kept parts of the sum. They are not in it themselves.
const SUMS: u8 = b'b';

const ROWS_AT_ONCE: usize = 10_000;

/// The rows of one write.
pub type Written = foldhash::HashMap<SmallVec<[u8; 32]>, Vec<u8>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durable {
    Later,
    /// Nothing waits for that.
    Soon,
    Now,
}

/// A sorted store of bytes.
pub trait Rows {
    /// Whether each read gives what was written, or else fails with `InvalidData`.
    const CHECKS_READS: bool = false;
    /// The keys that start with this go on with an id's hash. Most that are asked for have no row.
    const HASHED: u8 = RECORD;

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// Visits the rows from `first` on, until `visit` returns false.
    fn scan(&self, first: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()>;
    /// A crash may undo the newest writes, but none from a durable one back.
    fn write(&mut self, rows: Written, durable: Durable) -> io::Result<()>;

    /// These keys are about to be asked for.
    fn warm(&self, _keys: &[[u8; 17]]) {}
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

    fn row(self) -> [u8; 25] {
        let mut row = [PLACE; 25];
        row[1..9].copy_from_slice(&self.snapshot.to_be_bytes());
        row[9..].copy_from_slice(&self.key.0);
        row
    }

    fn in_row(row: &[u8]) -> Option<Self> {
        let (kind, snapshot, key): (u8, _, _) = decode(row).ok()?;
        (kind == PLACE).then(|| Self { snapshot: u64::from_be_bytes(snapshot), key })
    }
}

pub struct Cache<R> {
    rows: R,
    unwritten: Written,
    sum: u128,
    is_for_commands: bool,
    /// The last id that was found to have no record. Each step of its ending asks again.
    last_absent: Cell<Option<IdHash>>,
    scratch: Vec<u8>,
}

impl<R: Rows> Cache<R> {
    /// It fails with `InvalidData` if it finds a row that is lost, changed or out of date.
    pub fn open(rows: R) -> io::Result<Self> {
        if !R::CHECKS_READS {
            check_rows(&rows, |_, _| {})?;
        }
        let sum = rows.get(SUM_KEY)?.as_deref().map_or(Ok(0), parse)?;
        let is_for_commands = rows.get(COMMAND_KEY)?.is_some();
        let cache = Self {
            rows,
            unwritten: Written::default(),
            sum,
            is_for_commands,
            last_absent: None.into(),
            scratch: Vec::new(),
        };
        // No engine could start on such rows, so they must show as damage now.
        cache.sources().map(|_| cache)
    }

    /// For a command. It also reads each id's record, or else the payments of the output beside it, so
    /// that damage there shows while this run can still begin afresh.
    pub fn open_for(rows: R, ids: &[(IdHash, Option<&Output>)]) -> io::Result<Self> {
        let mut cache = Self::open(rows)?;
        cache.fit_for_commands()?;
        for &(key, output) in ids {
            if let (None, Some(output)) = (cache.record(key)?, output) {
                cache.payments_of(output, |_| true, 1)?;
            }
        }
        Ok(cache)
    }

    /// Fills empty rows with those of another store. It fails with `InvalidData` unless those add up.
    pub fn copy(from: &impl Rows, to: &mut R) -> io::Result<()> {
        let (mut page, mut written) = (Written::default(), Ok(()));
        check_rows(from, |key, value| {
            page.insert(key.into(), value.into());
            if page.len() == ROWS_AT_ONCE {
                let page = std::mem::take(&mut page);
                written = std::mem::replace(&mut written, Ok(()))
                    .and_then(|()| to.write(page, Durable::Later));
            }
        })?;
        page.extend(from.get(SUM_KEY)?.map(|sum| (SUM_KEY.into(), sum)));
        written.and_then(|()| to.write(page, Durable::Now))
    }

    /// Adds the rows that only a command needs, unless they are there.
    fn fit_for_commands(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_for_commands, true) {
            return Ok(());
        }
        let mut next = Some(Place::FIRST);
        while let Some(first) = next {
            let page = self.list(first, u64::MAX, ROWS_AT_ONCE)?;
            page.iter().try_for_each(|(place, record)| self.index(place.key, record, false))?;
            self.write(false)?;
            next = page.last().map(|(place, _)| place.next());
        }
        self.put(COMMAND_KEY.into(), &())?;
        self.write(false)
    }

    /// Takes over the dates of refused ids, which caches of earlier releases keep in the same rows.
    pub(crate) fn copy_dates(&mut self, from: &impl Rows) -> io::Result<()> {
        for_each_record(from, &[CREATED], |page| {
            page.into_iter().try_for_each(|(key, time_ms)| self.set_created_at_ms(key, time_ms))?;
            self.write(false)
        })
    }

    /// A row of [`OUTPUT`] is slow to miss, so none is looked for if the id `is_new`.
    fn index(&mut self, key: IdHash, record: &Record, is_new: bool) -> io::Result<()> {
        let (Some(order), Ending::Saved(transfer), None) =
            (&record.order, record.ending, record.head)
        else {
            return Ok(());
        };
        let prefix = output_prefix(&order.output);
        self.put(is_paid_row(&prefix), &())?;
        let row = [prefix, encode(&key)].concat();
        let old = if is_new { None } else { self.get(&row)? };
        self.replace(&row, old, &transfer);
        Ok(())
    }

    /// For a command: up to `limit` written payments of exactly `output`, whose id `counts`.
    pub fn payments_of(
        &self,
        output: &Output,
        counts: impl Fn(&IdHash) -> bool,
        limit: usize,
    ) -> io::Result<Vec<TransferId>> {
        let (prefix, mut found) = (output_prefix(output), Vec::new());
        if self.rows.get(&is_paid_row(&prefix))?.is_none() {
            return Ok(Vec::new());
        }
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
        self.record_bytes(key)?.as_deref().map(parse).transpose()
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

    /// As [`Self::record`], but a row that cannot be decoded counts as none.
    pub(crate) fn known(&self, key: IdHash) -> io::Result<Option<Record>> {
        Ok(self.record_bytes(key)?.and_then(|old| parse(&old).ok()))
    }

    /// Joins it with what is known of the id, and returns the result.
    pub(crate) fn add(&mut self, key: IdHash, record: Record) -> io::Result<Record> {
        let record = self.joined(key, record)?;
        self.set(key, &record).map(|()| record)
    }

    /// For benchmarks, which need more ids than they have time to pay.
    pub fn make_up_payment(&mut self, id: String, order: Order, by: TransferId) -> io::Result<()> {
        let record =
            Record::new(Ending::Saved(by), Some(0), Origin::Link { turn: 0, is_own: true });
        let (key, id, order) = (IdHash::of(&id), Some(id), Some(order));
        self.set(key, &Record { id, order, ..record }.confirmed())
    }

    pub(crate) fn lacks(&self, key: IdHash) -> io::Result<bool> {
        Ok(self.record_bytes(key)?.is_none())
    }

    /// For an id of this head that a service's cache [lacks](Self::lacks).
    pub(crate) fn add_first(&mut self, key: IdHash, record: &Record) {
        assert!(self.last_absent.take() == Some(key), "no record is replaced unseen");
        self.replace(&Place::of(key, record).row(), None, &());
        self.replace(&record_row(key), None, record);
    }

    pub(crate) fn set(&mut self, key: IdHash, record: &Record) -> io::Result<()> {
        let row = record_row(key);
        let old = self.record_bytes(key)?;
        self.last_absent.set(None);
        if old.as_ref().is_none_or(|old| *old != encode(record)) {
            let place = Place::of(key, record).row();
            if record.head.is_none() && (old.is_none() || self.get(&place)?.is_none()) {
                self.replace(&place, None, &());
            }
            if self.is_for_commands {
                self.index(key, record, old.is_none())?;
            }
            self.replace(&row, old, record);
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

    /// The same for [`crate::Scope::of_ended_head`]. It is adopted once the head's clock has passed `time_ms`.
    pub fn list_ended_head(&mut self, ended: crate::Scope, time_ms: u64) -> io::Result<()> {
        let source = Source::Book(ended);
        self.set_progress(source, &Progress { time_ms, ..Progress::new(source) })?;
        self.list_source(source)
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
        self.write_as(if is_durable { Durable::Now } else { Durable::Later })
    }

    pub(crate) fn write_as(&mut self, durable: Durable) -> io::Result<()> {
        if self.unwritten.is_empty() && durable == Durable::Later {
            return Ok(());
        }
        self.unwritten.insert(SUM_KEY.into(), encode(&self.sum));
        let next = Written::with_capacity_and_hasher(self.unwritten.len(), <_>::default());
        self.rows.write(std::mem::replace(&mut self.unwritten, next), durable)
    }

    pub(crate) fn warm(&self, keys: &[IdHash]) {
        self.rows.warm(&Vec::from_iter(keys.iter().copied().map(record_row)));
    }

    fn record_bytes(&self, key: IdHash) -> io::Result<Option<Vec<u8>>> {
        if self.last_absent.get() == Some(key) {
            return Ok(None);
        }
        let row = self.get(&record_row(key))?;
        self.last_absent.set(row.is_none().then_some(key));
        Ok(row)
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.unwritten.get(key).map_or_else(|| self.rows.get(key), |it| Ok(Some(it.clone())))
    }

    fn put(&mut self, key: Vec<u8>, value: &impl BorshSerialize) -> io::Result<()> {
        let old = self.get(&key)?;
        self.replace(&key, old, value);
        Ok(())
    }

    fn replace(&mut self, key: &[u8], old: Option<Vec<u8>>, value: &impl BorshSerialize) {
        self.scratch.clear();
        borsh::to_writer(&mut self.scratch, value).expect("a list grows");
        let value = self.scratch.clone();
        if old.as_ref() == Some(&value) && !mutant("wallet-rewrites-its-rows") {
            return;
        }
        let old = old.map_or(0, |old| row_hash(key, &old));
        self.sum = self.sum.wrapping_add(row_hash(key, &value)).wrapping_sub(old);
        self.unwritten.insert(SmallVec::from_slice(key), value);
    }
}

/// Gives `visit` each row that is in the sum. Caches of earlier releases have the same sum.
pub(crate) fn check_rows(rows: &impl Rows, mut visit: impl FnMut(&[u8], &[u8])) -> io::Result<()> {
    let mut sum = 0u128;
    rows.scan(&[], |key, value| {
        if key != SUM_KEY && !key.starts_with(&[SUMS]) {
            sum = sum.wrapping_add(row_hash(key, value));
            visit(key, value);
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

fn output_prefix(output: &Output) -> Vec<u8> {
    encode(&(OUTPUT, short_hash::<12>("paid output", output)))
}

fn is_paid_row(output_prefix: &[u8]) -> Vec<u8> {
    [&[RECORD], &output_prefix[1..], &[IS_PAID]].concat()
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
