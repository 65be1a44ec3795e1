//! Volumes: stretches of old history whose index and catalog of parts are in the object store.
//!
//! The disk keeps one small label for each, and volumes are merged as they age. So a member's files,
//! memory and start do not grow with history, and a new disk needs only the labels. Like the local
//! index, a volume can be made again from the parts. See `journal/decisions/volumes.md`.

mod catalog;
mod errands;
mod label;
mod making;
mod pages;
mod receipts;
mod tending;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, io, ops::Range, sync::Arc, sync::OnceLock};

use headwater_format::{Hash, HeadId};
use parking_lot::Mutex;
use rangemap::RangeSet;

pub(super) use errands::Errands;
pub use errands::{ERRANDS_AT_ONCE, Errand};
pub(super) use label::Volume;
pub use label::VolumeName;
pub use receipts::MOST_WANTED_RECEIPTS;
pub use turns::Caller;

use super::chores::step_next;
use super::{Backlog, History, PartName};
use crate::{Database, Disk};

/// Blocking calls to the object store. An error may pass. None says that the member's own store, and
/// no bare mount point, lacks the object.
pub trait Objects: Send + Sync {
    fn get_part(&self, part: PartName, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>>;
    /// This and the rest are in a folder that only this node writes to.
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>>;
    /// Durable on return.
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    fn delete(&self, name: &str) -> io::Result<()>;
}

#[derive(Clone, Copy)]
pub struct VolumeConfig {
    /// Known only to this member, also on a new disk. With it, a store cannot hide a transfer.
    pub key: [u8; 32],
    /// Of the parts that a new volume stands for.
    pub least_bytes: u64,
}

#[derive(Default)]
pub(super) struct Volumes {
    /// None if it makes none.
    config: OnceLock<VolumeConfig>,
    /// Oldest first. After a restore, some may overlap.
    all: Mutex<Vec<Arc<Volume>>>,
    pages: Arc<pages::Cache>,
    receipts: Mutex<receipts::Receipts>,
    /// By tier.
    making: Mutex<BTreeMap<u32, making::Making>>,
    /// The rounds of parts and volumes that a step could not read. They wait until all else is made.
    put_off: Mutex<RangeSet<u64>>,
    /// The files that name objects to delete.
    waste: Mutex<Vec<String>>,
    /// Parts that stand in for lost ones, or whose catalog cannot be read. Their tables stay on the disk.
    uncatalogued: Mutex<BTreeSet<PartName>>,
}

impl Volumes {
    /// A label that cannot be read leaves a hole, for which the store's copy is fetched.
    pub fn open(disk: &dyn Disk, names: &[String], head: HeadId) -> Self {
        let read = |name: &String| Volume::read(disk, VolumeName::parse(name)?, head);
        let mut all: Vec<_> = names.iter().filter_map(read).map(Arc::new).collect();
        all.sort_by_key(|it| (it.rounds().start, Reverse(it.rounds().end)));
        let waste = names.iter().filter(|name| tending::parse_waste(name).is_some()).cloned();
        Self { all: Mutex::new(all), waste: Mutex::new(waste.collect()), ..Self::default() }
    }

    pub fn all(&self) -> Vec<Arc<Volume>> {
        self.all.lock().clone()
    }

    pub fn rounds(&self) -> RangeSet<u64> {
        self.all.lock().iter().map(|volume| volume.rounds()).collect()
    }

    fn with_round(&self, round: u64) -> Option<Arc<Volume>> {
        self.all.lock().iter().find(|volume| volume.rounds().contains(&round)).cloned()
    }

    /// Known at each end of a volume.
    pub fn header_hash(&self, round: u64) -> Option<Hash> {
        self.all.lock().iter().find_map(|volume| match volume.rounds() {
            rounds if rounds.start == round + 1 => Some(volume.label.header_before),
            rounds => (rounds.end == round + 1).then_some(volume.label.last_header),
        })
    }
}

impl History {
    /// Here or in a volume.
    pub(super) fn indexed(&self) -> RangeSet<u64> {
        // In this order, as a run goes only once a volume has its rounds.
        self.index().rounds().union(&self.volumes.rounds()).collect()
    }
}

impl Database {
    /// Small enough that the local index keeps within its room, and that a new disk soon gets down to one.
    pub fn usual_volumes(&self, key: [u8; 32]) -> VolumeConfig {
        let least_bytes = (self.shared.config.history_bytes / 4).min(256 << 20);
        VolumeConfig { key, least_bytes }
    }

    /// Lets old indexes and tables leave the disk. Volumes that exist are read without this.
    pub fn make_volumes(&self, config: VolumeConfig) {
        self.history().volumes.config.get_or_init(|| config);
    }

    /// One step of the work on volumes. It blocks on the object store, so give it a thread of its own.
    pub fn tend_volumes(&self, objects: &Arc<dyn Objects>) -> io::Result<Backlog> {
        self.drop_shelved_runs();
        let has_worked = step_next(&[
            &|| self.give_up_needless(),
            &|| self.drop_shelved_table(objects),
            &|| self.make_step(objects),
            // Last, as a store may refuse every deletion.
            &|| self.clear_waste(&**objects),
        ])?;
        Ok(if has_worked { Backlog::Some } else { Backlog::None })
    }

    /// What the local index may take, if the rest can leave the disk.
    pub(crate) fn room_for_index(&self) -> Option<u64> {
        self.history().volumes.config.get().map(|_| self.shared.config.history_bytes / 4)
    }
}
