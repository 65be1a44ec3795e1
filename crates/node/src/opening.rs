//! Opens the data folder, waits for it, or does without it.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use headwater_format::HeadId;
use headwater_store::{
    Database, Disk, FakeDisk, Log, PatientDisk, ReadOnlyDisk, RealDisk, SlowDisk, StoreConfig,
    Summary, open_patiently, read_log_alone,
};

use crate::Config;
use crate::config::Testing;
use crate::patience::Patience;

const SYNC_DELAY_POLL: Duration = Duration::from_millis(100);

type Opened = io::Result<(Log, Database, Summary)>;

/// The tries at opening the folder.
pub struct Start<'a> {
    data: &'a Path,
    testing: Option<&'a Testing>,
    head: HeadId,
    limits: StoreConfig,
    patience: Patience,
}

impl<'a> Start<'a> {
    pub fn new(config: &'a Config, head: HeadId) -> Self {
        let mut limits = StoreConfig::default();
        limits.history_bytes = config.history_mib.map_or(limits.history_bytes, |mib| mib << 20);
        let (data, testing) = (&config.data, config.testing.as_ref());
        Self { data, testing, head, limits, patience: Patience::default() }
    }

    /// Also returns why the store is a stand-in.
    pub fn open_or_stand_in(&mut self) -> (Opened, Option<String>) {
        loop {
            let error = match self.try_to_open() {
                Err(error) if !is_a_mistake(&error) => error,
                opened => return (opened, None),
            };
            if let Some(logged) = self.wait(&error) {
                return (logged.and_then(|it| self.stand_in(it)), Some(error.to_string()));
            }
        }
    }

    fn try_to_open(&mut self) -> Opened {
        self.open_on(PatientDisk::new(disk(self.data, self.testing)?, std::thread::sleep))
    }

    fn open_on(&mut self, disk: PatientDisk) -> Opened {
        let (disk, head, limits) = (Arc::new(disk), self.head, self.limits);
        let reads_again = |has_errors| {
            if has_errors {
                // A group's node waits too, as its mates' disks may give the same errors.
                self.patience.wait(&self.data.join("log-*"), || true);
            }
            has_errors
        };
        open_patiently(disk.clone(), head, limits, reads_again).inspect(|_| disk.renew_patience())
    }

    /// Pauses after `error`. Once it is time to go on without what that hides, returns what the log
    /// has instead. A node never goes on without its log.
    fn wait(&mut self, error: &io::Error) -> Option<io::Result<Summary>> {
        let (data, mut logged) = (self.data, None);
        let is_needed = || {
            let read = match read_log_alone(&ReadOnlyDisk::new(data), self.head) {
                Err(error) if is_a_mistake(&error) => Err(error),
                Err(error) => {
                    Ok(Summary { is_unread: error.kind() != ErrorKind::NotFound, ..<_>::default() })
                }
                read => read,
            };
            let is_needed = read.as_ref().is_ok_and(|it| it.is_unread);
            logged = (!is_needed).then_some(read);
            is_needed
        };
        self.patience.wait_after(data, Some(error), is_needed);
        logged
    }

    /// An empty store that takes no write, with what the guard needs of the real one's log.
    fn stand_in(&self, logged: Summary) -> Opened {
        let nowhere = FakeDisk::new(rand::random());
        nowhere.set_capacity(Some(0));
        let (log, db, empty) = headwater_store::open(Arc::new(nowhere), self.head, self.limits)?;
        let Summary { best, first, closing, close_reason, postponed, .. } = logged;
        let empty = Summary { is_unread: true, ..empty };
        Ok((log, db, Summary { best, first, closing, close_reason, postponed, ..empty }))
    }
}

/// The folder is another process's, head's or version's, or is no folder.
pub fn is_a_mistake(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidInput, NotADirectory, ResourceBusy, Unsupported};
    matches!(
        error.kind(),
        ResourceBusy | InvalidInput | Unsupported | NotADirectory | AlreadyExists
    )
}

fn disk(data: &Path, testing: Option<&Testing>) -> io::Result<Arc<dyn Disk>> {
    let real = Arc::new(RealDisk::open(data)?);
    let Some(testing) = testing else { return Ok(real) };
    tracing::warn!("[testing] is set: a kill loses unsynced writes, and syncs may be slowed");
    let slow = Arc::new(SlowDisk::new(real));
    if let Some(path) = testing.sync_delay_file.clone() {
        // It must not keep the folder locked after an opening has failed.
        let slow = Arc::downgrade(&slow);
        std::thread::Builder::new().spawn(move || follow_sync_delay(&path, &slow))?;
    }
    Ok(slow)
}

fn follow_sync_delay(path: &Path, disk: &Weak<SlowDisk>) {
    loop {
        let delay_ms = std::fs::read_to_string(path).ok().and_then(|text| text.trim().parse().ok());
        match disk.upgrade() {
            Some(disk) => disk.set_sync_delay(Duration::from_millis(delay_ms.unwrap_or(0))),
            None => return,
        }
        std::thread::sleep(SYNC_DELAY_POLL);
    }
}
