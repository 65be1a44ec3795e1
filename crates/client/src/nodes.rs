//! Carries each request to the first of a member's nodes that answers it.

use std::path::Path;

use bytes::Bytes;
use headwater_api::ErrorBody;
pub use headwater_http::failover::REPLY_TIMEOUT;
use headwater_http::failover::{Cause, Failover};
use reqwest::{Method, Request, RequestBuilder, Response, StatusCode, Url};

use crate::Error;

pub struct Nodes {
    all: Vec<Node>,
    failover: Failover,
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
        let all: Vec<_> =
            urls.split(',').map(str::trim).map(node).collect::<anyhow::Result<_>>()?;
        Ok(Self { failover: Failover::new(all.len()), all })
    }

    pub fn are_several(&self) -> bool {
        self.all.len() > 1
    }

    pub fn current_url(&self) -> &str {
        &self.current().url
    }

    fn current(&self) -> &Node {
        &self.all[self.failover.current()]
    }

    /// Starts the next call at another node.
    pub fn move_on(&self) {
        self.failover.prefer(self.failover.current() + 1);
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
        let attempt = async |place: usize| {
            let node = &self.all[place];
            node.exchange(self.readdress(&request, node)?, read).await
        };
        let answer = self.failover.ask(wait, attempt, cause_of).await;
        answer.unwrap_or_else(|| Err(self.current().unreachable("it took too long".into())))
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

fn cause_of(error: &Error) -> Cause {
    match error.code().map(|code| code.http_status()) {
        None => Cause::Connection,
        Some(500..) => Cause::Server,
        Some(_) => Cause::Request,
    }
}
