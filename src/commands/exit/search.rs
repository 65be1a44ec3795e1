//! Finding the newest certificate: in files, and at nodes and watchtowers.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use headwater_client::Client;
use headwater_format::{Certificate, Gain, Manifest};
use headwater_guard::supersedes;
use headwater_http::{ServiceUrl, Token};
use headwater_tower::{Best, Forecast, KnownManifest, TowerClient};
use tokio::sync::watch;

use super::files::Found;
use super::turns::{Turns, weigh};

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
    turns: Cell<Turns>,
    /// The highest that it has shown since the exit began, verified.
    shown: RefCell<Option<Certificate>>,
}

impl Source {
    fn new(contact: &Contact, is_tower: bool) -> Result<Self> {
        let (url, token_file, ca_file) = contact.parts()?;
        let token = Token::read(token_file)?;
        let service = match is_tower {
            true => Service::Tower(TowerClient::new(&url, token.secret(), ca_file)?),
            false => Service::Node(Client::new(&url, token.secret(), ca_file)?),
        };
        Ok(Self { url, service, turns: Cell::default(), shown: RefCell::default() })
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
    pub fn learn(&self, known: &KnownManifest) -> Result<Option<String>> {
        let trouble = "a kit is of a manifest that the main ledger does not show: either the \
                       kit is false, or the ledger's URL is behind";
        let is_left = self.found.learn(&known.get());
        anyhow::ensure!(self.found.best.borrow().is_some(), trouble);
        Ok(is_left.then(|| trouble.to_owned()))
    }

    pub fn best(&self) -> Arc<Certificate> {
        self.found.best.borrow().clone().expect("a search starts with one")
    }

    pub fn subscribe(&self) -> watch::Receiver<Best> {
        self.found.best.subscribe()
    }

    pub fn source_count(&self) -> usize {
        self.sources.len()
    }

    /// Asks every source at once, and returns what went wrong.
    pub async fn ask(&self) -> Vec<String> {
        let ask = async |source: &Source| {
            let error = source.best().await.and_then(|best| self.found.consider(best)).err()?;
            Some(format!("could not use {}: {error:#}", source.url))
        };
        join_all(self.sources.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// The number of the highest certificate that was seen, even if it got no turn.
    pub fn highest_seen(&self) -> u64 {
        let shown = self.sources.iter().filter_map(|it| Some(it.shown.borrow().as_ref()?.number()));
        shown.fold(self.best().number(), u64::max)
    }

    /// A certificate that turns up during the window still counts, in its source's [`Turns`].
    pub async fn keep_asking(
        &self,
        known: &KnownManifest,
        mut tip: watch::Receiver<Forecast>,
    ) -> ! {
        let block_ms = tip.borrow().block_ms;
        let heed = |source: &Source, now: &Forecast| {
            let (member, blocks_left) =
                (now.paid_to.owner, now.blocks_until_paid.saturating_sub(1));
            // What it showed stays, though it may be gone by its turn.
            let Some(shown) = source.shown.borrow().clone() else { return };
            let manifest = known.get();
            let terms = now.terms;
            source.turns.update(|turns| turns.at(blocks_left, now.fuel / terms.dispute_fee.max(1)));
            let best = self.best();
            let beaten = if best.outranks(Some(&now.on_ledger)) { &best } else { &now.on_ledger };
            // It keeps its turn, in case a rollback lowers the ledger's.
            if !shown.outranks(Some(beaten)) {
                return;
            }
            let over = |it: &Certificate| {
                manifest.gain(&member, [&it.header, &shown.header], terms.dispute_fee)
            };
            let gain = match shown.header.last {
                // It settles the head at once, with no contest.
                true => Gain::OverFee,
                false => weigh(over(&best), over(beaten)),
            };
            if let Some(turns) = source.turns.get().take(gain, &terms, blocks_left)
                && self.found.consider(shown).unwrap_or(false)
            {
                source.turns.set(turns);
            }
        };
        let latest = tip.clone();
        let keep_asking = async |source: &Source| {
            loop {
                tokio::time::sleep(Duration::from_millis(block_ms)).await;
                if let Ok(new) = source.best().await {
                    let mut shown = source.shown.borrow_mut();
                    if supersedes(&new, shown.as_ref(), &known.get()) == Ok(true) {
                        *shown = Some(new);
                    }
                }
                heed(source, &latest.borrow());
            }
        };
        // Turns come with the blocks, so that no slow source makes another miss one.
        let follow_blocks = async {
            while tip.changed().await.is_ok() {
                self.found.learn(&known.get());
                self.sources.iter().for_each(|source| heed(source, &latest.borrow()));
            }
        };
        tokio::join!(join_all(self.sources.iter().map(keep_asking)), follow_blocks);
        std::future::pending().await
    }
}
