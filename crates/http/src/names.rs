//! Resolving names, so that no name waits for another, or for any pool of threads.
//!
//! The system's resolver blocks, and cannot be cancelled. So each name has at most one look-up under
//! way, on a thread of its own, and all who ask share its answer.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;
use tokio::time::timeout;

/// After this, the addresses that a name had before will do.
const PATIENCE: Duration = Duration::from_secs(2);

static NAMES: Names = Names::new(|address| Ok(address.to_socket_addrs()?.collect()));

type Found = Result<Vec<SocketAddr>, String>;

struct Names {
    ask_system: fn(&str) -> io::Result<Vec<SocketAddr>>,
    known: Mutex<BTreeMap<String, Known>>,
}

#[derive(Default)]
struct Known {
    under_way: Option<watch::Receiver<Option<Found>>>,
    last_found: Option<Vec<SocketAddr>>,
}

/// The addresses of a `host:port`. While its name server fails, those that it had last: whoever
/// answers there must still prove who it is.
pub async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    NAMES.look_up(address).await
}

/// For a first request that must not fail just because the name server is slow: a look-up outlasts
/// the connection that asked for it. Repeats an `attempt` that got no answer, if a new name has been found.
pub async fn outlast_look_ups<T, E, F: Future<Output = Result<T, E>>>(
    attempt: impl Fn() -> F,
    is_unanswered: impl Fn(&E) -> bool,
) -> Result<T, E> {
    NAMES.outlast(attempt, is_unanswered).await
}

impl Names {
    const fn new(ask_system: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { ask_system, known: Mutex::new(BTreeMap::new()) }
    }

    async fn look_up(&'static self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let last_found = self.known().get(address).and_then(|it| it.last_found.clone());
        let fresh = async {
            let mut answer = self.ask(address)?;
            let answer = answer.wait_for(Option::is_some).await.map_err(io::Error::other)?;
            answer.clone().expect("it was waited for").map_err(io::Error::other)
        };
        match last_found {
            None => fresh.await,
            Some(last) => {
                Ok(timeout(PATIENCE, fresh).await.ok().and_then(Result::ok).unwrap_or(last))
            }
        }
    }

    fn ask(&'static self, address: &str) -> io::Result<watch::Receiver<Option<Found>>> {
        let mut known = self.known();
        let name = known.entry(address.to_owned()).or_default();
        if let Some(under_way) = &name.under_way {
            return Ok(under_way.clone());
        }
        let ((answer, answered), address) = (watch::channel(None), address.to_owned());
        std::thread::Builder::new().name("look-up".into()).spawn(move || {
            let found = (self.ask_system)(&address).map_err(|error| error.to_string());
            let mut known = self.known();
            let name = known.entry(address).or_default();
            name.under_way = None;
            name.last_found = found.clone().ok().or(name.last_found.take());
            answer.send_replace(Some(found));
        })?;
        Ok(name.under_way.insert(answered).clone())
    }

    async fn outlast<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn() -> F,
        is_unanswered: impl Fn(&E) -> bool,
    ) -> Result<T, E> {
        let found = || self.known().values().filter(|it| it.last_found.is_some()).count();
        loop {
            let before = found();
            let outcome = attempt().await;
            if !outcome.as_ref().is_err_and(&is_unanswered) {
                return outcome;
            }
            let mut firsts: FuturesUnordered<_> = (self.known().values())
                .filter_map(|it| it.under_way.clone().filter(|_| it.last_found.is_none()))
                .map(|mut answer| async move { _ = answer.wait_for(Option::is_some).await })
                .collect();
            while found() == before && firsts.next().await.is_some() {}
            if found() == before {
                return outcome;
            }
        }
    }

    fn known(&self) -> MutexGuard<'_, BTreeMap<String, Known>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Which of a name's addresses a client tries first. By itself it takes the first that accepts a
/// connection, even if that one then hangs up every time. Clones share the order.
#[derive(Debug, Clone, Default)]
pub struct AddressOrder {
    first: Arc<AtomicUsize>,
    /// What the name had at the last connection.
    found: Arc<Mutex<Vec<SocketAddr>>>,
    fixed: Option<Vec<SocketAddr>>,
}

impl AddressOrder {
    /// For tests, as no name has two addresses on every machine.
    pub fn among(addresses: Vec<SocketAddr>) -> Self {
        Self { fixed: Some(addresses), ..Self::default() }
    }

    pub fn has_several(&self) -> bool {
        self.found().len() > 1
    }

    /// If `attempt` fails, later connections begin at the next address.
    pub async fn try_first<T, E>(
        &self,
        attempt: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let first = self.turn();
        attempt.await.inspect_err(|_| self.pass_over(first))
    }

    /// To note before an attempt, for [`Self::pass_over`].
    pub fn turn(&self) -> usize {
        self.first.load(Relaxed)
    }

    /// Repeats an `attempt` at any of these `names` while it gets no answer, once for each address.
    /// It may have dropped requests that hung, which [`Self::try_first`] does not count as failures.
    pub async fn try_each<T, E, F: Future<Output = Result<T, E>>>(
        names: &[Self],
        attempt: impl Fn() -> F,
        is_unanswered: impl Fn(&E) -> bool,
    ) -> Result<T, E> {
        let mut tries = 0;
        loop {
            let firsts: Vec<_> = names.iter().map(Self::turn).collect();
            let outcome = attempt().await;
            if !outcome.as_ref().is_err_and(&is_unanswered) {
                return outcome;
            }
            names.iter().zip(firsts).for_each(|(name, first)| name.pass_over(first));
            tries += 1;
            if names.iter().all(|it| it.found().len() <= tries) {
                return outcome;
            }
        }
    }

    /// Attempts that fail together pass over one address only.
    pub fn pass_over(&self, first: usize) {
        let _ = self.first.compare_exchange(first, first + 1, Relaxed, Relaxed);
    }

    /// Later connections begin at `address` if its reply `is_useful`, and otherwise after it.
    pub fn note_reply(&self, address: SocketAddr, is_useful: bool) {
        if let Some(place) = self.found().iter().position(|it| it.ip() == address.ip()) {
            self.first.store(place + usize::from(!is_useful), Relaxed);
        }
    }

    fn found(&self) -> MutexGuard<'_, Vec<SocketAddr>> {
        self.found.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn arrange(&self, mut found: Vec<SocketAddr>) -> Vec<SocketAddr> {
        self.found().clone_from(&found);
        let first = self.first.load(Relaxed).checked_rem(found.len()).unwrap_or(0);
        found.rotate_left(first);
        found
    }
}

impl Resolve for AddressOrder {
    fn resolve(&self, name: Name) -> Resolving {
        let order = self.clone();
        Box::pin(async move {
            // The client puts the URL's port in.
            let found = match order.fixed.clone() {
                Some(fixed) => fixed,
                None => look_up(&format!("{}:0", name.as_str())).await?,
            };
            Ok(Box::new(order.arrange(found).into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;

    use futures_util::FutureExt;

    use super::*;

    const FOUND: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    #[tokio::test]
    async fn names_that_hang_take_one_thread_each_and_hold_up_no_other() {
        static HANGING: AtomicUsize = AtomicUsize::new(0);
        static NAMES: Names = Names::new(|address| {
            if address.starts_with("peer") {
                HANGING.fetch_add(1, SeqCst);
                loop {
                    std::thread::park();
                }
            }
            Ok(vec![FOUND])
        });
        for peer in (0..40).cycle().take(400) {
            assert!(NAMES.look_up(&format!("peer-{peer}:1")).now_or_never().is_none());
        }
        assert_eq!(NAMES.look_up("ledger:1").await.unwrap(), [FOUND]);
        assert!(HANGING.load(SeqCst) <= 40);
    }

    #[tokio::test]
    async fn an_address_that_hangs_up_hides_the_next_for_one_attempt_only() {
        let good = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = good.local_addr().unwrap().port();
        let bad = tokio::net::TcpListener::bind(("127.0.0.2", port)).await.unwrap();
        let found = [&bad, &good].map(|it| it.local_addr().unwrap()).to_vec();
        tokio::spawn(async move { while bad.accept().await.is_ok() {} });
        tokio::spawn(axum::serve(good, axum::Router::new()).into_future());

        let order = AddressOrder::default();
        let attempt = async || {
            let builder = reqwest::Client::builder().no_proxy();
            let http = builder.resolve_to_addrs("ledger", &order.arrange(found.clone())).build();
            order.try_first(http.unwrap().get(format!("http://ledger:{port}")).send()).await.is_ok()
        };
        assert_eq!(tokio::join!(attempt(), attempt()), (false, false));
        assert_eq!([attempt().await, attempt().await], [true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_tries_each_address_once_also_past_those_that_hang() {
        let found: Vec<_> = (1..=3).map(|port| SocketAddr::new(FOUND.ip(), port)).collect();
        for good in [1, 3, 4] {
            let (names, tried) = ([AddressOrder::default()], Mutex::new(Vec::new()));
            let request = async || {
                let port = names[0].arrange(found.clone())[0].port();
                tried.lock().unwrap().push(port);
                if port == good { Ok::<_, ()>(()) } else { std::future::pending().await }
            };
            let attempt = || timeout(PATIENCE, names[0].try_first(request()));
            let outcome = AddressOrder::try_each(&names, attempt, |_| true).await;
            assert_eq!(outcome.is_ok(), good <= 3);
            assert_eq!(*tried.lock().unwrap(), Vec::from_iter(1..=good.min(3)));
        }
    }

    #[tokio::test]
    async fn a_name_that_stops_resolving_keeps_its_addresses() {
        static ASKED: AtomicUsize = AtomicUsize::new(0);
        static NAMES: Names = Names::new(|_| match ASKED.fetch_add(1, SeqCst) {
            1 => Ok(vec![FOUND]),
            _ => Err(io::Error::other("no such name")),
        });
        assert_eq!(NAMES.look_up("ledger:1").await.unwrap_err().to_string(), "no such name");
        for _ in 0..2 {
            assert_eq!(NAMES.look_up("ledger:1").await.unwrap(), [FOUND]);
        }
    }

    #[tokio::test]
    async fn a_first_request_outlasts_a_slow_look_up_and_ends_if_that_fails() {
        static SLOW: Names = Names::new(|address| {
            std::thread::sleep(Duration::from_millis(200));
            if address == "known:1" { Ok(Vec::new()) } else { Err(io::Error::other("unknown")) }
        });
        for (name, is_found) in [("known:1", true), ("unknown:1", false)] {
            // It gives up at once, unless the name has been found before.
            let attempt = || async {
                let was_found = SLOW.known().get(name).is_some_and(|it| it.last_found.is_some());
                let _ = SLOW.look_up(name).now_or_never();
                was_found.then_some(()).ok_or("timed out")
            };
            assert_eq!(SLOW.outlast(attempt, |_| true).await.is_ok(), is_found);
        }
    }
}
