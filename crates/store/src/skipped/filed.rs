//! The skipped transfers that the log no longer carries, in files of about a mebibyte.
//!
//! A file has a list of each id's first bytes, then a checksum, and then the transfers. Damage only
//! turns a verdict into `unknown`.

use std::collections::{HashMap, HashSet};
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
}

#[derive(Default)]
struct Index {
    file_of: HashMap<ShortId, u32>,
    next_file: u32,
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
        Ok(Self { disk, index: Mutex::new(index) })
    }

    /// Call it before the log goes from carrying `old` to carrying `new`, by a record with `added`.
    pub fn keep(&self, old: &Skipped, added: &Skipped, new: &Skipped) -> io::Result<()> {
        let carried: HashSet<_> = new.0.iter().map(|it| it.id).collect();
        let index = self.index.lock();
        let is_unfiled = |it: &&SkippedTransfer| !index.file_of.contains_key(&short(&it.id));
        let unfiled: Vec<_> = old.0.iter().chain(&*added.0).filter(is_unfiled).collect();
        let number = index.next_file;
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
        let file = self.disk.open(&name_of(number));
        let bytes = if_sound(file.and_then(|file| file.read_vec(0, file.size()? as usize)))?;
        let find = |bytes: Vec<u8>| {
            let (_, check, body): (Vec<ShortId>, u64, Vec<u8>) = decode(&bytes).ok()?;
            let all: Vec<SkippedTransfer> = decode(&body).ok()?;
            all.into_iter().rfind(|it| it.id == *id).filter(|_| checksum(0, 0, &body) == check)
        };
        Ok(bytes.and_then(find))
    }
}

impl Index {
    fn add(&mut self, number: u32, ids: Vec<ShortId>) {
        self.file_of.extend(ids.into_iter().map(|id| (id, number)));
        self.next_file = self.next_file.max(number.saturating_add(1));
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
