//! Carries each request to the first of a member's nodes that answers it.
//!
//! Every request is safe to repeat. So a node that is slow to answer is left for the next, and only
//! if all are slow does the patience grow.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use headwater_api::ErrorBody;
use reqwest::{Method, Request, RequestBuilder, Response, StatusCode, Url};
use tokio::time::{Instant, timeout};

use crate::Error;

/// On top of any wait that the request asks for.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// What each of several nodes gets in its place at first. It doubles with each round.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);

pub struct Nodes {
    all: Vec<Node>,
    current: AtomicUsize,
}

struct Node {
    http: reqwest::Client,
    /// With no slash at its end.
    url: String,
}

impl Nodes {
    pub fn new(urls: &str, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        let node = |url: &str| {
            let http = headwater_http::client_builder(url, ca_file)?.build()?;
            Ok(Node { http, url: Url::parse(url)?.as_str().trim_end_matches('/').into() })
        };
        let all = urls.split(',').map(str::trim).map(node).collect::<anyhow::Result<_>>()?;
        Ok(Self { all, current: AtomicUsize::new(0) })
    }

    pub fn are_several(&self) -> bool {
        self.all.len() > 1
    }

    pub fn current_url(&self) -> &str {
        &self.all[self.current.load(Relaxed)].url
    }

    /// Starts the next call at another node.
    pub fn move_on(&self) {
        self.current.store((self.current.load(Relaxed) + 1) % self.all.len(), Relaxed);
    }

    /// Addressed to the first node. Its time-out, if any, is [`REPLY_TIMEOUT`] and its wait.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.all[0].http.request(method, format!("{}{path}", self.all[0].url))
    }

    pub async fn fetch(&self, request: RequestBuilder) -> Result<Bytes, Error> {
        self.exchange(request, Response::bytes).await
    }

    /// `read` takes a successful response.
    pub async fn exchange<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        request: RequestBuilder,
        read: impl Fn(Response) -> F + Copy,
    ) -> Result<T, Error> {
        let mut request = request.build().map_err(|error| Error::Setup(error.to_string()))?;
        let wait = request.timeout_mut().take().unwrap_or_default().saturating_sub(REPLY_TIMEOUT);
        let (first, count) = (self.current.load(Relaxed), self.all.len());
        let deadline = Instant::now() + wait + REPLY_TIMEOUT;
        let mut patience = if self.are_several() { FIRST_PATIENCE } else { REPLY_TIMEOUT };
        let mut order: Vec<_> = (first..first + count).map(|index| index % count).collect();
        let mut failure = None;
        loop {
            let mut slow = Vec::new();
            for &index in &order {
                let node = &self.all[index];
                let attempt = node.exchange(self.readdress(&request, node)?, read);
                match timeout(wait + patience, attempt).await {
                    Err(_) => slow.push(index),
                    // A node's own word says more than a broken connection.
                    Ok(Err(error)) if is_the_nodes_fault(&error) => {
                        failure = failure.filter(|it: &Error| it.code().is_some()).or(Some(error));
                    }
                    Ok(result) => {
                        if index != first {
                            self.current.store(index, Relaxed);
                        }
                        return result;
                    }
                }
            }
            if slow.is_empty() || Instant::now() >= deadline {
                let silence = || self.all[first].unreachable("it took too long".into());
                return Err(failure.unwrap_or_else(silence));
            }
            order.sort_by_key(|index| slow.contains(index));
            patience *= 2;
        }
    }

    fn readdress(&self, request: &Request, node: &Node) -> Result<Request, Error> {
        let mut request = request.try_clone().expect("no body is a stream");
        let url = request.url().as_str().replacen(&self.all[0].url, &node.url, 1);
        *request.url_mut() = url.parse().map_err(|_| Error::Setup(format!("{url} is no URL")))?;
        Ok(request)
    }
}

impl Node {
    async fn exchange<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        request: Request,
        read: impl Fn(Response) -> F,
    ) -> Result<T, Error> {
        let broken = |error: reqwest::Error| {
            self.unreachable(anyhow::Error::from(error).root_cause().to_string())
        };
        let response = self.http.execute(request).await.map_err(broken)?;
        let status = response.status();
        if status.as_u16() < 300 {
            return read(response).await.map_err(broken);
        }
        Err(match serde_json::from_slice(&response.bytes().await.map_err(broken)?) {
            Ok(ErrorBody { error }) => error.into(),
            Err(_) if is_a_proxys_failure(status) => self.unreachable(format!("HTTP {status}")),
            Err(error) => Error::BadReply(format!("{status}: {error}")),
        })
    }

    fn unreachable(&self, cause: String) -> Error {
        // Waiting cannot mend this one.
        if cause.contains("invalid peer certificate") {
            let advice = match cause.contains("not valid for name") {
                true => "use a host name that it has",
                false => "give the node's CA file",
            };
            return Error::Setup(format!("{}: {cause}; {advice}", self.url));
        }
        if cause.contains("invalid HTTP version") {
            let cause = format!("{cause}, so it may want https");
            return Error::Unreachable { url: self.url.clone(), cause };
        }
        Error::Unreachable { url: self.url.clone(), cause }
    }
}

fn is_a_proxys_failure(status: StatusCode) -> bool {
    matches!(status.as_u16(), 408 | 429 | 500..)
}

/// Whether another node might do better.
fn is_the_nodes_fault(error: &Error) -> bool {
    error.code().is_none_or(|code| code.http_status() >= 500)
}
