use std::path::PathBuf;

use anyhow::Result;
use headwater_files::read_manifest;
use headwater_reconcile::{Archive, Archiver, Verified, verify};

use super::client::NodeArgs;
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
        #[command(flatten)]
        node: NodeArgs,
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
        Action::Save { folder, follow, node } => super::block_on(save(folder, follow, node, out)),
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

async fn save(folder: PathBuf, follow: bool, node: NodeArgs, out: Output) -> Result<()> {
    let mut archiver = Archiver::open(node.client()?, &folder).await?;
    if follow {
        out.start_logging();
    }
    let taken = tokio::select! {
        taken = async { if follow { archiver.follow().await } else { archiver.catch_up().await } } => taken,
        () = super::stop_signal()? => if follow { Ok(()) } else { Err(anyhow::anyhow!("stopped: run this again to go on")) },
    };
    let saved = archiver.finish()?;
    taken?;
    let text = match saved.first.zip(saved.last) {
        Some((first, last)) => {
            format!("the archive has snapshots {first} to {last}; {} are new", saved.added)
        }
        None => "the head has no history yet".into(),
    };
    out.result(&saved, text);
    Ok(())
}
