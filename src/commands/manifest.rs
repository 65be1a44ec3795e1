use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use headwater_files::{read_manifest, write_manifest};
use headwater_format::{Hash, HeadAsset, LedgerId, Manifest, Terms, Unit};
use headwater_http::ServiceUrl;
use headwater_ledger_net::LedgerClient;
use headwater_node::check_keys_unused;
use serde_json::json;

use super::card::read_card;
use super::client::amount_in;
use crate::output::Output;

/// Combine member cards into a head's manifest, or show one.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// One firm does this, and sends the manifest to the others.
    New {
        /// Every member's card. Members are numbered from 0 in this order.
        #[arg(required = true)]
        cards: Vec<PathBuf>,
        /// The main ledger's URL, or its id.
        #[arg(long, env = "HEADWATER_LEDGER_URL", hide_env_values = true)]
        ledger: ServiceUrl,
        /// Trusted for an https ledger instead of the system's authorities.
        #[arg(long, value_name = "FILE", env = "HEADWATER_LEDGER_CA_FILE")]
        ledger_ca_file: Option<PathBuf>,
        #[arg(long, value_name = "FILE", default_value = "manifest.json")]
        out: PathBuf,
        /// An asset besides the coin, with its smallest deposit if you set one: EUR or EUR=100.00. It can be repeated.
        #[arg(long, value_name = "CODE[=AMOUNT]")]
        asset: Vec<String>,
        #[command(flatten)]
        terms: TermArgs,
    },
    /// Check a manifest, and print its fingerprint, terms and members.
    Show {
        #[arg(default_value = "manifest.json")]
        file: PathBuf,
    },
}

#[derive(clap::Args)]
#[command(next_help_heading = "Terms")]
struct TermArgs {
    /// Uncongested blocks in which a close can be contested.
    #[arg(long, default_value_t = Terms::default().window_blocks)]
    window_blocks: u64,
    /// The least fee of a close, contest or settle.
    #[arg(long, default_value_t = Terms::default().dispute_fee)]
    dispute_fee: u64,
    /// A member closes by itself once work has waited this long.
    #[arg(long, default_value_t = Terms::default().stall_limit_blocks)]
    stall_limit_blocks: u64,
    /// The smallest deposit that the head takes.
    #[arg(long, default_value_t = Terms::default().min_deposit)]
    min_deposit: u64,
    /// The most unspent entries in the head.
    #[arg(long, default_value_t = Terms::default().max_entries)]
    max_entries: u64,
    /// The least work between checkpoints, counted in transfers.
    #[arg(long, default_value_t = Terms::default().checkpoint_transfers)]
    checkpoint_transfers: u64,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let manifest = match args.step {
        Step::Show { file } => read_manifest(&file)?,
        Step::New { cards, ledger, ledger_ca_file, out: file, asset, terms } => {
            let members =
                cards.iter().map(|path| Ok(read_card(path)?.card)).collect::<Result<_>>()?;
            let assets = super::block_on(async {
                let mut found = Vec::new();
                for text in &asset {
                    let client = LedgerClient::new(&ledger, ledger_ca_file.as_deref());
                    let units = client.context("--asset needs the ledger's URL")?.units().await?;
                    found.push(head_asset(&units, text)?);
                }
                Ok(found)
            })?;
            let (ledger, client) = find_ledger(&ledger, ledger_ca_file).context("--ledger")?;
            let terms = Terms {
                window_blocks: terms.window_blocks,
                dispute_fee: terms.dispute_fee,
                stall_limit_blocks: terms.stall_limit_blocks,
                min_deposit: terms.min_deposit,
                max_entries: terms.max_entries,
                checkpoint_transfers: terms.checkpoint_transfers,
            };
            let nonce = Hash(rand::random());
            let manifest = Manifest::new(ledger, nonce, terms, members).with_assets(assets);
            manifest.check()?;
            client.iter().try_for_each(|client| refuse_reused_keys(client, &manifest, out))?;
            write_manifest(&file, &manifest)?;
            out.progress(format_args!("wrote {}", file.display()));
            manifest
        }
    };
    show(&manifest, out)
}

/// Reads `CODE` or `CODE=AMOUNT`, for one of the ledger's `units`.
pub fn head_asset(units: &[Unit], text: &str) -> Result<HeadAsset> {
    let (code, least) = text.split_once('=').map_or((text, None), |it| (it.0, Some(it.1)));
    let unit = Unit::find(units, code)?;
    let min_deposit = least.map_or(Ok(1), |least| amount_in(&unit, least))?;
    Ok(HeadAsset { unit, min_deposit })
}

pub fn refuse_reused_keys(ledger: &LedgerClient, manifest: &Manifest, out: Output) -> Result<()> {
    let warning = super::block_on(check_keys_unused(ledger, manifest, 0..manifest.members.len()))?;
    warning.iter().for_each(|warning| out.progress(format_args!("warning: {warning}")));
    Ok(())
}

fn find_ledger(
    id_or_url: &ServiceUrl,
    ca_file: Option<PathBuf>,
) -> Result<(LedgerId, Option<LedgerClient>)> {
    if let Ok(id) = id_or_url.to_string().parse() {
        return Ok((id, None));
    }
    let connect = || LedgerClient::new(id_or_url, ca_file.as_deref());
    let id = super::block_on(async { Ok(connect()?.info().await?.ledger) })?;
    // A client's connections end with the runtime that made them.
    Ok((id, Some(connect()?)))
}

pub fn show(manifest: &Manifest, out: Output) -> Result<()> {
    let (head, Manifest { ledger, terms, .. }) = (manifest.head_id(), manifest);
    let fingerprint = manifest.hash().fingerprint();
    let members: Vec<_> = manifest.members.iter().map(|card| card.keys).collect();
    let mut text = format!("fingerprint  {fingerprint}\nhead         {head}\n");
    writeln!(text, "ledger       {ledger}")?;
    writeln!(text, "window       {} blocks", terms.window_blocks)?;
    writeln!(text, "dispute fee  {}", terms.dispute_fee)?;
    writeln!(text, "stall limit  {} blocks", terms.stall_limit_blocks)?;
    writeln!(text, "deposits     at least {}", terms.min_deposit)?;
    for HeadAsset { unit, min_deposit } in &manifest.assets {
        let (Unit { code, decimals, .. }, least) = (unit, unit.show(*min_deposit));
        writeln!(text, "asset        {code}, with {decimals} decimals; deposits at least {least}")?;
    }
    writeln!(text, "entries      at most {}", terms.max_entries)?;
    writeln!(text, "checkpoints  at least {} transfers apart", terms.checkpoint_transfers)?;
    for (member, keys) in members.iter().enumerate() {
        writeln!(text, "member {member:<5} head  {}", keys.head)?;
        writeln!(text, "{:12} fuel  {}\n{:12} funds {}", "", keys.fuel, "", keys.funds)?;
    }
    text += "Before you deposit or approve, compare the whole fingerprint with every other firm.";
    let value = json!({
        "fingerprint": fingerprint, "head": head, "ledger": ledger, "terms": terms, "members": members,
        "assets": manifest.assets,
    });
    out.result(&value, text);
    Ok(())
}
