//! Moves history to and from the object store, on threads that the head never waits for.

mod audit;
mod checkpoints;
mod erasing;
mod marker;
mod restore;
mod volumes;

use std::cell::RefCell;
use std::{io, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream::FuturesUnordered};
use headwater_format::Manifest;
use headwater_http::{on_hangup, retry::Backoff};
use headwater_ledger_net::LedgerClient;
use headwater_store::{Database, Download, ERRANDS_AT_ONCE, Objects, PartName};
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::time::sleep;

use super::{BETWEEN_SCRUBS, Bucket, LOOK_AROUND, report};

const BLOCKING_THREADS: usize = ERRANDS_AT_ONCE + 8;
/// An errand holds one while it waits for another. With too few it times out, and is tried again.
const KEPT_THREADS: usize = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

struct Offsite {
    db: Database,
    bucket: Arc<Bucket>,
    objects: Arc<dyn Objects>,
    errands: Semaphore,
    manifest: tokio::sync::watch::Receiver<Arc<Manifest>>,
    ledger: LedgerClient,
    /// Held while the marker is looked for, or replaced.
    marking: Mutex<()>,
    findings: RefCell<audit::Findings>,
}

pub fn use_bucket(
    db: &Database,
    bucket: Bucket,
    volume_key: [u8; 32],
    manifest: tokio::sync::watch::Receiver<Arc<Manifest>>,
    ledger: LedgerClient,
) -> io::Result<()> {
    if let Some(reload) = bucket.key_reloader() {
        let db = db.clone();
        on_hangup("the object store's key", move || {
            let reloaded = reload();
            let error = reloaded.as_ref().err().map(|error| format!("{error:#}"));
            report(&db, "key", "the object store's old key stays in use", error);
            reloaded
        })?;
    }
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().thread_name("offsite").max_blocking_threads(BLOCKING_THREADS);
    // The library uses Tokio's pool for a folder.
    let runtime = headwater_threads::with_kept_threads(&mut runtime, KEPT_THREADS)?;
    // A disk that refuses this makes no part either.
    let _ = db.mark_if_new();
    let (marking, findings, wanted) = <(_, _, Arc<Notify>)>::default();
    db.make_volumes(db.usual_volumes(volume_key));
    let bucket = Arc::new(bucket);
    let blocking = |is_patient| {
        let (db, bucket, runtime) = (db.clone(), bucket.clone(), runtime.handle().clone());
        volumes::Blocking { db, bucket, runtime, is_patient }
    };
    volumes::keep_tending(blocking(true));
    let (objects, errands) = (Arc::new(blocking(false)), Semaphore::new(ERRANDS_AT_ONCE));
    let offsite =
        Offsite { db: db.clone(), bucket, objects, errands, manifest, ledger, marking, findings };
    let notify = wanted.clone();
    db.use_object_store(move || notify.notify_one());
    let run = async move || {
        tokio::join!(
            offsite.keep_uploading(),
            offsite.keep_restoring(),
            offsite.keep_auditing(),
            offsite.keep_erasing(),
            offsite.keep_repairing(),
            offsite.follow_manifest(),
            offsite.keep_scrubbing(),
            offsite.serve(&wanted),
        )
    };
    std::thread::Builder::new()
        .name("offsite".into())
        .spawn(move || runtime.block_on(run()))
        .map(drop)
}

impl Offsite {
    /// Runs `step` for ever. It returns whether there is more to do at once.
    async fn repeat(&self, task: &'static str, mut step: impl AsyncFnMut() -> Result<bool>) {
        let mut backoff = Backoff::new(LONGEST_PAUSE);
        loop {
            let stepped = step().await;
            self.report(task, stepped.as_ref().err());
            match stepped {
                Ok(has_more) => {
                    backoff.reset();
                    sleep(if has_more { Duration::ZERO } else { LOOK_AROUND }).await;
                }
                Err(_) => backoff.wait().await,
            }
        }
    }

    fn report(&self, task: &'static str, error: Option<&anyhow::Error>) {
        let what = format!("the object store fails at {task}");
        report(&self.db, task, &what, error.map(in_words));
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let db = self.db.clone();
        Ok(tokio::task::spawn_blocking(move || work(&db)).await??)
    }

    async fn keep_uploading(&self) {
        let (mut last, mut put_off) = (None, None);
        self.repeat("uploading", async || {
            // A part that the store refuses waits until all others are done.
            let next = self
                .db
                .next_to_store_past(put_off)
                .or_else(|| put_off.take().and_then(|_| self.db.next_to_store()));
            if let Some(part) = next
                && let Err(error) = self.store(part).await
            {
                // After an outage of the whole store, the oldest goes first.
                put_off = self.require_own_store().await.ok().and(next);
                return Err(error);
            }
            // A part that cannot leave the disk yet comes up again.
            Ok(std::mem::replace(&mut last, next) != next)
        })
        .await;
    }

    async fn store(&self, part: PartName) -> Result<()> {
        if self.read_back(part).await? {
            return Ok(());
        }
        let Some(bytes) = self.on_disk(move |db| db.local_part(part)).await? else {
            return Ok(());
        };
        self.findings.borrow_mut().needless.damaged.remove(&part);
        self.bucket.put_part(part, bytes).await.with_context(|| part.to_string())?;
        ensure!(self.read_back(part).await?, "it does not give back {part} as it was given");
        Ok(())
    }

    async fn read_back(&self, part: PartName) -> Result<bool> {
        let Some(bytes) = self.get_from_own_store(part).await? else { return Ok(false) };
        self.bucket.make_durable(part).await?;
        self.on_disk(move |db| db.on_read_back(part, &bytes)).await
    }

    /// Downloads what readers wait for.
    async fn serve(&self, wanted: &Notify) {
        let (mut downloads, mut errands) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                () = wanted.notified() => {
                    downloads.extend(self.db.take_downloads().into_iter().map(|it| self.download(it)));
                    errands.extend(self.db.take_errands().into_iter().map(|it| self.run(it)));
                }
                Some(()) = downloads.next() => {}
                Some(()) = errands.next() => {}
            }
        }
    }

    async fn download(&self, download: Download) {
        let part = download.part;
        let got = self.bucket.get(part, download.bytes.clone()).await;
        if !self.db.on_downloaded(download, got.ok().flatten()) {
            self.findings.borrow_mut().suspects.insert(part);
        }
    }
}

/// The library's errors quote their causes, so the usual `{:#}` would say each several times.
fn in_words(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |said, cause| match said.contains(&cause) {
        true => said,
        false => format!("{said}: {cause}"),
    })
}

#[test]
fn a_stores_error_says_each_cause_once() {
    let source = io::Error::other("no room").into();
    let error = anyhow::Error::from(object_store::Error::Generic { store: "folder", source });
    assert_eq!(in_words(&error.context("a.part")), "a.part: Generic folder error: no room");
}
