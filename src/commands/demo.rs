mod books;
mod story;

use anyhow::{Result, ensure};
use headwater_devnet::{Devnet, Plan, Spec};
use headwater_format::limits::MIN_WINDOW_BLOCKS;

use crate::output::Output;

const BLOCK_MS: u64 = 200;

/// Watch a head trade, stall, survive a dead machine and a rollback, and defeat a cheat, on real processes.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args, out: Output) -> Result<()> {
    let folder = tempfile::Builder::new().prefix("headwater-demo-").tempdir()?;
    let mut spec = Spec::new(vec![story::MEMBERS]);
    spec.ledger.block_ms = BLOCK_MS;
    spec.terms.window_blocks = MIN_WINDOW_BLOCKS;
    // With no other money on the main ledger, all that they end with came out of the head.
    spec.member_funds = Vec::new();
    spec.assets = vec![story::bond()];
    spec.groups.insert(story::id(story::GROUPED));
    let demo = async {
        out.progress(format_args!(
            "Starting a main ledger with {BLOCK_MS} ms blocks and {} members, as real processes.",
            story::MEMBERS
        ));
        let binary = std::env::current_exe()?;
        story::tell(&Devnet::start(&binary, folder.path(), Plan::new(spec)?).await?, out).await
    };
    let report = super::block_on(async {
        let stop = super::stop_signal()?;
        tokio::select! { report = demo => report, () = stop => anyhow::bail!("interrupted") }
    })?;
    out.result(&report, &report);
    ensure!(report.problems.is_empty(), "the coins do not add up");
    Ok(())
}
