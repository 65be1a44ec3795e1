use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use headwater_files::{Readers, read_key, read_manifest, write_new};
use headwater_format::{HeadId, SecretKey, hash_of};
use headwater_http::{TlsFiles, Token, on_hangup};
use headwater_tower::{Tower, TowerConfig};
use serde_json::json;
use tokio::sync::watch;

use super::client::LedgerArgs;
use crate::output::Output;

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
    out.start_logging();
    let (manifest, fuel_key) = (read_manifest(&args.manifest)?, read_key(&args.fuel_key)?);
    let is_default = args.token_file.is_none();
    let token_file = args.token_file.unwrap_or_else(|| args.data.join("token"));
    let (replace_token, token) = watch::channel(match is_default && !token_file.exists() {
        true => make_token(&token_file, &fuel_key, manifest.head_id())?,
        false => Token::read(&token_file)?,
    });
    let tls = args
        .tls_certificate
        .zip(args.tls_key)
        .map(|(certificate, key)| TlsFiles { certificate, key });
    let (head, ledger) = (manifest.head_id(), args.ledger.client()?);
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
        let file = token_file.clone();
        on_hangup("the token", move || {
            let new = Token::read(&file)?;
            replace_token.send_if_modified(|old| std::mem::replace(old, new).id() != old.id());
            Ok(())
        })?;
        on_hangup("the main ledger's authorities", move || reloaded.read_authorities_again())?;
        let tower = Tower::bind(config).await?;
        let (url, token_file) = (tower.url(), token_file.display().to_string());
        out.announce(
            json!({ "head": head, "url": url, "token_file": token_file }),
            format!("watching head {head}\nurl         {url}\ntoken file  {token_file}"),
        );
        tower.run(shutdown).await
    })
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
