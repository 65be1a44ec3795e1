use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use headwater_files::read_json;
use headwater_format::LedgerId;
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_http::TlsFiles;
use headwater_ledger_net::{
    Config, ConfigChange, DEFAULT_OFFERS_PER_S, DEFAULT_SNAPSHOT_BYTES, LedgerServer,
    RandomRollbacks, ServerOptions,
};
use serde_json::json;

use crate::output::Output;
use control::{Control, erased};

mod control;

/// Run the simulated main ledger, or read, pay on or control a running one.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    control: Option<Control>,
    /// The folder that keeps the chain. A new ledger starts there if it has none.
    #[arg(long, value_name = "FOLDER", required = true)]
    data: Option<PathBuf>,
    /// Any address but loopback needs TLS.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7300")]
    listen: SocketAddr,
    #[arg(long, value_name = "PEM", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    #[arg(long, value_name = "PEM", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Made if it is missing [default: admin.token in the data folder]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// The ledger's id, as 64 hex digits [default: random]
    #[arg(long)]
    id: Option<LedgerId>,
    /// A new ledger's first money, as JSON: [{"amount": "1000", "address": "hw1..."}]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    /// Refuse offers beyond this rate, unless they are disputes.
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_OFFERS_PER_S)]
    offers_per_s: NonZeroU32,
    /// Roll back at random, about once in this many blocks.
    #[arg(long, value_name = "BLOCKS", value_parser = clap::value_parser!(u64).range(1..))]
    rollback_every: Option<u64>,
    /// The deepest random rollback.
    #[arg(long, value_name = "BLOCKS", default_value_t = FINALITY_BLOCKS, requires = "rollback_every")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=FINALITY_BLOCKS))]
    rollback_depth: u64,
    /// Random rollbacks discard erased transactions, instead of queueing them again.
    #[arg(long, requires = "rollback_every")]
    rollback_drop: bool,
}

#[derive(clap::Args)]
struct Settings {
    /// The time between blocks [a new ledger: 20000]
    #[arg(long, value_name = "MS")]
    block_ms: Option<u64>,
    /// The room in a block [a new ledger: 300]
    #[arg(long, value_name = "COUNT")]
    tx_per_block: Option<u32>,
    /// Room in each block that outsiders take, whatever others bid [a new ledger: 0]
    #[arg(long, value_name = "COUNT")]
    background_tx: Option<u32>,
    /// The largest transaction, up to 16384 [a new ledger: 16384]
    #[arg(long, value_name = "BYTES")]
    max_tx_bytes: Option<u32>,
    /// The least fee of any transaction [a new ledger: 1]
    #[arg(long, value_name = "AMOUNT")]
    min_fee: Option<u64>,
    /// The most transactions that wait for a block [a new ledger: 8192]
    #[arg(long, value_name = "COUNT")]
    queue_tx: Option<u32>,
}

impl From<Settings> for ConfigChange {
    fn from(settings: Settings) -> Self {
        let Settings { block_ms, tx_per_block, background_tx, max_tx_bytes, min_fee, queue_tx } =
            settings;
        Self { block_ms, tx_per_block, background_tx, max_tx_bytes, min_fee, queue_tx }
    }
}

pub fn run(mut args: Args, out: Output) -> anyhow::Result<()> {
    match args.control.take() {
        Some(control) => super::block_on(control.run(out)),
        None => {
            headwater_http::listen_for_hangups()?;
            super::serve_on(&mut super::runtime(), serve(server_options(args)?, out))
        }
    }
}

fn server_options(args: Args) -> anyhow::Result<ServerOptions> {
    let defaults = ServerOptions::new(args.data.unwrap_or_default());
    let tls = args.tls_certificate.zip(args.tls_key);
    Ok(ServerOptions {
        listen: args.listen,
        tls: tls.map(|(certificate, key)| TlsFiles { certificate, key }),
        admin_token_file: args.admin_token_file.unwrap_or(defaults.admin_token_file),
        id: args.id,
        genesis: args.genesis.as_deref().map(read_json).transpose()?.unwrap_or_default(),
        config: ConfigChange::from(args.settings).applied_to(Config::default()),
        random_rollbacks: args.rollback_every.map(|mean_blocks| RandomRollbacks {
            mean_blocks,
            max_depth: args.rollback_depth,
            erased: erased(args.rollback_drop),
        }),
        offers_per_s: args.offers_per_s,
        snapshot_bytes: DEFAULT_SNAPSHOT_BYTES,
        data_dir: defaults.data_dir,
    })
}

async fn serve(options: ServerOptions, out: Output) -> anyhow::Result<()> {
    out.start_logging();
    let (stop, token_file) = (super::stop_signal()?, options.admin_token_file.clone());
    let server = LedgerServer::bind(options).await?;
    let (url, info) = (server.url(), server.info()?);
    let (ledger, height, token_file) = (info.ledger, info.height, token_file.display().to_string());
    out.announce(
        json!({ "url": url, "ledger": ledger, "height": height, "admin_token_file": token_file }),
        format!(
            "url          {url}\nledger       {ledger}\nheight       {height}\n\
             admin token  in {token_file}"
        ),
    );
    server.run(stop).await
}
