//! What a node takes from its settings at SIGHUP, for its API and for those whom it calls.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use headwater_files::Settings;
use headwater_http::{Server, ServiceUrl, on_hangup};
use headwater_ledger_net::LedgerClient;

use crate::amending::Membership;
use crate::{Config, Setup, tower};

/// Some reload takes each of these up, or fails. A change to any other is reported.
const RELOADED: &[&str] = &[
    "manifest",
    "head_key",
    "fuel_key",
    "next_head_key",
    "next_fuel_key",
    "peers",
    "names",
    "group.nodes",
    "ledger_ca_file",
    "tower.token_file",
    "tower.ca_file",
    "history.s3.credentials_file",
    "history.s3.ca_file",
];

pub fn follow_settings(
    settings: Settings,
    config: &Arc<Config>,
    server: &Server,
    ledger: &LedgerClient,
    membership: &Arc<Membership>,
) -> Result<()> {
    let (file, client) = (config.file.clone(), ledger.clone());
    on_hangup("the main ledger's authorities", move || {
        let Config { ledger, ledger_ca_file, .. } = Config::read(&file)?.0;
        client.read_authorities_again(&ServiceUrl::list(&ledger), ledger_ca_file.as_deref())
    })?;
    if let Some(running) = config.tower.clone() {
        let file = config.file.clone();
        on_hangup("the watchtower's files", move || {
            let named = Config::read(&file)?.0.tower.context("[tower] is gone")?;
            tower::take_files(&running, named)
        })?;
    }
    let (file, membership) = (config.file.clone(), membership.clone());
    on_hangup("head_key and fuel_key", move || {
        let Setup { head_key, fuel_key, .. } = Setup::load(&file)?;
        let named = [head_key.public(), fuel_key.public()];
        let is_held = membership.key_pairs().chunks(2).any(|it| it == named);
        ensure!(
            is_held,
            "keys that have not been `next_head_key` and `next_fuel_key` need a restart"
        );
        Ok(())
    })?;
    let (config, ledger) = (config.clone(), ledger.clone());
    server.watch_certificates(move || config.dependencies(ledger.ca_file()))?;
    Ok(server.reload_from(settings, RELOADED)?)
}
