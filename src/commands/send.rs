use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use headwater_client::Client;
use headwater_files::{fingerprint, read_key};
use headwater_format::{Manifest, Terms};
use tokio::time::Instant;

use super::client::{
    HEAD_TIMEOUT, LEDGER_TIMEOUT, LedgerArgs, NodeArgs, naming_stalls, up_to_stay, within,
};
use super::prepared::{Prepared, Purpose, Revocation};
use super::revocation::{Half, Revoking};
use super::{deposit, ledger_payment, rekey};
use crate::output::Output;

/// Send a deposit, a payment on the main ledger or a change of key that was signed offline, and wait for its outcome.
///
/// If it times out or is interrupted, run the same command again: a file takes effect only once.
#[derive(clap::Args)]
pub struct Args {
    /// What `headwater sign` has signed.
    file: PathBuf,
    /// Send only one half of a change of key. The ledger's needs no head.
    #[arg(long, value_name = "WHERE")]
    only: Option<Half>,
    /// Any secret key with coin on the main ledger. It pays for a revocation that finds no room for free.
    #[arg(long, value_name = "FILE")]
    fee_key: Option<PathBuf>,
    /// Stop waiting after this many seconds [default: 60 for the head, 3600 for the main ledger].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(mut args: Args, out: Output) -> Result<()> {
    let (prepared, name) = (Prepared::read(&args.file)?, args.file.display());
    args.ledger = args.ledger.for_owner(Some(prepared.from.owner));
    ensure!(prepared.is_signed(), "{name} is not signed yet: run `headwater sign` on it");
    let timeout = args.timeout.map(|seconds| Duration::from_secs(seconds.into()));
    let (patience, account) = (timeout.unwrap_or(HEAD_TIMEOUT), prepared.from);
    let first_manifest = async |client: &Client| -> Result<Manifest> {
        let first = within(patience, client.manifest()).await?;
        let head = fingerprint(prepared.head);
        ensure!(first.head_id() == prepared.head, "{name} is for another head, {head}");
        Ok(first)
    };
    let payer = args.fee_key.as_deref().map(read_key).transpose()?;
    let (payer, most_fee) = (payer.as_ref(), Terms::default().dispute_fee);
    let revoking = |ledger, signed| Revoking {
        account,
        ledger,
        signed,
        payer,
        most_fee,
        head: Some(prepared.head),
    };
    let signed = |it: Revocation| revoking(it.ledger, Some(it.transfer.clone()));
    out.start_logging();
    match (prepared.purpose()?, args.only) {
        (Purpose::Revocation(it), None | Some(Half::Ledger))
        | (Purpose::Rekey { revocation: Some(it), .. }, Some(Half::Ledger)) => {
            super::block_on(signed(it).run(&args.ledger, timeout, out))
        }
        (Purpose::Rekey { rekey, rekeys, link, transfer, revocation }, None | Some(Half::Head)) => {
            let client = args.node.client()?;
            let in_head = naming_stalls(&client, out, async {
                let (first, client) =
                    (first_manifest(&client).await?, client.for_head(prepared.head));
                let first = match rekey.book {
                    Some(_) => args.ledger.confirm(first, patience).await?,
                    None => first,
                };
                let change = async |manifest: Manifest| {
                    let (ledger, head) = (manifest.ledger, (&client, manifest));
                    Ok((
                        ledger,
                        rekey::send(
                            head,
                            (rekey, rekeys),
                            (link, transfer),
                            (&args.ledger, patience),
                        )
                        .await?,
                    ))
                };
                rekey::despite_the_ledger((&client, first), (&args.ledger, timeout), change, out)
                    .await
            });
            super::block_on(async {
                let (ledger, record) = in_head.await?;
                let rest =
                    (revocation.map_or(revoking(ledger, None), signed), &args.ledger, timeout);
                rekey::finish(rekey, record, args.only.is_none().then_some(rest), out).await
            })
        }
        (Purpose::Deposit { deposit, entry, transfer, .. }, None) => {
            let client = args.node.client()?;
            super::block_on(naming_stalls(&client, out, async {
                let (first, client) =
                    (first_manifest(&client).await?, client.for_head(prepared.head));
                let ledger = args.ledger.client()?;
                // Its signer has seen which life it is for.
                let trusted = prepared.manifest_of_life(deposit.head).cloned().unwrap_or(first);
                let manifest = args.ledger.follow_amendments(&client, trusted).await;
                let manifest = manifest.or_else(up_to_stay)?;
                let deadline = Instant::now() + timeout.unwrap_or(LEDGER_TIMEOUT);
                let order = (&prepared, entry, transfer);
                deposit::send(order, (client, manifest), &ledger, deadline, out).await
            }))
        }
        (Purpose::Payment { ledger, id, transfer }, None) => {
            let (order, client) = ((ledger, account, id), args.ledger.client()?);
            super::block_on(ledger_payment::send(order, transfer, &client, timeout, out))
        }
        _ => bail!("{name} has no such half: leave out --only"),
    }
}
