//! Finding the newest certificate: in kits, in the folders beside them, and at nodes and watchtowers.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use headwater_client::Client;
use headwater_files::{ExitKit, read_json};
use headwater_format::{Certificate, Manifest};
use headwater_guard::supersedes;
use headwater_http::Token;
use headwater_node::read_log;
use headwater_tower::{Best, TowerClient, stored_certificate};
use serde::Deserialize;
use tokio::sync::watch;

const ASK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Contact {
    url: String,
    token_file: PathBuf,
    ca_file: Option<PathBuf>,
}

impl FromStr for Contact {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (url, files) =
            text.split_once(',').ok_or("put a comma and the token file after the URL")?;
        let (token_file, ca_file) =
            files.split_once(',').map_or((files, None), |(token, ca)| (token, Some(ca)));
        Ok(Self {
            url: url.into(),
            token_file: token_file.into(),
            ca_file: ca_file.map(PathBuf::from),
        })
    }
}

enum Service {
    Node(Client),
    Tower(TowerClient),
}

struct Source {
    url: String,
    service: Service,
    /// How often it has raised the best certificate since the exit began.
    raises: Cell<u8>,
    /// The highest that it has shown since then, verified.
    shown: RefCell<Option<Certificate>>,
}

impl Source {
    fn new(Contact { url, token_file, ca_file }: &Contact, is_tower: bool) -> Result<Self> {
        let (token, ca_file) = (Token::read(token_file)?, ca_file.as_deref());
        let service = match is_tower {
            true => Service::Tower(TowerClient::new(url, token.secret(), ca_file)?),
            false => Service::Node(Client::new(url, token.secret(), ca_file)?),
        };
        Ok(Self { url: url.clone(), service, raises: Cell::new(0), shown: RefCell::default() })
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
    pub manifest: Manifest,
    sources: Vec<Source>,
    best: watch::Sender<Best>,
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
        let no_kit = "no usable exit kit (nodes and watchtowers keep one as exit-kit.json)";
        let (mut kits, mut troubles) = (Vec::new(), Vec::new());
        for path in paths {
            match ExitKit::read(path) {
                Ok(kit) => kits.push((kit, path)),
                // A mistyped name is soon mended, and a close is for good.
                Err(error) if !path.exists() => return Err(error.context(no_kit)),
                Err(error) => {
                    troubles.push(format!("a kit is damaged, and is left out: {error:#}"))
                }
            }
        }
        let manifest = kits.first().map(|(kit, _)| kit.manifest.clone());
        let Some(manifest) = manifest.or_else(|| paths.iter().find_map(|it| manifest_of(it)))
        else {
            bail!("{no_kit}: {}", troubles.join("; "));
        };
        let search = Self { manifest, sources, best: watch::Sender::new(None) };
        for (kit, path) in kits {
            ensure!(kit.manifest == search.manifest, "{} is a kit of another head", path.display());
            if let Err(error) = search.consider(kit.certificate) {
                troubles.push(format!("{}: {error}", path.display()));
            }
        }
        troubles.extend(paths.iter().filter_map(|kit| search.read_beside(kit)));
        ensure!(search.best.borrow().is_some(), "{no_kit}: {}", troubles.join("; "));
        Ok((search, troubles))
    }

    pub fn best(&self) -> Arc<Certificate> {
        self.best.borrow().clone().expect("a search starts with one")
    }

    pub fn subscribe(&self) -> watch::Receiver<Best> {
        self.best.subscribe()
    }

    pub fn source_count(&self) -> usize {
        self.sources.len()
    }

    /// Returns whether it is the new best.
    fn consider(&self, certificate: Certificate) -> Result<bool> {
        let is_higher = supersedes(&certificate, self.best.borrow().as_deref(), &self.manifest)?;
        if is_higher {
            self.best.send_replace(Some(Arc::new(certificate)));
        }
        Ok(is_higher)
    }

    /// A kit lags the node or watchtower in whose folder it lies. Returns what went wrong.
    fn read_beside(&self, kit: &Path) -> Option<String> {
        let consider = |found: Option<_>| found.map_or(Ok(false), |it| self.consider(it));
        let read = || -> Result<()> {
            let kit = kit.canonicalize()?;
            let folder = kit.parent().context("it is in no folder")?;
            let of_tower = stored_certificate(folder, &self.manifest).and_then(consider);
            let log = read_log(folder, &self.manifest)?;
            consider(log.best.map(Arc::unwrap_or_clone))?;
            ensure!(
                !log.is_damaged && log.repairs.is_empty(),
                "its log is damaged, or was cut short: {}",
                log.repairs.join("; ")
            );
            of_tower.map(drop)
        };
        // A kit may come through a pipe.
        let error = kit.is_file().then(read)?.err()?;
        let kit = kit.display();
        Some(format!(
            "the folder of {kit} may have a newer certificate, but some of it cannot be used: {error:#}"
        ))
    }

    /// Asks every source at once, and returns what went wrong.
    pub async fn ask(&self) -> Vec<String> {
        let ask = async |source: &Source| {
            let error = source.best().await.and_then(|best| self.consider(best)).err()?;
            Some(format!("could not use {}: {error:#}", source.url))
        };
        join_all(self.sources.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// The number of the highest certificate that was seen, even if it got no turn.
    pub fn highest_seen(&self) -> u64 {
        let shown = self.sources.iter().filter_map(|it| Some(it.shown.borrow().as_ref()?.number()));
        shown.fold(self.best().number(), u64::max)
    }

    /// A certificate that turns up during the window still counts. But each costs a contest, and a
    /// liar can show them one by one. So a source has one turn at any time, and one more in the
    /// window's second half. One that gains `member` more than the fee needs no turn.
    pub async fn keep_asking(
        &self,
        member: usize,
        block_ms: u64,
        is_second_half: &Cell<bool>,
    ) -> ! {
        let payout = |certificate: &Certificate| certificate.header.member_totals[member];
        let ask = async |source: &Source| {
            if let Ok(new) = source.best().await {
                let mut shown = source.shown.borrow_mut();
                if supersedes(&new, shown.as_ref(), &self.manifest) == Ok(true) {
                    *shown = Some(new);
                }
            }
            // What it showed stays, though it may be gone by its turn.
            let Some(shown) = source.shown.borrow().clone() else { return };
            let has_turn = source.raises.get() <= u8::from(is_second_half.get());
            let gain = payout(&shown).saturating_sub(payout(&self.best()));
            if gain > self.manifest.terms.dispute_fee {
                let _ = self.consider(shown);
            } else if has_turn && self.consider(shown).unwrap_or(false) {
                source.raises.update(|raises| raises + 1);
            }
        };
        loop {
            tokio::time::sleep(Duration::from_millis(block_ms)).await;
            join_all(self.sources.iter().map(ask)).await;
        }
    }
}

/// Of a kit whose certificate is damaged. Its folder may well have a sound one.
fn manifest_of(kit: &Path) -> Option<Manifest> {
    #[derive(Deserialize)]
    struct Part {
        manifest: Manifest,
    }
    let Part { manifest } = kit.is_file().then(|| read_json(kit))?.ok()?;
    manifest.check().is_ok().then_some(manifest)
}
