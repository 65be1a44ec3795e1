//! Finding the newest certificate: in files, and at nodes and watchtowers.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use headwater_client::Client;
use headwater_format::{Certificate, Manifest, pace_ms};
use headwater_http::{ServiceUrl, Token};
use headwater_tower::{Best, Exit, Forecast, KnownManifest, TowerClient, Verified};
use tokio::sync::watch;

use super::files::Found;

const ASK_TIMEOUT: Duration = Duration::from_secs(5);

/// A URL, a token file and perhaps a CA file, with commas between them.
#[derive(Clone)]
pub struct Contact(String);

impl From<String> for Contact {
    /// It takes any text, as a refusal here would quote the URL's password.
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl Contact {
    fn parts(&self) -> Result<(ServiceUrl, &Path, Option<&Path>)> {
        let mut parts = self.0.splitn(3, ',');
        let url = parts.next().map(ServiceUrl::from).filter(ServiceUrl::is_valid);
        let url =
            url.context("begin with a URL like http://127.0.0.1:7400, with no comma in it")?;
        let token_file = parts.next().context("put a comma and the token file after the URL")?;
        Ok((url, Path::new(token_file), parts.next().map(Path::new)))
    }
}

enum Service {
    Node(Client),
    Tower(TowerClient),
}

struct Source {
    url: ServiceUrl,
    service: Service,
}

impl Source {
    fn new(contact: &Contact, is_tower: bool) -> Result<Self> {
        let (url, token_file, ca_file) = contact.parts()?;
        let token = Token::read(token_file)?;
        let service = match is_tower {
            true => Service::Tower(TowerClient::new(&url, token.secret(), ca_file)?),
            false => Service::Node(Client::new(&url, token.secret(), ca_file)?),
        };
        Ok(Self { url, service })
    }

    async fn best(&self) -> Result<Certificate> {
        let ask = async {
            match &self.service {
                Service::Node(node) => Ok(node.exit_kit().await?.certificate),
                Service::Tower(tower) => tower.best().await?.context("it has no certificate"),
            }
        };
        tokio::time::timeout(ASK_TIMEOUT, ask).await.context("no answer in time")?
    }
}

/// The highest certificate so far, and whom to ask for a higher one.
pub struct Search {
    /// The latest that a kit claims.
    pub manifest: Manifest,
    sources: Vec<Source>,
    found: Found,
}

impl Search {
    /// Reads all that can be read, and also returns what went wrong.
    pub fn new(
        paths: &[PathBuf],
        nodes: &[Contact],
        towers: &[Contact],
    ) -> Result<(Self, Vec<String>)> {
        let sources = nodes.iter().map(|node| Source::new(node, false));
        let sources = sources.chain(towers.iter().map(|tower| Source::new(tower, true)));
        let sources = sources.collect::<Result<_>>()?;
        let (found, troubles) = Found::in_files(paths)?;
        Ok((Self { manifest: found.claimed.clone(), sources, found }, troubles))
    }

    /// Takes the manifest that the ledger has, before which no certificate of an amended head counts.
    pub fn learn(&self, exit: &Exit) -> Result<Option<String>> {
        let trouble = "a kit is of a manifest that the main ledger does not show: either the \
                       kit is false, or the ledger's URL is behind";
        let is_left = self.found.learn(&exit.manifest().get());
        if let Some(certificate) = exit.certificate_after_stay() {
            self.found.consider(certificate.clone())?;
            return Ok(None);
        }
        anyhow::ensure!(self.found.best.borrow().is_some(), trouble);
        Ok(is_left.then(|| trouble.to_owned()))
    }

    pub fn best(&self) -> Arc<Certificate> {
        self.found.best.borrow().clone().expect("a search starts with one")
    }

    pub fn subscribe(&self) -> watch::Receiver<Best> {
        self.found.best.subscribe()
    }

    pub fn verified(&self) -> watch::Receiver<Verified> {
        self.found.verified.subscribe()
    }

    pub fn has_sources(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Asks every source at once, and returns what went wrong.
    pub async fn ask(&self) -> Vec<String> {
        let ask = async |source: &Source| {
            let error = source.best().await.and_then(|best| self.found.consider(best)).err()?;
            Some(format!("could not use {}: {error:#}", source.url))
        };
        join_all(self.sources.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Asks each source about once a block. The guard decides when a higher certificate is worth a fee.
    pub async fn keep_asking(
        &self,
        known: &KnownManifest,
        mut tip: watch::Receiver<Forecast>,
    ) -> ! {
        let latest = tip.clone();
        let keep_asking = async |source: &Source| {
            loop {
                let pause = Duration::from_millis(pace_ms(latest.borrow().block_ms));
                tokio::time::sleep(pause).await;
                // One of an unknown manifest cannot be verified, so a liar could fill memory with them.
                if let Ok(shown) = source.best().await
                    && shown.header.edition() <= known.get().edition()
                {
                    self.found.learn(&known.get());
                    let _ = self.found.consider(shown);
                }
            }
        };
        let follow_blocks = async {
            // A rollback can take the ledger's certificate off it again.
            tip.mark_changed();
            while tip.changed().await.is_ok() {
                self.found.learn(&known.get());
                let _ = self.found.consider(tip.borrow().on_ledger.clone());
            }
        };
        tokio::join!(join_all(self.sources.iter().map(keep_asking)), follow_blocks);
        std::future::pending().await
    }
}
