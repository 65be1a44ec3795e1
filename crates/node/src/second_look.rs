//! Reads the data folder again while a contest may need it, and after a start that could not read
//! it all. An error may have hidden the best certificate, and have passed since.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use headwater_files::{ExitKit, KIT_FILE, UNREAD_KIT_FILE};
use headwater_format::{Certificate, Manifest};
use headwater_head::Event;
use headwater_threads::blocking;
use headwater_tower::Best;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::driver::Inputs;
use crate::read_log;

const PAUSE: Duration = Duration::from_secs(1);
const TURN_PATIENCE: Duration = Duration::from_millis(100);
/// How long after a start with errors a node goes on reading, with no close to ask for it.
const LOOKING: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Folder {
    pub data: PathBuf,
    pub manifest: Arc<Manifest>,
}

impl Folder {
    /// Reads the log and each kit again and again `until` then, and later at each change of `window`.
    /// Any of them may hang, and then takes one thread and holds up no other.
    pub async fn keep_reading(
        &self,
        known: &impl Fn() -> Arc<Manifest>,
        until: Option<Instant>,
        window: &watch::Receiver<()>,
        found: &watch::Sender<Best>,
    ) {
        // They take turns, so that the three need one thread unless one of them is slow.
        let turn = &Mutex::new(());
        let follow = |kit: Option<&'static str>| {
            let mut window = window.clone();
            async move {
                while until.is_none_or(|end| Instant::now() < end) || window.changed().await.is_ok()
                {
                    let (folder, known, found) = (self.clone(), known(), found.clone());
                    let turn = timeout(TURN_PATIENCE, turn.lock()).await;
                    blocking(move || folder.read(kit, &known, &found)).await;
                    drop(turn);
                    sleep(PAUSE).await;
                }
            }
        };
        tokio::join!(follow(None), follow(Some(KIT_FILE)), follow(Some(UNREAD_KIT_FILE)));
    }

    /// Adds the certificate of this kit, if its manifest is `known`, or else the log's best.
    fn read(&self, kit: Option<&str>, known: &Manifest, found: &watch::Sender<Best>) {
        let add = |read: &Arc<Certificate>| {
            found.send_modify(|best| {
                *best = best.take().filter(|it| it.outranks(Some(read))).or(Some(read.clone()))
            })
        };
        let Some(name) = kit else { return drop(read_log(&self.data, &self.manifest, add)) };
        if let Ok(kit) = ExitKit::read(&self.data.join(name))
            && known.with_hash(kit.certificate.header.manifest_hash()).is_some()
        {
            add(&kit.certificate.into());
        }
    }

    /// `window` changes at each view that shows one running.
    pub async fn read_during(
        self,
        known: watch::Receiver<Arc<Manifest>>,
        window: watch::Receiver<()>,
        had_errors: bool,
        inputs: Inputs,
    ) {
        let until = Instant::now() + if had_errors { LOOKING } else { Duration::ZERO };
        let (found, mut best) = watch::channel(None);
        let known = move || known.borrow().clone();
        let pass_on = async {
            while best.changed().await.is_ok() {
                let Some(best) = best.borrow_and_update().clone() else { continue };
                let _ = inputs.send(Event::FoundOnDisk(best).into()).await;
            }
        };
        tokio::select! {
            () = self.keep_reading(&known, Some(until), &window, &found) => {}
            () = pass_on => {}
        }
    }
}
