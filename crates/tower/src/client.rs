//! How a member talks to its watchtower.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use headwater_format::{Certificate, decode, encode};
use reqwest::{Method, StatusCode};

use crate::{CERTIFICATE_PATH, MAX_CERTIFICATE_BYTES};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Cheap to clone; clones share connections. Each call is one attempt.
#[derive(Clone)]
pub struct TowerClient {
    http: reqwest::Client,
    url: String,
    token: String,
}

impl TowerClient {
    /// For an `https` URL, `ca_file` is trusted instead of the system's authorities.
    pub fn new(url: &str, token: &str, ca_file: Option<&Path>) -> Result<Self> {
        let http = headwater_http::client_builder(url, ca_file)?.timeout(REPLY_TIMEOUT).build()?;
        Ok(Self { http, url: url.trim_end_matches('/').into(), token: token.trim().into() })
    }

    /// Returns once this certificate, or a higher one, is on the disk of a watchtower that could
    /// enforce it.
    pub async fn store(&self, certificate: &Certificate) -> Result<()> {
        let reply = self.call(Method::PUT, encode(certificate)).await?;
        ensure!(reply.is_none(), "{} is not a watchtower", self.url);
        Ok(())
    }

    /// The watchtower's highest certificate. The caller must verify it.
    pub async fn best(&self) -> Result<Option<Certificate>> {
        let reply = self.call(Method::GET, Vec::new()).await?;
        let best = reply.map(|bytes| decode(&bytes)).transpose();
        best.with_context(|| format!("{} is not a watchtower of this version", self.url))
    }

    async fn call(&self, method: Method, body: Vec<u8>) -> Result<Option<Vec<u8>>> {
        let url = &self.url;
        let silent = |error: reqwest::Error| {
            let cause = anyhow::Error::from(error).root_cause().to_string();
            anyhow::anyhow!("no answer from the watchtower at {url} ({cause})")
        };
        let request = self.http.request(method, format!("{url}{CERTIFICATE_PATH}"));
        let mut response =
            request.bearer_auth(&self.token).body(body).send().await.map_err(silent)?;
        let mut reply = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(silent)? {
            reply.extend_from_slice(&chunk);
            ensure!(reply.len() <= MAX_CERTIFICATE_BYTES, "{url} is not a watchtower");
        }
        match response.status() {
            StatusCode::NO_CONTENT => Ok(None),
            StatusCode::OK => Ok(Some(reply)),
            status => {
                bail!("the watchtower at {url} said {status}: {}", String::from_utf8_lossy(&reply))
            }
        }
    }
}
