//! The watchtower: it keeps a member's newest certificate and marks, and guards it alone.

use std::io;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::{HeadView, Manifest, SecretKey};
use headwater_guard::Guard;
use headwater_http::retry::Retry;
use headwater_http::{Listener, TlsFiles, Token};
use headwater_ledger_net::{LeaseFile, LedgerClient, Lookout, Stamp, Views, watch_fuel_key};
use headwater_release::{Duty, Image, Release, Staging};
use headwater_threads::blocking;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::follow::{Leaving, keep_guard};
use crate::sentry::Sentry;
use crate::vault::Folder;
use crate::{pledging, routes};

const MAX_CONNECTIONS: u16 = 256;
/// The kit is a convenience for people, and stays off the path of a hold.
const KIT_INTERVAL: Duration = Duration::from_secs(1);
const LAST_KIT_PATIENCE: Duration = Duration::from_secs(5);

pub struct TowerConfig {
    pub manifest: Manifest,
    pub fuel_key: SecretKey,
    pub ledger: LedgerClient,
    pub data: PathBuf,
    /// This program's.
    pub release: Release,
    pub listen: SocketAddr,
    pub tls: Option<TlsFiles>,
    /// A change ends the connections that showed the old one. With none, nobody is let in.
    pub token: watch::Receiver<Option<Token>>,
}

pub struct Tower {
    sentry: Arc<Sentry>,
    listener: Listener,
    token: watch::Receiver<Option<Token>>,
    views: Views,
    guard: Guard,
    fuel_key: SecretKey,
    kit_path: PathBuf,
    staging: Arc<Staging>,
}

impl Tower {
    /// Opens the data folder and the port. Needs no answer from the ledger, and if the folder may have a
    /// certificate to guard, no write to it.
    pub async fn bind(config: TowerConfig) -> Result<Self> {
        let TowerConfig { manifest, fuel_key, ledger, data, release, listen, tls, token } = config;
        let views = Views::new(&ledger, &manifest, fuel_key.public()).following_stays();
        let fuel = fuel_key.public();
        let shares_fuel_key = watch_fuel_key(views.client(), manifest.head_id(), move || fuel);
        let folder = Folder::lock(&data)?;
        let is_new = folder.is_new();
        let sentry =
            Arc::new(Sentry::new(manifest.clone(), fuel_key.public(), folder, shares_fuel_key)?);
        if is_new {
            sentry.open_vault()?;
        }
        let lease_file = LeaseFile::open(&data, Stamp::known_from(&manifest, None));
        Ok(Self {
            listener: Listener::bind(listen, tls.as_ref()).await?.without_grace(),
            token,
            views: views.with_lease_file(lease_file),
            guard: Guard::new(manifest, fuel_key.clone(), None),
            fuel_key: fuel_key.clone(),
            kit_path: data.join(KIT_FILE),
            sentry,
            staging: Staging::start(
                release,
                headwater_release::Folder(data.clone()),
                data,
                move || vec![fuel_key.clone()],
            ),
        })
    }

    pub fn listener(&self) -> &Listener {
        &self.listener
    }

    pub fn url(&self) -> String {
        self.listener.url()
    }

    /// Returns the program that is to take its place, if that is why it stopped.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<Option<Image>> {
        let Self { sentry, listener, token, mut views, guard, fuel_key, kit_path, staging } = self;
        let (ledger, given) = (views.client().clone(), sentry.manifest());
        let (pledge, due_pledge) = watch::channel(None);
        let (duty, last_duty) = watch::channel(None);
        tokio::spawn(
            staging.clone().serve_probation(move || std::future::ready(*last_duty.borrow())),
        );
        let at_view = |view: &HeadView, guard: &Guard, lookout: &Lookout| {
            duty.send_replace(Some(Duty {
                height: view.tip.height,
                is_loaded: best_number(&sentry).is_some(),
                is_closing: view.shows_close() && view.final_certificate().is_none(),
            }));
            sentry.on_view(view, guard, lookout);
            pledge.send_replace(pledging::due(view, sentry.best().borrow().as_deref(), &given));
            ControlFlow::Continue(())
        };
        let router = routes::router(sentry.clone(), token, staging.clone());
        let kit = KitFile { path: kit_path, best_at_start: best_number(&sentry) };
        let never_leaving = Leaving::default();
        tokio::select! {
            () = listener.serve(router, MAX_CONNECTIONS, shutdown) => {}
            _ = async {
                tokio::join!(keep_folder_current(&sentry, &kit), take_up_kit(&sentry, &kit.path))
            } => {}
            () = pledging::keep_pledged((&ledger, &given, &fuel_key), due_pledge) => {}
            program = staging.successor() => return Ok(Some(program)),
            () = keep_guard(&mut views, guard, sentry.best(), &never_leaving, at_view) => {}
        }
        // The vault has all that the kit does, so a file that hangs or fails must not spoil a stop.
        if let Ok(Err(error)) = timeout(LAST_KIT_PATIENCE, write_kit(&sentry, &kit)).await {
            tracing::warn!("the exit kit is left as it was, and may be old: {error:#}");
        }
        Ok(None)
    }
}

#[derive(Clone)]
struct KitFile {
    path: PathBuf,
    best_at_start: Option<u64>,
}

fn best_number(sentry: &Sentry) -> Option<u64> {
    sentry.best().borrow().as_ref().map(|it| it.number())
}

async fn keep_folder_current(sentry: &Arc<Sentry>, kit: &KitFile) {
    let mut retry = Retry::new("the data folder", KIT_INTERVAL);
    while retry.check(open_vault(sentry).await).await.is_none() {}
    let mut best = sentry.best();
    best.mark_changed();
    while best.changed().await.is_ok() {
        if retry.check(write_kit(sentry, kit).await).await.is_none() {
            best.mark_changed();
        }
        tokio::time::sleep(KIT_INTERVAL).await;
    }
}

/// An error may have hidden it at the start, and it may be better than the vault.
async fn take_up_kit(sentry: &Arc<Sentry>, kit_path: &Path) {
    loop {
        let (sentry, path) = (sentry.clone(), kit_path.to_owned());
        if let Ok(true) = blocking(move || ExitKit::read(&path).map(|it| sentry.take_up(it))).await
        {
            return;
        }
        tokio::time::sleep(KIT_INTERVAL).await;
    }
}

async fn open_vault(sentry: &Arc<Sentry>) -> Result<()> {
    let sentry = sentry.clone();
    blocking(move || sentry.open_vault().map(drop)).await
}

async fn write_kit(sentry: &Arc<Sentry>, file: &KitFile) -> Result<()> {
    let (sentry, KitFile { path, best_at_start }) = (sentry.clone(), file.clone());
    let write = move || {
        // Until there is a newer certificate, the one in the file may be the only copy of the best.
        if best_number(&sentry) == best_at_start {
            let is_there = |it: &io::Error| it.kind() != io::ErrorKind::NotFound;
            match ExitKit::read(&path) {
                Ok(kit) => anyhow::ensure!(
                    sentry.take_up(kit) || sentry.has_recent_view(),
                    "its kit is kept until the main ledger shows whether the head has that manifest"
                ),
                Err(error) if error.downcast_ref().is_some_and(is_there) => {
                    return Err(
                        error.context("its kit is kept, as it may be better than the vault")
                    );
                }
                Err(_) => {}
            }
        }
        sentry.kit().map_or(Ok(()), |kit| kit.write(&path))
    };
    blocking(write).await
}
