//! The skipped transfers that the log no longer carries, in files of about a mebibyte.
//!
//! A file has a list of each id's first bytes, then a checksum, and then the transfers. Damage only
//! turns a verdict into `unknown`.

use std::collections::{HashSet, VecDeque};
use std::{io, sync::Arc};

use headwater_format::{TransferId, decode, encode};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::index::Index;
use super::{Skipped, SkippedTransfer};
use crate::frame::checksum;
use crate::{Disk, DiskFile, if_sound};

const FOLDER: &str = "skipped";
const DRAFT: &str = "headwater-draft";
const COUNT_BYTES: usize = 4;
/// All that the log still carries and has filed is in the last two that it wrote.
const FILES_IN_MEMORY: usize = 4;
/// Indexed in one step.
const STEP_FILES: usize = 64;

pub type ShortId = [u8; 8];

pub struct Filed {
    disk: Arc<dyn Disk>,
    files: Mutex<RangeSet<u64>>,
    index: Index,
    /// The ids of the newest files. Held while one is written: by the log's thread, or by a job that
    /// copies them from a mate.
    newest: Mutex<VecDeque<HashSet<ShortId>>>,
    /// A backlog is asked about in order, thousands to a file.
    last_read: Mutex<Option<(u64, Arc<[SkippedTransfer]>)>>,
}

fn short(id: &TransferId) -> ShortId {
    std::array::from_fn(|at| id.0[at])
}

impl Filed {
    pub fn open(data: &dyn Disk) -> io::Result<Self> {
        let disk = data.folder(FOLDER);
        let names = disk.list()?;
        let numbers = names.iter().filter_map(|name| name.parse::<u32>().ok()).map(u64::from);
        let files = Mutex::new(numbers.clone().map(|number| number..number + 1).collect());
        let index = Index::open(disk.clone(), &names)?;
        let filed =
            Self { disk, files, index, newest: Mutex::default(), last_read: Mutex::default() };
        for number in numbers.rev().take(FILES_IN_MEMORY) {
            // After an error, some may be filed twice.
            let ids = filed.ids_in(number).unwrap_or_default();
            filed.newest.lock().push_front(ids.into_iter().flatten().collect());
        }
        Ok(filed)
    }

    /// A killed process may have named a file.
    pub fn sync_names(&self) -> io::Result<()> {
        if self.files.lock().is_empty() { Ok(()) } else { self.disk.sync_directory() }
    }

    /// Call it before the log goes from carrying `old` to carrying `new`, by a record with `added`.
    /// Like the next two, it returns whether it wrote a file.
    pub fn keep(&self, old: &Skipped, added: &Skipped, new: &Skipped) -> io::Result<bool> {
        self.file(old.0.iter().chain(&*added.0), new)
    }

    /// Writes those that are in no file.
    pub(super) fn copy(&self, transfers: &[SkippedTransfer]) -> io::Result<bool> {
        let ids: Vec<_> = transfers.iter().map(|it| short(&it.id)).collect();
        let places = transfers.iter().zip(self.files_with(&ids)?);
        let unfiled = places.filter_map(|(it, files)| files.is_empty().then_some(it));
        self.file(unfiled, &Skipped::default())
    }

    /// Writes all that the newest files lack, unless the log has `carried` each of those along.
    fn file<'a>(
        &self,
        transfers: impl Iterator<Item = &'a SkippedTransfer>,
        carried: &Skipped,
    ) -> io::Result<bool> {
        let mut newest = self.newest.lock();
        let carried: HashSet<_> = carried.0.iter().map(|it| it.id).collect();
        let is_filed = |it: &SkippedTransfer| newest.iter().any(|ids| ids.contains(&short(&it.id)));
        let unfiled: Vec<_> = transfers.filter(|it| !is_filed(it)).collect();
        if unfiled.iter().all(|it| carried.contains(&it.id)) {
            return Ok(false);
        }
        // The index may outlive the newest file.
        let ends = [self.files.lock().last().cloned(), self.index.files().last().cloned()];
        let number = ends.into_iter().flatten().map(|it| it.end).max().unwrap_or(0);
        let (ids, body): (Vec<_>, _) =
            (unfiled.iter().map(|it| short(&it.id)).collect(), encode(&unfiled));
        let file = self.disk.create(DRAFT)?;
        file.write_at(0, &encode(&(&ids, checksum(0, 0, &body), &body)))?;
        file.sync()?;
        self.disk.rename(DRAFT, &name_of(number))?;
        self.disk.sync_directory()?;
        self.files.lock().insert(number..number + 1);
        newest.push_back(ids.into_iter().collect());
        if newest.len() > FILES_IN_MEMORY {
            newest.pop_front();
        }
        Ok(true)
    }

    /// One step of the work on the index. One caller at a time. False if there was none to do.
    pub fn tidy(&self) -> io::Result<bool> {
        let unindexed = self.files_outside(&self.index.files()).into_iter();
        // One that cannot be read stays outside, as it may be readable later.
        let lists = unindexed.filter_map(|it| Some((it, self.ids_in(it).ok()??)));
        let lists: Vec<_> = lists.take(STEP_FILES).collect();
        if !lists.is_empty() {
            self.index.add(&lists)?;
        }
        let first = self.files.lock().first().map_or(0, |files| files.start);
        Ok(self.index.merge(first)? || !lists.is_empty())
    }

    /// Deletes the files that were written before `limit_ms`. The newest stays, as it numbers the next.
    pub fn expire(&self, limit_ms: u64) {
        let mut numbers = self.files.lock().clone().into_iter().flatten().peekable();
        while let Some(number) = numbers.next().filter(|_| numbers.peek().is_some()) {
            let name = name_of(number);
            if !self.disk.written_ms(&name).is_ok_and(|it| it < limit_ms)
                || self.disk.remove(&name).is_err()
            {
                break;
            }
            self.files.lock().remove(number..number + 1);
        }
    }

    pub fn get(&self, id: &TransferId) -> io::Result<Option<SkippedTransfer>> {
        let mut files = self.files_with(&[short(id)])?.concat();
        files.sort_unstable();
        for number in files.into_iter().rev() {
            let kept = self.last_read.lock().clone().filter(|it| it.0 == number).map(|it| it.1);
            let all = kept.map_or_else(|| self.read(number).map(Arc::from), Ok)?;
            if let Some(found) = all.iter().rfind(|it| it.id == *id).cloned() {
                *self.last_read.lock() = Some((number, all));
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// For each id, the files that may have it.
    fn files_with(&self, ids: &[ShortId]) -> io::Result<Vec<Vec<u64>>> {
        let (mut found, indexed) = self.index.find(ids)?;
        // Or a file that was lost could not be copied again.
        let all = self.files.lock().clone();
        found.iter_mut().for_each(|files| files.retain(|number| all.contains(number)));
        for number in self.files_outside(&indexed) {
            let listed: HashSet<_> = self.ids_in(number)?.into_iter().flatten().collect();
            let here = ids.iter().zip(&mut found).filter(|(id, _)| listed.contains(*id));
            here.for_each(|(_, files)| files.push(number));
        }
        Ok(found)
    }

    fn files_outside(&self, indexed: &RangeSet<u64>) -> Vec<u64> {
        self.files.lock().iter().flat_map(|files| indexed.gaps(files)).flatten().collect()
    }

    pub(super) fn file_from(&self, from: u32) -> io::Result<Option<(u32, Vec<SkippedTransfer>)>> {
        let later = u64::from(from)..u32::MAX.into();
        let first =
            self.files.lock().overlapping(&later).next().map(|it| it.start.max(later.start));
        first.map(|number| Ok((number as u32, self.read(number)?))).transpose()
    }

    /// None if it is damaged.
    fn ids_in(&self, number: u64) -> io::Result<Option<Vec<ShortId>>> {
        if_sound(self.disk.open(&name_of(number)).and_then(|file| read_ids(&*file)))
    }

    /// Nothing, if it is damaged.
    fn read(&self, number: u64) -> io::Result<Vec<SkippedTransfer>> {
        let file = self.disk.open(&name_of(number));
        let bytes = if_sound(file.and_then(|file| file.read_vec(0, file.size()? as usize)))?;
        let unpack = |bytes: Vec<u8>| {
            let (_, check, body): (Vec<ShortId>, u64, Vec<u8>) = decode(&bytes).ok()?;
            decode(&body).ok().filter(|_| checksum(0, 0, &body) == check)
        };
        Ok(bytes.and_then(unpack).unwrap_or_default())
    }
}

fn name_of(number: u64) -> String {
    format!("{number:010}")
}

fn read_ids(file: &dyn DiskFile) -> io::Result<Vec<ShortId>> {
    let mut count = [0; COUNT_BYTES];
    file.read_at(0, &mut count)?;
    let bytes = (u64::from(u32::from_le_bytes(count)) * 8).min(file.size()?);
    Ok(file.read_vec(COUNT_BYTES as u64, bytes as usize)?.as_chunks().0.to_vec())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use headwater_format::{Invalid, hash_bytes};

    use super::*;
    use crate::FakeDisk;

    const PER_FILE: u32 = 5_000;

    fn skipped(number: u32) -> SkippedTransfer {
        let id = TransferId(hash_bytes("test", &[&number.to_le_bytes()]).0);
        SkippedTransfer { id, reason: Invalid::InputMissing, bytes: Vec::new() }
    }

    fn copy(filed: &Filed, files: Range<u32>) {
        for file in files {
            let all: Vec<_> = (file * PER_FILE..(file + 1) * PER_FILE).map(skipped).collect();
            filed.copy(&all).unwrap();
            while filed.tidy().unwrap() {}
        }
    }

    fn assert_has(filed: &Filed, files: u32) {
        for number in (0..files * PER_FILE).step_by(2_999) {
            assert_eq!(filed.get(&skipped(number).id).unwrap(), Some(skipped(number)));
        }
        assert_eq!(filed.get(&skipped(files * PER_FILE).id).unwrap(), None);
    }

    fn names(disk: &FakeDisk, are_runs: bool) -> Vec<String> {
        let all = disk.folder(FOLDER).list().unwrap().into_iter();
        all.filter(|name| name.ends_with(".index") == are_runs).collect()
    }

    #[test]
    fn memory_does_not_grow_with_the_skipped_transfers_in_files() {
        let disk = FakeDisk::new(1);
        let filed = Filed::open(&disk).unwrap();
        let in_memory = |it: &Filed| it.newest.lock().iter().map(HashSet::len).sum::<usize>();
        copy(&filed, 0..20);
        let early = in_memory(&filed);
        copy(&filed, 20..40);
        for filed in [filed, Filed::open(&disk.copy()).unwrap()] {
            assert_has(&filed, 40);
            assert!(in_memory(&filed) <= early);
            assert_eq!(filed.files_outside(&filed.index.files()), [0; 0]);
        }
        assert!(names(&disk, true).len() <= 6);
    }

    #[test]
    fn an_index_that_is_lost_or_damaged_costs_no_verdict_and_is_made_again() {
        let (disk, is_whole) =
            (FakeDisk::new(1), |it: &Filed| it.index.files() == *it.files.lock());
        copy(&Filed::open(&disk).unwrap(), 0..7);
        let harms: [fn(&dyn Disk, &str); 3] = [
            |folder, name| folder.remove(name).unwrap(),
            |folder, name| folder.open(name).unwrap().resize(100).unwrap(),
            |folder, name| folder.open(name).unwrap().write_at(0, &[1; 20_000]).unwrap(),
        ];
        for harm in harms {
            names(&disk, true).iter().for_each(|name| harm(&*disk.folder(FOLDER), name));
            let filed = Filed::open(&disk).unwrap();
            assert_has(&filed, 7);
            copy(&filed, 0..7);
            assert!(is_whole(&filed) && names(&disk, false).len() == 7);
        }
    }

    #[test]
    fn a_file_that_a_killed_process_named_is_relied_on_only_once_its_name_lasts() {
        for (seed, writes) in (0..8).flat_map(|seed| (0..8).map(move |writes| (seed, writes))) {
            let (disk, all) = (FakeDisk::new(seed), [skipped(0)]);
            disk.fail_after_writes(writes);
            let _ = Filed::open(&disk).and_then(|filed| filed.copy(&all));
            disk.kill();
            let filed = Filed::open(&disk).unwrap();
            filed.sync_names().and_then(|()| filed.copy(&all)).unwrap();
            disk.crash();
            assert!(Filed::open(&disk).unwrap().get(&all[0].id).unwrap().is_some(), "{writes}");
        }
    }

    #[test]
    fn files_and_their_index_do_not_grow_under_a_limit_on_age() {
        let disk = FakeDisk::new(1);
        let (filed, mut sizes) = (Filed::open(&disk).unwrap(), Vec::new());
        for file in 0..100u32 {
            disk.set_clock_ms(file.into());
            filed.expire(file.saturating_sub(2).into());
            copy(&filed, file..file + 1);
            disk.folder(FOLDER).sync_directory().unwrap();
            sizes.push(disk.used_bytes());
        }
        assert!(sizes[50..].iter().max() <= sizes[..20].iter().max().map(|it| it * 5 / 4).as_ref());
        let is_known = |file: u32| filed.get(&skipped(file * PER_FILE).id).unwrap().is_some();
        assert_eq!([0, 96, 97, 99].map(is_known), [false, false, true, true]);
    }

    #[test]
    fn a_file_that_is_lost_is_copied_again() {
        let disk = FakeDisk::new(1);
        copy(&Filed::open(&disk).unwrap(), 0..7);
        [0, 6].into_iter().for_each(|it| disk.folder(FOLDER).remove(&name_of(it)).unwrap());
        let filed = Filed::open(&disk).unwrap();
        copy(&filed, 0..7);
        assert_has(&filed, 7);
    }
}
