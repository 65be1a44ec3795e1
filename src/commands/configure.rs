use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_files::{Readers, read_key, read_manifest, write_once};
use headwater_format::Address;
use headwater_guard::{dearer, fuel_plan};
use headwater_http::{ServiceUrl, Token};
use headwater_ledger_net::LedgerClient;
use headwater_node::{GROUP_SIZE, check_peer_address, member_of};
use serde_json::json;

use super::card::{FinishedCard, read_card};
use super::manifest::refuse_reused_keys;
use crate::output::Output;

const TEMPLATE: &str = include_str!("node.template.toml");
const TOKEN_FILES: [&str; 3] = ["read.token", "pay.token", "admin.token"];
const NODE_NAMES: [&str; GROUP_SIZE] = ["a", "b", "c"];
const GROUP_PORT: u16 = 7404;

/// Write a commented node.toml, or one for each node of a group, and the API tokens.
#[derive(clap::Args)]
pub struct Args {
    /// Every member's card, for their addresses.
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// Holds manifest.json, head.key and fuel.key. The new files go there too.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
    /// The main ledger's URL.
    #[arg(long, value_name = "URL", env = "HEADWATER_LEDGER_URL", hide_env_values = true)]
    ledger: ServiceUrl,
    /// Trusted for an https ledger instead of the system's authorities.
    #[arg(long, value_name = "FILE", env = "HEADWATER_LEDGER_CA_FILE")]
    ledger_ca_file: Option<PathBuf>,
    /// Where the client API listens. A group may give one for each node.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400", value_delimiter = ',')]
    api: Vec<SocketAddr>,
    /// Where a group's three nodes reach each other [default: their hosts on the card, port 7404]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    group: Vec<String>,
}

/// What differs between the files of a group's nodes.
struct Node {
    /// Ends the names of its file and its data folder.
    suffix: String,
    listen: SocketAddr,
    api: SocketAddr,
    group_table: String,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let folder = &args.folder;
    let manifest = read_manifest(&folder.join("manifest.json"))?;
    let fuel_key = read_key(&folder.join("fuel.key"))?;
    let member = member_of(&manifest, &read_key(&folder.join("head.key"))?, &fuel_key)?;
    let ledger =
        LedgerClient::new(&args.ledger, args.ledger_ca_file.as_deref()).context("--ledger")?;
    refuse_reused_keys(&ledger, &manifest, out)?;
    let (mut addresses, mut names) = (BTreeMap::new(), BTreeMap::new());
    for path in &args.cards {
        let FinishedCard { card, name, addresses: address } = read_card(path)?;
        let listed = manifest.members.iter().position(|listed| listed.keys == card.keys);
        let peer = listed.with_context(|| format!("{} is not in the manifest", path.display()))?;
        addresses.insert(peer, address);
        names.extend(name.map(|name| (peer, format!("{peer} = {}\n", quoted(&name)))));
    }
    if let Some(missing) = (0..manifest.members.len()).find(|peer| !addresses.contains_key(peer)) {
        anyhow::bail!("member {missing}'s card is missing: give every card, your own too");
    }

    let fingerprint = manifest.hash().fingerprint();
    let peers = addresses.iter().filter(|(peer, _)| **peer != member);
    let peers: Vec<_> = peers.map(|(peer, at)| format!("{peer} = {}", one_or_list(at))).collect();
    let text = TEMPLATE
        .replace("$MEMBER", &member.to_string())
        .replace("$FINGERPRINT", &fingerprint)
        .replace("$PEERS", &peers.join("\n"))
        .replace("$LEDGER_CA", &ca_line(args.ledger_ca_file.as_deref())?)
        .replace("$LEDGER_URL", &quoted(args.ledger.expose_secret()));
    let mut files = Vec::new();
    for node in nodes(&addresses[&member], &args)? {
        let file = folder.join(format!("node{}.toml", node.suffix));
        let text = text
            .replace("$DATA", &format!("data{}", node.suffix))
            .replace("$LISTEN", &node.listen.to_string())
            .replace("$API", &node.api.to_string())
            .replace("$GROUP", &node.group_table)
            // Last, as a name may look like any of the others.
            .replace("$NAMES", &names.values().cloned().collect::<String>());
        write_once(
            &file,
            text,
            if args.ledger.has_secret() { Readers::OwnerOnly } else { Readers::Anyone },
        )?;
        files.push(file.display().to_string());
    }
    for path in TOKEN_FILES.map(|name| folder.join(name)).iter().filter(|path| !path.exists()) {
        Token::create(path)?;
    }

    let next = match &files[..] {
        [file] => format!("Then run `headwater node {file}`."),
        _ => "Then copy the manifest, both keys and the tokens to all three machines, and run \
              `headwater node` on each with its own file."
            .to_owned(),
    };
    let fuel_address = Address::owner_only(fuel_key.public());
    // A key that comes in by an amendment may have to pay the fee from before it.
    let before = manifest.at(manifest.edition().saturating_sub(1));
    let is_new = before.members.iter().all(|card| card.keys.fuel != fuel_key.public());
    let priced = if is_new { dearer(before, &manifest) } else { &manifest };
    let fuel: u64 = fuel_plan(&priced.terms).iter().sum();
    out.result(
        &json!({
            "file": files[0], "files": files, "member": member, "fingerprint": fingerprint,
            "fuel_address": fuel_address, "fuel": fuel.to_string(),
        }),
        format_args!(
            "wrote {} for member {member} of {fingerprint}, and {}\n\
             On the main ledger, send {fuel} for fees to {fuel_address}\n\
             {next}",
            files.join(", "),
            TOKEN_FILES.join(", ")
        ),
    );
    Ok(())
}

/// One for each address on this member's card.
fn nodes(own: &[String], args: &Args) -> Result<Vec<Node>> {
    ensure!([1, own.len()].contains(&args.api.len()), "--api: give one, or one for each node");
    if let [lone] = own {
        ensure!(args.group.is_empty(), "--group: this member's card has only one address");
        let (suffix, group_table) = Default::default();
        return Ok(vec![Node {
            suffix,
            listen: listen_address(lone)?,
            api: args.api[0],
            group_table,
        }]);
    }
    let on_group_port = |address: &String| {
        format!("{}:{GROUP_PORT}", address.rsplit_once(':').map_or("", |(host, _)| host))
    };
    let inner: Vec<_> = match args.group.len() {
        0 => own.iter().map(on_group_port).collect(),
        _ => args.group.clone(),
    };
    let is_free = |(at, address)| !inner[..at].contains(address) && !own.contains(address);
    ensure!(
        inner.len() == GROUP_SIZE && inner.iter().enumerate().all(is_free),
        "--group: give {GROUP_SIZE} addresses that differ from each other and from the card's"
    );
    let listed =
        NODE_NAMES.iter().zip(&inner).map(|(name, at)| format!("{name} = {}\n", quoted(at)));
    let listed: String = listed.collect();
    let node = |(at, name): (usize, &str)| {
        let listen = listen_address(&inner[at]).context("--group")?;
        Ok(Node {
            suffix: format!("-{name}"),
            listen: listen_address(&own[at])?,
            api: args.api[at % args.api.len()],
            group_table: format!(
                "\n# This member is three nodes. Any two of them keep the head saving.\n\
                 [group]\nname = \"{name}\"\nlisten = \"{listen}\"\n\n[group.nodes]\n{listed}"
            ),
        })
    };
    NODE_NAMES.into_iter().enumerate().map(node).collect()
}

/// Every interface, unless the card itself names a loopback address.
fn listen_address(own: &str) -> Result<SocketAddr> {
    let port = check_peer_address(own)?;
    Ok(match own.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V6(_)) => ([0u16; 8], port).into(),
        _ if own.starts_with("localhost:") => ([127, 0, 0, 1], port).into(),
        _ => ([0, 0, 0, 0], port).into(),
    })
}

fn ca_line(ca_file: Option<&Path>) -> Result<String> {
    let Some(path) = ca_file else { return Ok(r#"# ledger_ca_file = "ledger.pem""#.into()) };
    Ok(format!("ledger_ca_file = {}", quoted(&std::path::absolute(path)?.to_string_lossy())))
}

fn quoted(text: &str) -> String {
    toml::Value::from(text).to_string()
}

fn one_or_list(addresses: &[String]) -> String {
    match addresses {
        [lone] => quoted(lone),
        _ => toml::Value::from(addresses.to_vec()).to_string(),
    }
}
