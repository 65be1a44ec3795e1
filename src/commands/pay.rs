use headwater_client::Journal;
use headwater_format::limits::MAX_REFERENCE_BYTES;
use headwater_format::{self as format, HeadAddress};

use super::client::{NodeArgs, PayerArgs, amount};
use crate::output::Output;

/// Pay an address in the head, and wait until the payment is saved.
///
/// If it times out or is interrupted, run the same command again: that cannot pay twice.
#[derive(clap::Args)]
pub struct Args {
    to: HeadAddress,
    #[arg(value_parser = amount)]
    amount: u64,
    /// A note for the payee, of up to 36 bytes.
    #[arg(long, value_parser = reference)]
    reference: Option<String>,
    #[command(flatten)]
    payer: PayerArgs,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<()> {
    let Args { to, amount, reference, payer, node } = args;
    let reference = reference.unwrap_or_default().into_bytes();
    let output = |to| format::Output { reference, ..format::Output::new(amount, to) };
    let (payment, journal) = super::block_on(payer.pay(&node.client()?, to, output, out))?;
    let (saved, id) = (&payment.answer.message, payment.id());
    out.result(&payment, format_args!("paid {amount} to {to}\n{saved}\ntransfer {id}"));
    journal.map_or(Ok(()), Journal::finish)
}

fn reference(text: &str) -> Result<String, String> {
    if text.len() > MAX_REFERENCE_BYTES {
        return Err(format!("it has {} bytes, and the most is {MAX_REFERENCE_BYTES}", text.len()));
    }
    Ok(text.into())
}
