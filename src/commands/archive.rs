use std::path::PathBuf;

use anyhow::{Result, ensure};
use headwater_client::Client;
use headwater_files::read_manifest;
use headwater_format::Manifest;
use headwater_reconcile::{Archive, Archiver, Verified, verify};

use super::client::{HEAD_TIMEOUT, LedgerArgs, NodeArgs, up_to_stay};
use crate::output::Output;

/// Save a copy of a head's history, or check one.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add the member's history to an archive, from where it ends.
    Save {
        folder: PathBuf,
        /// Keep going until the head has settled, or until SIGTERM or Ctrl-C.
        #[arg(long)]
        follow: bool,
        /// Refuse a member that is not in this head.
        #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE")]
        manifest: Option<PathBuf>,
        /// The member is your firm's own, so follow it through a stay with no new manifest.
        #[arg(long, env = "HEADWATER_OWN_MEMBER", value_parser = clap::builder::BoolishValueParser::new())]
        own_member: bool,
        #[command(flatten)]
        node: NodeArgs,
        #[command(flatten)]
        ledger: LedgerArgs,
    },
    /// Check an archive offline.
    Verify {
        folder: PathBuf,
        /// Your own copy of the head's manifest.
        #[arg(long, value_name = "FILE")]
        manifest: PathBuf,
    },
}

pub fn run(args: Args, out: Output) -> Result<()> {
    match args.action {
        Action::Save { folder, follow, manifest, own_member, node, ledger } => {
            super::block_on(async {
                let client = node.client()?;
                let trusted = match manifest {
                    Some(file) if ledger.is_given() => {
                        Some(ledger.newest_of(&file, &client).await.or_else(up_to_stay)?)
                    }
                    None if ledger.is_given() => Some(client.manifest().await?),
                    // The rounds themselves lead to later manifests.
                    file => file.as_deref().map(read_manifest).transpose()?,
                };
                let trusted = match trusted {
                    Some(trusted) if ledger.is_given() => {
                        Some(confirmed(&client, trusted, &ledger).await?)
                    }
                    trusted => trusted,
                };
                let archiver = Archiver::open(client, trusted, ledger.client_if_given()?, &folder);
                save(archiver.await?.at_own_member(own_member), follow, out).await
            })
        }
        Action::Verify { folder, manifest } => {
            let verified = verify(&Archive::open(&folder)?, &read_manifest(&manifest)?)?;
            let Verified { first, last, transfers, replayed, .. } = verified;
            let depth = match replayed {
                true => "every round gives the same results when run again",
                false => "not run again, as the archive does not start at snapshot 1",
            };
            let text = format!(
                "snapshots {first} to {last} are sound, with {transfers} transfers\n{depth}"
            );
            out.result(&verified, text);
            Ok(())
        }
    }
}

async fn save(mut archiver: Archiver, follow: bool, out: Output) -> Result<()> {
    if follow {
        out.start_logging();
    }
    let taken = tokio::select! {
        taken = async { if follow { archiver.follow().await } else { archiver.catch_up().await } } => taken,
        () = super::stop_signal()? => if follow { Ok(()) } else { Err(anyhow::anyhow!("stopped: run this again to go on")) },
    };
    let saved = archiver.finish()?;
    taken?;
    let text = match saved.first.zip(saved.last).zip(saved.last_time_ms) {
        Some(((first, last), time_ms)) => {
            let time = headwater_wallet::Time(time_ms);
            format!(
                "the archive has snapshots {first} to {last}, and ends at {time}; {} are new",
                saved.added
            )
        }
        None => "the head has no history yet".into(),
    };
    out.result(&saved, text);
    Ok(())
}

/// The manifest that the ledger has in force. Fails if the member denies it.
async fn confirmed(client: &Client, trusted: Manifest, ledger: &LedgerArgs) -> Result<Manifest> {
    let manifest = ledger.confirm(trusted, HEAD_TIMEOUT).await?;
    ensure!(
        client.newest_manifest().await?.edition() >= manifest.edition(),
        "the member lacks an amendment that the main ledger shows: use another"
    );
    Ok(manifest)
}
