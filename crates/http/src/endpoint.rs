//! One address of a service, and the connections to it.
//!
//! Behind a balancer each connection may lead to another server, and stays there when that fails.
//! So a connection that fails or is late gets a new one beside it, and the better of them is kept.

use std::fmt;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::future::{Either, select};
use reqwest::{Client, RequestBuilder, Response};
use tokio::time::{Instant, timeout};

use crate::ServiceUrl;
use crate::dial::Dialler;
use crate::failover::FIRST_PATIENCE;

/// On top of any wait that the request asks for.
const LATE_AFTER: Duration = Duration::from_secs(2);
/// A server that refuses much must not also get a handshake for each refusal.
const RECONNECT_GAP: Duration = Duration::from_secs(1);
/// A longer request or reply may be late for a slow link, which a second copy would slow further.
const LIGHT_BYTES: u64 = 16 << 10;

/// A URL's place in the list, and an address of it.
pub(crate) type Key = (usize, Option<SocketAddr>);

pub struct Endpoint {
    site: Arc<Site>,
    kept: Arc<Mutex<Kept>>,
    /// Used in place of the kept connections, if this is a try beside them.
    new: Option<Client>,
    /// Whether the request that it carries costs little to send again.
    is_light: AtomicBool,
}

struct Site {
    id: usize,
    place: usize,
    url: ServiceUrl,
    /// None if the URL has one itself, or its name has never resolved. A proxy may still know it.
    address: Option<SocketAddr>,
    dialler: Dialler,
}

struct Kept {
    http: Client,
    /// One of its connections has let a caller down, and no new one has been tried since.
    is_doubted: bool,
    next_reconnect: Instant,
    /// A server that is silent on every connection gets one request more, and not twice as many.
    may_repeat: bool,
}

impl Endpoint {
    pub(crate) fn new((place, address): Key, url: &ServiceUrl, dialler: &Dialler) -> Arc<Self> {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let id = MADE.fetch_add(1, Relaxed);
        Self::at(Arc::new(Site { id, place, url: url.clone(), address, dialler: dialler.clone() }))
    }

    fn at(site: Arc<Site>) -> Arc<Self> {
        let kept = Kept {
            http: site.client(),
            is_doubted: false,
            next_reconnect: Instant::now(),
            may_repeat: false,
        };
        Arc::new(Self { site, kept: Arc::new(kept.into()), new: None, is_light: false.into() })
    }

    /// No other in this process has had it.
    pub fn id(&self) -> usize {
        self.site.id
    }

    /// Its URL's, in the list.
    pub fn place(&self) -> usize {
        self.site.place
    }

    pub fn url(&self) -> &ServiceUrl {
        &self.site.url
    }

    pub(crate) fn address(&self) -> Option<SocketAddr> {
        self.site.address
    }

    pub(crate) fn key(&self) -> Key {
        (self.site.place, self.site.address)
    }

    pub fn http(&self) -> Client {
        self.new.clone().unwrap_or_else(|| self.kept().http.clone())
    }

    /// Sends a request that was built on [`Self::http`]. If it is a short `GET` and is late,
    /// [`Self::ask`] repeats it on another connection.
    pub async fn send(&self, request: RequestBuilder) -> reqwest::Result<Response> {
        let (http, request) = request.build_split();
        let request = request?;
        match request.method().is_safe() {
            true => self.send_repeatable(RequestBuilder::from_parts(http, request)).await,
            false => http.execute(request).await,
        }
    }

    /// The same for any method. A copy must do no harm, however late it arrives.
    pub async fn send_repeatable(&self, request: RequestBuilder) -> reqwest::Result<Response> {
        let (http, request) = request.build_split();
        let request = request?;
        let is_light = |bytes: Option<u64>| bytes.is_some_and(|it| it <= LIGHT_BYTES);
        let bytes = request.body().map_or(Some(0), |it| Some(it.as_bytes()?.len() as u64));
        self.is_light.store(is_light(bytes), Relaxed);
        let response = http.execute(request).await?;
        self.is_light.fetch_and(is_light(response.content_length()), Relaxed);
        Ok(response)
    }

    /// False once its request or its reply has turned out to be long.
    pub fn is_light(&self) -> bool {
        self.is_light.load(Relaxed)
    }

    /// The same address with connections of its own, which so depend on no other thread.
    pub fn apart(&self) -> Arc<Self> {
        Self::at(self.site.clone())
    }

    /// A try on a new connection, beside the kept ones.
    pub fn on_new_connection(&self) -> Arc<Self> {
        self.with(Some(self.site.client()))
    }

    /// This try has done well. If its connection is new, that takes the place of the kept ones.
    pub fn keep(&self) {
        let mut kept = self.kept();
        kept.may_repeat = true;
        if let Some(new) = &self.new {
            (kept.http, kept.is_doubted) = (new.clone(), false);
        }
    }

    /// Has the next call try a new connection.
    pub(crate) fn doubt(&self) {
        self.kept().is_doubted = true;
    }

    /// Makes one call, which the server may hold for `wait`. The result of `attempt` `is_good` if no
    /// other server would have done better.
    pub async fn ask<T, F: Future<Output = T>>(
        &self,
        wait: Duration,
        attempt: impl Fn(Arc<Self>) -> F,
        is_good: impl Fn(&T) -> bool,
    ) -> T {
        let (attempt, is_good) = (&attempt, &is_good);
        let run = |on: Arc<Self>| async move {
            let mut watch = Watch { on: &on, due: Some(Instant::now() + wait) };
            let result = attempt(on.clone()).await;
            watch.due = None;
            match is_good(&result) {
                true => on.keep(),
                false if on.new.is_none() => on.doubt(),
                false => {}
            }
            result
        };
        let begins_anew = self.take_doubt();
        let connection = |is_new: bool| self.with(is_new.then(|| self.site.client()));
        let on = connection(begins_anew);
        let (mut first, mut patience) = (pin!(run(on.clone())), wait + LATE_AFTER);
        loop {
            match timeout(patience, &mut first).await {
                Ok(result) => return result,
                Err(_)
                    if on.is_light.load(Relaxed) && std::mem::take(&mut self.kept().may_repeat) =>
                {
                    break;
                }
                Err(_) => patience = LATE_AFTER,
            }
        }
        match select(first, Box::pin(run(connection(!begins_anew)))).await {
            Either::Left((result, _)) => result,
            Either::Right((result, _)) if is_good(&result) => result,
            Either::Right((_, first)) => first.await,
        }
    }

    fn take_doubt(&self) -> bool {
        let (mut kept, now) = (self.kept(), Instant::now());
        let is_due = kept.is_doubted && now >= kept.next_reconnect;
        if is_due {
            // At a fixed pace, a round robin's other callers could leave it the same server each time.
            let gap = RECONNECT_GAP.mul_f64(rand::random_range(0.25..1.0));
            (kept.is_doubted, kept.next_reconnect) = (false, now + gap);
        }
        is_due
    }

    fn with(&self, new: Option<Client>) -> Arc<Self> {
        let (site, kept) = (self.site.clone(), self.kept.clone());
        Arc::new(Self { site, kept, new, is_light: false.into() })
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.kept.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Blames the kept connections for a try that is given up after its answer was due.
struct Watch<'a> {
    on: &'a Endpoint,
    due: Option<Instant>,
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        if self.on.new.is_none() && self.due.is_some_and(|due| due.elapsed() > FIRST_PATIENCE) {
            self.on.doubt();
        }
    }
}

impl Site {
    fn client(&self) -> Client {
        pinned(self.dialler.builder(), &self.url, self.address)
    }
}

pub(crate) fn pinned(
    mut builder: reqwest::ClientBuilder,
    url: &ServiceUrl,
    address: Option<SocketAddr>,
) -> Client {
    if let Some((url, address)) = url.parsed().ok().zip(address) {
        builder = builder.resolve(url.host_str().unwrap_or_default(), address);
    }
    builder.build().expect("only reading the authorities can fail")
}

impl PartialEq for Endpoint {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.url())?;
        self.address().map_or(Ok(()), |address| write!(f, " [{}]", address.ip()))
    }
}
