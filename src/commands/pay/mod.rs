mod batch;
mod doubts;
mod review;
mod sheet;
mod spreadsheet;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_format::{self as format, HeadAddress, TransferId};
use headwater_wallet::engine::Action;

use super::client::{
    AssetArg, Member, NodeArgs, PayerArgs, amount, amount_in, naming_stalls, reference,
};
use crate::output::Output;
pub use doubts::Reading;
pub use sheet::MAX_ROWS;

/// The transfers that are saved, each with its snapshot, and with the ids that it pays.
pub type Saved = BTreeMap<(u64, TransferId), Vec<String>>;

/// Pay an address in the head, or all in a CSV file, and wait until that is saved.
///
/// If it times out or is interrupted, run the same command again: that cannot pay twice.
#[derive(clap::Args)]
#[command(mut_arg("key", |key| key.required(false).required_unless_present("check")))]
pub struct Args {
    #[arg(required_unless_present = "csv")]
    to: Option<HeadAddress>,
    #[arg(value_parser = amount, required_unless_present = "csv")]
    amount: Option<String>,
    #[command(flatten)]
    asset: AssetArg,
    /// A note for the payee, of up to 36 bytes.
    #[arg(long, value_parser = reference)]
    reference: Option<String>,
    /// Instead, pay each row of this file once. Its columns are id, to, amount and optionally reference.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "amount", "reference", "id"])]
    csv: Option<PathBuf>,
    /// Pay nobody. Read that file, and with a key and a token, see that the account can pay all of it.
    #[arg(long, requires = "csv", conflicts_with_all = ["to", "amount"])]
    check: bool,
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    payer: PayerArgs,
    #[command(flatten)]
    node: NodeArgs,
}

/// One with a payment or a withdrawal in each row.
pub struct File<'a> {
    pub path: &'a Path,
    pub check: bool,
    pub reading: &'a Reading,
    pub is_withdrawals: bool,
}

impl File<'_> {
    pub fn run(
        &self,
        (asset, payer, node): (&AssetArg, &PayerArgs, &NodeArgs),
        follow: impl AsyncFnOnce(&Member, Saved) -> Result<()>,
        out: Output,
    ) -> Result<()> {
        let unit = &super::block_on(asset.look_up(payer.units(node)))?;
        let rows = batch::read(self, unit)?;
        if self.check && !(payer.has_key() && node.is_given()) {
            payer.note_formers()?;
            self.reading.refuse_doubtful(&rows).context("this run paid nothing")?;
            batch::show(&rows, unit, None, out);
            return Ok(());
        }
        let client = node.client()?;
        super::block_on(naming_stalls(&client, out, async {
            let member = payer.member(node, &client).await?;
            let batch =
                batch::Batch::new(&rows, unit, (payer, &member), self.is_withdrawals).await?;
            let due = batch.review(self.reading, out).await?;
            if self.check {
                batch::show(&rows, unit, Some(due), out);
                return Ok(());
            }
            batch.pay(follow, out).await
        }))
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { to, amount, asset, reference, csv, check, reading, payer, node } = args;
    asset.check_usage(amount.as_deref())?;
    if let Some(path) = &csv {
        let file = File { path, check, reading: &reading, is_withdrawals: false };
        return file.run((&asset, &payer, &node), async |_, _| Ok(()), out);
    }
    let (to, amount) = to.zip(amount).context("give an address and an amount")?;
    let reference = reference.unwrap_or_default().into_bytes();
    let client = node.client()?;
    let (amount, (payment, journal)) = super::block_on(naming_stalls(&client, out, async {
        let member = payer.member(&node, &client).await?;
        let unit = asset.among(&member.verifier.manifest().units())?;
        let (amount, asset) = (amount_in(&unit, &amount)?, unit.asset);
        let output = |to| format::Output { asset, reference, ..format::Output::new(amount, to) };
        let action = Action::Pay(payer.order(&member, to, output).await?);
        Ok((unit.show(amount), payer.pay(&member, action, out).await?))
    }))?;
    let (saved, id) = (&payment.answer.message, payment.id());
    let headline = payer.headline(&payment, format_args!("paid {amount} to {to}"));
    out.payment(&payment, format_args!("{headline}\n{saved}\ntransfer {id}"), journal)
}
