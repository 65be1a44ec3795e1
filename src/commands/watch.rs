use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use headwater_files::{Readers, read_key, read_manifest, write_new};
use headwater_format::{HeadId, SecretKey, hash_of};
use headwater_http::{TlsFiles, Token, listen_for_hangups, on_hangup};
use headwater_tower::{Tower, TowerConfig, guard_early};
use serde_json::json;
use tokio::sync::watch;

use super::client::LedgerArgs;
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
    /// The token that the member must send. [default: `token` in the data folder, made from the fuel
    /// key if missing]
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
    listen_for_hangups()?;
    out.start_logging();
    let (manifest, fuel_key) = (read_manifest(&args.manifest)?, read_key(&args.fuel_key)?);
    let (head, ledger) = (manifest.head_id(), args.ledger.client()?);
    let early_guard = guard_early(&args.data, &manifest, &fuel_key, &ledger);
    let is_default = args.token_file.is_none();
    let token_file = args.token_file.unwrap_or_else(|| args.data.join("token"));
    let (current, token) = watch::channel(match is_default {
        true => default_token(&token_file, &fuel_key, manifest.head_id()),
        false => Some(Token::read(&token_file)?),
    });
    let tls = args
        .tls_certificate
        .zip(args.tls_key)
        .map(|(certificate, key)| TlsFiles { certificate, key });
    let reloaded = ledger.clone();
    let config = TowerConfig {
        manifest,
        fuel_key,
        ledger,
        data: args.data,
        listen: args.listen,
        tls,
        token,
    };
    super::block_on(async {
        let shutdown = super::stop_signal()?;
        let (file, has_token) = (token_file.clone(), current.borrow().is_some());
        let reload = move || {
            let new = Token::read(&file)?;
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

/// A contest needs no token, so damage in the data folder must not end the process. The fuel key's
/// token is no stand-in for one that cannot be read: it may have been revoked.
fn default_token(path: &Path, fuel_key: &SecretKey, head: HeadId) -> Option<Token> {
    let token = match path.try_exists() {
        Ok(false) => make_token(path, fuel_key, head),
        _ => Token::read(path),
    };
    let complain = |error: &anyhow::Error| {
        tracing::error!("the watchtower guards, but lets nobody in until it has a token: {error:#}")
    };
    token.inspect_err(complain).ok()
}

/// The fuel key outlives the data folder. So a watchtower that returns on an empty disk has the
/// token that its member knows.
fn make_token(path: &Path, fuel_key: &SecretKey, head: HeadId) -> Result<Token> {
    let secret = hash_of("watchtower token", &(fuel_key.seed(), head)).to_string();
    match write_new(path, format!("{secret}\n"), Readers::OwnerOnly) {
        Ok(()) => tracing::warn!(
            "made {} from the fuel key: copy it to the member, unless that has this token from \
             before a lost disk. To revoke it, write another there",
            path.display()
        ),
        Err(error) => tracing::error!("using the token that the fuel key gives: {error:#}"),
    }
    secret.parse()
}
