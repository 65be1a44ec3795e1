//! Measures the disk and history for the status. A disk may hang, so no other thread waits for it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use headwater_api::{DiskSpace, HistoryStatus, Status};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_store::Database;
use headwater_threads::blocking;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(1);

pub struct Gauge {
    /// Held until a measurement ends, so that a hung disk takes only one thread.
    source: Arc<tokio::sync::Mutex<(Database, PathBuf)>>,
    last_history: Mutex<HistoryStatus>,
    newest_at_start: u64,
}

impl Gauge {
    pub fn new(db: Database, folder: PathBuf) -> Self {
        let (newest_at_start, last_history) = (newest_on_disk(&db), Mutex::default());
        Self { source: Arc::new((db, folder).into()), last_history, newest_at_start }
    }

    /// It needs no disk, so it is never old. Call it after `member` has answered.
    pub fn missing_snapshots(&self, db: &Database, member: &Status) -> u64 {
        let (newest, certified) = (newest_on_disk(db), member.certified.unwrap_or(0));
        // History has no hole until the log has a later round. A busy log is always a little behind,
        // which counts only if it has got nothing since the start, or a state was fetched past it.
        let is_behind = newest == self.newest_at_start
            || db.checkpoints().iter().any(|checkpoint| checkpoint.number > newest)
            || certified > newest + MAX_OPEN_ROUNDS;
        let counts = is_behind && db.final_snapshot().is_none();
        db.missing_snapshots() + if counts { certified.saturating_sub(newest) } else { 0 }
    }

    pub async fn read(&self) -> (Option<DiskSpace>, HistoryStatus) {
        let measuring = async {
            let source = self.source.clone().lock_owned().await;
            blocking(move || measure(&source.0, &source.1)).await
        };
        let measured = timeout(PATIENCE, measuring).await.ok();
        let mut last = self.last_history.lock().unwrap_or_else(PoisonError::into_inner);
        let (disk, why) = match measured {
            Some((disk, Ok(history))) => {
                last.clone_from(&history);
                return (disk, history);
            }
            Some((disk, Err(error))) => (disk, error.to_string()),
            None => (None, "the disk does not answer".to_owned()),
        };
        let mut kept = HistoryStatus { are_figures_old: true, ..last.clone() };
        kept.troubles.push(format!("these figures are old, as {why}"));
        (disk, kept)
    }
}

fn newest_on_disk(db: &Database) -> u64 {
    db.certified().unwrap_or(0).max(db.written_through())
}

fn measure(db: &Database, folder: &Path) -> (Option<DiskSpace>, std::io::Result<HistoryStatus>) {
    let disk = rustix::fs::statvfs(folder).ok().map(|disk| DiskSpace {
        free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize),
        total_bytes: disk.f_blocks.saturating_mul(disk.f_frsize),
    });
    let now_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
    (disk, db.history_status(now_ms))
}
