//! Commands for a running main ledger.

use std::path::PathBuf;

use headwater_format::{Entry, HeadAddress, Unit};
use headwater_http::{ServiceUrl, Token};
use headwater_ledger_net::{Erased, Flood, Info, LedgerAdmin, LedgerClient, Rollback};
use serde_json::json;

use super::Settings;
use crate::commands::client::{AssetArg, amount, amount_in, naming};
use crate::commands::ledger_payment;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub(super) enum Control {
    /// Show the ledger's id, height and settings.
    Info(Target),
    /// List the ledger's assets.
    Assets(Target),
    /// Add an asset to the ledger, for good. The faucet then makes its money.
    Issue {
        /// 2 to 12 capital letters and digits, such as EUR or an ISIN.
        code: String,
        /// How many digits its amounts have after the point.
        #[arg(long)]
        decimals: u8,
        #[command(flatten)]
        admin: Admin,
    },
    /// Show what an address holds on the main ledger.
    Balance {
        address: HeadAddress,
        #[command(flatten)]
        asset: AssetArg,
        #[command(flatten)]
        target: Target,
    },
    /// Pay on the main ledger, once for each id, and wait until that is final.
    ///
    /// If it times out or is interrupted, run the same command again: that cannot pay twice.
    Pay {
        #[command(flatten)]
        payment: Box<ledger_payment::Args>,
        #[command(flatten)]
        target: Target,
    },
    /// Give an address new money, as one entry for each amount.
    Faucet {
        address: HeadAddress,
        #[arg(required = true, value_parser = amount)]
        amounts: Vec<String>,
        #[command(flatten)]
        asset: AssetArg,
        #[command(flatten)]
        admin: Admin,
    },
    /// Change settings from the next block on.
    Set {
        #[command(flatten)]
        settings: Settings,
        #[command(flatten)]
        admin: Admin,
    },
    /// Make blocks now.
    Mine {
        #[arg(default_value_t = 1)]
        blocks: u64,
        #[command(flatten)]
        admin: Admin,
    },
    /// Have outsiders bid for all the room in the next blocks.
    Flood {
        #[arg(long)]
        fee: u64,
        /// 0 ends a flood.
        #[arg(long)]
        blocks: u64,
        #[command(flatten)]
        admin: Admin,
    },
    /// Replace the last blocks by as many with outsiders' transactions only.
    Rollback {
        depth: u64,
        /// Discard the erased transactions, and spend erased deposits elsewhere.
        #[arg(long)]
        drop: bool,
        #[command(flatten)]
        admin: Admin,
    },
}

#[derive(clap::Args)]
pub(super) struct Target {
    #[arg(
        long,
        env = "HEADWATER_LEDGER_URL",
        hide_env_values = true,
        default_value = "http://127.0.0.1:7300"
    )]
    url: ServiceUrl,
    /// The certificate to trust for an https URL.
    #[arg(long, value_name = "PEM", env = "HEADWATER_LEDGER_CA_FILE")]
    ca_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(super) struct Admin {
    #[command(flatten)]
    target: Target,
    #[arg(long, value_name = "FILE", env = "HEADWATER_LEDGER_TOKEN_FILE")]
    admin_token_file: PathBuf,
}

impl Target {
    fn client(&self) -> anyhow::Result<LedgerClient> {
        LedgerClient::new(&self.url, self.ca_file.as_deref())
    }
}

impl Admin {
    fn client(&self) -> anyhow::Result<LedgerAdmin> {
        Ok(self.target.client()?.admin(Token::read(&self.admin_token_file)?))
    }
}

pub(super) fn erased(drop: bool) -> Erased {
    if drop { Erased::Drop } else { Erased::Requeue }
}

impl Control {
    pub(super) async fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Info(target) => show(out, &target.client()?.info().await?),
            Self::Assets(target) => {
                let units = target.client()?.units().await?;
                let lines: Vec<_> = units.iter().map(describe).collect();
                out.result(&json!({ "assets": units }), lines.join("\n"));
            }
            Self::Issue { code, decimals, admin } => {
                let unit = admin.client()?.issue(&code.to_uppercase(), decimals).await?;
                out.result(&unit, describe(&unit));
            }
            Self::Balance { address, asset, target } => {
                let ledger = target.client()?;
                let unit = asset.look_up(ledger.units()).await?;
                let entries = ledger.all_entries(&address.plain(), unit.asset).await?;
                let amount: u128 = entries.iter().map(|found| u128::from(found.entry.amount)).sum();
                out.result(
                    &naming(
                        &unit,
                        json!({ "amount": amount.to_string(), "entries": entries.len() }),
                    ),
                    format_args!("amount   {}\nentries  {}", unit.show(amount), entries.len()),
                );
            }
            Self::Pay { payment, target } => {
                ledger_payment::run(*payment, &target.client()?, out).await?;
            }
            Self::Faucet { address, amounts, asset, admin } => {
                let unit = asset.look_up(admin.target.client()?.units()).await?;
                let (address, asset) = (address.plain(), unit.asset);
                let entry =
                    |text: &String| Ok(Entry { amount: amount_in(&unit, text)?, address, asset });
                let entries = amounts.iter().map(entry).collect::<anyhow::Result<Vec<_>>>()?;
                let ids = admin.client()?.faucet(&entries).await?;
                let lines: Vec<_> = ids.iter().map(|id| format!("made entry {id}")).collect();
                out.result(&json!({ "entries": ids }), lines.join("\n"));
            }
            Self::Set { settings, admin } => {
                show(out, &admin.client()?.configure(settings.into()).await?);
            }
            Self::Mine { blocks, admin } => show(out, &admin.client()?.mine(blocks).await?),
            Self::Flood { fee, blocks, admin } => {
                show(out, &admin.client()?.flood(Flood { fee, blocks }).await?);
            }
            Self::Rollback { depth, drop, admin } => {
                let done = admin.client()?.roll_back(Rollback::new(depth, erased(drop))).await?;
                let (kept, count) = (done.kept_height, done.erased.len());
                out.result(&done, format_args!("erased {count} transactions above block {kept}"));
            }
        }
        Ok(())
    }
}

fn describe(Unit { asset, code, decimals }: &Unit) -> String {
    format!("{code} is asset {}, with {decimals} decimals", asset.0)
}

fn show(out: Output, info: &Info) {
    let Info { ledger, height, final_height, config, flood, queued, .. } = info;
    let mut text = format!(
        "ledger  {ledger}\nheight  {height} (final: {final_height})\nqueued  {queued}\n\
         blocks  every {} ms, with room for {} transactions, {} of them outsiders'",
        config.block_ms, config.tx_per_block, config.background_tx
    );
    if flood.blocks > 0 {
        text += &format!("\nflood   at fee {} for {} more blocks", flood.fee, flood.blocks);
    }
    out.result(info, text);
}
