//! A service's endpoints: one for each address of each of its URLs.
//!
//! A client that is left to itself takes the first address that accepts a connection, even if that
//! one then fails every request. So each endpoint's connections go to its own address alone.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fmt, io};

use anyhow::{Result, ensure};
use headwater_lookout::Roster;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::dial::Dialler;
use crate::endpoint::Key;
use crate::failover::FIRST_PATIENCE;
use crate::url::ip_of;
use crate::{Endpoint, ServiceUrl, names};

/// Names that are in use are looked up once a block, within these bounds.
const LOOK_UP_INTERVAL_MS: (u64, u64) = (1000, 20_000);

/// How long a look-up's result is used without waiting for the next.
const TRUSTED_FOR: Duration = Duration::from_secs(30);

type Resolver = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Clones share their connections, and what they have learned.
#[derive(Clone)]
pub struct Endpoints(Arc<Shared>);

struct Shared {
    urls: Vec<ServiceUrl>,
    resolve: Box<Resolver>,
    born: Instant,
    block_ms: AtomicU64,
    state: Mutex<State>,
    /// Sent at the end of each look-up.
    changes: watch::Sender<()>,
}

struct State {
    /// One for each URL.
    hosts: Vec<Host>,
    preferred: Key,
    ca_file: Option<PathBuf>,
}

struct Host {
    dialler: Dialler,
    /// With its port. None if the URL has an address in its place.
    name: Option<String>,
    roster: Roster<SocketAddr>,
    /// Empty until the first look-up has ended.
    endpoints: Vec<Arc<Endpoint>>,
    /// When the last look-up began, and when one last ended.
    looked_up: Option<Instant>,
    answered: Option<Instant>,
    is_looking_up: bool,
}

#[derive(Clone, Copy)]
pub enum Among {
    All,
    /// Those that the [`Roster`] has room for.
    Followed,
}

/// Which are under way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LookUps {
    Done,
    Again,
    First,
}

impl Endpoints {
    /// Looks nothing up until it is used. An `https` URL may need the `ca_file` that vouches for it.
    pub fn new(urls: impl Into<ServiceUrl>, ca_file: Option<&Path>) -> Result<Self> {
        Self::with_resolver(urls, ca_file, names::ask_system)
    }

    /// `resolve` gives the addresses of a `host:port`, and may block.
    pub fn with_resolver(
        urls: impl Into<ServiceUrl>,
        ca_file: Option<&Path>,
        resolve: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Result<Self> {
        let urls = urls.into().each();
        let hosts = urls.iter().enumerate().map(|(place, url)| Host::new(place, url, ca_file));
        let (hosts, ca_file) = (hosts.collect::<Result<_>>()?, ca_file.map(Path::to_owned));
        Ok(Self(Arc::new(Shared {
            state: Mutex::new(State { hosts, preferred: (0, None), ca_file }),
            urls,
            resolve: Box::new(resolve),
            born: Instant::now(),
            block_ms: AtomicU64::new(0),
            changes: watch::Sender::new(()),
        })))
    }

    /// Replaces every endpoint by one that trusts what `ca_file` says now. The settings name it for
    /// `urls`, which these endpoints cannot follow. Changes nothing if it fails.
    pub fn read_authorities_again(&self, urls: &ServiceUrl, ca_file: Option<&Path>) -> Result<()> {
        ensure!(
            urls.each() == self.urls() || ca_file == self.ca_file().as_deref(),
            "a CA file for another URL needs a restart"
        );
        let read = |url| Dialler::new(url, ca_file);
        let diallers = self.urls().iter().map(read).collect::<Result<Vec<_>>>()?;
        for (host, dialler) in self.state().hosts.iter_mut().zip(diallers) {
            for it in &mut host.endpoints {
                *it = Endpoint::new(it.key(), it.url(), &dialler);
            }
            host.dialler = dialler;
        }
        self.state().ca_file = ca_file.map(Path::to_owned);
        self.0.changes.send_replace(());
        Ok(())
    }

    pub fn ca_file(&self) -> Option<PathBuf> {
        self.state().ca_file.clone()
    }

    pub fn urls(&self) -> &[ServiceUrl] {
        &self.0.urls
    }

    /// The main ledger's, if this is that and it has said so. Otherwise 0.
    pub fn block_ms(&self) -> u64 {
        self.0.block_ms.load(Relaxed)
    }

    pub fn set_block_ms(&self, block_ms: u64) {
        self.0.block_ms.store(block_ms, Relaxed);
    }

    /// Those that are known now, from the preferred one on.
    pub fn all(&self) -> Vec<Arc<Endpoint>> {
        let mut state = self.state();
        let mut all: Vec<_> = state.hosts.iter().flat_map(|it| &it.endpoints).cloned().collect();
        let first = all.iter().position(|it| it.key() == state.preferred);
        let first = first.or_else(|| all.iter().position(|it| it.place() >= state.preferred.0));
        all.rotate_left(first.unwrap_or(0));
        state.preferred = all.first().map_or(state.preferred, |it| it.key());
        all
    }

    /// The one to ask first. It waits for a name however slow, as a new process would only begin
    /// that look-up again.
    pub async fn first(&self) -> Arc<Endpoint> {
        let place = self.state().preferred.0;
        let _ = tokio::time::timeout(FIRST_PATIENCE, self.of_url(place)).await;
        self.once(|| self.all().into_iter().next()).await
    }

    /// The same, for a request that goes to one alone. After a quiet spell the name may have moved
    /// from a server that still answers, so it first gives the look-up some time.
    pub async fn current(&self) -> Arc<Endpoint> {
        let is_old = |host: &Host| host.answered.is_some_and(|at| at.elapsed() > TRUSTED_FOR);
        let is_fresh = || (!self.state().hosts.iter().any(is_old)).then_some(());
        let _ = tokio::time::timeout(names::PATIENCE, self.once(is_fresh)).await;
        self.first().await
    }

    /// Those of the URL at `place`, once its name has been looked up.
    pub async fn of_url(&self, place: usize) -> Vec<Arc<Endpoint>> {
        let known = || Some(self.state().hosts[place].endpoints.clone());
        self.once(|| known().filter(|all| !all.is_empty())).await
    }

    async fn once<T>(&self, ready: impl Fn() -> Option<T>) -> T {
        let mut changes = self.changes();
        loop {
            self.look_up_if_due();
            if let Some(found) = ready() {
                return found;
            }
            let _ = tokio::time::timeout(self.look_up_interval(), changes.changed()).await;
        }
    }

    pub fn preferred_url(&self) -> &ServiceUrl {
        &self.urls()[self.state().preferred.0]
    }

    pub fn prefer(&self, endpoint: &Endpoint) {
        self.state().preferred = endpoint.key();
    }

    /// Leaves the endpoint that is preferred now. A caller that knows which one it used names it.
    pub fn move_on(&self) {
        match self.all().first() {
            Some(preferred) => self.leave(preferred),
            None => {
                let preferred = &mut self.state().preferred;
                *preferred = ((preferred.0 + 1) % self.urls().len(), None);
            }
        }
    }

    /// Starts the next call at another endpoint, unless another call has seen to that. The next
    /// that comes to this one takes a new connection, which a balancer may lead elsewhere.
    pub fn leave(&self, endpoint: &Endpoint) {
        endpoint.doubt();
        match &self.all()[..] {
            [preferred, ..] if **preferred != *endpoint => {}
            [_, next, ..] => self.prefer(next),
            _ => self.state().preferred = ((endpoint.place() + 1) % self.urls().len(), None),
        }
    }

    /// Keeps one task running for each endpoint `among` those. It never returns.
    pub async fn follow<F>(self, among: Among, task: impl Fn(Arc<Endpoint>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (mut tasks, mut running, mut changes) =
            (JoinSet::new(), HashMap::new(), self.changes());
        loop {
            self.look_up_if_due();
            let followed: Vec<_> = match among {
                Among::All => self.all(),
                Among::Followed => self.state().hosts.iter().flat_map(Host::followed).collect(),
            };
            for endpoint in &followed {
                running.entry(endpoint.id()).or_insert_with(|| tasks.spawn(task(endpoint.clone())));
            }
            let gone = running.extract_if(|id, _| followed.iter().all(|it| it.id() != *id));
            gone.for_each(|(_, task)| task.abort());
            while tasks.try_join_next().is_some() {}
            let _ = tokio::time::timeout(self.look_up_interval(), changes.changed()).await;
        }
    }

    /// Lets it keep its place among those that are followed.
    pub fn note_working(&self, endpoint: &Endpoint) {
        if let Some(address) = endpoint.address() {
            self.state().hosts[endpoint.place()].roster.on_working(address, self.now_ms());
        }
    }

    pub(crate) fn changes(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    pub(crate) fn look_ups(&self) -> LookUps {
        let of_host = |host: &Host| match host.is_looking_up {
            true if host.endpoints.is_empty() => LookUps::First,
            true => LookUps::Again,
            false => LookUps::Done,
        };
        self.state().hosts.iter().map(of_host).max().unwrap_or(LookUps::Done)
    }

    fn look_up_interval(&self) -> Duration {
        Duration::from_millis(self.block_ms().clamp(LOOK_UP_INTERVAL_MS.0, LOOK_UP_INTERVAL_MS.1))
    }

    fn look_up_if_due(&self) {
        self.look_up_unless(|last| last.elapsed() < self.look_up_interval());
    }

    /// The system's resolver blocks. So each name has a thread, and none waits for another.
    pub(crate) fn look_up_unless(&self, is_recent: impl Fn(Instant) -> bool) {
        for (place, host) in self.state().hosts.iter_mut().enumerate() {
            let is_recent = host.looked_up.is_some_and(&is_recent);
            if let Some(name) = host.name.as_ref().filter(|_| !is_recent && !host.is_looking_up) {
                let (this, name) = (self.clone(), name.clone());
                let look_up = move || this.on_look_up(place, (this.0.resolve)(&name));
                let thread = std::thread::Builder::new().name("look-up".into()).spawn(look_up);
                (host.looked_up, host.is_looking_up) = (Some(Instant::now()), thread.is_ok());
            }
        }
    }

    fn on_look_up(&self, place: usize, found: io::Result<Vec<SocketAddr>>) {
        let host = &mut self.state().hosts[place];
        (host.is_looking_up, host.answered) = (false, Some(Instant::now()));
        host.roster.on_look_up(&found.unwrap_or_default(), self.now_ms(), self.block_ms());
        let mut addresses: Vec<_> = host.roster.known().map(Some).collect();
        addresses.resize(addresses.len().max(1), None);
        let endpoint = |address| {
            let known = host.endpoints.iter().find(|it| it.address() == address).cloned();
            known.unwrap_or_else(|| {
                Endpoint::new((place, address), &self.urls()[place], &host.dialler)
            })
        };
        host.endpoints = addresses.into_iter().map(endpoint).collect();
        self.0.changes.send_replace(());
    }

    fn now_ms(&self) -> u64 {
        self.0.born.elapsed().as_millis() as u64
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Host {
    fn new(place: usize, url: &ServiceUrl, ca_file: Option<&Path>) -> Result<Self> {
        let (parsed, dialler) = (url.parsed()?, Dialler::new(url, ca_file)?);
        ensure!(
            !parsed.path().contains('@') && parsed.query().or(parsed.fragment()).is_none(),
            "{url}: a URL here has no query, and in a password / ? and # are written %2F %3F and %23"
        );
        let name = parsed.host_str().filter(|_| ip_of(&parsed).is_none());
        let name =
            name.zip(parsed.port_or_known_default()).map(|(it, port)| format!("{it}:{port}"));
        let literal = name.is_none().then(|| Endpoint::new((place, None), url, &dialler));
        let (roster, looked_up, answered, is_looking_up) = Default::default();
        let endpoints = Vec::from_iter(literal);
        Ok(Self { dialler, name, roster, endpoints, looked_up, answered, is_looking_up })
    }

    fn followed(&self) -> impl Iterator<Item = Arc<Endpoint>> {
        let has_seat = |address| self.roster.followed().any(|it| it == address);
        self.endpoints.iter().filter(move |it| it.address().is_none_or(has_seat)).cloned()
    }
}

impl fmt::Debug for Endpoints {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.urls().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[test]
    fn two_calls_that_leave_one_endpoint_do_not_go_round_to_it_again() {
        let endpoints = Endpoints::new("http://127.0.0.1/a,http://127.0.0.1/b", None).unwrap();
        let used = endpoints.all().remove(0);
        (0..2).for_each(|_| endpoints.leave(&used));
        assert_eq!(endpoints.all()[0].place(), 1);
    }

    #[tokio::test]
    async fn after_a_quiet_spell_a_lone_request_goes_where_the_name_now_leads() {
        let [old, new] = [1, 2].map(|it| SocketAddr::from(([127, 0, 0, it], 80)));
        let asked = AtomicUsize::new(0);
        let resolve =
            move |_: &str| Ok(vec![if asked.fetch_add(1, Relaxed) == 0 { old } else { new }]);
        let endpoints = Endpoints::with_resolver("http://localhost", None, resolve).unwrap();
        assert_eq!(endpoints.current().await.address(), Some(old));
        {
            let (host, then) = (&mut endpoints.state().hosts[0], Instant::now() - 2 * TRUSTED_FOR);
            // By then the old address has lost its seat.
            (host.looked_up, host.answered, host.roster) =
                (Some(then), Some(then), Roster::default());
        }
        assert_eq!(endpoints.current().await.address(), Some(new));
    }
}
