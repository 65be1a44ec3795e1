//! A node's one TOML file. `docs/configuration.md` describes every field.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use headwater_files::{Settings, read_key, read_manifest};
use headwater_format::{Manifest, PublicKey, SecretKey};
use headwater_head::NodeKeys;
use headwater_http::{ServerConfig, ServiceUrl};
use serde::Deserialize;
use serde_with::{OneOrMany, Same, serde_as};

use crate::GroupConfig;
use crate::history::HistoryConfig;
use crate::link::MAX_ADDRESSES;

const MAX_NAME_CHARS: usize = 64;
const MAX_CORES: usize = 256;
const MAX_DEFAULT_CORES: usize = 8;
const HISTORY_MIB: std::ops::RangeInclusive<u64> = 16..=1 << 30;

#[serde_as]
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where all this was read.
    #[serde(skip)]
    pub(crate) file: PathBuf,
    pub manifest: PathBuf,
    pub head_key: PathBuf,
    pub fuel_key: PathBuf,
    /// The keys that an amendment gives this member.
    pub next_head_key: Option<PathBuf>,
    pub next_fuel_key: Option<PathBuf>,
    pub data: PathBuf,
    /// The main ledger's URL, or a list of several.
    #[serde_as(as = "OneOrMany<Same>")]
    pub ledger: Vec<ServiceUrl>,
    pub ledger_ca_file: Option<PathBuf>,
    /// For links from peers.
    pub listen: SocketAddr,
    #[serde(default = "default_cores")]
    pub cores: usize,
    pub history_mib: Option<u64>,
    #[serde(default)]
    pub history: HistoryConfig,
    /// A `host:port`, or a list of them, by the member's number in `manifest` or its funds key.
    #[serde_as(as = "BTreeMap<Same, OneOrMany<Same>>")]
    pub peers: BTreeMap<String, Vec<String>>,
    /// The firms' names, likewise.
    #[serde(default)]
    pub names: BTreeMap<String, String>,
    pub api: ServerConfig,
    pub group: Option<GroupConfig>,
    pub tower: Option<TowerConfig>,
    pub testing: Option<Testing>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TowerConfig {
    pub url: ServiceUrl,
    pub token_file: PathBuf,
    pub ca_file: Option<PathBuf>,
    /// The table as the last reload took it. Clones share it.
    #[serde(skip)]
    pub(crate) reloaded: Arc<Mutex<Option<TowerConfig>>>,
}

/// With this table, writes stay in memory until synced, so that a kill acts as a power cut.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Testing {
    /// Holds the milliseconds to add to each sync. Read again and again.
    pub sync_delay_file: Option<PathBuf>,
    /// Has peers pass this member's lane on, however light it is.
    #[serde(default)]
    pub always_relay: bool,
}

fn default_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_DEFAULT_CORES)
}

/// A configuration, and the files that it names, checked against each other.
pub struct Setup {
    pub config: Config,
    pub manifest: Manifest,
    /// The edition in which the head key came, and the member's place there.
    pub seat: Manifest,
    pub member: usize,
    pub head_key: SecretKey,
    pub fuel_key: SecretKey,
    pub next_keys: Option<NodeKeys>,
    pub directory: Directory,
    pub settings: Settings,
}

/// By funds key, as an amendment may give members other numbers.
pub struct Directory {
    pub addresses: BTreeMap<PublicKey, Vec<String>>,
    pub names: BTreeMap<PublicKey, String>,
}

impl Setup {
    pub fn load(path: &Path) -> Result<Self> {
        let (config, settings) = Config::read(path)?;
        Self::check(config, settings).with_context(|| path.display().to_string())
    }

    fn check(config: Config, settings: Settings) -> Result<Self> {
        ensure!((1..=MAX_CORES).contains(&config.cores), "`cores` must be from 1 to {MAX_CORES}");
        ensure!(
            config.history_mib.is_none_or(|mib| HISTORY_MIB.contains(&mib)),
            "`history_mib` must be from {} to {}",
            HISTORY_MIB.start(),
            HISTORY_MIB.end()
        );
        config.history.check(&config.data)?;
        config.group.iter().try_for_each(GroupConfig::check)?;
        let manifest = read_manifest(&config.manifest).context("`manifest`")?;
        let head_key = read_key(&config.head_key).context("`head_key`")?;
        let fuel_key = read_key(&config.fuel_key).context("`fuel_key`")?;
        let seat = manifest.first_with(&head_key.public()).unwrap_or_else(|| manifest.clone());
        let member = member_of(&seat, &head_key, &fuel_key)?;
        let next = |path: &Option<PathBuf>| path.as_deref().map(read_key).transpose();
        let fuel = next(&config.next_fuel_key).context("`next_fuel_key`")?;
        let head = next(&config.next_head_key).context("`next_head_key`")?;
        ensure!(head.is_some() || fuel.is_none(), "`next_fuel_key` needs a `next_head_key`");
        let next_keys = head.map(|head| NodeKeys { head, fuel: fuel.unwrap_or(fuel_key.clone()) });
        let addresses = config.peers.iter().map(|(member, addresses)| {
            let peer = check_addresses(addresses).and_then(|()| funds_key(member, &manifest));
            Ok((peer.with_context(|| format!("`peers.{member}`"))?, addresses.clone()))
        });
        let names = config.names.iter().map(|(member, name)| {
            let named = check_name(name).and_then(|()| funds_key(member, &manifest));
            Ok((named.with_context(|| format!("`names.{member}`"))?, name.clone()))
        });
        let directory = Directory {
            addresses: addresses.collect::<Result<_>>()?,
            names: names.collect::<Result<_>>()?,
        };
        Ok(Self {
            config,
            manifest,
            seat,
            member,
            head_key,
            fuel_key,
            next_keys,
            directory,
            settings,
        })
    }
}

impl Config {
    /// Reads none of the files that it names.
    pub(crate) fn read(path: &Path) -> Result<(Self, Settings)> {
        let (mut config, settings): (Self, _) = Settings::read(path)?;
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok((Self { file: path.into(), ..config }, settings))
    }

    /// Empty for a lone node.
    pub(crate) fn node_name(&self) -> String {
        self.group.as_ref().map(|it| it.name.clone()).unwrap_or_default()
    }

    fn resolve_paths(&mut self, folder: &Path) {
        let mut paths =
            vec![&mut self.manifest, &mut self.head_key, &mut self.fuel_key, &mut self.data];
        paths.extend(&mut self.ledger_ca_file);
        paths.extend(self.next_head_key.iter_mut().chain(&mut self.next_fuel_key));
        if let Some(tower) = &mut self.tower {
            paths.push(&mut tower.token_file);
            paths.extend(&mut tower.ca_file);
        }
        paths.extend(self.testing.as_mut().and_then(|testing| testing.sync_delay_file.as_mut()));
        paths.into_iter().for_each(|path| *path = folder.join(&path));
        self.api.resolve_paths(folder);
        self.history.resolve_paths(folder);
    }
}

/// The number of the member that holds these keys.
pub fn member_of(manifest: &Manifest, head_key: &SecretKey, fuel_key: &SecretKey) -> Result<usize> {
    let head = head_key.public();
    let member = manifest.member_of(&head).with_context(|| {
        format!("`head_key`: no member in the manifest has the head key {head}")
    })?;
    let listed = manifest.members[member].keys.fuel;
    ensure!(
        listed == fuel_key.public(),
        "`fuel_key`: the manifest gives member {member} another fuel key, {listed}"
    );
    Ok(member)
}

/// Names come from other firms' cards, and go into terminals, pages and metrics' labels.
pub fn check_name(name: &str) -> Result<()> {
    // Escaping changes only what is unprintable, and quotes.
    let is_plain = name.replace('\'', "").escape_debug().eq(name.chars().filter(|&c| c != '\''));
    ensure!(
        (1..=MAX_NAME_CHARS).contains(&name.chars().count()) && is_plain,
        "a name has 1 to {MAX_NAME_CHARS} printable characters, and no double quote or backslash"
    );
    Ok(())
}

/// Of the member with this number or key.
fn funds_key(member: &str, manifest: &Manifest) -> Result<PublicKey> {
    let numbered = member.parse().ok().and_then(|it: usize| manifest.members.get(it));
    let last = manifest.members.len() - 1;
    let key = numbered.map(|card| card.keys.funds).or(member.parse().ok());
    key.with_context(|| {
        format!("members are numbered from 0 to {last}, or named by their funds keys")
    })
}

fn check_addresses(addresses: &[String]) -> Result<()> {
    ensure!(addresses.len() <= MAX_ADDRESSES, "list at most {MAX_ADDRESSES} addresses");
    addresses.iter().try_for_each(|address| check_peer_address(address).map(drop))
}

/// Returns the port.
pub fn check_peer_address(address: &str) -> Result<u16> {
    let is_host = |host: &str| {
        !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_:[]%".contains(c))
    };
    let port = address.rsplit_once(':').filter(|(host, _)| is_host(host));
    let port = port.and_then(|(_, port)| port.parse().ok()).filter(|&port| port != 0);
    port.with_context(|| format!("{address:?} is not a host and port like node.example.com:7401"))
}
