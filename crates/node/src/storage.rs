//! Opens the store, and runs the one thread that writes its log.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::{thread::Thread, time::Duration};

use anyhow::{Context, Result};
use headwater_files::{Readers, read_json, replace};
use headwater_format::{Certificate, HeadId, encoded_len};
use headwater_head::Event;
use headwater_store::{
    Database, Disk, FakeDisk, Log, RealDisk, Record, SlowDisk, StoreConfig, Summary,
};
use tokio::sync::oneshot;

use crate::driver::Inputs;
use crate::{Config, history};

/// A backlog is synced in steps of about this size, which keeps the log's buffer small.
const GROUP_BYTES: usize = 4 << 20;
const UPGRADE_FILE: &str = "upgraded-at";
const SYNC_DELAY_POLL: Duration = Duration::from_millis(100);

pub struct Stored {
    pub log: LogWriter,
    pub db: Database,
    pub summary: Summary,
    /// Why the store is an empty stand-in.
    pub failure: Option<String>,
}

/// A broken disk is no error: the member must still guard its money, with the exit kit's
/// certificate or one from its peers or watchtower.
pub fn open(
    config: &Config,
    head: HeadId,
    kit_certificate: Option<Certificate>,
    inputs: Inputs,
) -> Result<Stored> {
    let mut limits = StoreConfig::default();
    limits.history_bytes = config.history_mib.map_or(limits.history_bytes, |mib| mib << 20);
    let mut failure = None;
    let opened = match disk(config).and_then(|disk| headwater_store::open(disk, head, limits)) {
        Err(error) if !is_a_mistake(&error) => {
            failure = Some(error.to_string());
            let nowhere = FakeDisk::new(rand::random());
            nowhere.set_capacity(Some(0));
            headwater_store::open(Arc::new(nowhere), head, limits)
        }
        other => other,
    };
    let (log, db, mut summary) = opened.context("`data`")?;
    let logged = summary.best.as_ref().map(|best| best.number());
    if let Some(certificate) = kit_certificate.filter(|kit| Some(kit.number()) > logged) {
        summary.best = Some(Arc::new(certificate));
    }
    Ok(Stored {
        log: LogWriter::spawn(log, history::spawn(&db, &config.history)?, inputs)?,
        db,
        summary,
        failure,
    })
}

/// The first round that no release before 0.6.0 can have served from this folder.
pub fn first_round_since_upgrade(data: &Path, stored: &Stored) -> u64 {
    let path = data.join(UPGRADE_FILE);
    read_json(&path).unwrap_or_else(|_| {
        let first = stored.db.rounds().end;
        if stored.failure.is_none() {
            // If this fails, the next start tries again.
            let _ = replace(&path, format!("{first}\n"), Readers::OwnerOnly);
        }
        first
    })
}

/// The folder is another process's, head's or version's, or is no folder.
fn is_a_mistake(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidInput, NotADirectory, ResourceBusy, Unsupported};
    matches!(
        error.kind(),
        ResourceBusy | InvalidInput | Unsupported | NotADirectory | AlreadyExists
    )
}

fn disk(config: &Config) -> io::Result<Arc<dyn Disk>> {
    let real = Arc::new(RealDisk::open(&config.data)?);
    let Some(testing) = &config.testing else { return Ok(real) };
    tracing::warn!("[testing] is set: a kill loses unsynced writes, and syncs may be slowed");
    let slow = SlowDisk::new(real);
    if let Some(path) = testing.sync_delay_file.clone() {
        let slow = slow.clone();
        std::thread::Builder::new().spawn(move || follow_sync_delay(&path, &slow))?;
    }
    Ok(Arc::new(slow))
}

fn follow_sync_delay(path: &Path, disk: &SlowDisk) {
    loop {
        let delay_ms = std::fs::read_to_string(path).ok().and_then(|text| text.trim().parse().ok());
        disk.set_sync_delay(Duration::from_millis(delay_ms.unwrap_or(0)));
        std::thread::sleep(SYNC_DELAY_POLL);
    }
}

/// The core bounds this queue: it runs only so many rounds ahead of what is durable.
pub struct LogWriter {
    batches: std::sync::mpsc::Sender<Vec<Record>>,
    ended: oneshot::Receiver<()>,
}

impl LogWriter {
    fn spawn(mut log: Log, history: Thread, inputs: Inputs) -> io::Result<Self> {
        let (batches, queue) = std::sync::mpsc::channel::<Vec<Record>>();
        let (running, ended) = oneshot::channel();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            let (_running, mut records) = (running, 0);
            while let Ok(mut group) = queue.recv() {
                // What arrived during the last sync shares the next.
                let size = |records: &[Record]| records.iter().map(encoded_len).sum::<usize>();
                let mut bytes = size(&group);
                while bytes < GROUP_BYTES
                    && let Ok(more) = queue.try_recv()
                {
                    bytes += size(&more);
                    group.extend(more);
                }
                if let Err(error) = log.append(&group) {
                    let _ = inputs.blocking_send(Event::LogFailed(error.to_string()).into());
                    return;
                }
                records += group.len() as u64;
                let _ = inputs.blocking_send(Event::Durable { records }.into());
                history.unpark();
            }
        })?;
        Ok(Self { batches, ended })
    }

    /// After a failure, records are dropped, and never reported durable.
    pub fn append(&self, records: Vec<Record>) {
        let _ = self.batches.send(records);
    }

    pub async fn finish(self) {
        drop(self.batches);
        let _ = self.ended.await;
    }
}
