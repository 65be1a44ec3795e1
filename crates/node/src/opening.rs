//! Opens the data folder, and waits for it for as long as it gives errors.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use headwater_format::HeadId;
use headwater_http::Server;
use headwater_store::{Database, Disk, Log, RealDisk, SlowDisk, StoreConfig, Summary};

use crate::Config;
use crate::config::Testing;
use crate::patience::Patience;
use crate::waiting_member::WaitingMember;

const USUAL_OPENING: Duration = Duration::from_secs(3);
/// Errors that pass are over by then, and should page nobody.
const LONG_OPENING: Duration = Duration::from_secs(20);
const SYNC_DELAY_POLL: Duration = Duration::from_millis(100);

/// Fails only for a mistake. The early guard contests and settles meanwhile.
pub fn open_store(config: &Config, head: HeadId) -> io::Result<(Log, Database, Summary)> {
    let (mut limits, mut patience) = (StoreConfig::default(), Patience::default());
    limits.history_bytes = config.history_mib.map_or(limits.history_bytes, |mib| mib << 20);
    let is_staged = headwater_release::Program::started_as().is_some();
    let open = if is_staged { headwater_store::open_as_staged } else { headwater_store::open };
    loop {
        let disk = disk(&config.data, config.testing.as_ref());
        match disk.and_then(|disk| open(disk, head, limits)) {
            Err(error) if !is_a_mistake(&error) => {
                patience.wait_after(&config.data, Some(&error), || true);
            }
            opened => return opened,
        }
    }
}

/// If the `opening` takes long, callers are told so instead of waiting for it. Later, `member` gives
/// the status and takes an order to close.
pub async fn serve_meanwhile<T>(
    server: &Server,
    member: &mut WaitingMember<'_>,
    opening: impl Future<Output = T>,
) -> T {
    let why = "this node has yet to open its data folder, and its log says if a file gives errors. It \
               still contests and settles. If that lasts, it gives its status and takes an order to \
               close, unless another node of its group does. Or run `headwater exit` on the exit kit in that folder";
    let refusing = async {
        tokio::time::sleep(USUAL_OPENING).await;
        let refuse_all = || server.serve_meanwhile(Default::default(), why);
        let _ = tokio::time::timeout(LONG_OPENING - USUAL_OPENING, refuse_all()).await;
        let Err(error) = member.serve(server, why).await;
        tracing::error!("cannot give a status until the data folder has opened: {error:#}");
        refuse_all().await;
        std::future::pending().await
    };
    tokio::select! {
        opened = opening => opened,
        never = refusing => never,
    }
}

/// The folder is another process's, head's or version's, or is no folder.
pub fn is_a_mistake(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidInput, NotADirectory, ResourceBusy, Unsupported};
    matches!(
        error.kind(),
        ResourceBusy | InvalidInput | Unsupported | NotADirectory | AlreadyExists
    )
}

fn disk(data: &Path, testing: Option<&Testing>) -> io::Result<Arc<dyn Disk>> {
    let real = Arc::new(RealDisk::open(data)?);
    let Some(testing) = testing else { return Ok(real) };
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
