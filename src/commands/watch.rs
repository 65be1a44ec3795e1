use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_files::{read_key, read_manifest};
use headwater_http::{
    Listener, ServiceUrl, TlsFiles, Token, may_listen, on_hangup, report_changes,
};
use headwater_ledger_net::LedgerClient;
use headwater_release::{Folder, Image};
use headwater_tower::{Tower, TowerConfig, guard_early};
use serde::Deserialize;
use serde_json::json;
use serde_with::{OneOrMany, Same, serde_as};
use tokio::sync::watch;

use super::upgrade::run_guard;
use super::watch_token::DefaultToken;
use crate::output::Output;

const TOKEN_RETRY: Duration = Duration::from_secs(1);
const LEDGER_VARIABLE: &str = "HEADWATER_LEDGER_URL";
/// A reload takes these up. A change to any other is reported.
const RELOADED: &[&str] = &["token_file", "tls", "ledger_ca_file"];

/// Run a watchtower: it keeps a member's newest certificate, and contests and settles alone.
///
/// Run it on another machine than the member's node. It needs no key of the member's.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// The TOML file that `headwater configure --tower` wrote, in place of all the options.
    #[arg(conflicts_with_all = ["manifest", "fuel_key", "data", "listen", "token_file", "tls_certificate", "tls_key", "ledger", "ledger_ca_file"])]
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
    // The parser is not told of these two variables, as it would refuse them beside a file too.
    /// The main ledger. Several URLs of it may be given, with commas between them. [env: HEADWATER_LEDGER_URL]
    #[arg(long, value_name = "URL")]
    ledger: Option<ServiceUrl>,
    /// For an https ledger: the PEM certificate to trust, instead of the system's. [env: HEADWATER_LEDGER_CA_FILE]
    #[arg(long, value_name = "FILE")]
    ledger_ca_file: Option<PathBuf>,
}

/// The options, from the command line or from a file.
struct Settings {
    manifest: PathBuf,
    fuel_key: PathBuf,
    data: PathBuf,
    listen: SocketAddr,
    token_file: Option<PathBuf>,
    tls: Option<TlsFiles>,
    ledger: Option<ServiceUrl>,
    ledger_ca_file: Option<PathBuf>,
    file: Option<headwater_files::Settings>,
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
            false => watch(&args, out),
        },
    )
}

impl Args {
    fn settings(&self) -> Result<Settings> {
        if let Some(path) = &self.config {
            return Settings::read(path);
        }
        let required = |path: &Option<PathBuf>| path.clone().expect("the parser requires it");
        let ca_file = std::env::var_os("HEADWATER_LEDGER_CA_FILE").filter(|it| !it.is_empty());
        let tls = self.tls_certificate.clone().zip(self.tls_key.clone());
        Ok(Settings {
            manifest: required(&self.manifest),
            fuel_key: required(&self.fuel_key),
            data: required(&self.data),
            listen: self.listen,
            token_file: self.token_file.clone(),
            tls: tls.map(|(certificate, key)| TlsFiles { certificate, key }),
            ledger: self.ledger.clone().or_else(ledger_of_environment),
            ledger_ca_file: self.ledger_ca_file.clone().or(ca_file.map(PathBuf::from)),
            file: None,
        })
    }
}

fn ledger_of_environment() -> Option<ServiceUrl> {
    std::env::var(LEDGER_VARIABLE).ok().filter(|it| !it.is_empty()).as_ref().map(Into::into)
}

impl Settings {
    fn ledger_url(&self) -> Result<&ServiceUrl> {
        let url = self.ledger.as_ref();
        url.context("this needs the main ledger: set --ledger or HEADWATER_LEDGER_URL")
    }

    fn ledger(&self) -> Result<LedgerClient> {
        LedgerClient::new(self.ledger_url()?, self.ledger_ca_file.as_deref()).context("`ledger`")
    }

    /// Relative paths in the file start at its folder.
    fn read(path: &Path) -> Result<Self> {
        let (mut file, as_read): (File, _) = headwater_files::Settings::read(path)?;
        let folder = path.parent().unwrap_or(path);
        file.tls.iter_mut().for_each(|tls| tls.resolve_paths(folder));
        Ok(Self {
            manifest: folder.join(file.manifest),
            fuel_key: folder.join(file.fuel_key),
            data: folder.join(file.data),
            listen: file.listen,
            token_file: file.token_file.map(|it| folder.join(it)),
            tls: file.tls,
            ledger: Some(ServiceUrl::list(&file.ledger)),
            ledger_ca_file: file.ledger_ca_file.map(|it| folder.join(it)),
            file: Some(as_read),
        })
    }
}

/// Reads all that a start needs from outside the data folder. It is safe beside a running watchtower.
fn check_start(args: Settings) -> Result<()> {
    read_manifest(&args.manifest)?;
    read_key(&args.fuel_key)?;
    args.ledger()?;
    args.token_file.as_deref().map(Token::read).transpose()?;
    Listener::check(args.listen, args.tls.as_ref())?;
    may_listen(args.listen)
}

fn watch(source: &Args, out: Output) -> Result<Option<Image>> {
    let args = source.settings()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let shutdown = runtime.block_on(async { super::stop_signal() })?;
    let (manifest, fuel_key) = (read_manifest(&args.manifest)?, read_key(&args.fuel_key)?);
    let (head, ledger) = (manifest.head_id(), args.ledger()?);
    let (used, set) = (args.ledger_url()?, ledger_of_environment());
    if args.file.is_some()
        && set.iter().flat_map(ServiceUrl::each).any(|it| !used.each().contains(&it))
    {
        tracing::warn!("{LEDGER_VARIABLE} does not count beside a file, whose `ledger` is {used}");
    }
    let early_guard = guard_early(&args.data, &manifest, &fuel_key, &ledger);
    let release = headwater_node::release();
    if let Some(program) =
        runtime.block_on(Folder(args.data.clone()).successor(&release, &fuel_key))
    {
        return Ok(Some(program));
    }
    let default = DefaultToken::new(&args.data, &args.fuel_key, head);
    // A contest needs no token, so damage in the data folder must not end the process.
    let complain = |error: &anyhow::Error| {
        tracing::error!("the watchtower guards, but lets nobody in until it has a token: {error:#}")
    };
    let (current, token) = watch::channel(match &args.token_file {
        None => default.open().inspect_err(complain).ok(),
        Some(file) => Some(Token::read(file)?),
    });
    let token_file = args.token_file.unwrap_or_else(|| args.data.join("token"));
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
        let (for_token, for_ledger, for_tls) = (source.clone(), source.clone(), source.clone());
        let has_token = current.borrow().is_some();
        let reload = move || {
            let file = for_token.settings()?.token_file;
            let new = file.map_or_else(|| default.open(), |it| Token::read(&it))?;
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
        on_hangup("the main ledger's authorities", move || {
            let now = for_ledger.settings()?;
            reloaded.read_authorities_again(now.ledger_url()?, now.ledger_ca_file.as_deref())
        })?;
        let tower = Tower::bind(config).await?;
        tower.listener().reload_tls(move || Ok(for_tls.settings()?.tls))?;
        args.file.map(|file| report_changes(file, RELOADED)).transpose()?;
        drop(early_guard);
        let (url, token_file) = (tower.url(), token_file.display().to_string());
        out.announce(
            json!({ "head": head, "url": url, "token_file": token_file }),
            format!("watching head {head}\nurl         {url}\ntoken file  {token_file}"),
        );
        tower.run(shutdown).await
    })
}
