//! Keeps a link to every party behind one port, be they peers or the other nodes of a group:
//! accepts theirs, and dials those that have none.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::OptionFuture;
use headwater_head::LinkId;
use headwater_http::retry::{Backoff, jittered};
use headwater_http::{Doorway, look_up, next_connection};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use tracing::warn;

use super::ends;
use super::handshake::OtherEdition;
use super::parties::{Contact, Parties, Proven, Turn};
use super::secure::{Mute, try_each};
use super::wire::describe;
use crate::driver::{Input, Inputs};

/// For strangers, and as many again for the addresses of known parties.
const MAX_HANDSHAKES: usize = 256;
/// Lets the other side try first, so that a pair seldom makes two links.
const SECOND_TURN_DELAY: Duration = Duration::from_millis(300);
const LATE_TURN_DELAY: Duration = Duration::from_secs(2);
/// A link that ends sooner counts as a failed dial.
const STEADY_LINK: Duration = Duration::from_secs(1);
const FAILURES_UNTIL_GONE: u32 = 60;
const LONGEST_LOOKUP_RETRY: Duration = Duration::from_secs(6);
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// A firm that is to join calls every second until the members have approved.
const SAME_REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(600);

type Arrival = (TcpStream, SocketAddr);

/// While it is stopped, it hangs up on callers at once, and notes that they knocked.
pub struct Port {
    next_link: Arc<AtomicU64>,
    doorway: Doorway,
    arrivals: watch::Sender<Option<mpsc::Sender<Arrival>>>,
    knocks: Arc<Notify>,
    listening: AbortHandle,
}

/// What the tasks of one start share.
struct Links<P: Parties> {
    parties: P,
    inputs: Inputs,
    next_link: Arc<AtomicU64>,
    doorway: Doorway,
    /// How many links each party has.
    counts: watch::Sender<BTreeMap<P::Name, usize>>,
    last_refusal_log: Mutex<Option<(Instant, IpAddr, String)>>,
}

impl Port {
    pub fn new(listener: TcpListener, first_link: LinkId) -> Self {
        let arrivals = watch::Sender::new(None);
        let knocks = Arc::new(Notify::new());
        let listening =
            tokio::spawn(listen(listener, arrivals.subscribe(), knocks.clone())).abort_handle();
        let (next_link, doorway) = (Arc::new(first_link.into()), Doorway::new(MAX_HANDSHAKES));
        Self { next_link, doorway, arrivals, knocks, listening }
    }

    pub fn next_link(&self) -> LinkId {
        self.next_link.load(Relaxed)
    }

    pub fn knocks(&self) -> Arc<Notify> {
        self.knocks.clone()
    }

    /// Links to all parties, until the tasks are aborted or dropped. That ends their links and
    /// handshakes too. Link ids go on rising from one start to the next.
    pub fn start<P: Parties>(
        &self,
        parties: P,
        book: &watch::Receiver<P::Book>,
        inputs: Inputs,
    ) -> JoinSet<()> {
        let links = Arc::new(Links {
            parties,
            inputs,
            next_link: self.next_link.clone(),
            doorway: self.doorway.clone(),
            counts: watch::Sender::default(),
            last_refusal_log: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        for slot in 0..links.parties.slots() {
            tasks.spawn(links.clone().serve_slot(slot, book.clone()));
        }
        let (arrive, arrivals) = mpsc::channel(1);
        self.arrivals.send_replace(Some(arrive));
        tasks.spawn(links.keep_accepting(arrivals));
        tasks
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.listening.abort();
    }
}

async fn listen(
    listener: TcpListener,
    taker: watch::Receiver<Option<mpsc::Sender<Arrival>>>,
    knocks: Arc<Notify>,
) {
    loop {
        let arrival = next_connection(&listener).await;
        let taker = taker.borrow().clone();
        match taker.filter(|taker| !taker.is_closed()) {
            Some(taker) => _ = taker.send(arrival).await,
            None => knocks.notify_one(),
        }
    }
}

impl<P: Parties> Links<P> {
    /// Taken before the handshake, so that a slow old connection never outranks a newer one.
    fn new_link_id(&self) -> LinkId {
        self.next_link.fetch_add(1, Relaxed)
    }

    fn is_linked(&self, name: &P::Name) -> bool {
        self.counts.borrow().get(name).is_some_and(|&count| count > 0)
    }

    async fn until_unlinked(&self, name: &P::Name) {
        let mut counts = self.counts.subscribe();
        let _ = counts.wait_for(|counts| counts.get(name).is_none_or(|&count| count == 0)).await;
    }

    /// The link counts from this call on, and not only once the future is polled.
    fn run_link(
        self: &Arc<Self>,
        link: LinkId,
        from: SocketAddr,
        Proven { name, remote, stream, second, beside }: Proven<P::Name>,
    ) -> impl Future<Output = ()> + use<P> {
        self.doorway.expect(&name.to_string(), from.ip());
        self.counts.send_modify(|counts| *counts.entry(name.clone()).or_default() += 1);
        let links = self.clone();
        Box::pin(async move {
            let beside = OptionFuture::from(beside.map(|run| run(link, links.inputs.clone())));
            tokio::select! {
                biased;
                () = ends::keep(link, remote, stream, second, &links.inputs) => {}
                Some(Err(error)) = beside => {
                    let _ = links.inputs.send(Input::LinkDown { link, why: error }).await;
                }
            }
            links.counts.send_modify(|counts| *counts.entry(name).or_default() -= 1);
        })
    }

    async fn keep_accepting(self: Arc<Self>, mut arrivals: mpsc::Receiver<Arrival>) {
        let mut tasks = JoinSet::new();
        while let Some((socket, from)) = arrivals.recv().await {
            while tasks.try_join_next().is_some() {}
            let Some(visit) = self.doorway.enter(from.ip(), Duration::ZERO).await else { continue };
            let (links, link) = (self.clone(), self.new_link_id());
            tasks.spawn(async move {
                match visit.run(Box::pin(links.parties.accept(socket))).await {
                    Some(Ok(Some(proven))) => links.run_link(link, from, proven).await,
                    Some(Ok(None)) => {}
                    Some(Err(error)) if error.is::<Mute>() || error.is::<OtherEdition>() => {}
                    Some(Err(error)) => match error.downcast() {
                        Ok(call) => _ = links.inputs.try_send(Input::AboutRelease(Box::new(call))),
                        Err(error) => links.log_refusal(from, &describe(&error)),
                    },
                    None => links.log_refusal(from, "too many handshakes are under way"),
                }
            });
        }
    }

    fn log_refusal(&self, from: SocketAddr, why: &str) {
        let Ok(mut last) = self.last_refusal_log.lock() else { return };
        let is_due =
            |(at, ip, said): &(Instant, IpAddr, String)| match (*ip, &**said) == (from.ip(), why) {
                true => at.elapsed() >= SAME_REFUSAL_LOG_INTERVAL,
                false => at.elapsed() >= REFUSAL_LOG_INTERVAL,
            };
        if last.as_ref().is_none_or(is_due) {
            *last = Some((Instant::now(), from.ip(), why.to_owned()));
            warn!(%from, why, expected = P::NOUN, "refused a link");
        }
    }

    /// Follows the settings. A link outlasts a change of them, until the core lets go of it.
    async fn serve_slot(self: Arc<Self>, slot: usize, mut book: watch::Receiver<P::Book>) {
        let mut links = JoinSet::new();
        loop {
            let contact = self.parties.contact(&book.borrow_and_update(), slot);
            let serve = async {
                if let Some(contact) = &contact {
                    tokio::join!(
                        self.reserve_for(contact),
                        self.keep_dialling(contact, &mut links)
                    );
                }
                std::future::pending().await
            };
            let has_changed = |book: &P::Book| self.parties.contact(book, slot) != contact;
            let change = async {
                if book.wait_for(has_changed).await.is_err() {
                    std::future::pending().await
                }
            };
            tokio::select! { () = serve => {}, () = change => {} }
        }
    }

    /// So that a party has room after a restart, before it has proven anything.
    async fn reserve_for(&self, Contact { name, address, .. }: &Contact<P::Name>) {
        let mut backoff = Backoff::new(LONGEST_LOOKUP_RETRY);
        loop {
            if let Ok(found) = look_up(address).await {
                return found.iter().for_each(|at| self.doorway.expect(&name.to_string(), at.ip()));
            }
            backoff.wait().await;
        }
    }

    async fn keep_dialling(self: &Arc<Self>, contact: &Contact<P::Name>, links: &mut JoinSet<()>) {
        let Contact { name, address, turn } = contact;
        let mut backoff = Backoff::new(P::LONGEST_REDIAL);
        let (mut failures, mut logged) = (0u32, String::new());
        // A process that has just started is the one that the others wait for.
        let mut is_first_dial = true;
        loop {
            while links.try_join_next().is_some() {}
            let began = Instant::now();
            let gives_way = !std::mem::take(&mut is_first_dial) && *turn == Turn::Second;
            if gives_way && !self.is_linked(name) {
                sleep(jittered(SECOND_TURN_DELAY)).await;
            }
            if *turn == Turn::Late {
                sleep(LATE_TURN_DELAY).await;
            }
            let mut failure = None;
            if !self.is_linked(name) {
                failure = Box::pin(self.dial(contact, links)).await.err();
            }
            let was_linked = failure.is_none() || self.is_linked(name);
            self.until_unlinked(name).await;
            if was_linked && began.elapsed() >= STEADY_LINK {
                (failures, logged) = (0, String::new());
                backoff.reset();
                continue;
            }
            failures = failures.saturating_add(1);
            let shortest = if was_linked { Duration::ZERO } else { jittered(P::FIRST_REDIAL) };
            if let Some(why) = failure.map(|error| describe(&error))
                && failures > P::QUIET_FAILURES
                && why != logged
            {
                warn!(%name, address, why, "cannot link to a {}; still trying", P::NOUN);
                logged = why;
            }
            match P::GONE_REDIAL.filter(|_| failures > FAILURES_UNTIL_GONE) {
                Some(wait) => sleep(jittered(wait)).await,
                None => sleep(backoff.next_wait().max(shortest)).await,
            }
        }
    }

    async fn dial(
        self: &Arc<Self>,
        contact: &Contact<P::Name>,
        links: &mut JoinSet<()>,
    ) -> Result<()> {
        let shake_hands = |socket: TcpStream| async move {
            let (link, at) = (self.new_link_id(), socket.peer_addr()?);
            Ok((link, at, self.parties.dial(socket, &contact.name).await?))
        };
        let targets = look_up(&contact.address).await?;
        let (link, at, proven) = try_each(targets, shake_hands).await?;
        links.spawn(self.run_link(link, at, proven));
        Ok(())
    }
}
