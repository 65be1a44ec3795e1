//! How a member talks to its watchtower.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use headwater_format::{Certificate, decode, encode};
use headwater_http::failover::Cause;
use headwater_http::websocket::{self, Message, Socket};
use headwater_http::{Endpoint, Endpoints, ReadError, ServiceUrl, read_reply};
use headwater_marks::{Contact, Reply};
use headwater_release::words::Call;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{
    CERTIFICATE_PATH, CONTACT_PATH, GUARDS_STAYS_HEADER, MAX_MEMORY_BYTES, RELEASE_PATH,
    TowerStatus,
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Cheap to clone. Each call tries every address of the watchtower's name.
#[derive(Clone)]
pub struct TowerClient {
    endpoints: Endpoints,
    token: String,
}

impl TowerClient {
    /// For an `https` URL, `ca_file` is trusted instead of the system's authorities.
    pub fn new(url: impl Into<ServiceUrl>, token: &str, ca_file: Option<&Path>) -> Result<Self> {
        Self::at(Endpoints::new(url, ca_file)?, token)
    }

    pub fn at(endpoints: Endpoints, token: &str) -> Result<Self> {
        ensure!(endpoints.urls().len() == 1, "a watchtower has one URL");
        Ok(Self { endpoints, token: token.trim().into() })
    }

    /// The watchtower's highest certificate. The caller must verify it.
    pub async fn best(&self) -> Result<Option<Certificate>> {
        self.ask(|at| async move {
            let response = exchange(&at, self.get(&at, CERTIFICATE_PATH)).await?;
            if response.status() == StatusCode::NO_CONTENT {
                return Ok(None);
            }
            let best = decode(&read(&at, response).await?).map(Some);
            best.with_context(|| format!("{at} is not a watchtower of this version"))
        })
        .await
    }

    pub async fn status(&self) -> Result<TowerStatus> {
        self.ask(|at| async move {
            let response = exchange(&at, self.get(&at, "/v1/status")).await?;
            Ok(serde_json::from_slice(&read(&at, response).await?)?)
        })
        .await
    }

    /// Fails unless the watchtower has the release that the call names.
    pub async fn about_release(&self, call: &Call) -> Result<()> {
        self.ask(|at| async move {
            let request = self.request(&at, Method::POST, RELEASE_PATH).body(encode(call));
            exchange(&at, request).await.map(drop)
        })
        .await
    }

    pub async fn connect(&self) -> Result<Connection> {
        self.ask(|at| async move {
            let response = exchange(&at, websocket::request(self.get(&at, CONTACT_PATH))).await?;
            let predates_stays = !response.headers().contains_key(GUARDS_STAYS_HEADER);
            let socket = websocket::accept(response, MAX_MEMORY_BYTES).await;
            let socket = socket.map_err(|error| silent(&at, error))?;
            Ok(Connection { socket, predates_stays, reply_by: None })
        })
        .await
    }

    async fn ask<T, F>(&self, attempt: impl Fn(Arc<Endpoint>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let asking = self.endpoints.ask(Duration::ZERO, attempt, |_| Cause::Connection);
        let url = self.endpoints.preferred_url();
        asking.await.with_context(|| format!("no answer from the watchtower at {url}"))?
    }

    fn get(&self, at: &Endpoint, path: &str) -> RequestBuilder {
        self.request(at, Method::GET, path)
    }

    fn request(&self, at: &Endpoint, method: Method, path: &str) -> RequestBuilder {
        let request = at.url().join(path).request(&at.http(), method);
        request.bearer_auth(&self.token).timeout(REPLY_TIMEOUT)
    }
}

async fn exchange(at: &Endpoint, request: RequestBuilder) -> Result<Response> {
    let response = at.send(request).await.map_err(|error| silent(at, error))?;
    match response.status() {
        StatusCode::NOT_FOUND => {
            bail!("{at} is not a watchtower of this version: check the URL, or upgrade it")
        }
        status if status.is_success() || status.is_informational() => Ok(response),
        status => {
            let text = read(at, response).await?;
            bail!("the watchtower at {at} said {status}: {}", String::from_utf8_lossy(&text))
        }
    }
}

async fn read(at: &Endpoint, response: Response) -> Result<Vec<u8>> {
    match read_reply(response, MAX_MEMORY_BYTES).await {
        Ok(reply) => Ok(reply.into()),
        Err(ReadError::TooLong) => bail!("{at} is not a watchtower"),
        Err(ReadError::Broken(error)) => Err(silent(at, error)),
    }
}

fn silent(at: &Endpoint, error: impl Into<anyhow::Error>) -> anyhow::Error {
    let cause = error.into().root_cause().to_string();
    anyhow::anyhow!("no answer from the watchtower at {at} ({cause})")
}

/// Contacts need not wait for replies, and one reply may answer several. Any error ends it.
pub struct Connection {
    socket: Socket,
    predates_stays: bool,
    /// Set while a contact has been sent since the last reply.
    reply_by: Option<Instant>,
}

impl Connection {
    pub async fn send(&mut self, contact: &Contact) -> Result<()> {
        self.reply_by.get_or_insert_with(|| Instant::now() + REPLY_TIMEOUT);
        let sent = timeout(REPLY_TIMEOUT, self.socket.send(Message::binary(encode(contact)))).await;
        Ok(sent.context("it has stopped reading")??)
    }

    /// Cancel-safe. The caller must verify the certificate.
    pub async fn reply(&mut self) -> Result<Reply> {
        loop {
            let message = match self.reply_by {
                Some(at) => {
                    timeout_at(at, self.socket.next()).await.context("it does not reply")?
                }
                None => self.socket.next().await,
            };
            if let Message::Binary(bytes) = message.context("it closed the connection")?? {
                self.reply_by = None;
                let reply = decode(&bytes).context("it is not a watchtower of this version")?;
                return Ok(Reply { predates_stays: self.predates_stays, ..reply });
            }
        }
    }
}
