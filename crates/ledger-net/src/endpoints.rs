//! The URLs of one ledger: which to ask, and whether to believe its reply.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bytes::Bytes;
use headwater_format::{
    HeadId, HeadView, LedgerId, PublicKey, Transfer, ViewQuery, decode, encode,
};
use headwater_http::failover::{Cause, Failover, REPLY_TIMEOUT};
use headwater_http::{
    AddressOrder, IDLE_TIMEOUT, ReadError, client_builder, outlast_look_ups, read_reply,
};
use headwater_lookout::Stamp;
use parking_lot::{Mutex, RwLock};
use reqwest::{Method, RequestBuilder};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::wire::{ErrorBody, MAX_REPLY_BYTES, TipAge, VIEW_VERSION, ViewParameters, ViewRequest};
use crate::{LedgerError, ledger_thread};

const MAX_ENDPOINTS: usize = 8;
/// How long a first question waits for the other endpoints, once one has shown a young tip.
const SURVEY_GRACE: Duration = Duration::from_secs(3);
const YOUNG_TIP_BLOCKS: u64 = 2;
/// For a client that runs on, and does not follow every endpoint anyway.
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);

/// Clones share their connections, and what they have learned.
#[derive(Debug, Clone)]
pub(crate) struct Endpoints {
    all: Arc<[Endpoint]>,
    /// The place of the only one to ask, if there is no choice.
    only: Option<usize>,
    way: Way,
    expected: Option<Arc<Expected>>,
    /// It prefers the one that was first with the newest final block.
    failover: Arc<Failover>,
}

/// Which connections a request takes.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Way {
    Shared,
    /// Kept open, and used only on the ledger's thread, which therefore runs them.
    Apart,
    /// A new one each time, so that an answer shows that the next can be made too.
    Fresh,
}

#[derive(Debug)]
struct Endpoint {
    url: String,
    ca_file: Option<PathBuf>,
    addresses: AddressOrder,
    /// One for each [`Way`].
    http: RwLock<[reqwest::Client; 3]>,
    /// For each [`Way`], when a reply was last of no use, as from a gateway that has lost it.
    useless_reply: [Mutex<Option<Instant>>; 3],
    /// A dispute for which no connection could be made.
    stranded: Mutex<Option<Arc<Transfer>>>,
}

impl Endpoint {
    fn new(url: &str, ca_file: Option<&Path>, addresses: AddressOrder) -> anyhow::Result<Self> {
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            ca_file: ca_file.map(Path::to_owned),
            http: http_clients(url, ca_file, &addresses)?.into(),
            addresses,
            useless_reply: Default::default(),
            stranded: Mutex::default(),
        })
    }

    /// An open connection would stay with the address that gave that reply.
    fn way_for(&self, wanted: Way) -> Way {
        let erred = *self.useless_reply[wanted as usize].lock();
        let shuns =
            self.addresses.has_several() && erred.is_some_and(|at| at.elapsed() < IDLE_TIMEOUT);
        if shuns { Way::Fresh } else { wanted }
    }
}

fn http_clients(
    url: &str,
    ca_file: Option<&Path>,
    addresses: &AddressOrder,
) -> anyhow::Result<[reqwest::Client; 3]> {
    let builder = || client_builder(url, ca_file).map(|it| it.dns_resolver(addresses.clone()));
    Ok([builder()?.build()?, builder()?.build()?, builder()?.pool_max_idle_per_host(0).build()?])
}

#[derive(Debug)]
struct Expected {
    ledger: LedgerId,
    /// The highest that any reply has shown.
    final_height: AtomicU64,
    /// When the last survey began.
    surveyed: Mutex<Option<Instant>>,
    has_survey: watch::Sender<bool>,
}

/// One request to one endpoint.
pub(crate) struct Call<'a> {
    endpoints: &'a Endpoints,
    place: usize,
    turn: usize,
    way: Way,
    answered_by: OnceLock<SocketAddr>,
    /// As of before the request, so that a slow reply is not taken for a lagging endpoint.
    least: Option<Stamp>,
    most_bytes: usize,
}

impl Endpoints {
    pub fn new(urls: &str, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        let urls: Vec<_> = urls.split(',').map(str::trim).collect();
        anyhow::ensure!(urls.len() <= MAX_ENDPOINTS, "give at most {MAX_ENDPOINTS} ledger URLs");
        let endpoint = |url| Endpoint::new(url, ca_file, AddressOrder::default());
        let failover = Failover::new(urls.len()).into();
        let all = urls.into_iter().map(endpoint).collect::<anyhow::Result<_>>()?;
        Ok(Self { all, only: None, way: Way::Shared, expected: None, failover })
    }

    /// Changes nothing if it fails.
    pub fn read_authorities_again(&self) -> anyhow::Result<()> {
        let built =
            self.all.iter().map(|it| http_clients(&it.url, it.ca_file.as_deref(), &it.addresses));
        for (http, endpoint) in built.collect::<Result<Vec<_>, _>>()?.into_iter().zip(&*self.all) {
            *endpoint.http.write() = http;
        }
        Ok(())
    }

    pub fn by(&self, way: Way) -> Self {
        Self { way, ..self.clone() }
    }

    pub fn expecting(&self, least: Stamp) -> Self {
        let known = self.expected.clone().filter(|known| known.ledger == least.ledger);
        let expected = known.unwrap_or_else(|| {
            let (final_height, surveyed, has_survey) = Default::default();
            Arc::new(Expected { ledger: least.ledger, final_height, surveyed, has_survey })
        });
        expected.final_height.fetch_max(least.final_height, Relaxed);
        Self { expected: Some(expected), ..self.clone() }
    }

    fn least(&self) -> Option<Stamp> {
        let Expected { ledger, final_height, .. } = self.expected.as_deref()?;
        Some(Stamp { ledger: *ledger, final_height: final_height.load(Relaxed) })
    }

    pub fn each(&self) -> impl Iterator<Item = Self> {
        (0..self.all.len()).map(|place| Self { only: Some(place), ..self.clone() })
    }

    pub fn first(&self) -> Call<'_> {
        self.call(self.only.unwrap_or_else(|| self.failover.current()))
    }

    /// Finds the endpoint that is furthest, as one that is stuck would answer just as readily. Only
    /// the first survey is waited for.
    pub async fn survey(&self) {
        let has_choice = self.only.is_none() && self.all.len() > 1;
        let Some(expected) = self.expected.clone().filter(|_| has_choice) else { return };
        let mut has_survey = expected.has_survey.subscribe();
        if expected.begins_survey() {
            let all = self.by(Way::Fresh);
            ledger_thread().spawn(async move {
                all.ask_each_for_its_tip(SURVEY_GRACE).await;
                expected.has_survey.send_replace(true);
            });
        }
        let _ = has_survey.wait_for(|has| *has).await;
    }

    /// Returns once all have answered or failed, or `grace` after one has shown a young tip.
    pub async fn ask_each_for_its_tip(&self, grace: Duration) {
        let ask = async |endpoint: Self| {
            let (head, fuel) = (HeadId::default(), PublicKey([0; 32]));
            let query = ViewQuery { head, fuel, events_after: u64::MAX, known_final: None };
            let request = ViewRequest { query, wait_past: None, wait_ms: 0 };
            endpoint.first().view(&request, REPLY_TIMEOUT).await.is_ok_and(|(view, age_ms)| {
                age_ms.is_some_and(|ms| ms / YOUNG_TIP_BLOCKS < view.block_ms)
            })
        };
        let mut answers: JoinSet<_> = self.each().map(ask).collect();
        while answers.join_next().await.is_some_and(|answer| !answer.unwrap_or(false)) {}
        let _ = timeout(grace, async { while answers.join_next().await.is_some() {} }).await;
        answers.detach_all();
    }

    /// Asks until one answers. Each may hold the request for `wait`.
    pub async fn any<'a, T, F>(
        &'a self,
        wait: Duration,
        ask: impl Fn(Call<'a>) -> F,
    ) -> Result<T, LedgerError>
    where
        F: Future<Output = Result<T, LedgerError>>,
    {
        if let Some(only) = self.only {
            return ask(self.call(only)).await;
        }
        self.survey().await;
        // Even a refusal may come from an endpoint that lags, or is another ledger's.
        let cause_of = |error: &LedgerError| match error {
            LedgerError::Unreachable { .. } => Cause::Connection,
            _ => Cause::Server,
        };
        let at_each_url = || async {
            let answer = self.failover.ask(wait, |place| ask(self.call(place)), cause_of).await;
            answer.unwrap_or_else(|| Err(self.first().unreachable("it took too long")))
        };
        let names: Vec<_> = self.all.iter().map(|it| it.addresses.clone()).collect();
        AddressOrder::try_each(&names, at_each_url, may_pass_elsewhere).await
    }

    fn call(&self, place: usize) -> Call<'_> {
        let (turn, way) = (self.all[place].addresses.turn(), self.all[place].way_for(self.way));
        Call {
            endpoints: self,
            place,
            turn,
            way,
            answered_by: OnceLock::new(),
            least: self.least(),
            most_bytes: MAX_REPLY_BYTES,
        }
    }
}

/// A gateway can fail in any form. Only a bad request and a crowd are the same at every address.
fn may_pass_elsewhere(error: &LedgerError) -> bool {
    !matches!(error, LedgerError::Refused(_) | LedgerError::Failed { status: 400 | 429, .. })
}

/// For a command's first question. A rerun would begin a slow look-up anew, and so get no further.
pub async fn first_answer<T, F>(ask: impl Fn() -> F) -> Result<T, LedgerError>
where
    F: Future<Output = Result<T, LedgerError>>,
{
    outlast_look_ups(ask, may_pass_elsewhere).await
}

impl Expected {
    fn begins_survey(&self) -> bool {
        let mut surveyed = self.surveyed.lock();
        surveyed.take_if(|began| began.elapsed() >= SURVEY_INTERVAL);
        let is_due = surveyed.is_none();
        surveyed.get_or_insert_with(Instant::now);
        is_due
    }
}

impl<'a> Call<'a> {
    pub fn url(&self) -> &'a str {
        &self.endpoints.all[self.place].url
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let endpoint = &self.endpoints.all[self.place];
        endpoint.http.read()[self.way as usize].request(method, format!("{}/v1/{path}", self.url()))
    }

    /// For a reply that may be longer than others.
    pub fn taking(self, most_bytes: usize) -> Self {
        Self { most_bytes, ..self }
    }

    /// With its tip's age in ms, if the endpoint has said that in answer to this very call.
    pub async fn view(
        &self,
        request: &ViewRequest,
        timeout: Duration,
    ) -> Result<(HeadView, Option<u64>), LedgerError> {
        let asked = ViewParameters { version: Some(VIEW_VERSION), nonce: Some(rand::random()) };
        let request = self.request(Method::POST, "view").query(&asked).body(encode(request));
        let reply = self.send_unchecked(request.timeout(timeout)).await?;
        let mut rest = &reply[..];
        let view = HeadView::deserialize(&mut rest).map_err(|error| self.garbled(error))?;
        self.check(Stamp::of(&view))?;
        // A ledger before 0.7.0 says no age. Its view will still do for a dispute.
        let age = decode::<TipAge>(rest).ok().filter(|age| Some(age.nonce) == asked.nonce);
        Ok((view, age.and_then(|age| age.ms)))
    }

    pub fn stranded(&self) -> &'a Mutex<Option<Arc<Transfer>>> {
        &self.endpoints.all[self.place].stranded
    }

    /// Sends `request`, and checks who answered if a certain ledger is expected.
    pub async fn send(&self, request: RequestBuilder) -> Result<Bytes, LedgerError> {
        if self.least.is_none() {
            return self.send_unchecked(request).await;
        }
        let reply = self.send_unchecked(request.query(&[(crate::stamp::PARAMETER, 1)])).await?;
        let mut rest = &reply[..];
        self.check(Stamp::deserialize(&mut rest).map_err(|error| self.garbled(error))?)?;
        Ok(reply.slice_ref(rest))
    }

    /// For replies that have no stamp.
    pub async fn send_unchecked(&self, request: RequestBuilder) -> Result<Bytes, LedgerError> {
        let endpoint = &self.endpoints.all[self.place];
        let unreachable = |error: anyhow::Error| {
            endpoint.addresses.pass_over(self.turn);
            // An open connection may be the only one left.
            *endpoint.useless_reply[self.endpoints.way as usize].lock() = None;
            self.unreachable(error.root_cause())
        };
        let response = request.send().await.map_err(|error| unreachable(error.into()))?;
        let (status, from) = (response.status(), response.remote_addr());
        from.inspect(|from| _ = self.answered_by.set(*from));
        let body = read_reply(response, self.most_bytes).await.map_err(|error| match error {
            ReadError::TooLong => self.garbled("its reply is too long"),
            ReadError::Broken(error) => unreachable(error),
        })?;
        if status.is_success() {
            // Or each new connection would first wait for an address that is dead.
            if let (Way::Fresh, Some(from)) = (self.way, from) {
                endpoint.addresses.note_reply(from, true);
            }
            return Ok(body);
        }
        let message = match serde_json::from_slice(&body) {
            Ok(ErrorBody { error }) => error,
            Err(_) => String::from_utf8_lossy(&body).chars().take(200).collect(),
        };
        Err(self.noted(LedgerError::Failed { status: status.as_u16(), message }))
    }

    /// Turns to the name's next address, if this reply speaks against the present one.
    fn noted(&self, error: LedgerError) -> LedgerError {
        if may_pass_elsewhere(&error) {
            let endpoint = &self.endpoints.all[self.place];
            *endpoint.useless_reply[self.way as usize].lock() = Some(Instant::now());
            self.answered_by.get().inspect(|from| endpoint.addresses.note_reply(**from, false));
        }
        error
    }

    fn check(&self, stamp: Stamp) -> Result<(), LedgerError> {
        let Some((least, expected)) = self.least.zip(self.endpoints.expected.as_ref()) else {
            return Ok(());
        };
        let unusable = |why| self.noted(LedgerError::Unusable { url: self.url().into(), why });
        stamp.check(least).map_err(unusable)?;
        if expected.final_height.fetch_max(stamp.final_height, Relaxed) < stamp.final_height {
            self.endpoints.failover.prefer(self.place);
        }
        Ok(())
    }

    fn unreachable(&self, cause: impl ToString) -> LedgerError {
        LedgerError::Unreachable { url: self.url().into(), cause: cause.to_string() }
    }

    pub fn garbled(&self, cause: impl ToString) -> LedgerError {
        self.noted(LedgerError::Garbled { url: self.url().into(), cause: cause.to_string() })
    }
}

#[cfg(test)]
mod tests {
    use reqwest::StatusCode;
    use tokio::net::TcpListener;

    use super::*;

    const FAILURES: [(StatusCode, &str); 4] = [
        (StatusCode::BAD_GATEWAY, ""),
        (StatusCode::OK, "<p>Back soon</p>"),
        (StatusCode::NOT_FOUND, r#"{"error":"Not Found"}"#),
        (StatusCode::SERVICE_UNAVAILABLE, r#"{"status":503,"error":"Service Unavailable"}"#),
    ];

    /// The first address keeps its connections open, and answers every request with `failure`.
    async fn behind_two_gateways(failure: (StatusCode, &'static str)) -> Endpoints {
        let good = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = good.local_addr().unwrap().port();
        let bad = TcpListener::bind(("127.0.0.2", port)).await.unwrap();
        let order = AddressOrder::among([&bad, &good].map(|it| it.local_addr().unwrap()).into());
        for (listener, reply) in [(bad, failure), (good, (StatusCode::OK, "7"))] {
            let gateway = axum::Router::new().fallback(move || async move { reply });
            tokio::spawn(axum::serve(listener, gateway).into_future());
        }
        let url = format!("http://localhost:{port}");
        let all = [Endpoint::new(&url, None, order).unwrap()].into();
        Endpoints { all, ..Endpoints::new(&url, None).unwrap() }
    }

    async fn ask(call: Call<'_>) -> Result<u64, LedgerError> {
        let reply = call.send(call.request(Method::GET, "info")).await?;
        serde_json::from_slice(&reply).map_err(|error| call.garbled(error))
    }

    #[tokio::test]
    async fn a_gateway_with_no_ledger_hides_the_next_address_for_one_request_only() {
        for failure in FAILURES {
            for way in [Way::Shared, Way::Apart, Way::Fresh] {
                let endpoints = behind_two_gateways(failure).await.by(way);
                match ask(endpoints.first()).await.unwrap_err() {
                    LedgerError::Failed { status, .. } => assert_eq!(status, failure.0),
                    LedgerError::Garbled { .. } => assert!(failure.0.is_success()),
                    other => panic!("{other}"),
                }
                for _ in 0..3 {
                    assert_eq!(ask(endpoints.first()).await.unwrap(), 7);
                }
            }
        }
    }

    /// Its second request fails. Nothing listens at the name's other address.
    async fn failing_once() -> (Endpoints, tokio::task::JoinHandle<std::io::Result<()>>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (good, count) = (listener.local_addr().unwrap(), Arc::new(AtomicU64::new(0)));
        let reply = move || {
            std::future::ready(match count.fetch_add(1, Relaxed) {
                1 => FAILURES[0],
                _ => (StatusCode::OK, "7"),
            })
        };
        let gateway = axum::Router::new().fallback(reply);
        let accepting = tokio::spawn(async move {
            loop {
                let (mut near, _) = listener.accept().await?;
                let far = TcpListener::bind("127.0.0.1:0").await?;
                let mut onward = tokio::net::TcpStream::connect(far.local_addr()?).await?;
                tokio::spawn(axum::serve(far, gateway.clone()).into_future());
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut near, &mut onward).await },
                );
            }
        });
        let order = AddressOrder::among(vec![good, ([127, 0, 0, 2], good.port()).into()]);
        let url = format!("http://localhost:{}", good.port());
        let all = [Endpoint::new(&url, None, order).unwrap()].into();
        (Endpoints { all, ..Endpoints::new(&url, None).unwrap() }, accepting)
    }

    #[tokio::test]
    async fn an_open_connection_is_used_if_no_new_one_can_be_made_after_an_error() {
        for (erring, failures) in [(Way::Fresh, 0), (Way::Apart, 1)] {
            let (endpoints, accepting) = failing_once().await;
            let apart = endpoints.by(Way::Apart);
            ask(apart.first()).await.unwrap();
            ask(endpoints.by(erring).first()).await.unwrap_err();
            accepting.abort();
            accepting.await.unwrap_err();
            for _ in 0..failures {
                ask(apart.first()).await.unwrap_err();
            }
            assert_eq!(ask(apart.first()).await.unwrap(), 7);
        }
    }

    #[tokio::test]
    async fn the_address_that_answers_comes_first_again() {
        let endpoints = failing_once().await.0.by(Way::Fresh);
        for (works, first) in [(true, 0), (false, 1), (true, 0)] {
            assert_eq!(ask(endpoints.first()).await.is_ok(), works);
            assert_eq!(endpoints.all[0].addresses.turn() % 2, first);
        }
    }

    #[tokio::test]
    async fn a_question_goes_on_past_a_gateway_with_no_ledger() {
        for failure in FAILURES {
            let endpoints = behind_two_gateways(failure).await;
            assert_eq!(endpoints.any(Duration::ZERO, ask).await.unwrap(), 7);
        }
    }
}
