//! Keeps a link to every peer: accepts theirs, and dials those that have none.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use headwater_head::LinkId;
use headwater_http::retry::{Backoff, jittered};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::handshake::{Identity, Session};
use super::pump;
use crate::driver::Inputs;

/// Strangers who use these up delay only inbound links, and this member dials too.
const MAX_HANDSHAKES: usize = 64;
const CONNECT_LIMIT: Duration = Duration::from_millis(2500);
const LONGEST_REDIAL: Duration = Duration::from_secs(1);
/// After this many failures, about 45 s, each redial waits longer. A peer that restarts dials by
/// itself, so only the end of a long partition is noticed later.
const FAILURES_UNTIL_GONE: u32 = 60;
const GONE_PEER_REDIAL: Duration = Duration::from_secs(6);
/// The higher member of a pair lets the lower try first, so that they seldom make two links.
const HIGHER_MEMBER_DELAY: Duration = Duration::from_millis(300);
/// A link that ends sooner counts as a failed dial.
const STEADY_LINK: Duration = Duration::from_secs(1);
/// Peers start at different times, so a first failure is not worth a warning.
const QUIET_FAILURES: u32 = 3;
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// `host:port` by member number. Names are resolved at each dial.
pub type Addresses = BTreeMap<usize, String>;

pub struct Mesh {
    identity: Identity,
    inputs: Inputs,
    next_link: AtomicU64,
    /// How many links each member has.
    link_counts: Vec<watch::Sender<usize>>,
    last_refusal_log: Mutex<Option<Instant>>,
}

impl Mesh {
    pub fn spawn(
        identity: Identity,
        members: usize,
        listener: TcpListener,
        addresses: &watch::Receiver<Addresses>,
        inputs: Inputs,
    ) -> JoinSet<()> {
        let link_counts = (0..members).map(|_| watch::Sender::new(0)).collect();
        let (next_link, last_refusal_log) = Default::default();
        let mesh = Arc::new(Self { identity, inputs, next_link, link_counts, last_refusal_log });
        let mut tasks = JoinSet::new();
        for peer in (0..members).filter(|&peer| peer != mesh.identity.member()) {
            tasks.spawn(mesh.clone().keep_dialling(peer, addresses.clone()));
        }
        tasks.spawn(mesh.keep_accepting(listener));
        tasks
    }

    /// Taken before the handshake, so that a slow old connection never outranks a newer one.
    fn new_link_id(&self) -> LinkId {
        self.next_link.fetch_add(1, Relaxed) + 1
    }

    async fn run_link(&self, link: LinkId, session: Session) {
        let count = &self.link_counts[session.peer];
        count.send_modify(|count| *count += 1);
        pump::run(link, session, &self.inputs).await;
        count.send_modify(|count| *count -= 1);
    }

    async fn keep_accepting(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let (socket, from) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept links");
                    sleep(LONGEST_REDIAL).await;
                    continue;
                }
            };
            let (mesh, link) = (self.clone(), self.new_link_id());
            tokio::spawn(async move {
                let session = Box::pin(mesh.identity.accept(socket)).await;
                drop(permit);
                match session {
                    Ok(session) => Box::pin(mesh.run_link(link, session)).await,
                    Err(error) if mesh.may_log_refusal() => {
                        warn!(%from, why = pump::describe(&error), "refused a link");
                    }
                    Err(_) => {}
                }
            });
        }
    }

    fn may_log_refusal(&self) -> bool {
        let Ok(mut last) = self.last_refusal_log.lock() else { return false };
        let due = last.is_none_or(|last| last.elapsed() >= REFUSAL_LOG_INTERVAL);
        if due {
            *last = Some(Instant::now());
        }
        due
    }

    async fn keep_dialling(self: Arc<Self>, peer: usize, addresses: watch::Receiver<Addresses>) {
        let mut links = self.link_counts[peer].subscribe();
        let mut backoff = Backoff::new(LONGEST_REDIAL);
        let (mut failures, mut logged) = (0u32, String::new());
        loop {
            let began = Instant::now();
            if *links.borrow() == 0 && self.identity.member() > peer {
                sleep(jittered(HIGHER_MEMBER_DELAY)).await;
            }
            let address = addresses.borrow().get(&peer).cloned();
            let mut failure = None;
            if let Some(address) = address.filter(|_| *links.borrow() == 0) {
                match Box::pin(self.dial(peer, &address)).await {
                    Ok((link, session)) => Box::pin(self.run_link(link, session)).await,
                    Err(error) => failure = Some((address, pump::describe(&error))),
                }
            }
            let was_linked = failure.is_none() || *links.borrow() > 0;
            let _ = links.wait_for(|&count| count == 0).await;
            if was_linked && began.elapsed() >= STEADY_LINK {
                (failures, logged) = (0, String::new());
                backoff.reset();
                continue;
            }
            failures = failures.saturating_add(1);
            if let Some((address, why)) = failure
                && failures > QUIET_FAILURES
                && why != logged
            {
                warn!(peer, address, why, "cannot link to a peer; still trying");
                logged = why;
            }
            if failures > FAILURES_UNTIL_GONE {
                sleep(jittered(GONE_PEER_REDIAL)).await;
            } else {
                backoff.wait().await;
            }
        }
    }

    async fn dial(&self, peer: usize, address: &str) -> Result<(LinkId, Session)> {
        // Resolving has its own time limits, and would go on in the background past ours.
        let mut last_error = None;
        for target in tokio::net::lookup_host(address).await? {
            match timeout(CONNECT_LIMIT, TcpStream::connect(target)).await {
                Ok(Ok(socket)) => {
                    let link = self.new_link_id();
                    return Ok((link, self.identity.dial(socket, peer).await?));
                }
                Ok(Err(error)) => last_error = Some(error),
                Err(elapsed) => last_error = Some(elapsed.into()),
            }
        }
        Err(last_error.context("the name has no address")?.into())
    }
}
