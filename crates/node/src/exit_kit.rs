//! Keeps a recent exit kit in the data folder, for `headwater exit` and for backups.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use headwater_files::{ExitKit, KIT_FILE, UNREAD_KIT_FILE, make_way, read_json};
use headwater_format::{Certificate, Manifest, Rank};
use headwater_head::{Reply, Request};
use headwater_http::retry::{Retry, jittered};
use headwater_server::Call;
use headwater_store::{ReadOnlyDisk, Summary, read_log_in_steps};
use headwater_threads::blocking;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tracing::warn;

use crate::amending::Membership;
use crate::patience::Patience;

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const FIRST_KIT_INTERVAL: Duration = Duration::from_millis(500);
/// A kit that cannot be read or checked may be better than the node's. It stays in place for this long, and is
/// then set aside.
const UNREAD_PATIENCE: Duration = Duration::from_secs(60);

/// What a node's log has, such as the best certificate, which its kit lags. Changes nothing, and takes
/// no lock. A folder that is no node's has nothing. The best certificate goes to `found` as soon as it is
/// read, as a later file may hang.
pub fn read_log(
    data: &Path,
    manifest: &Manifest,
    found: impl Fn(&Arc<Certificate>),
) -> Result<Summary> {
    let mut show = |so_far: &Summary| so_far.best.iter().for_each(&found);
    Ok(read_log_in_steps(&ReadOnlyDisk::new(data), manifest.head_id(), &mut show)?)
}

pub struct KitFile {
    path: PathBuf,
    membership: Arc<Membership>,
    rank: Option<Rank>,
    unread_since: Option<Instant>,
    had_errors: bool,
}

impl KitFile {
    /// Also returns the file's certificate, which outlives any damage to the log.
    /// Waits for one that gives errors for as long as it `is_needed`.
    pub fn open(
        data: &Path,
        membership: Arc<Membership>,
        is_needed: impl Fn() -> bool,
    ) -> Result<(Self, Option<Certificate>)> {
        let path = data.join(KIT_FILE);
        let is_folder = |error: &anyhow::Error| {
            error.downcast_ref::<io::Error>().is_none_or(|it| it.kind() != ErrorKind::NotADirectory)
        };
        let (mut kit, mut patience) = (read_kit(&path), Patience::default());
        while kit.as_ref().is_err_and(is_folder) && patience.wait(&path, &is_needed) {
            kit = read_kit(&path);
        }
        let had_errors = kit.is_err();
        let kit = kit.unwrap_or_default();
        anyhow::ensure!(
            kit.as_ref()
                .is_none_or(|kit| kit.manifest.head_id() == membership.manifest.borrow().head_id()),
            "`data`: {} belongs to another head; give each head its own folder",
            data.display()
        );
        let is_unproven = kit.as_ref().is_some_and(|it| !is_proven(it, &membership));
        let unread_since = (had_errors || is_unproven).then(Instant::now);
        let certificate = kit.map(|kit| kit.certificate);
        let rank = certificate.as_ref().map(Certificate::rank);
        Ok((Self { path, membership, rank, unread_since, had_errors }, certificate))
    }

    pub fn is_unread(&self) -> bool {
        self.had_errors
    }

    /// Refreshes the file until `last` brings the certificate on which the node has stopped.
    pub async fn keep_fresh(
        mut self,
        calls: mpsc::Sender<Call>,
        mut last: oneshot::Receiver<Reply>,
    ) {
        let mut retry = Retry::new("the exit kit's file", FIRST_KIT_INTERVAL);
        loop {
            let interval = self.rank.map_or(FIRST_KIT_INTERVAL, |_| REFRESH_INTERVAL);
            let ask = async {
                sleep(jittered(interval)).await;
                let (reply, replied) = oneshot::channel();
                let _ = calls.send(Call::Request { request: Request::Certificate, reply }).await;
                replied.await
            };
            let (reply, is_last) = tokio::select! { biased; reply = &mut last => (reply, true), reply = ask => (reply, false) };
            if let Ok(Reply::Certificate(Some(certificate))) = reply {
                retry.check(self.write(*certificate).await).await;
            }
            if is_last {
                return;
            }
        }
    }

    async fn write(&mut self, certificate: Certificate) -> Result<()> {
        if let Some(since) = self.unread_since {
            let (path, membership) = (self.path.clone(), self.membership.clone());
            let require_proven = move |kit: Option<ExitKit>| {
                let is_proven = kit.as_ref().is_none_or(|it| is_proven(it, &membership));
                is_proven
                    .then_some(kit)
                    .context("the main ledger has not shown the manifest of the kit there")
            };
            let read = move || match read_kit(&path).and_then(require_proven) {
                Err(_) if since.elapsed() >= UNREAD_PATIENCE => {
                    let aside = path.with_file_name(UNREAD_KIT_FILE);
                    make_way(&aside, || read_json::<ExitKit>(&aside).is_ok())?;
                    std::fs::rename(&path, aside).map(|()| None).context("cannot set it aside")
                }
                read => read,
            };
            self.rank = blocking(read).await?.map(|kit| kit.certificate.rank());
            self.unread_since = None;
        }
        let rank = Some(certificate.rank());
        let kit = ExitKit::of(&self.membership.manifest.borrow(), certificate);
        if let Some(kit) = kit.filter(|_| rank > self.rank) {
            let path = self.path.clone();
            blocking(move || kit.write(&path)).await?;
            self.rank = rank;
        }
        Ok(())
    }
}

/// Anyone can write a kit under a later manifest.
fn is_proven(kit: &ExitKit, membership: &Membership) -> bool {
    membership.manifest.borrow().with_hash(kit.certificate.header.manifest_hash()).is_some()
}

/// None if it is missing or damaged. An error says nothing of what it has.
fn read_kit(path: &Path) -> Result<Option<ExitKit>> {
    let error = match ExitKit::read(path) {
        Ok(kit) => return Ok(Some(kit)),
        Err(error) => error,
    };
    match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(ErrorKind::NotFound) => {}
        Some(_) => return Err(error),
        None => warn!(why = format!("{error:#}"), "replacing the exit kit"),
    }
    Ok(None)
}
