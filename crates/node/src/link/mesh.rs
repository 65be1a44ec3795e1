//! Keeps a link to every peer: accepts theirs, and dials those that have none.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use headwater_head::LinkId;
use headwater_http::retry::{Backoff, jittered};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use tracing::warn;

use super::handshake::{Identity, Session};
use super::pump::{self, Remote};
use super::secure::connect;
use crate::driver::Inputs;

/// Strangers who use these up delay only inbound links, and this member dials too.
const MAX_HANDSHAKES: usize = 64;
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

/// One for each node of a group, and one for a node that is being moved.
pub const MAX_ADDRESSES: usize = 4;

/// Each member's `host:port`s, by its number. Names are resolved at each dial.
pub type Addresses = BTreeMap<usize, Vec<String>>;
type Arrival = (TcpStream, SocketAddr);

/// The peer port. While the mesh is stopped, it hangs up on callers at once.
pub struct Mesh {
    addresses: watch::Receiver<Addresses>,
    next_link: Arc<AtomicU64>,
    arrivals: watch::Sender<Option<mpsc::Sender<Arrival>>>,
    listening: AbortHandle,
}

/// What the tasks of one start share.
struct Links {
    identity: Identity,
    inputs: Inputs,
    next_link: Arc<AtomicU64>,
    /// How many links each member has.
    link_counts: Vec<watch::Sender<usize>>,
    last_refusal_log: Mutex<Option<Instant>>,
}

impl Mesh {
    pub fn new(listener: TcpListener, addresses: watch::Receiver<Addresses>) -> Self {
        let arrivals = watch::Sender::new(None);
        let listening = tokio::spawn(listen(listener, arrivals.subscribe())).abort_handle();
        Self { addresses, next_link: Arc::default(), arrivals, listening }
    }

    pub fn addresses_of(&self, peer: usize) -> Vec<String> {
        self.addresses.borrow().get(&peer).cloned().unwrap_or_default()
    }

    /// Links to all peers, until the tasks are aborted or dropped. That ends their links and
    /// handshakes too. Link ids go on rising from one start to the next.
    pub fn start(&self, identity: Identity, inputs: Inputs) -> JoinSet<()> {
        let (me, members) = (identity.member(), identity.members());
        let links = Arc::new(Links {
            identity,
            inputs,
            next_link: self.next_link.clone(),
            link_counts: (0..members).map(|_| watch::Sender::new(0)).collect(),
            last_refusal_log: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        for peer in (0..members).filter(|&peer| peer != me) {
            // Each address has its own task, so that a frozen node delays no other.
            for slot in 0..MAX_ADDRESSES {
                tasks.spawn(links.clone().keep_dialling(peer, slot, self.addresses.clone()));
            }
        }
        let (arrive, arrivals) = mpsc::channel(1);
        self.arrivals.send_replace(Some(arrive));
        tasks.spawn(links.keep_accepting(arrivals));
        tasks
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.listening.abort();
    }
}

async fn listen(listener: TcpListener, taker: watch::Receiver<Option<mpsc::Sender<Arrival>>>) {
    loop {
        match listener.accept().await {
            Ok(arrival) => {
                let taker = taker.borrow().clone();
                if let Some(taker) = taker {
                    let _ = taker.send(arrival).await;
                }
            }
            Err(error) => {
                warn!(%error, "cannot accept links");
                sleep(LONGEST_REDIAL).await;
            }
        }
    }
}

impl Links {
    /// Taken before the handshake, so that a slow old connection never outranks a newer one.
    fn new_link_id(&self) -> LinkId {
        self.next_link.fetch_add(1, Relaxed) + 1
    }

    async fn run_link(&self, link: LinkId, session: Session) {
        let Session { stream, peer, incarnation } = session;
        let count = &self.link_counts[peer];
        count.send_modify(|count| *count += 1);
        pump::run(link, stream, Remote::Peer { peer, incarnation }, &self.inputs).await;
        count.send_modify(|count| *count -= 1);
    }

    async fn keep_accepting(self: Arc<Self>, mut arrivals: mpsc::Receiver<Arrival>) {
        let (handshakes, mut tasks) = (Arc::new(Semaphore::new(MAX_HANDSHAKES)), JoinSet::new());
        while let Ok(permit) = handshakes.clone().acquire_owned().await
            && let Some((socket, from)) = arrivals.recv().await
        {
            while tasks.try_join_next().is_some() {}
            let (mesh, link) = (self.clone(), self.new_link_id());
            tasks.spawn(async move {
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

    async fn keep_dialling(
        self: Arc<Self>,
        peer: usize,
        slot: usize,
        mut addresses: watch::Receiver<Addresses>,
    ) {
        let mut links = self.link_counts[peer].subscribe();
        let mut backoff = Backoff::new(LONGEST_REDIAL);
        let (mut failures, mut logged) = (0u32, String::new());
        let pick = |addresses: &Addresses| addresses.get(&peer)?.get(slot).cloned();
        // A member that has just started is the one that the head waits for.
        let mut is_first_dial = true;
        while addresses.wait_for(|addresses| pick(addresses).is_some()).await.is_ok() {
            let began = Instant::now();
            let gives_way = !std::mem::take(&mut is_first_dial) && self.identity.member() > peer;
            if gives_way && *links.borrow() == 0 {
                sleep(jittered(HIGHER_MEMBER_DELAY)).await;
            }
            let address = pick(&addresses.borrow());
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
        let (socket, link) = (connect(address).await?, self.new_link_id());
        Ok((link, self.identity.dial(socket, peer).await?))
    }
}
