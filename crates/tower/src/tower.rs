//! The watchtower: it keeps a member's newest certificate, and enforces it alone.

use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use headwater_files::ExitKit;
use headwater_format::{Certificate, HeadId, HeadView, Manifest, SecretKey};
use headwater_guard::{Guard, Unwanted, reserve_amount, supersedes};
use headwater_http::{Listener, TlsFiles, Token};
use headwater_ledger_net::{Follower, LedgerClient, Views, now};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::follow::keep_guard;
use crate::vault::Vault;
use crate::{Best, describe, routes};

const MAX_CONNECTIONS: u16 = 256;
/// The kit is a convenience for people, and stays off the path of a hold.
const KIT_INTERVAL: Duration = Duration::from_secs(1);

pub struct TowerConfig {
    pub manifest: Manifest,
    pub fuel_key: SecretKey,
    pub ledger: LedgerClient,
    pub data: PathBuf,
    pub listen: SocketAddr,
    pub tls: Option<TlsFiles>,
    pub token: Token,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TowerStatus {
    pub head: HeadId,
    /// The number of the stored certificate.
    pub snapshot: Option<u64>,
    /// None until the ledger has answered, as is `phase`.
    pub ledger_height: Option<u64>,
    pub phase: Option<String>,
    /// What would keep it from winning a dispute just now, if anything.
    pub obstacle: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum NotStored {
    #[error(transparent)]
    Unwanted(#[from] Unwanted),
    #[error("the watchtower cannot write to its disk: {0}")]
    Disk(#[from] std::io::Error),
    #[error("the watchtower could not win a dispute, as {0}")]
    Unready(String),
}

/// The last tip that the watchtower saw.
struct Sighting {
    height: u64,
    phase: String,
    lacks_fuel: bool,
    follower: Follower,
}

pub(crate) struct Shared {
    pub manifest: Manifest,
    pub token: Token,
    /// Only ever holds what is on disk.
    pub best: watch::Sender<Best>,
    vault: Mutex<Vault>,
    sighting: watch::Sender<Option<Sighting>>,
}

impl Shared {
    /// Blocks until `offered`, or a higher certificate, is on disk. Success lets the member hold,
    /// so it also means that this watchtower could enforce it.
    pub fn store(&self, offered: Certificate) -> Result<(), NotStored> {
        let mut vault = self.vault.lock().unwrap_or_else(PoisonError::into_inner);
        let kept = self.best.borrow().clone();
        if supersedes(&offered, kept.as_deref(), &self.manifest)? {
            vault.store(&offered)?;
            self.best.send_replace(Some(Arc::new(offered)));
        }
        self.status().obstacle.map_or(Ok(()), |why| Err(NotStored::Unready(why)))
    }

    pub fn kit(&self) -> Option<ExitKit> {
        let certificate = self.best.borrow().as_deref()?.clone();
        Some(ExitKit { manifest: self.manifest.clone(), certificate })
    }

    pub fn status(&self) -> TowerStatus {
        let sighting = self.sighting.borrow();
        let obstacle = match &*sighting {
            Some(seen) if seen.lacks_fuel => Some(self.fuel_warning()),
            Some(seen) => seen.follower.lease(now()).err().map(|lapse| lapse.text().into()),
            None => Some("it has had no word from the main ledger".into()),
        };
        TowerStatus {
            head: self.manifest.head_id(),
            snapshot: self.best.borrow().as_deref().map(Certificate::number),
            ledger_height: sighting.as_ref().map(|seen| seen.height),
            phase: sighting.as_ref().map(|seen| seen.phase.clone()),
            obstacle,
        }
    }

    fn fuel_warning(&self) -> String {
        let reserve = reserve_amount(&self.manifest.terms);
        format!(
            "its fuel key has no dispute reserve: it needs over {reserve} in final entries on the main ledger"
        )
    }

    fn note(&self, view: &HeadView, guard: &Guard, follower: &Follower) {
        let now = Sighting {
            height: view.tip.height,
            phase: describe(view),
            // A dispute is what the reserve is for.
            lacks_fuel: !view.shows_close() && !guard.has_reserve(view),
            follower: follower.clone(),
        };
        let (phase, lacks_fuel) = (now.phase.clone(), now.lacks_fuel);
        let before = self.sighting.send_replace(Some(now));
        if before.as_ref().is_none_or(|before| before.phase != phase) {
            tracing::info!("the head is {phase}");
        }
        if lacks_fuel && before.is_none_or(|before| !before.lacks_fuel) {
            tracing::warn!("the watchtower may lose a dispute, as {}", self.fuel_warning());
        }
    }
}

pub struct Tower {
    shared: Arc<Shared>,
    listener: Listener,
    views: Views,
    guard: Guard,
    kit_path: PathBuf,
}

impl Tower {
    /// Opens the data folder and the port. Needs no answer from the ledger.
    pub async fn bind(config: TowerConfig) -> Result<Self> {
        let TowerConfig { manifest, fuel_key, ledger, data, listen, tls, token } = config;
        let (vault, best) = Vault::open(&data, &manifest)?;
        Ok(Self {
            listener: Listener::bind(listen, tls.as_ref()).await?,
            views: Views::new(&ledger, &manifest, fuel_key.public()),
            guard: Guard::new(manifest.clone(), fuel_key, None),
            kit_path: data.join("exit-kit.json"),
            shared: Arc::new(Shared {
                manifest,
                token,
                best: watch::Sender::new(best.map(Arc::new)),
                vault: Mutex::new(vault),
                sighting: watch::Sender::new(None),
            }),
        })
    }

    pub fn url(&self) -> String {
        self.listener.url()
    }

    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { shared, listener, mut views, guard, kit_path } = self;
        let at_tip = |view: &HeadView, guard: &Guard, follower: &Follower| {
            shared.note(view, guard, follower);
            ControlFlow::Continue(())
        };
        tokio::select! {
            () = listener.serve(routes::router(shared.clone()), MAX_CONNECTIONS, shutdown) => {}
            () = keep_kit_current(&shared, &kit_path) => {}
            () = keep_guard(&mut views, guard, shared.best.subscribe(), false, at_tip) => {}
        }
        write_kit(&shared, &kit_path).await
    }
}

async fn keep_kit_current(shared: &Shared, path: &Path) {
    let mut best = shared.best.subscribe();
    best.mark_changed();
    while best.changed().await.is_ok() {
        if let Err(error) = write_kit(shared, path).await {
            tracing::error!("{error:#}");
            best.mark_changed();
        }
        tokio::time::sleep(KIT_INTERVAL).await;
    }
}

async fn write_kit(shared: &Shared, path: &Path) -> Result<()> {
    let (Some(kit), path) = (shared.kit(), path.to_owned()) else { return Ok(()) };
    tokio::task::spawn_blocking(move || kit.write(&path)).await?
}
