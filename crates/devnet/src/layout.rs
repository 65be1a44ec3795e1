//! The files that a devnet's processes start from.

use std::ffi::OsString;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_files::{key_text, pretty_json};
use toml::{Table, toml};

use crate::{ApiTls, MACHINE_NAMES, MachineId, MemberPlan, Plan};

pub const CONFIG: &str = "node.toml";
pub const DATA: &str = "data";
pub const LEDGER_CA: &str = "ledger-ca.pem";
pub const TLS_CERTIFICATE: &str = "tls.pem";
const TLS_KEY: &str = "tls.key";
pub const SYNC_DELAY: &str = "sync-delay-ms";

pub fn machine_folder(
    root: &Path,
    MachineId { member: id, number: machine }: MachineId,
) -> PathBuf {
    let suffix = if machine == 0 { String::new() } else { format!("-{}", MACHINE_NAMES[machine]) };
    root.join(format!("head-{}/member-{}{suffix}", id.head, id.member))
}

/// Writes the ledger's files, and returns its arguments.
pub fn ledger(folder: &Path, plan: &Plan) -> Result<Vec<OsString>> {
    write(folder, "genesis.json", &pretty_json(&plan.genesis()))?;
    write(folder, "admin.token", &plan.admin_token)?;
    let settings = plan.spec.ledger;
    let mut options: Vec<(&str, OsString)> = vec![
        ("--data", folder.into()),
        ("--genesis", folder.join("genesis.json").into()),
        ("--listen", listen_address(plan.tls.is_some(), plan.ledger_port).into()),
        ("--id", plan.ledger_id.to_string().into()),
        ("--block-ms", settings.block_ms.to_string().into()),
        ("--tx-per-block", settings.tx_per_block.to_string().into()),
        ("--background-tx", settings.background_tx.to_string().into()),
        ("--max-tx-bytes", settings.max_tx_bytes.to_string().into()),
    ];
    if let Some(tls) = &plan.tls {
        write_tls(folder, tls)?;
        options.push(("--tls-certificate", folder.join(TLS_CERTIFICATE).into()));
        options.push(("--tls-key", folder.join(TLS_KEY).into()));
    }
    Ok(arguments("ledger", options))
}

fn arguments(command: &str, options: Vec<(&str, OsString)>) -> Vec<OsString> {
    let options = options.into_iter().flat_map(|(name, value)| [name.into(), value]);
    std::iter::once(command.into()).chain(options).collect()
}

fn write_tls(folder: &Path, tls: &ApiTls) -> Result<()> {
    write(folder, TLS_CERTIFICATE, &tls.certificate_pem)?;
    write(folder, TLS_KEY, &tls.key_pem)
}

/// Writes a member's keys and configuration, and returns its arguments.
pub fn member(folder: &Path, plan: &Plan, member: &MemberPlan) -> Result<Vec<OsString>> {
    write(folder, "manifest.json", &pretty_json(&plan.manifests[member.id.head]))?;
    write(folder, "head.key", &key_text(&member.head_key))?;
    write(folder, "fuel.key", &key_text(&member.fuel_key))?;
    write(folder, "funds.key", &key_text(&member.funds_key))?;
    write(folder, "token", &member.token)?;
    if let Some(tls) = &member.tls {
        write_tls(folder, tls)?;
    }
    if let Some((_, token)) = &member.tower {
        write(folder, "tower.token", token)?;
    }
    write(folder, CONFIG, &config(plan, member).to_string())?;
    Ok(vec!["node".into(), folder.join(CONFIG).into()])
}

/// Adds a watchtower's fuel key to its member's files, and returns its arguments.
pub fn tower(folder: &Path, plan: &Plan, member: &MemberPlan) -> Result<Option<Vec<OsString>>> {
    let Some((key, (url, _))) = plan.tower_key(member).zip(member.tower.as_ref()) else {
        return Ok(None);
    };
    write(folder, "tower.key", &key_text(&key))?;
    let options = vec![
        ("--manifest", folder.join("manifest.json").into()),
        ("--fuel-key", folder.join("tower.key").into()),
        ("--token-file", folder.join("tower.token").into()),
        ("--data", folder.join("tower").into()),
        ("--listen", url.trim_start_matches("http://").into()),
        ("--ledger", plan.ledger_url().into()),
    ];
    Ok(Some(arguments("watch", options)))
}

fn config(plan: &Plan, member: &MemberPlan) -> Table {
    let route = |address: String| member.routes.get(&address).cloned().unwrap_or(address);
    let listen = |port| own_address(member, plan.spec.hosts.is_some(), port);
    let others = plan.head(member.id.head).iter().filter(|peer| peer.id != member.id);
    let peers: Table = others
        .map(|peer| {
            let addresses: Vec<_> =
                plan.machines(peer.id).map(MemberPlan::peer_address).map(route).collect();
            let value = match &addresses[..] {
                [lone] => lone.as_str().into(),
                _ => addresses.into(),
            };
            (peer.id.member.to_string(), value)
        })
        .collect();
    let cores = plan.spec.cores.unwrap_or_else(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (cores / plan.local_machines().count()).clamp(1, 8)
    });
    let mut config = toml! {
        manifest = "manifest.json"
        head_key = "head.key"
        fuel_key = "fuel.key"
        data = DATA
        ledger = (plan.ledger_url().replace(&plan.ledger_address(), &route(plan.ledger_address())))
        listen = (listen(member.peer_port))
        cores = (cores as i64)
        peers = peers
        api = (api(member))
    };
    if let Some(port) = member.group_port {
        let node = |it: &MemberPlan| {
            Some((MACHINE_NAMES[it.machine].to_owned(), route(it.group_address()?).into()))
        };
        let nodes: Table = plan.machines(member.id).filter_map(node).collect();
        let group = toml! {
            name = (MACHINE_NAMES[member.machine])
            listen = (listen(port))
            nodes = nodes
        };
        config.insert("group".into(), group.into());
    }
    if plan.tls.is_some() {
        config.insert("ledger_ca_file".into(), format!("../../{LEDGER_CA}").into());
    }
    if let Some((url, _)) = &member.tower {
        let tower = toml! {
            url = (url.as_str())
            token_file = "tower.token"
        };
        config.insert("tower".into(), tower.into());
    }
    if let Some(history_mib) = plan.spec.history_mib {
        config.insert("history_mib".into(), (history_mib as i64).into());
    }
    if member.has_test_disk {
        let testing = toml! {
            sync_delay_file = SYNC_DELAY
        };
        config.insert("testing".into(), testing.into());
    }
    config
}

fn api(member: &MemberPlan) -> Table {
    let mut api = toml! {
        listen = (own_address(member, member.tls.is_some(), member.api_port))
        tokens = [{ file = "token", scope = "admin" }]
    };
    if member.tls.is_some() {
        api.extend(toml! { tls = { certificate = TLS_CERTIFICATE, key = TLS_KEY } });
    }
    api
}

fn own_address(member: &MemberPlan, for_other_hosts: bool, port: u16) -> String {
    match member.inner_ports.get(&port) {
        Some(&inner) => listen_address(false, inner),
        None => listen_address(for_other_hosts, port),
    }
}

fn listen_address(for_other_hosts: bool, port: u16) -> String {
    let interface = if for_other_hosts { "0.0.0.0" } else { "127.0.0.1" };
    format!("{interface}:{port}")
}

/// Private, and not synced: there may be thousands, and the plan can write them again.
pub fn write(folder: &Path, name: &str, text: &str) -> Result<()> {
    let path = folder.join(name);
    let mut options = std::fs::File::options();
    options.write(true).create(true).truncate(true).mode(0o600);
    std::fs::create_dir_all(folder)
        .and_then(|()| options.open(&path)?.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}
