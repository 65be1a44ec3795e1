//! Resolving names, so that no name waits for another, or for any pool of threads.
//!
//! The system's resolver blocks, and cannot be cancelled. So each name has at most one look-up under
//! way, on a thread of its own, and all who ask share its answer.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;
use tokio::time::timeout;

/// After this, the addresses that a name had before will do.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

static NAMES: Names = Names::new(ask_system);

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

    fn known(&self) -> MutexGuard<'_, BTreeMap<String, Known>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) fn ask_system(address: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(address.to_socket_addrs()?.collect())
}

/// Has an HTTP client use [`look_up`].
pub(crate) struct SharedLookUps;

impl Resolve for SharedLookUps {
    fn resolve(&self, name: Name) -> Resolving {
        // The client puts the URL's port in.
        let address = format!("{}:0", name.as_str());
        Box::pin(async move { Ok(Box::new(look_up(&address).await?.into_iter()) as Addrs) })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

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
}
