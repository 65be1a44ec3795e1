use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use headwater_files::fingerprint;
use tokio::time::Instant;

use super::client::{HEAD_TIMEOUT, LEDGER_TIMEOUT, LedgerArgs, NodeArgs, naming_stalls, within};
use super::prepared::{Prepared, Purpose};
use super::{deposit, rekey};
use crate::output::Output;

/// Send a deposit or a change of key that was signed offline, and wait for its outcome.
///
/// If it times out or is interrupted, run the same command again: a file takes effect only once.
#[derive(clap::Args)]
pub struct Args {
    /// What `headwater sign` has signed.
    file: PathBuf,
    /// Stop waiting after this many seconds [default: 60 for a change of key, 3600 for a deposit].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (prepared, name) = (Prepared::read(&args.file)?, args.file.display());
    ensure!(prepared.is_signed(), "{name} is not signed yet: run `headwater sign` on it");
    let client = args.node.client()?;
    let timeout = args.timeout.map(|seconds| Duration::from_secs(seconds.into()));
    out.start_logging();
    super::block_on(naming_stalls(&client.clone(), out, async {
        let first = within(timeout.unwrap_or(HEAD_TIMEOUT), client.manifest()).await?;
        let head = fingerprint(prepared.head);
        ensure!(first.head_id() == prepared.head, "{name} is for another head, {head}");
        let client = client.for_head(prepared.head);
        let manifest = args.ledger.follow_amendments(&client, first.clone()).await;
        match prepared.purpose()? {
            Purpose::Rekey { rekey, rekeys, transfer } => {
                let patience = timeout.unwrap_or(HEAD_TIMEOUT);
                // A stolen key must not wait for the ledger. The proof then says what it lacks.
                let manifest = manifest.unwrap_or(first);
                rekey::send((&client, manifest), (rekey, rekeys), transfer, patience, out).await
            }
            Purpose::Deposit { entry, transfer, .. } => {
                let (ledger, patience) = (args.ledger.client()?, timeout.unwrap_or(LEDGER_TIMEOUT));
                let deadline = Instant::now() + patience;
                deposit::send(
                    (&prepared, entry, transfer),
                    (client, manifest?),
                    &ledger,
                    deadline,
                    out,
                )
                .await
            }
        }
    }))
}
