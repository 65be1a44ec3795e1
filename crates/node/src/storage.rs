//! Opens the store, and runs the one thread that writes its log.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Weak};
use std::{thread::Thread, time::Duration};

use anyhow::{Context, Result};
use backon::{BlockingRetryable, ConstantBuilder};
use headwater_files::{Readers, read_json, replace};
use headwater_format::{Certificate, HeadId, encoded_len};
use headwater_head::Event;
use headwater_store::{
    Database, Disk, FakeDisk, Log, ReadOnlyDisk, RealDisk, Record, SlowDisk, StoreConfig, Summary,
    Vouched, read_log_alone,
};
use tokio::sync::oneshot;

use crate::driver::Inputs;
use crate::patience::Patience;
use crate::{Config, history, origin};

/// A backlog is synced in steps of about this size, which keeps the log's buffer small.
const GROUP_BYTES: usize = 4 << 20;
/// An error may pass, but the guard must not wait long for that.
const OPENING_TRIES: ConstantBuilder =
    ConstantBuilder::new().with_delay(Duration::from_millis(100)).with_max_times(3);
/// The log notes its end durably after this long with no append, so few appends wait behind that.
const CLOSING_PAUSE: Duration = Duration::from_secs(1);
const UPGRADE_FILE: &str = "upgraded-at";
const SYNC_DELAY_POLL: Duration = Duration::from_millis(100);

pub struct Stored {
    pub log: LogWriter,
    pub db: Database,
    pub summary: Summary,
    /// Why the store is an empty stand-in.
    pub failure: Option<String>,
}

/// A broken disk is no error: the member must still guard its money, with the best certificate of
/// its log, its exit kit, its peers and its watchtower.
pub fn open(
    config: &Config,
    head: HeadId,
    kit_certificate: Option<Certificate>,
    inputs: Inputs,
) -> Result<Stored> {
    let mut limits = StoreConfig::default();
    limits.history_bytes = config.history_mib.map_or(limits.history_bytes, |mib| mib << 20);
    let (mut failure, may_be_copy) = (None, origin::may_be_copy(&config.data));
    let mut patience = Patience::default();
    let try_to_open = || {
        let disk = disk(config)?;
        if may_be_copy {
            origin::disown(&config.data);
        }
        // A group's node has its mates, which know all that it has told.
        let wait = || patience.wait(&config.data.join("log-*"), || config.group.is_none());
        headwater_store::open_patiently(disk, head, limits, wait)
    };
    let opened = try_to_open.retry(OPENING_TRIES).sleep(std::thread::sleep);
    let opened = opened.when(|error| !is_a_mistake(error)).call();
    let opened = match opened {
        Err(error) if !is_a_mistake(&error) => {
            failure = Some(error.to_string());
            stand_in(&config.data, head, limits)
        }
        other => other,
    };
    let (mut log, db, mut summary) = opened.context("`data`")?;
    if failure.is_none() && may_be_copy {
        let doubt = Record::of_a_copy();
        doubt.iter().for_each(|record| summary.apply(record));
        if log.append(&doubt).is_ok() {
            origin::adopt(&config.data);
        }
    }
    let logged = summary.best.as_ref().map(|best| best.number());
    if let Some(certificate) = kit_certificate.filter(|kit| Some(kit.number()) > logged) {
        summary.best = Some(Arc::new(certificate));
    }
    let history = history::spawn(&db, &config.history)?;
    Ok(Stored {
        log: LogWriter::spawn(log, config.data.clone(), history, inputs)?,
        db,
        summary,
        failure,
    })
}

/// An empty store that takes no write, with what the guard needs of the real one's log.
fn stand_in(
    data: &Path,
    head: HeadId,
    limits: StoreConfig,
) -> io::Result<(Log, Database, Summary)> {
    let nowhere = FakeDisk::new(rand::random());
    nowhere.set_capacity(Some(0));
    let (log, db, empty) = headwater_store::open(Arc::new(nowhere), head, limits)?;
    let Summary { best, first, closing, close_reason, postponed, .. } =
        match read_log_alone(&ReadOnlyDisk::new(data), head) {
            Err(error) if is_a_mistake(&error) => return Err(error),
            read => read.unwrap_or_default(),
        };
    let vouched = Vouched::NotYet;
    Ok((log, db, Summary { best, first, closing, close_reason, postponed, vouched, ..empty }))
}

/// Whether the log of a lone node may lack a certificate that its kit has. Changes nothing.
pub fn may_trail_kit(config: &Config, head: HeadId) -> bool {
    let may_trail = || match read_log_alone(&ReadOnlyDisk::new(&config.data), head) {
        Ok(Summary { best, is_damaged, vouched, .. }) => {
            let is_in_doubt = matches!(vouched, Vouched::NotYet | Vouched::NotByPeers);
            best.is_none() || is_damaged || is_in_doubt || origin::may_be_copy(&config.data)
        }
        // These need the operator, who is told by the start or by the status.
        Err(error) => !is_a_mistake(&error) && error.kind() != ErrorKind::PermissionDenied,
    };
    config.group.is_none() && may_trail()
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

/// The core bounds this queue: it runs only so many rounds ahead of what is durable.
pub struct LogWriter {
    batches: std::sync::mpsc::Sender<Vec<Record>>,
    ended: oneshot::Receiver<()>,
}

impl LogWriter {
    fn spawn(mut log: Log, data: PathBuf, history: Thread, inputs: Inputs) -> io::Result<Self> {
        let (batches, queue) = std::sync::mpsc::channel::<Vec<Record>>();
        let (running, ended) = oneshot::channel();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            let _running = running;
            if let Err(error) = keep_writing(&mut log, &data, &queue, &history, &inputs) {
                let _ = inputs.blocking_send(Event::LogFailed(error.to_string()).into());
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

fn keep_writing(
    log: &mut Log,
    data: &Path,
    queue: &Receiver<Vec<Record>>,
    history: &Thread,
    inputs: &Inputs,
) -> io::Result<()> {
    let (mut records, mut next) = (0, rest(log, data, queue)?);
    // The last process may have left its note.
    next.iter().for_each(|_| origin::end_rest(data));
    while let Some(mut group) = next {
        // What arrived during the last sync shares the next.
        let size = |records: &[Record]| records.iter().map(encoded_len).sum::<usize>();
        let mut bytes = size(&group);
        while bytes < GROUP_BYTES
            && let Ok(more) = queue.try_recv()
        {
            bytes += size(&more);
            group.extend(more);
        }
        log.append(&group)?;
        records += group.len() as u64;
        let _ = inputs.blocking_send(Event::Durable { records }.into());
        history.unpark();
        next = queue.try_recv().ok().map_or_else(|| rest(log, data, queue), |it| Ok(Some(it)))?;
    }
    Ok(())
}

/// Closes the last append, and waits for the next records. None at a stop.
fn rest(
    log: &mut Log,
    data: &Path,
    queue: &Receiver<Vec<Record>>,
) -> io::Result<Option<Vec<Record>>> {
    log.write_closing_frame()?;
    if let Ok(records) = queue.recv_timeout(CLOSING_PAUSE) {
        return Ok(Some(records));
    }
    // The log itself is sound, and an error that lasts fails its next append too.
    if let Err(error) = log.note_rest().and_then(|()| origin::begin_rest(data)) {
        tracing::warn!(%error, "cannot note where the log ends");
    }
    Ok(queue.recv().ok().inspect(|_| origin::end_rest(data)))
}
