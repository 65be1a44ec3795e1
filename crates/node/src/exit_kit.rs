//! Keeps a recent exit kit in the data folder, for `headwater exit` and for backups.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::{Certificate, Manifest};
use headwater_head::{Reply, Request};
use headwater_http::retry::{Retry, jittered};
use headwater_server::Call;
use headwater_store::{ReadOnlyDisk, Summary, read_log_alone};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tracing::warn;

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const FIRST_KIT_INTERVAL: Duration = Duration::from_millis(500);

/// What a node's log has, such as the best certificate, which its kit lags. Changes nothing, and takes
/// no lock. A folder that is no node's has nothing.
pub fn read_log(data: &Path, manifest: &Manifest) -> Result<Summary> {
    Ok(read_log_alone(&ReadOnlyDisk::new(data), manifest.head_id())?)
}

pub struct KitFile {
    path: PathBuf,
    manifest: Arc<Manifest>,
    number: Option<u64>,
}

impl KitFile {
    /// Also returns the file's certificate, which outlives any damage to the log.
    pub fn open(data: &Path, manifest: Arc<Manifest>) -> Result<(Self, Option<Certificate>)> {
        let path = data.join(KIT_FILE);
        let kit = path.exists().then(|| ExitKit::read(&path)).transpose();
        let kit =
            kit.inspect_err(|error| warn!(why = format!("{error:#}"), "replacing the exit kit"));
        let kit = kit.unwrap_or_default();
        anyhow::ensure!(
            kit.as_ref().is_none_or(|kit| kit.manifest == *manifest),
            "`data`: {} belongs to another head; give each head its own folder",
            data.display()
        );
        let certificate = kit.map(|kit| kit.certificate);
        let number = certificate.as_ref().map(Certificate::number);
        Ok((Self { path, manifest, number }, certificate))
    }

    /// Refreshes the file until `last` brings the certificate on which the node has stopped.
    pub async fn keep_fresh(
        mut self,
        calls: mpsc::Sender<Call>,
        mut last: oneshot::Receiver<Reply>,
    ) {
        let mut retry = Retry::new("the exit kit's file", FIRST_KIT_INTERVAL);
        loop {
            let interval = self.number.map_or(FIRST_KIT_INTERVAL, |_| REFRESH_INTERVAL);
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
        let number = Some(certificate.number());
        if number > self.number {
            let kit = ExitKit { manifest: (*self.manifest).clone(), certificate };
            let path = self.path.clone();
            tokio::task::spawn_blocking(move || kit.write(&path)).await??;
            self.number = number;
        }
        Ok(())
    }
}
