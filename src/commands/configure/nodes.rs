//! The files of a lone node, or of a group's three.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use headwater_format::Manifest;
use headwater_http::TlsFiles;
use headwater_node::GROUP_SIZE;

use super::files::{fill, keep_token, quoted};
use super::places::{Place, Servers};
use super::settings::{Settings, refuse_to_write_anew};
use super::{Args, Site, wallets};
use crate::commands::card::{FinishedCard, read_card};

const TEMPLATE: &str = include_str!("node.template.toml");
const TOKEN_FILES: [&str; 3] = ["read.token", "pay.token", "admin.token"];
const NODE_NAMES: [&str; GROUP_SIZE] = ["a", "b", "c"];
const LOCAL_API: &str = "127.0.0.1:7400";
const GROUP_PORT: u16 = 7404;
pub const CERTIFICATE: &str = "api.pem";

pub struct Nodes {
    /// One for each node, from this member's card.
    pub own: Vec<Place>,
    /// Where a group's nodes reach each other.
    pub inner: Vec<Place>,
    pub api: Servers,
    /// As it was given: one for all nodes, or one for each.
    given_api: Vec<Place>,
    peers: String,
    names: String,
}

impl Nodes {
    pub fn new(args: &Args, manifest: &Manifest, member: usize) -> Result<Self> {
        let (mut addresses, mut names) = (BTreeMap::new(), BTreeMap::new());
        for path in &args.cards {
            let FinishedCard { card, name, addresses: address } = read_card(path)?;
            let listed = manifest.members.iter().position(|listed| listed.keys == card.keys);
            let peer =
                listed.with_context(|| format!("{} is not in the manifest", path.display()))?;
            addresses.insert(peer, address);
            names.extend(name.map(|name| (peer, format!("{peer} = {}\n", quoted(&name)))));
        }
        if let Some(missing) = (0..manifest.members.len()).find(|it| !addresses.contains_key(it)) {
            bail!("member {missing}'s card is missing: give every card, your own too");
        }
        let own: Vec<Place> =
            addresses[&member].iter().map(|it| it.parse()).collect::<Result<_>>()?;
        let peers = addresses.iter().filter(|(peer, _)| **peer != member);
        let peers = Vec::from_iter(peers.map(|(peer, at)| format!("{peer} = {}", one_or_list(at))));

        let given_api =
            if args.api.is_empty() { vec![LOCAL_API.parse()?] } else { args.api.clone() };
        ensure!([1, own.len()].contains(&given_api.len()), "--api: give one, or one for each node");
        let mut api = Vec::new();
        for (given, node) in given_api.iter().cycle().zip(&own) {
            let place = if given.is_unspecified() { given.on_host_of(node) } else { given.clone() };
            api.extend((!api.contains(&place)).then_some(place));
        }
        let is_open = args.api.iter().any(Place::is_unspecified);
        Ok(Self {
            inner: inner_places(&own, &args.group)?,
            own,
            api: Servers::new(api, args.tls || is_open),
            given_api,
            peers: peers.join("\n"),
            names: names.into_values().collect(),
        })
    }

    /// Whether it is a group on several machines.
    pub fn is_spread(&self) -> bool {
        self.own.iter().any(|it| !it.is_loopback() && it.host != self.own[0].host)
    }

    /// `tower` is the `[tower]` table, if there is one.
    pub fn files(&self, site: &Site, tower: Option<&str>) -> Result<Vec<Settings>> {
        let Site { args, .. } = site;
        let example = "# [tower]\n# url = \"https://tower.example.com:7402\"\n\
                       # token_file = \"tower.token\"\n# ca_file = \"tower.pem\"";
        let wallets = wallets::FOLDERS[..args.wallet.len()].iter();
        let wallet_tokens: String = wallets
            .map(|it| format!("  {{ file = \"{it}.token\", scope = \"pay\" }},\n"))
            .collect();
        let tls = self.api.tls_line(r#"tls = { certificate = "api.pem", key = "api.key" }"#);
        let ledger_ca = ca_line(args.ledger_ca_file.as_deref(), &args.folder)?;
        let file = |at: usize| {
            let suffix = match self.inner.is_empty() {
                true => String::new(),
                false => format!("-{}", NODE_NAMES[at]),
            };
            let values: [(_, &str); _] = [
                ("MEMBER", &site.member.to_string()),
                ("FINGERPRINT", &site.manifest.hash().fingerprint()),
                ("DATA", &format!("data{suffix}")),
                ("LEDGER_URL", &quoted(args.ledger.expose_secret())),
                ("LEDGER_CA", &ledger_ca),
                ("LISTEN", &self.own[at].listen_for_card().to_string()),
                ("PEERS", &self.peers),
                ("GROUP", &self.group_table(at, !args.group.is_empty())),
                ("NAMES", &self.names),
                ("API", &self.given_api[at % self.given_api.len()].listen().to_string()),
                ("TLS", &tls),
                ("WALLET_TOKENS", &wallet_tokens),
                ("TOWER", tower.unwrap_or(example)),
            ];
            let path = args.folder.join(format!("node{suffix}.toml"));
            let tokens = TOKEN_FILES.into_iter().chain(["tower.token", "wallet.token"]);
            match tokens.map(|it| args.folder.join(it)).find(|it| it.exists()) {
                Some(token) if !path.exists() => Err(refuse_to_write_anew(&path, &token)),
                _ => site.settings(path, fill(TEMPLATE, &values)?),
            }
        };
        (0..self.own.len()).map(file).collect()
    }

    pub fn keep_certificate(&self, folder: &Path) -> Result<()> {
        if self.api.has_tls {
            let tls =
                TlsFiles { certificate: folder.join(CERTIFICATE), key: folder.join("api.key") };
            tls.create_self_signed(&self.api.hosts())?;
        }
        Ok(())
    }

    fn group_table(&self, at: usize, is_given: bool) -> String {
        let Some(place) = self.inner.get(at) else { return String::new() };
        let name = NODE_NAMES[at];
        let listen = if is_given { place.listen() } else { place.listen_for_card() };
        let listed = NODE_NAMES.iter().zip(&self.inner);
        let listed: String = listed.map(|(name, at)| format!("{name} = \"{at}\"\n")).collect();
        format!(
            "\n# This member is three nodes. Any two of them keep the head saving.\n\
             [group]\nname = \"{name}\"\nlisten = \"{listen}\"\n\n[group.nodes]\n{listed}"
        )
    }
}

/// Makes those that `file` lists, if they are missing.
pub fn keep_tokens(folder: &Path, file: &Settings) -> Result<()> {
    for name in TOKEN_FILES {
        if file.lists_token(name)? {
            keep_token(&folder.join(name))?;
        }
    }
    Ok(())
}

fn inner_places(own: &[Place], given: &[Place]) -> Result<Vec<Place>> {
    if own.len() == 1 {
        ensure!(given.is_empty(), "--group: this member's card has only one address");
        return Ok(Vec::new());
    }
    let inner: Vec<_> = match given {
        [] => own.iter().map(|it| it.with_port(GROUP_PORT)).collect(),
        _ => given.to_vec(),
    };
    let is_free = |(at, place)| !inner[..at].contains(place) && !own.contains(place);
    ensure!(
        inner.len() == GROUP_SIZE && inner.iter().enumerate().all(is_free),
        "--group: give {GROUP_SIZE} addresses that differ from each other and from the card's"
    );
    Ok(inner)
}

/// A file within the folder goes with it to a group's other machines, so its path is relative.
fn ca_line(ca_file: Option<&Path>, folder: &Path) -> Result<String> {
    let Some(path) = ca_file else { return Ok(r#"# ledger_ca_file = "ledger.pem""#.into()) };
    let (path, folder) = (std::path::absolute(path)?, std::path::absolute(folder)?);
    let path = path.strip_prefix(folder).unwrap_or(&path);
    Ok(format!("ledger_ca_file = {}", quoted(&path.to_string_lossy())))
}

fn one_or_list(addresses: &[String]) -> String {
    match addresses {
        [lone] => quoted(lone),
        _ => toml::Value::from(addresses.to_vec()).to_string(),
    }
}
