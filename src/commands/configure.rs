use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_files::{Readers, fingerprint, read_key, read_manifest, write_new};
use headwater_format::Address;
use headwater_guard::fuel_plan;
use headwater_http::Token;
use headwater_ledger_net::LedgerClient;
use headwater_node::{check_peer_address, member_of};
use serde_json::json;

use super::card::read_card;
use crate::output::Output;

const TEMPLATE: &str = include_str!("node.template.toml");
const TOKEN_FILES: [&str; 3] = ["read.token", "pay.token", "admin.token"];

/// Write a commented node.toml and its API tokens.
#[derive(clap::Args)]
pub struct Args {
    /// Every member's card, for their addresses.
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// Holds manifest.json, head.key and fuel.key. The new files go there too.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
    /// The main ledger's URL.
    #[arg(long, value_name = "URL", env = "HEADWATER_LEDGER_URL")]
    ledger: String,
    /// Trusted for an https ledger instead of the system's authorities.
    #[arg(long, value_name = "FILE", env = "HEADWATER_LEDGER_CA_FILE")]
    ledger_ca_file: Option<PathBuf>,
    /// Where the client API listens.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    api: SocketAddr,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let folder = &args.folder;
    let manifest = read_manifest(&folder.join("manifest.json"))?;
    let fuel_key = read_key(&folder.join("fuel.key"))?;
    let member = member_of(&manifest, &read_key(&folder.join("head.key"))?, &fuel_key)?;
    LedgerClient::new(&args.ledger, args.ledger_ca_file.as_deref()).context("--ledger")?;
    let mut addresses = BTreeMap::new();
    for path in &args.cards {
        let (card, address) = read_card(path)?;
        let listed = manifest.members.iter().position(|listed| listed.keys == card.keys);
        let peer = listed.with_context(|| format!("{} is not in the manifest", path.display()))?;
        addresses.insert(peer, address);
    }
    if let Some(missing) = (0..manifest.members.len()).find(|peer| !addresses.contains_key(peer)) {
        anyhow::bail!("member {missing}'s card is missing: give every card, your own too");
    }

    let fingerprint = fingerprint(manifest.head_id());
    let peers = addresses.iter().filter(|(peer, _)| **peer != member);
    let peers: Vec<_> = peers.map(|(peer, at)| format!("{peer} = {}", quoted(at))).collect();
    let text = TEMPLATE
        .replace("$MEMBER", &member.to_string())
        .replace("$FINGERPRINT", &fingerprint)
        .replace("$LISTEN", &listen_address(&addresses[&member])?.to_string())
        .replace("$API", &args.api.to_string())
        .replace("$PEERS", &peers.join("\n"))
        .replace("$LEDGER_CA", &ca_line(args.ledger_ca_file.as_deref())?)
        .replace("$LEDGER_URL", &quoted(&args.ledger));
    let file = folder.join("node.toml");
    write_new(&file, text, Readers::Anyone)?;
    for path in TOKEN_FILES.map(|name| folder.join(name)).iter().filter(|path| !path.exists()) {
        Token::create(path)?;
    }

    let (file, fuel_address) = (file.display().to_string(), Address::owner_only(fuel_key.public()));
    let fuel: u64 = fuel_plan(&manifest.terms).iter().sum();
    out.result(
        &json!({
            "file": file, "member": member, "fingerprint": fingerprint,
            "fuel_address": fuel_address, "fuel": fuel.to_string(),
        }),
        format_args!(
            "wrote {file} for member {member} of {fingerprint}, and {}\n\
             On the main ledger, send {fuel} for fees to {fuel_address}\n\
             Then run `headwater node {file}`.",
            TOKEN_FILES.join(", ")
        ),
    );
    Ok(())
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
