//! Reads the data folder again while a contest may need it. An error at the start may have hidden
//! the best certificate, and have passed since.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::{Certificate, Manifest};
use headwater_head::Event;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::driver::Inputs;
use crate::exit_kit::UNREAD_KIT_FILE;
use crate::read_log;

pub const PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Folder {
    pub data: PathBuf,
    pub manifest: Arc<Manifest>,
}

impl Folder {
    /// The best of the log and the kit, as far as they can be read.
    pub async fn best(&self) -> Option<Arc<Certificate>> {
        let Self { data, manifest } = self.clone();
        let read = move || {
            let kits = [KIT_FILE, UNREAD_KIT_FILE].map(|name| ExitKit::read(&data.join(name)));
            let kits = kits.into_iter().flatten().filter(|kit| kit.manifest == *manifest);
            let logged = read_log(&data, &manifest).ok().and_then(|log| log.best);
            kits.map(|kit| Arc::new(kit.certificate)).chain(logged).max_by_key(|it| it.number())
        };
        spawn_blocking(read).await.ok().flatten()
    }

    /// `window` changes at each view that shows one running. A hung disk takes one thread.
    pub async fn read_during(self, mut window: watch::Receiver<()>, inputs: Inputs) {
        while window.changed().await.is_ok() {
            if let Some(best) = self.best().await {
                let _ = inputs.send(Event::FoundOnDisk(best).into()).await;
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
