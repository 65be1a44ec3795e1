use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use headwater_files::read_key;
use headwater_format::{Address, PublicKey};
use headwater_ledger_net::Views;
use headwater_tower::{claim, describe};
use serde_json::json;

use super::client::{LedgerArgs, NodeArgs};
use crate::output::Output;

/// Pay the fee for an outside owner's payout from a settled head, instead of waiting its turn.
///
/// The owner's page comes from any member's node, and is checked against the main ledger.
#[derive(clap::Args)]
pub struct Args {
    /// The key that pays the fee on the main ledger.
    #[arg(long, value_name = "FILE", env = "HEADWATER_KEY_FILE")]
    key: PathBuf,
    /// The owner to be paid. [default: the public key of --key]
    #[arg(long, value_name = "PUBLIC_KEY")]
    owner: Option<PublicKey>,
    /// The most to bid on a crowded ledger. [default: just below the head's dispute fee]
    #[arg(long, value_name = "AMOUNT")]
    max_fee: Option<u64>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    out.start_logging();
    let (payer, node, ledger) = (read_key(&args.key)?, args.node.client()?, args.ledger.client()?);
    let owner = args.owner.unwrap_or(payer.public());
    super::block_on(async {
        let manifest = node.manifest().await?;
        let mut views = Views::new(&ledger, &manifest, payer.public());
        let view = views.look().await?;
        ensure!(
            view.final_certificate().is_some(),
            "the head is {}: a page can be claimed once the head's settlement is final",
            describe(&view)
        );
        let no_page = || {
            format!(
                "{owner} has no page: it owned nothing in the head, or is a member and was paid with the others"
            )
        };
        let page = node.fanout_page(&owner).await?.page.with_context(no_page)?;
        let amount =
            page.owners.iter().find(|leaf| leaf.owner == owner).with_context(no_page)?.total;
        out.progress(format_args!("waiting until page {} is paid, and that is final", page.index));
        let below_disputes = manifest.terms.dispute_fee.saturating_sub(1).max(view.min_fee);
        claim(&mut views, &page, &payer, args.max_fee.unwrap_or(below_disputes)).await?;
        let paid_to = Address::owner_only(owner);
        out.result(
            &json!({ "head": manifest.head_id(), "page": page.index, "amount": amount.to_string(), "paid_to": paid_to }),
            format_args!("paid {amount} to {paid_to}. The payout is final."),
        );
        Ok(())
    })
}
