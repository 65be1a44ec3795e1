use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_files::{Readers, fingerprint, pretty_json, read_json, read_manifest, write_new};
use headwater_format::{
    Address, BadReceipt, Body, Manifest, Offer, Offered, Receipt, Transfer, TransferId,
    reference_text,
};
use headwater_ledger_net::Stamp;
use headwater_store::returned_amounts;
use serde_json::json;

use super::client::{LedgerArgs, NodeArgs};
use crate::output::Output;

/// Fetch or check the proof that a transfer was saved.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Fetch a saved transfer's receipt from a member, as JSON.
    Get {
        id: TransferId,
        /// Write it to this new file, instead of printing it.
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Check a receipt. It needs no node, and the main ledger only if the head's
    /// settlement alone saved the transfer.
    Verify {
        receipt: PathBuf,
        /// The head's manifest, from a source that you trust.
        #[arg(long, value_name = "FILE")]
        manifest: PathBuf,
        /// The transfer as JSON: checks that the receipt is for it.
        #[arg(long, value_name = "FILE")]
        transfer: Option<PathBuf>,
        #[command(flatten)]
        ledger: LedgerArgs,
    },
}

pub fn run(args: Args, out: Output) -> Result<()> {
    match args.action {
        Action::Get { id, out: file, node } => get(id, file.as_deref(), &node, out),
        Action::Verify { receipt, manifest, transfer, ledger } => {
            let transfer = transfer.as_deref().map(read_json).transpose()?;
            verify(&read_json(&receipt)?, &read_manifest(&manifest)?, transfer, &ledger, out)
        }
    }
}

fn get(id: TransferId, file: Option<&Path>, node: &NodeArgs, out: Output) -> Result<()> {
    let client = node.client()?;
    let receipt = super::block_on(async { Ok(client.receipt(id).await?) })?;
    match file {
        None => out.result(&receipt, pretty_json(&receipt).trim_end()),
        Some(file) => {
            write_new(file, pretty_json(&receipt), Readers::Anyone)?;
            let file = file.display().to_string();
            out.result(&json!({ "id": id, "file": file }), format_args!("wrote {file}"));
        }
    }
    Ok(())
}

fn verify(
    receipt: &Receipt,
    manifest: &Manifest,
    transfer: Option<Transfer>,
    ledger: &LedgerArgs,
    out: Output,
) -> Result<()> {
    let verdict = match receipt.verify(manifest, None) {
        // A manifest that the head settled before is never in force, though its members may have held.
        Err(bad @ (BadReceipt::NeedsSettlement | BadReceipt::LaterManifest))
            if bad == BadReceipt::NeedsSettlement || ledger.is_given() =>
        {
            let settled = super::block_on(async {
                Ok(ledger
                    .client()?
                    .expecting(Stamp::known_from(manifest, None))
                    .final_header(manifest)
                    .await?)
            });
            receipt.verify(manifest, settled.context(bad)?.as_ref())
        }
        verdict => verdict,
    };
    let snapshot = verdict.context("the receipt is NOT valid")?;
    let (id, head) = (receipt.id, manifest.head_id());
    let is_other = transfer.as_ref().is_some_and(|transfer| transfer.id() != id);
    ensure!(!is_other, "the receipt is NOT for that transfer, but for {id}");
    let body = transfer.map(|it| it.body).or(receipt.transfer.clone());
    let outputs = body.as_ref().map(without_returns);
    let mut text = format!(
        "valid: transfer {id} was saved in snapshot {snapshot} of head {}",
        fingerprint(head)
    );
    let mut report =
        json!({ "valid": true, "id": id, "head": head, "snapshot": snapshot, "outputs": outputs });
    if let Some(body) = &body
        && let Some(link) = body.link()
        && let Some(ended @ Offered { entry, maker, asset, amount, offer }) = link.takes.as_deref()
    {
        let (unit, returned) = (manifest.unit(*asset), returned_amounts(body).iter().sum::<u64>());
        let (amount, terms) = (unit.show(*amount), terms_of(manifest, maker, offer)?);
        write!(text, "\n{} ends the offer {entry}: {amount} {terms}", link.from)?;
        if returned > 0 {
            write!(
                text,
                "\n{:>20}  goes back to its maker, and is no payment",
                unit.show(returned)
            )?;
        }
        report["ended"] =
            json!({ "offer": ended, "by": link.from, "returned": returned.to_string() });
    }
    // A wallet splits its change, which would bury the payment.
    let runs = outputs.as_deref().unwrap_or_default().chunk_by(|a, b| {
        a.offer.is_none() && *a == headwater_format::Output { amount: a.amount, ..b.clone() }
    });
    for run in runs {
        let (output, amount) = (&run[0], run.iter().map(|it| u128::from(it.amount)).sum::<u128>());
        write!(text, "\n{:>20}  ", manifest.unit(output.asset).show(amount))?;
        match output.offer.as_deref() {
            None => write!(text, "to {}", output.address)?,
            Some(offer) => text += &terms_of(manifest, &output.address, offer)?,
        }
        if output.to_main_ledger {
            text.push_str(" on the main ledger");
        }
        if let Some(reference) = reference_text(&output.reference) {
            write!(text, ", reference {reference:?}")?;
        }
    }
    out.result(&report, text);
    Ok(())
}

/// What an offer gives back to its maker was the maker's own, so it must not pass for a payment.
fn without_returns(body: &Body) -> Vec<headwater_format::Output> {
    let mut outputs = body.outputs.clone();
    outputs.iter_mut().zip(returned_amounts(body)).for_each(|(it, returned)| it.amount -= returned);
    outputs.retain(|output| output.amount > 0);
    outputs
}

fn terms_of(manifest: &Manifest, maker: &Address, offer: &Offer) -> Result<String> {
    let mut text = format!("offered by {maker} to {}", offer.taker);
    if let Some(price) = &offer.price {
        write!(text, " for {}", manifest.unit(price.asset).show(price.amount))?;
    }
    if let Some(height) = offer.until {
        write!(text, " until block {height}")?;
    }
    Ok(text)
}
