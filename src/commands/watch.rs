use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_files::{read_key, read_manifest, read_toml};
use headwater_http::{Listener, ServiceUrl, TlsFiles, Token, may_listen, on_hangup};
use headwater_ledger_net::LedgerClient;
use headwater_release::{Folder, Image};
use headwater_tower::{Tower, TowerConfig, guard_early};
use serde::Deserialize;
use serde_json::json;
use serde_with::{OneOrMany, Same, serde_as};
use tokio::sync::watch;

use super::client::LedgerArgs;
use super::upgrade::run_guard;
use super::watch_token::DefaultToken;
use crate::output::Output;

const TOKEN_RETRY: Duration = Duration::from_secs(1);

/// Run a watchtower: it keeps a member's newest certificate, and contests and settles alone.
///
/// Run it on another machine than the member's node. It needs no key of the member's.
#[derive(clap::Args)]
pub struct Args {
    /// The TOML file that `headwater configure --tower` wrote, in place of all the options.
    #[arg(conflicts_with_all = ["manifest", "fuel_key", "data", "listen", "token_file", "tls_certificate", "tls_key"])]
    config: Option<PathBuf>,
    /// The head's manifest.
    #[arg(long, value_name = "FILE", required_unless_present = "config")]
    manifest: Option<PathBuf>,
    /// A key of the watchtower's own, with money on the main ledger for fees.
    #[arg(long, value_name = "FILE", required_unless_present = "config")]
    fuel_key: Option<PathBuf>,
    /// Where it keeps the certificate, and writes exit-kit.json.
    #[arg(long, value_name = "FOLDER", required_unless_present = "config")]
    data: Option<PathBuf>,
    /// Any address but loopback needs TLS.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7402")]
    listen: SocketAddr,
    /// The token that the member must send. [default: `token` in the data folder, made if missing]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// In PEM.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// In PEM.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    #[command(flatten)]
    ledger: LedgerArgs,
}

/// The options, from the command line or from a file.
struct Settings {
    manifest: PathBuf,
    fuel_key: PathBuf,
    data: PathBuf,
    listen: SocketAddr,
    token_file: Option<PathBuf>,
    tls: Option<TlsFiles>,
    /// Its error waits, so that the manifest and the fuel key can be read without it.
    ledger: Result<LedgerClient>,
}

#[serde_as]
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    manifest: PathBuf,
    fuel_key: PathBuf,
    data: PathBuf,
    listen: SocketAddr,
    token_file: Option<PathBuf>,
    tls: Option<TlsFiles>,
    #[serde_as(as = "OneOrMany<Same>")]
    ledger: Vec<ServiceUrl>,
    ledger_ca_file: Option<PathBuf>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    run_guard(
        out,
        || read_key(&args.settings()?.fuel_key),
        || match crate::arguments::is_trial() {
            true => check_start(args.settings()?).map(|()| None),
            false => watch(args.settings()?, out),
        },
    )
}

impl Args {
    fn settings(&self) -> Result<Settings> {
        if let Some(path) = &self.config {
            return Settings::read(path);
        }
        let required = |path: &Option<PathBuf>| path.clone().expect("the parser requires it");
        let tls = self.tls_certificate.clone().zip(self.tls_key.clone());
        Ok(Settings {
            manifest: required(&self.manifest),
            fuel_key: required(&self.fuel_key),
            data: required(&self.data),
            listen: self.listen,
            token_file: self.token_file.clone(),
            tls: tls.map(|(certificate, key)| TlsFiles { certificate, key }),
            ledger: self.ledger.client(),
        })
    }
}

impl Settings {
    /// Relative paths in the file start at its folder.
    fn read(path: &Path) -> Result<Self> {
        let (mut file, folder): (File, _) = (read_toml(path)?, path.parent().unwrap_or(path));
        file.tls.iter_mut().for_each(|tls| tls.resolve_paths(folder));
        let ca_file = file.ledger_ca_file.map(|it| folder.join(it));
        let ledger = LedgerClient::new(ServiceUrl::list(&file.ledger), ca_file.as_deref());
        Ok(Self {
            manifest: folder.join(file.manifest),
            fuel_key: folder.join(file.fuel_key),
            data: folder.join(file.data),
            listen: file.listen,
            token_file: file.token_file.map(|it| folder.join(it)),
            tls: file.tls,
            ledger: ledger.with_context(|| format!("{}: `ledger`", path.display())),
        })
    }
}

/// Reads all that a start needs from outside the data folder. It is safe beside a running watchtower.
fn check_start(args: Settings) -> Result<()> {
    read_manifest(&args.manifest)?;
    read_key(&args.fuel_key)?;
    args.ledger?;
    args.token_file.as_deref().map(Token::read).transpose()?;
    Listener::check(args.listen, args.tls.as_ref())?;
    may_listen(args.listen)
}

fn watch(args: Settings, out: Output) -> Result<Option<Image>> {
    let runtime = tokio::runtime::Runtime::new()?;
    let shutdown = runtime.block_on(async { super::stop_signal() })?;
    let (manifest, fuel_key) = (read_manifest(&args.manifest)?, read_key(&args.fuel_key)?);
    let (head, ledger) = (manifest.head_id(), args.ledger?);
    let early_guard = guard_early(&args.data, &manifest, &fuel_key, &ledger);
    let release = headwater_node::release();
    if let Some(program) =
        runtime.block_on(Folder(args.data.clone()).successor(&release, &fuel_key))
    {
        return Ok(Some(program));
    }
    let default =
        args.token_file.is_none().then(|| DefaultToken::new(&args.data, &args.fuel_key, head));
    let token_file = args.token_file.unwrap_or_else(|| args.data.join("token"));
    // A contest needs no token, so damage in the data folder must not end the process.
    let complain = |error: &anyhow::Error| {
        tracing::error!("the watchtower guards, but lets nobody in until it has a token: {error:#}")
    };
    let (current, token) = watch::channel(match &default {
        Some(default) => default.open().inspect_err(complain).ok(),
        None => Some(Token::read(&token_file)?),
    });
    let reloaded = ledger.clone();
    let config = TowerConfig {
        manifest,
        fuel_key,
        ledger,
        data: args.data,
        release,
        listen: args.listen,
        tls: args.tls,
        token,
    };
    super::block_on_runtime(runtime, async {
        let (file, has_token) = (token_file.clone(), current.borrow().is_some());
        let reload = move || {
            let new = default.as_ref().map_or_else(|| Token::read(&file), DefaultToken::open)?;
            let id = Some(new.id());
            current.send_if_modified(|old| old.replace(new).map(|old| old.id()) != id);
            Ok(())
        };
        if !has_token {
            let reload = reload.clone();
            std::thread::Builder::new().spawn(move || {
                while reload().is_err() {
                    std::thread::sleep(TOKEN_RETRY);
                }
            })?;
        }
        on_hangup("the token", reload)?;
        on_hangup("the main ledger's authorities", move || reloaded.read_authorities_again())?;
        let tower = Tower::bind(config).await?;
        drop(early_guard);
        let (url, token_file) = (tower.url(), token_file.display().to_string());
        out.announce(
            json!({ "head": head, "url": url, "token_file": token_file }),
            format!("watching head {head}\nurl         {url}\ntoken file  {token_file}"),
        );
        tower.run(shutdown).await
    })
}
