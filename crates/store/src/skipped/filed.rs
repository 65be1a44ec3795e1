//! The skipped transfers that the log no longer carries, in files of about a mebibyte.
//!
//! A file has a list of each id's first bytes, then a checksum, and then the transfers. Damage only
//! turns a verdict into `unknown`.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::{io, sync::Arc};

use headwater_format::{TransferId, decode, encode};
use parking_lot::Mutex;

use super::{Skipped, SkippedTransfer};
use crate::frame::checksum;
use crate::{Disk, DiskFile, is_damage};

const FOLDER: &str = "skipped";
const DRAFT: &str = "draft";
const COUNT_BYTES: usize = 4;

type ShortId = [u8; 8];

pub struct Filed {
    disk: Arc<dyn Disk>,
    index: Mutex<Index>,
    /// The log's thread writes files, and so does a job that copies them from a mate.
    writing: Mutex<()>,
}

#[derive(Default)]
struct Index {
    file_of: HashMap<ShortId, u32>,
    files: BTreeSet<u32>,
}

fn short(id: &TransferId) -> ShortId {
    std::array::from_fn(|at| id.0[at])
}

impl Filed {
    pub fn open(data: &dyn Disk) -> io::Result<Self> {
        let (disk, mut index) = (data.folder(FOLDER), Index::default());
        for number in disk.list()?.iter().filter_map(|name| name.parse::<u32>().ok()) {
            let ids = disk.open(&name_of(number)).and_then(|file| read_ids(&*file));
            index.add(number, if_sound(ids)?.unwrap_or_default());
        }
        Ok(Self { disk, index: Mutex::new(index), writing: Mutex::new(()) })
    }

    /// Call it before the log goes from carrying `old` to carrying `new`, by a record with `added`.
    pub fn keep(&self, old: &Skipped, added: &Skipped, new: &Skipped) -> io::Result<()> {
        self.file(old.0.iter().chain(&*added.0), new)
    }

    /// Writes all that are in no file, unless the log has `carried` each of those along.
    pub(super) fn file<'a>(
        &self,
        transfers: impl Iterator<Item = &'a SkippedTransfer>,
        carried: &Skipped,
    ) -> io::Result<()> {
        let _alone = self.writing.lock();
        let carried: HashSet<_> = carried.0.iter().map(|it| it.id).collect();
        let index = self.index.lock();
        let is_unfiled = |it: &&SkippedTransfer| !index.file_of.contains_key(&short(&it.id));
        let unfiled: Vec<_> = transfers.filter(is_unfiled).collect();
        let number = index.files.last().map_or(0, |last| last.saturating_add(1));
        drop(index);
        if unfiled.iter().all(|it| carried.contains(&it.id)) {
            return Ok(());
        }
        let (ids, body): (Vec<_>, _) =
            (unfiled.iter().map(|it| short(&it.id)).collect(), encode(&unfiled));
        let file = self.disk.create(DRAFT)?;
        file.write_at(0, &encode(&(&ids, checksum(0, 0, &body), &body)))?;
        file.sync()?;
        self.disk.rename(DRAFT, &name_of(number))?;
        self.disk.sync_directory()?;
        self.index.lock().add(number, ids);
        Ok(())
    }

    pub fn get(&self, id: &TransferId) -> io::Result<Option<SkippedTransfer>> {
        let Some(number) = self.index.lock().file_of.get(&short(id)).copied() else {
            return Ok(None);
        };
        Ok(self.read(number)?.into_iter().rfind(|it| it.id == *id))
    }

    pub(super) fn file_from(&self, from: u32) -> io::Result<Option<(u32, Vec<SkippedTransfer>)>> {
        let number = self.index.lock().files.range(from..).next().copied();
        number.map(|number| Ok((number, self.read(number)?))).transpose()
    }

    /// Nothing, if it is damaged.
    fn read(&self, number: u32) -> io::Result<Vec<SkippedTransfer>> {
        let file = self.disk.open(&name_of(number));
        let bytes = if_sound(file.and_then(|file| file.read_vec(0, file.size()? as usize)))?;
        let unpack = |bytes: Vec<u8>| {
            let (_, check, body): (Vec<ShortId>, u64, Vec<u8>) = decode(&bytes).ok()?;
            decode(&body).ok().filter(|_| checksum(0, 0, &body) == check)
        };
        Ok(bytes.and_then(unpack).unwrap_or_default())
    }
}

impl Index {
    fn add(&mut self, number: u32, ids: Vec<ShortId>) {
        self.file_of.extend(ids.into_iter().map(|id| (id, number)));
        self.files.insert(number);
    }
}

fn name_of(number: u32) -> String {
    format!("{number:010}")
}

fn read_ids(file: &dyn DiskFile) -> io::Result<Vec<ShortId>> {
    let mut count = [0; COUNT_BYTES];
    file.read_at(0, &mut count)?;
    let bytes = (u64::from(u32::from_le_bytes(count)) * 8).min(file.size()?);
    Ok(file.read_vec(COUNT_BYTES as u64, bytes as usize)?.as_chunks().0.to_vec())
}

fn if_sound<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if is_damage(&error) => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod known_issues {
    use headwater_format::{Invalid, hash_bytes};

    use super::*;
    use crate::FakeDisk;

    #[test]
    #[should_panic(expected = "known issue: every skipped transfer stays in memory")]
    fn memory_does_not_grow_with_the_skipped_transfers_in_files() {
        const PER_FILE: u32 = 5_000;
        let filed = Filed::open(&FakeDisk::new(1)).unwrap();
        let skipped = |number: u32| SkippedTransfer {
            id: TransferId(hash_bytes("test", &[&number.to_le_bytes()]).0),
            reason: Invalid::InputMissing,
            bytes: Vec::new(),
        };
        let ids_in_memory_after = |files: std::ops::Range<u32>| {
            for file in files {
                let all: Vec<_> = (file * PER_FILE..(file + 1) * PER_FILE).map(skipped).collect();
                filed.file(all.iter(), &Skipped::default()).unwrap();
            }
            filed.index.lock().file_of.len()
        };
        let (early, late) = (ids_in_memory_after(0..20), ids_in_memory_after(20..40));
        assert_eq!(filed.get(&skipped(0).id).unwrap(), Some(skipped(0)));
        assert!(late <= early, "known issue: every skipped transfer stays in memory");
    }
}
