//! Reads a certified round from wherever it is: a part, or the log.

use std::{io, num::NonZero, ops::Range, sync::Arc};

use headwater_format::{
    AppliedRound, AppliedTransfer, Certificate, Header, Round, TransferId, encode,
};
use lru::LruCache;
use memchr::memmem::Finder;

use super::block::{Block, Outline, Place, ROUND_LIMIT, SLICE_TRANSFERS, Slice};
use super::foreign::head_of;
use super::part::{PartName, STORED_SUFFIX, Table};
use super::{History, HistoryError};
use crate::cache::count_old_read;
use crate::{Database, DiskFile, damaged, is_damage};

const OPEN_PARTS: NonZero<usize> = NonZero::new(32).unwrap();
const BORROWED_PARTS: NonZero<usize> = NonZero::new(256).unwrap();
/// Enough for the blocks that twenty readers of feeds take in one turn each.
const CACHED_BLOCKS: NonZero<usize> = NonZero::new(128).unwrap();

/// Under heavy traffic, the newest parts that the system is left to cache.
const PARTS_IN_MEMORY: usize = 8;

type Result<T> = std::result::Result<T, HistoryError>;

pub struct Opened {
    /// None if only the object store has the blocks.
    pub file: Option<Arc<dyn DiskFile>>,
    pub table: Table,
}

pub struct Cache {
    parts: LruCache<PartName, Arc<Opened>>,
    blocks: LruCache<(PartName, usize), Arc<Block>>,
    /// Those of volumes' parts, which no file has.
    borrowed: LruCache<PartName, Arc<Opened>>,
}

impl Default for Cache {
    fn default() -> Self {
        Self {
            parts: LruCache::new(OPEN_PARTS),
            blocks: LruCache::new(CACHED_BLOCKS),
            borrowed: LruCache::new(BORROWED_PARTS),
        }
    }
}

enum Source {
    Log(Arc<Round>),
    Part(Arc<Block>),
}

fn slice_in(block: &Block, place: Place) -> io::Result<Slice<'_>> {
    let slice = block.slices().find(|slice| slice.place == place);
    slice.ok_or_else(|| damaged(format!("history lacks a slice of snapshot {}", place.round())))
}

/// `read` gives a range of the part's bytes.
pub(super) fn header_in(
    table: &Table,
    round: u64,
    read: impl FnOnce(Range<u64>) -> io::Result<Vec<u8>>,
) -> io::Result<Header> {
    let place = Place::new(round, 0);
    let packed = read(table.bytes_of(table.block_of(place)))?;
    table.check(table.block_of(place), &packed)?;
    Ok(slice_in(&Block::unpack(&packed)?, place)?.opening()?.0.header)
}

impl Database {
    pub(crate) fn history(&self) -> &History {
        &self.shared.history
    }

    /// Like the next two, this is for a certified round above 0.
    pub fn applied_round(&self, number: u64) -> Result<AppliedRound> {
        let certificate = self.saved_certificate(number)?;
        if let Some(round) = self.logged_round(number)? {
            return Ok(AppliedRound::new(&round, certificate));
        }
        let (outline, mut transfers) = (self.outline(number)?, Vec::new());
        for slice in outline.slices() {
            transfers.extend(self.slice(&outline, slice)?);
        }
        Ok(AppliedRound { header: outline.header, certificate, events: outline.events, transfers })
    }

    /// In the order applied.
    pub fn applied_ids(&self, number: u64) -> Result<Vec<TransferId>> {
        if let Some(round) = self.logged_round(number)? {
            return Ok(round.results.applied_ids().iter().map(|id| TransferId(id.0)).collect());
        }
        let (outline, mut ids) = (self.outline(number)?, Vec::new());
        for slice in outline.slices() {
            ids.extend(self.slice(&outline, slice)?.iter().map(|applied| applied.transfer.id()));
        }
        Ok(ids)
    }

    pub fn saved_header(&self, number: u64) -> Result<Header> {
        match self.logged_certificate(number)? {
            Some(certificate) => Ok(certificate.header),
            None => Ok(self.outline(number)?.header),
        }
    }

    /// None if only a later certificate vouches for the round.
    pub fn saved_certificate(&self, number: u64) -> Result<Option<Certificate>> {
        if number == 0 {
            return Ok(self.certificate(0)?.map(Arc::unwrap_or_clone));
        }
        if let Some(certificate) = self.logged_certificate(number)? {
            return Ok(Some(certificate));
        }
        // History keeps only some certificates, and no later one may vouch for the final snapshot.
        if let Some(last) = self.shared.last.get().filter(|last| last.number() == number)
            && self.saved_header(number)? == last.header
        {
            return Ok(Some(Certificate::clone(last)));
        }
        let place = Place::new(number, 0);
        Ok(match self.source(number, 0)? {
            Source::Log(_) => None,
            Source::Part(block) => slice_in(&block, place)?.opening()?.1,
        })
    }

    pub(crate) fn outline(&self, number: u64) -> Result<Outline> {
        Ok(match self.source(number, 0)? {
            Source::Log(round) => {
                let positions = 0..round.results.ids.len() as u32;
                let applied = positions.filter(|at| round.results.skip_reason(*at).is_none());
                Outline::new(&round.header, &round.inputs.events, applied)
            }
            Source::Part(block) => slice_in(&block, Place::new(number, 0))?.opening()?.0,
        })
    }

    pub(crate) fn slice(&self, outline: &Outline, slice: usize) -> Result<Vec<AppliedTransfer>> {
        let number = outline.header.number;
        Ok(match self.source(number, slice)? {
            Source::Log(round) => {
                round.applied_from(outline.first_position(slice)).take(SLICE_TRANSFERS).collect()
            }
            Source::Part(block) => slice_in(&block, Place::new(number, slice))?.transfers()?,
        })
    }

    /// At least those of a slice's transfers that name an address with this key.
    pub(crate) fn slice_with(
        &self,
        outline: &Outline,
        slice: usize,
        key: &Finder,
    ) -> Result<Vec<AppliedTransfer>> {
        let number = outline.header.number;
        match self.source(number, slice)? {
            Source::Log(_) => self.slice(outline, slice),
            Source::Part(block) => {
                Ok(slice_in(&block, Place::new(number, slice))?.transfers_with(key)?)
            }
        }
    }

    /// With the certificate that is at hand beside it. The log may have one that a part has left out.
    pub(crate) fn opening(&self, number: u64) -> Result<(Outline, Option<Certificate>)> {
        match self.source(number, 0)? {
            Source::Part(block) if number + super::MOST_UNCERTIFIED < self.saved().saved => {
                Ok(slice_in(&block, Place::new(number, 0))?.opening()?)
            }
            _ => Ok((self.outline(number)?, self.saved_certificate(number)?)),
        }
    }

    /// Adds an [`AppliedRound`] in Borsh, which costs far less than decoding it.
    pub(crate) fn write_round(
        &self,
        outline: &Outline,
        certificate: &Option<Certificate>,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        bytes.extend(encode(&(&outline.header, certificate, &outline.events, 0u32)));
        let (number, start, mut count) = (outline.header.number, bytes.len(), 0);
        for slice in outline.slices() {
            let Source::Part(block) = self.source(number, slice)? else {
                let transfers = self.slice(outline, slice)?;
                transfers.iter().try_for_each(|it| borsh::to_writer(&mut *bytes, it))?;
                count += transfers.len() as u32;
                continue;
            };
            let (more, transfers) =
                slice_in(&block, Place::new(number, slice))?.encoded_transfers()?;
            bytes.extend_from_slice(transfers);
            count += more;
        }
        bytes[start - size_of::<u32>()..start].copy_from_slice(&count.to_le_bytes());
        Ok(())
    }

    /// Memory first, and then a local part, as the log is read a whole round at a time.
    fn source(&self, number: u64, slice: usize) -> Result<Source> {
        let from_part = |may_download| self.history().block_with(number, slice, may_download);
        if let Some(round) = self.recent_certified_round(number) {
            return Ok(Source::Log(round));
        }
        if let Some(block) = from_part(false)? {
            return Ok(Source::Part(block));
        }
        if let Some(round) = self.logged_round(number)? {
            return Ok(Source::Log(round));
        }
        // The log may also have been cut meanwhile, behind a new part.
        match from_part(true)? {
            Some(block) => Ok(Source::Part(block)),
            None if self.keeps(number) => Err(HistoryError::NotHereYet),
            None => Err(self.lack_of(number)),
        }
    }

    pub(super) fn logged_round(&self, number: u64) -> io::Result<Option<Arc<Round>>> {
        self.if_logged(number, || self.round(number))
    }

    fn logged_certificate(&self, number: u64) -> io::Result<Option<Certificate>> {
        Ok(self.if_logged(number, || self.certificate(number))?.map(Arc::unwrap_or_clone))
    }

    fn if_logged<T>(
        &self,
        number: u64,
        read: impl FnOnce() -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let is_readable = || self.readable_rounds().contains(&number);
        if !is_readable() {
            return Ok(None);
        }
        read().or_else(
            |error| if is_damage(&error) || !is_readable() { Ok(None) } else { Err(error) },
        )
    }
}

impl History {
    pub(super) fn add_part(&self, part: PartName) {
        self.holdings.lock().add_local(part);
        // It may have taken the place of a damaged file of the same name.
        self.close_part(part);
    }

    /// Then a new part goes into an old one's memory, which costs far less than fresh memory.
    pub(super) fn uncache_old_part(&self) {
        let old = self.holdings.lock().parts_from(0).nth_back(PARTS_IN_MEMORY);
        if let Some(file) = old.and_then(|part| self.disk.open(&part.to_string()).ok()) {
            file.uncache();
        }
    }

    /// Holds a part that only a volume knows of as a stored one, until many others have been read.
    pub(super) fn borrow(&self, part: PartName, table: Table) {
        let mut holdings = self.holdings.lock();
        let oldest = self.cache.lock().borrowed.push(part, Arc::new(Opened { file: None, table }));
        oldest.inspect(|(oldest, _)| holdings.give_back(*oldest));
        holdings.borrow(part);
    }

    pub(super) fn remove_part(&self, part: PartName) {
        self.holdings.lock().remove(part);
        self.close_part(part);
        [part.to_string(), part.with(STORED_SUFFIX)].iter().for_each(|name| self.discard(name));
    }

    pub(super) fn close_part(&self, part: PartName) {
        self.cache.lock().parts.pop(&part);
    }

    /// None also while its drawer gives errors.
    pub(super) fn part_of(&self, round: u64) -> Option<PartName> {
        let known = || self.holdings.lock().part_of(round);
        known().or_else(|| self.open_drawer_with(round).ok().and_then(|_| known()))
    }

    /// In that round's part. None if that is not at hand.
    pub(super) fn has_certificate(&self, number: u64) -> io::Result<Option<bool>> {
        let Some(block) = self.block_with(number, 0, true)? else { return Ok(None) };
        Ok(Some(slice_in(&block, Place::new(number, 0))?.opening()?.1.is_some()))
    }

    /// None if no part has it whole and at hand.
    pub(super) fn block_with(
        &self,
        number: u64,
        slice: usize,
        may_download: bool,
    ) -> io::Result<Option<Arc<Block>>> {
        loop {
            let Some(part) = self.part_of(number).filter(|_| number < ROUND_LIMIT) else {
                if may_download {
                    self.ask_for_part(number);
                }
                return Ok(None);
            };
            let Some(opened) = self.open_part(part)? else { continue };
            let index = opened.table.block_of(Place::new(number, slice));
            if let Some(block) = self.cache.lock().blocks.get(&(part, index)) {
                return Ok(Some(block.clone()));
            }
            let packed = match &opened.file {
                Some(_) => self.read_block(part, &opened, index)?,
                None if may_download => self.stored_block(part, &opened.table, index),
                None => None,
            };
            match packed {
                Some(packed) => {
                    count_old_read();
                    let block = Arc::new(Block::unpack(&packed)?);
                    self.cache.lock().blocks.put((part, index), block.clone());
                    return Ok(Some(block));
                }
                None if opened.file.is_none() => return Ok(None),
                None => {}
            }
        }
    }

    /// None if it is damaged or another head's, or has moved.
    pub(super) fn open_part(&self, part: PartName) -> io::Result<Option<Arc<Opened>>> {
        let is_local = self.holdings.lock().local().has(part);
        let cached = self.cache.lock().parts.get(&part).cloned();
        if let Some(opened) = cached.filter(|opened| opened.file.is_some() == is_local) {
            return Ok(Some(opened));
        }
        if !is_local && let Some(opened) = self.cache.lock().borrowed.get(&part) {
            return Ok(Some(opened.clone()));
        }
        let name = if is_local { part.to_string() } else { part.with(STORED_SUFFIX) };
        let read = self.disk.open(&name).and_then(|file| {
            let table = Table::read(&*file, part)?;
            Ok(Arc::new(Opened { file: is_local.then_some(file), table }))
        });
        let opened = self.unless_lost(part, is_local, part.rounds(), read)?;
        if let Some(Opened { file: Some(file), table }) = opened.as_deref()
            && self.unclaimed.lock().contains(&part)
        {
            match head_of(&**file, table) {
                Ok(head) if head != self.head => {
                    self.disown(part);
                    return Ok(None);
                }
                Err(error) if !is_damage(&error) => {
                    return self.unless_lost(part, is_local, part.rounds(), Err(error));
                }
                _ => _ = self.unclaimed.lock().remove(&part),
            }
        }
        Ok(opened.inspect(|opened| _ = self.cache.lock().parts.put(part, opened.clone())))
    }

    /// None if it is damaged, or not on this disk.
    pub(super) fn read_block(
        &self,
        part: PartName,
        Opened { file, table }: &Opened,
        index: usize,
    ) -> io::Result<Option<Vec<u8>>> {
        let (Some(file), Range { start, end }) = (file, table.bytes_of(index)) else {
            return Ok(None);
        };
        let read = file.read_vec(start, (end - start) as usize);
        let read = read.and_then(|packed| table.check(index, &packed).map(|()| packed));
        self.unless_lost(part, true, table.rounds_of(index, part), read)
    }

    /// After an error or damage, those rounds count as missing, and so are filled in again.
    fn unless_lost<T>(
        &self,
        part: PartName,
        was_local: bool,
        rounds: Range<u64>,
        read: io::Result<T>,
    ) -> io::Result<Option<T>> {
        let Err(error) = &read else { return read.map(Some) };
        self.close_part(part);
        let mut holdings = self.holdings.lock();
        match holdings.has(part) && holdings.local().has(part) == was_local {
            true if is_damage(error) => holdings.note_damage(part, rounds),
            true => holdings.note_unread(part, rounds),
            false => {}
        }
        Ok(None)
    }
}
