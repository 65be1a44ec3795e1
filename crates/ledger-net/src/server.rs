//! Starting and stopping the ledger's service.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Context;
use headwater_files::{Readers, create_folder};
use headwater_format::{Entry, LedgerId};
use headwater_http::{Listener, TlsFiles, Token};
use headwater_ledger::Config;

use crate::admission::Admission;
use crate::miner::{self, Signal};
use crate::service::Service;
use crate::{Info, RandomRollbacks, routes, scrub};

/// Several for each of thousands of subscribers.
pub(crate) const MAX_CONNECTIONS: u16 = 30_000;
/// Open files that are not connections.
const OTHER_FILES: u64 = 64 + headwater_table::OPEN_FILES as u64;
const SNAPSHOT_PAUSE: Duration = Duration::from_millis(250);
const FAILED_SNAPSHOT_PAUSE: Duration = Duration::from_secs(60);
pub const DEFAULT_OFFERS_PER_S: NonZeroU32 = NonZeroU32::new(10_000).unwrap();
/// About 50 full blocks, which a start replays in a tenth of a second.
pub const DEFAULT_SNAPSHOT_BYTES: u64 = 4 << 20;

#[derive(Debug, Clone)]
pub struct ServerOptions {
    /// Made if it is missing.
    pub data_dir: PathBuf,
    pub listen: SocketAddr,
    pub tls: Option<TlsFiles>,
    /// Made, with a random token, if it is missing.
    pub admin_token_file: PathBuf,
    /// A new ledger gets a random id if there is none. An existing one must have this id.
    pub id: Option<LedgerId>,
    /// The money that a new ledger starts with, at `EntryId::of_genesis` 0 and up.
    pub genesis: Vec<Entry>,
    /// Replaces those of the settings in force in which it differs from that of the last start.
    pub config: Config,
    pub random_rollbacks: Option<RandomRollbacks>,
    /// Offers beyond this rate are refused at once, unless they are disputes.
    pub offers_per_s: NonZeroU32,
    /// The least that the journal grows by between two snapshots.
    pub snapshot_bytes: u64,
}

impl ServerOptions {
    /// The default ledger, on any free loopback port, with its admin token in `data_dir`.
    pub fn new(data_dir: impl Into<PathBuf>) -> Self {
        let data_dir = data_dir.into();
        Self {
            admin_token_file: data_dir.join("admin.token"),
            data_dir,
            listen: ([127, 0, 0, 1], 0).into(),
            tls: None,
            id: None,
            genesis: Vec::new(),
            config: Config::default(),
            random_rollbacks: None,
            offers_per_s: DEFAULT_OFFERS_PER_S,
            snapshot_bytes: DEFAULT_SNAPSHOT_BYTES,
        }
    }

    pub(crate) fn journal(&self) -> PathBuf {
        self.data_dir.join("journal")
    }
}

pub struct LedgerServer {
    service: Arc<Service>,
    journal: PathBuf,
    listener: Listener,
    max_connections: u16,
    admin_token: Token,
    random_rollbacks: Option<RandomRollbacks>,
    offers_per_s: NonZeroU32,
}

impl LedgerServer {
    /// Restores or creates the ledger. No block is made until [`Self::run`].
    pub async fn bind(options: ServerOptions) -> anyhow::Result<Self> {
        options.config.check()?;
        let open_files = rlimit::increase_nofile_limit(u64::MAX).unwrap_or_else(|error| {
            tracing::warn!("cannot raise the limit on open files, which caps subscribers: {error}");
            rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX)
        });
        // A full listener shares its room fairly. One that is out of files accepts nobody.
        let spare_files = open_files.saturating_sub(OTHER_FILES).max(1);
        let max_connections = MAX_CONNECTIONS.min(spare_files.try_into().unwrap_or(u16::MAX));
        let listener = Listener::bind(options.listen, options.tls.as_ref()).await?;
        if let Some(tls) = options.tls.clone() {
            listener.reload_tls(move || Ok(Some(tls.clone())))?;
        }
        let (random_rollbacks, offers_per_s) = (options.random_rollbacks, options.offers_per_s);
        let journal = options.journal();
        let (service, admin_token) = tokio::task::spawn_blocking(move || load(&options)).await??;
        Ok(Self {
            service: Arc::new(service),
            journal,
            listener,
            max_connections,
            admin_token,
            random_rollbacks,
            offers_per_s,
        })
    }

    pub fn url(&self) -> String {
        self.listener.url()
    }

    pub fn admin_token(&self) -> &Token {
        &self.admin_token
    }

    pub fn info(&self) -> anyhow::Result<Info> {
        Ok(self.service.info()?)
    }

    /// Serves and makes blocks until `shutdown`, or until the disk fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        let Self {
            service,
            journal,
            listener,
            max_connections,
            admin_token,
            random_rollbacks,
            offers_per_s,
        } = self;
        let (to_miner, signals) = mpsc::channel();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let admission = Arc::new(Admission::new(service.clone(), offers_per_s, cores));
        let mining = (service.clone(), admission.clone());
        let miner = std::thread::Builder::new()
            .name("miner".into())
            .spawn(move || miner::run(&mining.0, &mining.1, random_rollbacks, &signals))?;
        let (stop_snapshots, stopped) = mpsc::channel::<()>();
        let snapshotting = service.clone();
        let snapshots = std::thread::Builder::new()
            .name("snapshots".into())
            .spawn(move || take_snapshots(&snapshotting, &stopped))?;
        let ((stop_scrub, stopped), scrubbed) = (mpsc::channel::<()>(), service.clone());
        let scrub = std::thread::Builder::new()
            .name("scrub".into())
            .spawn(move || scrub::run(&scrubbed, &journal, &stopped))?;
        let router = routes::router(service.clone(), admission, admin_token, to_miner.clone());
        let stop = async {
            tokio::select! { () = shutdown => {}, _ = service.disk_failure() => {} }
            let _ = to_miner.send(Signal::Stop);
        };
        listener.serve(router, max_connections, stop).await;
        drop((stop_snapshots, stop_scrub));
        let (mined, kept, checked) =
            tokio::task::spawn_blocking(|| (miner.join(), snapshots.join(), scrub.join())).await?;
        checked.ok().context("the thread that checks the journal panicked")?;
        kept.ok().context("the thread that takes snapshots panicked")?;
        mined.ok().context("the thread that makes blocks panicked")??;
        Ok(service.read(|_| ())?)
    }
}

/// A failure costs only memory and the next start's time, so the ledger goes on.
fn take_snapshots(service: &Service, stopped: &mpsc::Receiver<()>) {
    let mut pause = SNAPSHOT_PAUSE;
    while stopped.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Timeout) {
        pause = SNAPSHOT_PAUSE;
        if let Err(error) = service.snapshot_if_due() {
            tracing::warn!("cannot take a snapshot, so memory grows: {error:#}");
            pause = FAILED_SNAPSHOT_PAUSE;
        }
    }
}

fn load(options: &ServerOptions) -> anyhow::Result<(Service, Token)> {
    let (folder, token_file) = (&options.data_dir, &options.admin_token_file);
    create_folder(folder, Readers::Anyone)?;
    let path = options.journal();
    let service =
        Service::open(options).with_context(|| format!("cannot use {}", path.display()))?;
    headwater_files::mend_own_secret(token_file)?;
    let is_new = !token_file.try_exists()?;
    let token = if is_new { Token::create } else { Token::read }(token_file)?;
    if is_new || token_file.parent() == Some(folder) {
        headwater_files::note_own_secret(token_file);
    }
    Ok((service, token))
}
