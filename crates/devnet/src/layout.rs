//! The files that a devnet's processes start from.

use std::ffi::OsString;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_files::{key_text, pretty_json};
use toml::{Table, toml};

use crate::{MemberId, MemberPlan, Plan};

pub const CONFIG: &str = "node.toml";
pub const DATA: &str = "data";
pub const SYNC_DELAY: &str = "sync-delay-ms";

pub fn member_folder(root: &Path, id: MemberId) -> PathBuf {
    root.join(format!("head-{}/member-{}", id.head, id.member))
}

/// Writes the ledger's files, and returns its arguments.
pub fn ledger(folder: &Path, plan: &Plan) -> Result<Vec<OsString>> {
    let _ = (folder, plan);
    Ok(vec![])
}

/// Writes a member's keys and configuration, and returns its arguments.
pub fn member(folder: &Path, plan: &Plan, member: &MemberPlan) -> Result<Vec<OsString>> {
    write(folder, "manifest.json", &pretty_json(&plan.manifests[member.id.head]))?;
    write(folder, "head.key", &key_text(&member.head_key))?;
    write(folder, "fuel.key", &key_text(&member.fuel_key))?;
    write(folder, "funds.key", &key_text(&member.funds_key))?;
    write(folder, "token", &member.token)?;
    write(folder, CONFIG, &config(plan, member).to_string())?;
    Ok(vec!["node".into(), folder.join(CONFIG).into()])
}

fn config(plan: &Plan, member: &MemberPlan) -> Table {
    let others = plan.head(member.id.head).iter().filter(|peer| peer.id != member.id);
    let peers: Table = others
        .map(|peer| {
            let route = member.routes.get(&peer.id.member).cloned();
            (peer.id.member.to_string(), route.unwrap_or_else(|| peer.peer_address()).into())
        })
        .collect();
    let cores = plan.spec.cores.unwrap_or_else(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (cores / plan.local_members().count()).clamp(1, 8)
    });
    let mut config = toml! {
        manifest = "manifest.json"
        head_key = "head.key"
        fuel_key = "fuel.key"
        data = DATA
        ledger = (plan.ledger_url())
        listen = (listen_address(plan, member.peer_port))
        cores = (cores as i64)
        peers = peers
    };
    if let Some(history_mib) = plan.spec.history_mib {
        config.insert("history_mib".into(), (history_mib as i64).into());
    }
    if plan.spec.disk_faults {
        let testing = toml! {
            lose_unsynced_writes = true
            sync_delay_file = SYNC_DELAY
        };
        config.insert("testing".into(), testing.into());
    }
    config
}

fn listen_address(plan: &Plan, port: u16) -> String {
    let interface = if plan.spec.hosts.is_some() { "0.0.0.0" } else { "127.0.0.1" };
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
