//! Moves history to and from the object store, on threads that the head never waits for.

use std::{io, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream::FuturesUnordered};
use headwater_files::pretty_json;
use headwater_format::Manifest;
use headwater_http::retry::Backoff;
use headwater_store::{Archive, Download, Filled, PartName};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Bucket, LOOK_AROUND, report};

const BLOCKING_THREADS: usize = 8;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// For the download of a header that a part is checked against.
const HEADER_WAIT: Duration = Duration::from_millis(200);
const HEADER_TRIES: usize = 25;

struct Offsite {
    archive: Archive,
    bucket: Bucket,
    manifest: Arc<Manifest>,
}

pub fn use_bucket(archive: &Archive, bucket: Bucket, manifest: Arc<Manifest>) -> io::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime
        .enable_all()
        .thread_name("offsite")
        .max_blocking_threads(BLOCKING_THREADS)
        .build()?;
    let (offsite, wanted) =
        (Offsite { archive: archive.clone(), bucket, manifest }, Arc::new(Notify::new()));
    let notify = wanted.clone();
    archive.use_object_store(move || notify.notify_one());
    let run = async move || {
        tokio::join!(offsite.keep_uploading(), offsite.keep_restoring(), offsite.serve(&wanted))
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
        report(&self.archive, task, &what, error.map(|error| format!("{error:#}")));
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Archive) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let archive = self.archive.clone();
        Ok(tokio::task::spawn_blocking(move || work(&archive)).await??)
    }

    async fn keep_uploading(&self) {
        let (mut has_manifest, mut last, mut deleted_before) = (false, None, 0);
        self.repeat("uploading", async || {
            // With it, the folder is an archive.
            if !has_manifest {
                self.bucket.put("manifest.json", pretty_json(&self.manifest).into()).await?;
                has_manifest = true;
            }
            let next = self.archive.next_to_store();
            match next {
                Some(part) => self.store(part).await.with_context(|| part.to_string())?,
                None => deleted_before = self.delete_expired(deleted_before).await?,
            }
            // A part that cannot leave the disk yet comes up again.
            Ok(next.is_some() && std::mem::replace(&mut last, next) != next)
        })
        .await;
    }

    async fn store(&self, part: PartName) -> Result<()> {
        if self.read_back(part).await? {
            return Ok(());
        }
        let Some(bytes) = self.on_disk(move |archive| archive.local_part(part)).await? else {
            return Ok(());
        };
        self.bucket.put(part, bytes).await?;
        ensure!(self.read_back(part).await?, "it does not give back what it was given");
        Ok(())
    }

    async fn read_back(&self, part: PartName) -> Result<bool> {
        let Some(bytes) = self.bucket.get(part, 0..part.bytes()).await? else { return Ok(false) };
        self.on_disk(move |archive| archive.on_read_back(part, &bytes)).await
    }

    /// Returns the round before which all is deleted now.
    async fn delete_expired(&self, deleted_before: u64) -> Result<u64> {
        let first = self.archive.expired_before();
        if first > deleted_before {
            for part in self.bucket.list().await?.into_iter().filter(|it| it.rounds().end <= first)
            {
                self.bucket.delete(part).await?;
            }
        }
        Ok(first)
    }

    async fn keep_restoring(&self) {
        // What the store had when this hole was first seen, until it is closed or something fails.
        let mut listed = None;
        self.repeat("restoring", async || {
            let Some(hole) = self.archive.newest_hole() else {
                listed = None;
                self.archive.object_store_cannot_give(0..0, false);
                return Ok(false);
            };
            let restored = async {
                let parts = match listed.take() {
                    Some(parts) => parts,
                    None => self.bucket.list().await?,
                };
                let newest = parts.iter().filter(|part| part.rounds().start < hole.end);
                let newest = newest.copied().max_by_key(|part| part.rounds().end);
                let stored_until = newest.map_or(0, |part| part.rounds().end);
                match newest.filter(|_| stored_until >= hole.end) {
                    Some(part) => self.restore(part).await.with_context(|| part.to_string())?,
                    None => self.archive.object_store_cannot_give(stored_until..hole.end, true),
                }
                listed = Some(parts);
                Ok(stored_until >= hole.end)
            };
            restored
                .await
                .inspect_err(|_| self.archive.object_store_cannot_give(0..u64::MAX, false))
        })
        .await;
    }

    async fn restore(&self, part: PartName) -> Result<()> {
        let bytes = self.bucket.get(part, 0..part.bytes()).await?.context("it is gone")?;
        let bytes = Arc::new(bytes);
        for _ in 0..HEADER_TRIES {
            let (manifest, bytes) = (self.manifest.clone(), bytes.clone());
            match self.on_disk(move |archive| archive.adopt_part(&manifest, part, &bytes)).await? {
                Filled::False(why) => bail!(why),
                Filled::Later => sleep(HEADER_WAIT).await,
                Filled::Some | Filled::Nothing => return Ok(()),
            }
        }
        bail!("this member has no header to check it against")
    }

    /// Downloads what readers wait for.
    async fn serve(&self, wanted: &Notify) {
        let mut downloads = FuturesUnordered::new();
        loop {
            tokio::select! {
                () = wanted.notified() => {
                    downloads.extend(self.archive.take_downloads().into_iter().map(|it| self.download(it)));
                }
                Some(()) = downloads.next() => {}
            }
        }
    }

    async fn download(&self, download: Download) {
        let (part, got) =
            (download.part, self.bucket.get(download.part, download.bytes.clone()).await);
        let (bytes, error) = got.map_or_else(|error| (None, Some(error)), |bytes| (bytes, None));
        let wrong = || anyhow::anyhow!("{part} is gone or damaged there");
        let is_whole = self.archive.on_downloaded(download, bytes);
        self.report("reading", error.or_else(|| (!is_whole).then(wrong)).as_ref());
    }
}
