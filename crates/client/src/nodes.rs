//! Carries each request to the first of a member's nodes that answers it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use headwater_api::{CLOCK_HEADER, Clock, ErrorBody, ErrorCode, GIVEN_HEADER, READ_BUFFER_BYTES};
use headwater_http::failover::Cause;
pub use headwater_http::failover::REPLY_TIMEOUT;
use headwater_http::retry::Backoff;
use headwater_http::websocket::{self, Socket};
use headwater_http::{Endpoint, Endpoints, Progress, ReadError, ServiceUrl};
use reqwest::header::{CONTENT_TYPE, HeaderValue};
use reqwest::{Method, Request, RequestBuilder, Response, StatusCode};
use tokio::time::{Instant, timeout_at};

use crate::holders::Holders;
use crate::{Error, sizes};

/// Stands for a node's URL until a request is sent.
const ANY_NODE: &str = "http://127.0.0.1";
/// Lets an answer that the server gives at the deadline arrive.
pub const GRACE: Duration = Duration::from_secs(1);
/// A clock is read at some moment of a round trip. Up to this, the last moment is assumed, or an
/// order that follows another's answer at once could seem the older one.
const USUAL_TRIP: Duration = Duration::from_millis(100);
/// A token's allowance is whole again after a second.
const LONGEST_LIMITED_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Nodes {
    endpoints: Endpoints,
    /// If set, no other is asked.
    only: Option<Arc<Endpoint>>,
    /// Builds requests, and sends none.
    drafts: reqwest::Client,
    /// How long a read waits for its token's rate limit.
    limit_patience: Duration,
}

#[derive(Clone)]
pub struct Node(Arc<Endpoint>);

pub struct Fetched<T> {
    pub reply: T,
    /// Another try got no such reply, and may yet be carried out.
    pub has_open_copy: bool,
    pub from: Node,
}

/// Why the next node is asked.
enum Miss<T> {
    Failed(Error),
    Short((T, Node), Cause),
}

impl Nodes {
    pub fn new(urls: ServiceUrl, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        let drafts = headwater_http::client_builder(ANY_NODE, None)?.build()?;
        let endpoints = Endpoints::new(urls, ca_file)?;
        Ok(Self { endpoints, only: None, drafts, limit_patience: REPLY_TIMEOUT })
    }

    pub fn failing_at_rate_limits(&self) -> Self {
        Self { limit_patience: Duration::ZERO, ..self.clone() }
    }

    /// Keeps to the node that the next call would try first.
    pub async fn first_alone(&self) -> Self {
        Self { only: Some(self.first().await), ..self.clone() }
    }

    /// Each known node but the one that this keeps to.
    pub fn others_alone(&self) -> impl Iterator<Item = Self> {
        let others = self.endpoints.all().into_iter().map(Some).filter(|it| *it != self.only);
        others.map(|only| Self { only, ..self.clone() })
    }

    /// Has calls that may go anywhere start at the node that this keeps to.
    pub fn prefer(&self) {
        self.only.iter().for_each(|it| self.endpoints.prefer(it));
    }

    async fn first(&self) -> Arc<Endpoint> {
        match &self.only {
            Some(only) => only.clone(),
            None => self.endpoints.first().await,
        }
    }

    /// Each address of a name counts, once it is known.
    pub fn count(&self) -> usize {
        self.endpoints.all().len().max(self.endpoints.urls().len())
    }

    pub fn are_several(&self) -> bool {
        self.count() > 1
    }

    /// The same, once the first name has been looked up.
    pub async fn has_choice(&self) -> bool {
        self.endpoints.first().await;
        self.are_several()
    }

    pub fn current_url(&self) -> &ServiceUrl {
        self.endpoints.preferred_url()
    }

    /// Starts the next call at another node.
    pub fn move_on(&self) {
        match &self.only {
            Some(only) => self.endpoints.leave(only),
            None => self.endpoints.move_on(),
        }
    }

    /// The same for a node whose reply leads nowhere. Other calls may have left it since.
    pub fn leave(&self, node: &Node) {
        self.endpoints.leave(&node.0);
    }

    /// Gives `call` up soon after `deadline`. One that begins later still gets a moment.
    pub async fn until<T, E: From<Error>>(
        &self,
        deadline: Instant,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        timeout_at(deadline.max(Instant::now()) + GRACE, call).await.unwrap_or_else(|_| {
            let (url, cause) = (self.current_url().to_string(), "time is up".into());
            Err(Error::Unreachable { url, cause }.into())
        })
    }

    /// Its time-out, if any, is [`REPLY_TIMEOUT`] and its wait.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.drafts.request(method, format!("{ANY_NODE}{path}"))
    }

    /// Reads a reply of at most `most_bytes`. One that `falls_short` is given only if no other
    /// node does better. A read waits out a rate limit, as it may be one of many that belong together.
    pub async fn fetch<T>(
        &self,
        request: RequestBuilder,
        most_bytes: usize,
        parse: fn(&[u8]) -> Result<T, String>,
        falls_short: fn(&T) -> Option<Cause>,
    ) -> Result<Fetched<T>, Error> {
        let progress = &Progress::default();
        let read = |node, response| async move {
            let body = Node::read_with(&node, progress, response, most_bytes).await?;
            let reply = parse(&body).map_err(Error::BadReply)?;
            match falls_short(&reply) {
                Some(cause) => Err(Miss::Short((reply, node), cause)),
                None => Ok(reply),
            }
        };
        let (mut request, mut backoff) = (built(request)?, Backoff::new(LONGEST_LIMITED_PAUSE));
        let (wait, began) = (take_wait(&mut request), Instant::now());
        loop {
            let fetched = self.exchange(&request, (wait, progress), read, None).await;
            let code = fetched.as_ref().err().and_then(Error::code);
            let may_wait = request.method() == Method::GET && began.elapsed() < self.limit_patience;
            if !may_wait || code != Some(ErrorCode::RateLimited) {
                return fetched;
            }
            backoff.wait().await;
        }
    }

    /// The same for an order to a wallet. Every try is noted in `holders`.
    pub async fn order<T>(
        &self,
        request: RequestBuilder,
        parse: fn(&[u8]) -> Result<T, String>,
        holders: &Holders,
    ) -> Result<Fetched<T>, Error> {
        let progress = &Progress::default();
        let read = |node, response| async move {
            let body = Node::read_with(&node, progress, response, sizes::PAYMENTS).await?;
            Ok(parse(&body).map_err(Error::BadReply)?)
        };
        let mut request = built(request)?;
        let times = (take_wait(&mut request), progress);
        let fetched = self.exchange(&request, times, read, Some(holders)).await;
        fetched.map_err(|it| holders.for_all_tries(it))
    }

    /// Sends one copy to one node. Of two, the slower could undo a later order.
    pub async fn fetch_once<T>(
        &self,
        request: RequestBuilder,
        parse: fn(&[u8]) -> Result<T, String>,
        given: Instant,
    ) -> Result<T, Error> {
        let request = built(request)?;
        let reply = self.send_once(&*self.first().await, &request, Some(given)).await?;
        parse(&reply).map_err(Error::BadReply)
    }

    /// The same, but the next node is asked after a node's own refusal, which shows that copy to be over.
    pub async fn fetch_one_at_a_time<T>(
        &self,
        request: RequestBuilder,
        parse: fn(&[u8]) -> Result<T, String>,
    ) -> Result<T, Error> {
        let request = built(request)?;
        let first = self.first().await;
        let mut outcome = self.send_once(&first, &request, None).await;
        for next in
            self.endpoints.all().into_iter().filter(|it| *it != first && self.only.is_none())
        {
            let cause = match &outcome {
                Err(it) if it.code().is_some() && cause_of(it) < Cause::Request => cause_of(it),
                _ => break,
            };
            match self.send_once(&next, &request, None).await {
                Err(it) if it.code().is_some() && cause_of(&it) <= cause => {}
                better => outcome = better,
            }
        }
        parse(&outcome?).map_err(Error::BadReply)
    }

    async fn send_once(
        &self,
        to: &Endpoint,
        request: &Request,
        given: Option<Instant>,
    ) -> Result<Bytes, Error> {
        let node = Node(to.on_new_connection());
        let asking = async {
            let dated = node.dated(request, given).await?;
            node.read(node.send(dated.as_ref().unwrap_or(request)).await?, sizes::PLAIN).await
        };
        self.until(Instant::now() + REPLY_TIMEOUT, asking).await
    }

    pub async fn open_socket(&self, request: RequestBuilder) -> Result<Socket, Error> {
        let accept = |node, response: Response| async move {
            let accepted = websocket::accept(response, READ_BUFFER_BYTES).await;
            Ok(accepted.map_err(|error| Node::broken(&node, error.into()))?)
        };
        let (request, times) =
            (built(websocket::request(request))?, (Duration::ZERO, &Progress::default()));
        Ok(self.exchange(&request, times, accept, None).await?.reply)
    }

    /// `read` takes a successful response.
    async fn exchange<T, F: Future<Output = Result<T, Miss<T>>>>(
        &self,
        request: &Request,
        times: (Duration, &Progress),
        read: impl Fn(Node, Response) -> F,
        holders: Option<&Holders>,
    ) -> Result<Fetched<T>, Error> {
        let (read, open) = (&read, &AtomicUsize::new(0));
        let attempt = |endpoint| async move {
            let node = Node(endpoint);
            open.fetch_add(1, Relaxed);
            let response = match holders {
                Some(holders) => self.send_noted(&node, request, holders).await?,
                None => node.send(request).await?,
            };
            let reply = read(node.clone(), response).await;
            if !matches!(reply, Err(Miss::Failed(_))) {
                open.fetch_sub(1, Relaxed);
            }
            Ok((reply?, node))
        };
        let answer = match &self.only {
            Some(only) => only.ask_alone(times, attempt, Miss::<T>::cause).await,
            None => self.endpoints.ask_with_progress(times, attempt, Miss::<T>::cause).await,
        };
        match answer {
            Some(Ok((reply, from)) | Err(Miss::Short((reply, from), _))) => {
                Ok(Fetched { reply, has_open_copy: open.load(Relaxed) > 0, from })
            }
            Some(Err(Miss::Failed(error))) => Err(error),
            None => Err(Node(self.first().await).unreachable("it took too long".into())),
        }
    }

    async fn send_noted(
        &self,
        node: &Node,
        request: &Request,
        holders: &Holders,
    ) -> Result<Response, Error> {
        let (server, dated) = (node.0.to_string(), node.dated(request, holders.given()).await?);
        holders.note_try(server.clone());
        let response = node.ask(dated.as_ref().unwrap_or(request)).await;
        if response.as_ref().is_err_and(reqwest::Error::is_connect) {
            holders.note_over(&server);
        }
        let response = node.if_successful(response).await;
        if let Some(code) = response.as_ref().err().and_then(Error::code) {
            holders.note_refusal(&server, code);
        }
        response
    }
}

impl Node {
    /// An operator's order, with what this node's own clock read when it was `given`. So it cannot
    /// undo a later one, however long it or this question is held up. None if the node answers
    /// with no time, as nothing may keep an operator from closing.
    async fn dated(
        &self,
        order: &Request,
        given: Option<Instant>,
    ) -> Result<Option<Request>, Error> {
        let (Some(given), Some(mut order)) = (given, order.try_clone()) else { return Ok(None) };
        let url = order.url().join("/v1/clock").expect("it is a path");
        let (mut question, asked) = (Request::new(Method::GET, url), Instant::now());
        question.headers_mut().clone_from(order.headers());
        question.headers_mut().remove(CONTENT_TYPE);
        let response = self.ask(&question).await.map_err(|error| self.broken(error.into()))?;
        let age = given.elapsed().saturating_sub(asked.elapsed().min(USUAL_TRIP));
        let reply = self.read(response, sizes::PLAIN).await?;
        let Ok(Clock { now_ms, node }) = serde_json::from_slice(&reply) else { return Ok(None) };
        let Ok(node) = HeaderValue::try_from(node) else { return Ok(None) };
        let given_ms = now_ms.saturating_sub(age.as_millis() as u64);
        order.headers_mut().insert(GIVEN_HEADER, given_ms.into());
        order.headers_mut().insert(CLOCK_HEADER, node);
        Ok(Some(order))
    }

    async fn send(&self, draft: &Request) -> Result<Response, Error> {
        self.if_successful(self.ask(draft).await).await
    }

    async fn ask(&self, draft: &Request) -> reqwest::Result<Response> {
        let url = self.0.url().join(&draft.url().as_str()[ANY_NODE.len()..]);
        let mut request = url.request(&self.0.http(), draft.method().clone());
        if let Some(body) = draft.try_clone().and_then(|mut it| it.body_mut().take()) {
            request = request.body(body);
        }
        self.0.send(request.headers(draft.headers().clone())).await
    }

    async fn if_successful(&self, response: reqwest::Result<Response>) -> Result<Response, Error> {
        let response = response.map_err(|error| self.broken(error.into()))?;
        let status = response.status();
        if status.as_u16() < 300 {
            return Ok(response);
        }
        Err(match serde_json::from_slice(&self.read(response, sizes::PLAIN).await?) {
            Ok(ErrorBody { error }) => error.into(),
            Err(_) if is_a_proxys_failure(status) => self.unreachable(format!("HTTP {status}")),
            Err(error) => Error::BadReply(format!("{status}: {error}")),
        })
    }

    async fn read(&self, response: Response, most_bytes: usize) -> Result<Bytes, Error> {
        self.read_with(&Progress::default(), response, most_bytes).await
    }

    async fn read_with(
        &self,
        progress: &Progress,
        response: Response,
        most_bytes: usize,
    ) -> Result<Bytes, Error> {
        progress.read(response, most_bytes).await.map_err(|error| match error {
            ReadError::TooLong => Error::BadReply(format!("it is over {most_bytes} bytes")),
            ReadError::Broken(error) => self.broken(error),
        })
    }

    fn broken(&self, error: anyhow::Error) -> Error {
        self.unreachable(error.root_cause().to_string())
    }

    fn unreachable(&self, cause: String) -> Error {
        // Waiting cannot mend this one.
        if cause.contains("invalid peer certificate") {
            let advice = match cause.contains("not valid for name") {
                true => "use a host name that it has",
                false => "give the node's CA file",
            };
            return Error::Setup(format!("{}: {cause}; {advice}", self.0));
        }
        if cause.contains("invalid HTTP version") {
            let cause = format!("{cause}, so it may want https");
            return Error::Unreachable { url: self.0.to_string(), cause };
        }
        Error::Unreachable { url: self.0.to_string(), cause }
    }
}

fn built(request: RequestBuilder) -> Result<Request, Error> {
    request.build().map_err(|error| Error::Setup(error.to_string()))
}

/// How long the server may hold the request.
fn take_wait(request: &mut Request) -> Duration {
    request.timeout_mut().take().unwrap_or_default().saturating_sub(REPLY_TIMEOUT)
}

fn is_a_proxys_failure(status: StatusCode) -> bool {
    matches!(status.as_u16(), 408 | 429 | 500..)
}

impl<T> From<Error> for Miss<T> {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl<T> Miss<T> {
    fn cause(&self) -> Cause {
        match self {
            Self::Short(_, cause) => *cause,
            Self::Failed(error) => cause_of(error),
        }
    }
}

fn cause_of(error: &Error) -> Cause {
    match error.code() {
        None => Cause::Connection,
        Some(ErrorCode::Conflict) if matches!(error, Error::Api(it) if it.head.is_some()) => {
            Cause::Elsewhere
        }
        Some(ErrorCode::Pruned) => Cause::Gone,
        Some(ErrorCode::NotHereYet) => Cause::Coming,
        Some(code) if code.http_status() >= 500 => Cause::Server,
        Some(_) => Cause::Request,
    }
}
