//! History: every round's header and what it applied, kept for good, with an index over it.
//!
//! It has a folder of its own, and is made from the log's certified rounds. Every file in it is
//! written once, under a draft's name, and its final name says what it holds.

mod aside;
mod balances;
mod block;
mod check;
mod chores;
mod drawers;
mod ending;
mod expiry;
mod extent;
mod fetched;
mod fill;
mod filter;
mod foreign;
mod holdings;
mod index;
mod kept;
mod keys;
mod merge;
mod offer;
mod part;
mod read;
mod remote;
mod repair;
mod run;
mod settling;
mod share;
mod stored;
mod undone;
mod unproven;
mod varint;
mod volumes;
mod write;
mod zstd_frame;

use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};

use headwater_format::HeadId;
use parking_lot::Mutex;

pub use balances::Balances;
pub(crate) use block::{Outline, Place, ROUND_LIMIT};
pub use check::{FalseRound, check_excerpts, check_rounds, is_as_recorded};
pub use fill::{Filled, Trust};
pub(crate) use holdings::with;
pub(crate) use keys::{Key, Posting};
pub use offer::{OFFER_BYTES, Offer};
pub use part::{PartName, decode_part, encode_part};
pub use remote::Download;
pub(crate) use run::{Run, RunWriter, run_id};
pub use settling::Payable;
pub use share::Share;
pub use volumes::{
    Caller, ERRANDS_AT_ONCE, Errand, MOST_WANTED_RECEIPTS, Objects, VolumeConfig, VolumeName,
};
pub use write::{MOST_UNCERTIFIED, Thinning};

use crate::{Disk, Horizon, files};
use holdings::Holdings;
use index::Index;

const FOLDER: &str = "history";
const DRAFT_PREFIX: &str = "headwater-draft-";

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("that part of history is being filled in or fetched: ask again, or ask another member")]
    NotHereYet,
    /// No snapshot below `first` has a later time than `time_ms`.
    #[error("this member's history starts at snapshot {first}")]
    Gone { first: u64, time_ms: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl HistoryError {
    /// None for a hole in history.
    pub(crate) fn if_here<T>(read: Result<T, Self>) -> io::Result<Option<T>> {
        match read {
            Err(Self::Io(error)) => Err(error),
            other => Ok(other.ok()),
        }
    }
}

/// When a background task should take its next step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backlog {
    /// Once something has changed.
    None,
    /// After a pause that leaves the disk to the log.
    Some,
    /// At once.
    Large,
}

/// Each task holds its own lock for a whole step, and `holdings` and `index` only for moments.
pub(crate) struct History {
    /// The same as `chest`.
    disk: Arc<dyn Disk>,
    chest: Arc<drawers::Chest>,
    head: HeadId,
    /// It had no part at this start.
    began_empty: bool,
    /// Parts from before this start, until a header in them has shown their head.
    unclaimed: Mutex<BTreeSet<PartName>>,
    holdings: Mutex<Holdings>,
    index: Mutex<Arc<Index>>,
    volumes: volumes::Volumes,
    unread_runs: Mutex<index::UnreadRuns>,
    recent: Mutex<index::Recent>,
    /// Until a run takes them.
    balances: Mutex<Option<Balances>>,
    cache: Mutex<read::Cache>,
    writing: Mutex<Option<write::OpenPart>>,
    /// See [`crate::Database::stagger_parts`].
    stagger: Mutex<u8>,
    shares: share::Shares,
    /// By tier.
    merging: Mutex<BTreeMap<u32, merge::Merge>>,
    filling: Mutex<Option<fill::Filling>>,
    /// Peers are asked for the newest hole that ends before this round.
    filling_below: Mutex<u64>,
    fetched: Mutex<fetched::FetchedParts>,
    /// The next block to check.
    scrubbing: Mutex<Option<(PartName, usize)>>,
    remote: Mutex<remote::Remote>,
    store_marker: Mutex<Option<String>>,
    /// By the object store.
    lost: Mutex<BTreeSet<PartName>>,
    saved: Mutex<Horizon>,
    has_left: std::sync::atomic::AtomicBool,
    /// The operator's limit on history's age.
    keep_ms: Mutex<Option<u64>>,
    ledger_header: Mutex<settling::LedgerHeader>,
    unproven: Mutex<unproven::Unproven>,
    /// By task.
    unerased_bytes: Mutex<u64>,
    troubles: Mutex<BTreeMap<&'static str, String>>,
    /// Kept here, as the folder may be too large to list often.
    trash: Mutex<Vec<String>>,
}

impl History {
    /// Reads only names, a few headers, and the end of each file of the index.
    pub fn open(
        data: &dyn Disk,
        head: HeadId,
        is_data_own: bool,
        repairs: &mut Vec<String>,
    ) -> io::Result<Self> {
        let disk = data.folder(FOLDER);
        let mut names = disk.list()?;
        let has_foreign = foreign::sort_out(&*disk, &mut names, head, is_data_own);
        let trouble = has_foreign.then(|| (foreign::TASK, foreign::TROUBLE.to_owned()));
        let (index, mut leftovers, unread_runs) = Index::open(&*disk, &names, repairs);
        leftovers.extend(names.iter().filter(|name| name.starts_with(DRAFT_PREFIX)).cloned());
        // A killed process may have named a file, and the log must not be cut until that lasts.
        // If the disk refuses this, the log tries again before its first append.
        let is_synced = names.is_empty() || disk.sync_directory().is_ok();
        let lost = |name: &String| PartName::parse_with(name, stored::LOST_SUFFIX);
        let lost = names.iter().filter_map(lost).collect();
        let (mut holdings, volumes) =
            (Holdings::from_names(&names), volumes::Volumes::open(&*disk, &names, head));
        holdings.set_shelved(volumes.rounds(), &lost);
        let chest = Arc::new(drawers::Chest::new(disk, &names));
        chest.drawers().into_iter().for_each(|drawer| holdings.add_closed(drawer));
        let history = Self {
            began_empty: holdings.held().is_empty(),
            trash: Mutex::new(names.iter().filter(|name| files::is_trash(name)).cloned().collect()),
            holdings: Mutex::new(holdings),
            index: Mutex::new(Arc::new(index)),
            unread_runs: Mutex::new(unread_runs),
            recent: Mutex::default(),
            balances: Mutex::default(),
            cache: Mutex::default(),
            writing: Mutex::default(),
            stagger: Mutex::default(),
            shares: share::Shares::default(),
            merging: Mutex::default(),
            filling: Mutex::default(),
            filling_below: Mutex::new(u64::MAX),
            fetched: Mutex::default(),
            scrubbing: Mutex::default(),
            remote: Mutex::default(),
            store_marker: Mutex::new(names.iter().find(|it| stored::is_marker(it)).cloned()),
            lost: Mutex::new(lost),
            volumes,
            saved: Mutex::default(),
            has_left: false.into(),
            keep_ms: Mutex::default(),
            ledger_header: Mutex::default(),
            unerased_bytes: Mutex::new(0),
            troubles: Mutex::new(trouble.into_iter().collect()),
            unproven: Mutex::new(unproven::Unproven::from_names(&names)),
            unclaimed: Mutex::new(names.iter().filter_map(|name| PartName::parse(name)).collect()),
            head,
            disk: chest.clone(),
            chest,
        };
        leftovers.iter().filter(|_| is_synced).for_each(|name| history.discard(name));
        Ok(history)
    }

    pub fn sync_names(&self) -> io::Result<()> {
        if self.began_empty { Ok(()) } else { self.disk.sync_directory() }
    }

    /// The name lasts once the folder is synced.
    fn write_whole(&self, draft: &str, name: &str, bytes: &[u8]) -> io::Result<()> {
        files::write_in_steps(&*self.disk.create(draft)?, 0, bytes)?;
        self.disk.rename(draft, name)
    }

    /// If this fails, the next start finds the file again.
    fn discard(&self, name: &str) {
        let trashed = files::trash_name(&*self.disk);
        if self.disk.rename(name, &trashed).is_ok() {
            self.trash.lock().push(trashed);
        }
    }

    /// Frees a little of what was discarded. False if there is nothing.
    fn shrink_trash(&self) -> io::Result<bool> {
        let Some(name) = self.trash.lock().pop() else { return Ok(false) };
        let is_removed = files::shrink_or_remove(&*self.disk, &name);
        match &is_removed {
            Ok(false) => self.trash.lock().push(name),
            Err(error) if !crate::is_damage(error) => self.trash.lock().insert(0, name),
            _ => {}
        }
        is_removed.map(|_| true)
    }
}
