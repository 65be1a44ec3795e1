//! Measures the disk and history for the status. A disk may hang, so no other thread waits for it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use headwater_api::{DiskSpace, HistoryStatus, Status};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_store::Database;
use tokio::{task::spawn_blocking, time::timeout};

const PATIENCE: Duration = Duration::from_secs(1);

/// It needs no disk, so it is never old. Call it after `member` has answered.
pub fn missing_snapshots(db: &Database, member: &Status) -> u64 {
    let (logged, certified) = (db.certified(), member.certified.unwrap_or(0));
    let newest = logged.unwrap_or(0).max(db.written_through());
    let reached = if logged.is_some() { newest.max(member.saved) } else { newest };
    // A member that has fetched a state says so before its log has it, and so before history has a hole.
    let is_ahead = newest == 0 || certified > reached + MAX_OPEN_ROUNDS;
    let unlogged = if is_ahead && db.final_snapshot().is_none() { certified - newest } else { 0 };
    db.missing_snapshots() + unlogged
}

pub struct Gauge {
    /// Held until a measurement ends, so that a hung disk takes only one thread.
    source: Arc<tokio::sync::Mutex<(Database, PathBuf)>>,
    last_history: Mutex<HistoryStatus>,
}

impl Gauge {
    pub fn new(db: Database, folder: PathBuf) -> Self {
        Self { source: Arc::new((db, folder).into()), last_history: Mutex::default() }
    }

    pub async fn read(&self) -> (Option<DiskSpace>, HistoryStatus) {
        let measuring = async {
            let source = self.source.clone().lock_owned().await;
            spawn_blocking(move || measure(&source.0, &source.1)).await.ok()
        };
        let measured = timeout(PATIENCE, measuring).await.ok().flatten();
        let mut last = self.last_history.lock().unwrap_or_else(PoisonError::into_inner);
        let (disk, why) = match measured {
            Some((disk, Ok(history))) => {
                last.clone_from(&history);
                return (disk, history);
            }
            Some((disk, Err(error))) => (disk, error.to_string()),
            None => (None, "the disk does not answer".to_owned()),
        };
        let mut kept = last.clone();
        kept.troubles.push(format!("these figures are old, as {why}"));
        (disk, kept)
    }
}

fn measure(db: &Database, folder: &Path) -> (Option<DiskSpace>, std::io::Result<HistoryStatus>) {
    let disk = rustix::fs::statvfs(folder).ok().map(|disk| DiskSpace {
        free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize),
        total_bytes: disk.f_blocks.saturating_mul(disk.f_frsize),
    });
    let now_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
    (disk, db.history_status(now_ms))
}
