use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use headwater_files::{read_key, read_manifest};
use headwater_http::{Listener, TlsFiles, Token, may_listen, on_hangup};
use headwater_release::{Folder, Image};
use headwater_tower::{Tower, TowerConfig, guard_early};
use serde_json::json;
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
    /// The head's manifest.
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// A key of the watchtower's own, with money on the main ledger for fees.
    #[arg(long, value_name = "FILE")]
    fuel_key: PathBuf,
    /// Where it keeps the certificate, and writes exit-kit.json.
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,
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

pub fn run(args: Args, out: Output) -> Result<()> {
    let key_file = args.fuel_key.clone();
    run_guard(
        out,
        || read_key(&key_file),
        || match crate::arguments::is_trial() {
            true => check_start(&args).map(|()| None),
            false => watch(args, out),
        },
    )
}

impl Args {
    fn tls(&self) -> Option<TlsFiles> {
        Some(TlsFiles { certificate: self.tls_certificate.clone()?, key: self.tls_key.clone()? })
    }
}

/// Reads all that a start needs from outside the data folder. It is safe beside a running watchtower.
fn check_start(args: &Args) -> Result<()> {
    read_manifest(&args.manifest)?;
    read_key(&args.fuel_key)?;
    args.ledger.client()?;
    args.token_file.as_deref().map(Token::read).transpose()?;
    Listener::check(args.listen, args.tls().as_ref())?;
    may_listen(args.listen)
}

fn watch(args: Args, out: Output) -> Result<Option<Image>> {
    let tls = args.tls();
    let runtime = tokio::runtime::Runtime::new()?;
    let shutdown = runtime.block_on(async { super::stop_signal() })?;
    let (manifest, fuel_key) = (read_manifest(&args.manifest)?, read_key(&args.fuel_key)?);
    let (head, ledger) = (manifest.head_id(), args.ledger.client()?);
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
        tls,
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
