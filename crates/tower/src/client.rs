//! How a member talks to its watchtower.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail};
use futures_util::{SinkExt, StreamExt};
use headwater_format::{Certificate, decode, encode};
use headwater_http::websocket::{self, Message, Socket};
use headwater_http::{AddressOrder, ReadError, read_reply};
use headwater_marks::{Contact, Reply};
use reqwest::{RequestBuilder, Response, StatusCode};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{CERTIFICATE_PATH, CONTACT_PATH, MAX_MEMORY_BYTES};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Cheap to clone. Each call is one attempt.
#[derive(Clone)]
pub struct TowerClient {
    http: reqwest::Client,
    addresses: AddressOrder,
    url: String,
    token: String,
}

impl TowerClient {
    /// For an `https` URL, `ca_file` is trusted instead of the system's authorities.
    pub fn new(url: &str, token: &str, ca_file: Option<&Path>) -> Result<Self> {
        Self::at(AddressOrder::default(), url, token, ca_file)
    }

    /// For a caller that makes a client for each attempt, and keeps `addresses` between them.
    pub fn at(
        addresses: AddressOrder,
        url: &str,
        token: &str,
        ca_file: Option<&Path>,
    ) -> Result<Self> {
        let builder = headwater_http::client_builder(url, ca_file)?.dns_resolver(addresses.clone());
        let http = builder.timeout(REPLY_TIMEOUT).build()?;
        Ok(Self {
            http,
            addresses,
            url: url.trim_end_matches('/').into(),
            token: token.trim().into(),
        })
    }

    /// The watchtower's highest certificate. The caller must verify it.
    pub async fn best(&self) -> Result<Option<Certificate>> {
        let response = self.send(self.get(CERTIFICATE_PATH)).await?;
        if response.status() == StatusCode::NO_CONTENT {
            return Ok(None);
        }
        let best = decode(&self.read(response).await?).map(Some);
        best.with_context(|| format!("{} is not a watchtower of this version", self.url))
    }

    pub async fn connect(&self) -> Result<Connection> {
        let connecting = async {
            let response = self.exchange(websocket::request(self.get(CONTACT_PATH))).await?;
            websocket::accept(response, MAX_MEMORY_BYTES).await.map_err(|error| self.silent(error))
        };
        Ok(Connection { socket: self.addresses.try_first(connecting).await?, reply_by: None })
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response> {
        self.addresses.try_first(self.exchange(request)).await
    }

    async fn exchange(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.send().await.map_err(|error| self.silent(error))?;
        match (response.status(), &self.url) {
            (StatusCode::NOT_FOUND, url) => {
                bail!("{url} is not a watchtower of this version: check the URL, or upgrade it")
            }
            (status, _) if status.is_success() || status.is_informational() => Ok(response),
            (status, url) => {
                let text = self.read(response).await?;
                bail!("the watchtower at {url} said {status}: {}", String::from_utf8_lossy(&text))
            }
        }
    }

    async fn read(&self, response: Response) -> Result<Vec<u8>> {
        match read_reply(response, MAX_MEMORY_BYTES).await {
            Ok(reply) => Ok(reply.into()),
            Err(ReadError::TooLong) => bail!("{} is not a watchtower", self.url),
            Err(ReadError::Broken(error)) => Err(self.silent(error)),
        }
    }

    fn silent(&self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        let cause = error.into().root_cause().to_string();
        anyhow::anyhow!("no answer from the watchtower at {} ({cause})", self.url)
    }
}

/// Contacts need not wait for replies, and one reply may answer several. Any error ends it.
pub struct Connection {
    socket: Socket,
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
                return decode(&bytes).context("it is not a watchtower of this version");
            }
        }
    }
}
