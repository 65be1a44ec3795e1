//! Opens the store, and runs the one thread that writes its log.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::Thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use headwater_files::{Readers, make_way, read_json, replace};
use headwater_format::{Certificate, HeadId, encoded_len};
use headwater_head::Event;
use headwater_store::{Database, Log, ReadOnlyDisk, Record, Summary, read_log_alone};
use tokio::sync::oneshot;

use crate::driver::Inputs;
use crate::opening::{is_a_mistake, open_store};
use crate::{Config, history};

/// A backlog is synced in steps of about this size, which keeps the log's buffer small.
const GROUP_BYTES: usize = 4 << 20;
/// The log notes its end durably after this long with no append, so few appends wait behind that.
const CLOSING_PAUSE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const UPGRADE_FILE: &str = "upgraded-at";

pub struct Stored {
    pub log: LogWriter,
    pub db: Database,
    pub summary: Summary,
}

/// Waits for a disk that cannot be read. One that cannot be written is no error: the member must still
/// guard its money.
pub fn open(
    config: &Config,
    head: HeadId,
    kit_certificate: Option<Certificate>,
    inputs: Inputs,
) -> Result<Stored> {
    let (log, db, mut summary) = open_store(config, head).context("`data`")?;
    let logged = summary.best.as_ref().map(|best| best.number());
    if let Some(certificate) = kit_certificate.filter(|kit| Some(kit.number()) > logged) {
        summary.best = Some(Arc::new(certificate));
    }
    let history = history::spawn(&db, &config.history)?;
    Ok(Stored { log: LogWriter::spawn(log, history, inputs)?, db, summary })
}

/// Whether the log of a lone node may lack a certificate that its kit has. Changes nothing.
pub fn may_trail_kit(config: &Config, head: HeadId) -> bool {
    let may_trail = || match read_log_alone(&ReadOnlyDisk::new(&config.data), head) {
        Ok(Summary { best, is_damaged, .. }) => best.is_none() || is_damaged,
        Err(error) => !is_a_mistake(&error),
    };
    config.group.is_none() && may_trail()
}

/// The first round that no release before 0.6.0 can have served from this folder.
pub fn first_round_since_upgrade(data: &Path, stored: &Stored) -> u64 {
    let path = data.join(UPGRADE_FILE);
    read_json(&path).unwrap_or_else(|_| {
        let first = stored.db.rounds().end;
        // If this fails, the next start tries again.
        let _ = make_way(&path, || false)
            .and_then(|()| replace(&path, format!("{first}\n"), Readers::OwnerOnly));
        first
    })
}

/// The core bounds this queue: it runs only so many rounds ahead of what is durable, and none while
/// the log has failed.
pub struct LogWriter {
    batches: std::sync::mpsc::Sender<Vec<Record>>,
    ended: oneshot::Receiver<()>,
}

impl LogWriter {
    fn spawn(mut log: Log, history: Thread, inputs: Inputs) -> io::Result<Self> {
        let (batches, queue) = std::sync::mpsc::channel::<Vec<Record>>();
        let (running, ended) = oneshot::channel();
        // What the start has read may not be durable yet, so the member must hear this before it signs.
        let has_failed = has_failed(log.append(&[]), &inputs);
        std::thread::Builder::new().name("log".into()).spawn(move || {
            let _running = running;
            keep_writing(&mut log, has_failed, &queue, &history, &inputs);
        })?;
        Ok(Self { batches, ended })
    }

    pub fn append(&self, records: Vec<Record>) {
        let _ = self.batches.send(records);
    }

    pub async fn finish(self) {
        drop(self.batches);
        let _ = self.ended.await;
    }
}

fn has_failed(appended: io::Result<()>, inputs: &Inputs) -> bool {
    appended
        .map_err(|error| inputs.blocking_send(Event::LogFailed(error.to_string()).into()).ok())
        .is_err()
}

fn keep_writing(
    log: &mut Log,
    mut is_failing: bool,
    queue: &Receiver<Vec<Record>>,
    history: &Thread,
    inputs: &Inputs,
) {
    let mut records = 0;
    loop {
        if is_failing {
            let Some(more) = append_again(log, queue) else { return };
            records += more;
        }
        let _ = inputs.blocking_send(Event::Durable { records }.into());
        if is_failing {
            let _ = inputs.blocking_send(Event::LogMended.into());
        }
        history.unpark();
        let Some(mut group) = queue.try_recv().ok().or_else(|| rest(log, queue)) else { return };
        // What arrived during the last sync shares the next.
        let size = |records: &[Record]| records.iter().map(encoded_len).sum::<usize>();
        let mut bytes = size(&group);
        while bytes < GROUP_BYTES
            && let Ok(more) = queue.try_recv()
        {
            bytes += size(&more);
            group.extend(more);
        }
        records += group.len() as u64;
        is_failing = has_failed(log.append(&group), inputs);
    }
}

/// Tries until the log has written all that it keeps. Returns how many records came meanwhile, or
/// None at a stop.
fn append_again(log: &mut Log, queue: &Receiver<Vec<Record>>) -> Option<u64> {
    let mut count = 0;
    loop {
        let (until, mut records) = (Instant::now() + RETRY_PAUSE, Vec::new());
        let end = loop {
            match queue.recv_timeout(until.saturating_duration_since(Instant::now())) {
                Ok(more) => records.extend(more),
                Err(end) => break end,
            }
        };
        count += records.len() as u64;
        match log.append(&records) {
            Ok(()) => return Some(count),
            Err(_) if end == RecvTimeoutError::Disconnected => return None,
            Err(_) => {}
        }
    }
}

/// Closes the last append, and waits for the next records. None at a stop.
fn rest(log: &mut Log, queue: &Receiver<Vec<Record>>) -> Option<Vec<Record>> {
    // The log itself is sound, and an error that lasts fails its next append too.
    let warn = |error: io::Error| tracing::warn!(%error, "cannot note where the log ends");
    log.write_closing_frame().unwrap_or_else(warn);
    if let Ok(records) = queue.recv_timeout(CLOSING_PAUSE) {
        return Some(records);
    }
    log.note_rest().unwrap_or_else(warn);
    queue.recv().ok()
}
