//! Gives the store's volumes their blocking calls to the object store, and the threads that make them.

use std::{io, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use headwater_http::retry::Backoff;
use headwater_store::{Database, Errand, Objects, PartName};
use tokio::runtime::Handle;

use super::{Bucket, LONGEST_PAUSE, Offsite, in_words};
use crate::history::{repeat, report};

/// Between steps of about a millisecond each.
const TEND_PAUSE: Duration = Duration::from_millis(2);
/// In a row and while the store itself answers, after which one object counts as unreadable. Some 15 s.
const MOST_REFUSALS: usize = 10;
const TASK: &str = "keeping the index";
const TROUBLE: &str = "the object store fails at keeping the index";

/// Never call it on the runtime's own thread.
pub struct Blocking {
    pub db: Database,
    pub bucket: Arc<Bucket>,
    pub runtime: Handle,
    /// It waits for a store that is away, so that an outage does not undo hours of merging.
    pub is_patient: bool,
}

impl Blocking {
    fn call<T>(&self, call: impl AsyncFn() -> Result<T>) -> io::Result<T> {
        self.runtime.block_on(async {
            let mut backoff = Backoff::new(LONGEST_PAUSE);
            loop {
                let called = call().await.map_err(|error| io::Error::other(in_words(&error)));
                if self.is_patient {
                    report(&self.db, TASK, TROUBLE, called.as_ref().err());
                }
                if called.is_ok() || !self.is_patient {
                    return called;
                }
                backoff.wait().await;
            }
        })
    }

    async fn require_marker(&self) -> Result<()> {
        let marker = self.db.store_marker().context("it is not known yet")?;
        ensure!(self.bucket.has_marker(&marker).await?, "it lacks this node's marker");
        Ok(())
    }

    fn read(&self, read: impl AsyncFn() -> Result<Option<Vec<u8>>>) -> io::Result<Option<Vec<u8>>> {
        let attempt = async || {
            if let found @ Some(_) = read().await? {
                return Ok(found);
            }
            // A mount may come or go at any time.
            self.require_marker().await?;
            let found = read().await?;
            self.require_marker().await.map(|()| found)
        };
        if !self.is_patient {
            return self.call(attempt);
        }
        // Only the outer error is waited out. One object must not hold up the work on all others.
        self.call(async || {
            let (mut backoff, mut refusals) = (Backoff::new(LONGEST_PAUSE), 0);
            loop {
                let error = match attempt().await {
                    Ok(found) => return Ok(Ok(found)),
                    Err(error) => error,
                };
                self.require_marker().await?;
                refusals += 1;
                if refusals > MOST_REFUSALS {
                    return Ok(Err(io::Error::other(in_words(&error))));
                }
                backoff.wait().await;
            }
        })?
    }
}

impl Objects for Blocking {
    fn get_part(&self, part: PartName, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        self.read(async || self.bucket.get(part, bytes.clone()).await)
    }

    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        self.read(async || self.bucket.get_from_index(name, bytes.clone()).await)
    }

    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.call(async || {
            self.require_marker().await?;
            self.bucket.put_in_index(name, bytes.into()).await
        })
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        // Never patiently: the access key may not allow it.
        let deleted = self.runtime.block_on(async {
            self.require_marker().await?;
            self.bucket
                .delete_from_index(name)
                .await
                .context("the object store keeps a merged index")
        });
        deleted.map_err(|error| io::Error::other(in_words(&error)))
    }
}

pub fn keep_tending(objects: Blocking) {
    let db = objects.db.clone();
    let objects: Arc<dyn Objects> = Arc::new(objects);
    repeat(&db, "volumes", TEND_PAUSE, move |db| db.tend_volumes(&objects));
}

impl Offsite {
    pub(super) async fn with_objects<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database, &Arc<dyn Objects>) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        // A folder's calls need threads of the same pool, so some must stay free.
        let (_turn, objects) = (self.errands.acquire().await?, self.objects.clone());
        self.on_disk(move |db| work(db, &objects)).await
    }

    pub(super) async fn run(&self, errand: Errand) {
        let done = self.with_objects(|db, objects| db.run_errand(errand, objects)).await;
        self.findings.borrow_mut().doubts_volumes |= done.is_err();
    }
}
